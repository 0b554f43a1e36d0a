import { check, NoAnswerError, NodeError } from "./errors.js";
import { Lengths, type Level, type Page } from "./formats.js";
import { levelOf, reaches } from "./fragment.js";
import type { Nodes } from "./nodes.js";
import { Peer } from "./peer.js";
import { type Lead, Rivals } from "./rivals.js";
import { sleep, within } from "./time.js";
import { Trail } from "./trail.js";
import type { Entry } from "./verifier.js";

const POLL_MS = 1000;
const AUDIT_MS = 1000;
const RETRY_MS = 200;
/** A node that shows no more of the final log for this long loses its turn, since it could be hiding a rewind. */
const FINALITY_MS = 5000;
/** With this many fragments delivered and not final, reading waits for finality. */
const MAX_TRAIL = 65_536;
/** How long a node may take over one update while it keeps sending. On a slow line that doubles, until a page fits. */
const ALLOWANCE_MS = { least: 15_000, most: 480_000 };
/**
 * The next try after so many in a row have run out of time, at any nodes, gets this many times the least. Short tries lie
 * between, so that nodes that trickle cost about as much as a slow line does.
 */
const LONG_TRIES = new Map([
  [1, 6],
  [8, 32],
]);

export type Update =
  /**
   * The next entries. Those below index `final`, in this update or earlier ones, will never be taken back. On a quiet
   * chain, an update with no entries reports that `final` has grown.
   */
  | { kind: "entries"; entries: Entry[]; final: number }
  /** The entries from `index` on were replaced, and the next update starts there. Only at the saved level. */
  | { kind: "rewind"; index: number };

export interface SubscribeOptions {
  /** The first index; 0 by default. */
  from?: number;
  /** `saved` by default. */
  level?: Exclude<Level, "signed">;
  /** Ends the subscription, with no error. */
  signal?: AbortSignal;
  /** Called whenever a node fails. The subscription goes on with the next node, unless this throws. */
  onError?: (error: NoAnswerError) => void;
}

/** Reads the log by long polls, so that moving to another node is no different from the next read. */
export class Reader {
  readonly #trail = new Trail();
  #next: number;
  /** The `final` of the last update. */
  #reported: number;
  #auditAt = 0;
  /** After a rewind the next page must be final, or a node on the losing branch could deliver it again. */
  #rewound = false;
  readonly #allowances = new Map<string, number>();
  /** The nodes whose last step ran out of time. */
  readonly #overdue = new Set<string>();
  /** What all nodes have shown of this machine's line. */
  #line = { neededMs: 0, overdue: 0 };
  readonly #rivals: Rivals;
  /** The node that has overtaken the one in use. */
  #lead?: Lead;

  constructor(
    private readonly nodes: Nodes,
    private readonly from: number,
    private readonly level: Level,
    private readonly allowanceMs = ALLOWANCE_MS,
  ) {
    this.#next = from;
    this.#reported = from;
    this.#rivals = new Rivals(nodes);
  }

