//! Leading a slot: cutting fragments, showing progress, asking for checkpoints, and closing.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashSet;
use tidewater_rules::{
    Basis, Duty, Fragment, GatewayId, Header, MAX_REPORT_HEADERS, Opening, Position, Slot, Transaction,
};

use super::{collector::Routes, grant::Grant, intake::Intake, outliner::Outliner, tally::Tally};
use crate::{
    Delivery, Message, Moment, Origin, Output, Share, Span,
    chain::Chain,
    context::{Context, Every, MS},
    gateway::seen::Seen,
    node::Base,
    outline,
    repair::segment,
};

/// An idle leader signs an empty fragment this often, and any leader shows what is saved this often.
const BEAT: Span = Span::from_ms(25);
/// Each bundle wakes every node several times, so the relay waits for this long or for this many bytes.
const PUBLISH_EVERY: Span = Span::from_ms(115);
const PUBLISH_BYTES: usize = 256 * 1024;
const CHECKPOINT_EVERY: Span = Span::from_ms(1_000);
/// This much is cut at once. A witness checks each fragment on one thread, so larger ones would only take longer.
const FULL_BYTES: usize = 64 * 1024;
const THIN_BYTES: usize = 4 * 1024;
const MAX_UNSAVED_FRAGMENTS: usize = MAX_REPORT_HEADERS / 2;
/// With this much saved but not final, only empty fragments are signed. It bounds every node's memory.
const MAX_UNFINAL_BYTES: usize = 192 << 20;
/// For this long before the end, the next leader and its witnesses get each fragment without waiting for the relay.
pub(in crate::gateway) const SUCCESSOR_LEAD_MS: u64 = 120;
/// How much of the log before a takeover is sent on. The witnesses have mostly fetched it by then, and a
/// copy of more for each would overflow the link.
const TAIL_BYTES: usize = 64 * 1024;

/// The time between fragments. Each costs every node the same messages and signatures whatever it holds, so cutting may
/// add a fixed share to the wait: a fifth of the time to save one, and half where that time is mostly work, not distance,
/// or where so little is ready that the fragment would be mostly cost.
fn cut_period(save_time: Span, ready_bytes: usize) -> Span {
    let half = (save_time / 2).min(if ready_bytes < THIN_BYTES { 8 * MS } else { 3 * MS });
    let half = if tidewater_runtime::trial::on(6) { half / 2 } else { half };
    (save_time / 5).max(half).clamp(Span::from_micros(400), BEAT)
}

struct Unsaved {
    fragment: Arc<Fragment>,
    origins: Vec<Origin>,
    signed_at: Moment,
}

pub(in crate::gateway) struct Leader {
    pub slot: Slot,
    duty: Duty,
    pub routes: Routes,
    pub outliner: Outliner,
    tip: Header,
    /// Goes into the first fragment.
    opening: Option<Opening>,
    /// The armed slot that it hands over to, and since when it knows of one.
    successor: Option<(Slot, Moment)>,
    unsaved: VecDeque<Unsaved>,
    /// A moving average of the time from signing to saved.
    save_time: Span,
    cut_at: Moment,
    next_cut: Moment,
    resent_at: Moment,
    /// When it last cut a fragment that the successor needs at once.
    handing_over_at: Moment,
    published: Position,
    published_checkpoint: Position,
    shown: Position,
    beat: Every,
    checkpoint: Every,
    publish: Every,
}

impl Leader {
    pub fn new(base: &mut Base, slot: Slot, duty: Duty, parent: Header, opening: Opening, save_time: Span) -> Leader {
        let Base { ctx, chain, .. } = base;
        let (mut published, mut checkpoint) = (parent.position(), Every::default());
        if matches!(opening.basis, Basis::Takeover { .. }) {
            let (mut tail, mut bytes) = (Vec::new(), 0);
            for link in chain.ancestry(&parent.hash()) {
                published = link.fragment.id().position;
                bytes += link.fragment.size();
                if bytes > TAIL_BYTES {
                    break;
                }
                tail.push(&link.fragment);
                published = chain.connected(&link.fragment.header().parent).map_or(published, Header::position);
            }
            ctx.send(duty.witnesses, Delivery::Urgent, Message::Log(segment(chain, tail.into_iter().rev())));
        } else {
            // Only an adopted tail needs a checkpoint at once. Any other stays clear of the handoffs.
            checkpoint.due(ctx.now.saturating_sub(CHECKPOINT_EVERY * 3 / 4), Span::ZERO);
        }
        Leader {
            slot,
            duty,
            routes: Routes::new(ctx, duty),
            outliner: Outliner::default(),
            tip: parent,
            opening: Some(opening),
            successor: None,
            unsaved: VecDeque::new(),
            save_time,
            cut_at: ctx.now,
            next_cut: ctx.now,
            resent_at: ctx.now,
            handing_over_at: Moment::START,
            published,
            published_checkpoint: Position::default(),
            shown: parent.position(),
            beat: Every::default(),
            publish: Every::default(),
            checkpoint,
        }
    }

