//! Which transactions may still run. It does no I/O.
//!
//! This follows from the log's last [`PENDING_BLOCKS`] blocks, so every adapter comes to the same, also after a restart.
//! An adapter adds only the entries that it has sent and not yet read back.

mod kept;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use alloy_primitives::{Address, B256};
use tidewater_client::{Cursor, Transaction};
use tidewater_rules::{PublicKey, Slot};
use tokio::sync::{OwnedSemaphorePermit, SetOnce};

use self::kept::KeptRoom;
use super::{Account, queue::MAX_AHEAD, states::State};
use crate::{
    block::Block,
    carry::{self, WAITING_BLOCKS, is_waiting},
    chain::{Draft, Offer},
    error::RpcError,
    room::Share,
    transaction::Signed,
};

/// For how many blocks after the one that skipped it a transaction is sent again.
pub const RESEND_BLOCKS: u64 = 60;
/// The last entry that an adapter signs for it can take 30 more: it is valid for 20 slots, and the adapter may be late.
pub const PENDING_BLOCKS: u64 = RESEND_BLOCKS + 30;
/// For so many blocks, the other adapters leave a skipped transaction to the one that sent it.
const OWNERS_BLOCKS: u64 = 2;
/// With these as the top 16 bits of its Tidewater nonce, an entry asks all adapters to send its transaction again if it is
/// skipped. So does one that waits. No block depends on this.
const KEEP_MARK: u64 = 0xea72;

pub fn keeping_nonce(unix_ms: u64) -> u64 {
    KEEP_MARK << 48 | unix_ms
}

/// Set once an entry is saved and no other transaction has taken its nonce first, or else to why not.
pub type Ticket = Arc<SetOnce<Result<(), RpcError>>>;

/// A sender, a nonce and a hash.
type Key = (Address, u64, B256);

#[derive(Default)]
pub struct Backlog {
    held: BTreeMap<Key, Held>,
    keys: HashMap<B256, Key>,
    /// The number and the slot of the last final block.
    last_final: Option<(u64, Slot)>,
    /// Counts each sending and reading of an entry.
    sightings: u64,
}

pub struct Held {
    pub signed: Arc<Signed>,
    /// A transaction that has run keeps its place until that is final, since a rewind makes it pending again.
    pub places: Vec<Place>,
    /// Set once a final block has skipped it, if the adapters are to send it again.
    skipped: Option<Skipped>,
    /// Whether the engine has passed over an entry of it that does not wait, in a block that need not be final.
    pub was_skipped: bool,
    /// For how many more blocks a final entry of it waits in the log.
    waits_for: u64,
    /// What it has taken each time that this adapter saved it before its turn.
    pub ahead_room: Vec<OwnedSemaphorePermit>,
    pub is_being_resent: bool,
}

/// An entry that carries a transaction, and is in no final block yet.
pub struct Place {
    /// With its index, once it has been read. A queued message has none.
    entry: Option<(u64, Transaction)>,
    /// `None` until it is read, and again after a rewind. Its gateway then sends it anew, as long as it is valid.
    cursor: Option<Cursor>,
    last_slot: Slot,
    sighting: u64,
    pub ticket: Ticket,
    /// These two are only for what this adapter has sent.
    pub room: Option<Share>,
    pub account: Option<Arc<Account>>,
}

struct Skipped {
    /// How many blocks have become final since.
    age: u64,
    /// Who signed the entry.
    by: PublicKey,
}

impl Place {
    fn mark(&self) -> u64 {
        self.entry.as_ref().map_or(0, |(_, entry)| entry.fields().nonce())
    }

    pub fn is_early(&self) -> bool {
        is_waiting(self.mark())
    }

    pub fn asks_to_be_kept(&self) -> bool {
        self.is_early() || self.mark() >> 48 == KEEP_MARK
    }

    /// Sorts as the log does, or will.
    pub fn order(&self) -> (bool, u64) {
        (self.cursor.is_none(), self.sighting)
    }

    fn is_of(&self, entry: &Transaction) -> bool {
        self.entry.as_ref().is_some_and(|(_, own)| own.id() == entry.id())
    }

    fn is_closed_by(&self, slot: Slot) -> bool {
        self.cursor.map_or(self.last_slot, |cursor| cursor.position().slot) <= slot
    }

    /// One that the log has never shown has given no wallet a hash.
    fn is_owed_a_run(&self) -> bool {
        self.asks_to_be_kept() && (self.cursor.is_some() || self.ticket.initialized())
    }
}

impl Held {
    pub fn waits_in_log(&self) -> bool {
        self.waits_for > 0 || self.places.iter().any(Place::is_early)
    }

    /// Whether it may run whatever the adapters do.
    pub fn is_in_log(&self) -> bool {
        self.waits_for > 0 || !self.places.is_empty()
    }

