//! The followers' streams: one mechanism for live delivery and for catching up.
//!
//! The log is divided among the stripes by position. A child gives each parent a cursor and a window, and the parent
//! sends its stripe from there in chunks, from memory or from the disk. The node verifies each chunk by itself before it is
//! passed on. What a parent is late with, the child borrows from another.

mod borrowing;
mod cache;
mod cursors;
mod sending;
#[cfg(test)]
mod tests;
mod wire;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use tidewater_protocol::{Moment, Now, Span};
use tidewater_rules::{Certificate, Position, PublicKey, Record, Segment};
use tidewater_time::RateLimiter;

pub(crate) use self::wire::is_for_streams;
pub use self::wire::{Stripes, is_chunk, is_cursor};
use self::{
    borrowing::Borrower,
    cache::{Cache, weight},
    cursors::Cursors,
    sending::{Loan, Sender},
    wire::{Message, stripe_at},
};
use crate::{MS, Relay, bundle::STRIPES, io::Io, relay::Junk, wire::Part};

/// How often a follower looks whether its protocol has made room.
const LOOK_AGAIN: u64 = 20 * MS;
/// Checking a peer's chunks may cost so many times what they bring, and beyond that this rate, overdrawn by this much.
const USUAL_COST: usize = 3;
const WASTE_BYTES_PER_S: u64 = 2_000_000;
const WASTE_BURST: Span = Span::from_ms(4_000);
/// A signature costs about as much as this many bytes.
const SIGNATURE_BYTES: usize = 1 << 10;

/// The first final fragments of `stripes` at or above `from`, with their certificates, until there are so many `bytes` or
/// `fragments`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Read {
    pub stripes: Stripes,
    pub from: Position,
    pub bytes: usize,
    pub fragments: usize,
}

/// A chunk as it has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub from: PublicKey,
    /// An encoded [`Segment`].
    pub bytes: Bytes,
    is_old: bool,
}

/// Whom a follower can get the log from.
#[derive(Default)]
struct Family {
    /// By stripe, with what the follower is to each.
    parents: [Option<(PublicKey, Part)>; STRIPES as usize],
    sample: Vec<PublicKey>,
    gateways: Vec<PublicKey>,
}

pub(crate) struct Streams {
    cache: Cache,
    sender: Sender,
    cursors: Cursors,
    borrower: Borrower,
    unchecked: Vec<Chunk>,
    /// The parents and lenders that have lately sent what was of no use.
    waste: BTreeMap<PublicKey, RateLimiter>,
    due: u64,
}

impl Streams {
    pub fn new(checkpoint: Arc<Certificate>, now: u64) -> Streams {
        let (cache, sender, cursors) = (Cache::new(checkpoint, now), Sender::default(), Cursors::default());
        Streams {
            cache,
            sender,
            cursors,
            borrower: Borrower::new(),
            unchecked: Vec::new(),
            waste: BTreeMap::new(),
            due: now,
        }
    }

    /// The end of what this node has without a gap.
    pub fn taken(&self) -> Position {
        self.cache.taken.position()
    }

    pub fn deadline(&self) -> u64 {
        self.due
    }

    /// A cursor must come from a child, and a chunk from a parent or a lender.
    fn receive(&mut self, io: &mut Io, from: PublicKey, message: Message, tail: Bytes) {
        self.due = io.now;
        match message {
            Message::Cursor { cursor, .. } => self.sender.follow(io.now, from, cursor),
            Message::Borrow { range, bytes, checkpoint } => {
                self.sender.lend(io, &self.cache, Loan { borrower: from, range, bytes: bytes as usize, checkpoint });
            }
            Message::Lent { stripes, chunks } => self.borrower.promised(io.now, from, stripes, chunks),
            Message::Chunk { is_old } => self.unchecked.push(Chunk { from, bytes: tail, is_old }),
        }
    }

    /// Gives the stripes in which the chunk has brought something, or `None` if its sender only keeps this node busy.
    fn take(&mut self, now: u64, chunk: &Chunk, segment: &Segment) -> Option<Stripes> {
        self.due = now;
        let (new, gained) = self.cache.add(now, segment, chunk.is_old);
        if let Some(first) = segment.fragments.first() {
            self.borrower.received(now, chunk, stripe_at(first.id().position), new);
        }
        let signatures = segment.certificates.iter().map(|certificate| certificate.signatures.len()).sum::<usize>();
        let cost = segment.fragments.iter().map(|it| weight(it)).sum::<usize>() + (1 + signatures) * SIGNATURE_BYTES;
        let now = Moment::from_micros(now);
        self.waste.retain(|_, waste| waste.paid_at() > now);
        let waste = self.waste.entry(chunk.from).or_default();
        waste.charge(now, cost.saturating_sub(USUAL_COST * gained) as u64, WASTE_BYTES_PER_S);
        (waste.debt(now) <= WASTE_BURST).then_some(new)
    }

