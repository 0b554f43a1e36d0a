//! What a gateway does about a leader that leaves out a transaction.
//!
//! A sound leader orders each stream in order, so it never passes over a transaction that it can order. A gateway that
//! sees some ignored appeals: it hands them to the others, who forward them too. Each gives up on the leader only if it is passed
//! over in its own stream. So an appeal asks for no trust, and against a sound leader it only gets transactions ordered.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use tidewater_fees::{APPEAL_BYTES, HEEDED_BYTES_PER_S, Pledge};
use tidewater_rules::{Entries, GatewayId, Hash, Position, Slot, Transaction};
use tidewater_safety::Chain;

use super::{Item, Outbox, Stream};
use crate::{Client, Context};
use tidewater_messages::{Delivery, Message};
use tidewater_time::{Moment, Span};

/// Answers can overtake each other by two trips and this.
const MARGIN: Span = Span::from_ms(30);
/// How much longer a stream may get nothing at all saved while the log grows, before its gateway appeals.
const SHUT_OUT: Span = Span::from_ms(200);
/// Every gateway forwards what is appealed, so each one's appeals are this far apart, and further after a large transaction.
const SPACING: Span = Span::from_ms(250);
// A leader excuses a forwarder for just what that heeds.
const _: () = assert!(HEEDED_BYTES_PER_S * SPACING.ms() == 2_000 * APPEAL_BYTES as u64);

fn spacing(bytes: usize) -> Span {
    SPACING * bytes.max(APPEAL_BYTES) as u64 / APPEAL_BYTES as u64
}

/// The oldest transaction is waiting, though the leader has taken the stream past it and a later one is saved.
#[derive(Clone, Copy)]
struct Suspicion {
    offset: u64,
    since: Moment,
    /// If only its answer was lost, the log has it by this position.
    due_by: Position,
    /// The length of the log there. A tail that a takeover adopted is in the log, but answers nobody until a checkpoint.
    due_length: u64,
    /// A sound leader has ordered it by this position and length. The later one may be a repeat, which another gateway got
    /// saved sooner, so no time proves anything until the log is saved that far. Only the leader's own word counts.
    taken_in: Option<(Position, u64)>,
    /// When the leader was last asked for that, or the suspicion began.
    asked_at: Moment,
}

#[derive(Default)]
pub(super) struct Appeals {
    suspicion: Option<Suspicion>,
    /// How long its transaction has been overdue.
    overdue_for: Span,
    /// The last slot whose leader has passed one over. To give way on an appeal does not clear it.
    censored: Option<Slot>,
    /// When this gateway may next appeal, and when it next heeds each of the others.
    next_at: Moment,
    heeds_at: BTreeMap<GatewayId, Moment>,
    /// Those of the adopted items, by offset.
    pledges: BTreeMap<u64, Arc<Pledge>>,
}

impl Outbox {
    /// Appeals if it is time, and says whether the running leader has passed over a transaction.
    /// The log has been growing for `growing_for`.
    pub fn watch_leader(
        &mut self,
        ctx: &mut Context,
        chain: &Chain,
        audience: &[GatewayId],
        growing_for: Span,
    ) -> bool {
        let (slot, offset) = (self.running, self.first_waiting);
        let passed_below = self.streams.get(&slot).map_or(0, Stream::taken).min(self.saved_end.saturating_sub(1));
        let is_passed = offset < passed_below;
        let known = self.appeals.suspicion.filter(|known| known.offset == offset && known.due_by.slot == slot);
        let new = Suspicion {
            offset,
            since: ctx.now,
            due_by: chain.best().position(),
            due_length: chain.best().header.end_index(),
            taken_in: None,
            asked_at: ctx.now,
        };
        self.appeals.suspicion = is_passed.then(|| known.unwrap_or(new));
        self.question_leader(ctx);

        let patience = 2 * self.send_window.trip() + MARGIN;
        let has_log_to = |(position, length)| chain.held().position() >= position && chain.saved_len() >= length;
        let is_overdue = |suspicion: &Suspicion| {
            ctx.since(suspicion.since).min(growing_for) > patience
                && has_log_to((suspicion.due_by, suspicion.due_length))
        };
        let overdue = self.appeals.suspicion.filter(is_overdue);
        self.appeals.overdue_for = overdue.map_or(Span::ZERO, |overdue| ctx.since(overdue.since).min(growing_for));
        let is_shut_out = self.starved_for(ctx).min(growing_for) > patience + SHUT_OUT;
        // Without the slot's opening, it cannot tell whether an earlier transaction has lost and must go first.
        if (overdue.is_some() || is_shut_out) && chain.held().header.slot == slot && ctx.now >= self.appeals.next_at {
            let entries = self.oldest_own(if overdue.is_some() { passed_below } else { self.end() });
            // On a narrow line a large one takes long to be saved, and longer still to go to all gateways.
            let bytes = entries.bytes().len();
            let wait = patience
                + SHUT_OUT
                + ctx.uplink.slack_for(bytes)
                + ctx.uplink.time_for(bytes.saturating_sub(APPEAL_BYTES) * audience.len());
            let is_worth_it = overdue.is_some() || self.starved_for(ctx).min(growing_for) > wait;
            self.appeals.next_at = ctx.now + if is_worth_it { spacing(bytes) } else { SPACING };
            if is_worth_it && !entries.is_empty() {
                ctx.repeat_totals(slot);
                ctx.send_keys(ctx.keys(audience.iter().copied()), Delivery::Urgent, ctx.appeal(slot, entries));
            }
        }
        if overdue.and_then(|suspicion| suspicion.taken_in).is_some_and(has_log_to) {
            self.appeals.censored = Some(slot);
        }
        self.appeals.censored == Some(slot)
    }

