//! Leading a slot: cutting fragments, showing progress, asking for checkpoints, and closing.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{
    Basis, Duty, Fragment, GatewayId, Header, MAX_GATEWAYS, MAX_OPENING_BYTES, MAX_REPORT_HEADERS, Opening, Position,
    STAMPED_RULES, Slot,
};
use tidewater_safety::{Chain, Proposer, Seen, Tally, Voter};

use super::{
    collector::Routes,
    grant::Grant,
    intake::Intake,
    outliner::Outliner,
    publisher::{Haste, Publisher},
};
use crate::{
    Delivery, Message, Moment, Origin, Share, Span,
    context::{Context, Every, MS},
    dealing::send_to_witnesses,
    node::Base,
    outline,
    repair::segment,
};

/// An idle leader signs an empty fragment this often, and any leader shows what is saved this often.
const BEAT: Span = Span::from_ms(25);
/// Every node keeps what is not final. So once nothing has become final for a while, an idle leader signs only often enough not
/// to be given up on, and in the end not at all.
const SLOW_AFTER: Span = Span::from_ms(10_000);
const SLOW_BEAT: Span = Span::from_ms(400);
const STOP_AFTER: Span = Span::from_ms(600_000);
/// However long it has waited for receipts, it asks again this often.
const MAX_RESEND_WAIT: Span = Span::from_ms(4_000);
/// A repeat goes whole to each witness, so on a line in doubt it would crowd out what was dealt.
const WARY_RESEND_WAIT: Span = Span::from_ms(500);
const CHECKPOINT_EVERY: Span = Span::from_ms(1_000);
/// This much is cut at once. A witness checks each fragment on one thread, so larger ones would only take longer.
const FULL_BYTES: usize = 64 * 1024;
/// With this much unsaved, the leader's line may have a queue, and every gateway gets every beat. Collectors' answers bypass
/// that queue, so a gateway that heard only those would meet it all at once when saving stalls, and take it for silence.
/// An eighth of a second of the log may be unsaved too, since distance alone accounts for much of that.
const BUSY_BYTES: usize = 256 * 1024;
const MAX_UNSAVED_FRAGMENTS: usize = MAX_REPORT_HEADERS / 2;
/// With this much saved but not final, only empty fragments are signed. It bounds every node's memory.
const MAX_UNFINAL_BYTES: usize = 192 << 20;
/// For at least this long before the end, the next leader and its witnesses get each fragment without waiting for the relay.
pub(in crate::gateway) const SUCCESSOR_LEAD_MS: u64 = 120;
/// How much of the log before a takeover is sent to the witnesses. They have mostly fetched it by then, and a
/// copy of more for each would overflow the link.
const TAIL_BYTES: usize = 64 * 1024;

/// The time between fragments. It doubles for each eighth of the window that is unsaved, so that slow disks do not fill that.
fn cut_period(ctx: &Context, unsaved: usize) -> Span {
    ctx.distance.cut_period().doubled((8 * unsaved / MAX_UNSAVED_FRAGMENTS) as u32).min(BEAT)
}

/// Lets the opening raise the ledger height, which brings the ledger's new messages into the chain.
fn with_block(ctx: &Context, slot: Slot, parent: &Header, mut opening: Opening) -> Opening {
    let may_raise = ctx.schedule.rules(slot).is_ok_and(|rules| rules >= STAMPED_RULES);
    opening.block = ctx.block.clone().filter(|block| may_raise && block.value.height > parent.ledger_height);
    if opening.block.is_some() && opening.size() > MAX_OPENING_BYTES {
        opening.block = None;
    }
    opening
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
    pub proposer: Proposer,
    /// The gateways' agreed time, and whether its turn is over whatever that shows.
    pub clock_ms: u64,
    pub declines: bool,
    /// Takeovers have been failing. Each adds its fragments to the tail that the next must fetch, and they crowd out its opening
    /// on a slow line. So this one signs only an empty opening until that is saved.
    is_wary: bool,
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
    publisher: Publisher,
    shown: Position,
    /// When a transaction of each gateway was last saved. Its collectors have shown it that fragment, so it needs no beat.
    answered_at: BTreeMap<GatewayId, Moment>,
    beat: Every,
    checkpoint: Every,
    /// The end of the final log, and since when.
    finalized: (Position, Moment),
}

