import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex } from "@noble/hashes/utils.js";

import { check } from "./errors.js";
import { type Preconfirmation, transactionOf, verifyPreconfirmation } from "./preconfirmation.js";
import type { Verifier } from "./verifier.js";

/**
 * Checks an answer of `tw_getPreconfirmation`, with no network: the promise is at least saved, and its entry carries the
 * Ethereum transaction with this hash. Throws `InvalidError`.
 */
export function verifyEthereumPreconfirmation(verifier: Verifier, hash: string, json: unknown): Preconfirmation {
  const proved = verifyPreconfirmation(verifier, json);
  check(proved.level !== "signed", "the promise is not saved");
  const entry = transactionOf(proved);
  const carried = entry && `0x${bytesToHex(keccak_256(entry.payload))}`;
  check(carried === hash.toLowerCase(), "the promise is not for that Ethereum transaction");
  return proved;
}
