//! A gateway's binding votes: arming, sealing and checkpoints. Each leaves only after the journal is on disk.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{
    ArmVote, Certificate, FragmentId, GatewayId, Hash, Header, MAX_REPORT_HEADERS, Record, Report, Seal, Slot, Vote,
    VoteKind, Votes,
};

use super::seen::{Seen, Validity};
use crate::{
    Event, Message,
    chain::Chain,
    context::{Context, Deferred, Every, MS},
    node::Base,
};

const REPEAT_EVERY: u64 = 60 * MS;
/// When a takeover has taken this long, witnesses show their reports to every gateway, to be passed on.
const SPREAD_AFTER: u64 = 200 * MS;

pub(super) struct Voter {
    me: GatewayId,
    pub votes: Votes,
    /// The first slot in which it is sure to have signed nothing before this start.
    pub fit_from: Slot,
    arm_vote: Option<ArmVote>,
    /// The seals since this start that are not yet late, and when they were made.
    sealed_at: VecDeque<(Slot, u64)>,
    pub late_below: Slot,
    /// The tips that other witnesses have reported.
    reported: BTreeMap<(Slot, GatewayId), FragmentId>,
    /// Fragments on which a leader has asked for a checkpoint.
    asked: VecDeque<FragmentId>,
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
        let (sealed_at, reported, asked, repeat_arm, repeat_seal) = Default::default();
        let fit_from = horizon + 1;
        let voter = Voter {
            me,
            votes,
            fit_from,
            arm_vote: None,
            sealed_at,
            late_below: 0,
            reported,
            asked,
            repeat_arm,
            repeat_seal,
        };
        voter.store(ctx);
        ctx.after_sync(Deferred::Wish(voter.votes.wished));
        voter
    }

    fn store(&self, ctx: &mut Context) {
        ctx.store(Record::Votes(self.votes.clone()));
    }

    /// The highest slot that it has armed or sealed.
    pub fn bound(&self) -> Slot {
        self.votes.armed.last().copied().unwrap_or(0).max(self.votes.sealed)
    }

    /// Whether it may still give receipts and checkpoint votes in `slot`, or lead it.
    pub fn may_sign_in(&self, slot: Slot) -> bool {
        slot >= self.fit_from && slot >= self.votes.sealed
    }

    pub fn wish(&mut self, ctx: &mut Context, slot: Slot) {
        if slot > self.votes.wished {
            self.votes.wished = slot;
            self.store(ctx);
            ctx.after_sync(Deferred::Wish(slot));
        }
    }

    pub fn arm(&mut self, ctx: &mut Context, slot: Slot) {
        let previous = self.votes.armed.last().copied().unwrap_or(0).max(self.fit_from - 1);
        if slot > previous && self.may_sign_in(slot) {
            self.votes.armed.push(slot);
            self.store(ctx);
            self.arm_vote = Some(ArmVote::sign(ctx.schedule.chain(), &ctx.key, self.me, slot, previous));
            self.repeat_arm = Every::default();
        }
    }

    pub fn seal(&mut self, ctx: &mut Context, slot: Slot) {
        if slot > self.votes.sealed {
            self.votes.sealed = slot;
            self.store(ctx);
            self.sealed_at.push_back((slot, ctx.now));
            self.repeat_seal = Every::default();
            ctx.event(Event::Sealed { slot });
        }
    }

    pub fn sign_off(&mut self, ctx: &mut Context, below: Slot) {
        self.votes.signed_off_below = self.votes.signed_off_below.max(below);
        self.store(ctx);
    }

    pub fn ask_checkpoint(&mut self, fragment: FragmentId) {
        if !self.asked.contains(&fragment) {
            self.asked.truncate(3);
            self.asked.push_front(fragment);
        }
    }

    pub fn hear_seal(&mut self, ctx: &Context, chain: &Chain, seal: &Seal) {
        for tip in seal.reports.iter().map(|report| report.tip.id()).filter(|tip| tip.position > chain.best.position())
        {
            let slot = tip.position.slot;
            if slot <= self.bound() && ctx.duty(slot).is_some_and(|duty| duty.witnesses.contains(&seal.signer)) {
                self.reported.insert((slot, seal.signer), tip);
            }
        }
    }

    /// `receipts` is the last fragment that it has given a receipt for in each slot.
    pub fn poll(
        &mut self,
        base: &mut Base,
        seen: &mut Seen,
        receipts: &BTreeMap<Slot, FragmentId>,
        audience: &[GatewayId],
    ) {
        let (running, root) = (base.chain.running(), base.chain.root().position);
        let ctx = &mut base.ctx;
        let grace = ctx.schedule.genesis().grace_ms * MS;
        while let Some((slot, _)) = self.sealed_at.pop_front_if(|(_, at)| ctx.since(*at) >= grace) {
            self.late_below = slot;
        }
        if let Some(vote) = self.arm_vote.filter(|vote| vote.slot > running)
            && self.repeat_arm.due(ctx.now, 2 * REPEAT_EVERY)
        {
            ctx.after_sync(Deferred::Send(ctx.leader(vote.slot).into_iter().collect(), Message::Arm(vote)));
        }
        let last_armed = self.votes.armed.last().copied();
        self.votes.armed.retain(|slot| *slot >= root.slot || Some(*slot) == last_armed);
        self.reported.retain(|_, tip| tip.position > base.chain.best.position());
        if self.votes.sealed <= running {
            return;
        }
        let spreading = self.late_below > running
            || self.sealed_at.iter().any(|(slot, at)| *slot > running && ctx.since(*at) > SPREAD_AFTER);
        for ((_, holder), tip) in self.reported.iter().filter(|_| spreading) {
            base.repair.want(ctx, tip.hash, [*holder]);
        }
        if self.repeat_seal.due(ctx.now, if spreading { 3 * REPEAT_EVERY } else { REPEAT_EVERY }) {
            let seal = self.make_seal(base, seen, receipts);
            let ctx = &mut base.ctx;
            let mut to: Vec<GatewayId> = ctx.leader(seal.slot).into_iter().collect();
            if spreading && !seal.reports.is_empty() {
                to.extend(audience);
            }
            let seal = Arc::new(seal.sign(ctx.schedule.chain(), &ctx.key));
            ctx.after_sync(Deferred::Send(to, Message::Seal(seal)));
        }
    }

    pub fn vote_checkpoint(&mut self, Base { ctx, chain, .. }: &mut Base) {
        let Some(place) = self.asked.iter().position(|id| chain.in_log(id) && chain.has_receipts(&id.hash)) else {
            return;
        };
        let fragment = self.asked[place];
        self.asked.truncate(place);
        let slot = fragment.position.slot;
        if self.may_sign_in(slot) && ctx.schedule.epoch(slot).is_ok_and(|epoch| epoch.member(self.me).is_some()) {
            let vote = Vote::sign(ctx.schedule.chain(), &ctx.key, self.me, VoteKind::Checkpoint, fragment);
            ctx.after_sync(Deferred::Send(ctx.leader(slot).into_iter().collect(), Message::Vote(vote)));
        }
    }

    /// The floor that it reports. After a sign-off, receipts whose fragment nobody holds must not block the chain.
    pub fn floor<'a>(&self, chain: &'a Chain) -> &'a Arc<Certificate> {
        if chain.running() < self.votes.signed_off_below { &chain.held } else { &chain.best }
    }

    fn make_seal(&self, base: &mut Base, seen: &mut Seen, receipts: &BTreeMap<Slot, FragmentId>) -> Seal {
        let Base { ctx, chain, .. } = base;
        let (slot, floor) = (self.votes.sealed, self.floor(chain).clone());
        let is_open = |tip: &FragmentId| tip.position > floor.position() && tip.position.slot < slot;
        let mut covers_from = self.votes.covers_from;
        let mut reports = Vec::new();
        for tip in receipts.values().filter(|tip| is_open(tip)) {
            match report(chain, &tip.hash, &floor.header) {
                Some(report) => reports.push(report),
                None => covers_from = covers_from.max(tip.position.slot + 1),
            }
        }
        let mut longest: BTreeMap<Slot, FragmentId> = BTreeMap::new();
        let passing_on = self.late_below.max(self.votes.signed_off_below);
        for tip in self.reported.values().chain(receipts.values()).filter(|tip| is_open(tip)) {
            let in_slot = tip.position.slot;
            if in_slot < passing_on
                && longest.get(&in_slot).is_none_or(|other| other.position < tip.position)
                && (in_slot > floor.header.slot || chain.descends(&tip.hash, &floor.header.id()))
                && matches!(seen.validate(ctx, chain, &tip.hash), Validity::Valid)
            {
                longest.insert(in_slot, *tip);
            }
        }
        Seal {
            slot,
            signer: self.me,
            covers_from,
            restarted_below: self.fit_from,
            late_below: self.late_below,
            signed_off_below: self.votes.signed_off_below,
            armed: self.votes.armed.iter().copied().filter(|armed| (floor.header.slot..slot).contains(armed)).collect(),
            reports,
            passed_on: longest.values().filter_map(|tip| report(chain, &tip.hash, &floor.header)).collect(),
            floor,
        }
    }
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
