import { check, NoAnswerError } from "../errors.js";
import type { Level } from "../formats.js";
import { endOf, headerHash } from "../fragment.js";
import type { Nodes } from "../nodes.js";
import { Peer } from "../peer.js";
import { SLOT_MS } from "../schedule.js";
import { sleep, within } from "../time.js";
import type { Verifier } from "../verifier.js";
import { compare, parseCursor } from "./cursor.js";
import { blockBefore, LostCursorError } from "./lost.js";
import { type Answer, fetchPage, readMessages, readPage, verifyPage } from "./reads.js";
import { type FeedEvent, Track } from "./track.js";

/** No log gets this far, so a read from here brings only a checkpoint and a block. */
const BEYOND = { slot: 2 ** 52, sequence: 0 };
/** Even an idle chain grows many times in this long, so a node that has nothing loses its turn. */
const POLL_MS = 1000;
/** The least time between two reads at the log's end, each of which costs a certificate's check. */
const PACE_MS = 10;
/** The same after a round of the nodes that has brought nothing. */
const PAUSE_MS = 250;
/** The time between two second opinions. It doubles whenever one ends a turn in which no page fitted. */
const PATIENCE_MS = { least: 2000, most: 128_000 };

/** Even an idle chain has events in this long, or at the settled level in a block's time more. */
const STALL_MS = 60_000;

/** After a long halt one slot can bring any number of messages. The caller gets them about so many at a time. */
const MAX_HELD_EVENTS = 1 << 14;

export interface FeedOptions {
  /** The cursor of the last event that the caller has. The chain's start by default. */
  after?: string;
  /** How firm a fragment must be before it is given. Only the default, `saved`, has rewinds. */
  level?: Exclude<Level, "signed">;
  /** Ends the feed, with no error. */
  signal?: AbortSignal;
  /** Called whenever a node fails, and after each minute with no event. The feed goes on with the next node, unless this throws. */
  onError?: (error: NoAnswerError) => void;
}

/** Reads the feed by long polls, so that moving to another node is no different from the next read. */
export class FeedReader {
  readonly #track: Track;
  /** Another node's checkpoint and block. The one in use may be cut off, trickle, or hide that its branch has lost. */
  #opinion?: Answer;
  /** Fires when that node is to take over. */
  #turn = new AbortController();

  constructor(
    private readonly nodes: Nodes,
    private readonly verifier: Verifier,
    after: string | undefined,
    level: Level,
  ) {
    this.#track = new Track(verifier.chain, after === undefined ? undefined : parseCursor(after), level);
  }

