//! The ids that are in the log and have not expired, which keep any transaction from being ordered twice.
//!
//! The table follows one branch of the chain at a time. Ids are filed by expiry slot, so a look-up touches one table
//! and a whole table is dropped when its slot has passed.

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    sync::Arc,
};

use foldhash::{HashMap, HashMapExt};
use tidewater_rules::{Basis, Fragment, FragmentId, Hash, Invalid, Slot};

use crate::{chain::Chain, context::Context};

/// 96 bits of an id. Matching a chosen transaction's takes 2^96 tries.
type Key = [u8; 12];

fn key(id: &Hash) -> Key {
    *id.0.first_chunk().expect("an id has 32 bytes")
}

pub(super) enum Validity {
    Valid,
    /// Fragments, receipts or an epoch have yet to arrive.
    NotYet,
    Invalid(String),
}

#[derive(Default)]
pub(super) struct Seen {
    /// By expiry slot, the low 32 bits of each id's index.
    tables: BTreeMap<Slot, HashMap<Key, u32>>,
    /// The branch above the checkpoint whose ids are in the tables.
    branch: VecDeque<Arc<Fragment>>,
    /// The length of the log at the end of that branch.
    len: u64,
}

impl Seen {
    pub fn index_of(&self, id: &Hash, expiry: Slot) -> Option<u64> {
        let low = *self.tables.get(&expiry)?.get(&key(id))?;
        Some(self.len - u64::from((self.len as u32).wrapping_sub(low)))
    }

    /// Files a fragment's ids, and says whether all were new.
    pub fn add(&mut self, fragment: &Fragment) -> bool {
        let mut all_new = true;
        for ((id, transaction), index) in fragment.entries().iter().zip(fragment.header().first_index..) {
            let expiry = transaction.expiry();
            let table = match self.tables.get_mut(&expiry) {
                Some(table) => table,
                None => {
                    // Growing a large table would stall the hot path, so a newest one starts as large as the last.
                    let newest = self.tables.last_key_value().filter(|(slot, _)| **slot < expiry);
                    let expected = newest.map_or(0, |(_, table)| table.len());
                    self.tables.entry(expiry).or_insert_with(|| HashMap::with_capacity(expected))
                }
            };
            match table.entry(key(id)) {
                Entry::Occupied(_) => all_new = false,
                Entry::Vacant(vacant) => drop(vacant.insert(index as u32)),
            }
        }
        self.len = fragment.header().end_index();
        all_new
    }

    fn push(&mut self, fragment: Arc<Fragment>) -> bool {
        let all_new = self.add(&fragment);
        self.branch.push_back(fragment);
        all_new
    }

    fn truncate(&mut self, keep: usize) {
        for fragment in self.branch.split_off(keep).into_iter().rev() {
            for ((id, transaction), index) in fragment.entries().iter().zip(fragment.header().first_index..) {
                if let Some(table) = self.tables.get_mut(&transaction.expiry())
                    && table.get(&key(id)) == Some(&(index as u32))
                {
                    table.remove(&key(id));
                }
            }
            self.len = fragment.header().first_index;
        }
    }

    fn place(&self, id: &FragmentId) -> Option<usize> {
        self.branch.binary_search_by_key(id, |fragment| fragment.id()).ok()
    }

    /// Makes the table hold exactly the ids up to a connected fragment.
    pub fn move_to(&mut self, chain: &Chain, tip: &Hash) {
        let (mut added, mut keep) = (Vec::new(), 0);
        for link in chain.ancestry(tip) {
            if let Some(place) = self.place(&link.fragment.id()) {
                keep = place + 1;
                break;
            }
            added.push(link.fragment.clone());
        }
        self.truncate(keep);
        for fragment in added.into_iter().rev() {
            self.push(fragment);
        }
    }

    /// Makes the table hold the whole log, and perhaps fragments that extend it.
    pub fn include_log(&mut self, chain: &Chain) {
        let held = chain.held.header.id();
        if held != chain.root() && self.place(&held).is_none() {
            self.move_to(chain, &held.hash);
        }
    }

    /// Follows the checkpoint over fragments that have become final.
    pub fn finalize(&mut self, fragments: &[Arc<Fragment>]) {
        for fragment in fragments {
            if self.branch.pop_front_if(|first| first.id() == fragment.id()).is_none() {
                self.truncate(0);
                self.add(fragment);
            }
        }
        if let Some(last) = fragments.last() {
            self.forget_before(last.header().slot);
        }
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.tables = self.tables.split_off(&slot);
    }

    /// A witness's whole check of `tip` and of each ancestor that is not known to be valid.
    pub fn validate(&mut self, ctx: &Context, chain: &mut Chain, tip: &Hash) -> Validity {
        if chain.connected(tip).is_none() {
            return Validity::NotYet;
        }
        let unchecked: Vec<_> =
            chain.ancestry(tip).take_while(|link| !link.valid).map(|l| l.fragment.clone()).collect();
        for fragment in unchecked.into_iter().rev() {
            let parent = fragment.header().parent;
            match fragment.check_contents(&ctx.schedule) {
                Ok(()) => {}
                Err(Invalid::UnknownSlot(_)) => return Validity::NotYet,
                Err(invalid) => return Validity::Invalid(invalid.to_string()),
            }
            let clean = fragment.opening().is_some_and(|opening| matches!(opening.basis, Basis::Closing(_)));
            if clean && !chain.has_receipts(&parent) {
                return Validity::NotYet;
            }
            self.move_to(chain, &parent);
            if !self.push(fragment.clone()) {
                self.truncate(self.branch.len() - 1);
                return Validity::Invalid("an entry is already in the log".into());
            }
            chain.mark_valid(&fragment.id().hash);
        }
        Validity::Valid
    }
}
