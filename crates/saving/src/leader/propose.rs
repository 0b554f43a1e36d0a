//! Leading a slot: cutting fragments, showing progress, asking for checkpoints, and closing.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Duty, Fragment, GatewayId, MAX_GATEWAYS, MAX_REPORT_HEADERS, Position, Slot};
use tidewater_safety::{Chain, Permit, Proposer, Seen, Tally};

use super::{
    compactor::Compactor,
    intake::{Intake, Taken},
    proposal_window::ProposalWindow,
    publish::{Haste, Publisher},
};
use crate::{Context, Opened, Scope, aggregate::Routes, route::coded::send_to_witnesses};
use tidewater_messages::{Delivery, Message, Origin, Share, origins, segment};
use tidewater_time::{Every, MS, Moment, Span};

/// An idle leader signs an empty fragment this often, and any leader shows what is saved this often.
const HEARTBEAT: Span = Span::from_ms(25);
/// Every node keeps what is not final. So once nothing has become final for a while, an idle leader signs only often enough not
/// to be given up on, and in the end not at all.
const SLOW_AFTER: Span = Span::from_ms(10_000);
const SLOW_HEARTBEAT: Span = Span::from_ms(400);
const STOP_AFTER: Span = Span::from_ms(600_000);
/// However long it has waited for receipts, it asks again this often.
const MAX_RESEND_WAIT: Span = Span::from_ms(4_000);
/// A repeat goes whole to each witness, so on a line in doubt it would crowd out the coded broadcast.
const WARY_RESEND_WAIT: Span = Span::from_ms(500);
/// How far apart sound witnesses nearby may answer an opening, or under strain.
const WIDE_SPREAD: Span = Span::from_ms(250);
const CHECKPOINT_EVERY: Span = Span::from_ms(1_000);
/// This much is cut at once. A witness checks each fragment on one thread, so larger ones would only take longer.
/// Behind slow disks it is a sixteenth of what is unsaved, so that the count of fragments sets no limit.
const FULL_BYTES: usize = 64 * 1024;
/// With this much unsaved, the leader's line may have a queue, and every gateway gets every heartbeat. Aggregators' answers bypass
/// that queue, so a gateway that heard only those would meet it all at once when saving stalls, and take it for silence.
/// An eighth of a second of the log may be unsaved too, since distance alone accounts for much of that.
const BUSY_BYTES: usize = 256 * 1024;
const MAX_UNSAVED_FRAGMENTS: usize = MAX_REPORT_HEADERS / 2;
/// With this much saved but not final, only empty fragments are signed. It bounds every node's memory.
const MAX_UNFINAL_BYTES: usize = 192 << 20;
/// For at least this long before the end, the next leader and its witnesses get each fragment without waiting for the relay.
pub(crate) const SUCCESSOR_LEAD_MS: u64 = 120;
/// How much of the log before a takeover is sent to the witnesses. They have mostly fetched it by then, and a
/// copy of more for each would overflow the link.
const TAIL_BYTES: usize = 64 * 1024;

/// The time between fragments. It doubles for each eighth of the window that is unsaved, so that slow disks do not fill that.
fn cut_period(ctx: &Context, unsaved: usize) -> Span {
    ctx.distance.cut_period().doubled((8 * unsaved / MAX_UNSAVED_FRAGMENTS) as u32).min(HEARTBEAT)
}

struct Unsaved {
    fragment: Arc<Fragment>,
    origins: Vec<Origin>,
    signed_at: Moment,
}

pub(crate) struct Leader {
    pub slot: Slot,
    duty: Duty,
    pub routes: Routes,
    pub compactor: Compactor,
    pub proposer: Proposer,
    /// The gateways' agreed time, and whether its turn is over whatever that shows.
    pub clock_ms: u64,
    pub declines: bool,
    /// Takeovers have been failing. Each adds its fragments to the tail that the next must fetch, and they crowd out its opening
    /// on a slow line. So this one signs only an empty opening until that is saved.
    is_wary: bool,
    /// Its users' waits were short before its turn. During it they are anyway, since their batches cross no line.
    began_calm: bool,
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
    /// When a transaction of each gateway was last saved. Its aggregators have shown it that fragment, so it needs no heartbeat.
    answered_at: BTreeMap<GatewayId, Moment>,
    heartbeat: Every,
    checkpoint: Every,
    /// The end of the final log, and since when.
    finalized: (Position, Moment),
}

