//! The ids that are in the log and have not expired, and the checks of entries against them: none is a repeat, and none
//! comes before its predecessor. Leaders keep to that through a [`Draft`], and witnesses through [`Seen::validate`].
//!
//! The table follows one branch of the chain at a time. Ids are filed by expiry slot, so a look-up touches one table
//! and a whole table is dropped when its slot has passed.

mod table;

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    sync::Arc,
};

use foldhash::{HashMap, HashMapExt};
use tidewater_rules::{
    Basis, ChainId, Entries, Fragment, FragmentId, Hash, Invalid, Predecessor, Slot, Transaction, VALIDITY_SLOTS,
};

use self::table::{Room, Table};
use crate::{Chain, Core};

/// What a leader and its witnesses know a repeat by. It is the whole id: a user chooses both transactions of a pair, so `n` bits
/// would collide after 2^(n/2) tries, and one of the two would be taken for the other.
#[derive(PartialEq, Eq, std::hash::Hash)]
struct Key([u8; 32]);

#[cfg(test)]
thread_local!(static KEY_BYTES: std::cell::Cell<usize> = const { std::cell::Cell::new(32) });

fn key(id: &Hash) -> Key {
    #[cfg(test)]
    let id = Hash(std::array::from_fn(|at| if at < KEY_BYTES.get() { id.0[at] } else { 0 }));
    Key(id.0)
}

pub enum Validity {
    Valid,
    /// Fragments, receipts or an epoch have yet to arrive.
    NotYet,
    Invalid(String),
}

/// The entries of a leader's next fragment.
pub struct Draft<'a> {
    /// It is at the leader's tip.
    seen: &'a Seen,
    chain: ChainId,
    slot: Slot,
    expiries: HashMap<Key, Slot>,
    entries: Vec<Transaction>,
}

impl Draft<'_> {
    pub(crate) fn new<'a>(core: &Core, seen: &'a Seen, slot: Slot) -> Draft<'a> {
        Draft { seen, chain: *core.schedule.chain(), slot, expiries: HashMap::new(), entries: Vec::new() }
    }

    /// The ids up to the fragment that it follows.
    pub fn seen(&self) -> &Seen {
        self.seen
    }

    pub fn entries(&self) -> &[Transaction] {
        &self.entries
    }

    /// Makes room for these entries, and brings their ids' cells into the cache together.
    pub fn expect<'e>(&mut self, pieces: impl Iterator<Item = &'e Entries>) {
        let ids = Vec::from_iter(pieces.flat_map(Entries::iter).map(|(id, entry)| (id, entry.expiry())));
        self.entries.reserve(ids.len());
        self.expiries.reserve(ids.len());
        self.seen.prefetch(&ids, |(id, expiry)| (**id, *expiry));
    }

    /// Whether a transaction would be valid as the next entry, unless the draft has it already.
    pub fn fits(&self, transaction: &Transaction) -> bool {
        let fields = transaction.fields();
        let is_before =
            |after: Predecessor| self.expiries.get(&key(&after.id)) == Some(&after.expiry) || self.seen.has(after);
        fields.is_valid_in(self.slot)
            && self.seen.index_of(&transaction.id(), fields.expiry()).is_none()
            && fields.after().is_none_or(is_before)
            && transaction.check(&self.chain).is_ok()
    }

    /// Appends a transaction, and says whether it was valid there.
    pub fn add(&mut self, transaction: Transaction) -> bool {
        let is_valid = self.fits(&transaction)
            && self.expiries.insert(key(&transaction.id()), transaction.fields().expiry()).is_none();
        self.entries.extend(is_valid.then_some(transaction));
        is_valid
    }
}

/// The ids of a run of final fragments, which a gateway needs at its start. Several threads can each collect one.
#[derive(Default)]
pub struct RecentIds(Seen);

impl From<RecentIds> for Seen {
    fn from(RecentIds(seen): RecentIds) -> Seen {
        seen
    }
}

impl FromIterator<Arc<Fragment>> for RecentIds {
    fn from_iter<I: IntoIterator<Item = Arc<Fragment>>>(oldest_first: I) -> RecentIds {
        let mut seen = Seen::default();
        oldest_first.into_iter().for_each(|fragment| seen.finalize(&[fragment]));
        RecentIds(seen)
    }
}

impl RecentIds {
    /// Adds the run that follows this one.
    pub fn join(mut self, RecentIds(later): RecentIds) -> RecentIds {
        let RecentIds(seen) = &mut self;
        for (expiry, ids) in later.tables {
            match seen.tables.get_mut(&expiry) {
                Some(table) => table.append(ids),
                None => _ = seen.tables.insert(expiry, ids),
            }
        }
        seen.finals.extend(later.finals);
        seen.len = seen.len.max(later.len);
        seen.forget_expired();
        self
    }
}

impl fmt::Debug for RecentIds {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "the ids of {} fragments", self.0.finals.len())
    }
}

#[derive(Default)]
pub struct Seen {
    /// By expiry slot.
    tables: BTreeMap<Slot, Table>,
    room: Room,
    /// The branch above the checkpoint whose ids are in the tables.
    branch: VecDeque<Arc<Fragment>>,
    /// The final fragments that may hold a transaction that has not expired.
    finals: VecDeque<FragmentId>,
    /// The length of the log at the end of that branch.
    len: u64,
    /// A fragment that is known to be on the branch.
    included: Option<FragmentId>,
}

impl Seen {
    pub fn index_of(&self, id: &Hash, expiry: Slot) -> Option<u64> {
        let low = self.tables.get(&expiry)?.get(&key(id))?;
        Some(self.len - u64::from((self.len as u32).wrapping_sub(low)))
    }

