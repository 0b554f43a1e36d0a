import { withoutPassword, withoutSecrets } from "./address.js";
import type { Ticket } from "./bridge.js";
import type { Preconfirmation } from "./preconfirmation.js";

/** Something does not decode or does not verify. */
export class InvalidError extends Error {
  override name = "InvalidError";
}

/** Evidence names a slot whose epoch the verifier does not hold. */
export class UnknownSlotError extends InvalidError {
  override name = "UnknownSlotError";
  constructor(readonly slot: number) {
    super(`the epoch of slot ${slot} is not known`);
  }
}

/** Evidence names a slot whose rules are newer than this library. No node can mend that. */
export class UnknownRulesError extends InvalidError {
  override name = "UnknownRulesError";
  constructor(
    readonly slot: number,
    readonly version: number,
  ) {
    super(`slot ${slot} runs under version ${version} of the rules, which this program lacks; upgrade it`);
  }
}

/** A node's refusal or error. It is that node's own word. */
export class NodeError extends Error {
  override name = "NodeError";
  constructor(
    message: string,
    /** A `cause` of the API, such as `overloaded`. */
    readonly reason: string,
    /** When the same call is worth making again on that node; null if never. */
    readonly retryAfterMs: number | null,
  ) {
    super(message);
  }
}

/** No node gave an answer that verifies. `failures` holds the last error of each one that was tried. */
export class NoAnswerError extends Error {
  override name = "NoAnswerError";
  readonly failures: ReadonlyMap<string, Error>;
  constructor(failures: ReadonlyMap<string, Error>) {
    const reasons = [...failures].map(([url, error]) => `${withoutSecrets(url)}: ${error.message}`);
    super(`no node gave an answer: ${reasons.join("; ")}`);
    this.failures = new Map([...failures].map(([url, error]) => [withoutPassword(url), error]));
    // Its URLs keep their queries, which tell nodes apart and may be keys. So printing the error leaves it out.
    Object.defineProperty(this, "failures", { enumerable: false });
  }
}

/** A transaction did not reach its level, but may be ordered. Submit the same bytes again, or call `outcome`. */
export class UnconfirmedError extends Error {
  override name = "UnconfirmedError";
  constructor(
    readonly transaction: Uint8Array,
    override readonly cause: NoAnswerError,
    /** A promise of a lower level than asked for, if one came. A claim will need it, if it loses. */
    readonly preconfirmation?: Preconfirmation,
  ) {
    super(`the transaction is not confirmed; ${cause.message}`);
  }
}

/** A transaction has expired, and the final log proves that it was never ordered. Its payload can be signed again. */
export class ExpiredError extends Error {
  override name = "ExpiredError";
  constructor(readonly transaction: Uint8Array) {
    super("the transaction has expired without being ordered");
  }
}

/**
 * The final log has passed the promise over, and `Client.claim` gets compensation for that. The transaction
 * itself is usually ordered again, so do not sign its payload again unless `Client.outcome` says `never_ordered`.
 */
export class BrokenPromiseError extends Error {
  override name = "BrokenPromiseError";
  constructor(
    readonly preconfirmation: Preconfirmation,
    /** For `submit` or `outcome`. Absent only if the preconfirmation has none. */
    readonly transaction?: Uint8Array,
  ) {
    super(
      `the promise of index ${preconfirmation.index} has lost; its transaction may be ordered again, so ask for its outcome`,
    );
  }
}

/** No block proves that a message is queued, though it may be. Try again with this ticket, which cannot deposit twice. */
export class UnqueuedError extends Error {
  override name = "UnqueuedError";
  constructor(
    readonly ticket: Ticket,
    cause: unknown,
  ) {
    super(`the message is not confirmed; ${String(cause)}`, { cause });
  }
}

export function check(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new InvalidError(otherwise);
}

/** Made once, since taking a stack trace is slow. */
export const SILENT = new Error("no answer in time");

/** Node's `fetch` keeps the useful part, such as a refused connection, in `cause`. */
export function explain(error: unknown): Error {
  if (error instanceof TypeError && error.cause instanceof Error) return error.cause;
  return error instanceof Error ? error : new Error(String(error));
}