impl Leader {
    pub fn new(scope: &mut Scope, duty: Duty, opened: Opened, save_time: Span) -> Leader {
        let publisher = Publisher::new(scope, duty, &opened);
        let Opened { proposer, is_takeover, .. } = opened;
        let (slot, parent) = (proposer.slot(), *proposer.tip());
        let Scope { ctx, chain, .. } = scope;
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
            if !ctx.uplink.is_narrow() {
                ctx.send(duty.witnesses, Delivery::Urgent, Message::Log(segment(chain, tail.into_iter().rev())));
            }
        } else {
            // Only an adopted tail needs a checkpoint at once. Any other stays clear of the handoffs.
            checkpoint.due(ctx.now.saturating_sub(CHECKPOINT_EVERY * 3 / 4), Span::ZERO);
        }
        Leader {
            slot,
            duty,
            routes: Routes::new(ctx, duty),
            compactor: Compactor::default(),
            proposer,
            clock_ms: 0,
            declines: false,
            is_wary: is_takeover && (parent.slot > chain.running() || ctx.uplink.is_in_doubt),
            began_calm: ctx.distance.is_calm(),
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
            heartbeat: Every::default(),
            checkpoint,
            finalized: (chain.root().position, ctx.now),
        }
    }

    fn unsaved_bytes(&self) -> usize {
        self.unsaved.iter().map(|unsaved| unsaved.fragment.size()).sum()
    }

    /// Whether it has lost too many witnesses to save anything. Sound ones may be as far apart as saving has lately taken.
    /// Their first word comes `lag` late, and one may have to fetch twice for it. Starved ones answer any time apart.
    pub fn lacks_witnesses(&self, ctx: &Context, lag: Span) -> bool {
        let largest_bytes = self.unsaved.iter().map(|unsaved| unsaved.fragment.size()).max().unwrap_or(0);
        let answering = |spread: Span| self.routes.answering(spread + ctx.uplink.slack_for(largest_bytes));
        let rule = self.duty.rule;
        // Haste gains nothing if the takeover would wait for the late ones' seals.
        let is_better_replaced =
            self.is_quick(ctx) && (rule.seals..rule.receipts).contains(&answering(self.save_time + HEARTBEAT / 2));
        !ctx.uplink.is_in_doubt && (is_better_replaced || answering(WIDE_SPREAD + 4 * lag) < rule.receipts)
    }

    /// Whether sound witnesses answer close together. They do not for an opening, nor behind busy machines or a full line.
    fn is_quick(&self, ctx: &Context) -> bool {
        let awaits_opening = self.unsaved.front().is_some_and(|oldest| oldest.fragment.header().sequence == 0);
        !awaits_opening
            && !ctx.uplink.is_tight()
            && self.began_calm
            && ctx.distance.is_calm()
            && self.save_time <= 2 * ctx.distance.round_trip + HEARTBEAT / 2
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
    fn next_heartbeat(&mut self, ctx: &Context, chain: &Chain) -> Moment {
        if self.finalized.0 != chain.root().position {
            self.finalized = (chain.root().position, ctx.now);
        }
        // The receipts for the next fragment stand in for lost ones, so one follows any transactions promptly.
        match ctx.since(self.finalized.1) {
            waited if waited < SLOW_AFTER || self.proposer.tip().count > 0 => self.cut_at + HEARTBEAT,
            waited if waited < STOP_AFTER => self.cut_at + SLOW_HEARTBEAT,
            _ => Moment::NEVER,
        }
    }

    /// Signs the next fragment, if it is time.
    pub fn extend(
        &mut self,
        scope: &mut Scope,
        permit: Permit,
        seen: &mut Seen,
        intake: &mut Intake,
        proposal_window: &mut ProposalWindow,
    ) {
        let Scope { ctx, chain, .. } = scope;
        let saved = chain.held().position();
        let mut unsaved_bytes = self.unsaved_bytes();
        while let Some(done) = self.unsaved.pop_front_if(|first| first.fragment.id().position <= saved) {
            // An opening also waits for the handoff, which says nothing about the slot.
            if done.fragment.header().sequence > 0 {
                ctx.stage("save", done.signed_at);
                proposal_window.saved(ctx, self.slot, done.signed_at, unsaved_bytes);
                self.save_time = (7 * self.save_time + ctx.since(done.signed_at)) / 8;
            }
            self.answered_at.extend(done.origins.iter().map(|origin| (origin.gateway, ctx.now)));
            unsaved_bytes -= done.fragment.size();
        }
        self.next_cut = Moment::NEVER;
        if self.is_wary && ctx.uplink.is_in_doubt {
            proposal_window.start_small();
        }
        let longest_wait = self.unsaved.front().map_or(Span::ZERO, |oldest| ctx.since(oldest.signed_at));
        let room = proposal_window.bytes(ctx, self.slot, longest_wait).saturating_sub(unsaved_bytes);
        self.is_wary &= saved.slot < self.slot;
        let window_full = self.unsaved.len() >= if self.is_wary { 1 } else { MAX_UNSAVED_FRAGMENTS } || room == 0;
        // All that it signs without enough witnesses, a takeover must fetch and adopt.
        let window_full = window_full || (self.is_quick(ctx) && self.lacks_witnesses(ctx, Span::ZERO));
        if self.proposer.is_closed() || window_full || chain.connected(&self.proposer.tip().hash()).is_none() {
            return;
        }
        if self.is_wary {
            return self.cut(scope, permit, seen, None, false, self.duty.witnesses.to_vec());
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
        // A backlog behind a full window would otherwise be cut into crumbs, one for each fragment that is saved.
        let full = ready_bytes.min(room) >= FULL_BYTES.max(unsaved_bytes / 16);
        let busy = takes_more && !intake.is_empty();
        let period = if full { Span::ZERO } else { cut_period(ctx, self.unsaved.len()) };
        let due_at = if busy { self.cut_at + period } else { self.next_heartbeat(ctx, chain) };
        if !(closing || self.proposer.is_opening() || ctx.now >= due_at) {
            self.next_cut = due_at;
            return;
        }
        let mut to = self.duty.witnesses.to_vec();
        // The relay brings a fragment only once it is saved, and takes a leg more than the closing does.
        let relay_lag =
            if ctx.uplink.is_narrow() { Span::ZERO } else { 3 * proposal_window.base_trip() / 2 + HEARTBEAT };
        let is_ending = left_ms <= SUCCESSOR_LEAD_MS.max(relay_lag / MS);
        if is_ending {
            self.handing_over_at = ctx.now;
        }
        let next = self.successor.and_then(|(slot, _)| ctx.duty(slot)).filter(|_| is_ending);
        to.extend(next.map(|next| next.leader).filter(|id| *id != self.duty.leader));
        if self.proposer.is_opening() && has_room && intake.has_copies() {
            // An opening goes whole, so the batches that the witnesses have follow it in a compact fragment.
            self.cut(scope, permit, seen, None, false, to.clone());
        }
        if busy || !closing {
            self.cut(scope, permit, seen, takes_more.then_some((intake, room)), false, to.clone());
        }
        if closing {
            // The next witnesses get it from the leader, so it is empty. Its own witnesses pass the rest on to them.
            to.extend(next.into_iter().flat_map(|next| next.witnesses).filter(|id| *id != self.duty.leader));
            self.cut(scope, permit, seen, None, true, to);
        }
        self.next_cut = self.cut_at + period;
    }

    fn cut(
        &mut self,
        scope: &mut Scope,
        permit: Permit,
        seen: &mut Seen,
        intake: Option<(&mut Intake, usize)>,
        closing: bool,
        mut to: Vec<GatewayId>,
    ) {
        let Scope { ctx, chain, .. } = scope;
        let mut draft = self.proposer.draft(ctx, chain, seen);
        let (mut shares, mut want_signed) = (Vec::new(), Vec::new());
        let takens = intake.map(|(intake, room)| intake.take(room, draft.seen())).unwrap_or_default();
        draft.expect(takens.iter().flat_map(|taken| &taken.batches).map(|(_, batch)| &batch.entries));
        // A witness fills a share from one sender's copies, so each run of batches that came the same way is a share. So are a
        // slot's first batches, which have no copies and mostly hold nothing new.
        let mut spare_shares = MAX_GATEWAYS.saturating_sub(takens.len());
        let parts = takens.iter().flat_map(|taken| {
            let runs = || taken.batches.chunk_by(|(_, one), (_, next)| one.copied_by == next.copied_by);
            let left = spare_shares.checked_sub(runs().count() - 1).inspect(|left| spare_shares = *left);
            let runs = if left.is_some() { runs().collect() } else { vec![&taken.batches[..]] };
            runs.into_iter().map(move |batches| (taken, batches))
        });
        let mut copiers = Vec::new();
        for (taken, batches) in parts {
            let first = batches.iter().position(|(_, batch)| batch.entries.transactions().any(|t| draft.fits(&t)));
            let batches = &batches[first.unwrap_or(batches.len())..];
            let (gateway, start, mut skipped) = (taken.origin, draft.entries().len(), Vec::new());
            for (transaction, place) in batches.iter().flat_map(|(_, batch)| batch.entries.transactions()).zip(0..) {
                if !draft.add(transaction) {
                    skipped.push(place);
                }
            }
            if draft.entries().len() == start {
                continue;
            }
            let span = batches[0].0.start..batches[batches.len() - 1].0.end;
            let copier = batches[0].1.copied_by.filter(|copier| {
                batches.iter().all(|(_, batch)| batch.copied_by == Some(*copier))
                    && !self.proposer.is_opening()
                    && self.compactor.relies_on(ctx.now, *copier)
            });
            let is_copied = copier.is_some();
            copiers.push(copier);
            shares.push(Share {
                gateway,
                aggregator: self.routes.aggregator(ctx, gateway),
                count: (draft.entries().len() - start) as u32,
                taken: span.end,
                copied: if is_copied { span.end - span.start } else { 0 },
                checksum: [0; 2],
                skipped: if is_copied { skipped } else { Vec::new() },
            });
            want_signed.push(taken.wants_signed);
        }
        let origins = origins(&shares);
        let Some(fragment) = ctx.signer.extend(chain, permit, &mut self.proposer, &draft, closing, self.clock_ms)
        else {
            return;
        };
        let runs = origins.iter().map(|run| (run.gateway, run.count));
        ctx.collector.ordered(ctx.signer.now, &fragment, runs, takens.iter().flat_map(Taken::pledges));
        let propose = Message::Propose { fragment: fragment.clone(), origins: origins.clone() };
        if shares.iter().any(|share| share.copied > 0) {
            self.compactor.send(ctx, &self.duty, &fragment, shares, copiers);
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
        let backoff = if ctx.uplink.is_narrow() { ctx.since(oldest.signed_at) / 2 } else { Span::ZERO };
        let least = if ctx.uplink.is_in_doubt { WARY_RESEND_WAIT } else { Span::ZERO };
        let backoff = backoff.max(least).max(ctx.uplink.slack_for(newest.fragment.size()));
        if ctx.since(oldest.signed_at.max(self.resent_at))
            > (2 * self.save_time + HEARTBEAT).max(backoff).min(MAX_RESEND_WAIT)
        {
            self.resent_at = ctx.now;
            let overdue = self.duty.witnesses.into_iter().filter(|id| !receipts.has_vote(newest.fragment.id(), *id));
            let (fragment, origins) = (newest.fragment.clone(), newest.origins.clone());
            let repeat = self.compactor.repeat(&fragment).unwrap_or(Message::Propose { fragment, origins });
            ctx.send(overdue, Delivery::Repeat, repeat);
        }
    }

    /// Shows the gateways the last saved fragment and relays the log up to it: every heartbeat, or now if `last_time`.
    pub fn show(&mut self, ctx: &mut Context, chain: &Chain, audience: &[GatewayId], last_time: bool) {
        let held = chain.held();
        let is_new = held.position() > self.shown;
        if !(last_time || (is_new && (held.header.closing || self.heartbeat.due(ctx.now, HEARTBEAT)))) {
            return self.publisher.publish(ctx, chain, Haste::BetweenHeartbeats);
        }
        self.shown = held.position();
        let vote =
            held.header.slot == self.slot && !held.is_checkpoint() && self.checkpoint.due(ctx.now, CHECKPOINT_EVERY);
        if held.header.slot == self.slot {
            let delivery = if vote || held.header.sequence == 0 { Delivery::Urgent } else { Delivery::Gossip };
            let is_busy = self.unsaved_bytes() >= BUSY_BYTES.max(ctx.uplink.log_bytes_per_s as usize / 8);
            let is_routine = delivery == Delivery::Gossip && !held.header.closing && !last_time && !is_busy;
            let has_seen = |id: &GatewayId| self.answered_at.get(id).is_some_and(|at| ctx.since(*at) < HEARTBEAT / 2);
            let needs_it = |id: &GatewayId| !(is_routine && has_seen(id)) || Some(*id) == ctx.me;
            let audience: Vec<GatewayId> = audience.iter().copied().filter(needs_it).collect();
            ctx.send(audience, delivery, Message::Certified { certificate: held.clone(), vote });
        }
        // Voters need the log at once, and so do the successor and its witnesses.
        let ending = self.successor.is_some() && ctx.since(self.handing_over_at) < 2 * HEARTBEAT;
        let haste = if vote || ending { Haste::Pressing } else { Haste::None };
        self.publisher.publish(ctx, chain, if last_time { Haste::Last } else { haste });
    }
}
