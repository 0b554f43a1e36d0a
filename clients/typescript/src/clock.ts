import { check, NoAnswerError, NodeError } from "./errors.js";
import { Status } from "./formats.js";
import { type Nodes, type Patience, shared } from "./nodes.js";
import { SLOT_MS, slotAt } from "./schedule.js";
import { promptly } from "./time.js";
import type { Verifier } from "./verifier.js";

/** A gateway takes an expiry from 0 to 30 slots ahead, so this leaves room for error on both sides. */
export const EXPIRY_SLOTS = 20;
const TOLERANCE_SLOTS = 5;
/** The chain can skip 16 slots at once, which takes most of an expiry that rests on an earlier reading. */
const FRESH_MS = 4000;
/** While one call takes the next reading, the others use one up to this age. */
const LAST_READING_MS = 8000;

function agree(one: number, other: number): boolean {
  return Math.abs(one - other) <= TOLERANCE_SLOTS;
}

/**
 * Chooses expiries. Neither this machine's clock nor one node is believed alone, if there is a second opinion: a wrong
 * clock would get every transaction refused, and a lying node could have one signed that stays valid for days.
 */
export class Clock {
  #reading?: { slot: number; at: number };
  #asking?: Promise<Error | undefined>;

  constructor(
    private readonly nodes: Nodes,
    private readonly verifier: Verifier,
  ) {}

  forget() {
    this.#reading = undefined;
  }

  /** Calls that have no reading while one is taken wait for it. If it fails, one that has time left tries again. */
  async expiry(patience: Patience): Promise<number> {
    const left = shared(patience);
    for (;;) {
      const age = Date.now() - (this.#reading?.at ?? -Infinity);
      if (this.#reading && Math.abs(age) <= (this.#asking ? LAST_READING_MS : FRESH_MS))
        return this.#reading.slot + Math.floor(age / SLOT_MS) + EXPIRY_SLOTS;
      if (!this.#asking) return (await this.#read(left())) + EXPIRY_SLOTS;
      await this.#join(this.#asking, left());
    }
  }

  #read(patience: Patience): Promise<number> {
    const left = shared(patience);
    const read = this.#slot(patience)
      .then((slot) => (this.#reading = { slot, at: Date.now() }).slot)
      .finally(() => (this.#asking = undefined));
    // Only a failure that this caller's own limits have not caused is the others' too.
    const isShared = () => !patience.signal?.aborted && left().timeoutMs > patience.timeoutMs / 4;
    this.#asking = read.then(
      () => undefined,
      (error: unknown) => (isShared() ? (error as Error) : undefined),
    );
    return read;
  }

  async #join(asking: Promise<Error | undefined>, { timeoutMs, signal }: Patience) {
    const failure = await promptly(asking, timeoutMs, signal).catch(() => {
      signal?.throwIfAborted();
      return new NoAnswerError(new Map([[this.nodes.first, new Error("no answer in time")]]));
    });
    if (failure) throw failure;
  }

  async #slot(patience: Patience): Promise<number> {
    const ownClock = slotAt(this.verifier.genesis, Date.now());
    const opinions = new Map([["", ownClock]]);
    const left = shared(patience);
    // A second opinion may take half of the time, which leaves some for the node that has none, and for a send.
    const ask = (once: boolean) =>
      this.nodes.ask(
        { ...patience, timeoutMs: left().timeoutMs / (once ? 2 : 1), once, isForSend: true },
        async (peer) => {
          const status = await peer.call("tw_status", {}, Status);
          if (status.chain !== this.verifier.chain) throw new NodeError("it serves another chain", "wrong_chain", null);
          // It may still answer, but slowly.
          if (!status.ready) this.nodes.leave(peer.url);
          // The node's log bears out this machine's clock, so the node's own clock is not needed.
          if (agree(status.slot, ownClock)) return Math.max(status.slot, ownClock);
          // A running chain goes by its own time, also while every wall clock has leapt ahead.
          const slot = status.ready && status.slot > 0 ? status.slot : Math.max(status.slot, status.clock_slot);
          const backed = [...opinions].some(([url, other]) => url !== peer.url && agree(other, slot));
          opinions.set(peer.url, slot);
          check(backed || !once, "no other clock agrees with its own");
          // The chain cannot run further ahead than its schedule. A signed one shows if this clock is slow.
          const furthest = ownClock + this.verifier.genesis.lookahead_slots;
          if (backed || slot <= furthest) return slot;
          return peer
            .verify((verifier) => verifier.epoch(slot))
            .then(
              () => slot,
              () => furthest,
            );
        },
      );
    return ask(true).catch(() => ask(false));
  }
}
