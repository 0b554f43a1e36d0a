//! How far back the ledger takes evidence on a chain with late windows.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::Slot;

use crate::{payment::late_blocks, penalties::Sealing};

/// A proof can cite a floor from somewhat before the slot that it is about: an hour.
const MARGIN_SLOTS: u64 = 1_800;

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
