//! What a node sends: a stream to each child, and loans to anyone.
//!
//! Each child has its own place in the log and its own window, so a slow one holds up no other and costs no memory.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_protocol::{Delivery, Moment, Span};
use tidewater_rules::{Position, PublicKey, Segment, Slot};
use tidewater_time::RateLimiter;

use super::{
    Read,
    cache::{Cache, END, LEAST_WEIGHT, Shelf, next, weight},
    wire::{Cursor, Message, Range, Stripes, encode_chunk},
};
use crate::{MS, bundle::Stripe, io::Io};

pub(super) const MAX_WINDOW_BYTES: usize = 2 << 20;
pub(super) const MAX_LOAN_BYTES: usize = 1 << 20;
const PAGE_BYTES: usize = 512 << 10;
/// A chunk that has been here this long is old.
const FRESH: u64 = 200 * MS;
/// Anyone can claim to be behind. So a child gets old chunks at this rate at most, which is nine times its share of the peak.
/// A busy gateway gives it three times.
const CATCH_UP_BYTES_PER_S: [u64; 2] = [16_000_000, 5_500_000];
/// What a follower lends in all, and a gateway.
const LOAN_BYTES_PER_S: [u64; 2] = [24_000_000, 6_000_000];
/// How far either rate may be overdrawn.
const BURST: Span = Span::from_ms(150);
const MAX_LOANS_FROM_DISK: usize = 4;
/// A child that has been silent for this long was cut off, and the transport has given up what was on its way.
const CUT_OFF: u64 = 1_800 * MS;
/// The pause after the disk has had nothing for a child. It borrows meanwhile.
const REREAD: u64 = 300 * MS;

struct Stream {
    child: PublicKey,
    cursor: Cursor,
    heard_at: u64,
    /// Whatever this node had of the stripe below here has been sent.
    from: Position,
    /// The last position and the weight of each chunk that the child has not taken.
    outstanding: VecDeque<(Position, usize)>,
    /// The last slot of which the child has been told that it runs.
    told: Slot,
    catching_up: RateLimiter,
    awaits: Option<Read>,
    reread_at: u64,
}

impl Stream {
    fn range(&self, before: Position) -> Range {
        Range { stripes: Stripes::only(self.cursor.stripe), from: self.from, before }
    }

    fn window(&self) -> usize {
        MAX_WINDOW_BYTES.min(self.cursor.window as usize)
    }

    fn has_room(&self) -> bool {
        self.outstanding.iter().map(|(_, bytes)| bytes).sum::<usize>() < self.window()
    }

    fn ready_at(&self) -> u64 {
        self.catching_up.paid_at().micros().saturating_sub(BURST.micros())
    }

    /// Sends the next chunk below `before`, and says whether there was one.
    fn send_next(&mut self, batch: &mut Batch, shelf: &Shelf, before: Position, is_busy: bool) -> bool {
        let Some((mut chunk, is_old)) = shelf.chunk(self.range(before), batch.old_before()) else { return false };
        let (last, bytes) = extent(&chunk);
        self.from = next(last);
        self.outstanding.push_back((last, bytes));
        if is_old {
            self.catching_up.charge(
                Moment::from_micros(batch.now),
                bytes as u64,
                CATCH_UP_BYTES_PER_S[usize::from(is_busy)],
            );
        }
        // A child that is far behind learns so once in each slot.
        let newest = &batch.cache.newest;
        if newest.header.slot > self.told.max(last.slot + 1) {
            self.told = newest.header.slot;
            chunk.certificates.push(newest.clone());
        }
        batch.add(self.child, self.cursor.taken.slot, chunk, is_old);
        true
    }

    /// Sends what has come out of order. The child may be waiting for just that, so the window does not apply.
    fn send_late(&self, batch: &mut Batch, runs: &[(Position, Position)]) {
        let (cache, taken) = (batch.cache, self.cursor.taken);
        for (first, last) in runs {
            let mut range = Range { from: next(taken).max(*first), ..self.range(next(*last).min(self.from)) };
            while let Some((chunk, is_old)) = cache.shelf.chunk(range, batch.old_before()) {
                range.from = next(extent(&chunk).0);
                batch.add(self.child, taken.slot, chunk, is_old);
            }
        }
        let mut certificates = cache.new_certificates.clone();
        certificates.retain(|late| late.position() < self.from && self.range(END).stripes.carry(late.position()));
        if !certificates.is_empty() {
            batch.add(self.child, taken.slot, Segment { fragments: Vec::new(), certificates }, false);
        }
    }
}

