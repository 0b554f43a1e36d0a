import type { CallOptions, Client, SendOptions } from "./client.js";
import type { Key } from "./crypto.js";
import type { Preconfirmation } from "./preconfirmation.js";

/** How many transactions a sender has on their way. Each takes a connection, and a gateway gives an address 100. */
const WINDOW = 32;

/**
 * Sends transactions without waiting for each. The log has them in the order of the calls, and none without those before it.
 * On a chain whose rules have no successors it sends each once the one before is saved, so the order is as safe as that promise.
 */
export class OrderedSender {
  /** Gives the last transaction, once it has been signed and handed on. */
  #last: Promise<Uint8Array | undefined> = Promise.resolve(undefined);
  /** The deliveries that may be open, oldest first. */
  readonly #open: Promise<unknown>[] = [];
  #failure?: { cause: unknown };

  constructor(
    private readonly client: Client,
    private readonly key: Key,
    private readonly hasSuccessors: (options: CallOptions) => Promise<boolean>,
  ) {}

  /**
   * Resolves once the transaction is saved, and fails as `Client.submit` does. After one failure, those that are not signed
   * yet fail too, with the first error as their `cause`, and are never sent.
   */
  send(payload: Uint8Array | string, options: Omit<SendOptions, "wait" | "after"> = {}): Promise<Preconfirmation> {
    const own = payload instanceof Uint8Array ? new Uint8Array(payload) : payload;
    const started = this.#last.then(async (last) => {
      this.#checkEarlier();
      const isPipelined = await this.hasSuccessors(options);
      while (this.#open.length >= (isPipelined ? WINDOW : 1)) await this.#open.shift();
      this.#checkEarlier();
      const { bytes } = await this.client.sign(this.key, own, { ...options, after: isPipelined ? last : undefined });
      const saved = this.client.submit(bytes, { ...options, wait: "saved" });
      this.#open.push(saved.catch((cause: unknown) => this.#fail(cause)));
      return { bytes, saved };
    });
    this.#last = started.then(({ bytes }) => bytes).catch((cause: unknown) => this.#fail(cause));
    return started.then(({ saved }) => saved);
  }

  #fail(cause: unknown): undefined {
    this.#failure ??= { cause };
  }

  #checkEarlier() {
    if (this.#failure) throw new Error("it was not sent, since an earlier transaction has failed", this.#failure);
  }
}
