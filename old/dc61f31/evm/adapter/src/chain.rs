//! The feed's events as blocks: what the next one is made of, how firm each is, and what a rewind leaves. It does no I/O.

use std::{
    collections::{HashSet, VecDeque},
    mem,
};

use alloy_primitives::{B256, Bytes};
use alloy_rpc_types_engine::ForkchoiceState;
use tidewater_client::Cursor;
use tidewater_rules::{Hash, QueuedMessage, Slot};

use crate::{block::Block, carry::Carry};

/// Over two hours. An earlier block counts as finalized only together with a later one.
const MAX_UNSETTLED: usize = 1 << 12;

/// What one slot offers to the engine.
#[derive(Debug, Default)]
pub struct Draft {
    pub slot: Slot,
    pub time_ms: u64,
    /// The version of the slot's rules.
    pub rules: u32,
    pub messages: Vec<QueuedMessage>,
    pub offers: Vec<Offer>,
}

impl Draft {
    pub fn entries(&self) -> HashSet<Hash> {
        self.offers.iter().filter_map(|offer| offer.entry).collect()
    }

    /// Takes the transactions of the block that it has become.
    pub fn mark(&mut self, ran: &[Bytes]) {
        let mut ran = ran.iter().peekable();
        self.offers.iter_mut().for_each(|offer| offer.has_run = ran.next_if(|raw| **raw == offer.raw).is_some());
    }
}

#[derive(Debug)]
pub struct Offer {
    pub cursor: Cursor,
    /// The id of the log's entry. A queued message has none.
    pub entry: Option<Hash>,
    /// Its Ethereum nonce, if its entry asks to wait for its turn.
    pub waits_as: Option<u64>,
    pub raw: Bytes,
    /// False too if that is not known, as for a block that the engine had already.
    pub has_run: bool,
}

struct Built {
    closed: Cursor,
    block: Block,
    draft: Draft,
    carry: Carry,
}

pub struct Chain {
    finalized: B256,
    unsettled: VecDeque<(Cursor, B256)>,
    safe: Block,
    pub safe_carry: Carry,
    /// A rewind can end within any of these, so each keeps its draft.
    unfinal: VecDeque<Built>,
    pub draft: Draft,
}

impl Chain {
    pub fn new(finalized: B256, safe: Block, safe_carry: Carry) -> Chain {
        let unsettled = safe.origin.cursor().map(|closed| (closed, safe.hash)).into_iter().collect();
        Chain { finalized, unsettled, safe, safe_carry, unfinal: VecDeque::new(), draft: Draft::default() }
    }

    pub fn head(&self) -> &Block {
        self.unfinal.back().map_or(&self.safe, |built| &built.block)
    }

    /// What the head hands on.
    pub fn carry(&self) -> &Carry {
        self.unfinal.back().map_or(&self.safe_carry, |built| &built.carry)
    }

    pub fn is_before_safe(&self, cursor: Cursor) -> bool {
        Some(cursor) < self.safe.origin.cursor()
    }

    pub fn fork_choice(&self) -> ForkchoiceState {
        ForkchoiceState {
            head_block_hash: self.head().hash,
            safe_block_hash: self.safe.hash,
            finalized_block_hash: self.finalized,
        }
    }

    /// Takes the block that the draft has become.
    pub fn extend(&mut self, closed: Cursor, block: Block, carry: Carry) {
        self.unfinal.push_back(Built { closed, block, draft: mem::take(&mut self.draft), carry });
    }

    /// Returns the drafts of the blocks that have become final.
    pub fn finalize(&mut self, through: Cursor) -> Vec<Draft> {
        let mut drafts = Vec::new();
        while let Some(Built { closed, block, draft, carry }) =
            self.unfinal.pop_front_if(|built| built.closed <= through)
        {
            self.unsettled.push_back((closed, block.hash));
            (self.safe, self.safe_carry) = (block, carry);
            drafts.push(draft);
        }
        self.unsettled.drain(..self.unsettled.len().saturating_sub(MAX_UNSETTLED));
        drafts
    }

    pub fn settle(&mut self, through: Cursor) {
        while let Some((_, hash)) = self.unsettled.pop_front_if(|(closed, _)| *closed <= through) {
            self.finalized = hash;
        }
    }

    pub fn rewind(&mut self, to: Cursor) {
        while let Some(undone) = self.unfinal.pop_back_if(|built| built.closed > to) {
            self.draft = undone.draft;
        }
        self.draft.offers.retain(|offer| offer.cursor <= to);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(slot: u8, sequence: u8) -> Cursor {
        format!("{slot}.{sequence}.3.0.0.{0}.{0}", "00".repeat(32)).parse().unwrap()
    }

    /// Blocks 1 to 3, each with an offer in fragments 0 and 1, and closed by fragment 2.
    fn three_blocks() -> Chain {
        let mut chain = Chain::new(B256::ZERO, Block::default(), Carry::default());
        for slot in 1..=3 {
            let offers = (0..2).map(|sequence| Offer {
                cursor: at(slot, sequence),
                entry: None,
                waits_as: None,
                raw: Bytes::new(),
                has_run: false,
            });
            chain.draft = Draft { slot: Slot(slot.into()), offers: offers.collect(), ..Draft::default() };
            chain.extend(at(slot, 2), Block { hash: B256::with_last_byte(slot), ..Block::default() }, Carry::default());
        }
        chain
    }

    fn numbers(chain: &Chain) -> [u8; 3] {
        let fork = chain.fork_choice();
        [fork.finalized_block_hash, fork.safe_block_hash, fork.head_block_hash].map(|hash| hash[31])
    }

    #[test]
    fn a_block_is_only_as_firm_as_its_last_fragment() {
        let mut chain = three_blocks();
        assert_eq!(chain.finalize(at(3, 1)).len(), 2);
        chain.settle(at(2, 1));
        assert_eq!(numbers(&chain), [1, 2, 3]);
        chain.finalize(at(3, 2));
        chain.settle(at(3, 2));
        assert_eq!(numbers(&chain), [3, 3, 3]);
    }

    #[test]
    fn a_rewind_reopens_the_block_that_it_ends_in() {
        let mut chain = three_blocks();
        chain.finalize(at(2, 0));
        chain.rewind(at(2, 0));
        assert_eq!((numbers(&chain), chain.draft.slot), ([0, 1, 1], Slot(2)));
        assert_eq!(Vec::from_iter(chain.draft.offers.iter().map(|offer| offer.cursor)), [at(2, 0)]);
    }

    #[test]
    fn a_rewind_to_a_blocks_end_keeps_it() {
        let mut chain = three_blocks();
        chain.rewind(at(2, 2));
        assert_eq!((numbers(&chain)[2], chain.draft.offers.len()), (2, 0));
    }
}
