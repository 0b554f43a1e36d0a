//! One host's findings. They are small, and those of all hosts add up to a report.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_rules::{Hash, Slot};

use crate::{
    check::{Noted, Violations},
    cluster::{Layout, Usage},
    faults::History,
    floor::Floor,
    measure::{Growth, Histogram, Tally, Turns},
    observe::{HostLoad, Lags, Metrics, Sizes},
    scenario::Scenario,
    trace::Trace,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub version: u32,
    pub scenario: Scenario,
    pub chain: Hash,
    /// How many nodes the whole cluster has.
    pub cluster_size: usize,
    pub findings: Findings,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub violations: Violations,
    pub warnings: Vec<String>,
    /// Why the chain may wait, if it does.
    pub stalled: Option<String>,
    /// With this host's nodes only.
    pub history: History,
    pub tally: Tally,
    pub lateness: Histogram,
    /// When this host's clients saw the saved log grow.
    pub saving: Growth,
    pub lags: Lags,
    pub noted: Noted,
    /// The hashes of the ledger's blocks that this host has seen, by height.
    pub blocks: BTreeMap<u64, Hash>,
    /// `None` if this host has not read the ledger.
    pub slashed: Option<BTreeSet<String>>,
    pub compensated: u64,
    pub saved_promises_lost: u64,
    /// Among the slots that this host has read from the ledger.
    pub takeovers: BTreeSet<Slot>,
    pub entries_checked: u64,
    /// Those that it did not copy from a gateway.
    pub entries_from_ledger: u64,
    /// Over measured time.
    pub usage: Vec<Usage>,
    pub sizes: Vec<Sizes>,
    pub lab_cpu_s: f64,
    pub metrics: Metrics,
    pub floor: Floor,
    pub turns: Turns,
    pub trace: Trace,
    /// For each slot, the datagrams a second, in and out, of the busiest node on duty.
    pub duty_packets_per_s: BTreeMap<Slot, f64>,
    /// Sent to all followers in measured time, lost ones included.
    pub follower_bytes: u64,
    /// Datagrams that met a full queue on the scenario's lines, in measured time.
    pub line_drops: u64,
    pub hosts: Vec<HostLoad>,
}

impl Part {
    pub const FILE: &str = "part.json";
    pub const VERSION: u32 = 6;

    pub fn new(layout: &Layout, findings: Findings) -> Part {
        let (scenario, chain) = (layout.scenario.clone(), layout.genesis.chain().hash);
        Part { version: Part::VERSION, scenario, chain, cluster_size: layout.nodes.len(), findings }
    }
}