    /// Of the entry that an adapter has sent for it in its turn.
    pub fn ticket(&self) -> Option<Ticket> {
        self.places.iter().find(|place| place.asks_to_be_kept() && !place.is_early()).map(|place| place.ticket.clone())
    }

    /// Whether the adapters will send it in its turn.
    pub fn is_kept(&self) -> bool {
        self.skipped_ago().is_some_and(|age| age < RESEND_BLOCKS) || self.places.iter().any(Place::is_early)
    }

    /// Whether it falls to the adapter with the key `own` to send it again.
    pub fn is_due(&self, own: PublicKey) -> bool {
        let is_ours = |skipped: &Skipped| skipped.by == own || skipped.age >= OWNERS_BLOCKS;
        self.skipped.as_ref().is_some_and(is_ours) && self.ticket().is_none()
    }

    pub fn skipped_ago(&self) -> Option<u64> {
        self.skipped.as_ref().map(|skipped| skipped.age)
    }

    /// The first entry that is in the log and not final, with its index.
    pub fn saved_entry(&self) -> Option<(u64, Transaction)> {
        let read = self.places.iter().filter(|place| place.cursor.is_some() && place.entry.is_some());
        read.min_by_key(|place| place.order())?.entry.clone()
    }

    pub fn has_entry(&self) -> bool {
        self.places.iter().any(|place| place.entry.is_some())
    }
}

impl Backlog {
    pub fn get(&self, hash: &B256) -> Option<&Held> {
        self.held.get(self.keys.get(hash)?)
    }

    pub fn get_mut(&mut self, hash: &B256) -> Option<&mut Held> {
        self.held.get_mut(self.keys.get(hash)?)
    }

    /// An account's transactions from `nonce` on, in the order of their nonces.
    pub fn of(&self, from: Address, nonce: u64) -> impl Iterator<Item = &Held> {
        self.held.range((from, nonce, B256::ZERO)..=(from, u64::MAX, B256::repeat_byte(0xff))).map(|(_, held)| held)
    }

    /// The others with the same sender and nonce.
    pub fn rivals<'a>(&'a self, signed: &'a Signed) -> impl Iterator<Item = &'a Held> {
        let nonce = signed.claim.nonce;
        let same = self.of(signed.from, nonce).take_while(move |held| held.signed.claim.nonce == nonce);
        same.filter(|held| held.signed.hash != signed.hash)
    }