impl Leader {
    /// `None` if the voter may not open the slot.
    pub fn open(
        base: &mut Base,
        voter: &mut Voter,
        slot: Slot,
        parent: Header,
        opening: Opening,
        save_time: Span,
    ) -> Option<Leader> {
        let (duty, is_takeover) = (base.ctx.duty(slot)?, matches!(opening.basis, Basis::Takeover { .. }));
        let proposer = voter.open(&base.ctx, slot, parent, with_block(&base.ctx, slot, &parent, opening))?;
        let publisher = Publisher::new(base, slot, duty, &parent, is_takeover);
        let Base { ctx, chain, .. } = base;
        let mut checkpoint = Every::default();
        if is_takeover {
            let (mut tail, mut bytes) = (Vec::new(), 0);
            for link in chain.ancestry(&parent.hash()) {
                bytes += link.fragment.size();
                if bytes > TAIL_BYTES {
                    break;
                }
                tail.push(&link.fragment);
            }
            if !ctx.line.is_narrow() {
                ctx.send(duty.witnesses, Delivery::Urgent, Message::Log(segment(chain, tail.into_iter().rev())));
            }
        } else {
            // Only an adopted tail needs a checkpoint at once. Any other stays clear of the handoffs.
            checkpoint.due(ctx.now.saturating_sub(CHECKPOINT_EVERY * 3 / 4), Span::ZERO);
        }
        Some(Leader {
            slot,
            duty,
            routes: Routes::new(ctx, duty),
            outliner: Outliner::default(),
            proposer,
            clock_ms: 0,
            declines: false,
            is_wary: is_takeover && (parent.slot > chain.running() || ctx.line.is_in_doubt),
            successor: None,
            unsaved: VecDeque::new(),
            save_time,
            cut_at: ctx.now,
            next_cut: ctx.now,
            resent_at: ctx.now,
            handing_over_at: Moment::START,
            publisher,
            shown: parent.position(),
            answered_at: BTreeMap::new(),
            beat: Every::default(),
            checkpoint,
            finalized: (chain.root().position, ctx.now),
        })
    }

    fn unsaved_bytes(&self) -> usize {
        self.unsaved.iter().map(|unsaved| unsaved.fragment.size()).sum()
    }

    /// Whether it has lost too many witnesses to save anything. Their word comes `lag` late, and one may have to fetch twice.
    /// Starved ones answer any time apart.
    pub fn lacks_witnesses(&self, ctx: &Context, lag: Span) -> bool {
        let largest_bytes = self.unsaved.iter().map(|unsaved| unsaved.fragment.size()).max().unwrap_or(0);
        !ctx.line.is_in_doubt && self.routes.are_too_few(4 * lag + ctx.line.slack_for(largest_bytes))
    }

    /// The leader of `slot` says that it is armed. That cannot displace the slot that this gateway has `armed` itself.
    pub fn hand_over_to(&mut self, slot: Slot, armed: Slot, now: Moment) {
        if slot > self.slot && self.successor.is_none_or(|(known, _)| known != armed) {
            self.successor = Some((slot, self.successor.map_or(now, |(_, since)| since)));
        }
    }

    pub fn deadline(&self) -> Moment {
        self.next_cut.min(self.publisher.deadline())
    }

    /// When to sign an empty fragment.
    fn next_beat(&mut self, ctx: &Context, chain: &Chain) -> Moment {
        if self.finalized.0 != chain.root().position {
            self.finalized = (chain.root().position, ctx.now);
        }
        // The receipts for the next fragment stand in for lost ones, so one follows any transactions promptly.
        match ctx.since(self.finalized.1) {
            waited if waited < SLOW_AFTER || self.proposer.tip().count > 0 => self.cut_at + BEAT,
            waited if waited < STOP_AFTER => self.cut_at + SLOW_BEAT,
            _ => Moment::NEVER,
        }
    }

