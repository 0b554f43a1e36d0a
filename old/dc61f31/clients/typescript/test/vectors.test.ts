import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import {
  InvalidError,
  Key,
  parseTransaction,
  signTransaction,
  Verifier,
  verifyPreconfirmation,
} from "@tidewater/client";
import { seeded, vectorText } from "@tidewater/testing";

import {
  amount,
  bytes32,
  bytes64,
  type Codec,
  encode,
  hex,
  isObject,
  list,
  parseJson,
  struct,
  text,
  u64,
  bool,
} from "#internal/codec";
import { isSignedBy, signedBytes } from "#internal/crypto";
import {
  Evidence,
  Genesis,
  Header,
  Item,
  Judgement,
  LedgerAnswer,
  Level,
  Page,
  Query,
  SignedEpoch,
} from "#internal/formats";
import { follows, fragmentId, headerHash } from "#internal/fragment";
import { deriveFate, verifyAnswer } from "#internal/ledger";
import { merkleRoot, rootOfRun } from "#internal/merkle";
import { quorum } from "#internal/schedule";
import { checkTransaction } from "#internal/transaction";

const json: Codec<unknown> = { read: (value) => value, write: () => assert.fail(), take: () => assert.fail() };
const fresh = () => new Verifier(vectorText("genesis"));
const vectors = <F extends Record<string, Codec<unknown>>>(name: string, fields: F) =>
  struct(fields, "ignore").read(parseJson(vectorText(name)));

function cases<F extends Record<string, Codec<unknown>>>(name: string, group: string, fields: F) {
  const all = vectors(name, { [group]: list(struct(fields, "ignore")) })[group];
  assert(all?.length);
  return all;
}

test("the chain id, Merkle trees, headers and signed bytes", () => {
  const verifier = fresh();
  const { chain, genesis_borsh, signed } = vectors("basics", {
    chain: bytes32,
    genesis_borsh: hex,
    signed: struct({ header: Header, signed_bytes: hex, key: bytes32, signature: bytes64 }),
  });
  assert.equal(verifier.chain, chain);
  assert.equal(bytesToHex(encode(Genesis, verifier.genesis)), genesis_borsh);
  assert.equal(bytesToHex(signedBytes("header", chain, fragmentId(signed.header))), signed.signed_bytes);
  assert(isSignedBy(signed.key, signed.signature, hexToBytes(signed.signed_bytes)));

  const tree = { leaves: list(bytes32), root: bytes32, first: u64, length: u64, path: list(bytes32) };
  for (const { leaves, root, first, length, path } of cases("basics", "merkle", tree)) {
    assert.equal(merkleRoot(leaves), root);
    assert.equal(rootOfRun(leaves.length, first, leaves.slice(first, first + length), path), root);
  }
  for (const { header, borsh, hash } of cases("basics", "headers", { header: Header, borsh: hex, hash: bytes32 })) {
    assert.deepEqual([bytesToHex(encode(Header, header)), headerHash(header)], [borsh, hash]);
  }
  for (const { a, b, b_follows_a } of cases("basics", "pairs", { a: Header, b: Header, b_follows_a: bool })) {
    assert.equal(follows(b, a), b_follows_a);
  }
});

test("transactions come out byte for byte", () => {
  const fields = { seed: bytes32, sender: bytes32, nonce: amount, expiry: u64, payload: hex, bytes: hex, id: bytes32 };
  for (const { seed, payload, bytes, ...rest } of cases("transactions", "valid", fields)) {
    const signed = signTransaction(
      fresh().chain,
      new Key(hexToBytes(seed)),
      rest.nonce,
      rest.expiry,
      hexToBytes(payload),
    );
    assert.deepEqual(signed, { ...rest, payload: hexToBytes(payload), bytes: hexToBytes(bytes) });
  }
  const after = struct({ id: hex, expiry: u64 });
  for (const { seed, payload, bytes, ...rest } of cases("transactions", "successors", { ...fields, after })) {
    const key = new Key(hexToBytes(seed));
    const signed = signTransaction(fresh().chain, key, rest.nonce, rest.expiry, hexToBytes(payload), rest.after);
    assert.deepEqual(signed, { ...rest, payload: hexToBytes(payload), bytes: hexToBytes(bytes) });
  }
  for (const { bytes, cause } of cases("transactions", "refused", { bytes: hex, cause: text })) {
    assert.throws(() => checkTransaction(fresh().chain, parseTransaction(hexToBytes(bytes))), InvalidError, cause);
  }
  const sign = (nonce: bigint, bytes: number) =>
    signTransaction(fresh().chain, Key.generate(), nonce, 1, new Uint8Array(bytes));
  assert.equal(sign(0n, 131_072).payload.length, 131_072);
  for (const bad of [() => sign(0n, 131_073), () => sign(-1n, 0), () => sign(1n << 64n, 0)])
    assert.throws(bad, InvalidError);
});

