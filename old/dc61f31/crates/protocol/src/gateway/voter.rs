//! When a gateway's votes go to their leaders, and how often they are repeated. The [`Voter`] decides what they may say.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
};

use tidewater_rules::{Bench, FragmentId, GatewayId, Slot, Votes};
use tidewater_safety::{Agreed, Unsynced, Voter, Witness};

use crate::{
    Delivery, Event, Moment, Span,
    context::{Context, Every},
    node::Base,
};

/// A takeover is usually over by then, and each repeat costs its leader a round of signature checks.
const REPEAT_EVERY: Span = Span::from_ms(100);
/// Checkpoint votes are spread over this time, so that all gateways do not sync and write to the leader at once.
const CHECKPOINT_SPREAD: Span = Span::from_ms(300);
/// A checkpoint this early in a slot follows a takeover, and users of the adopted tail wait for it.
const EARLY_SEQUENCES: u32 = 8;

/// The fragments of one slot on which its leader has asked for a checkpoint, newest first.
#[derive(Default)]
pub(super) struct CheckpointRequests {
    asked: VecDeque<FragmentId>,
    vote_at: Option<Moment>,
}

impl CheckpointRequests {
    pub fn add(&mut self, fragment: FragmentId) {
        if !self.asked.contains(&fragment) {
            self.asked.truncate(3);
            self.asked.push_front(fragment);
        }
    }
}

pub(super) struct VoteSender {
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
            && self.repeat_arm.due(ctx.now, ctx.line.pace(REPEAT_EVERY))
            && let Some(vote) = voter.arm_vote(ctx)
        {
            tell_leader(ctx, slot, vote);
        }
        voter.follow(chain);
        let sealed = voter.votes().sealed;
        if sealed > running && !self.is_left_behind && self.repeat_seal.due(ctx.now, ctx.line.pace(REPEAT_EVERY)) {
            // Having sealed for a later slot, it has sealed for this one too, and it may hold the only copy that is left.
            let lower = Some(self.agreed).filter(|agreed| (running + 1..sealed).contains(agreed));
            for slot in lower.into_iter().chain([sealed]) {
                let seal = voter.seal_for(ctx, chain, witness, slot);
                tell_leader(ctx, slot, seal);
            }
        }
    }

    pub fn vote_checkpoint(&self, Base { ctx, chain, .. }: &mut Base, requests: &mut CheckpointRequests) {
        let Some(place) = requests.asked.iter().position(|id| chain.is_saved_in_log(id)) else {
            return;
        };
        let fragment = requests.asked[place];
        let due = *requests
            .vote_at
            .get_or_insert_with(|| ctx.now + Span::from_micros(ctx.random() % CHECKPOINT_SPREAD.micros()));
        if ctx.now < due && fragment.position.sequence >= EARLY_SEQUENCES {
            return;
        }
        requests.vote_at = None;
        requests.asked.truncate(place);
        if let Some(vote) = self.voter.checkpoint_vote(ctx, chain, fragment) {
            tell_leader(ctx, fragment.position.slot, vote);
        }
    }
}

/// Sends a vote to the leader of `slot`, once the journal is on disk. Under rules that it lacks, any member may be that.
fn tell_leader(ctx: &mut Context, slot: Slot, vote: Unsynced) {
    let members = || ctx.schedule.epoch(slot).iter().flat_map(|epoch| &epoch.members).map(|member| member.id).collect();
    let to = ctx.leader(slot).map_or_else(members, |leader| vec![leader]);
    ctx.send_when_synced(to, Delivery::Urgent, vote);
}
