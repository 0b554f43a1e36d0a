//! The feed's events as blocks: what the next one is made of, how firm each is, and what a rewind leaves. It does no I/O.

use std::{
    collections::{HashSet, VecDeque},
    mem,
};

use alloy_consensus::Transaction as _;
use alloy_primitives::{B256, Bytes};
use alloy_rpc_types_engine::ForkchoiceState;
use tidewater_client::{Cursor, Event, Transaction};
use tidewater_rules::{QueuedMessage, Slot};

use crate::{
    block::{Block, OPEN_RULES, Origin},
    carry::{Carry, is_waiting},
    transaction::decode,
};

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
    /// The cursors of its first and its last fragment so far. Its messages come before those.
    pub fragments: Option<(Cursor, Cursor)>,
}

impl Draft {
    /// Takes the transactions of the block that it has become.
    pub fn mark(&mut self, ran: Vec<B256>) {
        let ran = HashSet::<B256>::from_iter(ran);
        self.offers.iter_mut().for_each(|offer| offer.has_run = ran.contains(&offer.hash));
    }

    /// A takeover's cursor lies in the next slot, and would change the `prevrandao` that transactions have seen.
    pub fn origin(&self, closed: Cursor) -> Origin {
        match self.fragments {
            Some((_, last)) if self.rules >= OPEN_RULES && closed.position().slot != self.slot => last.into(),
            _ => closed.into(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Offer {
    pub cursor: Cursor,
    /// The log's entry, with its index. A queued message has none.
    pub entry: Option<(u64, Transaction)>,
    /// Its Ethereum nonce, if its entry asks to wait for its turn.
    pub waits_as: Option<u64>,
    pub raw: Bytes,
    pub hash: B256,
    /// False too if that is not known, as for a block that the engine had already.
    pub has_run: bool,
}

impl Offer {
    /// The Ethereum transactions that an event brings.
    pub fn all_in(cursor: Cursor, event: &Event, chain_id: u64) -> Vec<Offer> {
        let offer = |entry: Option<(u64, Transaction)>, payload: &[u8]| {
            let transaction = decode(payload, chain_id).ok()?;
            let waits = entry.as_ref().is_some_and(|(_, entry)| is_waiting(entry.fields().nonce()));
            let (raw, hash) = (Bytes::copy_from_slice(payload), *transaction.tx_hash());
            Some(Offer { cursor, entry, waits_as: waits.then_some(transaction.nonce()), raw, hash, has_run: false })
        };
        match event {
            Event::Message(message) => Vec::from_iter(offer(None, &message.payload)),
            Event::Fragment { first_index, entries, .. } => (*first_index..)
                .zip(entries.transactions())
                .filter_map(|(index, entry)| offer(Some((index, entry.clone())), entry.fields().payload()))
                .collect(),
            _ => Vec::new(),
        }
    }

    #[cfg(test)]
    pub fn at(cursor: Cursor) -> Offer {
        Offer { cursor, entry: None, waits_as: None, raw: Bytes::new(), hash: B256::ZERO, has_run: false }
    }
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

    pub fn safe(&self) -> &Block {
        &self.safe
    }

    /// Those of the blocks after the safe one, and of the open one.
    pub fn drafts(&self) -> impl Iterator<Item = &Draft> {
        self.unfinal.iter().map(|built| &built.draft).chain([&self.draft])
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

    /// Returns the blocks that have become final, with their drafts.
    pub fn finalize(&mut self, through: Cursor) -> Vec<(Block, Draft)> {
        let mut drafts = Vec::new();
        while let Some(Built { closed, block, draft, carry }) =
            self.unfinal.pop_front_if(|built| built.closed <= through)
        {
            self.unsettled.push_back((closed, block.hash));
            drafts.push((block.clone(), draft));
            (self.safe, self.safe_carry) = (block, carry);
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
        self.draft.fragments = self.draft.fragments.filter(|(first, _)| *first <= to).map(|(first, _)| (first, to));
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
            let offers = (0..2).map(|sequence| Offer::at(at(slot, sequence)));
            let fragments = Some((at(slot, 0), at(slot, 2)));
            chain.draft = Draft { slot: Slot(slot.into()), offers: offers.collect(), fragments, ..Draft::default() };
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
        assert_eq!(chain.draft.fragments, Some((at(2, 0), at(2, 0))));
    }

    #[test]
    fn a_rewind_to_a_blocks_end_keeps_it() {
        let mut chain = three_blocks();
        chain.rewind(at(2, 2));
        assert_eq!((numbers(&chain)[2], chain.draft.offers.len(), chain.draft.fragments), (2, 0, None));
    }

    #[test]
    fn from_version_7_on_a_slot_that_is_taken_over_ends_at_its_own_last_fragment() {
        let draft = |rules| Draft { slot: Slot(1), rules, fragments: Some((at(1, 0), at(1, 4))), ..Draft::default() };
        assert_eq!([6, 7].map(|rules| draft(rules).origin(at(2, 0))), [at(2, 0), at(1, 4)].map(Origin::from));
    }
}
