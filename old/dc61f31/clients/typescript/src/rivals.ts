import { check } from "./errors.js";
import type { Level, Page } from "./formats.js";
import type { Nodes } from "./nodes.js";
import { Peer } from "./peer.js";
import { sleep, within } from "./time.js";
import type { Verifier } from "./verifier.js";

/** How long a step may take before other nodes are asked as well. It is more than the least for one that rests. */
const HEAD_START_MS = { least: 1500, most: 480_000 };
/** A rival rests this many times as long as it has fetched in vain, which bounds what races take of a slow line. */
const REST_PER_WASTE = 64;
/** While so many rest, the line is taken to be the cause, and the others wait too. So that bound holds for any number of nodes. */
const MAX_RESTING = 7;
/** The time from asking one rival to asking the next. */
const STAGGER_MS = 1000;
/** How often a rival's download is compared with that of the node in use, once that has sent so much beside it. */
const TRIAL_MS = 1500;
const SENDING_BYTES = 16 << 10;

/** What a reader waits for: the entry at `index`, and the final log's verdict on the one at `open`. */
export interface Wanted {
  index: number;
  level: Level;
  open?: number;
}

/** A node that has proved more, with its verified page if it has one. */
export interface Lead {
  url: string;
  page?: Page;
}

/** Races the other nodes against one that is slow, so that one that trickles holds nothing back. */
export class Rivals {
  /** In steps that begin before `until`, a rival is asked only after this longer head start. */
  readonly #rests = new Map<string, { headStartMs: number; until: number }>();
  /** How many questions there had been at each rival's last one. */
  readonly #turns = new Map<string, number>();
  #asked = 0;
  /** The rivals that have fetched a page during the last step, and when. */
  readonly #fetchers = new Map<string, { began: number; ended?: number }>();
  /** Only one does at a time, or the copies would split a slow line until none ends. */
  #isFetching = false;
  /** One has been dropped during this step, which leaves the line to the node in use. */
  #isOutdone = false;

  #received = 0;

  constructor(private readonly nodes: Nodes) {}

  /** Counts what the node in use sends. */
  readonly heard = (bytes: number) => void (this.#received += bytes);

  /** Resolves once another node has brought what is wanted, and rejects when the signal fires. */
  race(verifier: Verifier, wanted: () => Wanted, outer: AbortSignal): Promise<Lead> {
    const [urls, busy] = [this.nodes.others, new Set<string>()];
    this.#fetchers.clear();
    this.#isOutdone = false;
    for (const [url, { until }] of this.#rests) if (until <= performance.now()) this.#rests.delete(url);
    const resting = Array.from(this.#rests.values(), ({ headStartMs }) => headStartMs);
    const usualMs = resting.length >= MAX_RESTING ? Math.min(...resting) : 0;
    return new Promise((resolve, reject) => {
      const attempts = new Set<AbortController>();
      outer.addEventListener("abort", () => attempts.forEach((own) => own.abort(outer.reason)));
      const askInTurn = async () => {
        await sleep(HEAD_START_MS.least, outer);
        for (let ms = HEAD_START_MS.least; ; ms += STAGGER_MS, await sleep(STAGGER_MS, outer)) {
          const due = urls.filter((url) => !busy.has(url) && (this.#rests.get(url)?.headStartMs ?? usualMs) <= ms);
          const [url] = due.sort((one, other) => (this.#turns.get(one) ?? 0) - (this.#turns.get(other) ?? 0));
          if (url === undefined) continue;
          this.#turns.set(url, ++this.#asked);
          const own = new AbortController();
          busy.add(url);
          attempts.add(own);
          void this.#attempt(new Peer(url, verifier, own.signal), wanted())
            .then(resolve, () => undefined)
            .finally(() => (busy.delete(url), attempts.delete(own)));
        }
      };
      askInTurn().catch(reject);
    });
  }

  /** The node in use has delivered after `ms`. A rival that was no faster rests, and says nothing of the others. */
  delivered(ms: number) {
    for (const [url, { began, ended = performance.now() }] of this.#fetchers)
      this.#rest(url, 1.5 * ms, REST_PER_WASTE * (ended - began));
  }

  /** Nobody has delivered in `ms`. The next steps get the line to themselves, if a rival has shared it. */
  failed(ms: number) {
    this.delivered(ms);
    if (this.#fetchers.size === 0) return;
    for (const url of [this.nodes.first, ...this.nodes.others]) this.#rest(url, 2 * ms, 4 * ms);
  }

  #rest(url: string, headStartMs: number, forMs: number) {
    const before = this.#rests.get(url) ?? { headStartMs: 0, until: 0 };
    this.#rests.set(url, {
      headStartMs: Math.max(before.headStartMs, Math.min(headStartMs, HEAD_START_MS.most)),
      until: Math.max(before.until, performance.now() + forMs),
    });
  }

  async #attempt(peer: Peer, { index, level, open }: Wanted): Promise<Lead> {
    if (!(await peer.promiseAt(index, level))) {
      check(open !== undefined && (await peer.promiseAt(open, "final")), "it has nothing new");
      return { url: peer.url };
    }
    check(!this.#isFetching && !this.#isOutdone, "another rival is sending the page, or was no faster");
    this.#isFetching = true;
    const fetch: { began: number; ended?: number } = { began: performance.now() };
    this.#fetchers.set(peer.url, fetch);
    const page = await this.#fetch(peer, index, level).finally(() => {
      this.#isFetching = false;
      // One that the step's end has cut short has fetched until then.
      if (!peer.signal.aborted) fetch.ended = performance.now();
    });
    check(page, "it withholds a page");
    await peer.verify((verifier) => verifier.page(page, index, level));
    return { url: peer.url, page };
  }

  /** Rejects once the node in use is sending, and the rival has not sent twice as much meanwhile, as on a line that they share. */
  #fetch({ url, verifier, signal }: Peer, index: number, level: Level): Promise<Page | null> {
    return within(Infinity, signal, (signal) => {
      const [before, own] = [this.#received, { bytes: 0 }];
      const compare = async (): Promise<never> => {
        for (;;) {
          await sleep(TRIAL_MS, signal);
          const inUse = this.#received - before;
          this.#isOutdone = inUse >= SENDING_BYTES && own.bytes < 2 * inUse;
          check(!this.#isOutdone, "it is no faster");
        }
      };
      const rival = new Peer(url, verifier, signal, (bytes) => (own.bytes += bytes));
      return Promise.race([rival.pageAt(index, level), compare()]);
    });
  }
}
