/** The name of one event of the feed. Callers see it as text, which is the same as in the Rust client. */

import { bytes32, u32, u64, type Value } from "../codec.js";
import { check } from "../errors.js";
import type { FragmentId, Header } from "../formats.js";
import { headerHash } from "../fragment.js";
import { merkleRoot } from "../merkle.js";

export type Position = Value<typeof FragmentId>["position"];

/** A fragment's events, in order: the end of a slot with no closing, the start with its messages, a closing's entries, the last. */
export const Step = { takeover: 0, start: 1, closing: 2, last: 3 } as const;

export interface Cursor extends Position {
  hash: string;
  step: number;
  /** How many messages have been given, and how many come before the slot's entries. */
  messages: number;
  due: number;
  /** The hash of the last fragment before the slot. */
  before: string;
}

/** A fragment, and its last event. */
export interface Mark {
  header: Header;
  cursor: Cursor;
}

export function compare(one: Position, other: Position): number {
  return one.slot - other.slot || one.sequence - other.sequence;
}

export function after({ slot, sequence }: Position): Position {
  return { slot, sequence: sequence + 1 };
}

export function markOf(header: Header, messages: number, before: string): Mark {
  const { slot, sequence } = header;
  return {
    header,
    cursor: { slot, sequence, hash: headerHash(header), step: Step.last, messages, due: messages, before },
  };
}

/** Slot 0, which stands before a chain's first event. */
export function startOf(chain: string): Mark {
  const empty = { first_index: 0, count: 0, entries_root: merkleRoot([]) };
  return markOf({ slot: 0, sequence: 0, ...empty, parent: chain, closing: true, opening: null }, 0, chain);
}

export function formatCursor({ slot, sequence, step, messages, due, hash, before }: Cursor): string {
  return [slot, sequence, step, messages, due, hash, before].join(".");
}

export function parseCursor(text: string): Cursor {
  const isWhole = /^\d+\.\d+\.[0-3]\.\d+\.\d+(\.[0-9a-f]{64}){2}$/.test(text);
  check(isWhole, "expected the whole `cursor` of an event of the feed");
  const [slot, sequence, step, messages, due, hash, before] = text.split(".");
  const count = (digits?: string) => u64.read(Number(digits));
  return {
    slot: count(slot),
    sequence: u32.read(Number(sequence)),
    step: count(step),
    messages: count(messages),
    due: count(due),
    hash: bytes32.read(hash),
    before: bytes32.read(before),
  };
}