    /// An account's part of the room for what is saved before its turn.
    pub fn ahead_bytes(&self, from: Address) -> usize {
        self.of(from, 0).flat_map(|held| &held.ahead_room).map(OwnedSemaphorePermit::num_permits).sum()
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    pub fn final_block(&self) -> u64 {
        self.last_final.map_or(0, |(number, _)| number)
    }

    /// An engine that replays comes to such slots again.
    pub fn has_finalized(&self, slot: Slot) -> bool {
        self.last_final.is_some_and(|(_, last)| slot <= last)
    }

    fn hold(&mut self, signed: &Arc<Signed>) -> &mut Held {
        let key = (signed.from, signed.claim.nonce, signed.hash);
        self.keys.insert(signed.hash, key);
        self.held.entry(key).or_insert_with(|| Held {
            signed: signed.clone(),
            places: Vec::new(),
            skipped: None,
            was_skipped: false,
            waits_for: 0,
            ahead_room: Vec::new(),
            is_being_resent: false,
        })
    }

    /// The place of an entry, or of a message in `slot`. A new one is the last in the order.
    fn place(&mut self, signed: &Arc<Signed>, entry: Option<&Transaction>, slot: Slot) -> &mut Place {
        self.sightings += 1;
        let (sighting, places) = (self.sightings, &mut self.hold(signed).places);
        let is_same = |place: &Place| entry.map_or(place.entry.is_none(), |entry| place.is_of(entry));
        let at = places.iter().position(is_same).unwrap_or_else(|| {
            places.reserve_exact(1);
            places.push(Place {
                entry: entry.map(|entry| (0, entry.clone())),
                cursor: None,
                last_slot: entry.map_or(slot, |entry| entry.fields().last_slot()),
                sighting,
                ticket: Ticket::default(),
                room: None,
                account: None,
            });
            places.len() - 1
        });
        &mut places[at]
    }

    /// This adapter has sent an entry. It may have been read back already.
    pub fn sent(&mut self, signed: &Arc<Signed>, entry: &Transaction) -> &mut Place {
        self.place(signed, Some(entry), Slot::default())
    }

    /// The gateways have not saved it.
    pub fn failed(&mut self, hash: &B256, entry: &Transaction, why: RpcError) {
        let Some(held) = self.get_mut(hash) else { return };
        held.places.retain(|place| {
            let is_lost = place.is_of(entry) && !place.is_owed_a_run();
            !(is_lost && place.ticket.set(Err(why.clone())).is_ok())
        });
        if !held.is_in_log() && held.skipped.is_none() {
            self.forget(hash);
        }
    }

    /// The log has an entry or a message. If a rival came first, the ticket waits until it runs, or its block is final.
    pub fn read(&mut self, signed: &Arc<Signed>, offer: &Offer) {
        let is_ahead = |rival: &Held| rival.waits_for > 0 || rival.places.iter().any(|place| place.cursor.is_some());
        let (is_contested, sighting) = (self.rivals(signed).any(is_ahead), self.sightings + 1);
        let place = self.place(signed, offer.entry.as_ref().map(|(_, entry)| entry), offer.cursor.position().slot);
        (place.entry, place.cursor, place.sighting) = (offer.entry.clone(), Some(offer.cursor), sighting);
        if !is_contested {
            _ = place.ticket.set(Ok(()));
        }
    }

    /// The open block has run it, so no rival has come first.
    pub fn ran(&mut self, hash: &B256, gas_used: u64) {
        for place in self.get_mut(hash).into_iter().flat_map(|held| &mut held.places) {
            place.room.iter_mut().for_each(|share| share.shrink(gas_used));
            _ = place.ticket.set(Ok(()));
        }
    }

    /// `None` undoes all that is not final.
    pub fn rewind(&mut self, to: Option<Cursor>) {
        self.places().filter(|place| place.cursor > to).for_each(|place| place.cursor = None);
        self.held.values_mut().for_each(|held| held.was_skipped = false);
    }

    /// Frees the room of what a closed slot has, so that the next slot fills while this one is executed.
    pub fn make_room(&mut self, slot: Slot) {
        self.places().filter(|place| place.is_closed_by(slot)).for_each(|place| place.room = None);
    }

    fn places(&mut self) -> impl Iterator<Item = &mut Place> {
        self.held.values_mut().flat_map(|held| &mut held.places)
    }

    fn forget(&mut self, hash: &B256) -> Option<Held> {
        self.held.remove(&self.keys.remove(hash)?)
    }

    /// Lets go of a transaction whose nonce a final block has used.
    fn outdate(&mut self, hash: &B256) {
        let Some(Held { signed, places, .. }) = self.forget(hash) else { return };
        places.iter().for_each(|place| _ = place.ticket.set(Err(RpcError::nonce_taken(signed.claim.nonce))));
    }

    /// Lets go of what a final block has run. Gives the accounts whose states after it [`Backlog::finalize`] needs.
    pub fn take_ran(&mut self, block: &Draft) -> Vec<Address> {
        for offer in block.offers.iter().filter(|offer| offer.has_run) {
            let Some(Held { signed, places, .. }) = self.forget(&offer.hash) else { continue };
            places.iter().for_each(|place| _ = place.ticket.set(Ok(())));
            Vec::from_iter(self.rivals(&signed).map(|rival| rival.signed.hash))
                .iter()
                .for_each(|hash| self.outdate(hash));
        }
        let is_skipped = |place: &Place| place.asks_to_be_kept() && place.is_closed_by(block.slot);
        let open = self
            .held
            .values()
            .filter(|held| held.skipped.is_some() || held.waits_for > 0 || held.places.iter().any(is_skipped));
        let mut accounts = Vec::from_iter(open.map(|held| held.signed.from));
        accounts.dedup();
        accounts
    }

    /// Keeps what a final block has skipped, and lets go of what can run no more. An account with no state counts as sound.
    pub fn finalize(&mut self, header: &Block, block: &Draft, states: &HashMap<Address, State>) {
        let passed = header.number - self.final_block();
        self.last_final = Some((header.number, block.slot));
        let waiting: HashSet<B256> = carry::waiting_in(block).map(|(_, offer)| offer.hash).collect();
        let (mut used, mut closed, mut room) = (Vec::new(), Vec::new(), KeptRoom::default());
        // Those that wait in the log before the entry at hand. One that cannot pay is not kept, but may yet be paid and run.
        let mut ahead = HashSet::new();
        // Those that the next block could not run, and those of them that have missed their turn or fit no block.
        let (mut stuck, mut passed_over) = (HashSet::new(), HashSet::new());
        // The account at hand, and the nonce that follows its skipped transactions with no gap.
        let mut in_turn = None;
        for held in self.held.values_mut() {
            let Signed { from, hash, claim, .. } = *held.signed;
            if states.get(&from).is_some_and(|state| state.nonce > claim.nonce) {
                used.push(hash);
                continue;
            }
            // Anyone can put marked junk in the log, and some of it costs nothing.
            let suits = |state: &State| {
                state.balance >= claim.cost && !state.balance.is_zero() && claim.nonce - state.nonce < MAX_AHEAD
            };
            let (state, fits) = (states.get(&from), held.signed.fits(header));
            let is_sound = fits && state.is_none_or(suits);
            if let Some(state) = state.filter(|state| !held.signed.can_run(state.balance, header)) {
                stuck.insert(hash);
                passed_over.extend((!fits || state.nonce == claim.nonce).then_some(hash));
            }
            ahead.extend((held.waits_for > passed && !passed_over.contains(&hash)).then_some(hash));
            held.waits_for =
                if waiting.contains(&hash) { WAITING_BLOCKS - 1 } else { held.waits_for.saturating_sub(passed) };
            held.skipped.iter_mut().for_each(|skipped| skipped.age += passed);
            held.skipped.take_if(|skipped| !is_sound || skipped.age >= PENDING_BLOCKS);
            let places = held.places.extract_if(.., |place| place.is_closed_by(block.slot));
            let places = Vec::from_iter(places.filter(Place::asks_to_be_kept));
            let is_next = |state: &State| claim.nonce == state.nonce || in_turn == Some((from, claim.nonce));
            let is_blocked = stuck.contains(&hash) || !state.is_none_or(is_next);
            if !is_blocked && (held.skipped.is_some() || !places.is_empty()) {
                in_turn = Some((from, claim.next_nonce));
            }
            if held.skipped.is_some() {
                room.add(&held.signed, is_blocked);
            }
            closed.extend(places.into_iter().map(|place| (hash, is_sound, is_blocked, place)));
        }
        used.iter().for_each(|hash| self.outdate(hash));
        closed.sort_by_key(|(.., place)| place.order());
        for (hash, is_sound, is_blocked, place) in closed {
            let is_behind = |held: &Held| self.rivals(&held.signed).any(|rival| ahead.contains(&rival.signed.hash));
            let is_wanted = place.is_owed_a_run() && is_sound && !self.get(&hash).is_some_and(is_behind);
            let will_run = is_wanted && self.keep(&hash, &place, &stuck, is_blocked, &mut room);
            ahead.extend(waiting.get(&hash).filter(|hash| !passed_over.contains(*hash)));
            let why = match waiting.contains(&hash) {
                true => "another took its nonce first; it may run only if that one does not",
                false => "it has not run, and is not kept; send it again",
            };
            _ = place.ticket.set(if will_run { Ok(()) } else { Err(RpcError::unavailable(why)) });
        }
        self.held
            .retain(|(.., hash), held| held.is_in_log() || held.skipped.is_some() || self.keys.remove(hash).is_none());
    }

    /// It replaces a rival that an earlier block has skipped. One that this block has skipped first, or that waits, stays.
    /// But one that is `stuck` yields to one that is not, so that a stale copy cannot push out its replacement.
    fn keep(
        &mut self,
        hash: &B256,
        place: &Place,
        stuck: &HashSet<B256>,
        is_blocked: bool,
        room: &mut KeptRoom,
    ) -> bool {
        let (Some(held), Some((_, entry))) = (self.get(hash), &place.entry) else { return false };
        let rivals = Vec::from_iter(self.rivals(&held.signed).filter(|rival| rival.skipped.is_some()));
        let is_new = held.skipped.is_none();
        let stays = |rival: &&Held| match [&rival.signed.hash, hash].map(|hash| stuck.contains(hash)) {
            [false, false] => rival.skipped_ago() == Some(0) || rival.waits_for > 0,
            [true, true] => rival.signed.claim.fee_cap >= held.signed.claim.fee_cap,
            [_, is_stuck] => is_stuck,
        };
        if rivals.iter().any(stays) || (is_new && !room.fits(&held.signed, is_blocked)) {
            return false;
        }
        if is_new {
            room.add(&held.signed, is_blocked);
        }
        let replaced = Vec::from_iter(rivals.iter().map(|rival| (rival.signed.hash, None)));
        for (hash, skipped) in
            replaced.into_iter().chain([(*hash, Some(Skipped { age: 0, by: entry.fields().sender() }))])
        {
            self.get_mut(&hash).expect("it was just found").skipped = skipped;
        }
        true
    }

    /// The skipped transactions that could run now, since no gap and no fee cap is in their way.
    pub fn runnable(&self, states: &HashMap<Address, State>, head: &Block) -> Vec<&Held> {
        let in_turn = states.iter().flat_map(|(&from, state)| {
            let unused = self.unused_after(0, from, state, head);
            self.viable(from, state, head).take_while(move |held| held.signed.claim.nonce < unused)
        });
        in_turn.filter(|held| held.skipped.is_some() && held.is_kept()).collect()
    }
}

#[cfg(test)]
mod tests;
