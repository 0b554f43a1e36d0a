//! The record of promises from one fragment.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{
    Backing, Fragment, FragmentId, GatewayId, Hash, Level, Promise, SignedHeader, Slot, Transaction, Vote, merkle::Tree,
};

/// Why a gateway answers for some promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Role {
    /// It gave them out.
    #[default]
    Gave,
    /// It gave them out on the word of this leader alone.
    GaveSigned(GatewayId),
    /// It held their fragment when that lost. If it does not know whether that was saved, this has its own receipt.
    Held(Option<Vote>),
}

/// Promises from one fragment, with all that their claims will need.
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
    /// A file has it before the rest, unless it is the default.
    #[borsh(skip)]
    pub role: Role,
}

/// Tells records apart, and orders them as the log would.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub fragment: FragmentId,
    saved: bool,
    held: bool,
    offsets: Vec<u32>,
}

impl Key {
    pub fn first_in(slot: Slot) -> Key {
        let fragment = FragmentId { position: tidewater_rules::Position { slot, sequence: 0 }, hash: Hash::ZERO };
        Key { fragment, saved: false, held: false, offsets: Vec::new() }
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
            role: Role::Gave,
        })
    }

    /// All entries of a fragment that has lost, since their users' gateways may be gone. `None` if it has none, or has neither
    /// evidence that it was saved nor a `receipt` with which to find out.
    pub fn held(fragment: &Fragment, backing: Backing, receipt: Option<Vote>) -> Option<Given> {
        let entries = Vec::from_iter((0..).zip(fragment.entries().transactions()));
        let given = Given::new(*fragment.header(), backing, fragment.tree(), &entries)?;
        (given.is_saved() || receipt.is_some()).then_some(Given { role: Role::Held(receipt), ..given })
    }

    /// The form in which it is appended to its slot's file.
    pub fn stored(&self) -> Vec<u8> {
        crate::file::encode_given(self)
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

    /// Whether its promises were given out with nothing but their leader's signature.
    pub fn is_signed(&self) -> bool {
        !self.is_saved() && !self.is_held()
    }

    pub(crate) fn is_held(&self) -> bool {
        matches!(self.role, Role::Held(_))
    }

    /// The gateway's own receipt, if it has yet to find out whether the fragment was saved.
    pub(crate) fn receipt(&self) -> Option<Vote> {
        if let Role::Held(receipt) = self.role { receipt } else { None }
    }

    pub(crate) fn count(&self) -> usize {
        self.transactions.len()
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        size_of::<Given>() + borsh::object_length(self).expect("it fits in memory")
    }

    pub(crate) fn key(&self) -> Key {
        let offsets = self.transactions.iter().map(|(offset, _)| *offset).collect();
        Key { fragment: self.header.id(), saved: self.is_saved(), held: self.is_held(), offsets }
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
