import assert from "node:assert/strict";
import { test } from "node:test";

import type { FeedEvent } from "@tidewater/client";
import { seeded } from "@tidewater/testing";

import { parseCommand } from "../src/command.js";
import { type Exchange, held } from "../src/exchange.js";
import { Judge } from "../src/judge.js";
import { Lag } from "../src/lag.js";
import { isComplete, Replica, type Snapshot } from "../src/replica.js";
import { Reports } from "../src/reports.js";
import { funding, traffic } from "./traffic.js";

const hash = (number: number) => number.toString(16).padStart(64, "f");
const [issuer, ann, bob] = [hash(0xa0), hash(0xa1), hash(0xa2)];
type Step = [sender: string, command: object | string];
const bytes = (command: Step[1]) => Buffer.from(typeof command === "string" ? command : JSON.stringify(command));
const [ADOPTED, BRIDGED] = [100, 200];
const rulesOf = (slot: number) => (slot >= BRIDGED ? 7 : slot >= ADOPTED ? 6 : 5);
let cursors = 0;

/** A replica in which Ann and Bob have money. The next entry's index is 4, and an entry's id is made from its index. */
class Bench {
  replica = new Replica(issuer, rulesOf);
  readonly events: FeedEvent[] = [];

  constructor(...steps: Step[]) {
    this.give({ event: "message", number: 0, sender: issuer, amount: 2000n, payload: bytes("") });
    this.fragment(1, ...funding([ann, bob]).map((command): Step => [issuer, command]), ...steps);
  }

  give(happening: object): FeedEvent {
    const event = { cursor: String(cursors++), ...happening } as FeedEvent;
    this.replica.apply(event);
    this.events.push(event);
    return event;
  }

  fragment(timeMs: number, ...steps: Step[]): FeedEvent {
    const entry = ([sender, command]: Step, place: number) => ({
      id: hash(this.replica.at.entries + place),
      sender,
      payload: bytes(command),
    });
    return this.give({ event: "fragment", timeMs, entries: steps.map(entry) });
  }

  funds(owner: string) {
    return [this.replica.exchange.balance(owner, "TIDE"), this.replica.exchange.balance(owner, "USD")];
  }
}

const contents = ({ exchange }: Replica) => [exchange.tables.map(({ rows }) => rows), exchange.book.sides];

test("orders match by price, then by age, at the resting order's price", () => {
  const bench = new Bench(
    [ann, { op: "sell", price: 102, quantity: 5 }],
    [ann, { op: "sell", price: 100, quantity: 5 }],
    [ann, { op: "sell", price: 102, quantity: 5 }],
    [bob, { op: "buy", price: 110, quantity: 8 }],
  );
  const left = bench.replica.exchange.book.sides.sell.map(({ id, quantity }) => `${id} ${quantity}`);
  assert.deepEqual(left, [`${hash(6)} 5`, `${hash(4)} 2`]);
  assert.deepEqual([...bench.funds(bob), ...bench.funds(ann)], [1008, 100_000 - 806, 985, 100_806]);
});

test("only its owner can cancel an order, and gets its funds back", () => {
  const bench = new Bench([ann, { op: "buy", price: 10, quantity: 3 }], [bob, { op: "cancel", order: hash(4) }]);
  assert.deepEqual(bench.funds(ann), [1000, 99_970]);
  bench.fragment(1, [ann, { op: "cancel", order: hash(4) }]);
  assert.deepEqual([bench.funds(ann), bench.replica.exchange.book.sides.buy], [[1000, 100_000], []]);
});

test("junk, overdrafts and forged issues change nothing", () => {
  const pay = (amount: number) => ({ op: "pay", to: bob, asset: "TIDE", amount });
  const refused: Step[1][] = ["", "null", "7", "{", '{"op":"pay"}', pay(-1), pay(0.5), pay(1001)];
  refused.push({ op: "issue", to: ann, amount: 1 }, { op: "buy", price: 2 ** 52, quantity: 2 ** 52 });
  const steps = refused.map((command): Step => [ann, command]);
  steps.push([issuer, { op: "issue", to: ann, amount: Number.MAX_SAFE_INTEGER }]);
  for (const step of steps) assert.deepEqual(contents(new Bench(step).replica), contents(new Bench().replica));
});

