//! Asks the ledger to list a slot that a leader or a witness cannot take up without, for want of a wide quorum.

use tidewater_messages::Output;
use tidewater_rules::{ArmVote, Errand, Slot};
use tidewater_time::{Every, Moment, Span};

use crate::Context;

const ASK_EVERY: Span = Span::from_ms(100);

#[derive(Default)]
pub struct Listing {
    /// The slot that it needs the ledger for, and since when.
    needed: Option<(Slot, Moment)>,
    ask: Every,
}

impl Listing {
    /// Has the ledger list the slot of these votes, once that has been needed for the time of `patience`.
    pub fn need(&mut self, ctx: &mut Context, votes: &[ArmVote], patience: Span) {
        let Some(slot) = votes.first().map(|vote| vote.slot) else { return };
        if self.needed.is_none_or(|(needed, _)| needed < slot) {
            *self = Listing { needed: Some((slot, ctx.now)), ask: Every::default() };
        }
        if self.needed.is_some_and(|(_, since)| ctx.since(since) >= patience) && self.ask.due(ctx.now, ASK_EVERY) {
            ctx.outputs().push(Output::Errand(Errand::List(votes.to_vec())));
        }
    }

    /// Has the list read, and nothing added to it.
    pub fn read(&mut self, ctx: &mut Context) {
        if self.ask.due(ctx.now, ASK_EVERY) {
            ctx.outputs().push(Output::Errand(Errand::List(Vec::new())));
        }
    }

    pub fn is_needed_for(&self, slot: Slot) -> bool {
        self.needed.is_some_and(|(needed, _)| needed == slot)
    }
}
