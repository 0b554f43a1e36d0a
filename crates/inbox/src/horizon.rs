//! How far back the ledger takes evidence.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Genesis, Slot};

use crate::{
    payment::late_blocks,
    penalties::{KEPT_BLOCKS, Sealing},
};

/// A proof can cite a floor from somewhat before the slot that it is about: an hour.
const MARGIN_SLOTS: u64 = 1_800;

const SHORT_EVIDENCE_MS: u64 = 70 * 60 * 1_000;

/// On a chain without late windows, for how many blocks after a slot has settled evidence about it is taken at the least. The
/// record that keeps a promise from being paid twice outlasts them.
pub fn short_evidence_blocks(genesis: &Genesis) -> Option<u64> {
    late_blocks(genesis).is_none().then(|| SHORT_EVIDENCE_MS.div_ceil(genesis.block_ms).min(KEPT_BLOCKS / 2))
}

/// Where the settled log ended at the start of each of the last two days.
///
/// Days are counted in blocks and not in slots, so that no stall of the chain or the ledger uses up a holder's day.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Horizon {
    yesterday: Slot,
    today: Slot,
}

impl Horizon {
    pub fn advance(&mut self, block: Sealing) {
        if late_blocks(block.genesis).is_some_and(|day| block.height.is_multiple_of(day)) {
            *self = Horizon { yesterday: self.today, today: block.settled };
        }
    }

    pub fn oldest_slot(&self) -> Slot {
        self.yesterday.saturating_sub(MARGIN_SLOTS)
    }
}
