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
    Certificate, Fragment, FragmentId, Hash, PublicKey, Refusal, SignedHeader, Slot, Transaction, merkle::Tree,
};

use crate::{
    Delivery, Message, Output, Ticket,
    context::{Context, MS},
};

/// How much a gateway sends beyond what the leader has taken.
pub(super) const WINDOW_BYTES: usize = 2 << 20;
const PIECE_BYTES: usize = 32 * 1024;
const MAX_WAITING: usize = 100_000;
const MAX_WAITING_BYTES: usize = 48 << 20;
/// Submissions of one transaction that may wait at once.
const MAX_TICKETS: usize = 64;
/// While the queue is congested, a sender may have this many waiting.
const FAIR_SHARE: u32 = 16;
/// The queue is congested once what is saved has waited this long, and a window's worth more is waiting.
const CONGESTED_WAIT: u64 = 150 * MS;

enum State {
    Waiting { ticket: Option<Ticket>, repeats: Vec<Ticket> },
    Saved(FragmentId),
    Done,
}

struct Item {
    transaction: Transaction,
    state: State,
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
    resends: u32,
}

/// Where a leader has put some of this gateway's transactions.
struct Placement {
    first: u32,
    ids: Vec<Hash>,
    tree: Arc<Tree>,
    at: u64,
}

#[derive(Default)]
pub(super) struct Outbox {
    stream_id: u64,
    queue: VecDeque<Item>,
    /// The offsets of the first item, and of the first one that is waiting.
    front: u64,
    first_waiting: u64,
    /// The offset of each item that is waiting.
    waiting: HashMap<Hash, u64>,
    waiting_bytes: usize,
    by_sender: HashMap<PublicKey, u32>,
    streams: BTreeMap<Slot, Stream>,
    placements: BTreeMap<FragmentId, Placement>,
    /// When a transaction was last saved, or the first began to wait.
    progress_at: u64,
    /// Moving averages of the time from forwarded, and from submitted, to saved.
    pub save_time: u64,
    wait_time: u64,
    flushed_at: u64,
    next_flush: Option<u64>,
}

