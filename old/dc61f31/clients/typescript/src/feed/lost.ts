/**
 * Where to go back to from a cursor whose fragment has lost while its reader was away. No node need have the lost branch,
 * so nothing shows where it left the log. But the cursor names the end of the block before its own.
 */

import { option } from "../codec.js";
import { check } from "../errors.js";
import { type Header, SignedBlock } from "../formats.js";
import { follows, headerHash } from "../fragment.js";
import type { Peer } from "../peer.js";
import type { Fragment } from "../verifier.js";
import { after, compare, type Cursor, type Mark, markOf, type Position, startOf } from "./cursor.js";
import { readPage } from "./reads.js";

/** A node slows a reader at its limit down if it may wait. A refusal would make the search begin again. */
const WAIT_MS = 15_000;

/** A feed cannot tell how far to rewind. */
export class LostCursorError extends Error {
  override name = "LostCursorError";
  constructor() {
    super("neither that cursor nor the block before it is on this chain's final log; resume after a final event");
  }
}

/** Proves that the final log has passed `lost` by, and gives the last fragment before its slot. */
export async function blockBefore(peer: Peer, lost: Cursor): Promise<Mark> {
  let last = await openingBefore(peer, lost.slot);
  let [end, before] = [last, last.parent];
  while (compare(last, lost) < 0) {
    for (const { header, hash } of await finalFragments(peer, after(last))) {
      check(follows(header, last) && hash !== lost.hash, "the node has left fragments out");
      last = header;
      if (header.slot < lost.slot) [end, before] = [header, header.sequence === 0 ? header.parent : before];
    }
  }
  if (headerHash(end) !== lost.before) throw new LostCursorError();
  if (!end.ledger_height) return markOf(end, 0, before);
  const block = await peer.call("tw_block", { height: end.ledger_height }, option(SignedBlock));
  check(block?.value.height === end.ledger_height, "the node withholds a block of the ledger");
  return markOf(end, peer.verifier.block(block).queue?.count ?? 0, before);
}

/** The first fragment of the last slot before `slot`, or of an earlier one if the node lies. */
async function openingBefore(peer: Peer, slot: number): Promise<Header> {
  let found = startOf(peer.verifier.chain).header;
  for (let [emptyFrom, stride] = [slot, 1]; found.slot + 1 < emptyFrom;) {
    const tried = Math.max(emptyFrom - stride, Math.floor((found.slot + emptyFrom) / 2));
    const [first] = await finalFragments(peer, { slot: tried, sequence: 0 });
    check(first?.header.sequence === 0, "the node has left fragments out");
    if (first.header.slot < slot) found = first.header;
    else [emptyFrom, stride] = [tried, 2 * stride];
  }
  return found;
}

async function finalFragments(peer: Peer, from: Position): Promise<Fragment[]> {
  const { fragments } = await readPage(peer, { from, unfinal: from, unsettled: from, level: "final" }, WAIT_MS);
  check(fragments.length > 0, "the node withholds final fragments");
  return fragments;
}
