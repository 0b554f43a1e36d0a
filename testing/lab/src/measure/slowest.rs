//! A sample of the slowest waits, which hosts can add up.

use serde::{Deserialize, Serialize};
use tidewater_rules::Position;

use crate::{check::Log, record::Record, scenario::Scenario};

/// About how many waits stand for the slowest 1%.
const SAMPLE: usize = 2_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SlowWait {
    pub due_us: u64,
    /// The sender's own.
    pub gateway: u16,
    pub retried: bool,
    /// `None` if the wait was endless.
    pub saved: Option<Saved>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Saved {
    pub fragment: Position,
    pub wait_us: u64,
}

impl SlowWait {
    pub fn gateway_name(&self) -> String {
        format!("gateway-{}", self.gateway)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slowest {
    /// Slowest first. Any one host may have all of the slowest 1%, so each keeps enough for that.
    waits: Vec<SlowWait>,
    /// How many waits these are the slowest of.
    sampled: usize,
}

impl Slowest {
    pub fn new(record: &Record, log: &Log, scenario: &Scenario) -> Slowest {
        let (measured, one_in) = (scenario.measured(), (scenario.transactions() / 100.0) as u64 / SAMPLE as u64 + 1);
        let timed = record.sent.iter().filter(|sent| sent.offer.is_timed() && measured.contains(&sent.offer.due_us));
        let sample =
            timed.filter(|sent| u64::from_le_bytes(*sent.id.0.first_chunk().expect("a hash is longer")) % one_in == 0);
        let waits = sample.map(|sent| {
            let fragment = sent.saved.and_then(|(_, index)| log.holding(index)).map(|header| header.position());
            let saved = sent.wait_us().map(|wait_us| Saved { fragment: fragment.unwrap_or_default(), wait_us });
            SlowWait { due_us: sent.offer.due_us, gateway: sent.offer.gateway, retried: sent.was_retried(), saved }
        });
        let waits: Vec<SlowWait> = waits.collect();
        let mut slowest = Slowest::default();
        slowest.merge(&Slowest { sampled: waits.len(), waits });
        slowest
    }

    pub fn merge(&mut self, other: &Slowest) {
        self.sampled += other.sampled;
        self.waits.extend(&other.waits);
        self.waits.sort_by_key(|wait| std::cmp::Reverse(wait.saved.map_or(u64::MAX, |saved| saved.wait_us)));
        self.waits.truncate(SAMPLE);
    }

    pub fn waits(&self) -> &[SlowWait] {
        &self.waits
    }

    pub fn one_percent(&self) -> &[SlowWait] {
        &self.waits[..self.sampled.div_ceil(100).min(self.waits.len())]
    }
}
