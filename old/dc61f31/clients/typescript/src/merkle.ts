import { hashPair } from "./crypto.js";
import { check } from "./errors.js";

function parents(nodes: readonly string[]): string[] {
  const above: string[] = [];
  for (let place = 0; place < nodes.length; place += 2) {
    const [left = "", right] = [nodes[place], nodes[place + 1]];
    above.push(right === undefined ? left : hashPair(left, right));
  }
  return above;
}

/** The part of a tree of `count` leaves that the neighbouring `leaves` from `first` on and their path show. */
export class Run {
  readonly root: string;
  readonly #levels: { first: number; nodes: string[] }[] = [];

  constructor(count: number, first: number, leaves: readonly string[], path: readonly string[]) {
    check(leaves.length > 0 && first >= 0 && first + leaves.length <= count, "the leaves lie outside the tree");
    let [nodes, used] = [[...leaves], 0];
    const take = () => {
      const next = path[used++];
      check(next !== undefined, "the Merkle path is too short");
      return next;
    };
    for (let width = count; width > 1; width = Math.ceil(width / 2), first /= 2) {
      if (first % 2 === 1) {
        nodes.unshift(take());
        first -= 1;
      }
      if (nodes.length % 2 === 1 && first + nodes.length < width) nodes.push(take());
      this.#levels.push({ first, nodes });
      nodes = parents(nodes);
    }
    check(used === path.length, "the Merkle path is too long");
    this.root = nodes.join("");
  }

  /** The path of one of its leaves alone, by that leaf's place in the tree. */
  path(place: number): string[] {
    const siblings = this.#levels.map(({ first, nodes }, height) => nodes[((place >>> height) ^ 1) - first]);
    return siblings.filter((sibling) => sibling !== undefined);
  }
}

export function rootOfRun(count: number, first: number, leaves: readonly string[], path: readonly string[]): string {
  return new Run(count, first, leaves, path).root;
}

export function merkleRoot(leaves: readonly string[]): string {
  return leaves.length === 0 ? "0".repeat(64) : rootOfRun(leaves.length, 0, leaves, []);
}
