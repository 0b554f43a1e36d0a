import assert from "node:assert/strict";
import crypto from "node:crypto";
import { test } from "node:test";

import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

import { hash, hashPair, isSignedBy, Key, signedBytes } from "#internal/crypto";

const { Point } = ed25519;
const [ORDER, PRIME, SIGN_BIT] = [Point.Fn.ORDER, Point.Fp.ORDER, 1n << 255n];
const message = Uint8Array.of(1, 2, 3);
const le = (number: bigint) => numberToBytesLE(number, 32);

/** Keys and signatures on which verifiers are known to differ: small and mixed orders, odd encodings, large scalars. */
function* edgeCases(): Generator<[Uint8Array, Uint8Array]> {
  const torsion = ED25519_TORSION_SUBGROUP.map((hex) => Point.fromHex(hex));
  // The last is no point at all.
  const odd = [PRIME, PRIME + 1n, PRIME + SIGN_BIT, PRIME + 1n + SIGN_BIT, 1n + SIGN_BIT, PRIME - 1n + SIGN_BIT, 2n];
  const points = (scalar: bigint): [bigint, Uint8Array][] => [
    ...[...torsion.map((small) => small.toBytes()), ...odd.map(le)].map((bytes): [bigint, Uint8Array] => [0n, bytes]),
    ...torsion.map((small): [bigint, Uint8Array] => [scalar, Point.BASE.multiply(scalar).add(small).toBytes()]),
  ];
  for (const [a, key] of points(12345n)) {
    for (const [r, commitment] of points(67890n)) {
      const s = (r + bytesToNumberLE(sha512(concatBytes(commitment, key, message))) * a) % ORDER;
      for (const scalar of [s, s + ORDER]) yield [key, concatBytes(commitment, le(scalar))];
      if (r > 0n && a > 0n) yield [key, concatBytes(commitment, le(s + 1n))];
    }
  }
}

function honest() {
  const seed = new Uint8Array(32).fill(9);
  const signature = ed25519.sign(message, seed);
  const unreduced = concatBytes(signature.subarray(0, 32), le(bytesToNumberLE(signature.subarray(32)) + ORDER));
  const verifies = (bytes: Uint8Array) => isSignedBy(new Key(seed).public, bytesToHex(bytes), message);
  return { signature, unreduced, verifies };
}

test("the platform's verifier changes no verdict", (t) => {
  const platform = t.mock.method(crypto, "verify");
  const verdicts = [...edgeCases()].map(([key, signature]) => {
    const verdict = isSignedBy(bytesToHex(key), bytesToHex(signature), message);
    assert.equal(verdict, ed25519.verify(signature, message, key, { zip215: true }), bytesToHex(signature));
    return verdict;
  });
  const [valid, quick] = [
    verdicts.filter(Boolean).length,
    platform.mock.calls.filter((call) => Boolean(call.result)).length,
  ];
  assert.ok(quick > 0 && quick < valid && valid < verdicts.length, "each way to a verdict has been taken");
});

test("a platform that takes unreduced scalars is not asked about them", (t) => {
  const { signature, unreduced, verifies } = honest();
  t.mock.method(crypto, "verify", () => true);
  assert.deepEqual([verifies(signature), verifies(unreduced)], [true, false]);
});

test("a platform without the curve signs and verifies alike", (t) => {
  const [seed, chain] = [new Uint8Array(32).fill(5), "ab".repeat(32)];
  const expected = ed25519.sign(signedBytes("transaction", chain, message), seed);
  assert.deepEqual(new Key(seed).sign("transaction", chain, message), expected);
  for (const name of ["createPrivateKey", "verify"] as const)
    t.mock.method(crypto, name, () => assert.fail("no curve"));
  assert.deepEqual(new Key(seed).sign("transaction", chain, message), expected);
  const { signature, unreduced, verifies } = honest();
  assert.deepEqual([verifies(signature), verifies(unreduced)], [true, false]);
});

test("the platform hashes alike, and takes no malformed hex", () => {
  const bytes = Uint8Array.from({ length: 300 }, (_, place) => place);
  for (const view of [bytes.subarray(0, 0), bytes.subarray(3, 67), bytes]) {
    assert.equal(hash(view), bytesToHex(sha256(view)));
  }
  const [left, right] = ["01".repeat(32), "fe".repeat(32)];
  assert.equal(hashPair(left, right), hash(hexToBytes(left + right)));
  assert.notEqual(hashPair(left, `${right}00`), hashPair(left, right));
  assert.throws(() => hashPair(left, `zz${right.slice(2)}`));
});
