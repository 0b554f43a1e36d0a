//! Leading a slot: cutting fragments, showing progress, asking for checkpoints, and closing.

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashSet;
use tidewater_rules::{
    Basis, Duty, Fragment, GatewayId, Header, MAX_FRAGMENT_BYTES, MAX_REPORT_HEADERS, Opening, Position, Slot,
    Transaction,
};

use super::{intake::Intake, seen::Seen, tally::Tally};
use crate::{
    Delivery, Message, Output,
    chain::Chain,
    context::{Context, Every, MS},
    node::Base,
    repair::segment,
};

/// An idle leader signs an empty fragment this often, and any leader shows and relays what is saved this often.
const BEAT: u64 = 25 * MS;
const CHECKPOINT_EVERY: u64 = 500 * MS;
/// Fragments are cut this many times in the time that one takes to be saved, so cutting adds a fixed share to the wait.
const CUTS_PER_SAVE: u64 = 8;
const CUT_PERIODS: std::ops::RangeInclusive<u64> = 400..=4 * MS;
const MAX_UNSAVED_FRAGMENTS: usize = MAX_REPORT_HEADERS / 2;
const MAX_UNSAVED_BYTES: usize = 6 << 20;
/// With this much saved but not final, only empty fragments are signed. It bounds every node's memory.
const MAX_UNFINAL_BYTES: usize = 192 << 20;
/// For this long before the end, the next leader and its witnesses get each fragment directly.
const SUCCESSOR_LEAD_MS: u64 = 120;
/// How much of the log before a takeover is sent on, since the failed leader may not have relayed it.
const TAIL_BYTES: usize = 512 * 1024;

struct Unsaved {
    fragment: Arc<Fragment>,
    origins: Vec<GatewayId>,
    signed_at: u64,
}

pub(super) struct Leader {
    pub slot: Slot,
    duty: Duty,
    tip: Header,
    /// Goes into the first fragment.
    opening: Option<Opening>,
    /// The armed slot that it hands over to, and since when it knows of one.
    successor: Option<(Slot, u64)>,
    unsaved: VecDeque<Unsaved>,
    /// A moving average of the time from signing to saved.
    save_time: u64,
    cut_at: u64,
    next_cut: u64,
    resent_at: u64,
    published: Position,
    published_checkpoint: Position,
    shown: Position,
    beat: Every,
    checkpoint: Every,
}

