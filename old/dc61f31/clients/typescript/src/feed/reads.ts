/** What the feed asks of a node, and how each answer is verified. */

import { amount, bytes32, list, option, pair, raw, struct, u32, u64, type Value } from "../codec.js";
import { tagged } from "../crypto.js";
import { check } from "../errors.js";
import { type Block, Certificate, type Header, type Level, Page, SignedBlock } from "../formats.js";
import { levelOf } from "../fragment.js";
import type { Peer } from "../peer.js";
import type { Fragment } from "../verifier.js";
import { compare, type Position } from "./cursor.js";

export const FeedPage = struct({
  end: struct({ slot: u64, sequence: u32 }),
  checkpoint: option(Certificate),
  settled: option(SignedBlock),
  raises: list(SignedBlock),
  page: option(Page),
});
export type FeedPage = Value<typeof FeedPage>;

const Message = struct({ number: u64, sender: bytes32, amount, payload: raw });
export type Message = Value<typeof Message>;
const Messages = struct({ block: SignedBlock, before: bytes32, messages: list(Message) });

/** Asks for the fragments at and after `from`, and for a checkpoint or block between `unfinal` or `unsettled` and there. */
export interface Read {
  from: Position;
  unfinal: Position;
  unsettled: Position;
  level: Level;
}

/** All but `end`, where the node says that its log ends, is verified. */
export interface Answer {
  end: Position;
  checkpoint?: Header;
  settled?: Block;
  /** The blocks by which the openings among `fragments` raise the ledger height. */
  raises: Block[];
  /** That they leave nothing out shows only in the first one's parent. */
  fragments: Fragment[];
  level?: Level;
}

export function fetchPage(peer: Peer, { level, ...places }: Read, waitMs = 0): Promise<FeedPage> {
  const positions = Object.entries(places).map(([name, { slot, sequence }]) => [name, `${slot}.${sequence}`] as const);
  return peer.get("feed", { ...Object.fromEntries(positions), level, timeout_ms: waitMs }, FeedPage);
}

export async function verifyPage(peer: Peer, read: Read, sent: FeedPage): Promise<Answer> {
  const { end, checkpoint, settled, raises, page } = sent;
  if (checkpoint) await peer.verify((verifier) => verifier.checkpoint(checkpoint));
  const fragments = page ? await peer.verify((verifier) => verifier.fragments(page, read.level)) : [];
  check(compare(fragments[0]?.header ?? read.from, read.from) >= 0, "the page is not the one asked for");
  return {
    end,
    checkpoint: checkpoint?.header.header,
    settled: settled ? peer.verifier.block(settled) : undefined,
    raises: raises.map((block) => peer.verifier.block(block)),
    fragments,
    level: page ? levelOf(page.backing) : undefined,
  };
}

export async function readPage(peer: Peer, read: Read, waitMs = 0): Promise<Answer> {
  return verifyPage(peer, read, await fetchPage(peer, read, waitMs));
}

/** The message `number`, which the block at `height` or an earlier one has queued, and the rest of that block's. */
export async function readMessages(peer: Peer, number: number, height: number): Promise<Message[]> {
  const answer = await peer.call("tw_messages", { number, height }, option(Messages));
  const first = answer?.messages.findIndex((message) => message.number === number) ?? -1;
  check(answer && first >= 0, `the node withholds the ledger's message ${number}`);
  const { block, before, messages } = answer;
  const hash = messages.reduce((hash, message) => tagged("message", pair(bytes32, Message), [hash, message]), before);
  check(peer.verifier.block(block).queue?.hash === hash, "the block has queued other messages");
  return messages.slice(first);
}
