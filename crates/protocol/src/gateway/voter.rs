//! A gateway's binding votes: arming, sealing and checkpoints. Each leaves only after the journal is on disk.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tidewater_rules::{
    ArmVote, Certificate, FragmentId, GatewayId, Hash, Header, MAX_REPORT_HEADERS, Record, Report, Seal, SignedSeal,
    Slot, Vote, VoteKind, Votes,
};

use super::inquest::Finding;
use crate::{
    Delivery, Event, Message, Moment, Span,
    chain::Chain,
    context::{Context, Deferred, Every, memory::Disk},
    node::Base,
};

/// A takeover is usually over by then, and each repeat costs its leader a round of signature checks.
const REPEAT_EVERY: Span = Span::from_ms(100);
/// Checkpoint votes are spread over this time, so that all gateways do not sync and write to the leader at once.
const CHECKPOINT_SPREAD: Span = Span::from_ms(300);
/// A checkpoint this early in a slot follows a takeover, and users of the adopted tail wait for it.
const EARLY_SEQUENCES: u32 = 8;
/// A seal reports this many slots at most, the last that the gateway has witnessed. No walk goes below a report of a seal
/// that it uses, so the seal says nothing of earlier slots.
pub(super) const MAX_REPORTS: usize = 2;
/// The same for the slots that it has armed. A walk could pass so many only if they were void, and those are left out.
pub(super) const MAX_ARMED: usize = 512;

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

pub(super) struct Voter {
    me: GatewayId,
    pub votes: Votes,
    /// The first slot in which it is sure to have signed nothing before this start.
    pub fit_from: Slot,
    /// Operators have ordered a sign-off of the slots below this one, so what is saved there must not grow any more.
    pub ordered_below: Slot,
    /// The chain has gone on under rules that it lacks, so nobody needs its seal again.
    pub is_left_behind: bool,
    /// The armed slots that its seals leave out.
    void: BTreeSet<Slot>,
    /// It has left out void slots below this one. Its seals mark that like a restart, so that they prove no lie.
    forgot_below: Slot,
    /// What the journal was last given.
    stored: Votes,
    arm_vote: Option<ArmVote>,
    /// The slot that a quorum last gave up for. It is below `votes.sealed` if this gateway has gone further than the rest.
    agreed: Slot,
    repeat_arm: Every,
    repeat_seal: Every,
}

impl Voter {
    /// Takes up voting above `horizon`. With no `votes`, it can say nothing about the slots up to there.
    pub fn new(ctx: &mut Context, me: GatewayId, votes: Option<Votes>, horizon: Slot, signed_off_below: Slot) -> Voter {
        let mut votes = votes.unwrap_or(Votes { covers_from: horizon + 1, ..Votes::default() });
        let horizon = votes.armed.iter().copied().chain([horizon, votes.sealed]).max().unwrap_or(horizon);
        votes.wished = votes.wished.max(horizon);
        votes.signed_off_below = votes.signed_off_below.max(signed_off_below);
        let mut voter = Voter {
            me,
            stored: votes.clone(),
            votes,
            fit_from: horizon + 1,
            ordered_below: Slot(0),
            is_left_behind: false,
            void: BTreeSet::new(),
            forgot_below: Slot(0),
            arm_vote: None,
            agreed: Slot(0),
            repeat_arm: Every::default(),
            repeat_seal: Every::default(),
        };
        ctx.disk.begin_run(voter.fit_from);
        if voter.votes.covers_from == voter.fit_from {
            ctx.disk = Disk::Blank;
        }
        voter.store(ctx);
        ctx.after_sync(Deferred::Record(voter.votes.covers_from));
        ctx.after_sync(Deferred::Wish(voter.votes.wished));
        voter
    }

    /// A gateway that went back on a vote could be slashed, so it stops instead.
    fn store(&mut self, ctx: &mut Context) {
        let (old, new) = (&self.stored, &self.votes);
        assert!(new.armed.is_sorted_by(|a, b| a < b), "slots are armed in order: {new:?}");
        assert!(
            new.armed.last() >= old.armed.last()
                && new.sealed >= old.sealed
                && new.wished >= old.wished
                && new.covers_from >= old.covers_from
                && new.signed_off_below >= old.signed_off_below,
            "votes never go back: {old:?}, then {new:?}"
        );
        self.stored.clone_from(&self.votes);
        ctx.store(Record::Votes(self.votes.clone()));
    }

