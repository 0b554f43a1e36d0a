//! Messages that anyone can have the ledger queue for the chain: deposits, and transactions that no gateway may refuse.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, PublicKey};

/// The longest payload of a queued message.
pub const MAX_MESSAGE_BYTES: usize = 1_024;
/// The most messages that one block queues.
pub const MAX_BLOCK_MESSAGES: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct QueuedMessage {
    /// Its place in the queue, from 0.
    pub number: u64,
    pub sender: PublicKey,
    /// What its sender has deposited with it.
    pub amount: u64,
    #[serde(with = "hex")]
    pub payload: Vec<u8>,
}

/// Commits to all the messages so far, as a hash chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Queue {
    pub count: u64,
    pub hash: Hash,
}

impl Queue {
    /// What `messages` make of `queue`. A reader that holds two blocks' queues checks the messages between them by this.
    pub fn extended(queue: Option<Queue>, messages: &[QueuedMessage]) -> Option<Queue> {
        messages.iter().fold(queue, |queue, message| {
            let Queue { count, hash } = queue.unwrap_or(Queue { count: 0, hash: Hash::ZERO });
            Some(Queue { count: count + 1, hash: Hash::tagged("message", &(hash, message)) })
        })
    }
}
