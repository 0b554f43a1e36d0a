import assert from "node:assert/strict";
import { createHash } from "node:crypto";

import type { FeedEvent, Genesis } from "@tidewater/client";

import { parseCommand } from "./command.js";
import { Exchange } from "./exchange.js";
import { type Table, undo } from "./journal.js";

/** Where a replica stood after one event. */
export interface Point {
  /** None before the first event. */
  cursor?: string;
  entries: number;
  /** The state hash of the last whole block. */
  hash: string;
}

/** The state at the end of a final block. */
export interface Snapshot extends Point {
  issuer: string;
  tables: [string, unknown][][];
}

/** A state of release 0.4.0 has no table of what is owed, and that is empty for certain only if the chain's money is below 2^53. */
export function isComplete(
  { tables }: Snapshot,
  { balances, gateways, stake }: Pick<Genesis, "balances" | "gateways" | "stake">,
): boolean {
  const money = balances.reduce((sum, [, amount]) => sum + amount, stake * BigInt(gateways.length));
  return tables.length > 4 || money <= Number.MAX_SAFE_INTEGER;
}

/** Executes the feed as soon as it is saved, and can go back to any event since the last final block. */
export class Replica {
  readonly exchange: Exchange;
  at: Point;
  /** The keys of the hashed rows that the last whole block has changed. */
  changed = new Map<Table<unknown>, Set<string>>();
  /** Each with the length that the journal had. The first is the end of the last final block. */
  readonly #points: (Point & { changes: number; endsBlock: boolean })[];

  /** `rulesOf` gives the version of the chain's rules in a slot that the feed has given. */
  constructor(
    issuer: string,
    private readonly rulesOf: (slot: number) => number,
    { cursor, entries = 0, hash = issuer, tables = [] }: Partial<Snapshot> = {},
  ) {
    this.exchange = new Exchange(issuer);
    for (const [place, table] of this.exchange.tables.entries())
      for (const row of tables[place] ?? []) table.put(...row);
    this.at = { cursor, entries, hash };
    this.#points = [{ ...this.at, changes: 0, endsBlock: true }];
  }

  apply(event: FeedEvent) {
    const { exchange, at } = this;
    switch (event.event) {
      case "slot":
        exchange.beginBlock(event.timeMs, this.rulesOf(event.slot));
        break;
      case "message":
        exchange.deposit(event.sender, event.amount);
        exchange.execute(event.number.toString(16).padStart(64, "0"), event.sender, parseCommand(event.payload));
        break;
      case "fragment":
        exchange.totals.set("timeMs", event.timeMs);
        for (const { id, sender, payload } of event.entries) exchange.execute(id, sender, parseCommand(payload));
        at.entries += event.entries.length;
        break;
      case "slot_closed":
        at.hash = this.#hashBlock();
        break;
      case "final":
        return this.#forgetThrough(event.cursor);
      case "rewind":
        return this.#undoAfter(event.cursor, event.length);
      case "settled":
        return;
    }
    at.cursor = event.cursor;
    this.#points.push({ ...at, changes: exchange.journal.length, endsBlock: event.event === "slot_closed" });
  }

  /** Hashes the last block's hash with every row that this block has changed, and so commits to the whole state. */
  #hashBlock(): string {
    const changes = this.exchange.journal.slice(this.#points.findLast(({ endsBlock }) => endsBlock)?.changes);
    this.changed = new Map(this.exchange.hashed.map((table) => [table, new Set<string>()]));
    for (const { table, key } of changes) this.changed.get(table)?.add(key);
    const rows = Array.from(this.changed, ([table, keys]) => Array.from(keys, (key) => [key, table.get(key)]));
    return createHash("sha256").update(this.at.hash).update(JSON.stringify(rows)).digest("hex");
  }

  #forgetThrough(cursor: string) {
    const final = this.#points.slice(0, this.#points.findLastIndex((point) => point.cursor === cursor) + 1);
    this.#points.splice(
      0,
      final.findLastIndex(({ endsBlock }) => endsBlock),
    );
    const { length } = this.exchange.journal.splice(0, this.#points[0]?.changes);
    for (const point of this.#points) point.changes -= length;
  }

  #undoAfter(cursor: string, length: number) {
    // No event has the cursor of the chain's start.
    this.#points.length = this.#points.findLastIndex((point) => (point.cursor ?? cursor) === cursor) + 1;
    const point = this.#points.at(-1);
    assert(point?.entries === length, "a rewind never undoes what is final");
    undo(this.exchange.journal, point.changes);
    this.at = { cursor, entries: point.entries, hash: point.hash };
  }

  snapshot(): Snapshot {
    const { issuer, tables, journal } = this.exchange;
    const copies = new Map(tables.map((table) => [table, new Map(table.rows)]));
    for (const { table, key, old } of journal.toReversed()) copies.get(table)?.set(key, old);
    const { cursor, entries, hash } = this.#points[0] ?? this.at;
    const kept = Array.from(copies.values(), (rows) => [...rows].filter(([, value]) => value !== undefined));
    return { issuer, cursor, entries, hash, tables: kept };
  }
}
