//! What a node writes to its disk, and what it gets back after a restart.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Bench, Certificate, ChainId, Fragment, FragmentId, GatewayId, Generations, Hash, Slot};

/// What a gateway must remember of its part in handoffs. Each record replaces the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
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
    /// Whom its votes for the `armed` slots benched, from version 6 of the rules on.
    pub benched: Option<Vec<(Slot, Bench)>>,
}

crate::marked_layout!(Votes { wished, armed, sealed, covers_from, signed_off_below } + benched);

impl Votes {
    /// False for those that only say that the disk is out of date.
    pub fn is_record(&self) -> bool {
        self.covers_from != Slot::MAX
    }

    /// The highest slot that it has armed or sealed.
    pub fn bound(&self) -> Slot {
        self.armed.last().copied().unwrap_or(Slot(0)).max(self.sealed)
    }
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

/// What a gateway must know after a restart even if the ledger is down. It is kept beside the journal, with or without a record.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notes {
    /// The highest [`crate::Board::ordered_below`] that it has read.
    pub ordered_below: Slot,
    /// For each peer, a slot that it has wished for in its latest run. Under the id with its top bit set, its answer to this record.
    pub wishes: BTreeMap<GatewayId, Slot>,
    /// Those of its peers, and that of this folder.
    pub generations: Generations,
}

/// A node's state as its disk has it.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The last checkpoint.
    pub checkpoint: Arc<Certificate>,
    /// In journal order: the fragments and certificates above the checkpoint, and the receipts from its slot on. Of
    /// the receipts at or below the checkpoint, the last is enough.
    pub records: Vec<Record>,
    /// The last votes. `None` if the disk is empty, or if it may lack a synced record: through damage, or as a copy without a ticket.
    pub votes: Option<Votes>,
    /// The folder was marked for a move, and has had no new votes since. Those that it has count only once this is spent.
    /// See [`crate::Tenure`].
    pub ticket: Option<Hash>,
    pub notes: Notes,
}

impl Recovered {
    /// The state of a node with no disk.
    pub fn empty(chain: &ChainId) -> Recovered {
        Recovered {
            checkpoint: Arc::new(Certificate::genesis(chain)),
            records: Vec::new(),
            votes: None,
            ticket: None,
            notes: Notes::default(),
        }
    }
}