test("the draw gives the same duties", () => {
  const [verifier, schedule] = [fresh(), vectors("schedule", { epoch: SignedEpoch, quorum: u64 })];
  verifier.addEpoch(schedule.epoch);
  assert.equal(quorum(verifier.epoch(0)), schedule.quorum);
  for (const { slot, ...expected } of cases("schedule", "duties", { slot: u64, leader: u64, witnesses: list(u64) })) {
    const { leader, witnesses } = verifier.duty(slot);
    assert.deepEqual({ leader: leader.id, witnesses: witnesses.map(({ id }) => id) }, expected);
  }
});

test("a genesis of version 2, 3 or 4 gives the same duties", () => {
  const duties = list(struct({ slot: u64, leader: u64, witnesses: list(u64) }));
  for (const set of cases("draw", "sets", { genesis: json, duties })) {
    const verifier = new Verifier(JSON.stringify(set.genesis));
    for (const { slot, ...expected } of set.duties) {
      const { leader, witnesses } = verifier.duty(slot);
      assert.deepEqual({ leader: leader.id, witnesses: witnesses.map(({ id }) => id) }, expected);
    }
  }
});

test("preconfirmations get the same verdicts", () => {
  for (const { name, preconfirmation } of cases("promises", "valid", { name: text, preconfirmation: json })) {
    const proved = verifyPreconfirmation(fresh(), preconfirmation);
    assert(name.startsWith(proved.level));
    assert.deepEqual(proved, preconfirmation, name);
  }
  for (const { name, preconfirmation } of cases("promises", "invalid", { name: text, preconfirmation: json })) {
    assert.throws(() => verifyPreconfirmation(fresh(), preconfirmation), InvalidError, name);
  }
});

test("each slot needs the receipts of its own set's size, across changes of size", () => {
  const named = list(struct({ name: text, preconfirmation: json }));
  for (const chain of cases("receipts", "chains", { genesis: json, valid: named, invalid: named })) {
    const verifier = new Verifier(JSON.stringify(chain.genesis));
    for (const { name, preconfirmation } of chain.valid) {
      assert.equal(verifyPreconfirmation(verifier, preconfirmation).level, "saved", name);
    }
    for (const { name, preconfirmation } of chain.invalid) {
      assert.throws(() => verifyPreconfirmation(verifier, preconfirmation), /too few|has no say/, name);
    }
  }
});

test("each slot is judged by the rules of its epoch, and unknown ones are named", () => {
  const named = list(struct({ name: text, preconfirmation: json }));
  for (const chain of cases("versions", "chains", { genesis: json, valid: named, invalid: named })) {
    const verifier = new Verifier(JSON.stringify(chain.genesis));
    for (const { name, preconfirmation } of chain.valid) {
      const kept: unknown = JSON.parse(JSON.stringify(verifyPreconfirmation(verifier, preconfirmation)));
      assert.deepEqual(kept, preconfirmation, name);
    }
    for (const { name, preconfirmation } of chain.invalid) {
      const why = name.includes("lacks") ? /version 1000 of the rules, which this program lacks/ : InvalidError;
      assert.throws(() => verifyPreconfirmation(verifier, preconfirmation), why, name);
    }
  }
});

test("a genesis file and a key file may begin with a byte-order mark", () => {
  assert.equal(new Verifier(`\uFEFF${vectorText("genesis")}`).chain, fresh().chain);
  const key = Key.generate();
  assert.equal(Key.fromKeyFile(`\uFEFF${key.toKeyFile()}`).public, key.public);
});

test("pages get the same verdicts", () => {
  const [verifier, read] = [fresh(), { name: text, index: u64, level: Level, page: Page }];
  for (const epoch of vectors("pages", { epochs: list(SignedEpoch) }).epochs) verifier.addEpoch(epoch);
  for (const { page, index, level, ids } of cases("pages", "valid", { ...read, ids: list(bytes32) })) {
    const entries = verifier.page(page, index, level).map((entry) => [entry.index - index, entry.id]);
    assert.deepEqual(entries, [...ids.entries()]);
  }
  for (const { name, page, index, level } of cases("pages", "invalid", read)) {
    assert.throws(() => verifier.page(page, index, level), InvalidError, name);
  }
});

test("ledger answers and fates get the same verdicts", () => {
  const [verifier, asked] = [fresh(), { query: Query, result: LedgerAnswer }];
  for (const { query, result, items } of cases("ledger", "valid", { ...asked, items: json })) {
    assert(isObject(items));
    const ofKind = (kind: string) =>
      [items[`${kind}s`] ?? items[kind] ?? []].flat().map((item) => Item.read({ [kind]: item }));
    const expected = ["totals", "gateway", "slashing", "account", "claim"].flatMap(ofKind);
    assert.deepEqual(verifyAnswer(verifier.block(result.block), query, result.answer), { items: expected });
  }
  for (const { query, result } of cases("ledger", "invalid", asked)) {
    assert.throws(() => verifyAnswer(verifier.block(result.block), query, result.answer), InvalidError);
  }
  checkFates(verifier, "ledger");
});