impl Leader {
    pub fn new(base: &mut Base, slot: Slot, duty: Duty, parent: Header, opening: Opening, save_time: u64) -> Leader {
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
            // Only an adopted tail needs a checkpoint at once.
            checkpoint.due(ctx.now.saturating_sub(CHECKPOINT_EVERY / 2), 0);
        }
        Leader {
            slot,
            duty,
            tip: parent,
            opening: Some(opening),
            successor: None,
            unsaved: VecDeque::new(),
            save_time,
            cut_at: ctx.now,
            next_cut: ctx.now,
            resent_at: ctx.now,
            published,
            published_checkpoint: Position::default(),
            shown: parent.position(),
            beat: Every::default(),
            checkpoint,
        }
    }

    fn is_closed(&self) -> bool {
        self.opening.is_none() && self.tip.closing
    }

    pub fn hand_over_to(&mut self, slot: Slot, now: u64) {
        self.successor = Some((slot, self.successor.map_or(now, |(_, since)| since)));
    }

    pub fn deadline(&self) -> u64 {
        self.next_cut
    }

    /// Signs the next fragment, if it is time.
    pub fn extend(&mut self, base: &mut Base, seen: &mut Seen, intake: &mut Intake, clock_ms: u64) {
        let Base { ctx, chain, .. } = base;
        let saved = chain.held.position();
        while let Some(done) = self.unsaved.pop_front_if(|first| first.fragment.id().position <= saved) {
            // An opening also waits for the handoff, which says nothing about the slot.
            if done.fragment.header().sequence > 0 {
                self.save_time = (7 * self.save_time + ctx.since(done.signed_at)) / 8;
            }
        }
        self.next_cut = u64::MAX;
        let unsaved_bytes: usize = self.unsaved.iter().map(|unsaved| unsaved.fragment.size()).sum();
        let window_full = self.unsaved.len() >= MAX_UNSAVED_FRAGMENTS || unsaved_bytes >= MAX_UNSAVED_BYTES;
        if self.is_closed() || window_full || chain.connected(&self.tip.hash()).is_none() {
            return;
        }
        let left_ms = ctx.schedule.genesis().slot_start_ms(self.slot + 1).saturating_sub(clock_ms);
        let closing =
            left_ms == 0 && self.successor.is_some_and(|(_, since)| ctx.since(since) >= SUCCESSOR_LEAD_MS * MS);
        let takes_more = chain.unfinal_bytes() < MAX_UNFINAL_BYTES;
        let busy = takes_more && intake.has_any(self.slot);
        let period = (self.save_time / CUTS_PER_SAVE).clamp(*CUT_PERIODS.start(), *CUT_PERIODS.end());
        if !(closing || self.opening.is_some() || ctx.since(self.cut_at) >= if busy { period } else { BEAT }) {
            self.next_cut = self.cut_at + if busy { period } else { BEAT };
            return;
        }
        let mut to = self.duty.witnesses.to_vec();
        if let Some(next) = self.successor.and_then(|(slot, _)| ctx.duty(slot)).filter(|_| left_ms <= SUCCESSOR_LEAD_MS)
        {
            to.extend(next.witnesses.into_iter().chain([next.leader]).filter(|id| *id != self.duty.leader));
        }
        self.cut(base, seen, takes_more.then_some(intake), closing, to);
        self.next_cut = self.cut_at + period;
    }

    fn cut(
        &mut self,
        base: &mut Base,
        seen: &mut Seen,
        intake: Option<&mut Intake>,
        closing: bool,
        to: Vec<GatewayId>,
    ) {
        let Base { ctx, chain, .. } = base;
        seen.move_to(chain, &self.tip.hash());
        let (mut chosen, mut ids, mut runs) = (Vec::<Transaction>::new(), HashSet::default(), Vec::new());
        for share in intake.map(|intake| intake.take(self.slot, MAX_FRAGMENT_BYTES)).unwrap_or_default() {
            let start = chosen.len();
            chosen.extend(share.pieces.iter().flat_map(|piece| piece.transactions()).filter(|transaction| {
                let (id, fields) = (transaction.id(), transaction.fields());
                fields.is_valid_in(self.slot) && seen.index_of(&id, fields.expiry()).is_none() && ids.insert(id)
            }));
            if chosen.len() > start {
                runs.push((share.origin, start..chosen.len(), share.end));
            }
        }
        let opening = self.opening.take().map(|opening| (self.slot, opening));
        let entries = chosen.iter().collect();
        let fragment = Arc::new(Fragment::sign(ctx.schedule.chain(), &ctx.key, &self.tip, opening, entries, closing));
        let (header, origins) = (*fragment.header(), runs.iter().map(|(origin, ..)| *origin).collect::<Vec<_>>());
        let propose = Message::Propose { fragment: fragment.clone(), origins: origins.clone() };
        ctx.send(to.into_iter().chain([self.duty.leader]), Delivery::Urgent, propose);
        for (origin, run, received) in runs {
            let (first, ids) = (run.start as u32, fragment.entries().ids()[run.clone()].to_vec());
            let placed = Message::Placed { header, first, ids, path: fragment.tree().path(run), received };
            ctx.send([origin], Delivery::Urgent, placed);
        }
        chain.insert(ctx, fragment.clone(), false);
        chain.store(ctx, &fragment.id().hash);
        (self.tip, self.cut_at) = (header.header, ctx.now);
        self.unsaved.push_back(Unsaved { fragment, origins, signed_at: ctx.now });
    }

    /// Repeats the newest fragment to the witnesses whose receipt is overdue. They fetch what they lack below it.
    pub fn resend(&mut self, ctx: &mut Context, tally: &Tally) {
        let (Some(oldest), Some(newest)) = (self.unsaved.front(), self.unsaved.back()) else { return };
        if ctx.since(oldest.signed_at.max(self.resent_at)) > 2 * self.save_time + BEAT {
            self.resent_at = ctx.now;
            let overdue = self.duty.witnesses.into_iter().filter(|id| !tally.has_receipt(newest.fragment.id(), *id));
            let (fragment, origins) = (newest.fragment.clone(), newest.origins.clone());
            ctx.send(overdue, Delivery::Urgent, Message::Propose { fragment, origins });
        }
    }

    /// Shows the gateways the last saved fragment and relays the log up to it: every beat, or now if `last_time`.
    pub fn show(&mut self, ctx: &mut Context, chain: &Chain, audience: &[GatewayId], last_time: bool) {
        let held = &chain.held;
        if held.position() <= self.shown || !(last_time || held.header.closing || self.beat.due(ctx.now, BEAT)) {
            return;
        }
        self.shown = held.position();
        if held.header.slot == self.slot {
            let vote = !held.is_checkpoint() && self.checkpoint.due(ctx.now, CHECKPOINT_EVERY);
            let delivery = if vote || held.header.sequence == 0 { Delivery::Urgent } else { Delivery::Gossip };
            ctx.send(audience.iter().copied(), delivery, Message::Certified { certificate: held.clone(), vote });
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
