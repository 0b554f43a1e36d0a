//! The promises that a gateway still answers for.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{
    ArmVote, Backing, Certificate, FragmentId, GatewayId, Header, Position, Slot, Transaction, VALIDITY_SLOTS, Vote,
};

use crate::{
    Given,
    file::{self, Stored},
    given::{Key, Role},
    usage::Usage,
};

struct Held {
    given: Arc<Given>,
    bytes: usize,
    /// The gateway's final log has gone past it, and does not show its fragment.
    passed_over: bool,
    /// It needs no more claims, and stays only so that a restart can have its transactions ordered again.
    is_finished: bool,
}

/// When it is full an eighth of it is [evicted](Book::take_evicted): the oldest records, those of signed promises first. A
/// liar can sign any number of those, and they never push a saved one out.
pub struct Book {
    saved: BTreeMap<Key, Held>,
    signed: BTreeMap<Key, Held>,
    /// The votes that armed each slot that has records or may get some. A seal that hides the slot denies one of them.
    arms: BTreeMap<Slot, Vec<ArmVote>>,
    /// For each fragment that may have been saved, what its witnesses say are their receipts.
    receipts: BTreeMap<FragmentId, BTreeMap<GatewayId, Vote>>,
    usage: Usage,
    max_bytes: usize,
    evicted: Vec<Arc<Given>>,
    /// The slot in which the ledger's settled log ends.
    settled_slot: Slot,
}

impl Book {
    pub fn new(max_bytes: usize) -> Book {
        let (saved, signed, arms, receipts, usage) = Default::default();
        Book { saved, signed, arms, receipts, usage, max_bytes, evicted: Vec::new(), settled_slot: Slot(0) }
    }

    fn shelf(&mut self, given: &Given) -> &mut BTreeMap<Key, Held> {
        if given.is_signed() { &mut self.signed } else { &mut self.saved }
    }

    /// Whether the gateway may give these signed promises out. They must be new, and it must be able to claim for them all.
    pub fn admits_signed(&self, given: &Given) -> bool {
        !self.signed.contains_key(&given.key()) && self.usage.admits(given, self.max_bytes)
    }

    /// A lost fragment needs no pooled receipts if the gateway has itself given out a saved promise from it.
    fn with_known_backing(&self, given: Arc<Given>) -> Arc<Given> {
        let is_twin = |held: &&Held| held.given.header == given.header && held.given.is_saved();
        let Some(twin) = given.receipt().and_then(|_| self.in_slot(given.slot()).find(is_twin)) else { return given };
        let mut saved = Arc::unwrap_or_clone(given);
        (saved.backing, saved.role) = (twin.given.backing.clone(), Role::Held(None));
        Arc::new(saved)
    }

    /// Returns whether the record is new.
    pub fn hold(&mut self, given: Arc<Given>) -> bool {
        let given = self.with_known_backing(given);
        let (key, bytes, is_saved) = (given.key(), given.size(), !given.is_signed());
        if self.shelf(&given).contains_key(&key) {
            return false;
        }
        self.usage.add(&given, bytes);
        if let Some(own) = given.receipt() {
            self.receipts.entry(own.fragment).or_default().insert(own.signer, own);
        }
        self.shelf(&given).insert(key, Held { given: given.clone(), bytes, passed_over: false, is_finished: false });
        let is_full = self.usage.bytes > self.max_bytes;
        while is_full
            && self.usage.bytes > self.max_bytes / 8 * 7
            && let Some((_, oldest)) = self.signed.pop_first().or_else(|| is_saved.then(|| self.saved.pop_first())?)
        {
            self.usage.remove(&oldest.given, oldest.bytes);
            self.evicted.push(oldest.given);
        }
        true
    }

    /// Whether evicted records of this kind can come back.
    pub fn has_room(&self, for_saved: bool) -> bool {
        let used = if for_saved { self.saved.values().map(|held| held.bytes).sum() } else { self.usage.bytes };
        used <= self.max_bytes / 2
    }

    /// Each transaction that the gateway has promised, with its fragment and index, in the order of the log.
    pub fn transactions(&self) -> Vec<(FragmentId, u64, Transaction)> {
        let held = self.saved.values().chain(self.signed.values()).filter(|held| !held.given.is_held());
        let mut all: Vec<_> = held.flat_map(|held| held.given.transactions()).collect();
        all.sort_by_key(|(fragment, index, _)| (*fragment, *index));
        all
    }

    /// The certificates of its saved promises that lie above `after`, in the order of the log.
    pub fn certificates_above(&self, after: Position) -> Vec<Arc<Certificate>> {
        let certificates = self.saved.values().filter_map(|held| match &held.given.backing {
            Backing::Certificate { certificate, .. } => {
                Some(((certificate.header.id(), certificate.kind), certificate))
            }
            _ => None,
        });
        BTreeMap::from_iter(certificates.filter(|((id, _), _)| id.position > after)).into_values().cloned().collect()
    }

