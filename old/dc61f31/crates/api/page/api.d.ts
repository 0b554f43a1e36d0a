/** The parts of the API's answers that the page reads. */

export type Level = "signed" | "saved" | "final" | "settled";

export interface Lengths {
  saved: number;
  final: number;
  settled: number;
}

export type NodeEvent = { unix_ms: number } & (
  | { event: "handoff"; slot: number; leader: number; takeover: boolean; skipped: number; adopted: number }
  | { event: "gave_up" | "lost_turn"; slot: number; reason: string }
  | { event: "declining"; reason: string }
  | { event: "rewound"; index: number }
  | { event: "opened" | "recovered" | "sealed" | "rejected" | "rejoined" | "diverged" }
);

export interface Peer {
  name: string;
  zone: string;
  state: "up" | "declining" | "unfit" | "lost_disk" | "down" | "unheard";
  missing: boolean;
  silent_ms: number;
  round_trip_ms: number | null;
  loss: number | null;
}

export interface Rules {
  version: number;
  program: number;
  next_version: number | null;
  next_slot: number | null;
  ordered: { rules: number } | null;
  not_ready: string[];
  programs: { release: string | null; rules: number; nodes: string[] }[];
}

export interface Status extends Lengths {
  name: string;
  role: "gateway" | "follower";
  version: string;
  rules: Rules;
  chain: string;
  ready: boolean;
  slot: number;
  leader: string | null;
  lag: number;
  idle_ms: number;
  waiting_for: string | null;
  peers: Peer[];
  registration: { stake: number; standing: string; owner: string | null } | null;
  declines: string | null;
  lost_turn: { slot: number; reason: string; unix_ms: number } | null;
  offences: { offender: number; name: string }[];
  events: NodeEvent[];
}

export interface ReplicaStatus {
  name: string;
  role: "ledger";
  version: string;
  rules: Rules;
  ready: boolean;
  leader_name: string | null;
  term: number;
  height: number;
  settled: number;
  waiting_for: string | null;
}

export interface Duty {
  slot: number;
  leader: string;
  witnesses: string[];
}

interface SignedHeader {
  header: { slot: number; sequence: number; first_index: number; entries_root: string };
}
interface SignedBlock {
  value: { height: number; time_ms: number };
}

export interface Evidence {
  id: string;
  index: number;
  fragment: SignedHeader;
  backing:
    "none" | { certificate: { certificate: { kind: "receipt" | "checkpoint" } } } | { block: { block: SignedBlock } };
}

export interface Page {
  fragments: { fragment: SignedHeader; transactions: string[] }[];
}

export interface Judgement {
  fate: "pending" | "settled" | "lost" | "claimable" | "claimed" | "paid";
  closes_height?: number | null;
  amount?: number;
}

export interface Slashing {
  gateway: number;
  name: string;
  offence: string;
  height: number;
  stake: number;
  burnt: number;
  pool: number;
  paid: number;
  saved_claims: number;
  signed_claims: number;
  closed: boolean;
}

export interface Charge {
  slot: number;
  witnesses: { gateway: number; paid: number }[];
  paid: number;
  claims: number;
}

export interface Ledger {
  block: SignedBlock;
  answer: {
    items: {
      totals?: { stakes: number; pools: number; burnt: number };
      gateway?: { member: { id: number; name: string }; standing: string };
      slashing?: Slashing;
      charge?: Charge;
      claim?: { id: string; paid: number | null };
    }[];
  };
}

export interface Progress {
  outcome: "ordered" | "pending" | "never_ordered" | "unknown";
  promise?: Evidence;
  stages: { stage: "received" | Level; unix_us: number }[];
}

export interface Results {
  tw_status: Status | ReplicaStatus;
  tw_schedule: Duty[];
  tw_ledger: Ledger;
  tw_read: Page | null;
  tw_outcome: Progress;
  tw_promise: Evidence | null;
  tw_fate: Judgement;
  tw_claim: boolean;
}
