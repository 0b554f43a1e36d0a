//! What a node writes to its disk, and what it gets back after a restart.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Certificate, ChainId, Fragment, FragmentId, Slot};

/// What a gateway must remember of its part in handoffs. Each record replaces the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Votes {
    /// The highest slot that it has ever asked for. Restarted peers learn from it how far they may have voted.
    pub wished: Slot,
    /// The slots that it voted to arm, from the last final one on, in ascending order.
    pub armed: Vec<Slot>,
    /// It gives no receipt and no vote below this slot.
    pub sealed: Slot,
    /// It has lost its record of the slots below this one.
    pub covers_from: Slot,
    /// Its operator has signed off the slots below this one.
    pub signed_off_below: Slot,
}

/// One entry of a node's append-only journal.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A fragment whose parent is already in the journal. It is not part of the log until a certificate leads to it.
    Fragment(Arc<Fragment>),
    /// A certificate on a fragment that is already in the journal and descends from the last checkpoint.
    ///
    /// If it is higher than all before it, the log now ends there, which may replace entries that were not final.
    /// Otherwise it is for a fragment of the log as it stands. A checkpoint makes the log final up to its fragment.
    Certificate(Arc<Certificate>),
    /// The node is about to give a receipt for this fragment.
    Witnessed(FragmentId),
    Votes(Votes),
}

/// A node's state as its disk has it.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The last checkpoint.
    pub checkpoint: Arc<Certificate>,
    /// In journal order: the fragments and certificates above the checkpoint, and the receipts from its slot on. Of
    /// the receipts at or below the checkpoint, the last is enough.
    pub records: Vec<Record>,
    /// The last votes. `None` if the disk is empty, or so damaged that it may have lost a synced record.
    pub votes: Option<Votes>,
}

impl Recovered {
    /// The state of a node with no disk.
    pub fn empty(chain: &ChainId) -> Recovered {
        Recovered { checkpoint: Arc::new(Certificate::genesis(chain)), records: Vec::new(), votes: None }
    }
}
