import { bytes32, struct, u32 } from "./codec.js";
import { tagged } from "./crypto.js";
import { check, UnknownRulesError } from "./errors.js";
import type { Epoch, Genesis, Member } from "./formats.js";

export const SLOT_MS = 2000;
/** The highest version of the rules that this library knows. */
export const LATEST_RULES = 6;
/** How many witnesses a slot has, and how many of their receipts save a fragment. */
const RULES = { small: { seats: 7, receipts: 5 }, large: { seats: 10, receipts: 7 } };
const Ticket = struct({ seed: bytes32, turn: u32, id: u32 });

export interface Duty {
  leader: Member;
  witnesses: Member[];
  /** How many of their receipts save a fragment. */
  receipts: number;
}

export function slotAt(genesis: Genesis, unixMs: number): number {
  return Math.max(0, Math.floor((unixMs - genesis.time_ms) / SLOT_MS));
}

export function firstEpoch(genesis: Genesis, chain: string): Epoch {
  const end_slot = genesis.lookahead_slots + genesis.epoch_slots;
  return { number: 0, first_slot: 0, end_slot, seed: chain, members: genesis.gateways };
}

/** The version of the rules that `slot` of `epoch` runs under. Throws if this library lacks them. */
export function rulesOf(genesis: Genesis, epoch: Epoch, slot: number): number {
  const version = epoch.terms?.rules ?? genesis.version;
  if (version > LATEST_RULES) throw new UnknownRulesError(slot, version);
  return version;
}

export function checkEpoch({ first_slot, end_slot, members, terms }: Epoch) {
  check(!terms || terms.rules >= 5, "the epoch names rules that name no terms");
  check(first_slot < end_slot, "the epoch has no slots");
  check(members.length >= 8 && members.length <= 256, "an epoch has 8 to 256 gateways");
  check(isAscending(members.map((member) => member.id)), "the gateways' ids are not ascending");
  check(new Set(members.map((member) => member.key)).size === members.length, "two gateways share a key");
}

export function isAscending(numbers: readonly number[]): boolean {
  return numbers.every((number, place) => number > (numbers[place - 1] ?? -1));
}

export function quorum(epoch: Epoch): number {
  return Math.ceil((epoch.members.length + 4) / 2);
}

function drawn({ seed, members }: Epoch, tag: string, turn: number): Member[] {
  return members
    .map((member) => ({ member, ticket: tagged(tag, Ticket, { seed, turn, id: member.id }) }))
    .sort((a, b) => (a.ticket < b.ticket ? -1 : 1))
    .map(({ member }) => member);
}

/** The most witnesses that a zone may have after one pass through the drawn order. */
type Pass = (zone: string) => number;

function evenPasses(seats: number): Pass[] {
  return Array.from({ length: seats - 1 }, (_, step) => () => step + 2);
}

/** Gives each zone its share of the seats, and then the rest up to its cap. */
function weightedPasses(order: Member[], quorum: number, seats: number, spare: number): Pass[] {
  const total = order.length;
  const zones = [...new Set(order.map(({ zone }) => zone))].map((name) => {
    const size = order.filter(({ zone }) => zone === name).length;
    return { name, size, offer: size * (total + seats), cap: total - size >= quorum ? spare : seats };
  });
  const heldBack = () => zones.filter(({ offer, cap }) => cap < seats && offer > 2 * total * cap);
  const supply = () => zones.reduce((sum, { offer, cap }) => sum + Math.min(offer, 2 * total * cap), 0);
  while (supply() < 2 * total * seats) {
    const [, ...others] = heldBack();
    others.reduce((lowest, zone) => (zone.cap < lowest.cap ? zone : lowest)).cap++;
  }
  const due = new Map(zones.map(({ name, size, cap }) => [name, Math.min(cap, Math.floor((seats * size) / total))]));
  const caps = new Map(zones.map(({ name, cap }) => [name, cap]));
  return [due, caps].map((limits) => (zone) => limits.get(zone) ?? 0);
}

export function drawDuty(genesis: Genesis, epoch: Epoch, slot: number): Duty {
  const [version, size] = [rulesOf(genesis, epoch, slot), epoch.members.length];
  const { seats, receipts } = version >= 3 && size > RULES.large.seats ? RULES.large : RULES.small;
  const [rounds, spacing] = version === 1 ? [1, 0] : [16, Math.min(4, Math.floor((size - seats - 1) / 4))];
  const turn = (slot - epoch.first_slot) % (rounds * size);
  const leaders = drawn(epoch, "leaders", 0);
  const leader = leaders[turn % size];
  check(leader, "the slot is before its epoch");
  const near = Array.from({ length: 2 * spacing + 1 }, (_, step) => leaders[(turn + size - spacing + step) % size]);
  const candidates = drawn(epoch, "witnesses", turn).sort(
    (a, b) => Number(near.includes(a)) - Number(near.includes(b)),
  );
  const witnesses: Member[] = [];
  const passes = version < 4 ? evenPasses(seats) : weightedPasses(candidates, quorum(epoch), seats, seats - receipts);
  for (const cap of passes) {
    for (const member of candidates) {
      const free = witnesses.length < seats && member !== leader && !witnesses.includes(member);
      if (free && witnesses.filter(({ zone }) => zone === member.zone).length < cap(member.zone)) {
        witnesses.push(member);
      }
    }
  }
  return { leader, witnesses, receipts };
}