/// The last position of a chunk that has fragments, and their weight.
fn extent(chunk: &Segment) -> (Position, usize) {
    let last = chunk.fragments.last().expect("a chunk from a shelf has a fragment");
    (last.id().position, chunk.fragments.iter().map(|fragment| weight(fragment)).sum())
}

/// The chunks of one turn. Children that are level share a message, so it is encoded and coded once.
struct Batch<'a> {
    now: u64,
    cache: &'a Cache,
    messages: Vec<(Segment, bool, Vec<PublicKey>)>,
}

impl Batch<'_> {
    fn new(now: u64, cache: &Cache) -> Batch<'_> {
        Batch { now, cache, messages: Vec::new() }
    }

    fn old_before(&self) -> u64 {
        self.now.saturating_sub(FRESH)
    }

    /// A node takes a fragment only with proof that its slot runs, which `to` has up to the `proved` slot.
    fn add(&mut self, to: PublicKey, proved: Slot, mut chunk: Segment, is_old: bool) {
        let proved = chunk.certificates.iter().map(|certificate| certificate.header.slot).fold(proved, Slot::max);
        if chunk.fragments.last().is_some_and(|last| last.header().slot > proved) {
            chunk.certificates.push(self.cache.newest.clone());
        }
        let is_same = |other: &Segment| {
            let [ours, theirs] = [&chunk, other].map(|it| it.fragments.iter().map(|fragment| fragment.id()));
            ours.eq(theirs) && chunk.certificates == other.certificates
        };
        match self.messages.iter_mut().rev().find(|(other, ..)| is_same(other)) {
            Some((.., receivers)) => receivers.push(to),
            None => self.messages.push((chunk, is_old, vec![to])),
        }
    }

    fn send(self, io: &mut Io) {
        for (chunk, is_old, to) in self.messages {
            let message: Bytes = (io.intern)(encode_chunk(&chunk, is_old));
            io.send(to, Delivery::Bulk, message);
        }
    }
}

pub(super) struct Loan {
    pub borrower: PublicKey,
    pub range: Range,
    pub bytes: usize,
    pub checkpoint: Position,
}

fn read_of(range: Range, bytes: usize) -> Read {
    let bytes = bytes.min(PAGE_BYTES);
    Read { stripes: range.stripes, from: range.from, bytes, fragments: bytes / LEAST_WEIGHT + 1 }
}

#[derive(Default)]
pub(super) struct Sender {
    /// A gateway passes on only its log, and lends less.
    pub is_gateway: bool,
    /// One that saving needs leaves loans to the others.
    pub is_busy: bool,
    /// The reads that the node has yet to be told of.
    pub unread: Vec<Read>,
    streams: Vec<Stream>,
    from_disk: Vec<(Read, Loan)>,
    lending: RateLimiter,
}

impl Sender {
    pub fn keep_children(&mut self, is_child: impl Fn(&PublicKey, Stripe) -> bool) {
        self.streams.retain(|stream| is_child(&stream.child, stream.cursor.stripe));
    }

