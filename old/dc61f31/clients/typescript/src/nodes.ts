import { withoutSecrets } from "./address.js";
import { NoAnswerError, NodeError } from "./errors.js";
import { Peer } from "./peer.js";
import { isTimeout, sleep, within } from "./time.js";
import type { Verifier } from "./verifier.js";

const RETRY_MS = { least: 50, unreachable: 250, most: 2000 };
/** A node that sends this much within the time of a hedge is not silent. */
const SENDING_BYTES = 1024;
const MAX_GRACE_MS = 120_000;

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

/** For the steps of one call, each of which gets what the earlier ones have left of its time. */
export function shared(patience: Patience): () => Patience {
  const began = performance.now();
  return () => ({ ...patience, timeoutMs: Math.max(0, patience.timeoutMs - (performance.now() - began)) });
}

const isHttp = (url: string): boolean => URL.canParse(url) && /^https?:/.test(url);

/** Failover among nodes, none of which is trusted. */
export class Nodes {
  #urls: string[];

  constructor(
    urls: readonly string[],
    private readonly verifier: Verifier,
    private readonly onSilence?: (url: string) => void,
  ) {
    this.#urls = [...new Set(urls)];
    const bad = this.#urls.find((url) => !isHttp(url));
    if (bad !== undefined) throw new TypeError(`${JSON.stringify(withoutSecrets(bad))} is not an http or https URL`);
    if (urls.length === 0) throw new TypeError("a client needs at least one node");
  }

  /** From a random one on. A malformed URL is its gateway's mistake, and is left out. */
  static ofGateways(gateways: readonly { api: string }[], verifier: Verifier): Nodes {
    const urls = gateways.map(({ api }) => api).filter(isHttp);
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
    this.#urls = [...this.#urls.filter((other) => other !== url), url];
  }

  #demoteSilent(url: string) {
    this.demote(url);
    this.onSilence?.(url);
  }

  /**
   * Resolves with the first `attempt` that succeeds. The next node joins in as soon as one fails or stays silent, and
   * the earlier ones keep trying. A second download would slow the first on a slow line, so a node that is sending has a
   * quarter of the time to itself, and all such nodes half. Rejects with `NoAnswerError` when time is up or every node has refused for good.
   */
  ask<T>(patience: Patience, attempt: (peer: Peer) => Promise<T>): Promise<T> {
    const { timeoutMs, hedgeMs, uploadMs = 0, once, signal: outer } = patience;
    const [waiting, failures] = [[...this.#urls], new Map<string, Error>()];
    return within(timeoutMs, outer, (signal) => {
      return new Promise<T>((resolve, reject) => {
        let [left, hedge] = [waiting.length, undefined as ReturnType<typeof setTimeout> | undefined];
        const [attempts, received] = [[] as AbortController[], new Map<string, number>()];
        const [began, graceMs] = [performance.now(), Math.min(timeoutMs / 4, MAX_GRACE_MS)];
        const [alive, turnMs] = [new Set<string>(), Math.min(hedgeMs, timeoutMs / 2)];
        // Those whose turn was cut short keep their place only by answering.
        const hurried = new Set<string>();
        let [isAnswered, untried] = [false, waiting.length];
        const fail = () => reject(outer?.aborted ? (outer.reason as Error) : new NoAnswerError(failures));
        const startNext = () => {
          clearTimeout(hedge);
          const url = waiting.shift();
          if (url === undefined) return;
          failures.set(url, new Error("no answer in time"));
          watch(
            url,
            Math.min(performance.now() + graceMs, began + 2 * graceMs),
            performance.now() + Math.min(uploadMs, (timeoutMs * 2) / 3),
          );
          persist(url).catch(fail);
        };
        const watch = (url: string, graceEnd: number, uploadEnd: number) => {
          received.set(url, 0);
          const isSending = () => (received.get(url) ?? 0) >= SENDING_BYTES && performance.now() < graceEnd;
          const isUploading = () => alive.has(url) && performance.now() < uploadEnd;
          const look = () => {
            if (isSending() || isUploading()) return watch(url, graceEnd, uploadEnd);
            if (turnMs === hedgeMs) this.#demoteSilent(url);
            else hurried.add(url);
            startNext();
          };
          hedge = setTimeout(look, isUploading() ? Math.min(turnMs, uploadEnd - performance.now()) : turnMs);
        };
        const passOver = (url: string) => {
          this.demote(url);
          startNext();
        };
        const persist = async (url: string) => {
          // Each node has a signal of its own, since Node.js warns of a leak when more than ten listen to one.
          const own = new AbortController();
          attempts.push(own);
          const heard = (bytes: number) => (alive.add(url), received.set(url, (received.get(url) ?? 0) + bytes));
          for (let tries = 0; ; tries++) {
            try {
              const answer = await attempt(new Peer(url, this.verifier, own.signal, heard));
              hurried.delete(url);
              isAnswered = true;
              return resolve(answer);
            } catch (error) {
              if (signal.aborted) return;
              failures.set(url, explain(error));
              if (tries === 0) {
                untried--;
                passOver(url);
              }
              if (untried === 0 && isNotAdmitted([...failures.values()])) return fail();
              const pause = error instanceof NodeError ? error.retryAfterMs : RETRY_MS.unreachable;
              if (once || pause === null) return --left === 0 ? fail() : undefined;
              await sleep(Math.min(Math.max(pause, RETRY_MS.least), RETRY_MS.most), own.signal);
            }
          }
        };
        signal.addEventListener("abort", () => {
          clearTimeout(hedge);
          // The caller's own time limit may end the first turn.
          const late = isTimeout(signal.reason) && attempts.length === 1 && outer?.aborted ? failures.keys() : hurried;
          for (const url of late) this.#demoteSilent(url);
          for (const own of attempts) own.abort(signal.reason);
          if (!isAnswered) fail();
        });
        startNext();
      });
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
