//! How far back the ledger takes evidence.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Block, Genesis, Invalid, Schedule, Slot};

use crate::{
    epochs::kept_after,
    payment::{day_blocks, has_late_window},
    penalties::{KEPT_BLOCKS, Sealing},
};

/// A proof can cite a floor from somewhat before the slot that it is about: an hour.
const MARGIN_SLOTS: u64 = 1_800;

const SHORT_EVIDENCE_MS: u64 = 70 * 60 * 1_000;

/// On a chain that began without late windows, for how many blocks after such a slot has settled evidence about it is taken at
/// the least. The record that keeps a promise from being paid twice outlasts them.
pub fn short_evidence_blocks(genesis: &Genesis) -> Option<u64> {
    (!has_late_window(genesis.version)).then(|| SHORT_EVIDENCE_MS.div_ceil(genesis.block_ms).min(KEPT_BLOCKS / 2))
}

/// The height of the earlier block that shows whether, as of `block`, the ledger takes evidence about `slot`. `None` if it
/// plainly does.
pub fn horizon_height(schedule: &Schedule, slot: Slot, block: &Block) -> Result<Option<u64>, Invalid> {
    let genesis = schedule.genesis();
    let is_kept = schedule.epoch(slot)?.end_slot > kept_after(genesis, block.tip.position.slot);
    let (day, is_late) = (day_blocks(genesis), has_late_window(schedule.rules(slot)?));
    let yesterday = (block.height / day).checked_sub(1).map(|days| days * day);
    let short = short_evidence_blocks(genesis).filter(|_| !is_late);
    let height = short.map_or(yesterday, |blocks| block.height.checked_sub(blocks));
    Ok(height.filter(|height| *height > 0 && !is_kept))
}

/// Whether the ledger refuses evidence about `slot` as of `block`. `horizon` is the block at [`horizon_height`].
pub(crate) fn is_too_old(
    schedule: &Schedule,
    slot: Slot,
    block: &Block,
    horizon: Option<&Block>,
) -> Result<bool, Invalid> {
    let Some(height) = horizon_height(schedule, slot, block)? else { return Ok(false) };
    let then = horizon.filter(|then| then.height == height);
    let then = then.ok_or(Invalid::Malformed("nothing shows whether the promise is too old to claim"))?;
    let margin = if has_late_window(schedule.rules(slot)?) { MARGIN_SLOTS } else { 0 };
    Ok(slot < then.tip.position.slot.saturating_sub(margin))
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
        if block.history.late_from(block.genesis).is_some() && block.height.is_multiple_of(day_blocks(block.genesis)) {
            *self = Horizon { yesterday: self.today, today: block.settled };
        }
    }

    pub fn oldest_slot(&self) -> Slot {
        self.yesterday.saturating_sub(MARGIN_SLOTS)
    }
}
