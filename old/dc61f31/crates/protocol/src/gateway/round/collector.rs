//! How receipts reach the users' gateways.
//!
//! Witnesses that each wrote to every gateway in a fragment would send hundreds of messages for it. So each
//! gateway is given a collector in its own zone, which gathers the receipts and passes them on in one message. The collector's
//! neighbour does the same, so that no one witness or link can hold an answer up.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Certificate, Duty, Fragment, FragmentId, GatewayId, Vote, VoteKind};
use tidewater_safety::Chain;

use crate::{Delivery, Message, Moment, Origin, Span, context::Context, message::MAX_HEADERS};

/// A witness whose receipts trail the others' by this long is not made a collector.
const TRAILING: Span = Span::from_ms(40);
/// One that has sent none for this long, since another answered a fragment that it has not, is taken for lost.
const LOST: Span = Span::from_ms(250);
const MAX_PENDING: usize = 256;

/// The leader's choice of collectors.
pub(in crate::gateway) struct Routes {
    leader: GatewayId,
    receipts_needed: usize,
    /// Each witness, and when its last receipt came.
    witnesses: Vec<(GatewayId, Moment)>,
    /// For each, how many of the slot's fragments it has answered, and since when it has been silent though behind another.
    answers: BTreeMap<GatewayId, (u32, Option<Moment>)>,
    /// Those that have said that they cannot keep up. They collect only for their own users.
    pub weak: Vec<GatewayId>,
}

impl Routes {
    pub fn new(ctx: &Context, duty: Duty) -> Routes {
        let witnesses = duty.witnesses.into_iter().map(|id| (id, ctx.now)).collect();
        let answers = duty.witnesses.into_iter().map(|id| (id, (0, None))).collect();
        Routes { leader: duty.leader, receipts_needed: duty.rule.receipts, witnesses, answers, weak: Vec::new() }
    }

    pub fn hear(&mut self, ctx: &Context, vote: &Vote) {
        let signer = self.witnesses.iter_mut().find(|(id, _)| *id == vote.signer && vote.kind == VoteKind::Receipt);
        let Some((_, heard_at)) = signer else { return };
        *heard_at = ctx.now;
        let count = vote.fragment.position.sequence.saturating_add(1);
        for (id, (answered, owed_since)) in &mut self.answers {
            if *id == vote.signer {
                (*answered, *owed_since) = (count.max(*answered), None);
            } else if *answered < count {
                owed_since.get_or_insert(ctx.now);
            }
        }
    }

    /// The witnesses that are known to be down collect nothing, even before their receipts are missed.
    pub fn pass_over(&mut self, is_down: impl Fn(GatewayId) -> bool) {
        for (_, heard_at) in self.witnesses.iter_mut().filter(|(id, _)| is_down(*id)) {
            *heard_at = heard_at.saturating_sub(TRAILING);
        }
    }

    /// Whether receipts still come, but from too few witnesses to save anything. Sound ones may be a `spread` further apart.
    pub fn are_too_few(&self, spread: Span) -> bool {
        let latest = self.witnesses.iter().map(|(_, heard_at)| *heard_at).max().unwrap_or(Moment::START);
        let is_sound =
            |(_, owed_since): &&(u32, Option<Moment>)| owed_since.is_none_or(|at| at + LOST + spread > latest);
        self.answers.values().filter(is_sound).count() < self.receipts_needed
    }

    pub fn collector(&self, ctx: &Context, gateway: GatewayId) -> GatewayId {
        let latest = self.witnesses.iter().map(|(_, heard_at)| *heard_at).max().unwrap_or(Moment::START);
        let working = || self.witnesses.iter().filter(|(_, heard_at)| *heard_at + TRAILING > latest).map(|(id, _)| *id);
        if ctx.distance.is_short() || gateway == self.leader {
            return self.leader;
        }
        let sound = || working().filter(|id| !self.weak.contains(id));
        let near = || sound().filter(|id| ctx.share_a_zone(*id, gateway));
        // The answers are much of a collector's packets, so the witnesses share them.
        let other = || pick_for(gateway, near()).or_else(|| pick_for(gateway, sound()));
        working().find(|id| *id == gateway).or_else(other).unwrap_or(self.leader)
    }
}

/// By a hash, since the ids in a zone can be at even steps.
fn pick_for(gateway: GatewayId, mut among: impl Iterator<Item = GatewayId> + Clone) -> Option<GatewayId> {
    let hash = gateway.wrapping_mul(0x9e37_79b9) >> 16;
    among.nth((hash as usize).checked_rem(among.clone().count())?)
}

/// The collector that the leader has named for `origin` and, unless that is the leader or the gateway itself, its neighbour.
pub(in crate::gateway) fn collectors_of(
    ctx: &Context,
    duty: &Duty,
    origin: &Origin,
) -> impl Iterator<Item = GatewayId> {
    let second = ctx.neighbours(duty, origin.collector).next().filter(|_| origin.collector != origin.gateway);
    [origin.collector].into_iter().chain(second)
}

/// The fragments for whose origins this node collects.
#[derive(Default)]
pub(in crate::gateway) struct Collector {
    pending: BTreeMap<FragmentId, (Arc<Fragment>, Vec<Origin>)>,
}

impl Collector {
    pub fn propose(&mut self, ctx: &Context, duty: &Duty, fragment: Arc<Fragment>, mut origins: Vec<Origin>) {
        // A narrow line has no room for second answers.
        let places = if ctx.line.is_narrow() { 1 } else { 2 };
        let is_mine = |origin: &Origin| collectors_of(ctx, duty, origin).take(places).any(|id| Some(id) == ctx.me);
        origins.retain(|origin| is_mine(origin) && Some(origin.gateway) != ctx.me);
        // Runs that overlap would let a leader have each id sent hundreds of times.
        origins.dedup_by(|next, kept| next.first < kept.first.saturating_add(kept.count));
        if !origins.is_empty() {
            self.pending.insert(fragment.id(), (fragment, origins));
        }
        if self.pending.len() > MAX_PENDING {
            self.pending.pop_first();
        }
    }

    /// Receipts vouch for a fragment's ancestors too, so this also answers for those whose own receipts were lost.
    pub fn certified(&mut self, ctx: &mut Context, duty: &Duty, chain: &Chain, certificate: &Certificate) {
        let mut later = VecDeque::new();
        let mut header = Some(certificate.header);
        while let Some(saved) = header.filter(|_| later.len() <= MAX_HEADERS)
            && self.pending.first_key_value().is_some_and(|(lowest, _)| lowest.position <= saved.position())
        {
            if let Some((fragment, origins)) = self.pending.remove(&saved.id()) {
                for origin in origins {
                    let placed =
                        Message::placed(&fragment, &origin, certificate.signatures.clone(), later.clone().into());
                    let delivery = if origin.collector == duty.leader { Delivery::Urgent } else { Delivery::Seconded };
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
