//! What a node says has become of a transaction.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_rules::{Certificate, Hash, Promise, Slot};

/// `tw_outcome`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OutcomeOf {
    pub id: Hash,
    /// The transaction's own. Without it, a node cannot know in which slots to look.
    #[serde(default)]
    pub expiry: Option<Slot>,
}

/// The result of `tw_outcome`. Only the promise and the checkpoint can be verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    #[serde(flatten)]
    pub finding: Finding,
    /// Where the node's final log ends.
    pub checkpoint: Arc<Certificate>,
    /// Oldest first. Only the gateway that took the transaction has them, and only for a while.
    pub stages: Vec<StageTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Finding {
    Ordered {
        promise: Box<Promise>,
    },
    /// This gateway has taken it, and waits for it to be saved.
    Pending,
    /// The final log is past its expiry, and the node has searched every slot that could have held it.
    NeverOrdered,
    /// The node cannot tell.
    Unknown {
        why: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Received,
    /// A gateway hears of this stage only while one of its clients waits for it.
    Signed,
    Saved,
    Final,
    Settled,
}

/// When a gateway saw a transaction reach a stage, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageTime {
    pub stage: Stage,
    pub unix_us: u64,
}