    /// Gets the leader's own word on a suspicion, which a witness may have raised.
    fn question_leader(&mut self, ctx: &mut Context) {
        let Some(suspicion) = self.appeals.suspicion.as_mut().filter(|suspicion| suspicion.taken_in.is_none()) else {
            return;
        };
        let slot = self.running;
        suspicion.taken_in = self.streams.get(&slot).and_then(|stream| stream.taken_in(suspicion.offset));
        if suspicion.taken_in.is_none() && ctx.since(suspicion.asked_at) > self.send_window.trip() + MARGIN {
            suspicion.asked_at = ctx.now;
            ctx.send(ctx.leader(slot), Delivery::LatestOnly, Message::Query { slot, stream: self.stream_id });
        }
    }

    /// How long nothing has been saved, or the oldest has been overtaken. So a censor gains little by admitting nothing.
    pub fn neglected_for(&self, ctx: &Context) -> Span {
        self.starved_for(ctx).max(self.appeals.overdue_for)
    }

    /// An appeal's worth of its own clients' transactions that wait below offset `end`. Each client has only its oldest
    /// there, since a liar that is handed two can forward the second alone.
    fn oldest_own(&self, end: u64) -> Entries {
        let items = self.queue.range((self.first_waiting - self.front) as usize..(end - self.front) as usize);
        let mut clients = BTreeSet::new();
        let is_next =
            |item: &&Item| item.needs_leader(self.running) && !item.is_adopted() && clients.insert(item.client);
        let own = items.filter(is_next);
        let mut bytes = 0;
        let fits = |transaction: &&Transaction| {
            let is_first = bytes == 0;
            bytes += transaction.bytes().len();
            is_first || bytes <= APPEAL_BYTES
        };
        own.map(|item| &item.transaction).take_while(fits).collect()
    }

    /// Whether `from` has waited long enough since its last appeal to make one of this size.
    pub fn heeds(&mut self, ctx: &Context, from: GatewayId, bytes: usize) -> bool {
        let heeds_at = self.appeals.heeds_at.entry(from).or_default();
        let is_due = ctx.now >= *heeds_at;
        if is_due {
            // Half, since the network may bring two appeals closer together.
            *heeds_at = ctx.now + spacing(bytes) / 2;
        }
        is_due
    }

    /// Forwards a transaction that `from` has appealed and the running slot can order. False if the send window does not cover it.
    pub fn adopt(
        &mut self,
        ctx: &Context,
        from: GatewayId,
        transaction: Transaction,
        pledge: Option<&Arc<Pledge>>,
    ) -> bool {
        let (client, is_new) = (Client::Gateway(from), !self.holds(&transaction.id()));
        let is_covered = self.clients.covers(client, &transaction, self.open_send_window(ctx));
        if is_new && is_covered {
            self.appeals.pledges = self.appeals.pledges.split_off(&self.first_waiting);
            self.appeals.pledges.extend(pledge.map(|pledge| (self.end(), pledge.clone())));
            self.push(ctx, client, None, transaction);
        }
        is_covered
    }

    pub fn has_adopted(&self, id: &Hash) -> bool {
        self.waiting.get(id).is_some_and(|offset| self.queue[(offset - self.front) as usize].is_adopted())
    }

    /// Those for what is in flight at these offsets.
    pub(super) fn pledges(&self, offsets: Range<u64>) -> Vec<Pledge> {
        let is_sent = |offset: u64| self.queue[(offset - self.front) as usize].is_in_flight();
        let sent = self.appeals.pledges.range(offsets).filter(|(offset, _)| is_sent(**offset));
        let mut pledges = Vec::from_iter(sent.map(|(_, pledge)| pledge));
        pledges.dedup();
        pledges.into_iter().map(|pledge| Pledge::clone(pledge)).collect()
    }
}
