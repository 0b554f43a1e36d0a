//! Clients that send all that they can.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewater_rules::MAX_PAYLOAD_BYTES;

use super::{MAX_SECONDS, Scenario, Step, micros, within};

/// One more client on one address. Its transactions are checked and not timed.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hog {
    pub at_s: f64,
    pub for_s: f64,
    pub rate: f64,
    pub payload_bytes: usize,
    /// A new key for each transaction.
    pub fresh_keys: bool,
}

impl Default for Hog {
    fn default() -> Hog {
        Hog { at_s: 4.0, for_s: 4.0, rate: 400.0, payload_bytes: 100_000, fresh_keys: false }
    }
}

impl Hog {
    pub(super) fn validate(&self) -> Result<()> {
        within("at_s", self.at_s, 0.0, MAX_SECONDS)?;
        within("for_s", self.for_s, 0.0, MAX_SECONDS)?;
        within("rate", self.rate, 0.0, 1e7)?;
        within("payload_bytes", self.payload_bytes as f64, 0.0, MAX_PAYLOAD_BYTES as f64)
    }

    /// When it sends, which is never after measured time.
    pub fn step(&self, scenario: &Scenario) -> Step {
        let measured = scenario.measured();
        let run_us = |second: f64| measured.end.min(measured.start + micros(second));
        Step { from_us: run_us(self.at_s), to_us: run_us(self.at_s + self.for_s), rate: self.rate }
    }
}
