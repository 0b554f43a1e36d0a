import { isUsable, withoutSecrets } from "./address.js";
import { turnsOf } from "./connections.js";
import { explain, InvalidError, NoAnswerError, NodeError, SILENT } from "./errors.js";
import { type Gateways, Offers, type Submission } from "./offers.js";
import { Peer } from "./peer.js";
import { backOff, Retries, setbackOf } from "./retry.js";
import { isTimeout, LazyAbort, limit, OVER, sleep, within } from "./time.js";
import { Uploads } from "./uploads.js";
import type { Verifier } from "./verifier.js";

/** A read's pause grows to this. An attempt that has lasted as long was a pause by itself. */
const LONGEST_PAUSE_MS = 1000;
/** A node that sends this much within the time of a hedge is not silent. */
const SENDING_BYTES = 1024;
const MAX_GRACE_MS = 120_000;

export interface Patience {
  timeoutMs: number;
  /** How long one node may be silent before the next is asked as well. It is cut to half of the timeout. */
  hedgeMs: number;
  /** The question comes before a send, so it begins at the best gateway, and sends leave one that fails it. */
  isForSend?: boolean;
  /** Ask no node twice, unless it has only named its limit. */
  once?: boolean;
  signal?: AbortSignal;
}

/** One node's part in a question. */
interface Attempt {
  url: string;
  life: LazyAbort;
  /** The bytes of its present turn. */
  received: number;
  /** Its turn was cut short, so it keeps its place only by answering. */
  isHurried: boolean;
}

/** For the steps of one call, each of which gets what the earlier ones have left of its time. */
export function shared(patience: Patience): () => Patience {
  const began = performance.now();
  return () => ({ ...patience, timeoutMs: Math.max(0, patience.timeoutMs - (performance.now() - began)) });
}

/** Failover among nodes, none of which is trusted. Reads and sends rank them apart, since a sound gateway may lack what a read asks for. */
export class Nodes {
  #urls: readonly string[];
  readonly #gateways: Gateways;

