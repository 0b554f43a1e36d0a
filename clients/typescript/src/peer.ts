import { target } from "./address.js";
import { type Codec, decode, isObject, option, parseJson, struct, text, u64 } from "./codec.js";
import { turnsOf } from "./connections.js";
import { check, NodeError, UnknownSlotError } from "./errors.js";
import { Evidence, type Level, Page, SignedEpoch } from "./formats.js";
import { reaches } from "./fragment.js";
import { LazyAbort, promptly, within } from "./time.js";
import type { Verifier } from "./verifier.js";

const MAX_RESPONSE_BYTES = 64 << 20;
/** How long a node may be silent, beyond any wait that a call asks for. */
export const SILENCE_MS = 5000;
export const SLOW_LINE_BYTES_PER_MS = 24;

/** How long a slow line may take to send a request. Any sends a small one at once, and no node waits for over 10 s. */
export function uploadMs(bytes: number): number {
  return bytes <= 8 << 10 ? 0 : Math.min(bytes / SLOW_LINE_BYTES_PER_MS, 10_000);
}

const Failure = struct(
  { message: text, data: struct({ cause: text, retry_after_ms: option(u64) }, "ignore") },
  "ignore",
);

/** Node.js 20 can lose the link from a fetch's signal to its body, so the reading heeds the signal itself. */
async function readBody({ body }: Response, signal: AbortSignal, heard?: (bytes: number) => void): Promise<Uint8Array> {
  check(body, "the response is empty");
  const [reader, chunks] = [body.getReader(), [] as Uint8Array[]];
  try {
    for (let length = 0; ;) {
      const chunk = await promptly(reader.read(), SILENCE_MS, signal);
      if (chunk.done) {
        const all = new Uint8Array(length);
        chunks.reduce((at, part) => (all.set(part, at), at + part.length), 0);
        return all;
      }
      heard?.(chunk.value.length);
      chunks.push(chunk.value);
      check((length += chunk.value.length) <= MAX_RESPONSE_BYTES, "the response is over 64 MiB");
    }
  } finally {
    reader.cancel().catch(() => undefined);
  }
}

function resultOf<T>(response: unknown, result: Codec<T>): T {
  check(isObject(response) && ("error" in response || "result" in response), "the response is not JSON-RPC");
  if ("result" in response) return result.read(response.result);
  const { message, data } = Failure.read(response.error);
  throw new NodeError(message.slice(0, 300), data.cause, data.retry_after_ms);
}

/** One node, for as long as `signal` has not fired. */
export class Peer {
  constructor(
    readonly url: string,
    readonly verifier: Verifier,
    private readonly life: AbortSignal | LazyAbort,
    readonly heard?: (bytes: number) => void,
  ) {}

  get signal(): AbortSignal {
    return this.life instanceof LazyAbort ? this.life.signal : this.life;
  }

  /** Whether the signal has fired. */
  get isGone(): boolean {
    return this.life.aborted;
  }

  /** Another node, for as long. */
  beside(url: string): Peer {
    return new Peer(url, this.verifier, this.life);
  }

  /** The result has the right shape, and is not verified. */
  async call<T>(method: string, params: Record<string, unknown>, result: Codec<T>, path = ""): Promise<T> {
    return resultOf(await this.#post({ jsonrpc: "2.0", id: 1, method, params }, params, path), result);
  }

  /** One request with a call for each of `all`. The function that it gives returns the result at a place, or throws. */
  async callEach<T>(method: string, all: Record<string, unknown>[], result: Codec<T>): Promise<(place: number) => T> {
    const calls = all.map((params, id) => ({ jsonrpc: "2.0", id, method, params }));
    const responses = await this.#post(calls.length === 1 ? calls[0] : calls, all[0]);
    if (!Array.isArray(responses)) return () => resultOf(responses, result);
    const byId = new Map(responses.filter(isObject).map((response) => [response.id, response]));
    return (place) => resultOf(byId.get(place), result);
  }

  /** Reads a value in binary. It has the right shape, and is not verified. */
  async get<T>(path: string, query: Record<string, string | number | boolean>, result: Codec<T>): Promise<T> {
    const pairs = Object.entries(query).map(([name, value]) => `${name}=${String(value)}`);
    const { isOk, bytes } = await this.#exchange(`${path}?${pairs.join("&")}`, Number(query.timeout_ms ?? 0));
    return isOk ? decode(result, bytes) : resultOf(parseJson(new TextDecoder().decode(bytes)), result);
  }

  /** The page that holds entry `index`, not verified, or null if the node has none at that level in time. */
  pageAt(index: number, level: Level, waitMs = 0): Promise<Page | null> {
    return this.get("log", { index, level, timeout_ms: waitMs, linked: true }, option(Page));
  }

  async #post(request: unknown, { timeout_ms = 0 }: Record<string, unknown> = {}, path = ""): Promise<unknown> {
    const { bytes } = await this.#exchange(path, Number(timeout_ms), JSON.stringify(request));
    return parseJson(new TextDecoder().decode(bytes));
  }

  #exchange(path: string, waitMs: number, body?: string): Promise<{ isOk: boolean; bytes: Uint8Array }> {
    const exchange = async (signal: AbortSignal) => {
      const { url, headers } = target(this.url, path);
      const head = fetch(url, { method: body ? "POST" : "GET", headers, body, signal, redirect: "error" });
      const answer = await promptly(head, SILENCE_MS + uploadMs(body?.length ?? 0) + waitMs, signal);
      return { isOk: answer.ok, bytes: await readBody(answer, signal, this.heard) };
    };
    // Submissions, waits and readers of the log have bounds of their own, and would hold up the other calls.
    return within(Infinity, this.signal, (signal) =>
      waitMs > 0 ? exchange(signal) : turnsOf(this.verifier, this.url).run(signal, () => exchange(signal)),
    );
  }

  /** Runs a check, first fetching the epochs that it needs: no evidence spans more than three. */
  async verify<T>(verdict: (verifier: Verifier) => T): Promise<T> {
    for (let fetched = 0; ; fetched++) {
      try {
        return verdict(this.verifier);
      } catch (error) {
        if (!(error instanceof UnknownSlotError) || fetched === 3) throw error;
        const epoch = await this.call("tw_epoch", { slot: error.slot }, option(SignedEpoch));
        if (!epoch) throw error;
        this.verifier.addEpoch(epoch);
      }
    }
  }

  /** The verified, settled promises of these indexes, up to the first that the node does not give. */
  async settledPromises(indexes: number[]): Promise<Evidence[]> {
    const calls = indexes.map((index) => ({ index, level: "settled" }));
    const [resultOf, found] = [await this.callEach("tw_promise", calls, Evidence), [] as Evidence[]];
    for (const place of indexes.keys()) {
      const isSettled = (verifier: Verifier) => {
        const promise = resultOf(place);
        return verifier.promise(promise) === "settled" && found.push(promise);
      };
      if (!(await this.verify(isSettled).catch(() => false))) break;
    }
    return found;
  }

  /** The verified promise for whichever entry has `index`, or null if the node has none at that level in time. */
  async promiseAt(index: number, level: Level, waitMs = 0): Promise<Evidence | null> {
    const promise = await this.call("tw_promise", { index, level, timeout_ms: waitMs }, option(Evidence));
    if (promise) {
      const proved = await this.verify((verifier) => verifier.promise(promise));
      check(promise.index === index && reaches(proved, level), "the promise is not the one asked for");
    }
    return promise;
  }
}