    /// The highest slot that it has armed or sealed.
    pub fn bound(&self) -> Slot {
        self.votes.armed.last().copied().unwrap_or(Slot(0)).max(self.votes.sealed)
    }

    /// Whether it may still give receipts and checkpoint votes in `slot`, or lead it.
    pub fn may_sign_in(&self, slot: Slot) -> bool {
        slot >= self.first_usable() && slot >= self.votes.sealed
    }

    /// The first slot that it can take part in. A takeover passes a signed-off slot without hearing its witnesses, so
    /// nothing may be saved in one that has yet to run.
    pub fn first_usable(&self) -> Slot {
        self.fit_from.max(self.votes.signed_off_below).max(self.ordered_below)
    }

    pub fn wish(&mut self, ctx: &mut Context, slot: Slot) {
        if slot > self.votes.wished {
            self.votes.wished = slot;
            self.store(ctx);
            ctx.after_sync(Deferred::Wish(slot));
        }
    }

    pub fn arm(&mut self, ctx: &mut Context, slot: Slot) {
        let previous = self.votes.armed.last().copied().unwrap_or(Slot(0)).max(self.fit_from - 1);
        if slot > previous && self.may_sign_in(slot) {
            self.votes.armed.push(slot);
            self.store(ctx);
            self.arm_vote = Some(ArmVote::sign(ctx.schedule.chain(), &ctx.key, self.me, slot, previous));
            self.repeat_arm = Every::default();
        }
    }

    pub fn seal(&mut self, ctx: &mut Context, slot: Slot) {
        if std::mem::replace(&mut self.agreed, slot) != slot {
            self.repeat_seal = Every::default();
        }
        if slot > self.votes.sealed {
            self.votes.sealed = slot;
            self.store(ctx);
            ctx.event(Event::Sealed { slot });
        }
    }

    pub fn sign_off(&mut self, ctx: &mut Context, below: Slot) {
        self.votes.signed_off_below = self.votes.signed_off_below.max(below);
        self.store(ctx);
    }

    /// Leaves the void slots out of its seals until the next call. It keeps the last, which its next arming vote must name.
    pub fn leave_out(&mut self, find: impl Fn(Slot) -> Finding) {
        let last = self.votes.armed.last().copied();
        self.void.clear();
        self.votes.armed.retain(|&slot| {
            let finding = if Some(slot) == last { Finding::Open } else { find(slot) };
            if finding != Finding::Open {
                self.void.insert(slot);
                self.forgot_below = self.forgot_below.max(slot + 1);
            }
            finding != Finding::VoidForGood
        });
    }

    /// Sends its open votes to their leader, and repeats them. `receipts` is the last fragment that it has given a receipt
    /// for in each slot.
    pub fn poll(&mut self, Base { ctx, chain, .. }: &mut Base, receipts: &BTreeMap<Slot, FragmentId>) {
        let running = chain.running();
        if ctx.disk.is_stale() {
            (ctx.disk, self.votes.covers_from) = (Disk::Blank, self.votes.covers_from.max(self.fit_from));
            self.store(ctx);
            ctx.after_sync(Deferred::Record(self.votes.covers_from));
            ctx.event(Event::Rejoined { from: self.fit_from, blank: true, stale: true });
        }
        if let Some(vote) = self.arm_vote.filter(|vote| vote.slot > running)
            && self.repeat_arm.due(ctx.now, ctx.line.pace(REPEAT_EVERY))
        {
            tell_leader(ctx, vote.slot, Message::Arm(vote));
        }
        let last_armed = self.votes.armed.last().copied();
        self.votes.armed.retain(|slot| *slot >= chain.root().position.slot || Some(*slot) == last_armed);
        if self.votes.sealed > running
            && !self.is_left_behind
            && self.repeat_seal.due(ctx.now, ctx.line.pace(REPEAT_EVERY))
        {
            // Having sealed for a later slot, it has sealed for this one too, and it may hold the only copy that is left.
            let lower = Some(self.agreed).filter(|agreed| (running + 1..self.votes.sealed).contains(agreed));
            for slot in lower.into_iter().chain([self.votes.sealed]) {
                tell_leader(ctx, slot, Message::Seal(self.signed_seal(ctx, chain, slot, receipts)));
            }
        }
    }