test("an order trades until its time by the feed, and the next block frees its funds", () => {
  const sell = (price: number): Step => [ann, { op: "sell", price, quantity: 5, expiresMs: 50 }];
  const [bench, buy] = [new Bench(sell(100), sell(200)), { op: "buy", price: 100, quantity: 1 }];
  bench.fragment(49, [bob, buy]);
  bench.fragment(50, [bob, buy]);
  assert.deepEqual(bench.funds(ann), [994, 100_100]);
  bench.give({ event: "slot", timeMs: 50 });
  assert.deepEqual(bench.funds(ann), [999, 100_100]);
});

test("a message deposits its amount, and then acts for a sender whom admission refuses", () => {
  const [bench, carl, pay] = [new Bench(), hash(0xa3), { op: "pay", to: bob, asset: "TIDE", amount: 3 } as const];
  assert.equal(bench.replica.exchange.objection(carl, pay), "too little TIDE");
  bench.give({ event: "message", number: 1, sender: carl, amount: 10n, payload: bytes(pay) });
  assert.deepEqual([bench.funds(carl)[0], bench.funds(bob)[0]], [7, 1003]);
});

test("admission takes what a predecessor will fund, and leaves the state as it was", () => {
  const [bench, carl] = [new Bench(), hash(0xa3)];
  const { exchange } = bench.replica;
  const [judge, changes] = [new Judge(exchange), exchange.journal.length];
  const shown = (id: number, after: number | undefined, [sender, command]: Step) => ({
    id: hash(id),
    after: after === undefined ? undefined : hash(after),
    sender,
    payload: bytes(command).toString("hex"),
  });
  const issue: Step = [issuer, { op: "issue", to: carl, amount: 900 }];
  const pay = (amount: number, sender = carl): Step => [sender, { op: "pay", to: bob, asset: "USD", amount }];
  assert.deepEqual(judge.verdicts([shown(4, undefined, issue), shown(5, 4, pay(600))]), [true, true]);
  const later = [shown(6, 5, pay(300)), shown(7, 5, pay(301)), shown(8, undefined, pay(1)), shown(9, 7, pay(1))];
  assert.deepEqual(judge.verdicts(later), [true, "too little USD", "too little USD", "too little USD"]);

  const run = Array.from({ length: 900 }, (_, place) => shown(1000 + place, place ? 999 + place : 4, pay(1)));
  const verdicts = judge.verdicts([...run, shown(10, 1899, pay(1, hash(0xa4)))]);
  assert.deepEqual(verdicts, [...run.map(() => true), "too little USD"], "a long run lets no stranger in");
  assert.deepEqual([exchange.journal.length, exchange.balance(carl, "USD")], [changes, 0]);

  const { cursor, entries: length } = bench.replica.at;
  bench.fragment(2, issue, pay(600));
  judge.noteExecuted([{ id: hash(4) }, { id: hash(5) }]);
  assert.deepEqual(judge.verdicts([shown(11, 5, pay(301))]), ["too little USD"], "nothing counts twice");
  const repeat = [shown(4, undefined, issue), shown(12, 4, pay(301))];
  assert.deepEqual(judge.verdicts(repeat), [true, "too little USD"], "nor does a repeat");
  const restarted = new Judge(exchange, judge.executedBefore(0));
  assert.deepEqual(restarted.verdicts(repeat), [true, "too little USD"], "also after a restart");
  assert.deepEqual(
    [1, 2, 3].map((count) => judge.executedBefore(count).length),
    [1, 0, 0],
  );

  bench.give({ event: "rewind", cursor, length });
  judge.noteUndone(2);
  const afterRewind = judge.verdicts([shown(13, 5, pay(300)), shown(14, 5, pay(301))]);
  assert.deepEqual(afterRewind, [true, "too little USD"], "what a rewind has taken back will run again");
});