    pub fn has_children(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Takes the cursor of a node that holds a place in its stripe.
    pub fn follow(&mut self, now: u64, child: PublicKey, cursor: Cursor) {
        let known = self.streams.iter().position(|it| it.child == child && it.cursor.stripe == cursor.stripe);
        let stream = match known {
            Some(at) => &mut self.streams[at],
            None => self.streams.push_mut(Stream {
                child,
                cursor,
                heard_at: now,
                from: next(cursor.taken),
                outstanding: VecDeque::new(),
                told: Slot(0),
                catching_up: RateLimiter::default(),
                awaits: None,
                reread_at: 0,
            }),
        };
        if stream.cursor.generation != cursor.generation || now >= stream.heard_at + CUT_OFF {
            (stream.from, stream.told) = (next(cursor.taken), Slot(0));
            stream.outstanding.clear();
        }
        (stream.cursor, stream.heard_at) = (cursor, now);
        stream.from = stream.from.max(next(cursor.taken));
        stream.outstanding.retain(|(last, _)| *last > cursor.taken);
    }

    /// Sends each child what its window has room for. Returns when to call again.
    pub fn serve(&mut self, io: &mut Io, cache: &mut Cache) -> u64 {
        cache.new_fragments.sort_unstable();
        let runs = cache.new_fragments.chunk_by(|low, high| *high <= next(*low));
        let runs = Vec::from_iter(runs.map(|run| (run[0], run[run.len() - 1])));
        let before = if self.is_gateway { next(cache.ripe.position()) } else { END };
        let (mut batch, mut due) = (Batch::new(io.now, cache), u64::MAX);
        for at in 0..self.streams.len() {
            let stream = &mut self.streams[at];
            stream.send_late(&mut batch, &runs);
            while stream.has_room() && stream.awaits.is_none() {
                let is_on_disk = stream.from <= cache.floor;
                let ready_at = stream.ready_at().max(if is_on_disk { stream.reread_at } else { 0 });
                if io.now < ready_at {
                    due = due.min(ready_at);
                } else if is_on_disk {
                    let read = read_of(stream.range(END), stream.window() / 2);
                    self.read(read);
                    self.streams[at].awaits = Some(read);
                } else if stream.send_next(&mut batch, &cache.shelf, before, self.is_busy) {
                    continue;
                }
                break;
            }
        }
        batch.send(io);
        cache.new_fragments.clear();
        cache.new_certificates.clear();
        due
    }

    /// Those who need the same page share one read.
    fn read(&mut self, read: Read) {
        let of_streams = self.streams.iter().filter_map(|stream| stream.awaits);
        if of_streams.chain(self.from_disk.iter().map(|(read, _)| *read)).all(|other| other != read) {
            self.unread.push(read);
        }
    }

    /// `page` is `None` if the disk lacks the first fragment.
    pub fn read_done(&mut self, io: &mut Io, cache: &Cache, read: Read, page: Option<Segment>) {
        let last = page.as_ref().map(|page| page.fragments.last().map(|last| last.id().position));
        let read_bytes = page.as_ref().map_or(0, Segment::size);
        let (shelf, mut batch) = (Shelf::of(page.unwrap_or_default()), Batch::new(io.now, cache));
        for stream in self.streams.iter_mut().filter(|stream| stream.awaits == Some(read)) {
            stream.awaits = None;
            match last {
                // The child has begun again further back.
                _ if stream.from < read.from => {}
                None => stream.reread_at = io.now + REREAD,
                // The final log has no more of the stripe.
                Some(None) => stream.from = stream.from.max(next(cache.floor)),
                Some(Some(_)) => while stream.send_next(&mut batch, &shelf, END, self.is_busy) {},
            }
        }
        batch.send(io);
        for (_, loan) in Vec::from_iter(self.from_disk.extract_if(.., |(awaited, _)| *awaited == read)) {
            self.give(io, cache, &shelf, loan, read_bytes);
        }
    }

    pub fn lend(&mut self, io: &mut Io, cache: &Cache, mut loan: Loan) {
        loan.bytes = loan.bytes.min(MAX_LOAN_BYTES);
        let is_on_disk = loan.range.from <= cache.floor;
        if self.is_busy
            || self.lending.debt(Moment::from_micros(io.now)) > BURST
            || (is_on_disk && self.from_disk.len() == MAX_LOANS_FROM_DISK)
        {
            // Requests cost their senders next to nothing, so a refusal is not worth repairing.
            let refusal = Message::Lent { stripes: loan.range.stripes, chunks: 0 };
            io.send(vec![loan.borrower], Delivery::Gossip, refusal.encode());
        } else if is_on_disk {
            let read = read_of(loan.range, loan.bytes);
            self.read(read);
            self.from_disk.push((read, loan));
        } else {
            self.give(io, cache, &cache.shelf, loan, 0);
        }
    }

    /// A loan costs at least the `read_bytes` of the disk, however little of them the borrower wants.
    fn give(&mut self, io: &mut Io, cache: &Cache, shelf: &Shelf, loan: Loan, read_bytes: usize) {
        let Loan { borrower, mut range, bytes: most, checkpoint } = loan;
        let (mut batch, mut bytes, proved) = (Batch::new(io.now, cache), 0, range.from.slot);
        while bytes < most
            && let Some((chunk, is_old)) = shelf.chunk(range, batch.old_before())
        {
            let (last, weight) = extent(&chunk);
            (range.from, bytes) = (next(last), bytes + weight);
            batch.add(borrower, proved, chunk, is_old);
        }
        let chunks = batch.messages.len() as u16;
        // A checkpoint is made after its fragment has left, so the borrower may have missed it with its parent.
        if (checkpoint..loan.range.from).contains(&cache.checkpoint.position())
            && checkpoint != cache.checkpoint.position()
        {
            bytes += LEAST_WEIGHT;
            batch.add(
                borrower,
                proved,
                Segment { fragments: Vec::new(), certificates: vec![cache.checkpoint.clone()] },
                true,
            );
        }
        let rate = LOAN_BYTES_PER_S[usize::from(self.is_gateway)];
        self.lending.charge(Moment::from_micros(io.now), bytes.max(read_bytes).max(LEAST_WEIGHT) as u64, rate);
        io.stats.bytes_lent += bytes as u64;
        io.send(vec![borrower], Delivery::Urgent, Message::Lent { stripes: range.stripes, chunks }.encode());
        batch.send(io);
    }
}