test("fates under a charge, in both windows", () => {
  checkFates(new Verifier(JSON.stringify(vectors("charges", { genesis: json }).genesis)), "charges");
});

test("fates as a pool fills", () => {
  checkFates(new Verifier(JSON.stringify(vectors("full-pool", { genesis: json }).genesis)), "full-pool");
});

test("fates as a promise becomes too old to claim", () => {
  for (const name of ["expiry", "short-expiry"]) {
    const verifier = new Verifier(JSON.stringify(vectors(name, { genesis: json }).genesis));
    checkFates(verifier, name);
    const { promise, result } = cases(name, "fates", { promise: Evidence, result: Judgement }).at(-1) ?? assert.fail();
    const unsigned = result.horizon && { ...result.horizon, signatures: [] };
    for (const horizon of [null, result.block, unsigned]) {
      assert.throws(() => deriveFate(verifier, promise, { ...result, horizon }), InvalidError);
    }
  }
});

function checkFates(verifier: Verifier, name: string): void {
  for (const { promise, result } of cases(name, "fates", { promise: Evidence, result: json })) {
    assert(isObject(result));
    const { fate, gateway, closes_height: closesHeight } = result;
    const expected = { fate, gateway, closesHeight, amount: fate === "paid" ? amount.read(result.amount) : undefined };
    const derived = deriveFate(verifier, promise, Judgement.read(result));
    assert.deepEqual(derived, Object.fromEntries(Object.entries(expected).filter(([, value]) => value !== undefined)));
  }
}

test("a preconfirmation with any one value changed is refused", () => {
  const [random, verifier] = [seeded(1), fresh()];
  const valid = cases("promises", "valid", { preconfirmation: json }).map(({ preconfirmation }) =>
    JSON.stringify(preconfirmation),
  );
  for (let round = 0; round < 600; round++) {
    const original = valid[random(valid.length)] ?? "";
    const values = [...original.matchAll(/"[0-9a-f]{64,}"|(?<=[:[])\d+|true|false/g)];
    const { 0: value, index } = values[random(values.length)] ?? assert.fail();
    const digit = 1 + random(value.length - 2);
    const near = value.startsWith('"')
      ? value.slice(0, digit) + (value[digit] === "0" ? "1" : "0") + value.slice(digit + 1)
      : JSON.stringify(value === "false" || Number(value) + 1 || false);
    const junk = ["-1", "0.5", "1e300", "[]", "{}", '"zz"', '{"__proto__":1}', "18446744073709551615"];
    const changed =
      original.slice(0, index) + (junk[random(2 * junk.length)] ?? near) + original.slice(index + value.length);
    assert.throws(() => verifyPreconfirmation(verifier, parseJson(changed)), InvalidError, `round ${round}`);
  }
});

test("amounts above 2^53 stay exact, and digits in text stay text", () => {
  const parsed = parseJson('{"a":18446744073709551615,"b":"x\\":12345678901234567890","c":[9007199254740991,1.5]}');
  assert.deepEqual(parsed, { a: "18446744073709551615", b: 'x":12345678901234567890', c: [9007199254740991, 1.5] });
  const rich = (balance: string) => new Verifier(vectorText("genesis").replace("5000000000", balance));
  assert.equal(rich("9007199254740993").genesis.balances[0]?.[1], 9007199254740993n);
  assert.notEqual(rich("9007199254740993").chain, rich("9007199254740992").chain);
});

test("signatures follow ZIP-215", () => {
  const [seed, message, { ORDER }] = [new Uint8Array(32).fill(7), Uint8Array.of(1, 2, 3), ed25519.Point.Fn];
  const { scalar, pointBytes } = ed25519.utils.getExtendedPublicKey(seed);
  // The identity, written with y = p + 1. The challenge must hash these bytes, not their canonical form.
  const r = numberToBytesLE(2n ** 255n - 18n, 32);
  const s = (bytesToNumberLE(sha512(concatBytes(r, pointBytes, message))) * scalar) % ORDER;
  const verifies = (s: bigint) =>
    isSignedBy(bytesToHex(pointBytes), bytesToHex(concatBytes(r, numberToBytesLE(s, 32))), message);
  assert.deepEqual([verifies(s), verifies(s + ORDER)], [true, false]);
});

test("a key shows its secret only when asked for a key file", () => {
  const key = new Key(new Uint8Array(32).fill(0xab));
  assert.doesNotMatch(JSON.stringify(key) + inspect(key, { showHidden: true }), /abab|171/);
  assert.equal(Key.fromKeyFile(key.toKeyFile()).public, key.public);
  assert.throws(() => Key.fromKeyFile(key.toKeyFile().replace("abab", "abac")), InvalidError);
});
