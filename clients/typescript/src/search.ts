/** Calls that look for transactions of one expiry share the reading, since that is a minute of the log. */

import { NoAnswerError } from "./errors.js";
import { promptly } from "./time.js";

/** Gives the index of each of `ids` that is in the log. */
type Read = (ids: ReadonlySet<string>) => Promise<Map<string, number>>;

interface Search {
  /** The ids that the next reading looks for. */
  wanted: Set<string>;
  reading?: { ids: ReadonlySet<string>; found: ReturnType<Read> };
  calls: number;
}

export class Searches {
  readonly #byExpiry = new Map<number, Search>();

  /** The transaction's index, from another call's reading or else from `read`. */
  async find(
    { id, expiry }: { id: string; expiry: number },
    read: Read,
    signal?: AbortSignal,
  ): Promise<number | undefined> {
    const search = this.#byExpiry.get(expiry) ?? { wanted: new Set(), calls: 0 };
    this.#byExpiry.set(expiry, search);
    search.calls++;
    try {
      for (search.wanted.add(id); search.reading; search.wanted.add(id)) {
        const { ids, found } = search.reading;
        // Any other failure is that call's own, such as its signal's.
        const indexes = await promptly(found, Infinity, signal).catch((error: unknown) => {
          if (signal?.aborted || (ids.has(id) && error instanceof NoAnswerError)) throw error;
        });
        if (indexes && ids.has(id)) return indexes.get(id);
      }
      const ids = search.wanted;
      search.wanted = new Set();
      search.reading = { ids, found: read(ids).finally(() => (search.reading = undefined)) };
      return (await search.reading.found).get(id);
    } finally {
      if (--search.calls === 0) this.#byExpiry.delete(expiry);
    }
  }
}
