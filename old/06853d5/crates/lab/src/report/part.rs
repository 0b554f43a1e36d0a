//! One host's findings. They are small, and those of all hosts add up to a report.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewater_rules::Hash;

use crate::{
    check::{Noted, Violations},
    cluster::Usage,
    faults::History,
    measure::{Growth, Histogram, Tally},
    observe::{Lags, Metrics},
    scenario::Scenario,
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
    pub takeovers: u64,
    pub entries_checked: u64,
    /// Over measured time.
    pub usage: Vec<Usage>,
    pub lab_cpu_s: f64,
    pub metrics: Metrics,
}

impl Part {
    pub const FILE: &str = "part.json";
    pub const VERSION: u32 = 1;
}
