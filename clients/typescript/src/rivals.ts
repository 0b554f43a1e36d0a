import { option } from "./codec.js";
import { check } from "./errors.js";
import { type Level, Page } from "./formats.js";
import type { Nodes } from "./nodes.js";
import { Peer } from "./peer.js";
import { sleep } from "./time.js";
import type { Verifier } from "./verifier.js";

/** How long a step may take before other nodes are asked as well. On a slow line, which they would share, that grows. */
const HEAD_START_MS = { least: 1500, most: 480_000 };
/** The time from asking one rival to asking the next. */
const STAGGER_MS = 1000;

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
  #headStartMs = HEAD_START_MS.least;
  #asked = 0;
  /** Whether a rival has fetched a page during the last step. */
  #hasShared = false;
  /** Only one does at a time, or the copies would split a slow line until none ends. */
  #isFetching = false;

  constructor(private readonly nodes: Nodes) {}

  /** Resolves once another node has brought what is wanted, and rejects when the signal fires. */
  race(verifier: Verifier, wanted: () => Wanted, outer: AbortSignal): Promise<Lead> {
    const [urls, busy] = [this.nodes.others, new Set<string>()];
    this.#hasShared = false;
    return new Promise((resolve, reject) => {
      const attempts = new Set<AbortController>();
      outer.addEventListener("abort", () => attempts.forEach((own) => own.abort(outer.reason)));
      const askInTurn = async () => {
        for (await sleep(this.#headStartMs, outer); ; await sleep(STAGGER_MS, outer)) {
          const url = urls[this.#asked++ % urls.length];
          if (url === undefined || busy.has(url)) continue;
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

  /** The node in use has delivered after `ms`. If a rival was no faster, the line is slow and not the node. */
  delivered(ms: number) {
    const next = this.#hasShared ? 1.5 * ms : Math.min(this.#headStartMs, Math.max(2 * ms, 0.9 * this.#headStartMs));
    this.#setHeadStart(next);
  }

  /** Nobody has delivered in `ms`. The next node gets the line to itself, if a rival has shared it. */
  failed(ms: number) {
    if (this.#hasShared) this.#setHeadStart(2 * ms);
  }

  #setHeadStart(ms: number) {
    this.#headStartMs = Math.min(Math.max(ms, HEAD_START_MS.least), HEAD_START_MS.most);
  }

  async #attempt(peer: Peer, { index, level, open }: Wanted): Promise<Lead> {
    if (!(await peer.promiseAt(index, level))) {
      check(open !== undefined && (await peer.promiseAt(open, "final")), "it has nothing new");
      return { url: peer.url };
    }
    check(!this.#isFetching, "another rival is sending the page");
    this.#hasShared = this.#isFetching = true;
    const began = performance.now();
    const page = await peer.call("tw_read", { index, level }, option(Page)).finally(() => (this.#isFetching = false));
    check(page, "it withholds a page");
    await peer.verify((verifier) => verifier.page(page, index, level));
    this.#setHeadStart(performance.now() - began);
    return { url: peer.url, page };
  }
}