test("a rehearsal of an order that has run already leaves the book alone", () => {
  const bid = (price: number, quantity = 1) => ({ op: "buy", price, quantity });
  const steps: Step[] = [
    [ann, bid(100)],
    [bob, bid(100)],
  ];
  const [bench, plain] = [new Bench(...steps), new Bench(...steps)];
  const [judge, free] = [new Judge(bench.replica.exchange), Number(bench.funds(ann)[1])];
  const shown = (id: number, after: number | undefined, command: object) => ({
    id: hash(id),
    after: after === undefined ? undefined : hash(after),
    sender: ann,
    payload: bytes(command).toString("hex"),
  });
  assert.deepEqual(judge.verdicts([shown(4, undefined, bid(100)), shown(9, 4, bid(1, free + 1))]), [
    true,
    "too little USD",
  ]);
  assert.deepEqual(contents(bench.replica), contents(plain.replica));
});

test("a rehearsal gives what running would, and changes nothing", () => {
  const ids = Array.from({ length: 2000 }, (_, index) => hash(index));
  const [bench, next, owners] = [new Bench(), traffic(2, [ann, bob], ids), [ann, bob]];
  const { exchange } = bench.replica;
  const view = (of: Exchange) => [
    owners.map((owner) => [of.balance(owner, "TIDE"), of.balance(owner, "USD")]),
    [of.book.best("buy"), of.book.best("sell"), of.total("trades")],
  ];
  for (let timeMs = 1; timeMs < 6_000; timeMs += 100) {
    const steps = Array.from({ length: 30 }, (_, turn): Step => [turn % 2 ? ann : bob, next(timeMs)]);
    const [before, rehearsal] = [structuredClone(contents(bench.replica)), exchange.overlay()];
    for (const [place, [sender, command]] of steps.entries())
      rehearsal.execute(hash(bench.replica.at.entries + place), sender, parseCommand(bytes(command)));
    assert.deepEqual(contents(bench.replica), before);
    const rehearsed = structuredClone(view(rehearsal));
    bench.fragment(exchange.total("timeMs"), ...steps);
    assert.deepEqual(rehearsed, view(exchange));
  }
  assert(exchange.total("trades") > 100);
});

test("through rewinds and restarts, random traffic gives the state of a plain run, and creates no money", () => {
  const [bench, random] = [new Bench(), seeded(3)];
  const next = traffic(
    1,
    [ann, bob],
    Array.from({ length: 2000 }, (_, index) => hash(index)),
  );
  const lengths = new Map<string, number>();
  for (let [timeMs, final] = [1, bench.events.length]; timeMs < 60_000; timeMs += 100) {
    const steps = Array.from({ length: 10 }, (_, turn): Step => [turn % 2 ? ann : bob, next(timeMs)]);
    const given = [bench.fragment(timeMs, ...steps)];
    if (random(4) === 0) given.push(bench.give({ event: "slot_closed" }), bench.give({ event: "slot", timeMs }));
    for (const { cursor } of given) lengths.set(cursor, bench.replica.at.entries);
    if (random(3) > 0) continue;
    final += random(bench.events.length - final);
    const { cursor } = bench.events[final] ?? assert.fail();
    const length = lengths.get(cursor) ?? assert.fail();
    bench.replica.apply({ event: "final", cursor, length });
    if (random(2) === 0) {
      bench.replica.apply({ event: "rewind", cursor, length });
      bench.events.length = final + 1;
    } else {
      const saved = JSON.parse(JSON.stringify(bench.replica.snapshot())) as Snapshot;
      bench.replica = new Replica(issuer, rulesOf, saved);
      for (const event of bench.events.slice(bench.events.findIndex((event) => event.cursor === saved.cursor) + 1))
        bench.replica.apply(event);
    }
  }
  const plain = new Replica(issuer, rulesOf);
  for (const event of bench.events) plain.apply(event);
  assert.deepEqual([bench.replica.at, contents(bench.replica)], [plain.at, contents(plain)]);
  const { book, journal } = bench.replica.exchange;
  assert(journal.length < plain.exchange.journal.length / 10);

  const total = { TIDE: 0, USD: 0 };
  for (const [asset, amount] of Array.from(book.rows.values(), held)) total[asset] += amount;
  for (const asset of ["TIDE", "USD"] as const)
    for (const owner of [ann, bob]) total[asset] += Number(plain.exchange.balance(owner, asset));
  assert.deepEqual(total, { TIDE: 2000, USD: 200_000 });
  assert(plain.exchange.total("trades") > 100 && (book.best("buy")?.price ?? 0) < (book.best("sell")?.price ?? 1000));
});

