//! Forwarding the queue to leaders: windows, probes for gaps, and batches.

use std::{collections::VecDeque, ops::Range};

use tidewater_rules::{Hash, Header, Position, Slot};

use super::Outbox;
use crate::Context;
use tidewater_messages::{Delivery, Message, PooledBatch};
use tidewater_time::{MS, Moment, Span};

/// The most that a gateway sends beyond what the leader has taken.
pub(crate) const WINDOW_BYTES: usize = 2 << 20;
const LEAST_OPENING_BYTES: usize = 64 << 10;
/// On lines in doubt, a stream that begins in a running slot starts with this window. It grows by twice what the leader takes.
const SMALL_FIRST_BYTES: usize = 2 << 10;
const MAX_PROBE_WAIT: Span = Span::from_ms(200);
/// After this many probes, which take about 2 s, the leader's record of a stream is taken to be spoilt.
const MAX_PROBES: u32 = 10;
/// A hub is left if a batch has not reached the leader after this and a round trip. That is checked as often.
const MAX_HUB_DELAY: Span = Span::from_ms(100);
/// During a takeover a gateway gathers each batch for a round trip, up to this. Nothing is ordered meanwhile, and those who
/// are next on duty have a tail and a backlog to read.
const MAX_TAKEOVER_PERIOD: Span = Span::from_ms(12);
const BATCH_BYTES: usize = 32 * 1024;

#[derive(Default)]
pub(super) struct Stream {
    /// The offset up to which the queue has been sent, and up to which the leader has taken it.
    sent: u64,
    taken: u64,
    /// How far it is taken by the leader's own word, with which fragment, and the length of the log there. That may be only signed.
    admitted: u64,
    admitted_in: (Position, u64),
    /// The end and the size of each batch between the two.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    /// Its window, if it has started small. Whole windows from all gateways would bury a starved leader, or fill its line.
    small_window: Option<usize>,

    progress_at: Moment,
    /// How often the leader has been asked for gaps since it last took anything.
    probes: u32,
    /// How much it may still ask to have sent again, in answer to the last probe.
    resend_bytes: usize,
    /// While a hub may hold some of it: how much had been sent at the last check, and when that was.
    pooled: Option<(u64, Moment)>,
    /// The leader has been asked whether it has all below this offset, which no sound hub would still hold.
    overdue: u64,
}

impl Stream {
    pub fn taken(&self) -> u64 {
        self.taken
    }

    /// The position and length by which a sound leader has ordered the item at `offset`, if it has said so itself.
    pub fn taken_in(&self, offset: u64) -> Option<(Position, u64)> {
        (offset < self.admitted).then_some(self.admitted_in)
    }
}

/// Which batches go to the witnesses too.
enum Copying {
    None,
    /// None either, and the leader has been sent this part before.
    Repeat,
    /// Those that the leader does not inline.
    NotInlined,
}

impl Outbox {
    /// The leader says that it has taken the stream up to this offset, with this fragment.
    pub fn taken(&mut self, ctx: &Context, header: &Header, taken: u64) {
        let stream = self.streams.get_mut(&header.slot);
        if let Some(stream) = stream.filter(|stream| taken > stream.admitted && taken <= stream.sent) {
            (stream.admitted, stream.admitted_in) = (taken, (header.position(), header.end_index()));
        }
        self.advance(ctx, header.slot, taken);
    }

    /// A witness says so, and shows `ids` in a fragment. It is believed only as far as transactions have been ordered, or it
    /// could keep a lost batch from being sent again.
    pub(super) fn said_to_be_taken(&mut self, ctx: &Context, slot: Slot, taken: u64, ids: &[Hash]) {
        let newest = ids.iter().rev().find_map(|id| self.waiting.get(id).copied());
        self.advance(ctx, slot, taken.min(newest.map_or(0, |offset| offset + 1).max(self.saved_end)));
    }

    fn advance(&mut self, ctx: &Context, slot: Slot, taken: u64) {
        let stream = self.streams.get_mut(&slot);
        if let Some(stream) = stream.filter(|stream| taken > stream.taken && taken <= stream.sent) {
            (stream.taken, stream.progress_at, stream.probes) = (taken, ctx.now, 0);
        }
    }

