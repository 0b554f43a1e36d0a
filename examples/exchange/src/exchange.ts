/** The exchange's state, which is a function of the log alone: no clock, no randomness, no rounding. */

import { createHash } from "node:crypto";

import type { Entry } from "@tidewater/client";

import { type Asset, parseCommand, type Side } from "./command.js";

export interface Order {
  /** The id of the transaction that placed it. */
  id: string;
  owner: string;
  side: Side;
  price: bigint;
  quantity: bigint;
}

export interface State {
  issuer: string;
  /** What each account is free to spend. Open orders hold the rest. */
  balances: Map<string, Record<Asset, bigint>>;
  /** Each side has its best price first, and the oldest order first within a price. */
  book: Record<Side, Order[]>;
  trades: number;
}

export function emptyState(issuer: string): State {
  return { issuer, balances: new Map(), book: { buy: [], sell: [] }, trades: 0 };
}

/** A command that its sender may not make, or cannot pay for, changes nothing. */
export function execute(state: State, { id, sender, payload }: Pick<Entry, "id" | "sender" | "payload">) {
  const command = parseCommand(payload);
  switch (command?.op) {
    case "issue":
      if (sender === state.issuer) credit(state, command.to, command.asset, BigInt(command.amount));
      break;
    case "pay":
      if (debit(state, sender, command.asset, BigInt(command.amount)))
        credit(state, command.to, command.asset, BigInt(command.amount));
      break;
    case "buy":
    case "sell":
      place(state, {
        id,
        owner: sender,
        side: command.op,
        price: BigInt(command.price),
        quantity: BigInt(command.quantity),
      });
      break;
    case "cancel":
      for (const orders of Object.values(state.book)) {
        const at = orders.findIndex((order) => order.id === command.order && order.owner === sender);
        for (const order of at < 0 ? [] : orders.splice(at, 1)) credit(state, sender, ...held(order));
      }
  }
}

export function stateHash({ issuer, balances, book, trades }: State): string {
  const accounts = [...balances].sort(([a], [b]) => (a < b ? -1 : 1));
  return createHash("sha256")
    .update(toJson([issuer, accounts, book, trades]))
    .digest("hex");
}

export function toJson(value: unknown): string {
  return JSON.stringify(value, (_, field: unknown) => (typeof field === "bigint" ? String(field) : field));
}

/** What an open order keeps out of its owner's balance. */
export function held({ side, price, quantity }: Order): [Asset, bigint] {
  return side === "buy" ? ["USD", price * quantity] : ["TIDE", quantity];
}

function place(state: State, order: Order) {
  if (!debit(state, order.owner, ...held(order))) return;
  const buying = order.side === "buy";
  const [own, opposite] = [state.book[order.side], state.book[buying ? "sell" : "buy"]];
  const isPastLimit = (price: bigint) => (buying ? price > order.price : price < order.price);

  for (let maker = opposite[0]; maker && order.quantity > 0n && !isPastLimit(maker.price); maker = opposite[0]) {
    const quantity = maker.quantity < order.quantity ? maker.quantity : order.quantity;
    const [buyer, seller] = buying ? [order, maker] : [maker, order];
    credit(state, buyer.owner, "TIDE", quantity);
    credit(state, buyer.owner, "USD", (buyer.price - maker.price) * quantity);
    credit(state, seller.owner, "USD", maker.price * quantity);
    order.quantity -= quantity;
    maker.quantity -= quantity;
    state.trades += 1;
    if (maker.quantity === 0n) opposite.shift();
  }
  if (order.quantity > 0n) {
    own.splice(own.findLastIndex(({ price }) => price === order.price || isPastLimit(price)) + 1, 0, order);
  }
}

function credit({ balances }: State, owner: string, asset: Asset, amount: bigint) {
  const account = balances.get(owner) ?? { TIDE: 0n, USD: 0n };
  account[asset] += amount;
  balances.set(owner, account);
}

function debit(state: State, owner: string, asset: Asset, amount: bigint): boolean {
  const covered = (state.balances.get(owner)?.[asset] ?? 0n) >= amount;
  if (covered) credit(state, owner, asset, -amount);
  return covered;
}
