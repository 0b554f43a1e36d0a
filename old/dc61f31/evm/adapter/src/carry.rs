//! What a block takes over from those before it. All adapters must agree on this, so a change to it is a fork.

mod deposits;
mod waiting;

use alloy_eips::eip4895::Withdrawal;
use alloy_primitives::Bytes;

pub use self::{
    deposits::Deposits,
    waiting::{WAITING_BLOCKS, WAITING_BYTES, WAITING_RULES, Waiting, is_waiting, waiting_nonce},
};
use crate::chain::Draft;

#[derive(Clone, Default)]
pub struct Carry {
    pub deposits: Deposits,
    pub waiting: Waiting,
}

impl Carry {
    /// Moves on by one block. Gives the transactions that it is offered, and its credits.
    pub fn advance(&mut self, draft: &Draft, chain_id: u64) -> (Vec<Bytes>, Vec<Withdrawal>) {
        let offered = draft.offers.iter().map(|offer| offer.raw.clone()).chain(self.waiting.advance(draft));
        let credits = draft.messages.iter().filter_map(|message| self.deposits.take(message, draft.rules, chain_id));
        (offered.collect(), credits.collect())
    }
}
