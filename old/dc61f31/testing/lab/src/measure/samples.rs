//! Samples of the slowest waits and of all waits, which hosts can add up.

use serde::{Deserialize, Serialize};
use tidewater_rules::{Position, Slot};

use crate::{check::Log, packed::Table, record::Record, scenario::Scenario};

/// About how many waits stand for the slowest 1%, and for all.
const SLOWEST_SAMPLE: usize = 2_000;
const EVEN_SAMPLE: usize = 5_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Wait {
    pub due_us: u64,
    /// The sender's own.
    pub gateway: u16,
    pub retried: bool,
    /// `None` if the wait was endless.
    pub saved: Option<Saved>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Saved {
    pub fragment: Position,
    pub wait_us: u64,
}

impl Wait {
    pub fn gateway_name(&self) -> String {
        format!("gateway-{}", self.gateway)
    }
}

impl Table<6> for Vec<Wait> {
    fn rows(&self) -> Vec<[u64; 6]> {
        let row = |wait: &Wait| {
            let Saved { fragment, wait_us } =
                wait.saved.unwrap_or(Saved { fragment: Position::default(), wait_us: u64::MAX });
            [wait.due_us, wait.gateway.into(), wait.retried.into(), fragment.slot.0, fragment.sequence.into(), wait_us]
        };
        self.iter().map(row).collect()
    }

    fn from_rows(rows: impl Iterator<Item = [u64; 6]>) -> Self {
        let wait = |[due_us, gateway, retried, slot, sequence, wait_us]: [u64; 6]| {
            let fragment = Position { slot: Slot(slot), sequence: sequence as u32 };
            let saved = (wait_us != u64::MAX).then_some(Saved { fragment, wait_us });
            Wait { due_us, gateway: gateway as u16, retried: retried != 0, saved }
        };
        rows.map(wait).collect()
    }
}

/// Both lists have the slowest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Samples {
    /// Any one host may have all of the slowest 1%, so each keeps enough for that.
    #[serde(with = "crate::packed")]
    slowest: Vec<Wait>,
    /// How many waits those are the slowest of.
    sampled: usize,
    #[serde(with = "crate::packed")]
    even: Vec<Wait>,
}

/// The waits of measured time, thinned so that all hosts together keep about `wanted`.
fn thinned(record: &Record, log: &Log, scenario: &Scenario, wanted: usize) -> Vec<Wait> {
    let (measured, one_in) = (scenario.measured(), scenario.transactions() as u64 / wanted as u64 + 1);
    let timed = record.sent.iter().filter(|sent| sent.offer.is_timed() && measured.contains(&sent.offer.due_us));
    let sample =
        timed.filter(|sent| u64::from_le_bytes(*sent.id.0.first_chunk().expect("a hash is longer")) % one_in == 0);
    let waits = sample.map(|sent| {
        let fragment = sent.saved.and_then(|(_, index)| log.holding(index)).map(|header| header.position());
        let saved = sent.wait_us().map(|wait_us| Saved { fragment: fragment.unwrap_or_default(), wait_us });
        Wait { due_us: sent.offer.due_us, gateway: sent.offer.gateway, retried: sent.was_retried(), saved }
    });
    waits.collect()
}

impl Samples {
    pub fn new(record: &Record, log: &Log, scenario: &Scenario) -> Samples {
        let slowest = thinned(record, log, scenario, 100 * SLOWEST_SAMPLE);
        let even = thinned(record, log, scenario, EVEN_SAMPLE);
        let mut samples = Samples::default();
        samples.merge(&Samples { sampled: slowest.len(), slowest, even });
        samples
    }

    pub fn merge(&mut self, other: &Samples) {
        self.sampled += other.sampled;
        for (ours, theirs) in [(&mut self.slowest, &other.slowest), (&mut self.even, &other.even)] {
            ours.extend(theirs);
            ours.sort_by_key(|wait| std::cmp::Reverse(wait.saved.map_or(u64::MAX, |saved| saved.wait_us)));
        }
        self.slowest.truncate(SLOWEST_SAMPLE);
    }

    pub fn waits(&self) -> impl Iterator<Item = &Wait> {
        self.slowest.iter().chain(&self.even)
    }

    pub fn slowest_percent(&self) -> &[Wait] {
        &self.slowest[..self.sampled.div_ceil(100).min(self.slowest.len())]
    }

    /// The fifth of the waits that lies around the median.
    pub fn typical(&self) -> &[Wait] {
        &self.even[self.even.len() * 2 / 5..self.even.len() * 3 / 5]
    }
}
