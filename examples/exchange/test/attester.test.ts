/** What a copy does for each report and each proof follows what has changed, and not the size of its state. */

import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, truncateSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { type FeedEvent, proveWithdrawal } from "@tidewater/client";
import { seeded } from "@tidewater/testing";

import { stateRootOf } from "../src/commitment.js";
import { Replica } from "../src/replica.js";
import { Reports } from "../src/reports.js";
import { readState, writeState } from "../src/state-file.js";
import { WithdrawalIndex } from "../src/withdrawal-index.js";

const key = (number: number) => number.toString(16).padStart(64, "a");
const [BANK, TREE_SLOT] = ["b".repeat(64), 100];
const rulesOf = (slot: number) => (slot >= TREE_SLOT ? 8 : 7);
type Step = [sender: string, command: object];
const pay = (from: string, to: string, amount = 1): Step => [from, { op: "pay", to, asset: "TIDE", amount }];
const many = <T>(count: number, make: (place: number) => T) => Array.from({ length: count }, (_, at) => make(at));

interface Report {
  state_root: string;
  withdrawals: object[];
}

class Attester {
  readonly reports: Reports;

  constructor(
    public slot: number,
    readonly replica = new Replica(BANK, rulesOf),
  ) {
    this.reports = new Reports(replica, true);
    if (replica.at.cursor) return;
    replica.exchange.deposit(BANK, 10n ** 9n);
    this.block([], 0);
  }

  /** Executes a block so many slots on, and gives the pieces of its report. */
  block(steps: Step[], slots = 5): string[] {
    const slot = (this.slot += slots);
    const entries = steps.map(([sender, command]) => ({ sender, payload: Buffer.from(JSON.stringify(command)) }));
    const events = [{ event: "slot" }, { event: "fragment", entries }, { event: "slot_closed" }, { event: "final" }];
    for (const event of events) this.replica.apply({ slot, timeMs: slot, cursor: `${slot}`, ...event } as FeedEvent);
    return [...(this.reports.after(slot) ?? [])];
  }

  report(...steps: Step[]): Report {
    return JSON.parse(this.block(steps).join("")) as Report;
  }
}

test("a report reads only the accounts that have changed", (t) => {
  const attester = new Attester(TREE_SLOT);
  attester.report(...many(5_000, (to) => pay(BANK, key(to))));
  const reads = t.mock.method(attester.replica.exchange.balances.TIDE, "get");
  attester.report(pay(BANK, key(1)));
  assert(reads.mock.callCount() < 20, `it took ${reads.mock.callCount()} reads`);
});

test("a copy that starts at any block has the same root, and each kept root proves its own balances", () => {
  const [attester, random] = [new Attester(TREE_SLOT - 15), seeded(7)];
  const balances = new Map<number, [root: string, amounts: unknown[]]>();
  for (let round = 0; round < 24; round++) {
    // The accounts come and go in waves, so leaves split and merge.
    const step = (owner: string) => (round % 8 < 2 ? pay(BANK, owner) : pay(owner, BANK));
    const steps = () => many(200, () => step(key(random(300))));
    const restarted = new Attester(attester.slot, new Replica(BANK, rulesOf, attester.replica.snapshot()));
    const [unreported, last] = [[...steps(), [BANK, { op: "issue", to: key(round), amount: 5 }] as Step], steps()];
    const [state_root = "", again] = [attester, restarted].map((copy) => {
      assert.deepEqual(copy.block(unreported, 1), []);
      return (JSON.parse(copy.block(last, 4).join("")) as Report).state_root;
    });
    assert.equal(again, state_root);
    balances.set(attester.slot, [state_root, many(300, (n) => attester.replica.exchange.balance(key(n), "TIDE"))]);
    for (const [slot, commitment] of attester.reports.commitments) {
      const [root, amounts = []] = balances.get(slot) ?? [];
      for (const [owner, amount] of [...amounts.entries()].filter(([owner]) => owner % 24 === round)) {
        const proof = commitment.prove(key(owner));
        assert.equal(proof?.balance.TIDE ?? 0, amount);
        if (!proof) continue;
        assert.equal(stateRootOf(proof), root);
        assert.notEqual(stateRootOf({ ...proof, balance: { ...proof.balance, USD: 99 } }), root);
      }
    }
  }
});

test("before version 8 the state root is that of release 0.6.0", () => {
  const { state_root } = new Attester(0).report(...many(40, (to) => pay(BANK, key(to), to + 1)));
  assert.equal(state_root, "9b0727303f2c3f8a978d16213f2acaf647fc34e09ad3b8382eab817cc4abea8a");
});

test("many withdrawals are reported in pieces, and proved from a few runs", (t) => {
  const [attester, count] = [new Attester(TREE_SLOT), 20_001];
  attester.report(pay(BANK, key(1), 2));
  const pieces = attester.block(
    many(count, (at): Step => [at % 20_000 ? BANK : key(1), { op: "withdraw", amount: 1 }]),
  );
  const all = attester.replica.exchange.withdrawalsBetween(0, count);
  assert.deepEqual([pieces.length, (JSON.parse(pieces.join("")) as Report).withdrawals], [3, all]);

  const index = new WithdrawalIndex(attester.replica.exchange);
  index.catchUp();
  assert.deepEqual(index.of(key(1)), [all[0], all[20_000]]);
  const exact = all.map((each) => ({ ...each, amount: BigInt(each.amount) }));
  for (const among of [1, 1_023, 1_024, 1_025, 2_048, 3_073])
    for (const number of [0, among >> 1, among - 1])
      assert.deepEqual(index.prove(number, among)?.path, proveWithdrawal(exact.slice(0, among), number).path);
  assert.deepEqual([index.prove(5, 5), index.prove(5, count + 1)], [undefined, undefined]);
  const reads = t.mock.method(attester.replica.exchange, "withdrawalsBetween");
  assert(index.prove(5_000, count));
  assert(reads.mock.calls.flatMap(({ result = [] }) => result).length <= 2_049);
});

test("a state is one JSON object in short lines, and opens whole or not at all", async (t) => {
  const [attester, dir] = [new Attester(TREE_SLOT), mkdtempSync(join(tmpdir(), "exchange-"))];
  t.after(() => rmSync(dir, { recursive: true }));
  attester.report(...many(25_000, (to) => pay(BANK, key(to))));
  const [path, state] = [join(dir, "state"), { chain: "test", ...attester.replica.snapshot(), executed: [key(1)] }];
  await writeState(path, state);
  const text = readFileSync(path, "utf8");
  assert.deepEqual([await readState(path), JSON.parse(text)], [state, state]);
  assert(text.split("\n").every((line) => line.length < 1e6));
  truncateSync(path, text.lastIndexOf("\n"));
  await assert.rejects(readState(path));
  writeFileSync(path, JSON.stringify(state));
  assert.deepEqual(await readState(path), state);
});
