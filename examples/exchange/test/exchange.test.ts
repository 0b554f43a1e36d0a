import assert from "node:assert/strict";
import { test } from "node:test";

import type { FeedEvent } from "@tidewater/client";
import { seeded } from "@tidewater/testing";

import { held } from "../src/exchange.js";
import { Replica, type Snapshot } from "../src/replica.js";
import { funding, traffic } from "./traffic.js";

const hash = (number: number) => number.toString(16).padStart(64, "f");
const [issuer, ann, bob] = [hash(0xa0), hash(0xa1), hash(0xa2)];
type Step = [sender: string, command: object | string];
const bytes = (command: Step[1]) => Buffer.from(typeof command === "string" ? command : JSON.stringify(command));
let cursors = 0;

/** A replica in which Ann and Bob have money. The next entry's index is 4, and an entry's id is made from its index. */
class Bench {
  replica = new Replica(issuer);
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

  funds(owner: string): number[] {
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
      bench.replica = new Replica(issuer, saved);
      for (const event of bench.events.slice(bench.events.findIndex((event) => event.cursor === saved.cursor) + 1))
        bench.replica.apply(event);
    }
  }
  const plain = new Replica(issuer);
  for (const event of bench.events) plain.apply(event);
  assert.deepEqual([bench.replica.at, contents(bench.replica)], [plain.at, contents(plain)]);
  const { book, journal } = bench.replica.exchange;
  assert(journal.length < plain.exchange.journal.length / 10);

  const total = { TIDE: 0, USD: 0 };
  for (const [asset, amount] of Array.from(book.rows.values(), held)) total[asset] += amount;
  for (const asset of ["TIDE", "USD"] as const)
    for (const owner of [ann, bob]) total[asset] += plain.exchange.balance(owner, asset);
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
