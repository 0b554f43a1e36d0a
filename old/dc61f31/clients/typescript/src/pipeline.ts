import { toHex } from "./crypto.js";
import { check } from "./errors.js";
import { Evidence } from "./formats.js";
import { reaches } from "./fragment.js";
import { Peer } from "./peer.js";
import { builtin } from "./platform.js";
import { type Preconfirmation, preconfirmation } from "./preconfirmation.js";
import { connect, type Offer, Stream } from "./stream.js";
import type { Transaction } from "./transaction.js";
import type { Verifier } from "./verifier.js";

/** How many calls may be open at once. A browser allows six. */
const MAX_CALLS = 4;
/** As hex, these bytes are half of what a request may have. */
const BATCH = { count: 256, bytes: 256 << 10 };
/** This many leave without waiting for the event loop's next turn. */
const PROMPT_COUNT = 256;
/** How long a gateway may sit on a call. */
const WAIT_MS = 5000;
/** How long after a stream has failed the next one may be opened. */
const REST_MS = 5000;

/**
 * All of a client's submissions to one gateway, over a few connections. A lone one is an ordinary call. Once they overlap,
 * the pipeline opens the binary stream. Until that is open, or where there is none, they go as JSON-RPC batches.
 */
export class Pipeline {
  #queue: Offer[] = [];
  #calls = 0;
  #isFlushDue = false;
  #stream?: Stream;
  /** Infinite while a stream opens or is open. */
  #closedUntil = 0;

  constructor(
    private readonly url: string,
    private readonly verifier: Verifier,
    private readonly level: "signed" | "saved",
  ) {}

  /** Gives a verified promise. Transactions leave in the order of these calls, unless the peer's signal has fired by then. */
  async offer(peer: Peer, transaction: Transaction): Promise<Preconfirmation> {
    const promised = await new Promise<Preconfirmation>((resolve, reject) => {
      if (this.#queue.push({ transaction, peer, resolve, reject }) === PROMPT_COUNT) this.#flush();
      else this.#flushSoon();
    });
    check(reaches(promised.level, this.level), "the promise's level is too low");
    return promised;
  }

  /** Transactions that leave together share a fragment, whose certificate costs as much to check as twenty do to sign. */
  #flushSoon() {
    if (this.#isFlushDue) return;
    this.#isFlushDue = true;
    const later = (this.#stream && builtin("node:timers")?.setImmediate) ?? queueMicrotask;
    later(() => ((this.#isFlushDue = false), this.#flush()));
  }

  #flush() {
    if (this.#queue.length + this.#calls > 1 && this.#closedUntil <= performance.now()) void this.#open();
    while (this.#queue.length > 0 && (this.#stream?.hasRoom ?? this.#calls < MAX_CALLS)) {
      const offers = this.#takeBatch();
      if (offers.length === 0) continue;
      if (this.#stream) this.#stream.write(offers);
      else void this.#call(offers);
    }
  }

  #takeBatch(): Offer[] {
    let bytes = 0;
    const isOver = ({ transaction }: Offer, place: number) =>
      place === BATCH.count || (bytes += transaction.bytes.length) > BATCH.bytes;
    const end = this.#queue.findIndex(isOver);
    return this.#queue.splice(0, end < 0 ? Infinity : end).filter(({ peer }) => !peer.signal.aborted);
  }

  async #open() {
    const close = () => {
      [this.#stream, this.#closedUntil] = [undefined, performance.now() + REST_MS];
      this.#flushSoon();
    };
    this.#closedUntil = Infinity;
    const socket = await connect(this.url, this.level === "signed");
    if (!socket) return close();
    this.#stream = new Stream(socket.on("drain", () => this.#flush()));
    this.#flushSoon();
    await this.#stream.serve(this.url, this.verifier, close);
  }

  /** Ends early if no caller waits any more. */
  async #call(offers: Offer[]) {
    const [own, signals] = [new AbortController(), [...new Set(offers.map(({ peer }) => peer.signal))]];
    const leave = () => signals.every(({ aborted }) => aborted) && own.abort();
    for (const signal of signals) signal.addEventListener("abort", leave);
    const heard = (bytes: number) => offers.forEach(({ peer }) => peer.heard?.(bytes));
    const peer = new Peer(this.url, this.verifier, own.signal, heard);
    const calls = offers.map(({ transaction }) => ({
      transaction: toHex(transaction.bytes),
      wait: this.level,
      timeout_ms: WAIT_MS,
    }));
    this.#calls++;
    const answered = peer.callEach("tw_submit", calls, Evidence).finally(() => (this.#calls--, this.#flush()));
    for (const [place, { transaction, resolve, reject }] of offers.entries()) {
      const prove = (evidence: Evidence) => peer.verify((verifier) => preconfirmation(verifier, evidence, transaction));
      await answered.then((resultOf) => prove(resultOf(place))).then(resolve, reject);
    }
    for (const signal of signals) signal.removeEventListener("abort", leave);
  }
}
