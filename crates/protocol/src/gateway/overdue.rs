//! When a submission has been held for too long.
//!
//! A gateway takes as much as an open window soon serves. The window can stay far narrower than that, on a slow line
//! or a starved machine. Its users are then better off at another gateway, and go there only once they are refused.

use tidewater_rules::Slot;

use super::clients::MAX_SOJOURN;
use crate::Moment;

/// The running leader's turn, as far as the log has grown in it.
#[derive(Default)]
pub(super) struct Turn {
    slot: Slot,
    began_at: Moment,
    grew_at: Moment,
}

impl Turn {
    /// The log last grew at `grew_at`, in `slot`. If that ends a turn which had time to serve a queue, gives the moment
    /// before which all that is still held is overdue. So a stall, or a run of takeovers, makes nothing overdue.
    pub fn follow(&mut self, slot: Slot, grew_at: Moment) -> Option<Moment> {
        if slot == self.slot {
            self.grew_at = grew_at;
            return None;
        }
        let last = std::mem::replace(self, Turn { slot, began_at: grew_at, grew_at });
        (last.grew_at.since(last.began_at) >= MAX_SOJOURN).then_some(last.began_at)
    }
}