    /// Signs the next fragment, if it is time.
    pub fn extend(&mut self, base: &mut Base, voter: &Voter, seen: &mut Seen, intake: &mut Intake, grant: &mut Grant) {
        let Base { ctx, chain, .. } = base;
        let saved = chain.held().position();
        let mut unsaved_bytes = self.unsaved_bytes();
        while let Some(done) = self.unsaved.pop_front_if(|first| first.fragment.id().position <= saved) {
            // An opening also waits for the handoff, which says nothing about the slot.
            if done.fragment.header().sequence > 0 {
                ctx.stage("save", done.signed_at);
                grant.saved(ctx, self.slot, done.signed_at, unsaved_bytes);
                self.save_time = (7 * self.save_time + ctx.since(done.signed_at)) / 8;
            }
            self.answered_at.extend(done.origins.iter().map(|origin| (origin.gateway, ctx.now)));
            unsaved_bytes -= done.fragment.size();
        }
        self.next_cut = Moment::NEVER;
        if self.is_wary && ctx.line.is_in_doubt {
            grant.start_small();
        }
        let longest_wait = self.unsaved.front().map_or(Span::ZERO, |oldest| ctx.since(oldest.signed_at));
        let room = grant.bytes(ctx, self.slot, longest_wait).saturating_sub(unsaved_bytes);
        self.is_wary &= saved.slot < self.slot;
        let window_full = self.unsaved.len() >= if self.is_wary { 1 } else { MAX_UNSAVED_FRAGMENTS } || room == 0;
        if self.proposer.is_closed() || window_full || chain.connected(&self.proposer.tip().hash()).is_none() {
            return;
        }
        if self.is_wary {
            return self.cut(base, voter, seen, None, false, self.duty.witnesses.to_vec());
        }
        let end_ms = ctx.schedule.genesis().slot_start_ms(self.slot + 1);
        let left_ms = if self.declines { 0 } else { end_ms.saturating_sub(self.clock_ms) };
        let closing =
            left_ms == 0 && self.successor.is_some_and(|(_, since)| ctx.since(since) >= SUCCESSOR_LEAD_MS * MS);
        // An opening and a closing need no room, or no later slot could bring a checkpoint.
        let has_room = chain.has_room_for(self.unsaved.len() + 1 + usize::from(self.proposer.is_opening()));
        if !(has_room || closing || self.proposer.is_opening()) {
            return;
        }
        let takes_more = has_room && chain.unfinal_bytes() < MAX_UNFINAL_BYTES;
        let ready_bytes = if takes_more { intake.ready_bytes() } else { 0 };
        let (busy, full) = (takes_more && !intake.is_empty(), ready_bytes >= FULL_BYTES);
        let period = if full { Span::ZERO } else { cut_period(ctx, self.unsaved.len()) };
        let due_at = if busy { self.cut_at + period } else { self.next_beat(ctx, chain) };
        if !(closing || self.proposer.is_opening() || ctx.now >= due_at) {
            self.next_cut = due_at;
            return;
        }
        let mut to = self.duty.witnesses.to_vec();
        // The relay brings a fragment only once it is saved, and takes a leg more than the closing does.
        let relay_lag = if ctx.line.is_narrow() { Span::ZERO } else { 3 * grant.base_trip() / 2 + BEAT };
        let is_ending = left_ms <= SUCCESSOR_LEAD_MS.max(relay_lag / MS);
        if is_ending {
            self.handing_over_at = ctx.now;
        }
        let next = self.successor.and_then(|(slot, _)| ctx.duty(slot)).filter(|_| is_ending);
        to.extend(next.map(|next| next.leader).filter(|id| *id != self.duty.leader));
        if self.proposer.is_opening() && has_room && intake.has_copies() {
            // An opening goes whole, so the pieces that the witnesses have follow it in an outline.
            self.cut(base, voter, seen, None, false, to.clone());
        }
        if busy || !closing {
            self.cut(base, voter, seen, takes_more.then_some((intake, room)), false, to.clone());
        }
        if closing {
            // The next witnesses get it from the leader, so it is empty. Its own witnesses pass the rest on to them.
            to.extend(next.into_iter().flat_map(|next| next.witnesses).filter(|id| *id != self.duty.leader));
            self.cut(base, voter, seen, None, true, to);
        }
        self.next_cut = self.cut_at + period;
    }

    fn cut(
        &mut self,
        base: &mut Base,
        voter: &Voter,
        seen: &mut Seen,
        intake: Option<(&mut Intake, usize)>,
        closing: bool,
        mut to: Vec<GatewayId>,
    ) {
        let Base { ctx, chain, .. } = base;
        let mut draft = self.proposer.draft(ctx, chain, seen);
        let (mut shares, mut want_signed) = (Vec::new(), Vec::new());
        let takens = intake.map(|(intake, room)| intake.take(room, draft.seen())).unwrap_or_default();
        draft.expect(takens.iter().flat_map(|taken| &taken.pieces).map(|(_, piece)| &piece.entries));
        // A slot's first pieces went to the leader before it too, with no copies. They mostly hold nothing new, and as a share
        // of their own they spare the leader from carrying the rest.
        let parts = takens.iter().flat_map(|taken| {
            let uncopied = taken.pieces.iter().rposition(|(_, piece)| !piece.copied);
            let split = uncopied.filter(|_| 2 * takens.len() <= MAX_GATEWAYS).map_or(0, |last| last + 1);
            [&taken.pieces[..split], &taken.pieces[split..]].map(|pieces| (taken, pieces))
        });
        for (taken, pieces) in parts {
            let first = pieces.iter().position(|(_, piece)| piece.entries.transactions().any(|t| draft.fits(&t)));
            let pieces = &pieces[first.unwrap_or(pieces.len())..];
            let (gateway, start, mut skipped) = (taken.origin, draft.entries().len(), Vec::new());
            for (transaction, place) in pieces.iter().flat_map(|(_, piece)| piece.entries.transactions()).zip(0..) {
                if !draft.add(transaction) {
                    skipped.push(place);
                }
            }
            if draft.entries().len() == start {
                continue;
            }
            let span = pieces[0].0.start..pieces[pieces.len() - 1].0.end;
            let is_copied = pieces.iter().all(|(_, piece)| piece.copied)
                && !self.proposer.is_opening()
                && self.outliner.relies_on(gateway);
            shares.push(Share {
                gateway,
                collector: self.routes.collector(ctx, gateway),
                count: (draft.entries().len() - start) as u32,
                taken: span.end,
                copied: if is_copied { span.end - span.start } else { 0 },
                checksum: [0; 2],
                skipped: if is_copied { skipped } else { Vec::new() },
            });
            want_signed.push(taken.wants_signed);
        }
        let origins = outline::origins(&shares);
        let Some(fragment) = self.proposer.extend(ctx, chain, voter, &draft, closing, self.clock_ms) else { return };
        let propose = Message::Propose { fragment: fragment.clone(), origins: origins.clone() };
        if shares.iter().any(|share| share.copied > 0) {
            self.outliner.send(ctx, &self.duty, &fragment, shares);
        } else {
            send_to_witnesses(ctx, &self.duty, propose.clone());
        }
        to.retain(|id| !self.duty.witnesses.contains(id));
        ctx.send(to.into_iter().chain([self.duty.leader]), Delivery::Urgent, propose);
        for (origin, _) in origins.iter().zip(want_signed).filter(|(_, wanted)| *wanted) {
            if let Some(placed) = Message::placed(&fragment, origin, Vec::new(), Vec::new()) {
                ctx.send([origin.gateway], Delivery::Urgent, placed);
            }
        }
        self.cut_at = ctx.now;
        self.unsaved.push_back(Unsaved { fragment, origins, signed_at: ctx.now });
    }

