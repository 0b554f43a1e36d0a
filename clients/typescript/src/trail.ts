import { check } from "./errors.js";
import type { Header } from "./formats.js";
import { follows, headerHash } from "./fragment.js";
import type { Peer } from "./peer.js";

/** How many fragments one audit asks about, which bounds the delay that it adds. */
const MAX_PROBES = 8;

interface Step {
  header: Header;
  /** No hash ties the next step to this one, so the next being final says nothing of this. */
  loose: boolean;
}

/** The fragments that a reader has delivered and that are not known to be final. */
export class Trail {
  #steps: Step[] = [];
  /** The last fragment delivered, final or not. */
  #tip?: Header;

  get length(): number {
    return this.#steps.length;
  }

  /** The index below which nothing delivered can be taken back, if any can. */
  get firstOpen(): number | undefined {
    return this.#steps[0]?.header.first_index;
  }

  /** Whether the node's log holds the last fragment delivered, given that it goes on with `next`. */
  async continues(peer: Peer, next: Header, final: boolean): Promise<boolean> {
    const tip = this.#tip;
    if (!tip || follows(next, tip) || (final && this.length === 0)) return true;
    return (await holds(peer, tip, "saved")) === true;
  }

  /** `headers` are the fragments of one verified page. */
  extend(headers: readonly Header[], final: boolean) {
    const [last, [first], tip] = [this.#steps.at(-1), headers, this.#tip];
    if (last && first && tip) last.loose = !follows(first, tip);
    const filled = headers.filter(({ count }) => count > 0);
    this.#tip = filled.at(-1);
    if (!final || last) for (const header of filled) this.#steps.push({ header, loose: false });
  }

  /** Compares the trail with the final log. Drops what has become final, and returns the index of what has lost, if any. */
  async audit(peer: Peer, finalLength: number): Promise<number | undefined> {
    const due = this.#steps.filter(({ header }) => header.first_index < finalLength);
    const ends = due.filter((step) => step.loose || step === due.at(-1)).slice(0, MAX_PROBES);
    const verdicts = await Promise.all(ends.map(({ header }) => holds(peer, header, "final")));
    for (const [place, end] of ends.entries()) {
      if (verdicts[place] === undefined) break;
      const upTo = this.#steps.indexOf(end);
      if (!verdicts[place]) return this.#takeBack(peer, upTo);
      this.#steps.splice(0, upTo + 1);
    }
    return undefined;
  }

  /** The steps up to `lost` are one chain, so those that the final log holds come first. */
  async #takeBack(peer: Peer, lost: number): Promise<number | undefined> {
    for (let kept = 0; kept < lost;) {
      const middle = (kept + lost) >> 1;
      const step = this.#steps[middle];
      const held = step && (await holds(peer, step.header, "final"));
      check(held !== undefined, "the node withholds a final entry");
      if (held) kept = middle + 1;
      else lost = middle;
    }
    const index = this.#steps[lost]?.header.first_index;
    [this.#steps, this.#tip] = [[], this.#steps[lost - 1]?.header];
    return index;
  }
}

/** Whether the node's log has this very fragment at a level; undefined if it does not reach that far. */
async function holds(peer: Peer, header: Header, level: "saved" | "final"): Promise<boolean | undefined> {
  const promise = await peer.promiseAt(header.first_index, level);
  return promise ? headerHash(promise.fragment.header) === headerHash(header) : undefined;
}
