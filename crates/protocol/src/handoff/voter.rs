//! When a gateway's votes go to their leaders, and how often they are repeated. The [`Voter`] decides what they may say.

use std::ops::{Deref, DerefMut};

use tidewater_rules::{Bench, GatewayId, Slot, Votes};
use tidewater_safety::{Agreed, Voter, Witness};

use crate::{Event, Span, context::Context, node::Base};
use tidewater_time::Every;

/// A takeover is usually over by then, and each repeat costs its leader a round of signature checks.
const REPEAT_EVERY: Span = Span::from_ms(100);
pub(crate) struct VoteSender {
    voter: Voter,
    /// The chain has gone on under rules that it lacks, so nobody needs its seal again.
    pub is_left_behind: bool,
    /// The highest wish that any peer can have heard from it. One that it took back before its sync ended is in no quorum.
    pub announced: Slot,
    /// The slot that a quorum last gave up for. It is below the sealed one if this gateway has gone further than the rest.
    agreed: Slot,
    repeat_arm: Every,
    repeat_seal: Every,
}

impl Deref for VoteSender {
    type Target = Voter;

    fn deref(&self) -> &Voter {
        &self.voter
    }
}

impl DerefMut for VoteSender {
    fn deref_mut(&mut self) -> &mut Voter {
        &mut self.voter
    }
}

impl VoteSender {
    /// See [`Voter::new`].
    pub fn new(ctx: &mut Context, me: GatewayId, votes: Option<Votes>, horizon: Slot, signed_off_below: Slot) -> Self {
        let voter = Voter::new(ctx, me, votes, horizon, signed_off_below);
        for statement in [voter.record_from(ctx), voter.highest_wish(ctx)] {
            ctx.when_synced(statement);
        }
        let (repeat_arm, repeat_seal) = Default::default();
        let announced = voter.votes().wished;
        VoteSender { voter, is_left_behind: false, announced, agreed: Slot(0), repeat_arm, repeat_seal }
    }

    pub fn wish(&mut self, ctx: &mut Context, slot: Slot) {
        if self.voter.wish(ctx, slot) {
            let wish = self.voter.highest_wish(ctx);
            ctx.when_synced(wish);
        }
    }

    pub fn arm(&mut self, ctx: &mut Context, agreed: Agreed, bench: Option<Bench>) {
        if self.voter.arm(ctx, agreed, bench) {
            self.repeat_arm = Every::default();
        }
    }

    pub fn seal(&mut self, ctx: &mut Context, agreed: Agreed) {
        if std::mem::replace(&mut self.agreed, agreed.slot()) != agreed.slot() {
            self.repeat_seal = Every::default();
        }
        self.voter.seal(ctx, agreed);
    }

    /// Sends its open votes to their leader, and repeats them.
    pub fn poll(&mut self, Base { ctx, chain, .. }: &mut Base, witness: &Witness) {
        let (voter, running) = (&mut self.voter, chain.running());
        if voter.disown_stale_record(ctx) {
            let record_from = voter.record_from(ctx);
            ctx.when_synced(record_from);
            ctx.event(Event::Rejoined { from: voter.fit_from(), blank: true, stale: true });
        }
        if let Some(slot) = voter.last_armed().filter(|slot| *slot > running)
            && self.repeat_arm.due(ctx.now, ctx.saving.uplink.pace(REPEAT_EVERY))
            && let Some(vote) = voter.arm_vote(ctx)
        {
            ctx.saving.tell_leader(slot, vote);
        }
        voter.follow(chain);
        let sealed = voter.votes().sealed;
        if sealed > running
            && !self.is_left_behind
            && self.repeat_seal.due(ctx.now, ctx.saving.uplink.pace(REPEAT_EVERY))
        {
            // Having sealed for a later slot, it has sealed for this one too, and it may hold the only copy that is left.
            let lower = Some(self.agreed).filter(|agreed| (running + 1..sealed).contains(agreed));
            for slot in lower.into_iter().chain([sealed]) {
                let seal = voter.seal_for(ctx, chain, witness, slot);
                ctx.saving.tell_leader(slot, seal);
            }
        }
    }
}
