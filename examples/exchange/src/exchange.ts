/** The exchange's rules. Its state is a function of the feed alone: no clock, no randomness, no rounding. */

import { isPayable } from "@tidewater/client";

import { add, type Amount } from "./amount.js";
import { Book, type Order } from "./book.js";
import type { Asset, Command } from "./command.js";
import { type Change, Table } from "./journal.js";

/** Blocks under earlier rules of the chain hold less than 2^53 TIDE in all, and their hashes must not change. */
const WIDE_SUPPLY_RULES = 6;
/** Under earlier rules the ledger pays nothing out, and a withdrawal is no command. */
const WITHDRAWAL_RULES = 7;

/** What an order keeps out of its owner's balance. */
export function held({ side, price, quantity }: Pick<Order, "side" | "price" | "quantity">): [Asset, number] {
  return side === "buy" ? ["USD", price * quantity] : ["TIDE", quantity];
}

export class Exchange {
  readonly journal: Change[] = [];
  /** What each account is free to spend. Open orders hold the rest. */
  readonly balances: Record<Asset, Table<Amount>>;
  readonly book: Book;
  /** Each asset's supply, `orders`, `trades`, `withdrawals` and `timeMs`. */
  readonly totals: Table<Amount>;
  readonly hashed: Table<unknown>[];
  /** Deposits that wait for rules under which the supply has room for them. */
  readonly owed: Table<Amount>;
  /** The version of the running block's `rules`. */
  readonly #terms: Table<number>;
  /** By number. Only TIDE can leave, since USD was never deposited and would be paid with other people's money. */
  readonly #withdrawals: Table<{ to: string; amount: number }>;
  readonly tables: Table<unknown>[];

  constructor(
    readonly issuer: string,
    base?: Exchange,
  ) {
    const over = <V>(table: Table<V> | undefined) => new Table(this.journal, table);
    this.balances = { TIDE: over(base?.balances.TIDE), USD: over(base?.balances.USD) };
    this.book = new Book(this.journal, base?.book);
    this.totals = over(base?.totals);
    this.owed = over(base?.owed);
    this.#terms = over(base && base.#terms);
    this.#withdrawals = over(base && base.#withdrawals);
    this.hashed = [this.balances.TIDE, this.balances.USD, this.book, this.totals];
    this.tables = [...this.hashed, this.owed, this.#terms, this.#withdrawals];
  }

  /** A copy to try commands on, which costs only what they change. It is void once this exchange changes. */
  overlay(): Exchange {
    return new Exchange(this.issuer, this);
  }

  balance(owner: string, asset: Asset): Amount {
    return this.balances[asset].get(owner) ?? 0;
  }

  supply(asset: Asset): Amount {
    return this.totals.get(asset) ?? 0;
  }

  /** The version of the running block's rules. */
  get rules(): number {
    return this.#terms.get("rules") ?? 0;
  }

  total(name: "orders" | "trades" | "withdrawals" | "timeMs"): number {
    return Number(this.totals.get(name) ?? 0);
  }

  withdrawalsBetween(first: number, end: number): { number: number; to: string; amount: number }[] {
    return Array.from({ length: end - first }, (_, place) => first + place).flatMap((number) => {
      const withdrawal = this.#withdrawals.get(String(number));
      return withdrawal ? { number, ...withdrawal } : [];
    });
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
      case "withdraw":
        if (this.rules < WITHDRAWAL_RULES) return "the chain's rules have no withdrawals";
        return (
          lacks("TIDE", command.amount) ??
          (isPayable({ to: sender, amount: BigInt(command.amount) }) ? undefined : "the ledger does not pay that key")
        );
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
      case "withdraw":
        this.#withdrawals.set(String(this.total("withdrawals")), { to: sender, amount: command.amount });
        this.totals.set("withdrawals", this.total("withdrawals") + 1);
        return this.#mint(sender, "TIDE", -command.amount);
      case "cancel":
        return this.#remove(this.book.get(command.order));
      default: {
        const { op: side, price, quantity, expiresMs } = command;
        return this.#place({ id, owner: sender, side, price, quantity, expiresMs, age: this.total("orders") });
      }
    }
  }

  deposit(to: string, amount: bigint) {
    if (this.rules >= WIDE_SUPPLY_RULES || this.#fits("TIDE", amount)) this.#mint(to, "TIDE", amount);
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
