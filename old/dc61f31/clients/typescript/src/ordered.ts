import type { CallOptions, Client, SendOptions } from "./client.js";
import type { Key } from "./crypto.js";
import type { Preconfirmation } from "./preconfirmation.js";
import type { Transaction } from "./transaction.js";

/** How much a sender may have signed and not saved. A gateway takes a tenth of a second to save that for one address. */
const ROOM_BYTES = 512 << 10;

/**
 * Sends transactions without waiting for each. The log has them in the order of the calls, and none without those before it.
 * On a chain whose rules have no successors it sends each once the one before is saved, so the order is as safe as that promise.
 */
export class OrderedSender {
  /** Gives the last transaction, once it has been signed and handed on. */
  #last: Promise<Uint8Array | undefined> = Promise.resolve(undefined);
  /** The deliveries that may be open, oldest first. */
  readonly #open: { ended: Promise<unknown>; bytes: number }[] = [];
  #openBytes = 0;
  #failure?: { cause: unknown };

  constructor(
    private readonly client: Client,
    private readonly key: Key,
    private readonly hasSuccessors: (options: CallOptions) => Promise<boolean>,
    private readonly deliver: (transaction: Transaction, options: CallOptions) => Promise<Preconfirmation>,
  ) {}

  /**
   * Resolves once the transaction is saved, and fails as `Client.send` does. After one failure, those that are not signed
   * yet fail too, with the first error as their `cause`, and are never sent.
   */
  send(payload: Uint8Array | string, options: Omit<SendOptions, "wait" | "after"> = {}): Promise<Preconfirmation> {
    const own = payload instanceof Uint8Array ? new Uint8Array(payload) : payload;
    const started = this.#last.then(async (last) => {
      this.#checkEarlier();
      const isPipelined = await this.hasSuccessors(options);
      while (this.#openBytes >= (isPipelined ? ROOM_BYTES : 1)) await this.#awaitOldest();
      this.#checkEarlier();
      const transaction = await this.client.sign(this.key, own, { ...options, after: isPipelined ? last : undefined });
      options.signal?.throwIfAborted();
      const [{ bytes }, saved] = [transaction, this.deliver(transaction, options)];
      this.#open.push({ ended: saved.catch((cause: unknown) => this.#fail(cause)), bytes: bytes.length });
      this.#openBytes += bytes.length;
      return { bytes, saved };
    });
    this.#last = started.then(({ bytes }) => bytes).catch((cause: unknown) => this.#fail(cause));
    return started.then(({ saved }) => saved);
  }

  async #awaitOldest() {
    const { ended, bytes = 0 } = this.#open.shift() ?? {};
    this.#openBytes -= bytes;
    await ended;
  }

  #fail(cause: unknown): undefined {
    this.#failure ??= { cause };
  }

  #checkEarlier() {
    if (this.#failure) throw new Error("it was not sent, since an earlier transaction has failed", this.#failure);
  }
}
