/** The exchange's state root, under which a user can check a balance without the log. */

import { MerkleRun } from "@tidewater/client";

import { type Balance, type Branch, EMPTY, find, rootOf, sha256, type Tree, withBalances } from "./balance-tree.js";
import type { Exchange } from "./exchange.js";

/** Before these rules the root is of a sorted list, which must be made anew for each report. Attesters must agree on the form. */
const TREE_RULES = 8;

/** An account's place among all `count` of a list, with its Merkle path. */
interface Listing {
  place: number;
  count: number;
  path: string[];
}

export type BalanceProof = { balance: Balance; blockHash: string } & (Branch | Listing);

/** All balances at the end of one block. */
export interface Commitment {
  stateRoot: string;
  prove(owner: string): BalanceProof | undefined;
}

/** The block's hash stands for the rest of the state, such as the book. */
const stateRoot = (blockHash: string, ...balances: unknown[]) => sha256("state", blockHash, ...balances);
const listed = ({ owner, TIDE, USD }: Balance) => sha256("balance", owner, TIDE, USD);

/** The state root that a proof leads to. */
export function stateRootOf({ balance, blockHash, ...rest }: BalanceProof): string {
  if ("neighbours" in rest) return stateRoot(blockHash, rootOf(balance, rest));
  return stateRoot(blockHash, rest.count, new MerkleRun(rest.count, rest.place, [listed(balance)], rest.path).root);
}

function ofTree(tree: Tree, blockHash: string): Commitment {
  const prove = (owner: string) => {
    const found = find(tree, owner);
    return found && { ...found, blockHash };
  };
  return { stateRoot: stateRoot(blockHash, tree.hash), prove };
}

function ofList(balances: Balance[], blockHash: string): Commitment {
  const count = balances.length;
  const run = count > 0 ? new MerkleRun(count, 0, balances.map(listed), []) : undefined;
  const prove = (owner: string) => {
    const place = balances.findIndex((balance) => balance.owner === owner);
    const balance = balances[place];
    return balance && run && { balance, place, count, path: run.path(place), blockHash };
  };
  return { stateRoot: stateRoot(blockHash, count, run?.root ?? ""), prove };
}

/** Makes one commitment after another. It looks at all accounts only for its first tree. */
export class Committer {
  #tree?: Tree;
  /** The owners whose balances may differ from the tree's. */
  readonly #changed = new Set<string>();

  constructor(private readonly exchange: Exchange) {}

  noteChanged(owners: Iterable<string>) {
    if (this.#tree) for (const owner of owners) this.#changed.add(owner);
  }

  commit(blockHash: string): Commitment {
    const { TIDE, USD } = this.exchange.balances;
    const all = () => [...TIDE.rows.keys()].concat([...USD.rows.keys()].filter((owner) => !TIDE.rows.has(owner)));
    const balance = (owner: string) => ({ owner, TIDE: TIDE.get(owner) ?? 0, USD: USD.get(owner) ?? 0 });
    if (this.exchange.rules < TREE_RULES) return ofList(all().sort().map(balance), blockHash);
    this.#tree = withBalances(this.#tree ?? EMPTY, Array.from(this.#tree ? this.#changed : all(), balance));
    this.#changed.clear();
    return ofTree(this.#tree, blockHash);
  }
}
