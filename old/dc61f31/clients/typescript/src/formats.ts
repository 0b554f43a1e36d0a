/** The structures of docs/reference/formats.md. Hashes, keys and signatures are lower-case hex. */

import { concatBytes } from "@noble/hashes/utils.js";

import {
  amount,
  bool,
  bytes32,
  bytes64,
  defaulted,
  extended,
  hex,
  list,
  marked,
  option,
  pair,
  raw,
  struct,
  text,
  u32,
  u64,
  variants,
} from "./codec.js";
import type { Codec, Value } from "./codec.js";
import { check } from "./errors.js";
import { splitTransactions } from "./transaction.js";

export const Level = variants({ signed: null, saved: null, final: null, settled: null });
export type Level = Value<typeof Level>;

const Member = struct({ id: u32, name: text, key: bytes32, zone: text, address: text, api: text });
export type Member = Value<typeof Member>;

export const Genesis = struct({
  version: u32,
  name: text,
  time_ms: u64,
  block_ms: u64,
  epoch_slots: u64,
  lookahead_slots: u64,
  grace_ms: defaulted(u64, 0),
  claim_blocks: u64,
  stake: amount,
  ledger: list(struct({ name: text, key: bytes32, address: text })),
  gateways: list(Member),
  balances: list(pair(bytes32, amount)),
});
export type Genesis = Value<typeof Genesis>;

const Signatures = list(pair(u32, bytes64));
export type Signatures = Value<typeof Signatures>;

const Terms = struct({ rules: u32, stake: u64, lookahead_slots: u64, claim_blocks: u64, extension: hex });

export const Epoch = marked(
  { number: u64, first_slot: u64, end_slot: u64, seed: bytes32, members: list(Member) },
  { terms: Terms },
);
export type Epoch = Value<typeof Epoch>;
export const SignedEpoch = struct({ value: Epoch, signatures: Signatures });
export type SignedEpoch = Value<typeof SignedEpoch>;

const place = { slot: u64, sequence: u32, first_index: u64, count: u32, parent: bytes32, entries_root: bytes32 };
const [Place, OpeningHash] = [struct(place), option(bytes32)];

export const Header = extended(
  { ...place, closing: bool, opening: OpeningHash },
  { time_ms: u64, ledger_height: u64 },
  (header, out) => {
    const stamp = [header.time_ms ?? 0, header.ledger_height ?? 0];
    const isStamped = stamp.some((number) => number > 0);
    Place.write(header, out);
    out.push((header.closing ? 1 : 0) + (isStamped ? 2 : 0));
    OpeningHash.write(header.opening, out);
    if (isStamped) for (const number of stamp) u64.write(number, out);
  },
  (input) => {
    const [start, flags] = [Place.take(input), input.integer(1)];
    const header = { ...start, closing: flags % 2 === 1, opening: OpeningHash.take(input) };
    const [time_ms, ledger_height] = flags >= 2 ? [u64.take(input), u64.take(input)] : [0, 0];
    check(flags < 2 || (flags < 4 && time_ms + ledger_height > 0), "a header's flags are wrong");
    return { ...header, ...(time_ms > 0 && { time_ms }), ...(ledger_height > 0 && { ledger_height }) };
  },
);
export type Header = Value<typeof Header>;
export const SignedHeader = struct({ header: Header, signature: bytes64 });
export type SignedHeader = Value<typeof SignedHeader>;
export const FragmentId = struct({ position: struct({ slot: u64, sequence: u32 }), hash: bytes32 });

export const Certificate = struct({
  kind: variants({ receipt: null, checkpoint: null }),
  header: SignedHeader,
  signatures: Signatures,
});
export type Certificate = Value<typeof Certificate>;

export const Block = marked(
  {
    height: u64,
    time_ms: u64,
    parent: bytes32,
    tip: FragmentId,
    settled: u64,
    fragment_count: u32,
    fragments_root: bytes32,
    state_root: bytes32,
  },
  { queue: struct({ count: u64, hash: bytes32 }) },
);
export type Block = Value<typeof Block>;
export const SignedBlock = struct({ value: Block, signatures: Signatures });
export type SignedBlock = Value<typeof SignedBlock>;

export const Backing = variants({
  none: null,
  certificate: struct({ links: list(Header), certificate: Certificate }),
  block: struct({ block: SignedBlock, offset: u32, path: list(bytes32) }),
});
export type Backing = Value<typeof Backing>;