test("a block's hash shows a difference in any earlier block", () => {
  const hashes = [1, 2].map((amount) => {
    const bench = new Bench([ann, { op: "pay", to: bob, asset: "USD", amount }]);
    for (const event of ["slot_closed", "slot", "slot_closed"]) bench.give({ event, timeMs: 2 });
    return bench.replica.at.hash;
  });
  assert.notEqual(hashes[0], hashes[1]);
});

const deposit = (sender: string, amount: bigint, command: Step[1] = "") => ({
  event: "message",
  number: 1,
  sender,
  amount,
  payload: bytes(command),
});

test("deposits of any size are credited exactly, and outlast a restart", () => {
  const bench = new Bench();
  bench.give({ event: "slot", slot: ADOPTED, timeMs: 2 });
  bench.give(deposit(ann, 2n ** 63n + 1n, { op: "pay", to: bob, asset: "TIDE", amount: 1000 }));
  bench.give(deposit(bob, 50n));
  const { cursor } = bench.give({ event: "slot_closed" });
  bench.replica.apply({ event: "final", cursor, length: 4 });
  bench.replica = new Replica(issuer, rulesOf, JSON.parse(JSON.stringify(bench.replica.snapshot())) as Snapshot);
  assert.deepEqual([bench.funds(ann)[0], bench.funds(bob)[0]], ["9223372036854775809", 2050]);
});

test("under earlier rules a deposit past 2^53 leaves the hashes of 0.4.0, and is credited once the rules change", () => {
  const bench = new Bench();
  bench.give({ event: "slot", slot: ADOPTED - 1, timeMs: 2 });
  for (const owner of [bob, ann]) bench.give(deposit(owner, 2n ** 53n));
  const { cursor } = bench.give({ event: "slot_closed" });
  assert.equal(bench.replica.at.hash, "0494c23f66dcbd4d1d236fd9d5091453c32c1acb1befd48310395264126498fe");
  const adopt = () => {
    for (const event of ["slot", "slot_closed"]) bench.give({ event, slot: ADOPTED, timeMs: 3 });
    assert.deepEqual([bench.funds(ann)[0], bench.funds(bob)[0]], ["9007199254741992", "9007199254741992"]);
    return bench.replica.at.hash;
  };
  const first = adopt();
  bench.replica.apply({ event: "rewind", cursor, length: 4 });
  assert.equal(adopt(), first);
});

test("only deposited money is withdrawn, under rules that pay it, and a copy that resumes reports it all again", () => {
  const [bench, weak] = [new Bench(), "0".repeat(64)];
  const withdraw = (amount: number) => ({ op: "withdraw", amount });
  bench.give({ event: "slot", slot: BRIDGED - 1, timeMs: 2 });
  bench.fragment(2, [ann, withdraw(1)], [ann, { op: "pay", to: weak, asset: "TIDE", amount: 5 }]);
  bench.give({ event: "slot", slot: BRIDGED, timeMs: 3 });
  bench.fragment(3, [ann, withdraw(996)], [weak, withdraw(5)], [ann, withdraw(995)], [bob, withdraw(0)]);
  const { cursor } = bench.give({ event: "slot_closed" });
  bench.fragment(4, [bob, withdraw(1)]);
  bench.replica.apply({ event: "final", cursor, length: 10 });

  const resumed = new Replica(issuer, rulesOf, JSON.parse(JSON.stringify(bench.replica.snapshot())) as Snapshot);
  const reports = new Reports(resumed, true);
  const lines = [201, 204, 206, 207, 210].map((slot) => reports.after(slot));
  const state_root = reports.commitments.get(206)?.stateRoot;
  assert.deepEqual(
    lines.flatMap((line) => (line ? (JSON.parse([...line].join("")) as object) : [])),
    [
      { slot: 206, state_root, count: 1, withdrawals: [{ number: 0, to: ann, amount: 995 }], supply: 1005 },
      { slot: 210, state_root, count: 1, withdrawals: [], supply: 1005 },
    ],
  );
});

