/** The exchange's state root, under which a user can check a balance without the log. */

import { createHash } from "node:crypto";

import { MerkleRun } from "@tidewater/client";

import type { Amount } from "./amount.js";
import type { Exchange } from "./exchange.js";

/** What an account is free to spend. */
export interface Balance {
  owner: string;
  TIDE: Amount;
  USD: Amount;
}

export interface BalanceProof {
  balance: Balance;
  /** The account's place among all `count`, in the order of their keys. */
  place: number;
  count: number;
  path: string[];
  blockHash: string;
}

const sha256 = (...parts: unknown[]) => createHash("sha256").update(JSON.stringify(parts)).digest("hex");
const leaf = ({ owner, TIDE, USD }: Balance) => sha256("balance", owner, TIDE, USD);
/** The block's hash stands for the rest of the state, such as the book. */
const stateRoot = (blockHash: string, count: number, root = "") => sha256("state", blockHash, count, root);

/** The state root that a proof leads to. */
export function stateRootOf({ balance, place, count, path, blockHash }: BalanceProof): string {
  return stateRoot(blockHash, count, new MerkleRun(count, place, [leaf(balance)], path).root);
}

/** All balances at the end of one block. */
export class Commitment {
  readonly stateRoot: string;
  readonly #balances: Balance[];
  readonly #tree?: MerkleRun;

  constructor(
    exchange: Exchange,
    private readonly blockHash: string,
  ) {
    const owners = new Set(Object.values(exchange.balances).flatMap(({ rows }) => [...rows.keys()]));
    const balance = (owner: string) => ({
      owner,
      TIDE: exchange.balance(owner, "TIDE"),
      USD: exchange.balance(owner, "USD"),
    });
    this.#balances = [...owners].sort().map(balance);
    if (owners.size > 0) this.#tree = new MerkleRun(owners.size, 0, this.#balances.map(leaf), []);
    this.stateRoot = stateRoot(blockHash, owners.size, this.#tree?.root);
  }

  prove(owner: string): BalanceProof | undefined {
    const place = this.#balances.findIndex((balance) => balance.owner === owner);
    const [balance, count, { blockHash }] = [this.#balances[place], this.#balances.length, this];
    return balance && this.#tree && { balance, place, count, path: this.#tree.path(place), blockHash };
  }
}
