/** The frames of the binary stream, without I/O. */

import { concatBytes } from "@noble/hashes/utils.js";

import { bytes32, decode, Input, list, struct, text, u32, u64, type Value, variants } from "./codec.js";
import { check, NodeError } from "./errors.js";
import { Backing, SignedHeader } from "./formats.js";

const MAX_ANSWER_BYTES = 16 << 20;

const Refusal = variants({
  malformed: null,
  unknown_version: null,
  payload_too_large: null,
  wrong_chain: null,
  bad_signature: null,
  expired: null,
  expiry_too_far: null,
  overloaded: null,
  backlog_full: null,
  schedule_ended: null,
  unavailable: null,
  not_a_gateway: null,
  predecessor_missing: null,
});

const RETRY_MS: Partial<Record<Value<typeof Refusal>, number>> = {
  expiry_too_far: 2000,
  overloaded: 100,
  backlog_full: 2000,
  schedule_ended: 2000,
  unavailable: 250,
  predecessor_missing: 100,
};

const Run = struct({ offset: u32, tags: list(u64), path: list(bytes32) });
const Placed = struct({ fragment: SignedHeader, backing: Backing, runs: list(Run) });
export type Placed = Value<typeof Placed>;

export const Answer = variants({
  placed: Placed,
  refused: struct({ tag: u64, refusal: Refusal }),
  unknown: struct({ tag: u64 }),
  not_admitted: struct({ tag: u64, reason: text }),
});
export type Answer = Value<typeof Answer>;

/** Its tag, and the error that JSON-RPC gives in its place. */
export function failureOf(answer: Exclude<Answer, { placed: Placed }>): [number, NodeError] {
  if ("refused" in answer) {
    const { tag, refusal } = answer.refused;
    return [tag, new NodeError(`refused: ${refusal.replaceAll("_", " ")}`, refusal, RETRY_MS[refusal] ?? null)];
  }
  if ("unknown" in answer) {
    return [answer.unknown.tag, new NodeError("it has expired, and may have been ordered before", "unknown", null)];
  }
  const { tag, reason } = answer.not_admitted;
  return [tag, new NodeError(`not admitted: ${reason.slice(0, 200)}`, "not_admitted", null)];
}

export function submission(tag: number, transaction: Uint8Array): Uint8Array[] {
  const head: number[] = [];
  u32.write(transaction.length, head);
  u64.write(tag, head);
  return [new Uint8Array(head), transaction];
}

/** Cuts a gateway's bytes into answers. */
export class AnswerDecoder {
  #chunks: Uint8Array[] = [];
  /** How many more bytes must come before it is worth looking. */
  #missing = 4;

  feed(chunk: Uint8Array): Answer[] {
    this.#chunks.push(chunk);
    if ((this.#missing -= chunk.length) > 0) return [];
    const answers: Answer[] = [];
    for (let rest = concatBytes(...this.#chunks); ;) {
      const end = rest.length < 4 ? 4 : 4 + new Input(rest).integer(4);
      check(end <= 4 + MAX_ANSWER_BYTES, "an answer is larger than 16 MiB");
      if (end > rest.length) {
        [this.#chunks, this.#missing] = [[rest], end - rest.length];
        return answers;
      }
      answers.push(decode(Answer, rest.subarray(4, end)));
      rest = rest.subarray(end);
    }
  }
}
