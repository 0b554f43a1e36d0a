import { bytes32, struct, u32 } from "./codec.js";
import { tagged } from "./crypto.js";
import { check, UnknownRulesError } from "./errors.js";
import type { Epoch, Genesis, Member } from "./formats.js";

export const SLOT_MS = 2000;
/** The highest version of the rules that this library knows. */
export const LATEST_RULES = 8;
/** The first version in which a gateway can name its provider, and small zones keep to their share. */
const PROVIDER_RULES = 7;
/** The first that seats ten witnesses by the losses that the chain should bear. */
const LOSS_RULES = 8;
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

type Rule = (typeof RULES)[keyof typeof RULES];

/** A zone or a provider: gateways that may fail together. */
interface Domain {
  members: Member[];
  cap: number;
}

/** Divides the members by name, and caps each part at the seats that a slot can spare, and at the `most` for its size. */
function capped(
  epoch: Epoch,
  order: Member[],
  { seats, receipts }: Rule,
  nameOf: (member: Member) => string | undefined,
  most: (size: number) => number,
): Domain[] {
  const total = order.length;
  const domains = [...new Set(order.map(nameOf))].map((name) => {
    const members = order.filter((member) => nameOf(member) === name);
    const isCapped = name !== undefined && total - members.length >= quorum(epoch);
    const cap = isCapped ? Math.min(seats - receipts, most(members.length)) : seats;
    return { members, cap, offer: members.length * (total + seats) };
  });
  const heldBack = () => domains.filter(({ offer, cap }) => cap < seats && offer > 2 * total * cap);
  const supply = () => domains.reduce((sum, { offer, cap }) => sum + Math.min(offer, 2 * total * cap), 0);
  while (supply() < 2 * total * seats) {
    const [, ...others] = heldBack();
    others.reduce((lowest, domain) => (domain.cap < lowest.cap ? domain : lowest)).cap++;
  }
  return domains;
}

const wholeZone = ({ zone }: Member) => zone.split(/[@/]/)[0];
const provider = ({ zone }: Member) => /@(.*)/s.exec(zone)?.[1];

/** One walk through the order, with the most seats of a loss that includes the leader, of any other zone or provider, of any other pair, and of a provider above 30%. */
const STRICT = { keepsToShare: false, withLeader: 3, withoutLeader: 3, pair: 3, largeProvider: 3, stopsHalfway: true };
const BY_SHARE = [{ ...STRICT, keepsToShare: true }, STRICT];
const YIELDING = [
  STRICT,
  { ...STRICT, withLeader: 4, largeProvider: 4 },
  { ...STRICT, withLeader: 4, largeProvider: 10 },
  { ...STRICT, withLeader: 4, pair: 4, largeProvider: 10 },
  { ...STRICT, withLeader: 4, withoutLeader: 4, pair: 4, largeProvider: 10, stopsHalfway: false },
];

/** Seats ten witnesses so that no zone, small provider or two small zones have over four, and if possible three. */
function seatByLosses(epoch: Epoch, order: Member[], leader: Member): Member[] | undefined {
  const [total, { seats }] = [order.length, RULES.large];
  const parts = (nameOf: (member: Member) => string | undefined) => {
    const byName = new Map<string | undefined, Set<Member>>();
    for (const member of order) byName.set(nameOf(member), (byName.get(nameOf(member)) ?? new Set()).add(member));
    byName.delete(undefined);
    return (member: Member) => byName.get(nameOf(member)) ?? new Set<Member>();
  };
  const [zoneOf, providerOf] = [parts(wholeZone), parts(provider)];
  const isSmall = (size: number) => 10 * size <= 3 * total;
  const isBearable = ({ size }: Set<Member>) => total - size >= quorum(epoch);
  const others = order.filter((member) => member !== leader);
  for (let attempt = 0; attempt <= seats; attempt++) {
    const witnesses: Member[] = [];
    const seated = (...loss: Set<Member>[]) => witnesses.filter((one) => loss.some((part) => part.has(one))).length;
    for (const { keepsToShare, withLeader, withoutLeader, pair, largeProvider, stopsHalfway } of attempt
      ? YIELDING
      : BY_SHARE) {
      const isFull = (...loss: Set<Member>[]) =>
        seated(...loss) >=
        (loss.some((part) => part.has(leader)) ? withLeader : loss.length > 1 ? pair : withoutLeader);
      for (const member of others.slice(0, stopsHalfway ? Math.floor((total + seats) / 2) : total)) {
        const [zone, host] = [zoneOf(member), providerOf(member)];
        const isSmallPair = (other: Set<Member>) => other !== zone && isSmall(zone.size + other.size);
        const isRefused =
          witnesses.includes(member) ||
          (keepsToShare && seated(zone) >= Math.floor((seats * zone.size) / total)) ||
          (isBearable(zone) && isFull(zone)) ||
          (isBearable(host) && (isSmall(host.size) ? isFull(host) : seated(host) >= largeProvider)) ||
          witnesses.map(zoneOf).some((other) => isSmallPair(other) && isFull(zone, other));
        if (!isRefused && witnesses.push(member) === seats) return witnesses;
      }
    }
    if (attempt) others.push(...others.splice(0, 1));
  }
  return undefined;
}

