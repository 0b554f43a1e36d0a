/** Calls to the node that served the page. Paths are relative, so the page also works under a proxy's prefix. */
/** @import { Results } from "./api.js" */

const TIMEOUT_MS = 6000;
/** Only a promise with thousands of links is larger, and it has a path of its own. */
const MAX_REQUEST_BYTES = 1 << 20;

/** An error that the node answered with. `cause` is the API's. */
export class Refusal extends Error {}

/**
 * @template {keyof Results} M
 * @param {M} method
 * @param {object} params
 * @returns {Promise<Results[M]>}
 */
export async function call(method, params = {}) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const headers = { "content-type": "application/json" };
  const response = await fetch(body.length > MAX_REQUEST_BYTES ? "claim" : "./", {
    method: "POST",
    headers,
    body,
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  /** @type {unknown} */
  const json = await response.json();
  const { result, error } =
    /** @type {{ result: Results[M], error?: { message: string, data: { cause: string } } }} */ (json);
  if (error) throw new Refusal(error.message, { cause: error.data.cause });
  return result;
}

/** Gives nothing if the node or its proxy keeps them from this browser. */
export async function metrics() {
  const response = await fetch("metrics", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const text = await response.text();
  return response.ok ? text : undefined;
}

/** @param {number} ms */
export function sleep(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/**
 * Runs `work` for as long as the page is open. Each part of the page has a loop of its own, so that a ledger that is
 * down holds up nothing else.
 * @param {number} pauseMs
 * @param {() => Promise<void>} work
 * @param {(error: unknown) => void} failed
 */
export async function repeat(pauseMs, work, failed = console.debug) {
  for (;;) await Promise.all([work().catch(failed), sleep(pauseMs)]);
}
