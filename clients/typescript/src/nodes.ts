import { isUsable, withoutSecrets } from "./address.js";
import { NoAnswerError, NodeError } from "./errors.js";
import { Peer } from "./peer.js";
import { Ranking } from "./ranking.js";
import { isTimeout, LazyAbort, limit, OVER, sleep, within } from "./time.js";
import type { Verifier } from "./verifier.js";

const RETRY_MS = { least: 50, unreachable: 250, most: 2000 };
/** A node that sends this much within the time of a hedge is not silent. */
const SENDING_BYTES = 1024;
const MAX_GRACE_MS = 120_000;
/** Made once, since taking a stack trace is slow. */
const SILENT = new Error("no answer in time");

export interface Patience {
  timeoutMs: number;
  /** How long one node may be silent before the next is asked as well. It is cut to half of the timeout. */
  hedgeMs: number;
  /** How much longer a node has once it has sent anything, since the request may still be leaving. */
  uploadMs?: number;
  /** Ask no node twice. */
  once?: boolean;
  signal?: AbortSignal;
}

export interface Lone<T> {
  attempt: (peer: Peer) => Promise<T>;
  hasWon: (url: string) => void;
}

/** One node's part in a question. */
interface Attempt {
  url: string;
  life: LazyAbort;
  /** Whether it has sent anything. */
  isAlive: boolean;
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

/** Failover among nodes, none of which is trusted. */
export class Nodes {
  #urls: readonly string[];
  readonly #ranking: Ranking;