    /// Repeats the newest fragment to the witnesses whose receipt is overdue. They fetch what they lack below it.
    pub fn resend(&mut self, ctx: &mut Context, receipts: &Tally) {
        let (Some(oldest), Some(newest)) = (self.unsaved.front(), self.unsaved.back()) else { return };
        // On a narrow line, repeats at a steady pace would keep the first copies from arriving.
        let backoff = if ctx.line.is_narrow() { ctx.since(oldest.signed_at) / 2 } else { Span::ZERO };
        let least = if ctx.line.is_in_doubt { WARY_RESEND_WAIT } else { Span::ZERO };
        let backoff = backoff.max(least).max(ctx.line.slack_for(newest.fragment.size()));
        if ctx.since(oldest.signed_at.max(self.resent_at))
            > (2 * self.save_time + BEAT).max(backoff).min(MAX_RESEND_WAIT)
        {
            self.resent_at = ctx.now;
            let overdue = self.duty.witnesses.into_iter().filter(|id| !receipts.has_vote(newest.fragment.id(), *id));
            let (fragment, origins) = (newest.fragment.clone(), newest.origins.clone());
            let repeat = self.outliner.repeat(&fragment).unwrap_or(Message::Propose { fragment, origins });
            ctx.send(overdue, Delivery::Repeat, repeat);
        }
    }

    /// Shows the gateways the last saved fragment and relays the log up to it: every beat, or now if `last_time`.
    pub fn show(&mut self, ctx: &mut Context, chain: &Chain, audience: &[GatewayId], last_time: bool) {
        let held = chain.held();
        let is_new = held.position() > self.shown;
        if !(last_time || (is_new && (held.header.closing || self.beat.due(ctx.now, BEAT)))) {
            return self.publisher.publish(ctx, chain, Haste::BetweenBeats);
        }
        self.shown = held.position();
        let vote =
            held.header.slot == self.slot && !held.is_checkpoint() && self.checkpoint.due(ctx.now, CHECKPOINT_EVERY);
        if held.header.slot == self.slot {
            let delivery = if vote || held.header.sequence == 0 { Delivery::Urgent } else { Delivery::Gossip };
            let is_busy = self.unsaved_bytes() >= BUSY_BYTES.max(ctx.line.log_bytes_per_s as usize / 8);
            let is_routine = delivery == Delivery::Gossip && !held.header.closing && !last_time && !is_busy;
            let has_seen = |id: &GatewayId| self.answered_at.get(id).is_some_and(|at| ctx.since(*at) < BEAT / 2);
            let needs_it = |id: &GatewayId| !(is_routine && has_seen(id)) || Some(*id) == ctx.me;
            let audience: Vec<GatewayId> = audience.iter().copied().filter(needs_it).collect();
            ctx.send(audience, delivery, Message::Certified { certificate: held.clone(), vote });
        }
        // Voters need the log at once, and so do the successor and its witnesses.
        let ending = self.successor.is_some() && ctx.since(self.handing_over_at) < 2 * BEAT;
        let haste = if vote || ending { Haste::Pressing } else { Haste::None };
        self.publisher.publish(ctx, chain, if last_time { Haste::Last } else { haste });
    }
}
