//! Transactions that were put in the log before their turn.
//!
//! Such an entry is offered to its own block and to the next few. So it runs once the earlier nonces have, even if the
//! adapter that sent it has died. From [`OPEN_RULES`] on it runs right after them, and before those rules at a block's end.

use std::{collections::VecDeque, sync::Arc};

use alloy_primitives::Bytes;

use crate::{
    block::OPEN_RULES,
    chain::{Draft, Offer},
};

pub const WAITING_RULES: u32 = 6;
/// How many blocks are offered each, its own included.
pub const WAITING_BLOCKS: u64 = 10;
/// How much of one slot can wait. Junk is free, and the engine must look at it in each of those blocks.
const WAITING_BYTES: usize = 1 << 20;
/// An entry asks to wait by the top 16 bits of its Tidewater nonce. Its payload must stay the bare transaction, whose hash
/// wallets check.
const MARK: u64 = 0xea71;

pub fn waiting_nonce(unix_ms: u64) -> u64 {
    MARK << 48 | unix_ms
}

pub fn is_waiting(entry_nonce: u64) -> bool {
    entry_nonce >> 48 == MARK
}

/// The offers that begin to wait in a block, with their places in it.
pub fn waiting_in(draft: &Draft) -> impl Iterator<Item = (usize, &Offer)> {
    let mut bytes = 0;
    let marked =
        draft.offers.iter().enumerate().filter(|(_, offer)| offer.waits_as.is_some() && draft.rules >= WAITING_RULES);
    marked.take_while(move |(_, offer)| {
        bytes += offer.raw.len();
        bytes <= WAITING_BYTES
    })
}

/// Those of each of the last blocks, with their Ethereum nonces.
#[derive(Clone, Default)]
pub struct Waiting(VecDeque<Arc<[(u64, Bytes)]>>);

impl Waiting {
    /// Those that the next block is offered before all else, in the log's order. The engine skips those that have run.
    pub fn first(&self, draft: &Draft) -> impl Iterator<Item = &Bytes> {
        let blocks = if draft.rules >= OPEN_RULES { WAITING_BLOCKS as usize - 1 } else { 0 };
        self.0.iter().skip(self.0.len().saturating_sub(blocks)).flat_map(|block| block.iter()).map(|(_, raw)| raw)
    }

    /// Takes the next block's, and gives those that it is offered after all else, in the order of their nonces.
    pub fn advance(&mut self, draft: &Draft) -> Vec<Bytes> {
        if draft.rules < WAITING_RULES {
            self.0.clear();
            return Vec::new();
        }
        self.0
            .push_back(waiting_in(draft).filter_map(|(_, offer)| Some((offer.waits_as?, offer.raw.clone()))).collect());
        self.0.drain(..self.0.len().saturating_sub(WAITING_BLOCKS as usize));
        if draft.rules >= OPEN_RULES {
            return Vec::new();
        }
        let mut all = Vec::from_iter(self.0.iter().flat_map(|block| block.iter()));
        all.sort_by_key(|(nonce, _)| nonce);
        all.into_iter().map(|(_, raw)| raw.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each transaction is its nonce, repeated.
    fn draft(rules: u32, nonces: &[u8], bytes: usize) -> Draft {
        let cursor = format!("1.0.3.0.0.{0}.{0}", "00".repeat(32)).parse().unwrap();
        let offer =
            |&nonce: &u8| Offer { waits_as: Some(nonce.into()), raw: vec![nonce; bytes].into(), ..Offer::at(cursor) };
        Draft { rules, offers: nonces.iter().map(offer).collect(), ..Draft::default() }
    }

    #[test]
    fn a_bounded_part_of_a_slot_waits_for_ten_blocks_from_version_6_on() {
        let mut waiting = Waiting::default();
        let mut advance = |draft| Vec::from_iter(waiting.advance(&draft).iter().map(|raw| raw[0]));
        assert!(advance(draft(5, &[9], 1)).is_empty());
        assert_eq!(advance(draft(6, &[4, 2, 1], WAITING_BYTES / 2)), [2, 4]);
        assert_eq!(advance(draft(6, &[3], 1)), [2, 3, 4]);
        let left = Vec::from_iter((0..10).map(|_| advance(draft(6, &[], 0)).len()));
        assert_eq!(left, [3, 3, 3, 3, 3, 3, 3, 3, 1, 0]);
    }

    #[test]
    fn from_version_7_on_they_come_first_and_in_the_logs_order() {
        let mut waiting = Waiting::default();
        waiting.advance(&draft(6, &[4, 2], 1));
        let mut advance = |draft| {
            let first = Vec::from_iter(waiting.first(&draft).map(|raw| raw[0]));
            assert!(waiting.advance(&draft).is_empty());
            first
        };
        assert_eq!(advance(draft(7, &[3], 1)), [4, 2]);
        assert_eq!(advance(draft(7, &[], 0)), [4, 2, 3]);
        let left = Vec::from_iter((0..9).map(|_| advance(draft(7, &[], 0)).len()));
        assert_eq!(left, [3, 3, 3, 3, 3, 3, 3, 1, 0]);
    }
}
