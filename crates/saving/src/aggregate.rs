//! How receipts reach the users' gateways.
//!
//! Witnesses that each wrote to every gateway in a fragment would send hundreds of messages for it. So each
//! gateway is given an aggregator in its own zone, which gathers the receipts and passes them on in one message. The aggregator's
//! neighbour does the same, so that no one witness or link can hold an answer up. Under strain the neighbour answers only if the
//! aggregator's own receipt is not among the first.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Certificate, Duty, Fragment, FragmentId, GatewayId, Vote, VoteKind};
use tidewater_safety::Chain;

use crate::Context;
use tidewater_messages::{Delivery, MAX_HEADERS, Message, Origin};
use tidewater_time::{Moment, Span};

/// A witness whose receipts trail the others' by this long is not made an aggregator.
const TRAILING: Span = Span::from_ms(40);
/// A leader signs a fragment at least this often. A longer wait for any receipt says nothing about any one witness.
const LONGEST_STEP: Span = Span::from_ms(30);
/// On a LAN, so many may each collect for their own users. That spares the leader's loop, and the answer a leg.
const FEW_WITNESSES: usize = 7;
const MAX_PENDING: usize = 256;

/// The leader's choice of aggregators.
pub(crate) struct Routes {
    leader: GatewayId,
    /// Each witness, and when its last receipt came.
    witnesses: Vec<(GatewayId, Moment)>,
    /// For each, how many of the slot's fragments it has answered, and for how long others have answered while it was behind and silent.
    answers: BTreeMap<GatewayId, (u32, Option<Span>)>,
    /// Those that have said that they cannot keep up. They collect only for their own users.
    pub weak: Vec<GatewayId>,
}

impl Routes {
    pub fn new(ctx: &Context, duty: Duty) -> Routes {
        let witnesses = duty.witnesses.into_iter().map(|id| (id, ctx.now)).collect();
        let answers = duty.witnesses.into_iter().map(|id| (id, (0, None))).collect();
        Routes { leader: duty.leader, witnesses, answers, weak: Vec::new() }
    }

    fn last_heard_at(&self) -> Moment {
        self.witnesses.iter().map(|(_, heard_at)| *heard_at).max().unwrap_or(Moment::START)
    }

    pub fn hear(&mut self, ctx: &Context, vote: &Vote) {
        let step = ctx.since(self.last_heard_at()).min(LONGEST_STEP);
        let signer = self.witnesses.iter_mut().find(|(id, _)| *id == vote.signer && vote.kind == VoteKind::Receipt);
        let Some((_, heard_at)) = signer else { return };
        *heard_at = ctx.now;
        let count = vote.fragment.position.sequence.saturating_add(1);
        for (id, (answered, owed_for)) in &mut self.answers {
            if *id == vote.signer {
                (*answered, *owed_for) = (count.max(*answered), None);
            } else {
                *owed_for = owed_for.map(|span| span + step).or((*answered < count).then_some(Span::ZERO));
            }
        }
    }

    /// The witnesses that are known to be down collect nothing, even before their receipts are missed.
    pub fn pass_over(&mut self, is_down: impl Fn(GatewayId) -> bool) {
        for (_, heard_at) in self.witnesses.iter_mut().filter(|(id, _)| is_down(*id)) {
            *heard_at = heard_at.saturating_sub(TRAILING);
        }
    }

    /// How many witnesses answer. Sound ones may be a `spread` apart.
    pub fn answering(&self, spread: Span) -> usize {
        self.answers.values().filter(|(_, owed_for)| *owed_for < Some(spread)).count()
    }

    pub fn aggregator(&self, ctx: &Context, gateway: GatewayId) -> GatewayId {
        let latest = self.last_heard_at();
        let working = || self.witnesses.iter().filter(|(_, heard_at)| *heard_at + TRAILING > latest).map(|(id, _)| *id);
        let own = working().find(|id| *id == gateway);
        if ctx.distance.is_short() || gateway == self.leader {
            return own.filter(|_| self.witnesses.len() <= FEW_WITNESSES).unwrap_or(self.leader);
        }
        let sound = || working().filter(|id| !self.weak.contains(id));
        let near = || sound().filter(|id| ctx.share_a_zone(*id, gateway));
        // The answers are much of an aggregator's packets, so the witnesses share them.
        let other = || pick_for(gateway, near()).or_else(|| pick_for(gateway, sound()));
        own.or_else(other).unwrap_or(self.leader)
    }
}

