/** Offers a transaction to gateways until one promises a position. `retry.ts` says when and where. */

import { explain, NoAnswerError, NodeError, SILENT } from "./errors.js";
import type { Patience } from "./nodes.js";
import { Peer, uploadMs } from "./peer.js";
import { type Attempts, type Offer, type Retries, setbackOf } from "./retry.js";
import { isTimeout, LazyAbort, limit, OVER } from "./time.js";
import type { Turn, Uploads } from "./uploads.js";
import type { Verifier } from "./verifier.js";

/** What all sends of a client share. */
export interface Gateways {
  count: number;
  verifier: Verifier;
  retries: Retries;
  uploads: Uploads;
  /** Tells reads which gateway may just have failed. */
  review(url: string): void;
  /** Has reads begin at a gateway that has just given a promise. */
  promote(url: string): void;
}

export interface Submission<T> {
  bytes: number;
  isHedged: boolean;
  attempt: (peer: Peer, needsNewConnection: boolean) => Promise<T>;
  /** A new connection has answered sooner than the old ones. */
  reconnect: (url: string) => void;
}

/** One send. It rejects with `NoAnswerError` when time is up or every gateway has refused for good. */
export class Offers<T> {
  readonly #life = new LazyAbort();
  readonly #failures = new Map<string, Error>();
  readonly #sendingMs: number;
  #attempts?: Attempts;
  #timer?: ReturnType<typeof setTimeout>;
  #callOff: () => void;
  /** A large transaction's, while it has one or waits for one. */
  #turn?: Turn;
  /** Once the gateway has sent anything, a large transaction has until then to leave for it. */
  #uploadEnd = 0;

  constructor(
    private readonly gateways: Gateways,
    private readonly patience: Patience,
    private readonly submission: Submission<T>,
    private readonly resolve: (answer: T) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    this.#sendingMs = Math.min(uploadMs(2 * submission.bytes), (patience.timeoutMs * 2) / 3);
    this.#callOff = this.#limit(patience.timeoutMs);
    this.#advance();
  }

  /** While a large transaction waits for its first turn, each one that is saved before it starts its timeout anew. */
  #limit(ms: number): () => void {
    const { timeoutMs, signal } = this.patience;
    return limit(ms, signal, (reason) => {
      const now = performance.now();
      const leftMs = this.#attempts || signal?.aborted ? 0 : this.gateways.uploads.savedAt + timeoutMs - now;
      if (leftMs > 0) return this.#renew(leftMs);
      if (this.#attempts && isTimeout(reason)) {
        this.gateways.retries.noteTimeout(now, this.#attempts);
        this.gateways.review(this.#attempts.first.url);
      }
      this.#fail(reason);
    });
  }

  #renew(ms: number) {
    this.#callOff();
    this.#callOff = this.#limit(ms);
  }

  #end(reason: unknown, isSaved = false) {
    this.#life.abort(reason);
    this.#callOff();
    clearTimeout(this.#timer);
    this.#turn?.end(isSaved);
  }

  #fail(reason: unknown = OVER) {
    const { signal } = this.patience;
    if (!this.#attempts)
      this.#failures.set("this client", new Error("earlier large transactions have taken all its time"));
    this.reject(signal?.aborted ? signal.reason : new NoAnswerError(this.#failures));
    this.#end(reason);
  }

  #advance() {
    const { retries, uploads } = this.gateways;
    clearTimeout(this.#timer);
    if (this.#sendingMs > 0 && !(this.#turn ??= uploads.turn(2 * this.submission.bytes, () => this.#takeTurn())).isDue)
      return;
    const now = performance.now();
    if (!this.#attempts) {
      const { hedgeMs, timeoutMs } = this.patience;
      const { bytes, isHedged } = this.submission;
      this.#attempts = retries.begin(now, bytes, Math.min(hedgeMs, timeoutMs / 2), isHedged && this.#sendingMs === 0);
      this.#make(this.#attempts, this.#attempts.first);
    }
    for (;;) {
      const { latest } = this.#attempts;
      const step = now < this.#uploadEnd ? this.#uploadEnd : retries.next(now, this.#attempts);
      if (step === undefined) return this.#fail();
      if (typeof step === "number") return this.#wait(step - now);
      this.gateways.review(latest.url);
      this.#make(this.#attempts, step);
    }
  }

  #takeTurn() {
    const leftMs = this.gateways.uploads.savedAt + this.patience.timeoutMs - performance.now();
    if (!this.#attempts && this.#turn && this.gateways.uploads.savedAt > this.#turn.askedAt) this.#renew(leftMs);
    this.#advance();
  }

  #wait(ms: number) {
    this.#timer = setTimeout(() => this.#advance(), Math.ceil(ms));
    if (!this.#attempts?.pause) return;
    this.#turn?.end(false);
    this.#turn = undefined;
  }

  #make(attempts: Attempts, offer: Offer) {
    const [{ url, needsNewConnection }, { retries, verifier, count }] = [offer, this.gateways];
    const heard = () => {
      if (offer === attempts.latest && !attempts.pause) this.#uploadEnd = offer.at + this.#sendingMs;
    };
    if (!this.#failures.has(url)) this.#failures.set(url, SILENT);
    this.submission.attempt(new Peer(url, verifier, this.#life, heard), needsNewConnection).then(
      (answer) => {
        if (this.#life.aborted) return;
        retries.notePromise(performance.now(), attempts, offer);
        this.gateways.promote(url);
        if (needsNewConnection) this.submission.reconnect(url);
        this.resolve(answer);
        this.#end(OVER, true);
      },
      (error: unknown) => {
        if (this.#life.aborted) return;
        this.#failures.set(url, explain(error));
        retries.noteSetback(performance.now(), attempts, offer, setbackOf(explain(error)));
        if (offer === attempts.latest) this.#uploadEnd = 0;
        const failures = [...this.#failures.values()];
        const hasHeardAll = failures.length === count && !failures.includes(SILENT);
        if (hasHeardAll && isNotAdmitted(failures)) this.#fail();
        else this.#advance();
      },
    );
  }
}

/** Whether most gateways' applications refuse, and no other gateway answers. Of many, one is nearly always down. */
function isNotAdmitted(failures: Error[]): boolean {
  const answers = failures.filter((failure) => failure instanceof NodeError);
  return 2 * answers.length > failures.length && answers.every(({ reason }) => reason === "not_admitted");
}
