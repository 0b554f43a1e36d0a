//! How receipts reach the users' gateways.
//!
//! Witnesses that each wrote to every gateway in a fragment would send hundreds of messages for it. So one witness in each zone
//! gathers the receipts, and passes them on in one message. The leader has all receipts too, and answers in its place if it is late.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use tidewater_rules::{
    Certificate, Duty, Fragment, FragmentId, GatewayId, MAX_LIARS, Signature, SignedHeader, Vote, VoteKind,
};
use tidewater_safety::Chain;

use crate::Context;
use tidewater_messages::{Delivery, MAX_HEADERS, Message, Origin};
use tidewater_time::{Moment, Span};

/// A witness whose receipts trail the others' by this long is not made an aggregator.
const TRAILING: Span = Span::from_ms(40);
/// One that has sent none for this long, since another answered a fragment that it has not, is taken for lost.
const LOST: Span = Span::from_ms(250);
/// For this long after an aggregator has been late for a gateway, the leader answers that one too.
const DISTRUST: Span = Span::from_ms(400);
/// An aggregator gets more of one fragment's gateways only if its neighbours have as many.
const GATEWAYS_EACH: usize = 12;
const MAX_PENDING: usize = 256;
/// What a gateway asks for later than this many fragments, the relay has brought it.
const MAX_SAVED: usize = 64;

pub(crate) fn x(name: &str) -> bool {
    static X: std::sync::LazyLock<Vec<String>> =
        std::sync::LazyLock::new(|| std::env::var("TW_X").unwrap_or_default().split(',').map(String::from).collect());
    X.iter().any(|set| set == name)
}

/// What the leader has heard from one witness.
struct Heard {
    id: GatewayId,
    /// How many of the slot's fragments it has answered, and when its last receipt came.
    answered: u32,
    at: Moment,
    /// Since when it has been silent though behind another.
    owed_since: Option<Moment>,
    avoided_until: Moment,
    /// For how many gateways it has been named at one moment.
    named: (Moment, usize),
}

/// The leader's choice of aggregators.
pub(crate) struct Routes {
    leader: GatewayId,
    receipts_needed: usize,
    witnesses: Vec<Heard>,
    /// Those that have said that they cannot keep up.
    pub weak: Vec<GatewayId>,
}

impl Routes {
    pub fn new(ctx: &Context, duty: Duty) -> Routes {
        let (avoided_until, named) = Default::default();
        let heard = |id| Heard { id, answered: 0, at: ctx.now, owed_since: None, avoided_until, named };
        let witnesses = duty.witnesses.into_iter().map(heard).collect();
        Routes { leader: duty.leader, receipts_needed: duty.rule.receipts, witnesses, weak: Vec::new() }
    }

    pub fn hear(&mut self, ctx: &Context, vote: &Vote) {
        if vote.kind != VoteKind::Receipt || self.witnesses.iter().all(|witness| witness.id != vote.signer) {
            return;
        }
        let count = vote.fragment.position.sequence.saturating_add(1);
        for witness in &mut self.witnesses {
            if witness.id == vote.signer {
                (witness.answered, witness.at, witness.owed_since) = (count.max(witness.answered), ctx.now, None);
            } else if witness.answered < count {
                witness.owed_since.get_or_insert(ctx.now);
            }
        }
    }

    /// The witnesses that are known to be down collect nothing, even before their receipts are missed.
    pub fn pass_over(&mut self, is_down: impl Fn(GatewayId) -> bool) {
        for witness in self.witnesses.iter_mut().filter(|witness| is_down(witness.id)) {
            witness.at = witness.at.saturating_sub(TRAILING);
        }
    }

    /// For a while it names this witness only where its zone has no other.
    pub fn avoid(&mut self, ctx: &Context, id: GatewayId) {
        for witness in self.witnesses.iter_mut().filter(|witness| witness.id == id) {
            witness.avoided_until = ctx.now + DISTRUST;
        }
    }

    fn last_heard_at(&self) -> Moment {
        self.witnesses.iter().map(|witness| witness.at).max().unwrap_or(Moment::START)
    }

    /// Whether receipts still come, but from too few witnesses to save anything. Sound ones may be a `spread` further apart.
    pub fn are_too_few(&self, spread: Span) -> bool {
        let latest = self.last_heard_at();
        let is_sound = |witness: &&Heard| witness.owed_since.is_none_or(|at| at + LOST + spread > latest);
        self.witnesses.iter().filter(is_sound).count() < self.receipts_needed
    }

    /// The witness in the gateway's zone whose receipt came first. So one that slows down loses the job within a round trip.
    pub fn aggregator(&mut self, ctx: &Context, gateway: GatewayId) -> GatewayId {
        let latest = self.last_heard_at();
        let own = self.witnesses.iter().any(|witness| witness.id == gateway && witness.at + TRAILING > latest);
        if own && x(if ctx.distance.is_short() { "direct" } else { "own" }) {
            return gateway;
        }
        if ctx.distance.is_short() || gateway == self.leader {
            return self.leader;
        }
        let named = |witness: &Heard| if witness.named.0 == ctx.now { witness.named.1 } else { 0 };
        let is_sound = |witness: &&mut Heard| witness.at + TRAILING > latest && !self.weak.contains(&witness.id);
        let best = self.witnesses.iter_mut().filter(is_sound).min_by_key(|witness| {
            let (is_far, is_avoided) = (!ctx.share_a_zone(witness.id, gateway), witness.avoided_until > ctx.now);
            let quickness = if x("fixed") { Default::default() } else { (Reverse(witness.answered), witness.at) };
            (is_far, is_avoided, named(witness) / GATEWAYS_EACH, quickness)
        });
        let Some(best) = best else { return self.leader };
        best.named = (ctx.now, named(best) + 1);
        best.id
    }
}

