import { type Codec, isObject, option, parseJson, struct, text, u64 } from "./codec.js";
import { check, NodeError, UnknownSlotError } from "./errors.js";
import { Evidence, type Level, SignedEpoch } from "./formats.js";
import { reaches } from "./fragment.js";
import { promptly, within } from "./time.js";
import type { Verifier } from "./verifier.js";

const MAX_RESPONSE_CHARS = 64 << 20;
/** How long a node may be silent, beyond any wait that a call asks for. */
const SILENCE_MS = 5000;

/** How long a slow line may take to send a request. Any sends a small one at once, and no node waits for over 10 s. */
export function uploadMs(bytes: number): number {
  return bytes <= 8 << 10 ? 0 : Math.min(bytes / 24, 10_000);
}

const Failure = struct(
  { message: text, data: struct({ cause: text, retry_after_ms: option(u64) }, "ignore") },
  "ignore",
);

/** Node.js 20 can lose the link from a fetch's signal to its body, so the reading heeds the signal itself. */
async function readText({ body }: Response, signal: AbortSignal, heard?: (bytes: number) => void): Promise<string> {
  check(body, "the response is empty");
  const [reader, decoder] = [body.getReader(), new TextDecoder()];
  try {
    for (let all = ""; ;) {
      const chunk = await promptly(reader.read(), SILENCE_MS, signal);
      if (chunk.done) return all;
      heard?.(chunk.value.length);
      all += decoder.decode(chunk.value, { stream: true });
      check(all.length <= MAX_RESPONSE_CHARS, "the response is over 64 MiB");
    }
  } finally {
    reader.cancel().catch(() => undefined);
  }
}

/** One node, for as long as `signal` has not fired. */
export class Peer {
  constructor(
    readonly url: string,
    readonly verifier: Verifier,
    readonly signal: AbortSignal,
    private readonly heard?: (bytes: number) => void,
  ) {}

  /** The result has the right shape, and is not verified. */
  call<T>(method: string, params: Record<string, unknown>, result: Codec<T>, path = ""): Promise<T> {
    return within(Infinity, this.signal, async (signal) => {
      const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
      const head = fetch(path ? this.url.replace(/\/*$/, `/${path}`) : this.url, {
        method: "POST",
        body,
        signal,
        redirect: "error",
      });
      const answer = await promptly(head, SILENCE_MS + uploadMs(body.length) + Number(params.timeout_ms ?? 0), signal);
      const response = parseJson(await readText(answer, signal, this.heard));
      check(isObject(response) && ("error" in response || "result" in response), "the response is not JSON-RPC");
      if ("result" in response) return result.read(response.result);
      const { message, data } = Failure.read(response.error);
      throw new NodeError(message.slice(0, 300), data.cause, data.retry_after_ms);
    });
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
