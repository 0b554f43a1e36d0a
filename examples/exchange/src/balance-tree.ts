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

/** A leaf's text has one line for each account, in order. One string is far quicker to reach and to hash than many objects. */
export type Tree = { hash: string; count: number } & ({ text: string } | { low: Tree; high: Tree });

export interface Branch {
  /** The other accounts of the balance's leaf. */
  neighbours: Balance[];
  /** The hashes beside the way to that leaf, from the root on. */
  path: string[];
}

/** An account's new line, which is empty if it has nothing. */
interface Change {
  owner: string;
  place: number;
  line: string;
}

const LEAF_ACCOUNTS = 16;
const PLACES = 2 ** 48;

/** Anyone can pay to keys of their choice, so the key's own digits would let them make the tree deep. */
const placeOf = (owner: string) => parseInt(hash("sha256", owner).slice(0, 12), 16);
const isInHigh = (place: number, width: number) => (Math.floor((2 * place) / width) & 1) === 1;
/** A leaf's text never begins so. */
const hashOfHalves = (low: string, high: string) => hash("sha256", `halves ${low}${high}`);
const lineOf = ({ owner, TIDE, USD }: Balance) => JSON.stringify([owner, TIDE, USD]);
const isOf = (line: string, owner: string) => line.startsWith(owner, 2);

function balanceOf(line: string): Balance {
  const [owner, TIDE, USD] = JSON.parse(line) as [string, Amount, Amount];
  return { owner, TIDE, USD };
}

function changeOf(balance: Balance): Change {
  return {
    owner: balance.owner,
    place: placeOf(balance.owner),
    line: balance.TIDE || balance.USD ? lineOf(balance) : "",
  };
}

function linesIn(tree: Tree): string[] {
  if ("low" in tree) return [tree.low, tree.high].flatMap(linesIn);
  return tree.count > 0 ? tree.text.split("\n") : [];
}

function leaf(lines: string[]): Tree {
  const text = lines.sort().join("\n");
  return { hash: hash("sha256", text), count: lines.length, text };
}

export const EMPTY = leaf([]);

/** `tree` has a range of `width` places, in which all `changes` lie. */
function updated(tree: Tree, changes: Change[], width: number): Tree {
  if (changes.length === 0) return tree;
  if ("low" in tree) return halved(tree.low, tree.high, changes, width);
  const kept = linesIn(tree).filter((line) => !changes.some(({ owner }) => isOf(line, owner)));
  const added = changes.filter(({ line }) => line);
  if (kept.length + added.length <= LEAF_ACCOUNTS || width === 1)
    return leaf(kept.concat(added.map(({ line }) => line)));
  return halved(EMPTY, EMPTY, added.concat(kept.map(balanceOf).map(changeOf)), width);
}

function halved(oldLow: Tree, oldHigh: Tree, changes: Change[], width: number): Tree {
  const [inLow, inHigh]: [Change[], Change[]] = [[], []];
  for (const change of changes) (isInHigh(change.place, width) ? inHigh : inLow).push(change);
  const [low, high] = [updated(oldLow, inLow, width / 2), updated(oldHigh, inHigh, width / 2)];
  const count = low.count + high.count;
  if (count <= LEAF_ACCOUNTS) return leaf([low, high].flatMap(linesIn));
  return { hash: hashOfHalves(low.hash, high.hash), count, low, high };
}

/** Takes at most one balance for each owner. An account that has nothing leaves the tree. */
export function withBalances(tree: Tree, balances: Balance[]): Tree {
  return updated(tree, balances.map(changeOf), PLACES);
}

export function find(tree: Tree, owner: string): (Branch & { balance: Balance }) | undefined {
  const [place, path] = [placeOf(owner), [] as string[]];
  for (let width = PLACES; "low" in tree; width /= 2) {
    const isHigh = isInHigh(place, width);
    path.push((isHigh ? tree.low : tree.high).hash);
    tree = isHigh ? tree.high : tree.low;
  }
  const balances = linesIn(tree).map(balanceOf);
  const balance = balances.find((each) => each.owner === owner);
  return balance && { balance, neighbours: balances.filter((each) => each !== balance), path };
}

/** The root's hash that a balance and its branch lead to. */
export function rootOf(balance: Balance, { neighbours, path }: Branch): string {
  const place = placeOf(balance.owner);
  const climb = (own: string, beside: string, depth: number) =>
    isInHigh(place, PLACES / 2 ** depth) ? hashOfHalves(beside, own) : hashOfHalves(own, beside);
  return path.reduceRight(climb, leaf([balance, ...neighbours].map(lineOf)).hash);
}
