//! The floor: what the machines and the network allow, measured by a probe that runs none of the nodes' code.
//!
//! A probe goes from a user's gateway to the slot's leader and on to its witnesses. Each witness syncs once and answers
//! the gateway, and the probe ends when as many have answered as a save needs.

mod prober;
mod sockets;

use std::ops::Range;

pub use prober::{Probe, Prober, Task};
use rand::distr::{Distribution, weighted::WeightedIndex};
use serde::{Deserialize, Serialize};
pub use sockets::Station;
use tidewater_rules::Duty;

use crate::{load::seeded, measure::Histogram, scenario::Scenario};

/// How long the probes run before the traffic. Probe time starts then, so it is this far ahead of run time.
pub const LEAD_US: u64 = 10_000_000;
/// A probe that takes longer is endless.
const PATIENCE_US: u64 = 1_000_000;
/// The time between probes. Beside the traffic they are fewer, since their syncs share the nodes' disks. Neither
/// divides a slot, so probes meet every moment of one.
const GAP_BEFORE_US: usize = 9_973;
const GAP_BESIDE_US: usize = 19_997;

/// The probes' waits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Floor {
    pub before: Histogram,
    pub beside: Histogram,
}

impl Floor {
    pub fn merge(&mut self, other: &Floor) {
        self.before.merge(&other.before);
        self.beside.merge(&other.beside);
    }

    /// The lower of the two, so that load cannot raise it.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        [&self.before, &self.beside].into_iter().filter_map(|waits| waits.quantile_ms(quantile)).reduce(f64::min)
    }
}

/// When each probe is due, in probe time, and from which gateway. A gateway has its share of the users' traffic.
pub fn timetable(scenario: &Scenario, traffic_by_gateway: &[u64]) -> Vec<(u64, u16)> {
    let Range { start, end } = scenario.measured();
    let beside = (LEAD_US + start..LEAD_US + end - PATIENCE_US).step_by(GAP_BESIDE_US);
    let origins = WeightedIndex::new(traffic_by_gateway.iter().map(|offers| offers + 1)).expect("there are gateways");
    let origins = origins.sample_iter(seeded(scenario.seed, "lab probes", 0)).map(|origin| origin as u16);
    (0..LEAD_US).step_by(GAP_BEFORE_US).chain(beside).zip(origins).collect()
}

impl Probe {
    /// Gateways go by their ids.
    pub fn new(due_us: u64, origin: u16, duty: &Duty) -> Probe {
        let witnesses = duty.witnesses.iter().map(|id| *id as u16).collect();
        Probe { due_us, origin, leader: duty.leader as u16, witnesses, receipts: duty.rule.receipts as u16 }
    }
}
