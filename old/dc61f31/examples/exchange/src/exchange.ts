/** The exchange's rules. Its state is a function of the feed alone: no clock, no randomness, no rounding. */

import { add, type Amount } from "./amount.js";
import { Book, type Order } from "./book.js";
import type { Asset, Command } from "./command.js";
import { type Change, Table } from "./journal.js";

/** Blocks under earlier rules of the chain hold less than 2^53 TIDE in all, and their hashes must not change. */
const WIDE_SUPPLY_RULES = 6;

/** What an order keeps out of its owner's balance. */
export function held({ side, price, quantity }: Pick<Order, "side" | "price" | "quantity">): [Asset, number] {
  return side === "buy" ? ["USD", price * quantity] : ["TIDE", quantity];
}

export class Exchange {
  readonly journal: Change[] = [];
  /** What each account is free to spend. Open orders hold the rest. */
  readonly balances = { TIDE: new Table<Amount>(this.journal), USD: new Table<Amount>(this.journal) };
  readonly book = new Book(this.journal);
  /** Each asset's supply, `orders`, `trades` and `timeMs`. */
  readonly totals = new Table<Amount>(this.journal);
  readonly hashed: Table<unknown>[] = [this.balances.TIDE, this.balances.USD, this.book, this.totals];
  /** Deposits that wait for rules under which the supply has room for them. */
  readonly owed = new Table<Amount>(this.journal);
  /** The version of the running block's `rules`. */
  readonly #terms = new Table<number>(this.journal);
  readonly tables: Table<unknown>[] = [...this.hashed, this.owed, this.#terms];

  constructor(readonly issuer: string) {}

  balance(owner: string, asset: Asset): Amount {
    return this.balances[asset].get(owner) ?? 0;
  }

  supply(asset: Asset): Amount {
    return this.totals.get(asset) ?? 0;
  }

  total(name: "orders" | "trades" | "timeMs"): number {
    return Number(this.totals.get(name) ?? 0);
  }

  /** Why a command would change nothing now, if so. */
  objection(sender: string, command: Command | undefined): string | undefined {
    const lacks = (asset: Asset, amount: number) =>
      BigInt(this.balance(sender, asset)) < amount ? `too little ${asset}` : undefined;
    if (!command) return "not a command of the exchange";
    switch (command.op) {
      case "issue":
        if (sender !== this.issuer) return "not the issuer";
        return this.#fits("USD", command.amount) ? undefined : "the supply of USD must stay below 2^53";
      case "pay":
        return lacks(command.asset, command.amount);
      case "cancel":
        return this.book.get(command.order)?.owner === sender ? undefined : "no such order of yours";
      default:
        if (command.expiresMs <= this.total("timeMs")) return "the order has expired";
        return lacks(...held({ side: command.op, price: command.price, quantity: command.quantity }));
    }
  }

  execute(id: string, sender: string, command: Command | undefined) {
    if (!command || this.objection(sender, command)) return;
    switch (command.op) {
      case "issue":
        return this.#mint(command.to, "USD", command.amount);
      case "pay":
        this.#credit(sender, command.asset, -command.amount);
        return this.#credit(command.to, command.asset, command.amount);
      case "cancel":
        return this.#remove(this.book.get(command.order));
      default: {
        const { op: side, price, quantity, expiresMs } = command;
        return this.#place({ id, owner: sender, side, price, quantity, expiresMs, age: this.total("orders") });
      }
    }
  }

  deposit(to: string, amount: bigint) {
    if ((this.#terms.get("rules") ?? 0) >= WIDE_SUPPLY_RULES || this.#fits("TIDE", amount))
      this.#mint(to, "TIDE", amount);
    else this.owed.set(to, add(this.owed.get(to) ?? 0, amount));
  }

  /** Gives back the funds of all orders that have expired, and credits what is owed once the rules allow that. */
  beginBlock(timeMs: number, rules: number) {
    this.totals.set("timeMs", timeMs);
    this.#terms.set("rules", rules);
    for (const order of Object.values(this.book.sides).flat().reverse())
      if (order.expiresMs <= timeMs) this.#remove(order);
    if (rules < WIDE_SUPPLY_RULES) return;
    // A rewind changes the order of a table's rows.
    for (const owner of [...this.owed.rows.keys()].sort()) {
      this.#mint(owner, "TIDE", this.owed.get(owner) ?? 0);
      this.owed.set(owner, undefined);
    }
  }

  /** Whether the supply would stay below 2^53. That of USD does, so the cost of any order that is covered is exact. */
  #fits(asset: Asset, amount: number | bigint): boolean {
    return typeof add(this.supply(asset), amount) === "number";
  }

  #mint(to: string, asset: Asset, amount: Amount | bigint) {
    this.totals.set(asset, add(this.supply(asset), amount));
    this.#credit(to, asset, amount);
  }

  #place(order: Order) {
    const [[asset, amount], buying] = [held(order), order.side === "buy"];
    this.#credit(order.owner, asset, -amount);
    this.totals.set("orders", order.age + 1);
    while (order.quantity > 0) {
      const maker = this.book.best(buying ? "sell" : "buy");
      if (!maker || (buying ? maker.price > order.price : maker.price < order.price))
        return this.book.set(order.id, order);
      if (maker.expiresMs <= this.total("timeMs")) {
        this.#remove(maker);
        continue;
      }
      const quantity = Math.min(maker.quantity, order.quantity);
      const [buyer, seller] = buying ? [order, maker] : [maker, order];
      this.#credit(buyer.owner, "TIDE", quantity);
      this.#credit(buyer.owner, "USD", (buyer.price - maker.price) * quantity);
      this.#credit(seller.owner, "USD", maker.price * quantity);
      this.book.set(
        maker.id,
        maker.quantity > quantity ? { ...maker, quantity: maker.quantity - quantity } : undefined,
      );
      this.totals.set("trades", this.total("trades") + 1);
      order.quantity -= quantity;
    }
  }

  #remove(order: Order | undefined) {
    if (!order) return;
    this.book.set(order.id, undefined);
    this.#credit(order.owner, ...held(order));
  }

  #credit(owner: string, asset: Asset, amount: Amount | bigint) {
    if (amount) this.balances[asset].set(owner, add(this.balance(owner, asset), amount) || undefined);
  }
}
