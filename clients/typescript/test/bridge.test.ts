import assert from "node:assert/strict";
import { test } from "node:test";

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { isPayable, Key, proveWithdrawal, Verifier } from "@tidewater/client";
import { vectorText } from "@tidewater/testing";

import { rootOf, signOrder, Teller, WithdrawalProof } from "#internal/bridge";
import { amount, bytes32, decode, encode, hex, list, parseJson, raw, struct, u64 } from "#internal/codec";
import { isSignedBy, WEAK_KEYS } from "#internal/crypto";
import { Genesis, LedgerAnswer, Query } from "#internal/formats";
import { verifyAnswer } from "#internal/ledger";
import { Nodes } from "#internal/nodes";

const Chain = struct({ genesis: Genesis, chain: bytes32 }, "ignore");
const params = struct({ order: hex, signature: hex });
const json = parseJson(vectorText("withdrawals"));
const vectors = struct(
  {
    owned: Chain,
    enqueue: struct({ seed: bytes32, since: amount, random: amount, nonce: amount, amount, payload: raw, params }),
    proofs: list(WithdrawalProof),
    query: Query,
    state: LedgerAnswer,
    paid: list(u64),
  },
  "ignore",
).read(json);
const verifierOf = (genesis: Genesis) =>
  new Verifier(JSON.stringify(genesis, (_, value: unknown) => (typeof value === "bigint" ? String(value) : value)));
const verifier = verifierOf(Chain.read(json).genesis);

test("attesters are part of the chain id, with owners or without", () => {
  for (const { genesis, chain } of [Chain.read(json), vectors.owned]) {
    assert.equal(verifierOf(genesis).chain, chain);
    assert.deepEqual(decode(Genesis, encode(Genesis, genesis)), genesis);
  }
});

test("an order to queue a message has the bytes and the signature of the vector", () => {
  const { seed, since, random, nonce, amount, payload, params } = vectors.enqueue;
  const ticket = { since, random, queued: 0 };
  assert.deepEqual(signOrder(verifier.chain, new Key(hexToBytes(seed)), ticket, nonce, { amount, payload }), params);
});

test("proofs lead to the payable result, and one that is paid or forged is refused with no node's help", async () => {
  const { proofs, query, state, paid } = vectors;
  const block = verifier.block(state.block);
  const read = (key: Query["first"]) => {
    const [item] = verifyAnswer(block, { first: key, last: key }, state.answer).items;
    return Promise.resolve({ block, item });
  };
  assert.equal(verifyAnswer(block, query, state.answer).items.length, 2);
  const teller = new Teller(new Nodes(["http://unused.invalid"], verifier), verifier, read);
  const left = () => ({ timeoutMs: 0, hedgeMs: 0 });
  const all = proofs.map(({ withdrawal }) => withdrawal);
  for (const [number, proof] of proofs.entries()) {
    assert.deepEqual(proveWithdrawal(all, number), proof);
    assert.equal(rootOf(proof), (await teller.bridge(left()))?.payable?.withdrawals_root);
    assert.equal(await teller.isWithdrawn(number, left()), paid.includes(number));
    const forged = { ...proof, withdrawal: { ...proof.withdrawal, amount: 1n } };
    await assert.rejects(teller.withdraw(forged, left), paid.includes(number) ? /paid already/ : /does not lead/);
  }
  assert.equal(await teller.isWithdrawn(1025, left()), false);
  assert.throws(() => proveWithdrawal(all, 5), /not among the first 5/);
});

test("the ledger pays no key of small order, and no amount of zero or beyond 64 bits", () => {
  const to = Key.generate().public;
  assert.deepEqual(
    [0n, 1n, (1n << 64n) - 1n, 1n << 64n].map((amount) => isPayable({ to, amount })),
    [false, true, true, false],
  );
  for (const to of [bytesToHex(new Uint8Array(32)), "01".padEnd(64, "0"), `ee${"ff".repeat(30)}7f`, "00"])
    assert(!isPayable({ to, amount: 1n }));
});

test("the weak keys are those that take a signature which anyone can make", () => {
  const nearby = [...WEAK_KEYS].flatMap((key) => ["02", "eb", "ef"].map((first) => first + key.slice(2)));
  assert.equal(WEAK_KEYS.size, 14);
  for (const to of [...WEAK_KEYS, ...nearby])
    assert.equal(isPayable({ to, amount: 1n }), !isSignedBy(to, "01".padEnd(128, "0"), new Uint8Array()), to);
});
