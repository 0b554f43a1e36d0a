//! Keeps a gateway's [`Notes`] up to date.

use tidewater_rules::{GatewayId, Generation, Notes, PublicKey, Slot};

use crate::{Core, Effect, Statement, Unsynced};

/// Marks the entries of [`Notes::wishes`] that hold a peer's answer. Release 0.4.0 drops those, and could not read a new field.
const ANSWER: GatewayId = 1 << 31;

impl Core {
    pub fn recall_notes(&mut self, notes: Notes) {
        self.notes = notes;
    }

    /// A quorum of operators has ordered a sign-off of the slots below this one, so what is saved there must not grow any more.
    pub fn ordered_below(&self) -> Slot {
        self.notes.ordered_below
    }

    /// Takes that from the board.
    pub fn note_orders(&mut self) {
        if self.board.ordered_below() > self.notes.ordered_below {
            self.notes.ordered_below = self.board.ordered_below();
            self.tell(Effect::Keep(self.notes.clone()));
        }
    }

    pub fn generation(&self, key: &PublicKey) -> Option<Generation> {
        self.notes.generations.get(key).copied()
    }

    /// The number of this folder.
    pub fn own_generation(&self) -> u64 {
        self.generation(&self.public_key()).map_or(0, |own| own.number)
    }

    /// The journal must first say that an old record is out of date, or a crash could leave that one under the new number.
    pub fn announce_generation(&mut self, number: u64) -> Unsynced {
        self.hold(Statement::Generation(Generation::sign(self.schedule.chain(), &self.key, number)))
    }

    pub fn note_generation(&mut self, generation: Generation) {
        if self.generation(&generation.key).is_none_or(|noted| noted.number < generation.number) {
            self.notes.generations.insert(generation.key, generation);
            self.notes.wishes.retain(|id, _| id & ANSWER == 0 || generation.key != self.key.public());
        }
        self.notes.generations.retain(|key, _| *key == self.key.public() || self.schedule.id_of(key).is_some());
        self.tell(Effect::Keep(self.notes.clone()));
    }

    /// What a peer has answered since the last record was lost. A new record drops it.
    pub fn noted_answer(&self, peer: GatewayId) -> Option<Slot> {
        self.notes.wishes.get(&(peer | ANSWER)).copied()
    }

    pub fn note_answer(&mut self, peer: GatewayId, slot: Slot) {
        self.notes.wishes.insert(peer | ANSWER, slot);
        self.tell(Effect::Keep(self.notes.clone()));
    }

    /// It refutes any folder of that peer's which lacks it, even if every gateway has restarted since.
    pub fn noted_wish(&self, peer: GatewayId) -> Slot {
        self.notes.wishes.get(&peer).copied().unwrap_or_default()
    }

    /// A peer whose run began at `first` has synced a wish for `slot` or a later one. That is noted for the run's first slot, and
    /// each time that its length has doubled, so a long run costs few writes.
    pub fn note_wish(&mut self, peer: GatewayId, first: Slot, slot: Slot) {
        let noted = self.noted_wish(peer);
        if slot > noted && slot >= first && (noted < first || slot.since(first) > 2 * noted.since(first)) {
            self.notes.wishes.insert(peer, slot);
            self.notes.wishes.retain(|id, _| self.schedule.key(id & !ANSWER).is_ok());
            self.tell(Effect::Keep(self.notes.clone()));
        }
    }
}
