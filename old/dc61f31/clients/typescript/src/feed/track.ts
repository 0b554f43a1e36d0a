/**
 * Turns verified fragments into events, and keeps track of how firm those are. All that has been given lies on one chain
 * of hashes, and only a final fragment that branches off it takes anything back.
 */

import { check } from "../errors.js";
import type { Block, Header, Level } from "../formats.js";
import { endOf } from "../fragment.js";
import type { Entry, Fragment } from "../verifier.js";
import { after, compare, type Cursor, formatCursor, type Mark, type Position, startOf, Step } from "./cursor.js";
import type { Message, Read } from "./reads.js";

/** Some minutes of fragments at peak. With so many not final, only final ones are read. */
const MAX_OPEN = 1 << 16;
/** Over two hours. The settling of a slot before these is told together with a later one's. */
const MAX_UNSETTLED_SLOTS = 1 << 12;

type Happening =
  /** A block begins. Slots that nobody led are left out. */
  | { event: "slot"; slot: number; timeMs: number; ledgerHeight: number }
  /** The ledger's next message. A block's messages come before its fragments. */
  | ({ event: "message" } & Message)
  /** The next entries. With none, it only tells the time. */
  | { event: "fragment"; slot: number; timeMs: number; entries: Entry[] }
  | { event: "slot_closed"; slot: number }
  /** The event with this cursor and all before it, which hold `length` entries, will never be taken back. */
  | { event: "final"; length: number }
  /** They are on the base ledger too. */
  | { event: "settled"; length: number }
  /** Undo all events after the one with this cursor, which leaves `length` entries. */
  | { event: "rewind"; length: number };

export type FeedEvent = Happening & { cursor: string };

export class Track {
  readonly events: FeedEvent[] = [];
  readonly began: Cursor;
  /** Whether the next read asks the final log which of two branches has lost. */
  isDoubted = false;
  /** The last event given, and its fragment if all of that has been read and given. */
  #at: Cursor;
  #tip?: Header;
  /** The last fragment that is known to be final, and those given since. */
  #base?: Mark;
  #open: Mark[] = [];
  #unsettled: Position;
  /** A cursor in each slot that is not wholly settled. */
  #slots: Cursor[] = [];

