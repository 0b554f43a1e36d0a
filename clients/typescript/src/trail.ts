import { check } from "./errors.js";
import { type Header, Progress } from "./formats.js";
import { endOf, follows, headerHash, isLater, outruns } from "./fragment.js";
import type { Peer } from "./peer.js";

/** How many fragments one audit asks about, which bounds the delay that it adds. */
const MAX_PROBES = 8;
/** Asking for the outcome of any id gives the node's checkpoint. */
const NO_ID = "0".repeat(64);

interface Step {
  header: Header;
  /** No hash ties the next step to this one, so the next being final says nothing of this. */
  loose: boolean;
}

/** The fragments that a reader has delivered and that are not known to be final. */
export class Trail {
  #steps: Step[] = [];
  /** The last fragment delivered, final or not. After a rewind there is none, since the next page is final. */
  #tip?: Header;

  get length(): number {
    return this.#steps.length;
  }

  /** The index below which nothing delivered can be taken back, if any can. */
  get firstOpen(): number | undefined {
    return this.#steps[0]?.header.first_index;
  }

  /**
   * Whether a page that starts with `next` can go on from the last fragment delivered. Empty fragments may lie between
   * the two, and then only the final log proves it. Until it does, the node must at least hold that fragment itself.
   */
  async continues(peer: Peer, next: Header, final: boolean): Promise<boolean> {
    const tip = this.#tip;
    if (!tip || follows(next, tip)) return true;
    if (next.first_index !== endOf(tip) || !isLater(next, tip)) return false;
    return (final && this.length === 0) || (await holds(peer, tip, "saved")) === true;
  }

  /** `headers` are the fragments of one verified page. A final one needs an empty trail. */
  extend(headers: readonly Header[], final: boolean) {
    const [last, [first], tip] = [this.#steps.at(-1), headers, this.#tip];
    if (last && first && tip) last.loose = !follows(first, tip);
    const filled = headers.filter(({ count }) => count > 0);
    this.#tip = filled.at(-1);
    if (!final) for (const header of filled) this.#steps.push({ header, loose: false });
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

  /** Takes back the whole trail if the node's final log has passed it without growing that long. Returns its index. */
  async outrun(peer: Peer): Promise<number | undefined> {
    const first = this.#steps[0]?.header;
    if (!first) return undefined;
    const { checkpoint } = await peer.call("tw_outcome", { id: NO_ID }, Progress);
    if (!outruns(checkpoint.header.header, first)) return undefined;
    await peer.verify((verifier) => verifier.checkpoint(checkpoint));
    return this.#takeBack(peer, 0);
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
    [this.#steps, this.#tip] = [[], undefined];
    return index;
  }
}

/** Whether the node's log has this very fragment at a level; undefined if it does not reach that far. */
async function holds(peer: Peer, header: Header, level: "saved" | "final"): Promise<boolean | undefined> {
  const promise = await peer.promiseAt(header.first_index, level);
  return promise ? headerHash(promise.fragment.header) === headerHash(header) : undefined;
}
