import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";

import { bytes32, hex, list, option, struct, u32, u64 } from "./codec.js";
import { check } from "./errors.js";
import { Evidence, Level, SignedEpoch } from "./formats.js";
import { certificateOf } from "./fragment.js";
import { checkTransaction, parseTransaction, type Transaction } from "./transaction.js";
import type { Verifier } from "./verifier.js";

/** A promise with all that is needed to verify it offline. It is plain JSON, the same as `tidewater send` prints. */
export interface Preconfirmation {
  version: number;
  chain: string;
  id: string;
  index: number;
  slot: number;
  level: Level;
  sender?: string;
  /** The whole transaction in hex, which a claim needs. */
  transaction?: string;
  evidence: Evidence;
  epochs: SignedEpoch[];
}

const Printed = struct({
  version: u32,
  chain: bytes32,
  id: bytes32,
  index: u64,
  slot: u64,
  level: Level,
  sender: option(bytes32),
  transaction: option(hex),
  evidence: Evidence,
  epochs: list(SignedEpoch),
});

/** Verifies `evidence`, and packs it with the epochs that it rests on. */
export function preconfirmation(verifier: Verifier, evidence: Evidence, transaction?: Transaction): Preconfirmation {
  const level = verifier.promise(evidence);
  const { id, index, fragment, backing } = evidence;
  check(!transaction || transaction.id === id, "the promise is for another transaction");
  const { slot } = fragment.header;
  const slots = [slot, certificateOf(backing)?.header.header.slot ?? slot];
  const epochs = [...new Set(slots.flatMap((each) => verifier.signedEpoch(each) ?? []))];
  const body = transaction && { sender: transaction.sender, transaction: bytesToHex(transaction.bytes) };
  return { version: 1, chain: verifier.chain, id, index, slot, level, ...body, evidence, epochs };
}

export function transactionOf({ transaction }: { transaction?: string | null }): Transaction | undefined {
  return typeof transaction === "string" ? parseTransaction(hexToBytes(transaction)) : undefined;
}

/** Checks every field of a preconfirmation that came as parsed JSON, with no network. Throws `InvalidError`. */
export function verifyPreconfirmation(verifier: Verifier, json: unknown): Preconfirmation {
  const printed = Printed.read(json);
  check(printed.chain === verifier.chain, "the preconfirmation is for another chain");
  for (const epoch of printed.epochs) verifier.addEpoch(epoch);
  const transaction = transactionOf(printed);
  const proved = preconfirmation(verifier, printed.evidence, transaction);
  // Behind a promise that is only signed stands no witness, who would have checked this.
  if (transaction) checkTransaction(verifier.chain, transaction);
  for (const field of ["version", "id", "index", "slot", "level"] as const) {
    check(printed[field] === proved[field], `the printed ${field} is not what the evidence proves`);
  }
  check(printed.sender === null || printed.sender === proved.sender, "the printed sender is not the transaction's");
  return proved;
}
