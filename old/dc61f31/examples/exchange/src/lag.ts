/** Whether a copy keeps up with the chain. The feed's time cannot tell: it stands still while one slot runs on. */

import type { Status } from "@tidewater/client";

/** A copy that is further behind would turn funded users away. */
const MAX_LAG_MS = 10_000;
const MAX_IDLE_MS = 1000;

/** The margin may be that of a coming set, which says nothing of the running one. */
function hearsQuorum({ margin, idle_ms = 0 }: Partial<Status>): boolean {
  if (!margin) return true;
  return margin.up + margin.apart.length >= margin.quorum || (margin.from_slot !== null && idle_ms < MAX_IDLE_MS);
}

export interface Progress {
  slot: number;
  /** How many entries are saved. */
  saved: number;
}

/** All times are readings of one steady clock. */
export class Lag {
  /** Where the nodes have lately said that the log ends. */
  #ends: (Progress & { askedMs: number; node: number })[] = [];
  #own = { slot: 0, saved: 0, atMs: -Infinity };

  /** A node that is not ready may be far behind itself. But no gateway is ready until its admission works, so one counts while it hears a quorum. */
  noteEnd(status: Progress & Partial<Status>, askedMs: number, node = 0) {
    const { slot, saved, role, ready, lag = 0 } = status;
    if (role === "follower" ? !ready : !hearsQuorum(status)) return;
    this.#ends = [...this.#recentEnds(askedMs), { slot, saved: saved + lag, askedMs, node }];
  }

  noteExecuted({ slot, saved }: Progress, atMs: number) {
    this.#own = { slot, saved, atMs };
  }

  /** Even an idle chain grows many times a second, so a feed that stands still is of a node that is cut off. */
  isCurrent(nowMs: number): boolean {
    const { slot, saved, atMs } = this.#own;
    const ends = this.#recentEnds(nowMs);
    const reached = new Set(ends.filter((end) => slot >= end.slot && saved >= end.saved).map(({ node }) => node));
    return nowMs - atMs <= MAX_LAG_MS && reached.size > 0 && ends.every(({ node }) => reached.has(node));
  }

  #recentEnds(nowMs: number) {
    return this.#ends.filter(({ askedMs }) => nowMs - askedMs <= MAX_LAG_MS);
  }
}
