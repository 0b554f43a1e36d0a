/** Many waits for one level, over a few calls. `crates/client/src/waits.rs` is its twin, and has the reasons. */

import type { Backing, Evidence, Header } from "./formats.js";
import { endOf, headerHash, isLater } from "./fragment.js";
import { limit } from "./time.js";

/** How many waits may ask at once, each for another fragment. A browser allows six connections. */
const TURNS = 4;
/** How many of those may be waits whose last call has failed. */
const FAILING_TURNS = TURNS / 2;
const PATHS_IN_A_BATCH = 128;

/** The waits of one fragment. Each is woken with evidence, or with none when it is its turn to ask. */
interface Group {
  header: Header;
  hasFailed: boolean;
  waiters: Set<(backing?: Backing) => void>;
}

export class Waits {
  /** By the fragment's hash. */
  readonly #waiting = new Map<string, Group>();
  /** Each with whether its last call has failed. */
  readonly #asking = new Map<string, boolean>();
  #isFetching = false;

  /** `fetchPaths` gives the verified, settled promises of some of these indexes. */
  constructor(private readonly fetchPaths: (indexes: number[]) => Promise<Evidence[]>) {}

  get isBusy(): boolean {
    return this.#asking.size === TURNS;
  }

  /**
   * `held` with another wait's evidence, or else what `ask` finds in its turn. Both must be verified. It rejects with the
   * signal's reason, or with a `TimeoutError`, if neither comes in time.
   */
  async share(
    held: Evidence,
    { timeoutMs, signal, hasFailed }: { timeoutMs: number; signal?: AbortSignal; hasFailed: boolean },
    ask: () => Promise<Evidence | null>,
  ): Promise<Evidence | null> {
    const [{ header }, hash] = [held.fragment, headerHash(held.fragment.header)];
    const backing = await new Promise<Backing | undefined>((resolve, reject) => {
      const group = this.#waiting.get(hash) ?? { header, hasFailed, waiters: new Set() };
      const leave = () => (callOff(), group.waiters.delete(wake), group.waiters.size || this.#waiting.delete(hash));
      const wake = (backing?: Backing) => (leave(), resolve(backing));
      const callOff = limit(timeoutMs, signal, (reason) => (leave(), reject(reason)));
      group.hasFailed ||= hasFailed;
      group.waiters.add(wake);
      this.#waiting.set(hash, group);
      this.#giveTurns();
    });
    if (backing) return { ...held, backing };
    try {
      const found = await ask();
      if (found) this.#spread(found);
      if (found) void this.#fetchPathsAfter(found);
      return found;
    } finally {
      this.#asking.delete(hash);
      this.#giveTurns();
    }
  }

  #giveTurns() {
    while (!this.isBusy) {
      const mayHaveFailed = [...this.#asking.values()].filter(Boolean).length < FAILING_TURNS;
      let oldest: [string, Group] | undefined;
      for (const [hash, group] of this.#waiting) {
        const mayAsk = !this.#asking.has(hash) && (mayHaveFailed || !group.hasFailed);
        if (mayAsk && (!oldest || isLater(oldest[1].header, group.header))) oldest = [hash, group];
      }
      if (!oldest) return;
      const [hash, { hasFailed, waiters }] = oldest;
      const [wake] = waiters;
      this.#asking.set(hash, hasFailed);
      wake?.();
    }
  }

  /** If a block backs `found`, fetches the paths for the later fragments of that block. Each wait can still ask for itself. */
  async #fetchPathsAfter({ fragment, backing }: Evidence) {
    if (this.#isFetching || backing === "none" || !("block" in backing)) return;
    this.#isFetching = true;
    const end = backing.block.block.value.settled;
    for (let next = endOf(fragment.header); next < end;) {
      const firsts = [...this.#waiting.values()].map(({ header }) => header.first_index);
      const indexes = firsts.filter((index) => next <= index && index < end).sort((one, other) => one - other);
      const batch = indexes.slice(0, PATHS_IN_A_BATCH);
      const found = batch.length > 0 ? await this.fetchPaths(batch).catch(() => []) : [];
      for (const promise of found) this.#spread(promise);
      next = found.length < batch.length ? end : (batch.at(-1) ?? end) + 1;
    }
    this.#isFetching = false;
  }

  #spread({ fragment, backing }: Evidence) {
    const wakeAll = (header: Header, backing: () => Backing) =>
      this.#waiting.get(headerHash(header))?.waiters.forEach((wake) => wake(backing()));
    wakeAll(fragment.header, () => backing);
    if (backing === "none" || "block" in backing || this.#waiting.size === 0) return;
    const { links, certificate } = backing.certificate;
    for (const [place, header] of [...links, certificate.header.header].entries())
      wakeAll(header, () => ({ certificate: { links: links.slice(place + 1), certificate } }));
  }
}
