/** What the exchange tells `tidewater attest`. The copy that makes these reads only what has settled. */

import { Commitment } from "./commitment.js";
import type { Replica } from "./replica.js";

/** It reports the first block of every so many slots. Attesters would dispute each other if they differed in this. */
const REPORT_SLOTS = 5;
/** The ledger's newest result trails by a few reports. */
const KEPT_COMMITMENTS = 8;

export class Reports {
  /** By slot. */
  readonly commitments = new Map<number, Commitment>();
  /** Unknown in the first block after a start, so that one is not reported. */
  #period?: number;
  #reported = 0;

  constructor(private readonly replica: Replica) {}

  /** Called at the end of each block. Gives a line of JSON if one is due. */
  after(slot: number): string | undefined {
    const [last, { exchange, at }] = [this.#period, this.replica];
    this.#period = Math.floor(slot / REPORT_SLOTS);
    if (last === undefined || last === this.#period) return undefined;
    const commitment = new Commitment(exchange, at.hash);
    this.commitments.set(slot, commitment);
    for (const old of [...this.commitments.keys()].slice(0, -KEPT_COMMITMENTS)) this.commitments.delete(old);
    const [first, count] = [this.#reported, (this.#reported = exchange.total("withdrawals"))];
    const line = JSON.stringify({
      slot,
      state_root: commitment.stateRoot,
      count,
      withdrawals: exchange.withdrawalsBetween(first, count),
    });
    // The supply can be beyond what JavaScript's numbers hold.
    return `${line.slice(0, -1)},"supply":${exchange.supply("TIDE")}}`;
  }
}
