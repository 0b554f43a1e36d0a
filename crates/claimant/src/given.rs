//! The record of promises that were given out together.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Backing, FragmentId, Hash, Level, Promise, SignedHeader, Slot, Transaction, merkle::Tree};

/// Promises from one fragment, with all that their claims will need. Its Borsh encoding is what a gateway stores.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Given {
    pub header: SignedHeader,
    pub backing: Backing,
    /// The run of the fragment's entries from the first promised one through the last, with its Merkle path.
    first_offset: u32,
    ids: Vec<Hash>,
    path: Vec<Hash>,
    /// Each promised transaction, after its offset in the fragment.
    transactions: Vec<(u32, Vec<u8>)>,
}

/// Tells records apart, and orders them as the log would.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub fragment: FragmentId,
    saved: bool,
    offsets: Vec<u32>,
}

impl Key {
    pub fn first_in(slot: Slot) -> Key {
        let fragment = FragmentId { position: tidewater_rules::Position { slot, sequence: 0 }, hash: Hash::ZERO };
        Key { fragment, saved: false, offsets: Vec::new() }
    }
}

impl Given {
    /// `tree` must prove the offset of each transaction. `None` if there are none.
    pub fn new(
        header: SignedHeader,
        backing: Backing,
        tree: &Tree,
        transactions: &[(u32, Transaction)],
    ) -> Option<Given> {
        let offsets = || transactions.iter().map(|(offset, _)| *offset);
        let first_offset = offsets().min()?;
        let run = first_offset as usize..offsets().max()? as usize + 1;
        Some(Given {
            header,
            backing,
            first_offset,
            ids: tree.leaves(run.clone()).to_vec(),
            path: tree.path(run),
            transactions: transactions.iter().map(|(offset, sent)| (*offset, sent.bytes().to_vec())).collect(),
        })
    }

    /// False for most stored records that a crash has torn.
    pub(crate) fn is_whole(&self) -> bool {
        self.tree().is_some()
    }

    pub fn slot(&self) -> Slot {
        self.header.slot
    }

    pub fn is_saved(&self) -> bool {
        self.backing.level() >= Level::Saved
    }

    /// About how much memory it takes.
    pub(crate) fn size(&self) -> usize {
        size_of::<Given>() + borsh::object_length(self).expect("it fits in memory")
    }

    pub(crate) fn key(&self) -> Key {
        let offsets = self.transactions.iter().map(|(offset, _)| *offset).collect();
        Key { fragment: self.header.id(), saved: self.is_saved(), offsets }
    }

    fn tree(&self) -> Option<Tree> {
        let tree = Tree::from_run(self.header.count as usize, self.first_offset as usize, &self.ids, &self.path);
        tree.filter(|tree| tree.root() == self.header.entries_root)
    }

    pub(crate) fn transactions(&self) -> impl Iterator<Item = (FragmentId, u64, Transaction)> {
        let fragment = self.header.id();
        // No hash covers the stored bytes but the transaction's own id.
        self.promises().filter_map(move |(promise, bytes)| {
            let transaction =
                Transaction::parse(bytes.to_vec().into()).ok().filter(|found| found.id() == promise.id)?;
            Some((fragment, promise.index, transaction))
        })
    }

    /// Each promise, with its transaction.
    pub(crate) fn promises(&self) -> impl Iterator<Item = (Promise, &[u8])> {
        let tree = self.tree();
        self.transactions.iter().filter_map(move |(offset, transaction)| {
            let promise = Promise {
                id: *self.ids.get(offset.checked_sub(self.first_offset)? as usize)?,
                index: self.header.first_index.checked_add(u64::from(*offset))?,
                fragment: self.header,
                path: tree.as_ref()?.path(*offset as usize..*offset as usize + 1),
                backing: self.backing.clone(),
            };
            Some((promise, &transaction[..]))
        })
    }
}
