//! Users' transactions, from admission until they are final.
//!
//! They wait in one queue, and each leader gets a stream of those not yet saved, in order. A leader orders a prefix of
//! its stream and skips what the log already has, so the order survives any handoff.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use foldhash::HashMap;
use tidewater_rules::{
    Backing, Certificate, Fragment, FragmentId, Hash, MAX_GATEWAYS, Refusal, Slot, Transaction, merkle::Tree,
};

use super::load::{Load, Usage};
use crate::{
    Delivery, Message, Output, Ticket,
    context::{Context, MS},
};

/// What all gateways together may send a leader beyond what it has taken, whatever they sent before. After a stall each
/// has a full queue, and much more than this drowns the seals and receipts that the leader needs.
const FIRST_WINDOWS_BYTES: usize = 4 << 20;
/// Each may add what leaders took from it in this time, so that a busy gateway keeps its pace across a handoff.
const PACE: u64 = 250 * MS;
/// The most that a gateway sends beyond what the leader has taken.
pub(super) const WINDOW_BYTES: usize = 2 << 20;
const MAX_PROBE_WAIT: u64 = 200 * MS;
const PIECE_BYTES: usize = 32 * 1024;
/// Submissions of one transaction that may wait at once.
const MAX_TICKETS: usize = 64;

enum State {
    Waiting { ticket: Option<Ticket>, repeats: Vec<Ticket> },
    Saved(FragmentId),
    Done,
}

struct Item {
    transaction: Transaction,
    state: State,
    /// It had been refused lately.
    repeat: bool,
    submitted_at: u64,
    forwarded_at: u64,
}

#[derive(Default)]
struct Stream {
    /// The offset up to which the queue has been sent, and up to which the leader has taken it.
    sent: u64,
    taken: u64,
    /// The end and the size of each piece between the two.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,

    progress_at: u64,
    /// How often the leader has been asked for gaps since it last took anything.
    probes: u32,
    /// How much it may still ask to have sent again, in answer to the last probe.
    resend_bytes: usize,
}

#[derive(Default)]
pub(super) struct Outbox {
    stream_id: u64,
    direct_bytes: usize,
    pub wants_signed: bool,
    queue: VecDeque<Item>,
    /// The offsets of the first item, and of the first one that is waiting.
    front: u64,
    first_waiting: u64,
    /// The offset of each item that is waiting.
    waiting: HashMap<Hash, u64>,
    pub load: Load,
    streams: BTreeMap<Slot, Stream>,
    /// The bytes that leaders took in the last whole period of `PACE`, and so far in this one, which ends at `pace_end`.
    pace: [usize; 2],
    pace_end: u64,

    /// When a transaction was last saved, or the first began to wait.
    progress_at: u64,
    /// A moving average of the time from forwarded to saved.
    pub save_time: u64,

    flushed_at: u64,
    next_flush: Option<u64>,
}

