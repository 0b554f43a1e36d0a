/** What the exchange tells `tidewater attest`. The copy that makes these reads only what has settled. */

import { type Commitment, Committer } from "./commitment.js";
import type { Replica } from "./replica.js";

/** It reports the first block of every so many slots. Attesters would dispute each other if they differed in this. */
const REPORT_SLOTS = 5;
/** The ledger's newest result trails by a few reports. */
const KEPT_COMMITMENTS = 8;
/** The first report after a start has all withdrawals, which can be more than a string holds. */
const WITHDRAWALS_AT_ONCE = 10_000;

export class Reports {
  /** By slot. They are kept only if this copy serves proofs. */
  readonly commitments = new Map<number, Commitment>();
  readonly #committer: Committer;
  /** Unknown in the first block after a start, so that one is not reported. */
  #period?: number;
  #reported = 0;

  constructor(
    private readonly replica: Replica,
    private readonly servesProofs: boolean,
  ) {
    this.#committer = new Committer(replica.exchange);
  }

  /** Called at the end of each block. Gives the pieces of a line of JSON, if one is due. */
  after(slot: number): Iterable<string> | undefined {
    const [last, { exchange, at, changed }] = [this.#period, this.replica];
    for (const table of Object.values(exchange.balances)) this.#committer.noteChanged(changed.get(table) ?? []);
    this.#period = Math.floor(slot / REPORT_SLOTS);
    if (last === undefined || last === this.#period) return undefined;
    const commitment = this.#committer.commit(at.hash);
    if (this.servesProofs) this.commitments.set(slot, commitment);
    for (const old of [...this.commitments.keys()].slice(0, -KEPT_COMMITMENTS)) this.commitments.delete(old);
    const [first, count] = [this.#reported, (this.#reported = exchange.total("withdrawals"))];
    // The supply can be beyond what JavaScript's numbers hold.
    const head = `{"slot":${slot},"state_root":"${commitment.stateRoot}","supply":${exchange.supply("TIDE")}`;
    return this.#inPieces(`${head},"count":${count},"withdrawals":[`, first, count);
  }

  *#inPieces(head: string, first: number, end: number): Generator<string> {
    let piece = head;
    for (let next = first; next < end; next += WITHDRAWALS_AT_ONCE) {
      if (next > first) {
        yield piece;
        piece = ",";
      }
      const withdrawals = this.replica.exchange.withdrawalsBetween(next, Math.min(end, next + WITHDRAWALS_AT_ONCE));
      piece += JSON.stringify(withdrawals).slice(1, -1);
    }
    yield `${piece}]}\n`;
  }
}