  async *events({ signal: outer, onError }: FeedOptions): AsyncGenerator<FeedEvent, void> {
    const over = new AbortController();
    const [end, isOver] = [() => (over.abort(), this.#turn.abort()), () => outer?.aborted];
    outer?.addEventListener("abort", end);
    this.#seekOpinions(over.signal).catch(() => undefined);
    const stallMs = STALL_MS + (this.#track.wanted.level === "settled" ? this.verifier.genesis.block_ms : 0);
    try {
      for (let [fruitless, quietSince] = [0, performance.now()]; !isOver();) {
        const [began, url, { signal }] = [performance.now(), this.nodes.first, (this.#turn = new AbortController())];
        let restMs = await this.nodes.askFirst(signal, this.#step).catch((error: unknown) => {
          if (signal.aborted) return 0;
          if (!(error instanceof NoAnswerError)) throw error;
          for (const cause of error.failures.values()) if (cause instanceof LostCursorError) throw cause;
          onError?.(error);
          return undefined;
        });
        if (restMs === undefined) {
          this.nodes.demote(url);
          // A doubt may be one node's doing, and must not make the others wait for a checkpoint.
          this.#track.isDoubted = false;
          restMs = ++fruitless % this.nodes.count === 0 ? PAUSE_MS : 0;
        }
        if (this.#opinion) this.#takeLevels(this.#opinion);
        this.#opinion = undefined;
        const events = this.#track.events.splice(0);
        for (const event of events) if (!isOver()) yield event;
        const isStalled = events.length === 0 && performance.now() > quietSince + stallMs;
        if (isStalled) onError?.(new NoAnswerError(new Map([[url, new Error("no node brings the feed any further")]])));
        if (isStalled || events.length > 0) quietSince = performance.now();
        const leftMs = began + restMs - performance.now();
        if (leftMs > 0) await sleep(leftMs, over.signal).catch(() => undefined);
      }
    } finally {
      outer?.removeEventListener("abort", end);
      end();
    }
  }

  /** One read. Gives the least time from its start to the next, or nothing if the node is to lose its turn. */
  readonly #step = async (peer: Peer): Promise<number | undefined> => {
    const [track, read, wasDoubted] = [this.#track, this.#track.wanted, this.#track.isDoubted];
    const answer = await verifyPage(peer, read, await fetchPage(peer, read, POLL_MS));
    this.#takeLevels(answer);
    if (track.isDoubted !== wasDoubted) return 0;
    const last = answer.fragments.at(-1);
    if (!last) return track.events.length > 0 ? 0 : undefined;

    const first = track.fit(answer.fragments);
    if (typeof first === "object") {
      // Only a sign-off replaces what was final, and the node must prove that. Nothing replaces the chain's start.
      check(compare(first, { slot: 0, sequence: 0 }) > 0, "the node's log does not continue the final one");
      await blockBefore(peer, first);
      throw new LostCursorError();
    }
    if (first === "elsewhere") track.rewind(await blockBefore(peer, track.began));
    if (typeof first !== "number") return 0;
    for (const fragment of answer.fragments.slice(first)) {
      // A page's evidence needs only its last epoch, so this may fetch another.
      const { slot, sequence } = fragment.header;
      const duty = sequence === 0 ? await peer.verify((verifier) => verifier.duty(slot)) : undefined;
      track.begin(fragment, answer.raises, duty?.leader.key);
      while (track.dueMessage !== undefined) {
        track.giveMessages(await readMessages(peer, track.dueMessage, fragment.header.ledger_height ?? 0));
        if (track.events.length > MAX_HELD_EVENTS) return 0;
      }
      track.finish(fragment);
    }
    if (answer.level === "final") track.finalize(last.header, last.hash);
    if (answer.level === "settled") track.settle(last.header, last.hash, endOf(last.header));
    if (first === answer.fragments.length) return undefined;
    return compare(last.header, answer.end) < 0 ? 0 : PACE_MS;
  };

  #takeLevels({ checkpoint, settled }: Answer) {
    if (checkpoint) this.#track.finalize(checkpoint, headerHash(checkpoint));
    if (settled) this.#track.settle(settled.tip.position, settled.tip.hash, settled.settled);
  }

  /** Turns to a node whose final log is beyond the feed, unless the one in use is closing that gap. */
  async #seekOpinions(over: AbortSignal) {
    for (let [turn, patienceMs] = [0, PATIENCE_MS.least]; this.nodes.count > 1; turn++) {
      const stood = this.#track.position;
      await sleep(patienceMs, over);
      const [url = "", read] = [
        this.nodes.others[turn % (this.nodes.count - 1)],
        { ...this.#track.wanted, from: BEYOND },
      ];
      const ask = (signal: AbortSignal) => readPage(new Peer(url, this.verifier, signal), read);
      this.#opinion = await within(2 * patienceMs, over, ask).catch(() => undefined);
      const [now, final] = [this.#track.position, this.#opinion?.checkpoint];
      const hasMoved = compare(now, stood) > 0;
      const isOvertaken = final && compare(final, now) > 0 && (now.slot - stood.slot) * SLOT_MS <= 2 * patienceMs;
      if (hasMoved) patienceMs = Math.max((patienceMs * 7) / 8, PATIENCE_MS.least);
      else if (isOvertaken) patienceMs = Math.min(2 * patienceMs, PATIENCE_MS.most);
      if (isOvertaken && url !== this.nodes.first) {
        this.nodes.promote(url);
        this.#turn.abort();
      }
    }
  }
}
