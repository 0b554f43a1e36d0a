import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { amount, bytes32, encode, u32, u64 } from "./codec.js";
import { hash, isSignedBy, type Key, signedBytes, toHex } from "./crypto.js";
import { check } from "./errors.js";

export const MAX_PAYLOAD_BYTES = 131_072;
/** A transaction may be ordered in the slot of its expiry, and in this many before it. */
export const VALIDITY_SLOTS = 32;
/** The first version of the rules in which a transaction may name a predecessor. */
export const SUCCESSOR_RULES = 5;
const HEAD_BYTES = 61;
const PREDECESSOR_BYTES = 40;
const SIGNATURE_BYTES = 64;

/** The transaction that another must follow in the log. No successor is valid beyond its expiry. */
export interface Predecessor {
  id: string;
  expiry: number;
}

export interface Transaction {
  id: string;
  sender: string;
  /** The application's own number. The sequencer gives it no meaning. */
  nonce: bigint;
  /** The last slot in which it may be ordered. */
  expiry: number;
  after?: Predecessor;
  payload: Uint8Array;
  bytes: Uint8Array;
}

export function signTransaction(
  chain: string,
  key: Key,
  nonce: bigint,
  expiry: number,
  payload: Uint8Array,
  after?: Predecessor,
): Transaction {
  check(payload.length <= MAX_PAYLOAD_BYTES, `a payload is at most ${MAX_PAYLOAD_BYTES} bytes`);
  const body = concatBytes(
    hexToBytes(`${after ? "02" : "01"}${chain.slice(0, 16)}${key.public}`),
    encode(amount, amount.read(nonce)),
    encode(u64, u64.read(expiry)),
    encode(u32, payload.length),
    ...(after ? [hexToBytes(bytes32.read(after.id)), encode(u64, u64.read(after.expiry))] : []),
    payload,
  );
  return parseTransaction(concatBytes(body, key.sign("transaction", chain, body)));
}

/** Cuts transactions that lie end to end apart, for `parseTransaction` to check. */
export function splitTransactions(bytes: Uint8Array): Uint8Array[] {
  const [view, all] = [new DataView(bytes.buffer, bytes.byteOffset, bytes.length), [] as Uint8Array[]];
  for (let at = 0; at < bytes.length;) {
    check(at + HEAD_BYTES <= bytes.length, "the transaction is too short");
    const length = payloadStart(bytes[at]) + view.getUint32(at + 57, true) + SIGNATURE_BYTES;
    all.push(bytes.subarray(at, (at += length)));
  }
  return all;
}

function payloadStart(version?: number): number {
  return version === 2 ? HEAD_BYTES + PREDECESSOR_BYTES : HEAD_BYTES;
}

/** Splits the bytes into fields. It does not check the signature, which witnesses have done for any saved entry. */
export function parseTransaction(bytes: Uint8Array): Transaction {
  check(bytes.length >= HEAD_BYTES + SIGNATURE_BYTES, "the transaction is too short");
  check(bytes[0] === 1 || bytes[0] === 2, "the transaction's version is not known");
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  const length = view.getUint32(57, true);
  check(length <= MAX_PAYLOAD_BYTES, "the transaction's payload is too large");
  const start = payloadStart(bytes[0]);
  check(bytes.length === start + length + SIGNATURE_BYTES, "the transaction's length is wrong");
  return {
    id: hash(bytes),
    sender: toHex(bytes.subarray(9, 41)),
    nonce: view.getBigUint64(41, true),
    expiry: u64.read(Number(view.getBigUint64(49, true))),
    ...(start > HEAD_BYTES && {
      after: { id: toHex(bytes.subarray(61, 93)), expiry: Number(view.getBigUint64(93, true)) },
    }),
    payload: bytes.subarray(start, start + length),
    bytes,
  };
}

/** Checks what a gateway checks of the bytes alone: the chain and the signature. */
export function checkTransaction(chain: string, { bytes, sender }: Transaction) {
  check(chain.startsWith(bytesToHex(bytes.subarray(1, 9))), "the transaction is for another chain");
  const signed = signedBytes("transaction", chain, bytes.subarray(0, -SIGNATURE_BYTES));
  check(isSignedBy(sender, bytesToHex(bytes.subarray(-SIGNATURE_BYTES)), signed), "the sender's signature is wrong");
}