    /// Brings the cells of these items' ids into the cache together, which takes a fraction of the time of one after another.
    pub fn prefetch<T>(&self, items: &[T], id_and_expiry: impl Fn(&T) -> (Hash, Slot)) {
        for run in items.chunk_by(|one, next| id_and_expiry(one).1 == id_and_expiry(next).1) {
            if let Some(table) = self.tables.get(&id_and_expiry(&run[0]).1) {
                std::hint::black_box(run.iter().fold(0, |all, item| all | table.touch(&key(&id_and_expiry(item).0))));
            }
        }
    }

    fn has(&self, Predecessor { id, expiry }: Predecessor) -> bool {
        self.tables.get(&expiry).is_some_and(|table| table.get(&key(&id)).is_some())
    }

    /// Whether a fragment is on the branch or final. One too old to tell counts, as nothing in it can be ordered again.
    pub fn includes(&self, id: &FragmentId) -> bool {
        self.place(id).is_some()
            || self.finals.binary_search(id).is_ok()
            || self.finals.back().is_some_and(|last| id.position.slot + VALIDITY_SLOTS < last.position.slot)
    }

    fn table(&mut self, expiry: Slot) -> &mut Table {
        // The newest table starts as large as the last has become, so that it seldom grows.
        let newest = self.tables.last_key_value().filter(|(slot, _)| **slot < expiry);
        let expected = newest.map_or(0, |(_, table)| table.len());
        self.tables.entry(expiry).or_insert_with(|| self.room.take_table(expected))
    }

    /// Files a fragment's ids, and says why an entry is invalid, if one is.
    fn add(&mut self, fragment: &Fragment) -> Option<&'static str> {
        let entries = fragment.entries().iter().map(|(id, transaction)| (transaction.expiry(), id, transaction));
        let (entries, mut index, mut flaw) = (Vec::from_iter(entries), fragment.header().first_index, None);
        self.prefetch(&entries, |(expiry, id, _)| (**id, *expiry));
        for run in entries.chunk_by(|one, next| one.0 == next.0 && next.2.after().is_none()) {
            if run[0].2.after().is_some_and(|after| !self.has(after)) {
                flaw = Some("an entry is not behind its predecessor");
            }
            let table = self.table(run[0].0);
            for (_, id, _) in run {
                if !table.push(key(id), index as u32) {
                    flaw = Some("an entry is already in the log");
                }
                index += 1;
            }
        }
        self.room.extend(entries.len());
        self.len = fragment.header().end_index();
        flaw
    }

    /// Puts a fragment at the end of the branch, and says why an entry is invalid there, if one is.
    pub fn push(&mut self, fragment: Arc<Fragment>) -> Option<&'static str> {
        let flaw = self.add(&fragment);
        self.branch.push_back(fragment);
        flaw
    }

    fn truncate(&mut self, keep: usize) {
        let Some(first) = self.branch.get(keep).map(|fragment| fragment.header().first_index) else { return };
        let is_dropped = |index: u32| u64::from(index.wrapping_sub(first as u32)) < self.len - first;
        self.tables.values_mut().for_each(|table| table.pop_while(is_dropped));
        self.branch.truncate(keep);
        (self.len, self.included) = (first, None);
    }

    fn place(&self, id: &FragmentId) -> Option<usize> {
        crate::chain::place_in(&self.branch, id)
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
        let held = chain.held_id;
        if self.included != Some(held) && held != chain.root() && self.place(&held).is_none() {
            self.move_to(chain, &held.hash);
        }
        self.included = Some(held);
    }

    /// Follows the checkpoint over fragments that have become final.
    pub fn finalize(&mut self, fragments: &[Arc<Fragment>]) {
        for fragment in fragments {
            if self.branch.pop_front_if(|first| first.id() == fragment.id()).is_none() {
                self.truncate(0);
                self.add(fragment);
            }
            self.finals.push_back(fragment.id());
        }
        self.forget_expired();
    }

    fn forget_expired(&mut self) {
        if let Some(slot) = self.finals.back().map(|last| last.position.slot) {
            self.tables = self.tables.split_off(&slot);
            while self.finals.pop_front_if(|oldest| oldest.position.slot + VALIDITY_SLOTS < slot).is_some() {}
        }
    }

    /// A witness's whole check of `tip` and of each ancestor that is not known to be valid.
    pub fn validate(&mut self, core: &Core, chain: &mut Chain, tip: &Hash) -> Validity {
        if chain.connected(tip).is_none() {
            return Validity::NotYet;
        }
        let unchecked: Vec<_> =
            chain.ancestry(tip).take_while(|link| !link.valid).map(|l| l.fragment.clone()).collect();
        for fragment in unchecked.into_iter().rev() {
            let parent = fragment.header().parent;
            match fragment.check_contents(&core.schedule) {
                Ok(()) => {}
                Err(Invalid::UnknownSlot(_)) => return Validity::NotYet,
                Err(invalid) => return Validity::Invalid(invalid.to_string()),
            }
            let clean = fragment.opening().is_some_and(|opening| matches!(opening.basis, Basis::Closing(_)));
            if clean && !chain.has_receipts(&parent) {
                return Validity::NotYet;
            }
            self.move_to(chain, &parent);
            if let Some(flaw) = self.push(fragment.clone()) {
                self.truncate(self.branch.len() - 1);
                return Validity::Invalid(flaw.into());
            }
            chain.mark_valid(&fragment.id().hash);
        }
        Validity::Valid
    }
}

#[cfg(test)]
mod tests;