impl Outbox {
    pub fn new(stream_id: u64, direct_bytes: usize) -> Outbox {
        Outbox { stream_id, direct_bytes, save_time: 16 * MS, ..Outbox::default() }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn starved_for(&self, ctx: &Context) -> u64 {
        if self.waiting.is_empty() { 0 } else { ctx.since(self.progress_at) }
    }

    pub fn deadline(&self) -> u64 {
        self.next_flush.unwrap_or(u64::MAX)
    }

    /// Waiting an eighth of the whole trip lets a busy gateway send far fewer packets.
    pub fn flush_interval(&self) -> u64 {
        (self.save_time / 8).min(10 * MS)
    }

    fn end(&self) -> u64 {
        self.front + self.queue.len() as u64
    }

    fn item(&mut self, offset: u64) -> &mut Item {
        &mut self.queue[(offset - self.front) as usize]
    }

    pub fn holds(&self, id: &Hash) -> bool {
        self.waiting.contains_key(id)
    }

    /// Adds a ticket to a transaction that is waiting already. A refusal would be untrue, so one past the limit gets
    /// no answer.
    pub fn join(&mut self, ticket: Ticket, id: &Hash) -> bool {
        let Some(offset) = self.waiting.get(id).copied() else { return false };
        if let State::Waiting { repeats, .. } = &mut self.item(offset).state
            && repeats.len() < MAX_TICKETS
        {
            repeats.push(ticket);
        }
        true
    }

    /// `flowing` unless the whole log has stalled.
    pub fn has_room_for(&self, ctx: &Context, transaction: &Transaction, ahead: &Usage, flowing: bool) -> bool {
        let oldest = self.queue.get((self.first_waiting - self.front) as usize);
        self.load.has_room_for(
            transaction,
            ahead,
            oldest.filter(|_| flowing).map_or(0, |item| ctx.since(item.submitted_at)),
        )
    }

    pub fn push(&mut self, ctx: &Context, ticket: Option<Ticket>, transaction: Transaction) {
        if self.waiting.is_empty() {
            self.progress_at = ctx.now;
        }
        self.waiting.insert(transaction.id(), self.end());
        let repeat = self.load.is_repeat(&transaction);
        self.load.usage.add(&transaction, repeat);
        let state = State::Waiting { ticket, repeats: Vec::new() };
        self.queue.push_back(Item { transaction, state, repeat, submitted_at: ctx.now, forwarded_at: 0 });
    }

    /// Queues a transaction whose fragment lost, unless a user has sent it again already.
    pub fn push_again(&mut self, ctx: &Context, transaction: Transaction) {
        if !self.holds(&transaction.id()) {
            self.push(ctx, None, transaction);
        }
    }

    /// Ends the wait of a transaction, and gives its tickets.
    fn resolve(&mut self, id: &Hash, state: State) -> impl Iterator<Item = Ticket> + use<> {
        let mut tickets = (None, Vec::new());
        if let Some(offset) = self.waiting.remove(id) {
            let item = &mut self.queue[(offset - self.front) as usize];
            self.load.remove(&item.transaction, item.repeat);
            if let State::Waiting { ticket, repeats } = std::mem::replace(&mut item.state, state) {
                tickets = (ticket, repeats);
            }
            while self.first_waiting < self.end()
                && !matches!(self.item(self.first_waiting).state, State::Waiting { .. })
            {
                self.first_waiting += 1;
            }
        }
        tickets.0.into_iter().chain(tickets.1)
    }

    /// Marks those of `ids` that are waiting as saved in `fragment`, and gives their tickets with their offsets in it.
    fn save(&mut self, ctx: &mut Context, fragment: FragmentId, first: u32, ids: &[Hash]) -> Vec<(Ticket, u32)> {
        let (mut tickets, mut measured) = (Vec::new(), false);
        for (id, place) in ids.iter().zip(first..) {
            let Some(offset) = self.waiting.get(id).copied() else { continue };
            if !std::mem::replace(&mut measured, true) {
                let Item { submitted_at, forwarded_at, .. } = *self.item(offset);
                self.save_time = (7 * self.save_time + ctx.since(forwarded_at.max(submitted_at)).min(500 * MS)) / 8;
                ctx.stage("trip", forwarded_at.max(submitted_at));
                self.load.tick(ctx.now, self.save_time);
                self.progress_at = ctx.now;
            }
            tickets.extend(self.resolve(id, State::Saved(fragment)).map(|ticket| (ticket, place)));
        }
        tickets
    }

    /// The quick way to an answer: a fragment of which only this gateway's part is known, with or without receipts.
    pub fn placed(&mut self, ctx: &mut Context, message: &Message, certificate: Option<Arc<Certificate>>) {
        let Message::Placed { header, first, ids, path, taken, .. } = message else { return };
        self.taken(ctx, header.slot, *taken);
        let tree = Tree::from_run(header.count as usize, *first as usize, ids, path);
        let Some(tree) = tree.filter(|tree| tree.root() == header.entries_root).map(Arc::new) else { return };
        if let Some(certificate) = certificate {
            let tickets = self.save(ctx, header.id(), *first, ids);
            let (header, backing) = (*header, Backing::Certificate { links: Vec::new(), certificate });
            return ctx.outputs.extend((!tickets.is_empty()).then_some(Output::Saved {
                tickets,
                header,
                backing,
                tree,
            }));
        }
        let mut tickets = Vec::new();
        for (offset, place) in ids.iter().zip(*first..).filter_map(|(id, place)| Some((self.waiting.get(id)?, place))) {
            if let State::Waiting { ticket, repeats } = &self.queue[(offset - self.front) as usize].state {
                tickets.extend(ticket.iter().chain(repeats).map(|ticket| (*ticket, place)));
            }
        }
        ctx.outputs.extend((!tickets.is_empty()).then_some(Output::Signed { tickets, header: *header, tree }));
    }

    /// The leader of `slot` has taken the stream up to this offset.
    pub fn taken(&mut self, ctx: &Context, slot: Slot, taken: u64) {
        if let Some(stream) = self.streams.get_mut(&slot).filter(|stream| taken > stream.taken && taken <= stream.sent)
        {
            (stream.taken, stream.progress_at, stream.probes) = (taken, ctx.now, 0);
        }
    }

    /// The sure way: the log itself, which also shows repeats sent elsewhere and tails adopted in a takeover.
    pub fn logged(&mut self, ctx: &mut Context, fragments: &[Arc<Fragment>], certificate: &Arc<Certificate>) {
        for (n, fragment) in fragments.iter().enumerate() {
            if self.waiting.is_empty() {
                return;
            }
            let tickets = self.save(ctx, fragment.id(), 0, fragment.entries().ids());
            if !tickets.is_empty() {
                let between = fragments[..fragments.len() - 1].iter().skip(n + 1);
                let links = between.map(|link| link.header().header).collect();
                let backing = Backing::Certificate { links, certificate: certificate.clone() };
                ctx.outputs.push(Output::Saved {
                    tickets,
                    header: *fragment.header(),
                    backing,
                    tree: fragment.tree().clone(),
                });
            }
        }
    }

    /// Drops what has become final or can no longer be ordered, and returns what was saved in a fragment that lost.
    pub fn finalize(&mut self, ctx: &mut Context, fragments: &[Arc<Fragment>]) -> Vec<Transaction> {
        let Some(root) = fragments.last().map(|last| last.id().position) else { return Vec::new() };
        let (mut lost, mut expired, mut last_final) = (Vec::new(), Vec::new(), None);
        for item in &mut self.queue {
            match item.state {
                State::Saved(id) if id.position <= root => {
                    if last_final == Some(id) || fragments.binary_search_by_key(&id, |fragment| fragment.id()).is_ok() {
                        last_final = Some(id);
                    } else {
                        lost.push(item.transaction.clone());
                    }
                    item.state = State::Done;
                }
                State::Waiting { .. } if item.transaction.fields().expiry() < root.slot => {
                    expired.push(item.transaction.id())
                }
                _ => {}
            }
        }
        for id in expired {
            let tickets = self.resolve(&id, State::Done);
            ctx.outputs.extend(tickets.map(|ticket| Output::Refused { ticket, refusal: Refusal::Expired }));
        }
        while self.queue.pop_front_if(|first| matches!(first.state, State::Done)).is_some() {
            self.front += 1;
        }

        lost
    }

    /// Sends what is new to the leaders of `running` and of `next`, and asks the running one about what it has not taken.
    pub fn forward(&mut self, ctx: &mut Context, running: Option<Slot>, next: Option<Slot>) {
        self.streams.retain(|slot, _| [running, next].contains(&Some(*slot)));
        self.next_flush = None;
        if self.waiting.is_empty() {
            return;
        }
        let flush_at = self.flushed_at + self.flush_interval();
        for slot in running.into_iter().chain(next) {
            let mut stream = self.streams.remove(&slot).unwrap_or_default();
            let done = stream.taken.max(self.first_waiting);
            while let Some((_, bytes)) = stream.in_flight.pop_front_if(|(end, _)| *end <= done) {
                stream.in_flight_bytes -= bytes;
                if ctx.now >= self.pace_end {
                    (self.pace, self.pace_end) = ([self.pace[1], 0], ctx.now + PACE);
                }
                self.pace[1] += bytes;
            }
            if stream.in_flight.is_empty() || Some(slot) == next {
                stream.progress_at = ctx.now;
            } else if ctx.since(stream.progress_at)
                > ((2 * self.save_time + 20 * MS) << stream.probes.min(2)).min(MAX_PROBE_WAIT)
            {
                // Sending everything again would bury a leader that is only slow, so it is asked what it lacks.
                self.send_piece(ctx, slot, stream.sent, stream.sent);
                (stream.progress_at, stream.probes) = (ctx.now, stream.probes + 1);
                stream.resend_bytes = 2 * WINDOW_BYTES;
            }
            let gateways = ctx.schedule.epoch(slot).map_or(MAX_GATEWAYS, |epoch| epoch.members.len());
            let window = WINDOW_BYTES.min(FIRST_WINDOWS_BYTES / gateways + self.pace[0].max(self.pace[1]));
            while stream.sent < self.end() && stream.in_flight_bytes < window {
                if ctx.now < flush_at {
                    self.next_flush = Some(flush_at);
                    break;
                }
                let (end, bytes) = self.send_piece(ctx, slot, stream.sent, self.end());
                stream.in_flight.push_back((end, bytes));
                (stream.sent, stream.in_flight_bytes) = (end, stream.in_flight_bytes + bytes);
                self.flushed_at = ctx.now;
            }
            self.streams.insert(slot, stream);
        }
    }

    /// Sends a part of a stream again, if the leader was asked what it lacks.
    pub fn fill_gap(&mut self, ctx: &mut Context, slot: Slot, from: u64, to: u64) {
        let Some(stream) = self.streams.get(&slot).filter(|stream| stream.probes > 0) else { return };
        let (mut from, to, mut left) = (from, to.min(stream.sent), stream.resend_bytes);
        while from < to && left > 0 {
            let (end, bytes) = self.send_piece(ctx, slot, from, to);
            (from, left) = (end, left.saturating_sub(bytes));
        }
        self.streams.entry(slot).and_modify(|stream| stream.resend_bytes = left);
    }

    /// Sends what is waiting from offset `from` on, up to `limit` or a piece's size. Gives its end and its size.
    fn send_piece(&mut self, ctx: &mut Context, slot: Slot, from: u64, limit: u64) -> (u64, usize) {
        let mut to = from.max(self.first_waiting).min(limit);
        let (mut piece, mut bytes, mut oldest, mut fresh) = (Vec::new(), 0, None, true);
        for item in self.queue.range_mut(to.saturating_sub(self.front) as usize..) {
            if bytes >= PIECE_BYTES || to == limit {
                break;
            }
            to += 1;
            if matches!(item.state, State::Waiting { .. }) {
                fresh &= item.forwarded_at == 0;
                if item.forwarded_at == 0 {
                    item.forwarded_at = ctx.now;
                    oldest.get_or_insert(item.submitted_at);
                }
                bytes += item.transaction.bytes().len();
                piece.push(&item.transaction);
            }
        }
        // What is sent again is mostly in the log already, or has been copied once. A witness has enough to do.
        let copied = fresh && bytes >= self.direct_bytes && !ctx.leads(slot) && !ctx.witnesses(slot);
        let witnesses = ctx.duty(slot).filter(|_| copied).into_iter().flat_map(|duty| duty.witnesses);
        let entries = piece.into_iter().collect();
        ctx.send(
            witnesses.chain(ctx.leader(slot)),
            Delivery::Urgent,
            Message::Forward { slot, stream: self.stream_id, from, to, entries, signed: self.wants_signed, copied },
        );
        if let Some(oldest) = oldest {
            ctx.stage("queue", oldest);
        }
        (to, bytes)
    }
}