    /// A gateway has no `family`. Gives the stripes that nobody has been able to lend.
    fn tick(&mut self, io: &mut Io, family: Option<&Family>) -> Stripes {
        self.sender.is_gateway = family.is_none();
        self.due = self.sender.serve(io, &mut self.cache);
        let Some(family) = family else { return Stripes::default() };
        let gaps = self.cache.gaps();
        self.due = self.due.min(self.cursors.tell(io, &self.cache, &gaps, family, self.borrower.is_live(io.now)));
        let (due, in_vain) = match self.cache.is_full() || self.cursors.is_paused {
            true => (io.now + LOOK_AGAIN, Stripes::default()),
            false => self.borrower.borrow(io, &self.cache, gaps, self.cursors.full, family),
        };
        self.due = self.due.min(due);
        in_vain
    }
}

impl Relay {
    /// Says that the node's log begins anew at `checkpoint`. Until then it is taken to begin at the genesis.
    pub fn start_log(&mut self, now: Now, checkpoint: Arc<Certificate>) {
        self.advance(now);
        (self.streams.cache, self.streams.due) = (Cache::new(checkpoint, self.io.now), self.io.now);
        self.streams.cursors.restart();
    }

    /// Takes each record that the journal has above that checkpoint, in order, once the store can be read for it.
    pub fn note_stored(&mut self, now: Now, record: Record) {
        self.advance(now);
        self.streams.due = self.io.now;
        if let Some(bytes) = self.streams.cache.store(self.io.now, record).filter(|_| self.gateways.seated()) {
            self.places.log_grew(self.io.now, self.streams.cache.ripe.position(), bytes);
        }
    }

    /// The chunks that have come. Decode and verify each, and then accept or reject it.
    pub fn take_chunks(&mut self) -> Vec<Chunk> {
        std::mem::take(&mut self.streams.unchecked)
    }

    /// The protocol must get the segment too.
    pub fn accept_chunk(&mut self, now: Now, chunk: &Chunk, segment: &Segment) {
        self.advance(now);
        if self.parents.keys().all(|parent| parent != chunk.from) {
            self.io.stats.bytes_borrowed += chunk.bytes.len() as u64;
        }
        let Some(new) = self.streams.take(self.io.now, chunk, segment) else { return self.ban(chunk.from) };
        if new == Stripes::default() {
            self.io.stats.bytes_repeated += chunk.bytes.len() as u64;
        }
        for stripe in new.iter() {
            self.parents.score(self.io.now, stripe, self.parents.of(stripe) == Some(chunk.from), chunk.is_old);
        }
    }

    /// Says that a chunk was malformed or forged.
    pub fn reject_chunk(&mut self, chunk: &Chunk) {
        self.ban(chunk.from);
    }

    /// What is to be read from the store, off this thread. Call it after each [`Relay::tick`].
    pub fn take_reads(&mut self) -> Vec<Read> {
        std::mem::take(&mut self.streams.sender.unread)
    }

    /// Each read must be answered, with `None` if the first fragment is pruned or damaged.
    pub fn read_done(&mut self, now: Now, read: Read, page: Option<Segment>) {
        self.advance(now);
        self.streams.due = self.io.now;
        self.streams.sender.read_done(&mut self.io, &self.streams.cache, read, page);
    }

    /// Whether children wait for what [`Relay::note_stored`] brings.
    pub fn feeds_from_its_log(&self) -> bool {
        self.streams.sender.is_gateway && self.streams.sender.has_children()
    }

    /// A follower that is paused keeps its places, and asks for nothing.
    pub fn pause_streams(&mut self, is_paused: bool) {
        self.streams.cursors.is_paused = is_paused;
    }

    /// `is_arriving` tells whether a large message from a peer has begun to arrive, and goes on.
    pub fn set_arrival_check(&mut self, is_arriving: impl Fn(&PublicKey) -> bool + Send + 'static) {
        self.streams.borrower.is_arriving = Box::new(is_arriving);
    }

    pub(crate) fn on_stream_message(&mut self, from: PublicKey, bytes: &Bytes) -> Result<(), Junk> {
        let (message, tail) = Message::decode(bytes).ok_or(Junk)?;
        let is_welcome = match message {
            Message::Cursor { cursor, part } => self.renew_lease(from, cursor.stripe, part),
            Message::Borrow { .. } | Message::Lent { .. } => true,
            Message::Chunk { .. } if self.parents.keys().any(|parent| parent == from) => {
                self.parents.heard(self.io.now, &from);
                true
            }
            Message::Chunk { .. } => self.streams.borrower.has_asked(&from),
        };
        if is_welcome {
            self.streams.receive(&mut self.io, from, message, tail);
        }
        Ok(())
    }

    pub(crate) fn tick_streams(&mut self) {
        self.streams.sender.keep_children(|key, stripe| self.children.has(key, stripe));
        self.streams.sender.is_busy = self.gateways.is_busy(&self.schedule, self.present.slot());
        let family = (!self.gateways.seated()).then(|| Family {
            parents: std::array::from_fn(|stripe| {
                Some((self.parents.of(stripe as u8)?, self.parents.part(&self.io.me, stripe as u8)))
            }),
            sample: self.sample.followers().map(|contact| contact.key).collect(),
            gateways: self.gateways.entries().to_vec(),
        });
        for stripe in self.streams.tick(&mut self.io, family.as_ref()).iter() {
            self.parents.complain(self.io.now, stripe);
        }
    }
}
