/** Many waits for one level, over a few calls. `crates/client/src/waits.rs` is its twin, and has the reasons. */

import type { Backing, Evidence, Header } from "./formats.js";
import { headerHash, isLater } from "./fragment.js";
import { limit } from "./time.js";

/** How many waits may ask at once, each for another fragment. A browser allows six connections. */
const TURNS = 4;

/** The waits of one fragment. Each is woken with evidence, or with none when it is its turn to ask. */
interface Group {
  header: Header;
  waiters: Set<(backing?: Backing) => void>;
}

export class Waits {
  /** By the fragment's hash. */
  readonly #waiting = new Map<string, Group>();
  readonly #asking = new Set<string>();

  get isBusy(): boolean {
    return this.#asking.size === TURNS;
  }

  /**
   * `held` with another wait's evidence, or else what `ask` finds in its turn. Both must be verified. It rejects with the
   * signal's reason, or with a `TimeoutError`, if neither comes in time.
   */
  async share(
    held: Evidence,
    { timeoutMs, signal }: { timeoutMs: number; signal?: AbortSignal },
    ask: () => Promise<Evidence | null>,
  ): Promise<Evidence | null> {
    const [{ header }, hash] = [held.fragment, headerHash(held.fragment.header)];
    const backing = await new Promise<Backing | undefined>((resolve, reject) => {
      const group = this.#waiting.get(hash) ?? { header, waiters: new Set() };
      const leave = () => (callOff(), group.waiters.delete(wake), group.waiters.size || this.#waiting.delete(hash));
      const wake = (backing?: Backing) => (leave(), resolve(backing));
      const callOff = limit(timeoutMs, signal, (reason) => (leave(), reject(reason)));
      group.waiters.add(wake);
      this.#waiting.set(hash, group);
      this.#giveTurns();
    });
    if (backing) return { ...held, backing };
    try {
      const found = await ask();
      if (found) this.#spread(found);
      return found;
    } finally {
      this.#asking.delete(hash);
      this.#giveTurns();
    }
  }

  #giveTurns() {
    while (!this.isBusy) {
      let oldest: [string, Group] | undefined;
      for (const entry of this.#waiting)
        if (!this.#asking.has(entry[0]) && (!oldest || isLater(oldest[1].header, entry[1].header))) oldest = entry;
      if (!oldest) return;
      const [
        hash,
        {
          waiters: [wake],
        },
      ] = oldest;
      this.#asking.add(hash);
      wake?.();
    }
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
