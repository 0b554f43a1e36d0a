//! A leader's queues of forwarded transactions: one stream from each gateway, kept in order and served evenly.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use tidewater_rules::{Entries, FragmentId, GatewayId};
use tidewater_safety::Seen;

use crate::{gateway::outbox::WINDOW_BYTES, message::MAX_PIECE_BYTES};

/// Charged for each piece, so that empty ones fill a queue too.
const PIECE_OVERHEAD: usize = 64;
/// A coming leader holds a gateway's window, and what the running one has saved of its stream meanwhile.
const MAX_STREAM_BYTES: usize = 2 * WINDOW_BYTES;
const MAX_GAPS: usize = 8;

pub(in crate::gateway) struct Piece {
    pub entries: Entries,
    /// Fragments that must be in the log before it.
    pub relies_on: Vec<FragmentId>,
    /// Its gateway says that the witnesses have it too.
    pub copied: bool,
}

#[derive(Default)]
struct Stream {
    /// Random when the gateway starts, and one more each time that it starts its streams again.
    id: u64,
    /// It left out something that the log lacks, so what follows would overtake that.
    broken: bool,
    wants_signed: bool,
    /// The offsets up to which the stream is whole, and taken.
    received: u64,
    taken: u64,
    /// Pieces in order, each with the offsets of its start and its end.
    queue: VecDeque<(Range<u64>, Piece)>,
    /// Pieces beyond a gap, by the offset of their start.
    early: BTreeMap<u64, (u64, Piece)>,
    /// What the queue and the early pieces cost in memory, and the transactions' bytes in the queue alone.
    bytes: usize,
    ready_bytes: usize,
    /// What has been taken from its gateway in this slot.
    served: usize,
}

fn cost(piece: &Piece) -> usize {
    piece.entries.bytes().len() + size_of_val(&piece.relies_on[..]) + PIECE_OVERHEAD
}

/// What one gateway contributes to a fragment.
pub(in crate::gateway) struct Taken {
    pub origin: GatewayId,
    /// Each with the offsets of its start and its end in the stream.
    pub pieces: Vec<(Range<u64>, Piece)>,
    pub wants_signed: bool,
}

#[derive(Default)]
pub(in crate::gateway) struct Intake {
    streams: BTreeMap<GatewayId, Stream>,
    /// The gateway that comes first in the next fragment.
    turn: GatewayId,
}

impl Intake {
    pub fn add(&mut self, origin: GatewayId, id: u64, (from, to): (u64, u64), piece: Piece, signed: bool) {
        let stream = self.streams.entry(origin).or_default();
        if (stream.broken && stream.id == id) || (stream.received > 0 && stream.id == id.wrapping_add(1)) {
            return;
        }
        if stream.id != id {
            *stream = Stream { id, served: stream.served, ..Stream::default() };
        }
        stream.wants_signed = signed;
        if from <= stream.received && stream.bytes > MAX_STREAM_BYTES {
            stream.bytes -= std::mem::take(&mut stream.early).values().map(|(_, piece)| cost(piece)).sum::<usize>();
        }
        if to <= stream.received || stream.bytes > MAX_STREAM_BYTES {
            return;
        }
        stream.bytes += cost(&piece);
        if let Some((_, replaced)) = stream.early.insert(from, (to, piece)) {
            stream.bytes -= cost(&replaced);
        }
        while let Some(next) = stream.early.first_entry().filter(|next| *next.key() <= stream.received) {
            let (from, (to, mut piece)) = next.remove_entry();
            piece.copied &= from == stream.received;
            stream.received = stream.received.max(to);
            stream.ready_bytes += piece.entries.bytes().len();
            stream.queue.push_back((from..stream.received, piece));
        }
    }

    /// The first parts of a stream below `sent` that have not arrived.
    pub fn gaps(&self, origin: GatewayId, id: u64, sent: u64) -> Vec<(u64, u64)> {
        let stream = self.streams.get(&origin).filter(|stream| stream.id == id);
        if stream.is_some_and(|stream| stream.broken) {
            return Vec::new();
        }
        let early = stream.into_iter().flat_map(|stream| &stream.early).map(|(from, (to, _))| (*from, *to));
        let mut whole = stream.map_or(0, |stream| stream.received);
        let mut gaps = Vec::new();
        for (from, to) in early.chain([(sent, sent)]) {
            if from > whole && gaps.len() < MAX_GAPS {
                gaps.push((whole, from));
            }
            whole = whole.max(to);
        }
        gaps
    }

    /// The offset up to which a stream has been taken.
    pub fn taken(&self, origin: GatewayId, id: u64) -> u64 {
        self.streams.get(&origin).filter(|stream| stream.id == id).map_or(0, |stream| stream.taken)
    }

    pub fn is_empty(&self) -> bool {
        self.streams.values().all(|stream| stream.queue.is_empty())
    }

    /// How many bytes of transactions can be taken.
    pub fn ready_bytes(&self) -> usize {
        self.streams.values().map(|stream| stream.ready_bytes).sum()
    }

    pub fn has_copies(&self) -> bool {
        self.streams.values().any(|stream| stream.queue.iter().any(|(_, piece)| piece.copied))
    }

    /// Takes pieces, each from the gateway that has had least, until they fill `room` bytes or a fragment. `seen` is at the
    /// leader's tip.
    pub fn take(&mut self, room: usize, seen: &Seen) -> Vec<Taken> {
        let mut bytes = 0;
        let ready = self.streams.iter_mut().filter(|(_, stream)| !stream.queue.is_empty());
        let share = |(origin, stream): (&GatewayId, _)| {
            (Taken { origin: *origin, pieces: Vec::new(), wants_signed: false }, stream)
        };
        let mut streams: Vec<(Taken, &mut Stream)> = ready.map(share).collect();
        let first = streams.partition_point(|(share, _)| share.origin < self.turn);
        streams.rotate_left(first);
        self.turn = streams.first().map_or(self.turn, |(share, _)| share.origin.wrapping_add(1));
        while bytes < room {
            let fits = |(_, piece): &(Range<u64>, Piece)| bytes + piece.entries.bytes().len() <= MAX_PIECE_BYTES;
            let open = streams.iter_mut().filter(|(_, stream)| stream.queue.front().is_some_and(fits));
            let Some((share, stream)) = open.min_by_key(|(_, stream)| stream.served) else { break };
            let Some((span, piece)) = stream.queue.pop_front() else { break };
            if !piece.relies_on.iter().all(|fragment| seen.includes(fragment)) {
                **stream = Stream { id: stream.id, served: stream.served, broken: true, ..Stream::default() };
                continue;
            }
            bytes += piece.entries.bytes().len();
            stream.ready_bytes -= piece.entries.bytes().len();
            stream.bytes -= cost(&piece);
            stream.served += cost(&piece);
            stream.taken = span.end;
            share.pieces.push((span, piece));
            share.wants_signed = stream.wants_signed;
        }
        streams.into_iter().map(|(share, _)| share).filter(|share| !share.pieces.is_empty()).collect()
    }
}
