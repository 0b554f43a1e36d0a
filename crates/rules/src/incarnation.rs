//! Which of a gateway's data folders holds its record.
//!
//! A move and a restored backup leave the same files, so no copy is believed on its own word. The ledger names one folder for
//! each key, and replaces it only under the next number. A folder that its operator has marked for a move carries a *ticket*:
//! the name that it had. Of that folder and all its copies, only the first to put a new name in that one's place keeps the record.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Hash;

/// The ledger's word on one key. The default is that of a gateway that is still on its first folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Incarnation {
    pub number: u64,
    /// A random name.
    pub folder: Hash,
}

impl Default for Incarnation {
    fn default() -> Incarnation {
        Incarnation { number: 0, folder: Hash::ZERO }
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
            // Another folder may have been named since this record was begun, so it can replace only the first.
            None if self.is_pending => Tenure { ticket: self.ticket.or(Some(Incarnation::default().folder)), ..self },
            _ => self,
        }
    }

    pub fn judge(&self, current: Incarnation) -> Succession {
        if current.folder == self.folder {
            Succession::Current
        } else if self.is_pending && self.ticket.is_none_or(|ticket| ticket == current.folder) {
            Succession::Raise(Incarnation { number: current.number + 1, folder: self.folder })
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
        let Succession::Raise(after) = winner.judge(before) else { panic!("the ticket is unspent") };
        assert_eq!(winner.at_start(true, ticket, third).judge(after), Succession::Current);
        assert_eq!(rival.judge(after), Succession::Superseded);
        assert_eq!(Tenure::default().at_start(true, None, third).judge(after), Succession::Superseded);
    }

    #[test]
    fn a_record_that_the_ledger_never_heard_of_does_not_replace_a_later_one() {
        let restarted = Tenure::anew(Hash([1; 32])).at_start(true, None, Hash([2; 32]));
        assert!(matches!(restarted.judge(Incarnation::default()), Succession::Raise(_)));
        assert_eq!(restarted.judge(Incarnation { number: 1, folder: Hash([3; 32]) }), Succession::Superseded);
        assert_eq!(restarted.judge(Incarnation { number: 2, folder: Hash([1; 32]) }), Succession::Current);
    }

    #[test]
    fn a_record_that_is_begun_anew_voids_every_ticket() {
        let moved = Tenure::default().at_start(true, Some(Hash::ZERO), Hash([1; 32]));
        let empty = Tenure::default().at_start(false, None, Hash([2; 32]));
        let Succession::Raise(after) = empty.judge(Incarnation::default()) else { panic!("it replaces any") };
        assert_eq!(moved.judge(after), Succession::Superseded);
    }
}