    fn is_closed(&self) -> bool {
        self.opening.is_none() && self.tip.closing
    }

    /// The leader of `slot` says that it is armed. That cannot displace the slot that this gateway has `armed` itself.
    pub fn hand_over_to(&mut self, slot: Slot, armed: Slot, now: Moment) {
        if slot > self.slot && self.successor.is_none_or(|(known, _)| known != armed) {
            self.successor = Some((slot, self.successor.map_or(now, |(_, since)| since)));
        }
    }

    pub fn deadline(&self) -> Moment {
        self.next_cut
    }

    /// Signs the next fragment, if it is time.
    pub fn extend(&mut self, base: &mut Base, seen: &mut Seen, intake: &mut Intake, grant: &mut Grant, clock_ms: u64) {
        let Base { ctx, chain, .. } = base;
        let saved = chain.held.position();
        let mut unsaved_bytes: usize = self.unsaved.iter().map(|unsaved| unsaved.fragment.size()).sum();
        while let Some(done) = self.unsaved.pop_front_if(|first| first.fragment.id().position <= saved) {
            // An opening also waits for the handoff, which says nothing about the slot.
            if done.fragment.header().sequence > 0 {
                ctx.stage("save", done.signed_at);
                grant.saved(ctx, self.slot, done.signed_at, unsaved_bytes);
                self.save_time = (7 * self.save_time + ctx.since(done.signed_at)) / 8;
            }
            unsaved_bytes -= done.fragment.size();
        }
        self.next_cut = Moment::NEVER;
        let longest_wait = self.unsaved.front().map_or(Span::ZERO, |oldest| ctx.since(oldest.signed_at));
        let room = grant.bytes(ctx, self.slot, longest_wait).saturating_sub(unsaved_bytes);
        let window_full = self.unsaved.len() >= MAX_UNSAVED_FRAGMENTS || room == 0;
        if self.is_closed() || window_full || chain.connected(&self.tip.hash()).is_none() {
            return;
        }
        let left_ms = ctx.schedule.genesis().slot_start_ms(self.slot + 1).saturating_sub(clock_ms);
        let closing =
            left_ms == 0 && self.successor.is_some_and(|(_, since)| ctx.since(since) >= SUCCESSOR_LEAD_MS * MS);
        let takes_more = chain.unfinal_bytes() < MAX_UNFINAL_BYTES;
        let ready_bytes = if takes_more { intake.ready_bytes() } else { 0 };
        let (busy, full) = (takes_more && !intake.is_empty(), ready_bytes >= FULL_BYTES);
        let period = if full { Span::ZERO } else { cut_period(self.save_time, ready_bytes) };
        if !(closing || self.opening.is_some() || ctx.since(self.cut_at) >= if busy { period } else { BEAT }) {
            self.next_cut = self.cut_at + if busy { period } else { BEAT };
            return;
        }
        let mut to = self.duty.witnesses.to_vec();
        if left_ms <= SUCCESSOR_LEAD_MS {
            self.handing_over_at = ctx.now;
        }
        if let Some(next) = self.successor.and_then(|(slot, _)| ctx.duty(slot)).filter(|_| left_ms <= SUCCESSOR_LEAD_MS)
        {
            // Its own witnesses pass the other fragments on to these.
            let witnesses = next.witnesses.into_iter().filter(|_| closing);
            to.extend(witnesses.chain([next.leader]).filter(|id| *id != self.duty.leader));
        }
        if self.opening.is_some() && intake.has_copies() {
            // An opening goes whole, so the pieces that the witnesses have follow it in an outline.
            self.cut(base, seen, None, false, to.clone());
        }
        self.cut(base, seen, takes_more.then_some((intake, room)), closing, to);
        self.next_cut = self.cut_at + period;
    }

