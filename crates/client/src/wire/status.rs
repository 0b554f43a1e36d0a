//! What a node says about itself and the schedule. None of it is signed.

use serde::{Deserialize, Serialize};
use tidewater_inbox::{AdoptionStatus, Program};
use tidewater_rules::{GatewayId, Hash, LATEST_RULES, Lengths, Margin, PublicKey, Schedule, Slot, Terms};

use super::{LostTurn, PeerStatus, Registration};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub name: String,
    /// `gateway` or `follower`.
    pub role: String,
    pub key: PublicKey,
    pub version: String,
    pub chain: Hash,
    /// Of the settings that the node runs with. Only a holder of its key can compare it. Releases up to 0.6.0 do not say.
    pub settings_hash: Option<Hash>,
    /// Caught up and, if a gateway, taking transactions.
    pub ready: bool,
    /// The slot now extending the log, with the names of its leader and witnesses.
    pub slot: Slot,
    pub leader: Option<String>,
    pub witnesses: Vec<String>,
    /// The slot by the node's clock. After a failed leader the chain runs ahead of it.
    pub clock_slot: Slot,
    /// How that clock differs from the ledger's or from most gateways', if it does by over a second.
    pub clock_warning: Option<String>,
    /// That the node is cut off, lacks parents in the relay, or shares no wire version with a peer.
    pub network_warning: Option<String>,
    /// One past the last slot that the node has a schedule for.
    pub schedule_end: Slot,
    #[serde(default)]
    pub rules: RulesStatus,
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
    /// The gateways of the running set that can vote.
    pub gateways_alive: u64,
    /// How many gateways may stop. Only a scheduled gateway can tell.
    pub margin: Option<Margin>,
    /// The last block of the ledger that it has seen, or 0. Releases up to 0.4.0 do not say.
    pub ledger_height: Option<u64>,
    /// What a takeover lacks.
    pub waiting_for: Option<String>,
    /// What would end that wait. Releases up to 0.4.0 do not say.
    pub remedy: Option<Remedy>,
    /// The names of the gateways that a chain which has stopped waits for.
    #[serde(default)]
    pub missing: Vec<String>,
    /// The other gateways, if this node is one.
    #[serde(default)]
    pub peers: Vec<PeerStatus>,
    /// Its own stake and standing, once it has found its key on the ledger.
    pub registration: Option<Registration>,
    /// Why it declines to lead, while it does.
    pub declines: Option<String>,
    /// The last turn that it has lost since it started.
    pub lost_turn: Option<LostTurn>,
    /// The node is stopping, and has no duty and no transaction left.
    pub safe_to_stop: bool,
    /// The gateways against which the node has held a proof since it started.
    pub offences: Vec<KnownOffence>,
    /// Oldest first. Each has `event`, `unix_ms` and fields of its own.
    pub events: Vec<serde_json::Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Remedy {
    /// Gateways that come back.
    Gateways,
    /// Those, or else a sign-off of this slot.
    SignOff(Slot),
    Clock,
    Ledger,
    Upgrade,
    /// The operators' vote for newer rules, and then their first slot.
    Adoption,
}

/// The rules in force, and any change of them that is under way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesStatus {
    /// That of the running slot.
    pub version: u32,
    /// The highest version that the node runs.
    pub program: u32,
    /// A higher version that the ledger has published, and its first slot.
    pub next_version: Option<u32>,
    pub next_slot: Option<Slot>,
    /// Terms that a quorum has ordered, and that no epoch has yet.
    pub ordered: Option<Terms>,
    /// The replicas and gateways that have not said that they run the ordered or the published version.
    pub not_ready: Vec<String>,
    /// What the replicas and gateways run, the newest release first.
    #[serde(default)]
    pub programs: Vec<Program>,
}

impl RulesStatus {
    pub fn of(schedule: &Schedule, running: Slot, adoption: Option<&AdoptionStatus>) -> RulesStatus {
        let versions = schedule.epochs().map(|epoch| (epoch.rules(schedule.genesis()), epoch.first_slot));
        let (begun, coming): (Vec<_>, Vec<_>) = versions.partition(|(_, first_slot)| *first_slot <= running);
        let version = begun.last().or(coming.first()).map_or(0, |(version, _)| *version);
        let (next_version, next_slot) = coming.into_iter().find(|(next, _)| *next > version).unzip();
        RulesStatus {
            version,
            program: LATEST_RULES,
            next_version,
            next_slot,
            ordered: adoption.and_then(|adoption| Some(adoption.ordered.as_ref()?.terms.clone())),
            not_ready: adoption.into_iter().flat_map(AdoptionStatus::not_ready).map(String::from).collect(),
            programs: adoption.map(AdoptionStatus::programs).unwrap_or_default(),
        }
    }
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

impl SlotDuty {
    /// `None` if the schedule lacks the slot.
    pub fn of(schedule: &Schedule, slot: Slot) -> Option<SlotDuty> {
        let (duty, epoch) = (schedule.duty(slot).ok()?, schedule.epoch(slot).ok()?);
        let name = |id: &GatewayId| epoch.member(*id).map(|member| member.name.clone());
        let (leader, witnesses) = (name(&duty.leader)?, duty.witnesses.iter().map(name).collect::<Option<_>>()?);
        Some(SlotDuty { slot, start_ms: schedule.genesis().slot_start_ms(slot), leader, witnesses })
    }
}
