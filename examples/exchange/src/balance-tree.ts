/**
 * A Merkle tree of all balances, whose shape follows from its accounts alone.
 *
 * A node has the accounts whose places lie in one range. If those are few it lists them, and otherwise it halves the range. No
 * node is ever changed, so a new tree costs only the paths to the changed accounts, and shares the rest with the old one.
 */

import { hash } from "node:crypto";

import type { Amount } from "./amount.js";

/** What an account is free to spend. */
export interface Balance {
  owner: string;
  TIDE: Amount;
  USD: Amount;
}

export type Tree = { hash: string; count: number } & ({ balances: Balance[] } | { low: Tree; high: Tree });

export interface Branch {
  /** The other accounts of the balance's leaf. */
  neighbours: Balance[];
  /** The hashes beside the way to that leaf, from the root on. */
  path: string[];
}

const LEAF_ACCOUNTS = 16;
const PLACES = 2 ** 48;

export const sha256 = (...parts: unknown[]) => hash("sha256", JSON.stringify(parts));
/** Anyone can pay to keys of their choice, so the key's own digits would let them make the tree deep. */
const placeOf = (owner: string) => parseInt(hash("sha256", owner).slice(0, 12), 16);
const placed = (balance: Balance) => ({ balance, place: placeOf(balance.owner) });
const isInHigh = (place: number, width: number) => (Math.floor((2 * place) / width) & 1) === 1;
const hashOfHalves = (low: string, high: string) => hash("sha256", `halves ${low}${high}`);
const balancesIn = (tree: Tree): Balance[] =>
  "low" in tree ? [tree.low, tree.high].flatMap(balancesIn) : tree.balances;

function leaf(unsorted: Balance[]): Tree {
  const balances = unsorted.toSorted((one, other) => (one.owner < other.owner ? -1 : 1));
  const rows = balances.map(({ owner, TIDE, USD }) => [owner, TIDE, USD]);
  return { hash: sha256("balances", rows), count: balances.length, balances };
}

export const EMPTY = leaf([]);

/** `tree` has a range of `width` places, in which all `changes` lie. */
function updated(tree: Tree, changes: ReturnType<typeof placed>[], width: number): Tree {
  if (changes.length === 0) return tree;
  const halve = (low: Tree, high: Tree, all: typeof changes): Tree => {
    const parts: [typeof changes, typeof changes] = [[], []];
    for (const each of all) parts[isInHigh(each.place, width) ? 1 : 0].push(each);
    [low, high] = [updated(low, parts[0], width / 2), updated(high, parts[1], width / 2)];
    const count = low.count + high.count;
    if (count <= LEAF_ACCOUNTS) return leaf([low, high].flatMap(balancesIn));
    return { hash: hashOfHalves(low.hash, high.hash), count, low, high };
  };
  if ("low" in tree) return halve(tree.low, tree.high, changes);
  const kept = tree.balances.filter(({ owner }) => changes.every(({ balance }) => balance.owner !== owner));
  const added = changes.filter(({ balance }) => balance.TIDE || balance.USD);
  if (kept.length + added.length > LEAF_ACCOUNTS && width > 1)
    return halve(EMPTY, EMPTY, added.concat(kept.map(placed)));
  return leaf(kept.concat(added.map(({ balance }) => balance)));
}

/** Takes at most one balance for each owner. An account that has nothing leaves the tree. */
export function withBalances(tree: Tree, balances: Balance[]): Tree {
  return updated(tree, balances.map(placed), PLACES);
}

export function find(tree: Tree, owner: string): (Branch & { balance: Balance }) | undefined {
  const [place, path] = [placeOf(owner), [] as string[]];
  for (let width = PLACES; "low" in tree; width /= 2) {
    const isHigh = isInHigh(place, width);
    path.push((isHigh ? tree.low : tree.high).hash);
    tree = isHigh ? tree.high : tree.low;
  }
  const balance = tree.balances.find((each) => each.owner === owner);
  return balance && { balance, neighbours: tree.balances.filter((each) => each !== balance), path };
}

/** The root's hash that a balance and its branch lead to. */
export function rootOf(balance: Balance, { neighbours, path }: Branch): string {
  const place = placeOf(balance.owner);
  const climb = (own: string, beside: string, depth: number) =>
    isInHigh(place, PLACES / 2 ** depth) ? hashOfHalves(beside, own) : hashOfHalves(own, beside);
  return path.reduceRight(climb, leaf([balance, ...neighbours]).hash);
}