  async *updates({ signal = new AbortController().signal, onError }: SubscribeOptions): AsyncGenerator<Update, void> {
    let progress = { final: this.from, at: performance.now() };
    while (!signal.aborted) {
      const url = this.nodes.first;
      const began = performance.now();
      const update = await this.nodes
        .askFirst(signal, (peer) => this.#racedStep(peer))
        .catch((error: unknown) => {
          if (!signal.aborted) onError?.(error as NoAnswerError);
        });
      if (update) {
        const final = update.kind === "entries" ? update.final : progress.final;
        const stuck = final === progress.final && began - progress.at > FINALITY_MS;
        if (stuck) this.#leave(url);
        if (stuck || final > progress.final) progress = { final, at: began };
        yield update;
        continue;
      }
      // A node with nothing new may be withholding it, so the next one gets a turn.
      this.#leave(url);
      if (this.#lead) this.nodes.promote(this.#lead.url);
      await sleep(Math.max(0, began + RETRY_MS - performance.now()), signal).catch(() => undefined);
    }
  }

  /** The next node is audited at once, or the timer might only ever fall due on one that hides finality. */
  #leave(url: string) {
    this.nodes.demote(url);
    this.#auditAt = 0;
  }

  /** A step that ends early if another node proves more. */
  async #racedStep(peer: Peer): Promise<Update | undefined> {
    const [began, overtaken, ahead] = [performance.now(), new AbortController(), this.#lead?.page];
    this.#lead = undefined;
    const wanted = () => ({ index: this.#next, level: this.#level, open: this.#trail.firstOpen });
    peer.signal.addEventListener("abort", () => overtaken.abort(peer.signal.reason));
    let lead: Lead | undefined;
    void this.#rivals.race(peer.verifier, wanted, peer.signal).then(
      (first) => ((lead = first), overtaken.abort(new Error("another node was faster"))),
      () => undefined,
    );
    try {
      const update = await this.#pacedStep(new Peer(peer.url, peer.verifier, overtaken.signal), ahead);
      if (update) this.#rivals.delivered(performance.now() - began);
      return update;
    } catch (error) {
      this.#lead = lead;
      if (!lead) this.#rivals.failed(performance.now() - began);
      throw error;
    }
  }

  /**
   * A node gets more than the least time only if it proves that it has an entry to send, or if every node is slow, which
   * points at this machine's line.
   */
  async #pacedStep(peer: Peer, ahead?: Page): Promise<Update | undefined> {
    const { least, most } = this.allowanceMs;
    const [began, { url }] = [performance.now(), peer];
    const own = this.#allowances.get(url) ?? least;
    // Only another node's slowness points at the line.
    const longMs = [...this.#overdue].some((other) => other !== url)
      ? least * (LONG_TRIES.get(this.#line.overdue) ?? 1)
      : least;
    const allowance = Math.min(Math.max(own, longMs, this.#line.neededMs), most);
    const isLineSlow = this.#overdue.size === this.nodes.count;
    this.#overdue.delete(url);
    const limited = <T>(ms: number, work: (peer: Peer) => Promise<T>) =>
      within(ms, peer.signal, (signal) =>
        work(new Peer(url, peer.verifier, signal, this.#rivals.heard)).catch((error: unknown) => {
          if (signal.aborted && !peer.signal.aborted) {
            this.#overdue.add(url);
            this.#allowances.set(url, Math.min(2 * Math.min(ms, own), most));
            this.#line.overdue++;
          }
          throw error;
        }),
      );
    const step = async (peer: Peer) => {
      const update = await this.#step(peer, ahead);
      const enough = Math.max(least, 4 * (performance.now() - began));
      if (update) for (const [other, ms] of this.#allowances) this.#allowances.set(other, Math.min(ms, enough));
      if (update?.kind === "entries" && update.entries.length > 0)
        this.#line = { neededMs: Math.min(Math.max(enough, (this.#line.neededMs * 7) / 8), allowance), overdue: 0 };
      return update;
    };
    if (allowance > least && !isLineSlow) {
      const unproved = await limited(least, async (peer) =>
        (await peer.promiseAt(this.#next, "saved")) ? undefined : { update: await step(peer) },
      );
      if (unproved) return unproved.update;
    }
    return limited(allowance, step);
  }

  #rewind(lost: number): Update {
    this.#next = Math.max(lost, this.from);
    this.#rewound = true;
    return { kind: "rewind", index: this.#next };
  }

  /** `ahead` is the node's next page, if it has sent that already. */
  async #step(peer: Peer, ahead?: Page): Promise<Update | undefined> {
    if (this.#trail.length > 0 && performance.now() >= this.#auditAt) {
      const { saved, final } = await peer.call("tw_lengths", {}, Lengths);
      let lost = await this.#trail.audit(peer, final);
      if ((this.#trail.firstOpen ?? final) >= final) this.#auditAt = performance.now() + AUDIT_MS;
      if (saved < this.#next) lost ??= await this.#trail.outrun(peer);
      if (lost !== undefined) return this.#rewind(lost);
    }
    if (this.#trail.length >= MAX_TRAIL) return undefined;

    const [index, level] = [this.#next, this.#level];
    const page = ahead ?? (await peer.pageAt(index, level, POLL_MS));
    if (!page) return this.#final > this.#reported ? this.#report([]) : undefined;
    const entries = await peer.verify((verifier) => verifier.page(page, index, level));
    const headers = page.fragments.map(({ fragment }) => fragment.header);
    const final = reaches(levelOf(page.backing), "final");
    // A final page would make all that came before look final.
    for (let open = this.#trail.length; final && open > 0; open = this.#trail.length) {
      const lost = await this.#trail.audit(peer, Infinity);
      if (lost !== undefined) return this.#rewind(lost);
      check(this.#trail.length < open, "the node withholds a final entry");
    }
    const fit = () => headers[0] && this.#trail.fit(headers[0]);
    if (fit() === "loose") {
      const lost = await this.#trail.audit(peer, Infinity);
      if (lost !== undefined) return this.#rewind(lost);
    }
    if (fit() !== "continues") {
      // Only the final log can say which of the two branches has lost, and the next step's audit asks it.
      throw new NodeError("its log is on another branch", "other_branch", RETRY_MS);
    }
    this.#trail.extend(headers, final);
    this.#next += entries.length;
    this.#rewound = false;
    return this.#report(entries);
  }

  get #level(): Level {
    return this.#rewound ? "final" : this.level;
  }

  get #final(): number {
    return Math.max(this.from, this.#trail.firstOpen ?? this.#next);
  }

  #report(entries: Entry[]): Update {
    this.#reported = this.#final;
    return { kind: "entries", entries, final: this.#reported };
  }
}