  constructor(
    urls: readonly string[],
    private readonly verifier: Verifier,
    private readonly onSilence?: (url: string) => void,
  ) {
    this.#urls = [...new Set(urls)];
    this.#ranking = new Ranking(this.#urls);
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

  firstPeer(signal: AbortSignal): Peer {
    return new Peer(this.first, this.verifier, signal);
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
    this.#urls = [url, ...this.#urls.filter((other) => other !== url)];
  }

  /** Moves a node to the back of the line. */
  demote(url: string) {
    this.#ranking.leave(performance.now(), url);
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  #demoteSilent(url: string) {
    this.demote(url);
    this.onSilence?.(url);
  }

  /**
   * Like `ask`, from the best gateway on. If that is late, a second gets the same bytes. With one node, `lone` makes that
   * attempt over a new connection, and is told if it has won.
   */
  send<T>(patience: Patience, attempt: (peer: Peer) => Promise<T>, lone: Lone<T>): Promise<T> {
    const [ranking, began] = [this.#ranking, performance.now()];
    const [delayMs, best] = [ranking.delayMs, ranking.best(began)];
    ranking.noteSend(began);
    if (delayMs && best && best !== this.first) this.promote(best);
    let tries = 0;
    return this.ask(patience, (peer) => {
      if (tries++ > 0) return attempt(peer);
      return new Promise<T>((resolve, reject) => {
        let [isOver, timer] = [false, undefined as ReturnType<typeof setTimeout> | undefined];
        const answered = (byHedge: boolean) => (answer: T) => {
          const now = performance.now();
          if (!isOver && ranking.noteAnswer(now, peer.url, now - began, byHedge)) {
            if (this.count === 1) lone.hasWon(peer.url);
            else this.demote(peer.url);
          }
          isOver = true;
          clearTimeout(timer);
          resolve(answer);
        };
        const hedge = (waitedMs: number) => {
          if (peer.isGone) return;
          const url = ranking.hedge(performance.now(), peer.url);
          // While the whole chain stalls, thousands of sends wait here.
          if (!url) return void (timer = setTimeout(() => hedge(2 * waitedMs), 2 * waitedMs));
          const second = (url === peer.url ? lone.attempt : attempt)(peer.beside(url));
          second.then(answered(true), () => peer.isGone || ranking.leave(performance.now(), url));
        };
        if (delayMs) timer = setTimeout(() => hedge(delayMs), delayMs);
        const first = attempt(peer);
        first.then(answered(false), reject);
        first.catch(() => clearTimeout(timer));
      });
    });
  }

  /**
   * Resolves with the first `attempt` that succeeds. The next node joins in as soon as one fails or stays silent, and
   * the earlier ones keep trying. A second download would slow the first on a slow line, so a node that is sending has a
   * quarter of the time to itself, and all such nodes half. Rejects with `NoAnswerError` when time is up or every node has refused for good.
   */
  ask<T>(patience: Patience, attempt: (peer: Peer) => Promise<T>): Promise<T> {
    const { timeoutMs, hedgeMs, uploadMs = 0, once, signal: outer } = patience;
    const [urls, failures] = [this.#urls, new Map<string, Error>()];
    return new Promise<T>((resolve, reject) => {
      const [began, graceMs] = [performance.now(), Math.min(timeoutMs / 4, MAX_GRACE_MS)];
      const [attempts, turnMs] = [[] as Attempt[], Math.min(hedgeMs, timeoutMs / 2)];
      let [left, untried, isOver] = [urls.length, urls.length, false];
      let hedge: ReturnType<typeof setTimeout> | undefined;
      const end = (reason: unknown) => {
        isOver = true;
        callOff();
        clearTimeout(hedge);
        // The caller's own time limit may end the first turn.
        const isCutOff = outer?.aborted && attempts.length === 1 && isTimeout(reason);
        for (const { url, isHurried } of attempts) if (isHurried || isCutOff) this.#demoteSilent(url);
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
        const own = { url, life: new LazyAbort(), isAlive: false, received: 0, isHurried: false };
        attempts.push(own);
        failures.set(url, SILENT);
        watch(own, Math.min(now + graceMs, began + 2 * graceMs), now + Math.min(uploadMs, (timeoutMs * 2) / 3));
        persist(own).catch(() => fail());
      };
      const watch = (own: Attempt, graceEnd: number, uploadEnd: number) => {
        own.received = 0;
        const isSending = () => own.received >= SENDING_BYTES && performance.now() < graceEnd;
        const isUploading = () => own.isAlive && performance.now() < uploadEnd;
        const look = () => {
          if (isSending() || isUploading()) return watch(own, graceEnd, uploadEnd);
          if (turnMs === hedgeMs) this.#demoteSilent(own.url);
          else own.isHurried = true;
          startNext();
        };
        hedge = setTimeout(look, isUploading() ? Math.min(turnMs, uploadEnd - performance.now()) : turnMs);
      };
      const persist = async (own: Attempt) => {
        const { url, life } = own;
        const heard = (bytes: number) => ((own.isAlive = true), (own.received += bytes));
        for (let tries = 0; ; tries++) {
          try {
            resolve(await attempt(new Peer(url, this.verifier, life, heard)));
            own.isHurried = false;
            return isOver ? undefined : end(OVER);
          } catch (error) {
            if (isOver) return;
            failures.set(url, explain(error));
            if (tries === 0) {
              untried--;
              this.demote(url);
              startNext();
            }
            if (untried === 0 && isNotAdmitted([...failures.values()])) return fail();
            const pause = error instanceof NodeError ? error.retryAfterMs : RETRY_MS.unreachable;
            if (once || pause === null) return --left === 0 ? fail() : undefined;
            await sleep(Math.min(Math.max(pause, RETRY_MS.least), RETRY_MS.most), life.signal);
          }
        }
      };
      startNext();
    });
  }
}

/** Whether most gateways' applications refuse, and no other gateway answers. Of many, one is nearly always down. */
function isNotAdmitted(failures: Error[]): boolean {
  const answers = failures.filter((failure) => failure instanceof NodeError);
  return 2 * answers.length > failures.length && answers.every(({ reason }) => reason === "not_admitted");
}

/** Node's `fetch` keeps the useful part, such as a refused connection, in `cause`. */
function explain(error: unknown): Error {
  if (error instanceof TypeError && error.cause instanceof Error) return error.cause;
  return error instanceof Error ? error : new Error(String(error));
}