    /// Takes the votes of an opening that is saved, or has lost.
    pub fn hold_arms(&mut self, votes: Vec<ArmVote>) {
        if let Some(first) = votes.first() {
            self.arms.entry(first.slot).or_insert(votes);
        }
    }

    pub fn arms(&self, slot: Slot) -> Option<&[ArmVote]> {
        self.arms.get(&slot).map(Vec::as_slice)
    }

    /// Takes one gateway's own receipts, as far as they are for fragments that are in doubt here.
    pub fn hold_receipts(&mut self, receipts: &[Vote]) {
        for receipt in receipts {
            self.receipts.entry(receipt.fragment).and_modify(|pool| _ = pool.insert(receipt.signer, *receipt));
        }
    }

    /// Unchecked, and in order of signer.
    pub fn receipts(&self, fragment: &FragmentId) -> Vec<Vote> {
        self.receipts.get(fragment).into_iter().flat_map(BTreeMap::values).copied().collect()
    }

    /// The record of a slot's arming votes, to be appended to its file.
    pub fn stored_arms(&self, slot: Slot) -> Option<Vec<u8>> {
        self.arms(slot).map(file::encode_arms)
    }

    /// The whole file of a slot.
    pub fn stored(&self, slot: Slot) -> Vec<u8> {
        let records = self.in_slot(slot).map(|held| held.given.stored());
        self.stored_arms(slot).into_iter().chain(records).flatten().collect()
    }

    /// Takes in the file of a slot, as far as it is whole. Gives the records that are new.
    pub fn restore(&mut self, slot: Slot, file: &[u8]) -> Vec<Arc<Given>> {
        let mut new = Vec::new();
        for record in file::decode_all(slot, file) {
            match record {
                Stored::Given(given) => new.extend(self.hold(given.clone()).then_some(given)),
                Stored::Arms(votes) => self.hold_arms(votes),
            }
        }
        new
    }

    /// The records that have gone for want of room since the last call.
    pub fn take_evicted(&mut self) -> Vec<Arc<Given>> {
        std::mem::take(&mut self.evicted)
    }

    /// Drops the records whose fragments are in the final log, which ends at `tip`. The others up to there become suspects.
    pub fn review(&mut self, tip: Position, is_final: impl Fn(&Header) -> bool) {
        for shelf in [&mut self.saved, &mut self.signed] {
            shelf.retain(|key, held| {
                if held.is_finished && held.given.slot().saturating_add(VALIDITY_SLOTS) < tip.slot {
                    self.usage.remove(&held.given, held.bytes);
                    return false;
                }
                if !held.passed_over && key.fragment.position <= tip {
                    if is_final(&held.given.header) {
                        self.usage.remove(&held.given, held.bytes);
                        return false;
                    }
                    held.passed_over = true;
                }
                true
            });
        }
        let mut arms = std::mem::take(&mut self.arms);
        arms.retain(|slot, _| *slot >= tip.slot || self.in_slot(*slot).next().is_some());
        self.arms = arms;
        let mut receipts = std::mem::take(&mut self.receipts);
        receipts.retain(|fragment, _| self.in_slot(fragment.position.slot).next().is_some());
        self.receipts = receipts;
    }

    /// Makes suspects of the records below `slot`, which the settled log has reached. A claim window runs by that log, so
    /// a gateway whose own final log trails must not wait for it.
    pub fn note_settled(&mut self, slot: Slot) {
        self.settled_slot = slot;
    }

    fn is_suspect(&self, held: &Held) -> bool {
        !held.is_finished && (held.passed_over || held.given.slot() < self.settled_slot)
    }

    /// Saved ones first, since a claim for a saved promise covers the signed promise before it.
    pub fn suspects(&self) -> Vec<Arc<Given>> {
        let held = self.saved.values().chain(self.signed.values());
        held.filter(|held| self.is_suspect(held)).map(|held| held.given.clone()).collect()
    }

    /// Like [`Book::release`], but the record stays until its transactions have expired.
    pub fn finish(&mut self, given: &Given) {
        self.shelf(given).entry(given.key()).and_modify(|held| held.is_finished = true);
    }

    pub fn release(&mut self, given: &Given) {
        if let Some(held) = self.shelf(given).remove(&given.key()) {
            self.usage.remove(&held.given, held.bytes);
        }
    }

    fn in_slot(&self, slot: Slot) -> impl Iterator<Item = &Held> {
        let onward = [&self.saved, &self.signed].map(|shelf| shelf.range(Key::first_in(slot)..));
        onward.into_iter().flat_map(move |onward| {
            onward.take_while(move |(key, _)| key.fragment.position.slot == slot).map(|(_, held)| held)
        })
    }

    pub fn held_in(&self, slot: Slot) -> Vec<Arc<Given>> {
        self.in_slot(slot).map(|held| held.given.clone()).collect()
    }

    pub fn has_suspect_in(&self, slot: Slot) -> bool {
        self.in_slot(slot).any(|held| self.is_suspect(held))
    }
}
