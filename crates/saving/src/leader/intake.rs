//! A leader's queues of forwarded transactions: one stream from each gateway, kept in order and served evenly.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use tidewater_fees::Pledge;
use tidewater_rules::{Entries, FragmentId, GatewayId};
use tidewater_safety::Seen;

use crate::ingress::pending::WINDOW_BYTES;
use tidewater_messages::{MAX_BATCH_BYTES, PooledBatch};

/// Charged for each batch, so that empty ones fill a queue too.
const BATCH_OVERHEAD: usize = 64;
/// A coming leader holds a gateway's window, and what the running one has saved of its stream meanwhile.
const MAX_STREAM_BYTES: usize = 2 * WINDOW_BYTES;
const MAX_GAPS: usize = 8;

pub(crate) struct Batch {
    pub entries: Entries,
    /// Fragments that must be in the log before it.
    pub relies_on: Vec<FragmentId>,
    /// Its gateway or a hub, if that says that it has sent it to the witnesses too.
    pub copied_by: Option<GatewayId>,
    /// For those of its transactions that other gateways have appealed.
    pub pledges: Vec<Pledge>,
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
    /// Batches in order, each with the offsets of its start and its end.
    queue: VecDeque<(Range<u64>, Batch)>,
    /// Batches beyond a gap, by the offset of their start.
    early: BTreeMap<u64, (u64, Batch)>,
    /// What the queue and the early batches cost in memory, and the transactions' bytes in the queue alone.
    bytes: usize,
    ready_bytes: usize,
    /// What has been taken from its gateway in this slot.
    served: usize,
}

fn cost(batch: &Batch) -> usize {
    let pledged: usize =
        batch.pledges.iter().map(|pledge| size_of_val(pledge) + size_of_val(&pledge.entries[..])).sum();
    batch.entries.bytes().len() + size_of_val(&batch.relies_on[..]) + pledged + BATCH_OVERHEAD
}

/// What one gateway contributes to a fragment.
pub(crate) struct Taken {
    pub origin: GatewayId,
    /// Each with the offsets of its start and its end in the stream.
    pub batches: Vec<(Range<u64>, Batch)>,
    pub wants_signed: bool,
}

impl Taken {
    pub fn pledges(&self) -> impl Iterator<Item = (GatewayId, &Pledge)> {
        self.batches.iter().flat_map(|(_, batch)| &batch.pledges).map(|pledge| (self.origin, pledge))
    }
}

#[derive(Default)]
pub(crate) struct Intake {
    streams: BTreeMap<GatewayId, Stream>,
    /// The gateway that comes first in the next fragment.
    turn: GatewayId,
    /// The gateways whose streams wait, since the leader would have to pay for them.
    pub barred: BTreeSet<GatewayId>,
}

impl Intake {
    /// Takes an authentic batch from a hub. A hub can replay old ones, so these never replace a stream or a part of one.
    pub fn add_pooled(&mut self, batch: PooledBatch, copied_by: Option<GatewayId>) {
        let PooledBatch { origin, stream: id, from, to, entries, relies_on, signed, .. } = batch;
        let known = self.streams.get(&origin);
        if from < to && known.is_none_or(|stream| stream.id == id && !stream.early.contains_key(&from)) {
            self.add(origin, id, (from, to), Batch { entries, relies_on, copied_by, pledges: Vec::new() }, signed);
        }
    }

    pub fn add(&mut self, origin: GatewayId, id: u64, (from, to): (u64, u64), batch: Batch, signed: bool) {
        let stream = self.streams.entry(origin).or_default();
        if (stream.broken && stream.id == id) || (stream.received > 0 && stream.id == id.wrapping_add(1)) {
            return;
        }
        if stream.id != id {
            *stream = Stream { id, served: stream.served, ..Stream::default() };
        }
        stream.wants_signed = signed;
        if from <= stream.received && stream.bytes > MAX_STREAM_BYTES {
            stream.bytes -= std::mem::take(&mut stream.early).values().map(|(_, batch)| cost(batch)).sum::<usize>();
        }
        if to <= stream.received || stream.bytes > MAX_STREAM_BYTES {
            return;
        }
        stream.bytes += cost(&batch);
        if let Some((_, replaced)) = stream.early.insert(from, (to, batch)) {
            stream.bytes -= cost(&replaced);
        }
        while let Some(next) = stream.early.first_entry().filter(|next| *next.key() <= stream.received) {
            let (from, (to, mut batch)) = next.remove_entry();
            batch.copied_by.take_if(|_| from != stream.received);
            stream.received = stream.received.max(to);
            stream.ready_bytes += batch.entries.bytes().len();
            stream.queue.push_back((from..stream.received, batch));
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

    fn served(&self) -> impl Iterator<Item = &Stream> {
        self.streams.iter().filter(|(origin, _)| !self.barred.contains(origin)).map(|(_, stream)| stream)
    }

    pub fn is_empty(&self) -> bool {
        self.served().all(|stream| stream.queue.is_empty())
    }

    /// How many bytes of transactions can be taken.
    pub fn ready_bytes(&self) -> usize {
        self.served().map(|stream| stream.ready_bytes).sum()
    }

    pub fn has_copies(&self) -> bool {
        self.served().any(|stream| stream.queue.iter().any(|(_, batch)| batch.copied_by.is_some()))
    }

    /// Takes batches, each from the gateway that has had least, until they fill `room` bytes or a fragment. `seen` is at the
    /// leader's tip.
    pub fn take(&mut self, room: usize, seen: &Seen) -> Vec<Taken> {
        let mut bytes = 0;
        let ready =
            self.streams.iter_mut().filter(|(id, stream)| !stream.queue.is_empty() && !self.barred.contains(id));
        let share = |(origin, stream): (&GatewayId, _)| {
            (Taken { origin: *origin, batches: Vec::new(), wants_signed: false }, stream)
        };
        let mut streams: Vec<(Taken, &mut Stream)> = ready.map(share).collect();
        let first = streams.partition_point(|(share, _)| share.origin < self.turn);
        streams.rotate_left(first);
        self.turn = streams.first().map_or(self.turn, |(share, _)| share.origin.wrapping_add(1));
        while bytes < room {
            let fits = |(_, batch): &(Range<u64>, Batch)| bytes + batch.entries.bytes().len() <= MAX_BATCH_BYTES;
            let open = streams.iter_mut().filter(|(_, stream)| stream.queue.front().is_some_and(fits));
            let Some((share, stream)) = open.min_by_key(|(_, stream)| stream.served) else { break };
            let Some((span, batch)) = stream.queue.pop_front() else { break };
            if !batch.relies_on.iter().all(|fragment| seen.includes(fragment)) {
                **stream = Stream { id: stream.id, served: stream.served, broken: true, ..Stream::default() };
                continue;
            }
            bytes += batch.entries.bytes().len();
            stream.ready_bytes -= batch.entries.bytes().len();
            stream.bytes -= cost(&batch);
            stream.served += cost(&batch);
            stream.taken = span.end;
            share.batches.push((span, batch));
            share.wants_signed = stream.wants_signed;
        }
        streams.into_iter().map(|(share, _)| share).filter(|share| !share.batches.is_empty()).collect()
    }
}
