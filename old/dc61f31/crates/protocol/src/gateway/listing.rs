//! When a leader or a witness turns to the ledger for want of a wide quorum.

use tidewater_rules::{ArmVote, Errand, FragmentId, Narrow, Opening, Slot};

use super::roster::Roster;
use crate::{
    Moment, Output, Span,
    context::{Context, Every},
};

/// The votes of a wide quorum seldom come this long after those of a quorum. They still count if they do.
pub(super) const WIDE_WAIT: Span = Span::from_ms(50);
const ASK_EVERY: Span = Span::from_ms(100);

/// What the chain waits for meanwhile.
pub(super) const AWAITED: &str = "the ledger, or two thirds of the gateways";

#[derive(Default)]
pub(super) struct Listing {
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

    pub fn is_needed_for(&self, slot: Slot) -> bool {
        self.needed.is_some_and(|(needed, _)| needed == slot)
    }
}

/// Checks that enough witnesses can sign for a valid opening.
pub(super) fn check(ctx: &Context, opening: &Opening, slot: Slot, parent: FragmentId) -> Result<(), Narrow> {
    let (list, schedule) = (ctx.armed_slots(), &ctx.schedule);
    if list.signers(slot, &opening.votes, schedule)?.len() < schedule.duty(slot)?.rule.receipts {
        return Err(Narrow::Unlisted);
    }
    list.allows(opening, slot, parent, schedule)
}

/// Whether too few gateways that have a record of `slot` are up to do without the ledger.
pub(super) fn is_narrow(ctx: &Context, roster: &Roster, slot: Slot) -> bool {
    ctx.schedule.epoch(slot).is_ok_and(|epoch| {
        let up = roster.alive(ctx.now).filter(|(id, said)| said.covers_from <= slot && epoch.member(*id).is_some());
        (epoch.quorum()..epoch.wide_quorum(ctx.schedule.genesis())).contains(&up.count())
    })
}