    fn cut(
        &mut self,
        base: &mut Base,
        seen: &mut Seen,
        intake: Option<(&mut Intake, usize)>,
        closing: bool,
        mut to: Vec<GatewayId>,
    ) {
        let Base { ctx, chain, .. } = base;
        seen.move_to(chain, &self.tip.hash());
        let (mut chosen, mut ids) = (Vec::<Transaction>::new(), HashSet::default());
        let (mut shares, mut want_signed) = (Vec::new(), Vec::new());
        for taken in intake.map(|(intake, room)| intake.take(room, seen)).unwrap_or_default() {
            let (gateway, start, mut skipped) = (taken.origin, chosen.len(), Vec::new());
            for (transaction, place) in taken.pieces.iter().flat_map(|piece| piece.entries.transactions()).zip(0..) {
                let (id, fields) = (transaction.id(), transaction.fields());
                if fields.is_valid_in(self.slot) && seen.index_of(&id, fields.expiry()).is_none() && ids.insert(id) {
                    chosen.push(transaction);
                } else {
                    skipped.push(place);
                }
            }
            if chosen.len() == start {
                continue;
            }
            let copied_from = taken.copied_from.filter(|_| self.opening.is_none() && self.outliner.relies_on(gateway));
            shares.push(Share {
                gateway,
                collector: self.routes.collector(ctx, gateway, self.save_time),
                count: (chosen.len() - start) as u32,
                taken: taken.end,
                copied: copied_from.map_or(0, |from| taken.end - from),
                checksum: [0; 2],
                skipped: if copied_from.is_some() { skipped } else { Vec::new() },
            });
            want_signed.push(taken.wants_signed);
        }
        let origins = outline::origins(&shares);
        let opening = self.opening.take().map(|opening| (self.slot, opening));
        let entries = chosen.iter().collect();
        let fragment = Arc::new(Fragment::sign(ctx.schedule.chain(), &ctx.key, &self.tip, opening, entries, closing));
        if shares.iter().any(|share| share.copied > 0) {
            let outline = self.outliner.outline(&fragment, shares);
            ctx.send(self.duty.witnesses, Delivery::Urgent, outline);
            to.retain(|id| !self.duty.witnesses.contains(id));
        }
        let propose = Message::Propose { fragment: fragment.clone(), origins: origins.clone() };
        ctx.send(to.into_iter().chain([self.duty.leader]), Delivery::Urgent, propose);
        for (origin, _) in origins.iter().zip(want_signed).filter(|(_, wanted)| *wanted) {
            if let Some(placed) = Message::placed(&fragment, origin, Vec::new(), Vec::new()) {
                ctx.send([origin.gateway], Delivery::Urgent, placed);
            }
        }
        chain.insert(ctx, fragment.clone(), false);
        chain.store(ctx, &fragment.id().hash);
        (self.tip, self.cut_at) = (fragment.header().header, ctx.now);
        self.unsaved.push_back(Unsaved { fragment, origins, signed_at: ctx.now });
    }

    /// Repeats the newest fragment to the witnesses whose receipt is overdue. They fetch what they lack below it.
    pub fn resend(&mut self, ctx: &mut Context, receipts: &Tally) {
        let (Some(oldest), Some(newest)) = (self.unsaved.front(), self.unsaved.back()) else { return };
        if ctx.since(oldest.signed_at.max(self.resent_at)) > 2 * self.save_time + BEAT {
            self.resent_at = ctx.now;
            let overdue = self.duty.witnesses.into_iter().filter(|id| !receipts.has_vote(newest.fragment.id(), *id));
            let (fragment, origins) = (newest.fragment.clone(), newest.origins.clone());
            let repeat = self.outliner.repeat(&fragment).unwrap_or(Message::Propose { fragment, origins });
            ctx.send(overdue, Delivery::Repeat, repeat);
        }
    }

    /// Shows the gateways the last saved fragment and relays the log up to it: every beat, or now if `last_time`.
    pub fn show(&mut self, ctx: &mut Context, chain: &Chain, audience: &[GatewayId], last_time: bool) {
        let held = &chain.held;
        let is_new = held.position() > self.shown;
        if !(last_time || (is_new && (held.header.closing || self.beat.due(ctx.now, BEAT)))) {
            return;
        }
        self.shown = held.position();
        let vote =
            held.header.slot == self.slot && !held.is_checkpoint() && self.checkpoint.due(ctx.now, CHECKPOINT_EVERY);
        if held.header.slot == self.slot {
            let delivery = if vote || held.header.sequence == 0 { Delivery::Urgent } else { Delivery::Gossip };
            ctx.send(audience.iter().copied(), delivery, Message::Certified { certificate: held.clone(), vote });
        }
        // Voters need the log at once, and so do the successor and its witnesses.
        let unpublished: usize = chain.log_after(self.published).map(|fragment| fragment.size()).sum();
        let ending = self.successor.is_some() && ctx.since(self.handing_over_at) < 2 * BEAT;
        let pressing = last_time || vote || ending || unpublished >= PUBLISH_BYTES;
        if !self.publish.due(ctx.now, if pressing { Span::ZERO } else { PUBLISH_EVERY }) {
            return;
        }
        loop {
            let mut segment =
                segment(chain, chain.log_after(self.published).take_while(|f| f.header().slot <= self.slot));
            let Some(last) = segment.fragments.last() else { return };
            self.published = last.id().position;
            if chain.checkpoint.position() > self.published_checkpoint {
                self.published_checkpoint = chain.checkpoint.position();
                segment.certificates.insert(0, chain.checkpoint.clone());
            }
            let holders = self.duty.witnesses.into_iter().chain([self.duty.leader]).collect();
            ctx.outputs.push(Output::Publish { slot: self.slot, segment, holders });
        }
    }
}