test("a state of 0.4.0 is resumed unless it may have dropped a deposit", () => {
  const now = new Bench().replica.snapshot();
  const old = { ...now, tables: now.tables.slice(0, 4) };
  const genesis = (money: bigint) => ({ balances: [[ann, money] as [string, bigint]], gateways: [], stake: 1n });
  const [small, large] = [genesis(2n ** 53n - 1n), genesis(2n ** 53n)];
  assert.deepEqual([isComplete(old, small), isComplete(old, large), isComplete(now, large)], [true, false, true]);
});

test("a copy is current while one slot runs on, and not while it is behind or its feed stands still", () => {
  const lag = new Lag();
  for (let second = 0; second <= 40; second++) {
    lag.noteEnd({ slot: 7, saved: second }, 1000 * second);
    lag.noteExecuted({ slot: 7, saved: Math.max(0, second - 3) }, 1000 * second);
    assert(lag.isCurrent(1000 * second));
  }
  for (const behind of [
    { slot: 7, saved: 29 },
    { slot: 6, saved: 40 },
  ]) {
    lag.noteExecuted(behind, 40_000);
    assert(!lag.isCurrent(40_000));
  }
  lag.noteExecuted({ slot: 7, saved: 40 }, 40_000);
  lag.noteEnd({ slot: 7, saved: 40 }, 51_000);
  assert(!lag.isCurrent(51_000));
});

test("a copy that keeps up with a follower is current only if that is ready", () => {
  for (const ready of [false, true]) {
    const lag = new Lag();
    lag.noteEnd({ slot: 7, saved: 1, role: "follower", ready }, 0);
    lag.noteExecuted({ slot: 7, saved: 1 }, 0);
    assert.equal(lag.isCurrent(0), ready);
  }
});

test("with several nodes, a copy is current once it keeps up with each that counts", () => {
  const lag = new Lag();
  lag.noteEnd({ slot: 3, saved: 1, role: "follower", ready: false }, 0, 0);
  lag.noteEnd({ slot: 4, saved: 2, role: "gateway", ready: false }, 0, 1);
  lag.noteEnd({ slot: 7, saved: 5, role: "follower", ready: true }, 0, 2);
  lag.noteExecuted({ slot: 4, saved: 2 }, 0);
  assert(!lag.isCurrent(0));
  lag.noteExecuted({ slot: 7, saved: 5 }, 0);
  assert(lag.isCurrent(0));
});

test("a copy is not current beside a gateway that is cut off, or that has heard of more than it holds", () => {
  const isCurrent = (up: number, behind: number) => {
    const lag = new Lag();
    lag.noteEnd(
      {
        slot: 7,
        saved: 1,
        role: "gateway",
        ready: false,
        lag: behind,
        margin: { up, quorum: 6, apart: [2], from_slot: null },
      },
      0,
    );
    lag.noteExecuted({ slot: 7, saved: 1 }, 0);
    return lag.isCurrent(0);
  };
  assert.deepEqual([isCurrent(5, 0), isCurrent(1, 0), isCurrent(6, 9)], [true, false, false]);
});

test("a gateway counts though a coming set lacks its quorum, as long as its log grows", () => {
  const isCurrent = (idle_ms: number) => {
    const [lag, margin] = [new Lag(), { up: 6, quorum: 7, apart: [], from_slot: 150 }];
    lag.noteEnd({ slot: 7, saved: 1, role: "gateway", ready: false, idle_ms, margin }, 0);
    lag.noteExecuted({ slot: 7, saved: 1 }, 0);
    return lag.isCurrent(0);
  };
  assert.deepEqual([isCurrent(40), isCurrent(5000)], [true, false]);
});