/// The aggregator that the leader has named for `origin` and, unless that is the leader or the gateway itself, its neighbour.
pub(crate) fn aggregators_of(ctx: &Context, duty: &Duty, origin: &Origin) -> impl Iterator<Item = GatewayId> {
    let second = (origin.aggregator != origin.gateway && x("second"))
        .then(|| ctx.neighbours(duty, origin.aggregator).next())
        .flatten();
    [origin.aggregator].into_iter().chain(second)
}

/// A fragment with all that its answers need.
struct Saved {
    fragment: Arc<Fragment>,
    /// Those that this node has not answered.
    origins: Vec<Origin>,
    /// They are for the last of the `later` fragments, if there are any.
    receipts: Vec<(GatewayId, Signature)>,
    later: Vec<SignedHeader>,
    at: Moment,
}

impl Saved {
    fn answer(&mut self, ctx: &mut Context, mut is_due: impl FnMut(&Origin) -> bool) {
        for origin in self.origins.extract_if(.., |origin| is_due(origin)) {
            let placed = Message::placed(&self.fragment, &origin, self.receipts.clone(), self.later.clone());
            let delivery = if x("light") { Delivery::Redundant } else { Delivery::Urgent };
            placed.into_iter().for_each(|placed| ctx.send([origin.gateway], delivery, placed));
        }
    }
}

/// The fragments for whose origins this node collects. A leader keeps all origins, to answer those that others do not.
#[derive(Default)]
pub(crate) struct Aggregator {
    pending: BTreeMap<FragmentId, (Arc<Fragment>, Vec<Origin>)>,
    saved: VecDeque<Saved>,
    /// The aggregator that was last late for each gateway, and until when that counts.
    late: BTreeMap<GatewayId, (GatewayId, Moment)>,
}

impl Aggregator {
    pub fn propose(&mut self, ctx: &Context, duty: &Duty, fragment: Arc<Fragment>, mut origins: Vec<Origin>) {
        let is_mine = |origin: &Origin| aggregators_of(ctx, duty, origin).any(|id| Some(id) == ctx.me);
        origins.retain(|origin| (is_mine(origin) || Some(duty.leader) == ctx.me) && Some(origin.gateway) != ctx.me);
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
        let (mut later, me, now) = (VecDeque::new(), ctx.me, ctx.now);
        let mut header = Some(certificate.header);
        self.late.retain(|_, (_, until)| *until > now);
        while let Some(saved) = header.filter(|_| later.len() <= MAX_HEADERS)
            && self.pending.first_key_value().is_some_and(|(lowest, _)| lowest.position <= saved.position())
        {
            if let Some((fragment, origins)) = self.pending.remove(&saved.id()) {
                let (receipts, later) = (certificate.signatures.clone(), later.clone().into());
                let mut saved = Saved { fragment, origins, receipts, later, at: now };
                saved.answer(ctx, |origin| {
                    let was_late = self.late.get(&origin.gateway).is_some_and(|(id, _)| *id == origin.aggregator);
                    Some(origin.aggregator) == me || was_late || Some(duty.leader) != me
                });
                self.saved.extend((!saved.origins.is_empty()).then_some(saved));
                self.saved.drain(..self.saved.len().saturating_sub(MAX_SAVED));
            }
            later.push_front(saved);
            header = chain.link(&saved.parent).map(|parent| *parent.fragment.header());
        }
    }

    /// As the leader: `gateway` has had no answer for these offsets of its stream. Gives its aggregator, if that has been late
    /// for more gateways than can lie.
    pub fn hear_late(&mut self, ctx: &mut Context, gateway: GatewayId, offsets: Range<u64>) -> Option<GatewayId> {
        let ends = |origin: &Origin| offsets.start.saturating_add(origin.count.into())..=offsets.end;
        let lacks = |origin: &Origin| origin.gateway == gateway && ends(origin).contains(&origin.taken);
        let (saved_at, late) = self.saved.iter().find_map(|saved| {
            saved.origins.iter().find(|origin| lacks(origin)).map(|origin| (saved.at, origin.aggregator))
        })?;
        // Otherwise it was saving that took long, and the answer has crossed the question.
        if ctx.since(saved_at) < ctx.distance.round_trip * 3 / 4 {
            return None;
        }
        self.saved.iter_mut().for_each(|saved| saved.answer(ctx, lacks));
        self.late.insert(gateway, (late, ctx.now + DISTRUST));
        (self.late.values().filter(|(id, _)| *id == late).count() > MAX_LIARS).then_some(late)
    }

    pub fn retain(&mut self, keep: impl Fn(&FragmentId) -> bool) {
        self.pending.retain(|id, _| keep(id));
        self.saved.retain(|saved| keep(&saved.fragment.id()));
    }
}