    pub fn vote_checkpoint(&self, Base { ctx, chain, .. }: &mut Base, requests: &mut CheckpointRequests) {
        let Some(place) = requests.asked.iter().position(|id| chain.in_log(id) && chain.has_receipts(&id.hash)) else {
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
        let slot = fragment.position.slot;
        if self.may_sign_in(slot) && ctx.schedule.epoch(slot).is_ok_and(|epoch| epoch.member(self.me).is_some()) {
            let vote = Vote::sign(ctx.schedule.chain(), &ctx.key, self.me, VoteKind::Checkpoint, fragment);
            tell_leader(ctx, slot, Message::Vote(vote));
        }
    }

    /// It may leave only once the journal is on disk.
    pub fn signed_seal(
        &self,
        ctx: &Context,
        chain: &Chain,
        slot: Slot,
        receipts: &BTreeMap<Slot, FragmentId>,
    ) -> Arc<SignedSeal> {
        let floor = &chain.best;
        Arc::new(self.make_seal(slot, floor.clone(), chain, receipts).sign(ctx.schedule.chain(), &ctx.key))
    }

    fn make_seal(
        &self,
        slot: Slot,
        floor: Arc<Certificate>,
        chain: &Chain,
        receipts: &BTreeMap<Slot, FragmentId>,
    ) -> Seal {
        assert!(slot <= self.stored.sealed, "a seal for slot {slot} is journalled before it is signed");
        let is_open = |tip: &FragmentId| tip.position > floor.position() && tip.position.slot < slot;
        let mut covers_from = self.votes.covers_from;
        let mut reports: Vec<Report> = Vec::new();
        for tip in receipts.values().rev().filter(|tip| is_open(tip)) {
            match report(chain, &tip.hash, &floor.header).filter(|_| reports.len() < MAX_REPORTS) {
                Some(report) => reports.insert(0, report),
                None => {
                    covers_from = covers_from.max(tip.position.slot + 1);
                    break;
                }
            }
        }
        let spoken_of = floor.header.slot.max(covers_from)..slot;
        let mut armed = Vec::from_iter(
            self.votes.armed.iter().copied().filter(|armed| spoken_of.contains(armed) && !self.void.contains(armed)),
        );
        if let Some(left_out) = armed.drain(..armed.len().saturating_sub(MAX_ARMED)).next_back() {
            covers_from = left_out + 1;
        }
        Seal {
            covers_from,
            restarted_below: self.fit_from.max(self.forgot_below),
            signed_off_below: self.votes.signed_off_below,
            armed,
            reports,
            ..Seal::blank(slot, self.me, floor)
        }
    }
}

/// Sends a vote to the leader of `slot`, once the journal is on disk. Under rules that it lacks, any member may be that.
fn tell_leader(ctx: &mut Context, slot: Slot, vote: Message) {
    let members = || ctx.schedule.epoch(slot).iter().flat_map(|epoch| &epoch.members).map(|member| member.id).collect();
    let to = ctx.leader(slot).map_or_else(members, |leader| vec![leader]);
    ctx.after_sync(Deferred::Send(to, Delivery::Urgent, vote));
}

/// The headers of `tip`'s slot from just above `floor` up to `tip`, if they are all here and are few enough.
fn report(chain: &Chain, tip: &Hash, floor: &Header) -> Option<Report> {
    let tip_header = *chain.link(tip)?.fragment.header();
    let lowest = if tip_header.slot == floor.slot { floor.sequence + 1 } else { 0 };
    let count = (tip_header.sequence - lowest) as usize;
    let mut ancestors: Vec<Header> =
        chain.ancestry(tip).skip(1).take(count).map(|l| l.fragment.header().header).collect();
    ancestors.reverse();
    (ancestors.len() == count && count < MAX_REPORT_HEADERS).then_some(Report { ancestors, tip: tip_header })
}
