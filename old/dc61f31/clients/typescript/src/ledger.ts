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
import { rulesOf, SLOT_MS } from "./schedule.js";
import type { Verifier } from "./verifier.js";

const MAX_ITEMS = 4096;
const State = struct({ count: u64, root: bytes32 });
const PENALTIES: Query = { first: { slashing: 0 }, last: { charge: Number.MAX_SAFE_INTEGER } };
const DAY_MS = 86_400_000;
const HOUR_SLOTS = 1800;
/** A pool's places for the claims of each kind that holders bring, and the first rules whose fates tell of them. */
const MAX_CLAIMS = 250_000;
const FULL_POOL_RULES = 5;

export type Fate =
  | { fate: "pending" | "settled" | "lost" }
  | { fate: "claimable" | "claimed"; gateway: number; closesHeight: number | null }
  | { fate: "paid"; gateway: number; amount: bigint };

function keyOf(item: Item): ItemKey {
  if ("totals" in item) return "totals";
  if ("gateway" in item) return { gateway: item.gateway.member.id };
  if ("slashing" in item) return { slashing: item.slashing.gateway };
  if ("charge" in item) return { charge: item.charge.slot };
  if ("account" in item) return { account: item.account.key };
  return { claim: [item.claim.id, item.claim.slot] };
}

/** Text that sorts as the keys do. */
function rank(key: ItemKey): string {
  const digits = (number: number) => String(number).padStart(16, "0");
  if (key === "totals") return "0";
  if ("gateway" in key) return `1${digits(key.gateway)}`;
  if ("slashing" in key) return `2${digits(key.slashing)}`;
  if ("charge" in key) return `3${digits(key.charge)}`;
  if ("account" in key) return `4${key.account}`;
  return `5${key.claim[0]}${digits(key.claim[1])}`;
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
  return complete ? { items: asked } : { items: asked.slice(0, -1), more: highest };
}

/** A gateway whose stake takes claims now. Of several, the one with the lowest `order` gets the claim. */
interface Payer {
  gateway: number;
  closesHeight: number | null;
  order: number;
  claims: Record<"saved" | "signed", number>;
}

/** How `gateway` pays for a promise of `slot`: through its slashing or, if it has none, through the slot's charge. */
function openPayer(penalties: Item[], gateway: number, slot: number, blockMs: number): Payer | undefined {
  const slashings = penalties.flatMap((item) => ("slashing" in item ? item.slashing : []));
  const charges = penalties.flatMap((item) => ("charge" in item ? item.charge : []));
  const slashing = slashings.find((slashing) => slashing.gateway === gateway);
  const charge = charges.find(
    (charge) => charge.slot === slot && charge.witnesses.some((share) => share.gateway === gateway),
  );
  const source = slashing ?? charge;
  if (!source || (source.closed && source.pool === 0n)) return undefined;
  const lateBlocks = source.closed ? Math.ceil(DAY_MS / blockMs) : 0;
  return {
    gateway,
    closesHeight: source.closes_height === null ? null : source.closes_height + lateBlocks,
    order: (source.closed ? 2 : 0) + (slashing ? 0 : 1),
    claims:
      "claims" in source
        ? { saved: source.claims, signed: source.claims }
        : { saved: source.saved_claims, signed: source.signed_claims },
  };
}

/** Whether the ledger refuses claims about `slot` as of the judgement's block, which has been verified. */
function isTooOld(verifier: Verifier, slot: number, { block: { value: block }, horizon }: Judgement): boolean {
  const { block_ms: blockMs, claim_blocks: claimBlocks } = verifier.genesis;
  const keptSlots = HOUR_SLOTS + Math.ceil((10 * claimBlocks * blockMs) / SLOT_MS);
  const day = Math.ceil(DAY_MS / blockMs);
  const [height, margin] =
    rulesOf(verifier.genesis, verifier.epoch(slot), slot) >= 3
      ? [(Math.floor(block.height / day) - 1) * day, HOUR_SLOTS]
      : [block.height - Math.min(Math.ceil(4_200_000 / blockMs), 3600), 0];
  if (height <= 0 || verifier.epoch(slot).end_slot > block.tip.position.slot - keptSlots) return false;
  check(horizon?.value.height === height, "nothing shows whether the promise is too old to claim");
  return slot < verifier.block(horizon).tip.position.slot - margin;
}

export function deriveFate(verifier: Verifier, promise: Evidence, judgement: Judgement): Fate {
  const [block, { winner }, { slot }] = [verifier.block(judgement.block), judgement, promise.fragment.header];
  const key: ItemKey = { claim: [promise.id, slot] };
  const [record] = verifyAnswer(block, { first: key, last: key }, judgement.claim).items;
  const penalties = verifyAnswer(block, PENALTIES, judgement.slashings).items;
  const payer = (gateway: number) => openPayer(penalties, gateway, slot, verifier.genesis.block_ms);
  check(winner !== null || block.settled <= promise.index, "the settled entry is missing");
  check(
    !winner || (winner.index === promise.index && verifier.promise(winner) === "settled"),
    "the winner is not that settled entry",
  );

  if (winner?.id === promise.id) return { fate: "settled" };
  if (!winner && block.tip.position.slot <= slot) return { fate: "pending" };
  const signers = certificateOf(promise.backing)?.signatures.map(([signer]) => signer) ?? [];
  const [first] = [verifier.duty(slot).leader.id, ...signers]
    .flatMap((liable) => payer(liable) ?? [])
    .sort((a, b) => a.order - b.order);
  const isFull = ({ claims }: Payer) =>
    claims[promise.backing === "none" ? "signed" : "saved"] >= MAX_CLAIMS &&
    rulesOf(verifier.genesis, verifier.epoch(slot), slot) >= FULL_POOL_RULES;
  const open = first && !isTooOld(verifier, slot, judgement) && !isFull(first) ? first : undefined;
  // Anyone may have claimed for a saved promise as merely signed, and a stake that is open still owes the rest.
  if (record && "claim" in record && (record.claim.saved || promise.backing === "none" || !open)) {
    const { gateway, paid } = record.claim;
    const closesHeight = payer(gateway)?.closesHeight ?? null;
    return paid === null ? { fate: "claimed", gateway, closesHeight } : { fate: "paid", gateway, amount: paid };
  }
  return open ? { fate: "claimable", gateway: open.gateway, closesHeight: open.closesHeight } : { fate: "lost" };
}