    /// Sends what is new to the leaders of `running` and of `next`, and asks the running one about what it has not taken.
    /// Unless that one is `leaving`, it will order most of what goes to both, so the next one's witnesses need no copy.
    /// Nor do those of a sealed slot, which seldom orders any more.
    pub fn forward(&mut self, ctx: &mut Context, running: Option<Slot>, next: Option<Slot>, leaving: bool) {
        self.streams.retain(|slot, _| [running, next].contains(&Some(*slot)));
        if self.streams.values().any(|stream| stream.probes > MAX_PROBES) {
            self.start_streams_again();
        }
        self.next_flush = None;
        self.free_done();
        if self.is_idle() {
            return;
        }
        let is_taking_over = self.sealed > self.running;
        let least_period = if is_taking_over { ctx.distance.round_trip.min(MAX_TAKEOVER_PERIOD) } else { Span::ZERO };
        // A driver gathers for a whole period, and what it brings must not wait a moment more.
        let flush_at = self.flushed_at + least_period.max(self.route.batch_period(ctx) * 3 / 4);
        for slot in running.into_iter().chain(next) {
            let small_window = (ctx.uplink.is_in_doubt && Some(slot) == running).then_some(SMALL_FIRST_BYTES);
            let mut stream = self.streams.remove(&slot).unwrap_or(Stream { small_window, ..Stream::default() });
            let done = stream.taken.max(self.first_waiting);
            while let Some((_, bytes)) = stream.in_flight.pop_front_if(|(end, _)| *end <= done) {
                stream.in_flight_bytes -= bytes;
                stream.small_window = stream.small_window.map(|window| WINDOW_BYTES.min(window + 2 * bytes));
            }
            if stream.in_flight.is_empty() || Some(slot) == next {
                stream.progress_at = ctx.now;
            } else if ctx.since(stream.progress_at)
                > (2 * self.save_time + 20 * MS).doubled(stream.probes.min(2)).min(MAX_PROBE_WAIT)
                    + ctx.uplink.slack_for(stream.in_flight.front().map_or(0, |(_, bytes)| *bytes))
            {
                // Sending everything again would bury a leader that is only slow, so it is asked what it lacks.
                self.send_batch(ctx, slot, stream.sent..stream.sent, 0, Copying::None);
                (stream.progress_at, stream.probes) = (ctx.now, stream.probes + 1);
                stream.resend_bytes = 2 * WINDOW_BYTES;
            }
            if Some(slot) != next {
                self.check_hubs(ctx, slot, &mut stream);
            }
            // More than this is waiting only if the send window has shrunk, or what was saved has lost.
            let most = if Some(slot) == next { self.opening_window(ctx) } else { WINDOW_BYTES };
            let most = stream.small_window.unwrap_or(most);
            let window = (2 * self.send_window_bytes(ctx)).min(most);
            let is_backlog = is_taking_over && stream.sent == 0;
            while stream.sent < self.end() && stream.in_flight_bytes < window {
                if ctx.now < flush_at && !is_backlog {
                    self.next_flush = Some(flush_at);
                    break;
                }
                let spare = slot < self.sealed || (Some(slot) == next && !leaving);
                let copying = if spare || ctx.leads(slot) { Copying::None } else { Copying::NotInlined };
                let (end, bytes) = self.send_batch(ctx, slot, stream.sent..self.end(), most, copying);
                stream.in_flight.push_back((end, bytes));
                (stream.sent, stream.in_flight_bytes) = (end, stream.in_flight_bytes + bytes);
                self.flushed_at = ctx.now;
            }
            self.streams.insert(slot, stream);
        }
    }

    /// Asks the leader about batches that left long ago. A hub that passes them on at a trickle never lets the stream stand still.
    fn check_hubs(&mut self, ctx: &mut Context, slot: Slot, stream: &mut Stream) {
        stream.pooled = stream.pooled.or(self.route.has_hubs.then_some((stream.sent, ctx.now)));
        let patience = MAX_HUB_DELAY + ctx.distance.round_trip + ctx.uplink.slack_for(stream.in_flight_bytes);
        let Some((sent, _)) = stream.pooled.filter(|(_, at)| ctx.since(*at) > patience) else { return };
        stream.pooled = Some((stream.sent, ctx.now));
        if stream.taken.max(self.first_waiting) < sent {
            self.send_batch(ctx, slot, sent..sent, 0, Copying::None);
            (stream.overdue, stream.resend_bytes) = (sent, 2 * WINDOW_BYTES);
        }
    }

    /// What a leader gets before its slot runs: this gateway's traffic of a handoff's few trips. Whole windows from all gateways
    /// would crowd out the end of the log, which that leader needs before it can order any of them.
    fn opening_window(&self, ctx: &Context) -> usize {
        let bytes = u64::from(self.route.bytes_per_s(ctx.now)) * (3 * self.send_window.base_trip()) / (1_000 * MS);
        (bytes as usize).clamp(LEAST_OPENING_BYTES, WINDOW_BYTES)
    }

