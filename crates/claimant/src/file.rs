//! What a gateway stores for one slot: records end to end, in Borsh.
//!
//! A transaction is stored as it leaves for the slot's leader. The record of its promise follows, and leaves its bytes out.

use std::{collections::HashSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{ArmVote, Hash, Slot, Transaction, encode};

use crate::{Given, Role};

/// A [`Given`] begins with its slot, and no schedule reaches these.
const ARMS_MARK: Slot = Slot(u64::MAX);
const ROLE_MARK: Slot = Slot(u64::MAX - 1);
const FORWARDED_MARK: Slot = Slot(u64::MAX - 2);

pub(crate) enum Stored {
    Given(Box<Given>),
    Arms(Vec<ArmVote>),
    /// If it is not whole, some of its transactions are missing or damaged.
    Forwarded {
        transactions: Vec<Transaction>,
        is_whole: bool,
    },
}

/// What [`Book::restore`](crate::Book::restore) has found in a file.
#[derive(Default)]
pub struct Restored {
    /// The records that the book did not have.
    pub new: Vec<Arc<Given>>,
    /// In order, up to the first damage, since none may be sent again without those before it.
    pub forwarded: Vec<Transaction>,
}

/// The forwarded transactions in one slot's file, in order.
#[derive(Default)]
pub struct Forwarded {
    transactions: Vec<Transaction>,
    ids: HashSet<Hash>,
}

impl Forwarded {
    pub fn transactions(&self) -> &[Transaction] {
        &self.transactions
    }

    /// Takes those that are new, and appends their record to `file`.
    pub fn add(&mut self, transactions: impl IntoIterator<Item = Transaction>, file: &mut Vec<u8>) {
        let known = self.transactions.len();
        self.transactions.extend(transactions.into_iter().filter(|transaction| self.ids.insert(transaction.id())));
        append_forwarded(&self.transactions[known..], file);
    }

    /// Appends all of them, for a file that is written anew.
    pub fn store(&self, file: &mut Vec<u8>) {
        append_forwarded(&self.transactions, file);
    }

    /// Appends a record to a file that has these transactions already.
    pub fn store_after(&self, given: &Given, file: &mut Vec<u8>) {
        if given.role != Role::Gave {
            append(&(ROLE_MARK, given.role), file);
        }
        append(&given.without(|id| self.ids.contains(id)), file);
    }
}

fn append(value: &impl BorshSerialize, file: &mut Vec<u8>) {
    value.serialize(file).expect("writing to memory cannot fail");
}

/// An id is a hash of its transaction, so their sum shows any damage.
fn sum_of_ids(transactions: &[Transaction]) -> [u8; 32] {
    transactions.iter().map(Transaction::id).fold([0; 32], |sum, id| std::array::from_fn(|at| sum[at] ^ id.0[at]))
}

fn append_forwarded(transactions: &[Transaction], file: &mut Vec<u8>) {
    if !transactions.is_empty() {
        let bytes = Vec::from_iter(transactions.iter().map(|transaction| &transaction.bytes()[..]));
        append(&(FORWARDED_MARK, sum_of_ids(transactions), bytes), file);
    }
}

pub(crate) fn encode_arms(votes: &[ArmVote]) -> Vec<u8> {
    encode(&(ARMS_MARK, votes))
}

fn take_mark(bytes: &mut &[u8], mark: Slot) -> bool {
    bytes.strip_prefix(&encode(&mark)[..]).map(|rest| *bytes = rest).is_some()
}

/// The records in the file of `slot`, up to the first that a crash has torn.
pub(crate) fn decode_all(slot: Slot, mut file: &[u8]) -> impl Iterator<Item = Stored> {
    std::iter::from_fn(move || {
        let bytes = &mut file;
        if take_mark(bytes, ARMS_MARK) {
            let is_whole = |votes: &Vec<ArmVote>| !votes.is_empty() && votes.iter().all(|vote| vote.slot == slot);
            return Vec::deserialize(bytes).ok().filter(is_whole).map(Stored::Arms);
        }
        if take_mark(bytes, FORWARDED_MARK) {
            let (sum, stored) = <([u8; 32], Vec<Vec<u8>>)>::deserialize(bytes).ok()?;
            let transactions = Vec::from_iter(stored.into_iter().flat_map(|bytes| Transaction::parse(bytes.into())));
            let is_whole = !transactions.is_empty() && sum == sum_of_ids(&transactions);
            return Some(Stored::Forwarded { transactions, is_whole });
        }
        let role = if take_mark(bytes, ROLE_MARK) { Role::deserialize(bytes).ok()? } else { Role::Gave };
        let mut given = Given::deserialize(bytes).ok().filter(Given::is_whole)?;
        given.role = role;
        Some(Stored::Given(Box::new(given)))
    })
}