impl Outbox {
    pub fn new(stream_id: u64) -> Outbox {
        Outbox { stream_id, ..Outbox::default() }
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

    fn end(&self) -> u64 {
        self.front + self.queue.len() as u64
    }

    fn item(&mut self, offset: u64) -> &mut Item {
        &mut self.queue[(offset - self.front) as usize]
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

    /// When there is little room, it goes to the senders that use least.
    pub fn has_room_for(&self, transaction: &Transaction) -> bool {
        let (count, bytes) = (self.waiting.len(), self.waiting_bytes);
        let congested = self.wait_time > CONGESTED_WAIT && bytes > WINDOW_BYTES;
        let tight = congested || count >= MAX_WAITING / 2 || bytes >= MAX_WAITING_BYTES / 2;
        let is_small = || self.by_sender.get(&transaction.fields().sender()).is_none_or(|count| *count < FAIR_SHARE);
        count < MAX_WAITING && bytes < MAX_WAITING_BYTES && (!tight || is_small())
    }

    pub fn push(&mut self, ctx: &Context, ticket: Option<Ticket>, transaction: Transaction) {
        if self.waiting.is_empty() {
            self.progress_at = ctx.now;
        }
        self.waiting.insert(transaction.id(), self.end());
        self.waiting_bytes += transaction.bytes().len();
        *self.by_sender.entry(transaction.fields().sender()).or_default() += 1;
        let state = State::Waiting { ticket, repeats: Vec::new() };
        self.queue.push_back(Item { transaction, state, submitted_at: ctx.now, forwarded_at: 0 });
    }

    /// Queues a transaction whose fragment lost, unless a user has sent it again already.
    pub fn push_again(&mut self, ctx: &Context, transaction: Transaction) {
        if !self.waiting.contains_key(&transaction.id()) {
            self.push(ctx, None, transaction);
        }
    }

    /// Ends the wait of a transaction, and gives its tickets.
    fn resolve(&mut self, id: &Hash, state: State) -> impl Iterator<Item = Ticket> + use<> {
        let mut tickets = (None, Vec::new());
        if let Some(offset) = self.waiting.remove(id) {
            let item = self.item(offset);
            let (sender, bytes) = (item.transaction.fields().sender(), item.transaction.bytes().len());
            if let State::Waiting { ticket, repeats } = std::mem::replace(&mut item.state, state) {
                tickets = (ticket, repeats);
            }
            self.waiting_bytes -= bytes;
            if self.by_sender.get_mut(&sender).is_some_and(|count| std::mem::replace(count, *count - 1) == 1) {
                self.by_sender.remove(&sender);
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
    fn save(&mut self, ctx: &Context, fragment: FragmentId, first: u32, ids: &[Hash]) -> Vec<(Ticket, u32)> {
        let (mut tickets, mut measured) = (Vec::new(), false);
        for (id, place) in ids.iter().zip(first..) {
            let Some(offset) = self.waiting.get(id).copied() else { continue };
            if !std::mem::replace(&mut measured, true) {
                let Item { submitted_at, forwarded_at, .. } = *self.item(offset);
                self.save_time = (7 * self.save_time + ctx.since(forwarded_at.max(submitted_at)).min(500 * MS)) / 8;
                self.wait_time = (3 * self.wait_time + ctx.since(submitted_at)) / 4;
                self.progress_at = ctx.now;
            }
            tickets.extend(self.resolve(id, State::Saved(fragment)).map(|ticket| (ticket, place)));
        }
        tickets
    }

    pub fn placed(
        &mut self,
        ctx: &mut Context,
        header: SignedHeader,
        first: u32,
        ids: Vec<Hash>,
        path: &[Hash],
        taken: u64,
    ) {
        if let Some(stream) = self.streams.get_mut(&header.slot).filter(|s| taken > s.taken && taken <= s.sent) {
            (stream.taken, stream.progress_at, stream.resends) = (taken, ctx.now, 0);
        }
        let tree = Tree::from_run(header.count as usize, first as usize, &ids, path);
        let Some(tree) = tree.filter(|tree| tree.root() == header.entries_root).map(Arc::new) else { return };
        let (mut tickets, mut oldest) = (Vec::new(), None);
        for (id, place) in ids.iter().zip(first..) {
            let Some(item) = self.waiting.get(id).map(|offset| &self.queue[(offset - self.front) as usize]) else {
                continue;
            };
            oldest.get_or_insert(item.forwarded_at.max(item.submitted_at));
            if let State::Waiting { ticket, repeats } = &item.state {
                tickets.extend(ticket.iter().chain(repeats).map(|ticket| (*ticket, place)));
            }
        }
        let Some(oldest) = oldest else { return };
        ctx.stage("order", oldest);
        ctx.outputs.push(Output::Signed { tickets, header, tree: tree.clone() });
        self.placements.insert(header.id(), Placement { first, ids, tree, at: ctx.now });
        if self.placements.len() > 256 {
            self.placements.pop_first();
        }
    }

    /// The quick way to an answer: receipts for a fragment of which only this gateway's part is known.
    pub fn certified(&mut self, ctx: &mut Context, certificate: &Arc<Certificate>) {
        let id = certificate.header.id();
        let Some(Placement { first, ids, tree, at }) = self.placements.remove(&id) else { return };
        ctx.stage("save", at);
        let tickets = self.save(ctx, id, first, &ids);
        if !tickets.is_empty() {
            ctx.outputs.push(Output::Saved { tickets, certificate: certificate.clone(), tree });
        }
    }

    /// The sure way: the log itself, which also shows repeats sent elsewhere and tails adopted in a takeover.
    pub fn logged(&mut self, ctx: &mut Context, fragment: &Fragment, certificate: Option<Arc<Certificate>>) {
        if let Some(certificate) = &certificate {
            self.certified(ctx, certificate);
        }
        self.placements.remove(&fragment.id());
        if self.waiting.is_empty() {
            return;
        }
        let tickets = self.save(ctx, fragment.id(), 0, fragment.entries().ids());
        match certificate {
            _ if tickets.is_empty() => {}
            Some(certificate) => {
                ctx.outputs.push(Output::Saved { tickets, certificate, tree: fragment.tree().clone() })
            }
            None => ctx.outputs.extend(tickets.into_iter().map(|(ticket, place)| Output::Found {
                ticket,
                index: fragment.header().first_index + u64::from(place),
            })),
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
        self.placements.retain(|id, _| id.position > root);
        lost
    }

    /// Sends what is new to the leaders of `running` and of `next`, and again what the running one has not taken.
    pub fn forward(&mut self, ctx: &mut Context, running: Option<Slot>, next: Option<Slot>) {
        self.streams.retain(|slot, _| [running, next].contains(&Some(*slot)));
        self.next_flush = None;
        if self.waiting.is_empty() {
            return;
        }
        // Waiting a twentieth of the whole trip lets a busy gateway send far fewer packets.
        let flush_at = self.flushed_at + (self.save_time / 20).min(MS);
        for slot in running.into_iter().chain(next) {
            let mut stream = self.streams.remove(&slot).unwrap_or_default();
            let done = stream.taken.max(self.first_waiting);
            while let Some((_, bytes)) = stream.in_flight.pop_front_if(|(end, _)| *end <= done) {
                stream.in_flight_bytes -= bytes;
            }
            if stream.in_flight.is_empty() || Some(slot) == next {
                stream.progress_at = ctx.now;
            } else if ctx.since(stream.progress_at) > (2 * self.save_time + 20 * MS) << stream.resends.min(4) {
                let Stream { taken, resends, .. } = stream;
                stream = Stream { sent: taken, taken, progress_at: ctx.now, resends: resends + 1, ..Stream::default() };
            }
            while stream.sent < self.end() && stream.in_flight_bytes < WINDOW_BYTES {
                if ctx.now < flush_at {
                    self.next_flush = Some(flush_at);
                    break;
                }
                self.send_piece(ctx, slot, &mut stream);
                self.flushed_at = ctx.now;
            }
            self.streams.insert(slot, stream);
        }
    }

    fn send_piece(&mut self, ctx: &mut Context, slot: Slot, stream: &mut Stream) {
        let (from, mut to) = (stream.sent, stream.sent.max(self.first_waiting));
        let (mut piece, mut bytes, mut oldest) = (Vec::new(), 0, None);
        for item in self.queue.range_mut((to - self.front) as usize..) {
            if bytes >= PIECE_BYTES {
                break;
            }
            to += 1;
            if matches!(item.state, State::Waiting { .. }) {
                if item.forwarded_at == 0 {
                    item.forwarded_at = ctx.now;
                    oldest.get_or_insert(item.submitted_at);
                }
                bytes += item.transaction.bytes().len();
                piece.push(&item.transaction);
            }
        }
        let entries = piece.into_iter().collect();
        ctx.send(
            ctx.leader(slot),
            Delivery::Urgent,
            Message::Forward { slot, stream: self.stream_id, from, to, entries },
        );
        if let Some(oldest) = oldest {
            ctx.stage("queue", oldest);
        }
        stream.sent = to;
        stream.in_flight.push_back((to, bytes));
        stream.in_flight_bytes += bytes;
    }
}
