//! Ranges of the log.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tidewater_rules::{
    Backing, Batch, Entries, Invalid, Level, Schedule, SignedHeader, Slot, Transaction, Verify, merkle,
};

use super::Hex;

/// Consecutive whole fragments, of which the first and the last hold entries, and the evidence for the last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Page {
    pub fragments: Vec<PageFragment>,
    pub backing: Backing,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PageFragment {
    pub fragment: SignedHeader,
    #[serde(serialize_with = "write_transactions", deserialize_with = "read_transactions")]
    pub transactions: Entries,
}

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub index: u64,
    pub slot: Slot,
    pub transaction: Transaction,
}

impl PageFragment {
    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let (slot, indexes) = (self.fragment.slot, self.fragment.first_index..self.fragment.end_index());
        self.transactions.transactions().zip(indexes).map(move |(transaction, index)| Entry {
            index,
            slot,
            transaction,
        })
    }
}

impl Page {
    pub fn level(&self) -> Level {
        self.backing.level()
    }

    /// Where the next page starts.
    pub fn end_index(&self) -> u64 {
        self.fragments.last().map_or(0, |last| last.fragment.end_index())
    }

    /// The entries from index `from` on. The first fragment may start below it.
    pub fn entries(&self, from: u64) -> impl Iterator<Item = Entry> {
        self.fragments.iter().flat_map(PageFragment::entries).skip_while(move |entry| entry.index < from)
    }

    /// Checks that it answers a read from index `from` at `level`.
    pub fn answers(&self, from: u64, level: Level) -> Result<(), Invalid> {
        let first = self.fragments.first().map(|first| first.fragment);
        if !first.is_some_and(|first| (first.first_index..first.end_index()).contains(&from)) {
            return Err(Invalid::Malformed("the page does not start at the index asked for"));
        }
        if self.level() < level.max(Level::Saved) {
            return Err(Invalid::Malformed("the page's evidence is of a lower level than asked for"));
        }
        Ok(())
    }
}

impl Verify for Page {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let Some((last, earlier)) = self.fragments.split_last() else {
            return Err(Invalid::Malformed("the page is empty"));
        };
        self.backing.collect(&last.fragment, schedule, batch)?;
        if !self.fragments.is_sorted_by(|parent, child| child.fragment.follows(&parent.fragment)) {
            return Err(Invalid::Malformed("the page's fragments are not consecutive"));
        }
        if let Backing::Certificate { certificate, .. } = &self.backing
            && !certificate.covers(&self.fragments[0].fragment)
        {
            return Err(Invalid::Malformed("receipts of a later slot do not save the page's first fragment"));
        }
        earlier.iter().try_for_each(|earlier| earlier.fragment.collect(schedule, batch))?;
        let matches = |PageFragment { fragment, transactions }: &PageFragment| {
            fragment.count as usize == transactions.len() && fragment.entries_root == merkle::root(transactions.ids())
        };
        let intact = self.fragments.iter().all(matches);
        intact.then_some(()).ok_or(Invalid::Malformed("a fragment's transactions do not match its header"))
    }
}

fn write_transactions<S: Serializer>(entries: &Entries, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(entries.iter().map(|(_, transaction)| const_hex::encode(transaction.bytes())))
}

fn read_transactions<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Entries, D::Error> {
    let parsed = Vec::<Hex>::deserialize(deserializer)?.into_iter().map(|bytes| Transaction::parse(bytes.0));
    Ok(parsed.collect::<Result<Vec<_>, _>>().map_err(D::Error::custom)?.iter().collect())
}
