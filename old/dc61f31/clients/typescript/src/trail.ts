import { check } from "./errors.js";
import { type Header, Progress } from "./formats.js";
import { endOf, follows, headerHash, isLater, outruns } from "./fragment.js";
import type { Peer } from "./peer.js";

/** Asking for the outcome of any id gives the node's checkpoint. */
const NO_ID = "0".repeat(64);

/** The fragments that a reader has delivered and that are not known to be final. They lie on one chain of hashes. */
export class Trail {
  #steps: Header[] = [];
  /** The last fragment delivered, final or not. After a rewind there is none, since the next page is final. */
  #tip?: Header;

  get length(): number {
    return this.#steps.length;
  }

  /** The index below which nothing delivered can be taken back, if any can. */
  get firstOpen(): number | undefined {
    return this.#steps[0]?.first_index;
  }

  /**
   * How a page that starts with `next` stands to the last fragment delivered. A loose one leaves out empty fragments, so
   * it continues only what is final.
   */
  fit(next: Header): "continues" | "loose" | "apart" {
    const tip = this.#tip;
    if (!tip || follows(next, tip)) return "continues";
    if (next.first_index !== endOf(tip) || !isLater(next, tip)) return "apart";
    return this.length === 0 ? "continues" : "loose";
  }

  /** `headers` are the fragments of one verified page. A final one needs an empty trail. */
  extend(headers: readonly Header[], final: boolean) {
    const filled = headers.filter(({ count }) => count > 0);
    this.#tip = filled.at(-1);
    if (!final) for (const header of filled) this.#steps.push(header);
  }

  /** Compares the trail with the final log. Drops what has become final, and returns the index of what has lost, if any. */
  async audit(peer: Peer, finalLength: number): Promise<number | undefined> {
    const due = this.#steps.filter(({ first_index }) => first_index < finalLength);
    const last = due.at(-1);
    const held = last && (await holds(peer, last));
    if (held === false) return this.#takeBack(peer, due.length - 1);
    if (held) this.#steps.splice(0, due.length);
    return undefined;
  }

  /** Takes back the whole trail if the node's final log has passed it without growing that long. Returns its index. */
  async outrun(peer: Peer): Promise<number | undefined> {
    const first = this.#steps[0];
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
      const held = step && (await holds(peer, step));
      check(held !== undefined, "the node withholds a final entry");
      if (held) kept = middle + 1;
      else lost = middle;
    }
    const index = this.#steps[lost]?.first_index;
    [this.#steps, this.#tip] = [[], undefined];
    return index;
  }
}

/** Whether the node's final log has this very fragment; undefined if it does not reach that far. */
async function holds(peer: Peer, header: Header): Promise<boolean | undefined> {
  const promise = await peer.promiseAt(header.first_index, "final");
  return promise ? headerHash(promise.fragment.header) === headerHash(header) : undefined;
}
