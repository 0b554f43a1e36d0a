import { NoAnswerError, UnconfirmedError } from "./errors.js";
import { type Nodes, type Patience, shared } from "./nodes.js";
import { type Peer, SLOW_LINE_BYTES_PER_MS } from "./peer.js";
import type { Preconfirmation } from "./preconfirmation.js";
import type { Transaction } from "./transaction.js";

/** How many may be offered at first, and after a failure. Each promise adds one, so a gateway that refuses is not flooded with repeats. */
const FIRST_SIZE = 32;

export interface Submitter {
  nodes: Nodes;
  /** To one gateway. */
  offer(peer: Peer, transaction: Transaction): Promise<Preconfirmation>;
  /** Through as many as it takes. */
  submit(transaction: Transaction, left: () => Patience): Promise<Preconfirmation>;
}

interface Unsaved {
  transaction: Transaction;
  patience: Patience;
  resolve: (promised: Preconfirmation) => void;
  reject: (error: unknown) => void;
}

/**
 * An ordered sender's transactions on their way, by go-back-N. All go to one gateway, since a successor elsewhere would wait
 * until its predecessor is saved. If the oldest gets no promise there, it goes round the gateways alone, and the others follow it.
 */
export class Window {
  readonly #unsaved: Unsaved[] = [];
  /** The offers of the first of those, each with the time by which even a slow line brings its answer. */
  #offers: { answer: Promise<Preconfirmation | undefined>; due: number }[] = [];
  #offeredBytes = 0;
  #size = FIRST_SIZE;
  #offering = new AbortController();
  #gateway?: Peer;

  constructor(private readonly submitter: Submitter) {}

  /** The timeout starts once all before it are saved. */
  add(transaction: Transaction, patience: Patience): Promise<Preconfirmation> {
    return new Promise((resolve, reject) => {
      const isFirst = this.#unsaved.push({ transaction, patience, resolve, reject }) === 1;
      this.#offerMore();
      if (isFirst) void this.#deliverAll();
    });
  }

  #offerMore() {
    if (this.#offers.length === 0) this.#gateway = undefined;
    this.#gateway ??= this.submitter.nodes.bestGateway(this.#offering.signal);
    for (const { transaction, patience } of this.#unsaved.slice(this.#offers.length, this.#size)) {
      this.#offeredBytes += transaction.bytes.length;
      const due = performance.now() + patience.hedgeMs + this.#offeredBytes / SLOW_LINE_BYTES_PER_MS;
      this.#offers.push({ answer: this.submitter.offer(this.#gateway, transaction).catch(() => undefined), due });
    }
  }

  async #deliverAll() {
    for (let [oldest] = this.#unsaved; oldest; [oldest] = this.#unsaved) {
      const [{ transaction }, left] = [oldest, shared(oldest.patience)];
      try {
        oldest.resolve((await this.#awaitOffer(oldest)) ?? (await this.submitter.submit(transaction, left)));
      } catch (error) {
        return this.#failAll(error);
      }
      this.#unsaved.shift();
      if (this.#offers.shift()) this.#offeredBytes -= transaction.bytes.length;
      this.#size = Math.max(this.#size + 1, FIRST_SIZE);
      this.#offerMore();
    }
  }

  /** If no promise comes, it leaves the gateway and withdraws all offers. */
  async #awaitOffer({ transaction, patience }: Unsaved): Promise<Preconfirmation | undefined> {
    const [offer] = this.#offers;
    if (!offer) return undefined;
    const turnMs = Math.min(
      patience.hedgeMs + transaction.bytes.length / SLOW_LINE_BYTES_PER_MS,
      patience.timeoutMs / 2,
    );
    const promised = await new Promise<Preconfirmation | undefined>((resolve) => {
      const timer = setTimeout(resolve, Math.max(0, Math.min(turnMs, offer.due - performance.now())));
      void offer.answer.then((answer) => (clearTimeout(timer), resolve(answer)));
    });
    if (promised) return promised;
    if (this.#gateway) this.submitter.nodes.leave(this.#gateway.url);
    this.#offering.abort();
    [this.#offers, this.#offeredBytes, this.#size, this.#offering] = [[], 0, 0, new AbortController()];
    return undefined;
  }

  #failAll(cause: unknown) {
    this.#unsaved.shift()?.reject(cause);
    const failures = new Map([[this.submitter.nodes.first, new Error("an earlier transaction has failed", { cause })]]);
    for (const { transaction, reject } of this.#unsaved.splice(0))
      reject(new UnconfirmedError(transaction.bytes, new NoAnswerError(failures)));
  }
}