/** What the API calls a promise. */
export const Evidence = struct({
  id: bytes32,
  index: u64,
  fragment: SignedHeader,
  path: list(bytes32),
  backing: Backing,
});
export type Evidence = Value<typeof Evidence>;

/** The evidence in an answer to `tw_outcome`. The node's own verdict is left out. */
export const Progress = struct({ promise: option(Evidence), checkpoint: Certificate }, "ignore");

const StageTime = struct({
  stage: variants({ received: null, signed: null, saved: null, final: null, settled: null }),
  unix_us: u64,
});
export type StageTime = Value<typeof StageTime>;

/** The times in an answer to `tw_outcome`. */
export const Stages = struct({ stages: list(StageTime) }, "ignore");

/** A list in JSON, and one string of bytes in Borsh. */
const Transactions: Codec<Uint8Array[]> = {
  ...list(raw),
  write: (all, out) => raw.write(concatBytes(...all), out),
  take: (input) => splitTransactions(raw.take(input)),
};

export const Page = struct({
  fragments: list(struct({ fragment: SignedHeader, transactions: Transactions })),
  backing: Backing,
});
export type Page = Value<typeof Page>;

export const Item = variants({
  totals: struct({ supply: amount, balances: amount, stakes: amount, pools: amount, burnt: amount }),
  gateway: struct({
    member: Member,
    stake: amount,
    standing: variants({ active: null, leaving: null, absent: null, slashed: null }),
    first_slot: option(u64),
    end_slot: u64,
    unlock_height: option(u64),
    seen: bool,
    quiet_slots: u64,
    missed_turns: u32,
  }),
  slashing: struct({
    gateway: u32,
    name: text,
    offence: text,
    proof: bytes32,
    height: u64,
    slot: u64,
    reporter: bytes32,
    stake: amount,
    reward: amount,
    burnt: amount,
    pool: amount,
    paid: amount,
    saved_claims: u64,
    signed_claims: u64,
    closes_height: option(u64),
    closed: bool,
  }),
  account: struct({ key: bytes32, balance: amount, nonce: amount, last_order: bytes32 }),
  claim: struct({ id: bytes32, slot: u64, sender: bytes32, saved: bool, gateway: u32, paid: option(amount) }),
  charge: struct({
    slot: u64,
    proof: bytes32,
    height: u64,
    reported_slot: u64,
    witnesses: list(struct({ gateway: u32, paid: amount })),
    pool: amount,
    paid: amount,
    claims: u64,
    rate: amount,
    closes_height: option(u64),
    closed: bool,
  }),
});
export type Item = Value<typeof Item>;

const ItemKey = variants({
  totals: null,
  gateway: u32,
  slashing: u32,
  account: bytes32,
  claim: pair(bytes32, u64),
  charge: u64,
});
export type ItemKey = Value<typeof ItemKey>;
export const Query = struct({ first: ItemKey, last: ItemKey });
export type Query = Value<typeof Query>;

const StateAnswer = struct({ height: u64, count: u64, offset: u64, items: list(Item), path: list(bytes32) });
export type StateAnswer = Value<typeof StateAnswer>;
export const LedgerAnswer = struct({ block: SignedBlock, answer: StateAnswer });
export type LedgerAnswer = Value<typeof LedgerAnswer>;

/** The evidence in an answer to `tw_fate`. The node's own verdict is left out. */
export const Judgement = struct(
  {
    block: SignedBlock,
    winner: option(Evidence),
    slashings: StateAnswer,
    claim: StateAnswer,
    horizon: option(SignedBlock),
  },
  "ignore",
);
export type Judgement = Value<typeof Judgement>;

const lengths = { saved: u64, final: u64, settled: u64 };
export const Lengths = struct(lengths, "ignore");

export const Status = struct(
  {
    name: text,
    role: defaulted(text, "gateway"),
    chain: bytes32,
    ready: bool,
    slot: u64,
    clock_slot: u64,
    leader: option(text),
    witnesses: list(text),
    ...lengths,
    lag: defaulted(u64, 0),
    idle_ms: defaulted(u64, 0),
    margin: option(struct({ up: u64, quorum: u64, apart: defaulted(list(u64), []), from_slot: option(u64) }, "ignore")),
  },
  "ignore",
);
export type Status = Value<typeof Status>;
