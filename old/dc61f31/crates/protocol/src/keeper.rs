//! Keeps a gateway's data folder and the ledger agreed on which folder holds its record. See [`Tenure`].
//!
//! Its driver writes [`Keeper::tenure`] to disk whenever that changes, and only then puts its question to the ledger.

use tidewater_rules::{Hash, Incarnation, Recovered, Slot, Succession, Tenure, Votes};

pub struct Keeper {
    pub tenure: Tenure,
    /// For [`crate::LedgerWord::is_superseded`].
    pub is_superseded: Option<bool>,
    /// Where the record that the tenure belongs to begins. `None` until the gateway has begun one.
    record_from: Option<Slot>,
    /// An earlier process began that record.
    has_restarted: bool,
    has_question: bool,
}

impl Keeper {
    pub fn new(stored: Tenure, recovered: &Recovered, random: Hash) -> Keeper {
        let record_from = recovered.votes.clone().filter(Votes::is_record).map(|votes| votes.covers_from);
        let has_record = record_from.is_some();
        Keeper {
            tenure: stored.at_start(has_record, recovered.ticket, random),
            is_superseded: (!has_record).then_some(false),
            record_from,
            has_restarted: true,
            has_question: has_record,
        }
    }

    /// Takes [`crate::Status::record_from`], as it is after the gateway was given the last verdict. A gateway that only waits
    /// on an empty folder has begun no record, and so leaves the ledger as it is.
    pub fn follow(&mut self, record_from: Option<Slot>, random: Hash) {
        if record_from.is_some() && record_from != self.record_from {
            *self = Keeper {
                tenure: Tenure::anew(random),
                is_superseded: Some(false),
                record_from,
                has_restarted: false,
                has_question: true,
            };
        }
    }

    /// Whether to ask the ledger for the key's incarnation.
    pub fn has_question(&self) -> bool {
        self.has_question
    }

    /// Takes the ledger's answer, and gives the incarnation to ask it for next.
    pub fn hear(&mut self, current: Incarnation) -> Option<Incarnation> {
        match self.tenure.judge(current, self.record_from.unwrap_or_default(), self.has_restarted) {
            Succession::Raise(next) => return Some(next),
            Succession::Current => (self.tenure.is_pending, self.is_superseded) = (false, Some(false)),
            Succession::Superseded => (self.record_from, self.is_superseded) = (None, Some(true)),
        }
        self.has_question = false;
        None
    }
}
