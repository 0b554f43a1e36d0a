//! Queueing messages for the chain, and what that costs.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{MAX_BLOCK_MESSAGES, PublicKey, Queue, QueuedMessage};

use crate::{Rejection, accounts::Accounts, rejection::ensure};

/// The account that holds every deposit. Its key has small order, so the ledger takes no order from it and no transfer to it.
pub const DEPOSITS: PublicKey = PublicKey([0; 32]);

/// From this version on, a full block is no order's verdict. Before it, that holds only for what the leader screens out.
pub(crate) const FULL_BLOCK_RULES: u32 = 8;
const FULL_BLOCK: &str = "messages in this block; the next has room";

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Messages {
    /// As of the last block.
    sealed: Option<Queue>,
    unsealed: Vec<QueuedMessage>,
}

impl Messages {
    pub fn count(&self) -> u64 {
        self.sealed.map_or(0, |queue| queue.count) + self.unsealed.len() as u64
    }

    pub fn require_room(&self) -> Result<(), Rejection> {
        ensure(self.unsealed.len() < MAX_BLOCK_MESSAGES, Rejection::TooMany(FULL_BLOCK.into()))
    }

    /// Queues a message, and takes its amount and `fee` from the sender. The fee is also the least balance, and the caller
    /// burns it.
    pub fn add(
        &mut self,
        accounts: &mut Accounts,
        sender: PublicKey,
        amount: u64,
        payload: Vec<u8>,
        fee: u64,
    ) -> Result<(), Rejection> {
        self.require_room()?;
        let cost =
            amount.checked_add(fee).ok_or(Rejection::Funds { have: accounts.balance(&sender), need: u64::MAX })?;
        accounts.transfer(sender, DEPOSITS, cost, fee)?;
        accounts.debit(DEPOSITS, fee)?;
        self.unsealed.push(QueuedMessage { number: self.count(), sender, amount, payload });
        Ok(())
    }

    /// Ends a block, and gives its commitment and its own messages.
    pub fn seal(&mut self) -> (Option<Queue>, Vec<QueuedMessage>) {
        self.sealed = Queue::extended(self.sealed, &self.unsealed);
        (self.sealed, std::mem::take(&mut self.unsealed))
    }
}
