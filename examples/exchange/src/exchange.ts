/** The exchange's rules. Its state is a function of the feed alone: no clock, no randomness, no rounding. */

import { Book, type Order } from "./book.js";
import type { Asset, Command } from "./command.js";
import { type Change, Table } from "./journal.js";

/** What an order keeps out of its owner's balance. */
export function held({ side, price, quantity }: Pick<Order, "side" | "price" | "quantity">): [Asset, number] {
  return side === "buy" ? ["USD", price * quantity] : ["TIDE", quantity];
}

export class Exchange {
  readonly journal: Change[] = [];
  /** What each account is free to spend. Open orders hold the rest. */
  readonly balances = { TIDE: new Table<number>(this.journal), USD: new Table<number>(this.journal) };
  readonly book = new Book(this.journal);
  /** Each asset's supply, `orders`, `trades` and `timeMs`. */
  readonly totals = new Table<number>(this.journal);
  readonly tables: Table<unknown>[] = [this.balances.TIDE, this.balances.USD, this.book, this.totals];

  constructor(readonly issuer: string) {}

  balance(owner: string, asset: Asset): number {
    return this.balances[asset].get(owner) ?? 0;
  }

  total(name: Asset | "orders" | "trades" | "timeMs"): number {
    return this.totals.get(name) ?? 0;
  }

  /** Why a command would change nothing now, if so. */
  objection(sender: string, command: Command | undefined): string | undefined {
    const lacks = (asset: Asset, amount: number) =>
      this.balance(sender, asset) < amount ? `too little ${asset}` : undefined;
    if (!command) return "not a command of the exchange";
    switch (command.op) {
      case "issue":
        return sender === this.issuer ? undefined : "not the issuer";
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
        return this.mint(command.to, "USD", command.amount);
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

  /** No supply may pass 2^53, so every balance is exact. */
  mint(to: string, asset: Asset, amount: number) {
    if (!Number.isSafeInteger(this.total(asset) + amount)) return;
    this.totals.set(asset, this.total(asset) + amount);
    this.#credit(to, asset, amount);
  }

  /** Gives back the funds of all orders that have expired. */
  sweep() {
    const now = this.total("timeMs");
    for (const order of Object.values(this.book.sides).flat().reverse())
      if (order.expiresMs <= now) this.#remove(order);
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

  #credit(owner: string, asset: Asset, amount: number) {
    if (amount !== 0) this.balances[asset].set(owner, this.balance(owner, asset) + amount || undefined);
  }
}