  constructor(
    urls: readonly string[],
    private readonly verifier: Verifier,
    private readonly onSilence?: (url: string) => void,
  ) {
    this.#urls = [...new Set(urls)];
    const [retries, review] = [new Retries(this.#urls), (url: string) => this.#review(url)];
    const promote = (url: string) => this.promote(url);
    this.#gateways = { count: this.count, verifier, retries, uploads: new Uploads(), review, promote };
    const bad = this.#urls.find((url) => !isUsable(url));
    if (bad !== undefined) throw new TypeError(`${JSON.stringify(withoutSecrets(bad))} is not an http or https URL`);
    if (urls.length === 0) throw new TypeError("a client needs at least one node");
  }

  /** From a random one on. A malformed URL is its gateway's mistake, and is left out. */
  static ofGateways(gateways: readonly { api: string }[], verifier: Verifier): Nodes {
    const urls = gateways.map(({ api }) => api).filter(isUsable);
    const turn = Math.floor(Math.random() * urls.length);
    return new Nodes([...urls.slice(turn), ...urls.slice(0, turn)], verifier);
  }

  /** The same nodes, with an order of their own. */
  fork(): Nodes {
    return new Nodes(this.#urls, this.verifier);
  }

  /** A fork for a question that a sound node may have no answer to. Only silence costs a node its place here too. */
  forkSharingSilence(): Nodes {
    return new Nodes(this.#urls, this.verifier, (url) => this.demote(url));
  }

  get count(): number {
    return this.#urls.length;
  }

  get first(): string {
    return this.#urls[0] ?? "";
  }

  get others(): string[] {
    return this.#urls.slice(1);
  }

  get #best(): string {
    return this.#gateways.retries.best(performance.now());
  }

  bestGateway(signal: AbortSignal): Peer {
    return new Peer(this.#best, this.verifier, signal);
  }

  /** One attempt on the first node alone, for work that must not run twice at a time. */
  async askFirst<T>(outer: AbortSignal, attempt: (peer: Peer) => Promise<T>): Promise<T> {
    const url = this.first;
    try {
      return await within(Infinity, outer, (signal) => attempt(new Peer(url, this.verifier, signal)));
    } catch (error) {
      throw new NoAnswerError(new Map([[url, explain(error)]]));
    }
  }

  /** One attempt on each node at once. Gives the failure of each node, or undefined for one that succeeded. */
  askAll(outer: AbortSignal, attempt: (peer: Peer) => Promise<unknown>): Promise<[string, Error | undefined][]> {
    return within(Infinity, outer, (signal) => {
      // Each node has a signal of its own, since Node.js warns of a leak when more than ten listen to one.
      const attempts = this.#urls.map((url) => ({ url, own: new AbortController() }));
      signal.addEventListener("abort", () => attempts.forEach(({ own }) => own.abort(signal.reason)));
      return Promise.all(
        attempts.map(async ({ url, own }): Promise<[string, Error | undefined]> => {
          return [url, await attempt(new Peer(url, this.verifier, own.signal)).then(() => undefined, explain)];
        }),
      );
    });
  }

  promote(url: string) {
    if (url !== this.first) this.#urls = [url, ...this.#urls.filter((other) => other !== url)];
  }

  /** Moves a node to the back of the line for reads. */
  demote(url: string) {
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  /** Sends leave it too. */
  leave(url: string) {
    this.#gateways.retries.leave(performance.now(), url);
    this.demote(url);
  }

  #review(url: string) {
    const isSound = this.#gateways.retries.isSound(performance.now(), url);
    if (url === this.first && !isSound) this.demote(url);
    else if (url !== this.first && url === this.#best) this.promote(url);
  }

  #demoteSilent(url: string, isForSend = false) {
    if (isForSend) this.leave(url);
    else this.demote(url);
    this.onSilence?.(url);
  }

  /** Offers a transaction until a gateway promises it a position. */
  send<T>(patience: Patience, submission: Submission<T>): Promise<T> {
    return new Promise((resolve, reject) => new Offers(this.#gateways, patience, submission, resolve, reject));
  }

  /** Whether a send that has failed may still ask the nodes for its promise. */
  mayLookUp(): boolean {
    return this.#gateways.retries.mayLookUp(performance.now());
  }

  /**
   * Resolves with the first `attempt` that succeeds. The next node joins in as soon as one fails or stays silent, and
   * the earlier ones keep trying. A second download would slow the first on a slow line, so a node that is sending has a
   * quarter of the time to itself, and all such nodes half. Rejects with `NoAnswerError` when time is up or every node has refused for good.
   */
  ask<T>(patience: Patience, attempt: (peer: Peer) => Promise<T>): Promise<T> {
    const { timeoutMs, hedgeMs, isForSend, once, signal: outer } = patience;
    if (isForSend) this.promote(this.#best);
    const [urls, failures] = [this.#urls, new Map<string, Error>()];
    return new Promise<T>((resolve, reject) => {
      const [began, graceMs] = [performance.now(), Math.min(timeoutMs / 4, MAX_GRACE_MS)];
      const [attempts, turnMs] = [[] as Attempt[], Math.min(hedgeMs, timeoutMs / 2)];
      let [left, isOver] = [urls.length, false];
      let hedge: ReturnType<typeof setTimeout> | undefined;
      const end = (reason: unknown) => {
        isOver = true;
        callOff();
        clearTimeout(hedge);
        // The caller's own time limit may end the first turn.
        const isCutOff = outer?.aborted && attempts.length === 1 && isTimeout(reason);
        for (const { url, isHurried } of attempts) if (isHurried || isCutOff) this.#demoteSilent(url, isForSend);
        for (const { life } of attempts) life.abort(reason);
      };
      const fail = (reason: unknown = OVER) => {
        if (isOver) return;
        reject(outer?.aborted ? (outer.reason as Error) : new NoAnswerError(failures));
        end(reason);
      };
      const callOff = limit(timeoutMs, outer, fail);
      const startNext = () => {
        clearTimeout(hedge);
        const [url, now] = [urls[attempts.length], performance.now()];
        if (url === undefined) return;
        // Each node has a signal of its own, since Node.js warns of a leak when more than ten listen to one.
        const own = { url, life: new LazyAbort(), received: 0, isHurried: false };
        attempts.push(own);
        failures.set(url, SILENT);
        watch(own, Math.min(now + graceMs, began + 2 * graceMs));
        persist(own).catch(() => fail());
      };
      const watch = (own: Attempt, graceEnd: number) => {
        own.received = 0;
        const isSending = () => own.received >= SENDING_BYTES && performance.now() < graceEnd;
        const look = () => {
          if (isSending() || turnsOf(this.verifier, own.url).isMoving(turnMs)) return watch(own, graceEnd);
          if (turnMs === hedgeMs) this.#demoteSilent(own.url, isForSend);
          else own.isHurried = true;
          startNext();
        };
        hedge = setTimeout(look, turnMs);
      };
      const persist = async (own: Attempt) => {
        const { url, life } = own;
        const heard = (bytes: number) => (own.received += bytes);
        for (let [tries, pauses] = [0, 0]; ; tries++) {
          const askedAt = performance.now();
          try {
            resolve(await attempt(new Peer(url, this.verifier, life, heard)));
            own.isHurried = false;
            return isOver ? undefined : end(OVER);
          } catch (error) {
            if (isOver) return;
            failures.set(url, explain(error));
            const { kind, pauseMs } = setbackOf(explain(error));
            if (isForSend && kind !== "refusal" && !(error instanceof InvalidError)) this.leave(url);
            if (tries === 0) {
              this.demote(url);
              startNext();
            }
            const isLimited = error instanceof NodeError && error.reason === "rate_limited";
            if ((once && !isLimited) || pauseMs === null) return --left === 0 ? fail() : undefined;
            if (performance.now() - askedAt > LONGEST_PAUSE_MS) pauses = 0;
            await sleep(backOff(Math.min(pauseMs, 2 * LONGEST_PAUSE_MS), pauses++, LONGEST_PAUSE_MS), life.signal);
          }
        }
      };
      startNext();
    });
  }
}
