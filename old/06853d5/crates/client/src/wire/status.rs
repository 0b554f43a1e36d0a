//! What a node says about itself and the schedule. None of it is signed.

use serde::{Deserialize, Serialize};
use tidewater_rules::{GatewayId, Hash, Level, PublicKey, Slot};

/// How many entries a node holds at each level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lengths {
    pub saved: u64,
    #[serde(rename = "final")]
    pub finalized: u64,
    pub settled: u64,
}

impl Lengths {
    pub fn at(&self, level: Level) -> u64 {
        match level {
            Level::Signed | Level::Saved => self.saved,
            Level::Final => self.finalized,
            Level::Settled => self.settled,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    /// `gateway` or `follower`.
    pub role: String,
    pub key: PublicKey,
    pub version: String,
    pub chain: Hash,
    /// Caught up and, if a gateway, taking transactions.
    pub ready: bool,
    /// The slot now extending the log, with the names of its leader and witnesses.
    pub slot: Slot,
    pub leader: Option<String>,
    pub witnesses: Vec<String>,
    /// The slot by the node's clock. After a failed leader the chain runs ahead of it.
    pub clock_slot: Slot,
    /// One past the last slot that the node has a schedule for.
    pub schedule_end: Slot,
    #[serde(flatten)]
    pub lengths: Lengths,
    /// The oldest entry on the node's own disk.
    pub first_index: u64,
    /// Saved entries that the node has heard of and does not hold yet.
    pub lag: u64,
    /// How long ago the log last grew.
    pub idle_ms: u64,
    pub next_duty: Option<NextDuty>,
    /// Submissions that are not saved yet.
    pub pending: u64,
    pub gateways_alive: u64,
    /// What the takeover that this node leads is waiting for.
    pub waiting_for: Option<String>,
    /// The node is stopping, and has no duty and no transaction left.
    pub safe_to_stop: bool,
    /// The gateways against which the node has held a proof since it started.
    pub offences: Vec<KnownOffence>,
    /// Oldest first. Each has `event`, `unix_ms` and fields of its own.
    pub events: Vec<serde_json::Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextDuty {
    pub slot: Slot,
    /// `leader` or `witness`.
    pub role: String,
    /// Zero if the slot is running.
    pub in_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownOffence {
    pub offender: GatewayId,
    pub name: String,
    /// When the node first held the proof.
    pub unix_us: u64,
}

/// One slot of the schedule, by the gateways' names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotDuty {
    pub slot: Slot,
    pub start_ms: u64,
    pub leader: String,
    pub witnesses: Vec<String>,
}
