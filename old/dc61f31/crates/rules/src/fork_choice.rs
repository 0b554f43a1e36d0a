//! Which certified fragments are a node's log, and how much of that is saved.
//!
//! The protocol decides this in memory. The store decides it again from the journal, for readers and after a restart. A
//! read has to agree with the answer that a user got, so both go by these two rules.

use crate::{Position, Slot};

/// Whether a certified fragment becomes the end of a log that now ends at `end`.
///
/// The later slot wins, and then the higher sequence number. Of two at one position, which takes a lie, the first stays.
pub fn supersedes(certified: Position, end: Position) -> bool {
    certified > end
}

/// A fragment of the log.
pub struct Step {
    pub slot: Slot,
    pub has_receipts: bool,
}

/// How many more fragments are saved by the next receipts, given those above the saved part in order.
///
/// Receipts vouch for the earlier fragments of their own slot only. So a tail that a takeover has adopted holds back all
/// that follows it, until a checkpoint covers it.
pub fn next_saved(unsaved: impl IntoIterator<Item = Step>) -> Option<usize> {
    let mut unsaved = unsaved.into_iter().peekable();
    let slot = unsaved.peek()?.slot;
    let place = unsaved.take_while(|step| step.slot == slot).position(|step| step.has_receipts)?;
    Some(place + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_save_the_earlier_fragments_of_their_own_slot_only() {
        let saved = |log: &[(u64, bool)]| {
            next_saved(log.iter().map(|&(slot, has_receipts)| Step { slot: Slot(slot), has_receipts }))
        };
        assert_eq!(saved(&[(1, false), (1, true), (1, true)]), Some(2));
        assert_eq!(saved(&[(1, false), (2, true)]), None);
        assert_eq!(saved(&[]), None);
    }
}
