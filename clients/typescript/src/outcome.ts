/**
 * Settles whether a transaction was ordered.
 *
 * A promise proves that it was. That it was not takes a checkpoint past its expiry, and every entry of the slots in which
 * it was valid. The client reads those itself, from any nodes, which fetch from the ledger what they no longer hold.
 */

import { NodeError } from "./errors.js";
import { type Evidence, Progress } from "./formats.js";
import { endOf, reaches } from "./fragment.js";
import type { Nodes, Patience } from "./nodes.js";
import type { Peer } from "./peer.js";
import { type Preconfirmation, preconfirmation } from "./preconfirmation.js";
import type { Searches } from "./search.js";
import { type Transaction, VALIDITY_SLOTS } from "./transaction.js";
import type { Entry } from "./verifier.js";

const RETRY_MS = 500;

export type Outcome =
  /** The preconfirmation is final or settled. */
  | { outcome: "ordered"; preconfirmation: Preconfirmation }
  /** It is not in the log and has expired, so its payload can safely be signed again. */
  | { outcome: "never_ordered" };

function notYet(why: string): never {
  throw new NodeError(why, "unknown", RETRY_MS);
}

export class Inquiry {
  /** `patience` applies to each step, since the slots of a busy chain take long to read. */
  constructor(
    private readonly nodes: Nodes,
    private readonly searches: Searches,
    private readonly patience: Patience,
    private readonly transaction: Transaction,
  ) {}

  /** With `wait`, it waits for the transaction to become final or to expire. Rejects with `NoAnswerError`. */
  async settle({ wait }: { wait: boolean }): Promise<Outcome> {
    const proof = await this.nodes.ask({ ...this.patience, once: !wait }, (peer) => this.#proof(peer));
    const found = "ordered" in proof ? proof.ordered : await this.#search(proof.expiredAt);
    return found ? { outcome: "ordered", preconfirmation: found } : { outcome: "never_ordered" };
  }

  /** A final promise; or else an index from which on the log is past the transaction's expiry. */
  async #proof(peer: Peer): Promise<{ ordered: Preconfirmation } | { expiredAt: number }> {
    const { id, expiry } = this.transaction;
    const { promise, checkpoint } = await peer.call("tw_outcome", { id, expiry }, Progress);
    const held = promise && (await peer.verify((verifier) => preconfirmation(verifier, promise, this.transaction)));
    if (held && reaches(held.level, "final")) return { ordered: held };
    const { slot, first_index } = checkpoint.header.header;
    if (slot > expiry) {
      await peer.verify((verifier) => verifier.checkpoint(checkpoint));
      return { expiredAt: first_index };
    }
    if (held) notYet(`it is ${held.level} at index ${held.index}, and not final yet`);
    notYet(`it can still be ordered: the final log is at slot ${slot}`);
  }

  async #search(end: number): Promise<Preconfirmation | undefined> {
    const index = await this.searches.find(this.transaction, (ids) => this.#read(ids, end), this.patience.signal);
    return index === undefined ? undefined : this.#promiseAt(index);
  }

  /** Looks through the final entries below `end`, in the slots in which the transaction was valid. */
  async #read(ids: ReadonlySet<string>, end: number): Promise<Map<string, number>> {
    const [{ expiry }, found] = [this.transaction, new Map<string, number>()];
    for (let next = await this.#firstEntryFrom(expiry - VALIDITY_SLOTS, end); next < end;) {
      const entries = await this.nodes.ask(this.patience, (peer) => finalEntries(peer, next));
      for (const { id, index, slot } of entries) {
        if (ids.has(id)) found.set(id, index);
        if (found.size === ids.size || slot > expiry) return found;
      }
      next += entries.length;
    }
    return found;
  }

  /**
   * The first final entry below `length` that lies in `slot` or later, or else `length`. Slots never fall along the log.
   * It works back in steps that double, since only the ledger may have the middle of the log.
   */
  async #firstEntryFrom(slot: number, length: number): Promise<number> {
    let [start, end] = [0, length];
    while (start < end) {
      const index = Math.max(Math.floor((start + end) / 2), end - (length - end) - 1);
      const { header } = (await this.nodes.ask(this.patience, (peer) => finalPromise(peer, index))).fragment;
      if (header.slot < slot) start = endOf(header);
      else end = header.first_index;
    }
    return end;
  }

  #promiseAt(index: number): Promise<Preconfirmation> {
    return this.nodes.ask(this.patience, async (peer) =>
      preconfirmation(peer.verifier, await finalPromise(peer, index), this.transaction),
    );
  }
}

async function finalPromise(peer: Peer, index: number): Promise<Evidence> {
  return (await peer.promiseAt(index, "final")) ?? notYet("its final log is behind");
}

async function finalEntries(peer: Peer, index: number): Promise<Entry[]> {
  const page = await peer.pageAt(index, "final");
  if (!page) notYet("its final log is behind");
  return peer.verify((verifier) => verifier.page(page, index, "final"));
}
