import type { Side } from "./command.js";
import { Table } from "./journal.js";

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

/** The open orders, by id and by price. */
export class Book extends Table<Order> {
  /** Each side ends with its best price, and with the oldest order at that price. */
  readonly sides: Record<Side, Order[]> = { buy: [], sell: [] };

  best(side: Side): Order | undefined {
    return this.sides[side].at(-1);
  }

  override put(id: string, order: Order | undefined) {
    const old = this.get(id);
    const either = old ?? order;
    if (either) this.sides[either.side].splice(this.#place(either), old ? 1 : 0, ...(order ? [order] : []));
    super.put(id, order);
  }

  #place({ side, price, age }: Order): number {
    const orders = this.sides[side];
    let [low, high] = [0, orders.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      const other = orders[middle] ?? { price, age };
      const lead = (side === "buy" ? price - other.price : other.price - price) || other.age - age;
      if (lead > 0) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}
