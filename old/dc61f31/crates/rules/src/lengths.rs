//! How far a log has come.

use serde::{Deserialize, Serialize};

use crate::Level;

/// How many entries a node holds at each level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lengths {
    pub saved: u64,
    #[serde(rename = "final")]
    pub finalized: u64,
    pub settled: u64,
}

impl Lengths {
    /// A log holds nothing that is only signed, so that level reads as saved.
    pub fn at(&self, level: Level) -> u64 {
        match level {
            Level::Signed | Level::Saved => self.saved,
            Level::Final => self.finalized,
            Level::Settled => self.settled,
        }
    }
}
