//! A vote that names the change which it is about.
//!
//! Terms alone do not. The same ones call an order off today, and tomorrow ask to undo it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::Terms;

use crate::{AdoptionStatus, Ordered, Rejection, rejection::valid};

/// The first version of the rules under which the ledger takes a [`Vote`], and ends the votes against an order with it.
pub const VOTE_RULES: u32 = 6;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    /// The terms that the voter saw ordered or, with no order, those of the newest epoch.
    pub from: Terms,
    /// If these are the same, it only takes the voter's last vote back.
    pub to: Terms,
    /// The [`Ordered::height`] of the order that it would call off.
    pub calls_off: Option<u64>,
}

impl Vote {
    fn new(current: &Terms, ordered: Option<&Ordered>, to: Terms) -> Vote {
        let from = ordered.map_or(current, |ordered| &ordered.terms).clone();
        Vote { from, calls_off: ordered.filter(|_| to == *current).map(|ordered| ordered.height), to }
    }

    /// Refuses a vote that would now mean another change than its signer saw. One that has got its way is harmless.
    pub fn require_open(&self, current: &Terms, ordered: Option<&Ordered>) -> Result<(), Rejection> {
        let now = Vote::new(current, ordered, self.to.clone());
        let why = match self.calls_off {
            Some(_) => "the order that this vote would call off is in the schedule already, or has been replaced",
            None => "other terms have been ordered since this vote was made; see `tidewater rules show --genesis FILE`",
        };
        valid(now == *self || now.from == now.to, why)
    }
}

impl AdoptionStatus {
    /// The terms that the chain gets if nobody votes again.
    pub fn coming_terms(&self) -> &Terms {
        self.ordered.as_ref().map_or(&self.terms, |ordered| &ordered.terms)
    }

    pub fn vote_for(&self, terms: Terms) -> Vote {
        Vote::new(&self.terms, self.ordered.as_ref(), terms)
    }
}