  constructor(
    chain: string,
    resumed: Cursor | undefined,
    private readonly level: Level,
  ) {
    const start = startOf(chain);
    this.began = this.#at = resumed ?? start.cursor;
    if (this.began.hash === start.cursor.hash) [this.#base, this.#tip] = [start, start.header];
    this.#unsettled = this.wanted.unfinal;
  }

  get position(): Position {
    return this.#at;
  }

  get wanted(): Read {
    const [unfinal, unsettled] = [this.#base ? after(this.#base.header) : this.began, this.#unsettled];
    if (this.isDoubted)
      return { from: unfinal, unfinal, unsettled, level: this.level === "settled" ? "settled" : "final" };
    return { from: this.#tip ? after(this.#tip) : this.#at, unfinal, unsettled, level: this.level };
  }

  #isNext({ header, hash }: Fragment): boolean {
    return (this.#tip ? header.parent : hash) === this.#at.hash;
  }

  /**
   * Takes a verified page that answers `wanted`, rewinds if that proves a loss, and gives the place of the next fragment in it.
   * "Elsewhere" means that the page is final, and is not at the cursor that the feed began with.
   * A cursor means that the page does not continue what is final, which ends there.
   */
  fit(page: Fragment[]): number | "doubtful" | "elsewhere" | Cursor {
    const [base, first] = [this.#base, page[0]];
    check(first, "the page is empty");
    if (!this.isDoubted) {
      if (this.#isNext(first) && this.#open.length < MAX_OPEN) return 0;
      if (base?.cursor.hash === this.#at.hash) return base.cursor;
      this.isDoubted = true;
      return "doubtful";
    }
    if (!base && first.hash !== this.began.hash) return "elsewhere";
    if (base && first.header.parent !== base.cursor.hash) return base.cursor;
    this.isDoubted = false;
    const parting = page.findIndex(({ hash }, place) => hash !== this.#open[place]?.cursor.hash);
    const [kept, next] = [parting < 0 ? page.length : parting, page[parting]];
    this.#confirm(kept);
    if (this.#base && next && !this.#isNext(next)) this.rewind(this.#base);
    return kept;
  }

  /** Goes back to a final fragment. */
  rewind(to: Mark) {
    [this.#at, this.#tip, this.#base, this.#open, this.isDoubted] = [to.cursor, to.header, to, [], false];
    if (compare(this.#unsettled, to.header) > 0) this.#unsettled = after(to.header);
    this.#slots = this.#slots.filter(({ slot }) => slot <= to.header.slot);
    this.#tell(to.cursor, { event: "rewind", length: endOf(to.header) });
  }

  #confirm(count: number) {
    const last = this.#open.splice(0, count).at(-1);
    if (!last) return;
    this.#base = last;
    this.#tell(last.cursor, { event: "final", length: endOf(last.header) });
  }

  /** Takes a fragment that is proved final. False unless it is one of those given. */
  finalize(position: Position, hash: string): boolean {
    if (compare(position, this.wanted.unfinal) < 0) return this.#base !== undefined;
    const count = this.#open.findLastIndex(({ cursor }) => cursor.hash === hash) + 1;
    this.#confirm(count);
    if (count === 0 && compare(position, this.#at) <= 0 && hash !== this.#at.hash) this.isDoubted = true;
    return count > 0;
  }

  /** Takes a fragment that is proved settled, with `length` entries up to its end. */
  settle({ slot, sequence }: Position, hash: string, length: number) {
    if (compare({ slot, sequence }, this.#unsettled) < 0 || !this.finalize({ slot, sequence }, hash)) return;
    this.#unsettled = after({ slot, sequence });
    this.#slots = this.#slots.filter((cursor) => cursor.slot >= slot);
    const [other] = this.#slots;
    if (other?.slot === slot) this.#tell({ ...other, sequence, hash }, { event: "settled", length });
  }

  #tell(cursor: Cursor, happening: Happening) {
    this.events.push({ ...happening, cursor: formatCursor(cursor) });
  }

  #give(step: number, happening: Happening, messages = this.#at.messages) {
    this.#at = { ...this.#at, step, messages };
    this.#tell(this.#at, happening);
  }

  /** Gives what comes before the next fragment's messages. */
  begin({ header, hash }: Fragment, raises: Block[]) {
    const [parent, { slot, sequence, time_ms: timeMs = 0, ledger_height: ledgerHeight = 0 }] = [this.#tip, header];
    if (parent) {
      let { due } = this.#at;
      if (ledgerHeight > (parent.ledger_height ?? 0)) {
        const block = raises.find(({ height }) => height === ledgerHeight);
        check(block, "the page lacks the ledger block of an opening");
        due = block.queue?.count ?? 0;
      }
      const opening = sequence === 0 && { step: Step.takeover, before: header.parent };
      [this.#at, this.#tip] = [{ ...this.#at, slot, sequence, hash, due, step: Step.start, ...opening }, undefined];
      if (opening && !parent.closing) this.#give(Step.takeover, { event: "slot_closed", slot: parent.slot });
    }
    if (this.#at.step === Step.takeover) this.#give(Step.start, { event: "slot", slot, timeMs, ledgerHeight });
  }

  /** The number of the next message, if it comes before the slot's entries. */
  get dueMessage(): number | undefined {
    return this.#at.messages < this.#at.due ? this.#at.messages : undefined;
  }

  /** Takes verified messages from `dueMessage` on. */
  giveMessages(messages: Message[]) {
    for (const message of messages.filter(({ number }) => number < this.#at.due))
      this.#give(Step.start, { event: "message", ...message }, message.number + 1);
  }

  /** Gives the rest of the fragment that has begun. */
  finish({ header, entries }: Fragment) {
    const { slot, time_ms: timeMs = 0, closing } = header;
    if (this.#at.step < Step.closing)
      this.#give(closing ? Step.closing : Step.last, { event: "fragment", slot, timeMs, entries });
    if (this.#at.step < Step.last) this.#give(Step.last, { event: "slot_closed", slot });
    this.#tip = header;
    this.#open.push({ header, cursor: this.#at });
    if (this.#slots.at(-1)?.slot !== slot && this.#slots.push(this.#at) > MAX_UNSETTLED_SLOTS) this.#slots.shift();
  }
}
