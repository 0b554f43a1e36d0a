/** Proofs about the base ledger's state, and the fate of a promise that follows from them. */

import { bytes32, struct, u64 } from "./codec.js";
import { tagged } from "./crypto.js";
import { check } from "./errors.js";
import {
  type Block,
  type Evidence,
  Item,
  type ItemKey,
  type Judgement,
  type Query,
  type StateAnswer,
} from "./formats.js";
import { certificateOf } from "./fragment.js";
import { rootOfRun } from "./merkle.js";
import type { Verifier } from "./verifier.js";

const MAX_ITEMS = 4096;
const State = struct({ count: u64, root: bytes32 });
const SLASHINGS: Query = { first: { slashing: 0 }, last: { slashing: 0xffff_ffff } };

export type Fate =
  | { fate: "pending" | "settled" | "lost" }
  | { fate: "claimable" | "claimed"; gateway: number; closesHeight: number | null }
  | { fate: "paid"; gateway: number; amount: bigint };

function keyOf(item: Item): ItemKey {
  if ("totals" in item) return "totals";
  if ("gateway" in item) return { gateway: item.gateway.member.id };
  if ("slashing" in item) return { slashing: item.slashing.gateway };
  if ("account" in item) return { account: item.account.key };
  return { claim: [item.claim.id, item.claim.slot] };
}

/** Text that sorts as the keys do. */
function rank(key: ItemKey): string {
  const digits = (number: number) => String(number).padStart(16, "0");
  if (key === "totals") return "0";
  if ("gateway" in key) return `1${digits(key.gateway)}`;
  if ("slashing" in key) return `2${digits(key.slashing)}`;
  if ("account" in key) return `3${key.account}`;
  return `4${key.claim[0]}${digits(key.claim[1])}`;
}

/** The items that `query` asks for, as of a verified block. `more` is where to ask again if they did not all fit. */
export function verifyAnswer(block: Block, query: Query, answer: StateAnswer): { items: Item[]; more?: ItemKey } {
  const { height, count, offset, items, path } = answer;
  const root = rootOfRun(
    count,
    offset,
    items.map((item) => tagged("item", Item, item)),
    path,
  );
  check(
    height === block.height && tagged("state", State, { count, root }) === block.state_root,
    "the answer is not the block's",
  );
  const keys = items.map(keyOf);
  const [lowest, highest, first, last] = [keys[0], keys.at(-1), rank(query.first), rank(query.last)];
  check(lowest && highest && (offset === 0 || rank(lowest) <= first), "the answer starts too late");
  const complete = rank(highest) >= last || offset + items.length === count;
  check(complete || (items.length === MAX_ITEMS && rank(highest) > first), "the answer ends too early");
  const asked = items.filter((item) => first <= rank(keyOf(item)) && rank(keyOf(item)) <= last);
  return complete ? { items: asked } : { items: asked, more: highest };
}

export function deriveFate(verifier: Verifier, promise: Evidence, judgement: Judgement): Fate {
  const [block, { winner }, { slot }] = [verifier.block(judgement.block), judgement, promise.fragment.header];
  const key: ItemKey = { claim: [promise.id, slot] };
  const [record] = verifyAnswer(block, { first: key, last: key }, judgement.claim).items;
  const slashings = verifyAnswer(block, SLASHINGS, judgement.slashings).items.flatMap((item) =>
    "slashing" in item ? item.slashing : [],
  );
  check(winner !== null || block.settled <= promise.index, "the settled entry is missing");
  check(
    !winner || (winner.index === promise.index && verifier.promise(winner) === "settled"),
    "the winner is not that settled entry",
  );

  if (record && "claim" in record) {
    const { gateway, paid } = record.claim;
    const closesHeight = slashings.find((slashing) => slashing.gateway === gateway)?.closes_height ?? null;
    return paid === null ? { fate: "claimed", gateway, closesHeight } : { fate: "paid", gateway, amount: paid };
  }
  if (winner?.id === promise.id) return { fate: "settled" };
  if (!winner && block.tip.position.slot <= slot) return { fate: "pending" };
  const signers = certificateOf(promise.backing)?.signatures.map(([signer]) => signer) ?? [];
  const [open] = [verifier.duty(slot).leader.id, ...signers].flatMap((liable) =>
    slashings.filter(({ gateway, closed }) => gateway === liable && !closed),
  );
  return open ? { fate: "claimable", gateway: open.gateway, closesHeight: open.closes_height } : { fate: "lost" };
}
