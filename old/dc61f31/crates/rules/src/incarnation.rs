//! Which of a gateway's data folders holds its record.
//!
//! A move and a restored backup leave the same files, so no copy is believed on its own word. The ledger names one folder for
//! each key, and replaces it only under the next number. A folder that its operator has marked for a move carries a *ticket*:
//! the name that it had. Of that folder and all its copies, only the first to put a new name in that one's place keeps the record.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Slot};

/// The ledger's word on one key. The default is that of a gateway that is still on its first folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Incarnation {
    pub number: u64,
    /// A random name.
    pub folder: Hash,
    /// Where that folder's record begins.
    pub record_from: Slot,
}

impl Default for Incarnation {
    fn default() -> Incarnation {
        Incarnation { number: 0, folder: Hash::ZERO, record_from: Slot(0) }
    }
}

/// A folder's own word. It must be on disk before the ledger is asked to take it, and must not survive in a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tenure {
    pub folder: Hash,
    /// The ticket that this name was drawn for. Without one, the folder's record was begun anew, and replaces any other.
    pub ticket: Option<Hash>,
    /// The ledger is not known to have taken the name.
    pub is_pending: bool,
}

impl Default for Tenure {
    fn default() -> Tenure {
        Tenure { folder: Incarnation::default().folder, ticket: None, is_pending: false }
    }
}

/// What follows from the ledger's word for a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succession {
    Current,
    /// The gateway has run on another folder since.
    Superseded,
    /// Ask the ledger for this, and judge its answer.
    Raise(Incarnation),
}

impl Tenure {
    /// For a record that is begun anew.
    pub fn anew(random: Hash) -> Tenure {
        Tenure { folder: random, ticket: None, is_pending: true }
    }

    /// What a start goes by. One that finds the same ticket again keeps its name, which the ledger may have taken already.
    pub fn at_start(self, has_record: bool, ticket: Option<Hash>, random: Hash) -> Tenure {
        match ticket {
            _ if !has_record => Tenure::anew(random),
            Some(_) if ticket != self.ticket => Tenure { ticket, ..Tenure::anew(random) },
            _ => self,
        }
    }

    /// For a folder whose record begins at `record_from`. If the gateway `has_restarted` since it began that record, another
    /// may have been begun in between, and is not replaced.
    pub fn judge(&self, current: Incarnation, record_from: Slot, has_restarted: bool) -> Succession {
        let is_newer = !has_restarted || record_from > current.record_from;
        if current.folder == self.folder {
            Succession::Current
        } else if self.is_pending && self.ticket.map_or(is_newer, |ticket| ticket == current.folder) {
            Succession::Raise(Incarnation { number: current.number + 1, folder: self.folder, record_from })
        } else {
            Succession::Superseded
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_serves_one_folder_however_often_that_starts() {
        let [first, second, third] = [1, 2, 3].map(|byte| Hash([byte; 32]));
        let (ticket, before) = (Some(Hash::ZERO), Incarnation::default());
        let [winner, rival] = [first, second].map(|random| Tenure::default().at_start(true, ticket, random));
        let Succession::Raise(after) = winner.judge(before, Slot(0), true) else { panic!("the ticket is unspent") };
        assert_eq!(winner.at_start(true, ticket, third).judge(after, Slot(0), true), Succession::Current);
        assert_eq!(rival.judge(after, Slot(0), true), Succession::Superseded);
        assert_eq!(Tenure::default().at_start(true, None, third).judge(after, Slot(0), true), Succession::Superseded);
    }

    #[test]
    fn a_record_that_the_ledger_never_heard_of_replaces_an_earlier_one_and_no_later_one() {
        let restarted = Tenure::anew(Hash([1; 32])).at_start(true, None, Hash([2; 32]));
        for (other_from, replaces) in [(8, true), (9, false), (10, false)] {
            let other = Incarnation { number: 1, folder: Hash([3; 32]), record_from: Slot(other_from) };
            assert_eq!(restarted.judge(other, Slot(9), true) != Succession::Superseded, replaces);
        }
    }

    #[test]
    fn a_record_that_is_begun_anew_voids_every_ticket() {
        let moved = Tenure::default().at_start(true, Some(Hash::ZERO), Hash([1; 32]));
        let empty = Tenure::default().at_start(false, None, Hash([2; 32]));
        let Succession::Raise(after) = empty.judge(Incarnation::default(), Slot(0), false) else {
            panic!("it replaces any")
        };
        assert_eq!(moved.judge(after, Slot(0), true), Succession::Superseded);
    }
}
