/** Finds and proves settled withdrawals without a look at all of them. */

import { MerkleRun, withdrawalLeaf } from "@tidewater/client";

import type { Exchange } from "./exchange.js";

/** A power of two, so that each such run of leaves is a subtree of the ledger's Merkle tree. */
const RUN = 1024;

export class WithdrawalIndex {
  /** Those of the whole runs. */
  readonly #roots: string[] = [];
  /** The number of each key's newest withdrawal. */
  readonly #newest = new Map<string, number>();
  /** For each number, that of the same key's withdrawal before it, or -1. */
  readonly #earlier: number[] = [];

  constructor(private readonly exchange: Exchange) {}

  /** Called at the end of each block. */
  catchUp() {
    const count = this.exchange.total("withdrawals");
    for (let next = this.#earlier.length; next < count; next++) {
      const to = this.#at(next)?.to ?? "";
      this.#earlier.push(this.#newest.get(to) ?? -1);
      this.#newest.set(to, next);
      if ((next + 1) % RUN === 0) this.#roots.push(this.#run(this.#roots.length, count).root);
    }
  }

  of(key: string) {
    const numbers: number[] = [];
    for (let next = this.#newest.get(key) ?? -1; next >= 0; next = this.#earlier[next] ?? -1) numbers.push(next);
    return numbers.reverse().map((number) => this.#at(number));
  }

  /** Shows a withdrawal among the first `count`, if there are so many. */
  prove(number: number, count: number) {
    if (number >= count || count > this.#earlier.length) return undefined;
    const [own, whole] = [Math.floor(number / RUN), Math.floor(count / RUN)];
    const roots = this.#roots.slice(0, whole).concat(count % RUN ? [this.#run(whole, count).root] : []);
    const path = [...this.#run(own, count).path(number % RUN), ...new MerkleRun(roots.length, 0, roots, []).path(own)];
    return { withdrawal: this.#at(number), count, path };
  }

  #at(number: number) {
    return this.exchange.withdrawalsBetween(number, number + 1)[0];
  }

  /** The subtree at `place` among the runs of the first `count`. */
  #run(place: number, count: number): MerkleRun {
    const withdrawals = this.exchange.withdrawalsBetween(place * RUN, Math.min(count, (place + 1) * RUN));
    const leaves = withdrawals.map((each) => withdrawalLeaf({ ...each, amount: BigInt(each.amount) }));
    return new MerkleRun(leaves.length, 0, leaves, []);
  }
}
