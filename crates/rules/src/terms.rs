//! The rules and settings that an epoch runs under.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Invalid, MONEY_RULES, SLOT_MS, error::require};

/// The highest version of the rules that this program knows. New chains start on it.
pub const LATEST_RULES: u32 = 8;
/// The lowest under which it orders transactions. Earlier ones are *retired*: it verifies their history, and seals their slots for a
/// leader under later rules.
pub const OLDEST_RUNNING_RULES: u32 = 6;
/// The first version whose epochs name their terms, and so the lowest that a running chain can adopt.
pub const FIRST_NAMED_RULES: u32 = 5;
/// The first whose headers have a time and a ledger height.
pub const STAMPED_RULES: u32 = 5;
/// The first under which the ledger queues messages.
pub const QUEUE_RULES: u32 = 5;

/// The genesis gives the first terms, and a quorum of operators can order others.
///
/// This layout is the same under every version, so a program can verify an epoch whose rules it lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Terms {
    /// The version of the rules.
    pub rules: u32,
    /// What a gateway must stake to register.
    pub stake: u64,
    /// How far ahead the ledger keeps the schedule.
    pub lookahead_slots: u64,
    /// How many blocks victims have for their claims.
    pub claim_blocks: u64,
    /// The settings that later versions have added, which [`Terms::money`] reads.
    #[serde(with = "hex")]
    pub extension: Vec<u8>,
}

impl Terms {
    /// Checks the settings, for a ledger with blocks of `block_ms`. It does not read the extension, since replicas that
    /// lack its version must come to the same verdict.
    pub fn validate(&self, block_ms: u64) -> Result<(), Invalid> {
        require((1..=100_000).contains(&self.lookahead_slots), "lookahead_slots must be from 1 to 100000")?;
        require(self.lookahead_slots * SLOT_MS > block_ms, "lookahead_slots must cover more than one block")?;
        require((1..=1_000_000).contains(&self.claim_blocks), "claim_blocks must be from 1 to 1000000")?;
        // Epochs are part of a printed preconfirmation, which must pass through programs whose numbers are doubles.
        require(self.rules < FIRST_NAMED_RULES || self.stake < 1 << 53, "stake must be below 2^53")?;
        require(self.extension.is_empty() || self.rules >= MONEY_RULES, "those rules have no further settings")
    }
}
