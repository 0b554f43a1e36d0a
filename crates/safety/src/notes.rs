//! Keeps a gateway's [`Notes`] up to date.

use tidewater_rules::{GatewayId, Notes, Slot};

use crate::{Core, Effect};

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
            self.notes.wishes.retain(|id, _| self.schedule.key(*id).is_ok());
            self.tell(Effect::Keep(self.notes.clone()));
        }
    }
}
