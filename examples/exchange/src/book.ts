import type { Side } from "./command.js";
import { type Change, Table } from "./journal.js";

export interface Order {
  /** The id of the transaction that placed it, or its message's number as 64 hex digits. */
  id: string;
  owner: string;
  side: Side;
  price: number;
  quantity: number;
  /** It is void from this time of the feed on. */
  expiresMs: number;
  /** How many orders were placed before it. */
  age: number;
}

/** Above 0 if `order` is served before `other` of its side: by price, and then by age. */
const lead = (order: Order, other: Order) =>
  (order.side === "buy" ? order.price - other.price : other.price - order.price) || other.age - order.age;

/** The open orders, by id and by price. */
export class Book extends Table<Order> {
  /** Each side ends with its best price, and with the oldest order at that price. An overlay has only its own orders here. */
  readonly sides: Record<Side, Order[]> = { buy: [], sell: [] };
  readonly #base: Book | undefined;
  /** How many of its base's best orders an overlay has found hidden. */
  readonly #passed = { buy: 0, sell: 0 };

  constructor(journal: Change[], base?: Book) {
    super(journal, base);
    this.#base = base;
  }

  best(side: Side): Order | undefined {
    const [own, based] = [this.sides[side].at(-1), this.#bestOfBase(side)];
    return own && based && lead(based, own) > 0 ? based : (own ?? based);
  }

  override put(id: string, order: Order | undefined) {
    const old = this.rows.get(id);
    if (old) this.sides[old.side].splice(this.#place(old), 1);
    if (order) this.sides[order.side].splice(this.#place(order), 0, order);
    super.put(id, order);
  }

  #bestOfBase(side: Side): Order | undefined {
    for (; ; this.#passed[side]++) {
      const order = this.#base?.sides[side].at(-1 - this.#passed[side]);
      if (!order || !this.hidden.has(order.id)) return order;
    }
  }

  #place(order: Order): number {
    const orders = this.sides[order.side];
    let [low, high] = [0, orders.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      if (lead(order, orders[middle] ?? order) > 0) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
