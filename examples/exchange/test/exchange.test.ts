import assert from "node:assert/strict";
import { test } from "node:test";

import type { Entry } from "@tidewater/client";

import type { Command } from "../src/command.js";
import { emptyState, execute, held, stateHash } from "../src/exchange.js";
import { Replica } from "../src/replica.js";
import { funding, traffic } from "./traffic.js";

const hash = (number: number) => number.toString(16).padStart(64, "0");
const [issuer, ann, bob] = [hash(0xa0), hash(0xa1), hash(0xa2)];
type Step = [sender: string, command: Command | string];
const funded = funding([ann, bob]).map((command): Step => [issuer, command]);

function log(steps: Step[]): Entry[] {
  return steps.map(([sender, command], index) => {
    const payload = Buffer.from(typeof command === "string" ? command : JSON.stringify(command));
    return { index, id: hash(index), sender, payload, bytes: payload, slot: 1, nonce: 0n, expiry: 1 };
  });
}

function run(...steps: Step[]) {
  const state = emptyState(issuer);
  for (const entry of log([...funded, ...steps])) execute(state, entry);
  return state;
}

test("orders match by price, then by age, at the resting order's price", () => {
  const state = run(
    [ann, { op: "sell", price: 102, quantity: 5 }],
    [ann, { op: "sell", price: 100, quantity: 5 }],
    [ann, { op: "sell", price: 102, quantity: 5 }],
    [bob, { op: "buy", price: 110, quantity: 8 }],
  );
  assert.deepEqual(
    state.book.sell.map(({ id, quantity }) => [id, quantity]),
    [
      [hash(4), 2n],
      [hash(6), 5n],
    ],
  );
  assert.deepEqual(state.balances.get(bob), { TIDE: 1008n, USD: 100_000n - 806n });
  assert.deepEqual(state.balances.get(ann), { TIDE: 985n, USD: 100_806n });
});

test("only its owner can cancel an order, and gets its funds back", () => {
  const order: Step = [ann, { op: "buy", price: 10, quantity: 3 }];
  assert.equal(stateHash(run(order, [bob, { op: "cancel", order: hash(4) }])), stateHash(run(order)));
  assert.equal(stateHash(run(order, [ann, { op: "cancel", order: hash(4) }])), stateHash(run()));
  assert.notEqual(stateHash(run(order)), stateHash(run()));
});

test("junk, overdrafts and forged issues change nothing", () => {
  const pay = (amount: number): Command => ({ op: "pay", to: bob, asset: "TIDE", amount });
  const refused: Step[1][] = ["", "null", "7", "{", '{"op":"pay"}', pay(-1), pay(0.5), pay(1001)];
  refused.push({ op: "issue", to: ann, asset: "USD", amount: 1 }, { op: "buy", price: 2 ** 52, quantity: 2 ** 52 });
  for (const command of refused) assert.equal(stateHash(run([ann, command])), stateHash(run()));
});

test("random traffic creates no money and leaves no crossed book", () => {
  const next = traffic(
    1,
    [ann, bob],
    Array.from({ length: 200 }, (_, index) => hash(index)),
  );
  const state = run(...Array.from({ length: 3000 }, (_, turn): Step => [turn % 2 ? ann : bob, next()]));
  const total = { TIDE: 0n, USD: 0n };
  for (const [asset, amount] of [...state.book.buy, ...state.book.sell].map(held)) total[asset] += amount;
  for (const account of state.balances.values()) {
    assert(account.TIDE >= 0n && account.USD >= 0n);
    total.TIDE += account.TIDE;
    total.USD += account.USD;
  }
  assert.deepEqual(total, { TIDE: 2000n, USD: 200_000n });
  assert(state.trades > 100 && (state.book.buy[0]?.price ?? 0n) < (state.book.sell[0]?.price ?? 1000n));
});

test("a rewind undoes a trade", () => {
  const sell: Step = [ann, { op: "sell", price: 100, quantity: 5 }];
  const replica = new Replica(issuer);
  replica.apply({
    kind: "entries",
    entries: log([...funded, sell, [bob, { op: "buy", price: 100, quantity: 5 }]]),
    final: 3,
  });
  assert.equal(replica.state.trades, 1);
  replica.apply({ kind: "rewind", index: 5 });
  assert.deepEqual([replica.length, stateHash(replica.state)], [5, stateHash(run(sell))]);
});
