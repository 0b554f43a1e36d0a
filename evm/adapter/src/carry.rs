//! What a block takes over from those before it. All adapters must agree on this, so a change to it is a fork.

mod deposits;
mod waiting;

use alloy_eips::eip4895::Withdrawal;

pub use self::{
    deposits::Deposits,
    waiting::{WAITING_BLOCKS, WAITING_RULES, Waiting, is_waiting, waiting_in, waiting_nonce},
};
use crate::chain::Draft;

#[derive(Clone, Default)]
pub struct Carry {
    pub deposits: Deposits,
    pub waiting: Waiting,
    /// The number of the first queued message that no block has had room for.
    pub deferred: Option<u64>,
}

impl Carry {
    /// Takes the next block's messages, and gives its credits.
    pub fn credit(&mut self, draft: &Draft, chain_id: u64) -> Vec<Withdrawal> {
        draft.messages.iter().filter_map(|message| self.deposits.take(message, draft.rules, chain_id)).collect()
    }
}