/// By a hash, since the ids in a zone can be at even steps.
fn pick_for(gateway: GatewayId, mut among: impl Iterator<Item = GatewayId> + Clone) -> Option<GatewayId> {
    let hash = gateway.wrapping_mul(0x9e37_79b9) >> 16;
    among.nth((hash as usize).checked_rem(among.clone().count())?)
}

/// The aggregator that the leader has named for `origin` and, unless that is the leader or the gateway itself, its neighbour.
pub(crate) fn aggregators_of(ctx: &Context, duty: &Duty, origin: &Origin) -> impl Iterator<Item = GatewayId> {
    let second = ctx.neighbours(duty, origin.aggregator).next().filter(|_| origin.aggregator != origin.gateway);
    [origin.aggregator].into_iter().chain(second)
}

/// The fragments for whose origins this node collects.
#[derive(Default)]
pub(crate) struct Aggregator {
    pending: BTreeMap<FragmentId, (Arc<Fragment>, Vec<Origin>)>,
}

impl Aggregator {
    pub fn propose(&mut self, ctx: &Context, duty: &Duty, fragment: Arc<Fragment>, mut origins: Vec<Origin>) {
        // A line below 100 Mbit/s has no room for second answers.
        let places = if ctx.uplink.time_for(12_500) > Span::from_ms(1) { 1 } else { 2 };
        let is_mine = |origin: &Origin| aggregators_of(ctx, duty, origin).take(places).any(|id| Some(id) == ctx.me);
        origins.retain(|origin| is_mine(origin) && Some(origin.gateway) != ctx.me);
        // Runs that overlap would let a leader have each id sent hundreds of times.
        origins.dedup_by(|next, kept| next.first < kept.first.saturating_add(kept.count));
        // A gateway whose batches have come by both of its hubs has several runs in a row, and needs only one answer.
        origins.dedup_by(|next, kept| {
            let goes_on = next.gateway == kept.gateway && next.first == kept.first.saturating_add(kept.count);
            if goes_on {
                (kept.count, kept.taken) = (kept.count.saturating_add(next.count), next.taken);
            }
            goes_on
        });
        if !origins.is_empty() {
            self.pending.insert(fragment.id(), (fragment, origins));
        }
        if self.pending.len() > MAX_PENDING {
            self.pending.pop_first();
        }
    }

    /// Receipts vouch for a fragment's ancestors too, so this also answers for those whose own receipts were lost.
    pub fn certified(&mut self, ctx: &mut Context, duty: &Duty, chain: &Chain, certificate: &Certificate) {
        let (me, is_strained) = (ctx.me, ctx.distance.is_strained());
        let is_prompt = |witness| certificate.signatures.iter().any(|(signer, _)| *signer == witness);
        let needs_answer =
            |origin: &&Origin| Some(origin.aggregator) == me || !(is_strained && is_prompt(origin.aggregator));
        let mut later = VecDeque::new();
        let mut header = Some(certificate.header);
        while let Some(saved) = header.filter(|_| later.len() <= MAX_HEADERS)
            && self.pending.first_key_value().is_some_and(|(lowest, _)| lowest.position <= saved.position())
        {
            if let Some((fragment, origins)) = self.pending.remove(&saved.id()) {
                for origin in origins.iter().filter(needs_answer) {
                    let placed =
                        Message::placed(&fragment, origin, certificate.signatures.clone(), later.clone().into());
                    let delivery =
                        if origin.aggregator == duty.leader { Delivery::Urgent } else { Delivery::Redundant };
                    placed.into_iter().for_each(|placed| ctx.send([origin.gateway], delivery, placed));
                }
            }
            later.push_front(saved);
            header = chain.link(&saved.parent).map(|parent| *parent.fragment.header());
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&FragmentId) -> bool) {
        self.pending.retain(|id, _| keep(id));
    }
}
