//! The network between a scenario's nodes.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_netem::model::{Capacity, Conditions};

use super::{MAX_SECONDS, millis, within};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "zone_rtt_ms must be a number or a matrix of numbers")]
pub enum RoundTrips {
    /// Between any two zones. There is no delay inside a zone.
    Uniform(f64),
    Matrix(Vec<Vec<f64>>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Network {
    pub zone_rtt_ms: RoundTrips,
    /// Added to the round trip of every link to a replica.
    pub ledger_rtt_ms: f64,
    pub jitter_ms: f64,
    pub loss_percent: f64,
    pub loss_burst: f64,
    pub loss_spell_ms: f64,
    pub loss_by_send: bool,
    pub duplicate_percent: f64,
    pub reorder_percent: f64,
    pub datagram_bytes: usize,
    pub clock_skew_ms: f64,
    pub line_mbit_s: f64,
    pub line_queue_ms: f64,
    pub throttle_mbit_s: f64,
    /// By default, `line_queue_ms`.
    pub throttle_queue_ms: Option<f64>,
}

impl Default for Network {
    fn default() -> Network {
        Network {
            zone_rtt_ms: RoundTrips::Uniform(0.0),
            ledger_rtt_ms: 0.0,
            jitter_ms: 0.0,
            loss_percent: 0.0,
            loss_burst: 1.0,
            loss_spell_ms: 0.0,
            loss_by_send: false,
            duplicate_percent: 0.0,
            reorder_percent: 0.0,
            datagram_bytes: 1200,
            clock_skew_ms: 0.0,
            line_mbit_s: 0.0,
            line_queue_ms: 50.0,
            throttle_mbit_s: 20.0,
            throttle_queue_ms: None,
        }
    }
}

impl Network {
    pub fn round_trip(&self, from_zone: usize, to_zone: usize) -> Duration {
        millis(match &self.zone_rtt_ms {
            RoundTrips::Uniform(_) if from_zone == to_zone => 0.0,
            RoundTrips::Uniform(ms) => *ms,
            RoundTrips::Matrix(rows) => rows[from_zone][to_zone],
        })
    }

    pub fn ledger_distance(&self) -> Duration {
        millis(self.ledger_rtt_ms) / 2
    }

    pub fn longest_round_trip(&self) -> Duration {
        millis(self.round_trips().into_iter().fold(0.0, f64::max) + self.jitter_ms)
    }

    fn round_trips(&self) -> Vec<f64> {
        match &self.zone_rtt_ms {
            RoundTrips::Uniform(ms) => vec![*ms],
            RoundTrips::Matrix(rows) => rows.concat(),
        }
    }

    /// What happens on the links of a node with this seed.
    pub fn conditions(&self, seed: u64) -> Conditions {
        Conditions {
            jitter: millis(self.jitter_ms),
            loss_percent: self.loss_percent,
            loss_burst: self.loss_burst,
            loss_spell: millis(self.loss_spell_ms),
            loss_by_send: self.loss_by_send,
            duplicate_percent: self.duplicate_percent,
            reorder_percent: self.reorder_percent,
            seed,
        }
    }

    /// Each direction of a node's line, if it is limited.
    pub fn line(&self) -> Option<Capacity> {
        (self.line_mbit_s > 0.0).then(|| Capacity { mbit_s: self.line_mbit_s, queue: millis(self.line_queue_ms) })
    }

    /// The line on which a node sends. A throttle never makes it faster.
    pub fn outgoing_line(&self, throttled: bool) -> Option<Capacity> {
        let queue = millis(self.throttle_queue_ms.unwrap_or(self.line_queue_ms));
        let throttle = throttled.then_some(Capacity { mbit_s: self.throttle_mbit_s, queue });
        throttle.into_iter().chain(self.line()).min_by(|one, other| one.mbit_s.total_cmp(&other.mbit_s))
    }

    pub(super) fn is_perfect(&self) -> bool {
        let is_exact = self.longest_round_trip().is_zero() && self.clock_skew_ms == 0.0;
        is_exact && self.conditions(0).is_harmless() && self.line().is_none()
    }

    pub(super) fn validate(&self, zones: usize) -> Result<()> {
        if let RoundTrips::Matrix(rows) = &self.zone_rtt_ms {
            let square = rows.len() == zones && rows.iter().all(|row| row.len() == zones);
            ensure!(square, "network.zone_rtt_ms must have a row and a column for each of the {zones} zones");
        }
        self.round_trips().into_iter().try_for_each(|ms| within("network.zone_rtt_ms", ms, 0.0, 60_000.0))?;
        within("network.ledger_rtt_ms", self.ledger_rtt_ms, 0.0, 60_000.0)?;
        within("network.jitter_ms", self.jitter_ms, 0.0, 60_000.0)?;
        within("network.loss_percent", self.loss_percent, 0.0, 100.0)?;
        within("network.loss_burst", self.loss_burst, 1.0, 1e6)?;
        within("network.duplicate_percent", self.duplicate_percent, 0.0, 100.0)?;
        within("network.reorder_percent", self.reorder_percent, 0.0, 100.0)?;
        within("network.clock_skew_ms", self.clock_skew_ms, 0.0, MAX_SECONDS * 1e3)?;
        within("network.throttle_mbit_s", self.throttle_mbit_s, 0.01, 1e6)?;
        within("network.throttle_queue_ms", self.throttle_queue_ms.unwrap_or(0.0), 0.0, 60_000.0)?;
        within("network.loss_spell_ms", self.loss_spell_ms, 0.0, MAX_SECONDS * 1e3)?;
        if self.line_mbit_s != 0.0 {
            within("network.line_mbit_s, unless it is 0,", self.line_mbit_s, 0.01, 1e6)?;
        }
        within("network.line_queue_ms", self.line_queue_ms, 0.0, 60_000.0)
    }
}