    /// The log has grown, so the leader is not buried. It says nothing of a small window in which it finds nothing to order.
    pub fn widen_ignored_streams(&mut self) {
        for stream in self.streams.values_mut().filter(|stream| stream.probes > 0) {
            stream.small_window = stream.small_window.map(|window| WINDOW_BYTES.min(2 * window));
        }
    }

    /// Leaders forget what they have not taken, and are sent all that is waiting.
    pub(super) fn start_streams_again(&mut self) {
        // Only a batch that comes directly replaces a leader's stream.
        self.route.pooling.avoid_through(self.streams.keys().copied().fold(self.running, Slot::max));
        self.streams.clear();
        self.stream_id = self.stream_id.wrapping_add(1);
    }

    /// Sends a part of a stream again, if the leader was asked what it lacks.
    pub fn fill_gap(&mut self, ctx: &mut Context, slot: Slot, from: u64, mut to: u64) {
        let is_asked = |stream: &&mut Stream| stream.probes > 0 || from < stream.overdue;
        let Some(stream) = self.streams.get_mut(&slot).filter(is_asked) else { return };
        let is_held_back = from < stream.overdue;
        if is_held_back {
            // The hub may hold all the rest too.
            (to, stream.pooled, stream.overdue) = (stream.sent, None, 0);
        }
        if is_held_back || from <= stream.taken.max(self.first_waiting) {
            // What the stream has been waiting for is lost, maybe by a hub.
            self.route.pooling.avoid_through(slot);
        }
        let (mut from, to, mut left) = (from, to.min(stream.sent), stream.resend_bytes);
        while from < to && left > 0 {
            let (end, bytes) = self.send_batch(ctx, slot, from..to, BATCH_BYTES, Copying::Repeat);
            (from, left) = (end, left.saturating_sub(bytes));
        }
        self.streams.entry(slot).and_modify(|stream| stream.resend_bytes = left);
    }

    /// Sends what is waiting at these offsets, until it has `most` bytes or a batch's size. Gives its end and its size.
    fn send_batch(
        &mut self,
        ctx: &mut Context,
        slot: Slot,
        offsets: Range<u64>,
        most: usize,
        copying: Copying,
    ) -> (u64, usize) {
        let Range { start: from, end: limit } = offsets;
        let first = from.max(self.first_waiting).min(limit);
        let mut to = first;
        let (mut batch, mut bytes, mut oldest) = (Vec::new(), 0, None);
        // Every gateway sends what it has adopted, and the witnesses need it only once.
        let mut has_adopted = false;
        let most = most.min(BATCH_BYTES).min(self.send_window_bytes(ctx) / 4);
        for item in self.queue.range_mut(to.saturating_sub(self.front) as usize..) {
            if bytes >= most || to == limit {
                break;
            }
            to += 1;
            if item.is_in_flight() && (slot == self.running || !item.is_adopted()) {
                has_adopted |= item.is_adopted();
                if item.forwarded_at == Moment::START {
                    item.forwarded_at = ctx.now;
                    oldest.get_or_insert(item.submitted_at);
                }
                bytes += item.transaction.bytes().len();
                batch.push(&item.transaction);
            }
        }
        let has_holes = (batch.len() as u64) < to.saturating_sub(from);
        let relies_on: Vec<_> = self.saved_in.range(..slot).filter(|_| has_holes).map(|(_, id)| *id).collect();
        let (stream, entries, signed) = (self.stream_id, batch.into_iter().collect(), self.wants_signed);
        let batch =
            PooledBatch { origin: ctx.me.unwrap_or(0), stream, from, to, entries, relies_on, signed, tag: [0; _] };
        let pledges = if has_adopted { self.pledges(first..to) } else { Vec::new() };
        let delivery = if matches!(copying, Copying::Repeat) { Delivery::Repeat } else { Delivery::Urgent };
        match copying {
            Copying::NotInlined if !has_adopted => self.route.send(ctx, slot, batch),
            _ if pledges.is_empty() => ctx.send(ctx.leader(slot), delivery, batch.into_forward(slot, false)),
            _ => ctx.send(ctx.leader(slot), delivery, Message::Adopted { slot, batch, pledges }),
        }
        if let Some(oldest) = oldest {
            ctx.stage("queue", oldest);
        }
        (to, bytes)
    }
}
