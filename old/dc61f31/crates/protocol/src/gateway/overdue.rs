//! When a submission has been held for too long.
//!
//! A gateway takes as much as an open window soon serves. The window can stay far narrower than that, on a slow line
//! or a starved machine. Its users are then better off at another gateway, and go there only once they are refused.
//!
//! What has been forwarded cannot be refused, since a leader may still order it. So the choice is made while there is time:
//! what came before a turn is forwarded only if that turn can still save it, and the next turn is to spare.

use tidewater_rules::{SLOT_MS, Slot};

use super::clients::MAX_SOJOURN;
use crate::{Moment, Span};

/// A turn in which the log grew for less than this had no time to serve a queue.
const SHORTEST_TURN: Span = Span::from_ms(500);

/// The running leader's turn, as far as the log has grown in it.
#[derive(Default)]
pub(super) struct Turn {
    slot: Slot,
    began_at: Moment,
    grew_at: Moment,
    /// What came before it has been called overdue.
    is_spent: bool,
}

impl Turn {
    /// The log last grew at `grew_at`, in `slot`. Once a turn has less than a `trip` left, or has ended, gives the moment
    /// before which all that is still held is overdue. Only growth counts, so a stall or a run of takeovers makes nothing overdue.
    pub fn follow(&mut self, slot: Slot, grew_at: Moment, trip: Span) -> Option<Moment> {
        if slot == self.slot {
            self.grew_at = grew_at;
            return self.spend_after(Span::from_ms(SLOT_MS).saturating_sub(trip).max(MAX_SOJOURN));
        }
        std::mem::replace(self, Turn { slot, began_at: grew_at, grew_at, is_spent: false }).spend_after(SHORTEST_TURN)
    }

    fn spend_after(&mut self, growth: Span) -> Option<Moment> {
        let is_due = !self.is_spent && self.grew_at.since(self.began_at) >= growth;
        self.is_spent |= is_due;
        is_due.then_some(self.began_at)
    }
}