/** Seats witnesses in the drawn `order`, in passes that each allow a zone or a provider more of them. */
function seatByCaps(version: number, epoch: Epoch, rule: Rule, order: Member[], leader: Member): Member[] {
  const [{ seats }, hasProviders] = [rule, version >= PROVIDER_RULES];
  const share = (size: number) => (seats * size) / order.length;
  const zoneOf = (member: Member) => (hasProviders ? wholeZone(member) : member.zone);
  const providerOf = (member: Member) => (hasProviders ? provider(member) : undefined);
  const zones = capped(epoch, order, rule, zoneOf, (size) => (hasProviders ? Math.ceil(share(size)) : seats));
  const providers = capped(epoch, order, rule, providerOf, () => seats);

  const witnesses: Member[] = [];
  const seated = ({ members }: Domain) => witnesses.filter((witness) => members.includes(witness)).length;
  const hasRoom = (member: Member, domains: Domain[], allows: (domain: Domain) => number) =>
    domains.some((domain) => domain.members.includes(member) && seated(domain) < allows(domain));
  const pass = (zoneAllows: (zone: Domain) => number, beyondProvidersCap: number) => {
    let end = order.length;
    for (const [place, member] of order.entries()) {
      if (place >= end || witnesses.length === seats) break;
      if (member === leader || witnesses.includes(member) || !hasRoom(member, zones, zoneAllows)) continue;
      if (hasRoom(member, providers, ({ cap }) => cap + beyondProvidersCap)) witnesses.push(member);
      else end = Math.floor((order.length + seats) / 2);
    }
  };
  if (version < 4) {
    for (let cap = 2; cap <= seats; cap++) pass(() => cap, 0);
  } else {
    pass(({ members, cap }) => Math.min(cap, Math.floor(share(members.length))), 0);
    for (const beyond of [0, 1, seats]) pass(({ cap }) => cap, beyond);
  }
  return witnesses;
}

export function drawDuty(genesis: Genesis, epoch: Epoch, slot: number): Duty {
  const [version, size] = [rulesOf(genesis, epoch, slot), epoch.members.length];
  const rule = version >= 3 && size > RULES.large.seats ? RULES.large : RULES.small;
  const [rounds, spacing] = version === 1 ? [1, 0] : [16, Math.min(4, Math.floor((size - rule.seats - 1) / 4))];
  const turn = (slot - epoch.first_slot) % (rounds * size);
  const leaders = drawn(epoch, "leaders", 0);
  const leader = leaders[turn % size];
  check(leader, "the slot is before its epoch");
  const near = Array.from({ length: 2 * spacing + 1 }, (_, step) => leaders[(turn + size - spacing + step) % size]);
  const candidates = drawn(epoch, "witnesses", turn).sort(
    (a, b) => Number(near.includes(a)) - Number(near.includes(b)),
  );
  const byLosses = version >= LOSS_RULES && rule === RULES.large ? seatByLosses(epoch, candidates, leader) : undefined;
  const witnesses = byLosses ?? seatByCaps(version, epoch, rule, candidates, leader);
  return { leader, witnesses, receipts: rule.receipts };
}
