//! What the replicas agree on, and what comes of it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Block, Epoch, GatewayId, Hash, Offence, PublicKey};

use crate::{BatchSummary, Loss, Order, Rejection};

/// One entry of the replicated log. Its signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// Ends the block. `entropy` is drawn at random by the replica that proposes this, and seeds new epochs.
    Seal {
        entropy: Hash,
    },
    Batch(BatchSummary),
    Order(Order),
    Slash {
        offender: GatewayId,
        offence: Arc<Offence>,
        reporter: PublicKey,
    },
    /// The verdict of the check on each claim of a request.
    Claims(Vec<Result<Loss, Rejection>>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Sealed(Box<Sealed>),
    /// The batch's first `skipped` fragments were in the inbox already. The next block settles the `added` others.
    Batch {
        skipped: u32,
        added: u32,
    },
    /// The order has been carried out. For a registration, `gateway` is the new id.
    Done {
        gateway: Option<GatewayId>,
    },
    Slashed(GatewayId),
    /// For each claim, the gateway whose stake will pay it.
    Claims(Vec<Result<GatewayId, Rejection>>),
}

/// A new block, for the replicas to sign along with its epochs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Sealed {
    pub block: Block,
    /// The leaves of [`Block::fragments_root`].
    pub fragments: Vec<Hash>,
    pub epochs: Vec<Epoch>,
}
