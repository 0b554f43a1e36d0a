//! A leader's queues of forwarded transactions: one stream from each gateway, kept in order and served in turn.

use std::collections::{BTreeMap, VecDeque};

use tidewater_rules::{Entries, GatewayId, Slot};

use super::outbox::WINDOW_BYTES;

/// Charged for each piece, so that empty ones fill a queue too.
const PIECE_OVERHEAD: usize = 64;

#[derive(Default)]
struct Stream {
    /// Changes when the gateway restarts.
    id: u64,
    /// The offset up to which the stream is whole.
    received: u64,
    /// Pieces in order, each with the offset of its end.
    queue: VecDeque<(u64, Entries)>,
    /// Pieces beyond a gap, by the offset of their start.
    early: BTreeMap<u64, (u64, Entries)>,
    bytes: usize,
}

fn cost(entries: &Entries) -> usize {
    entries.bytes().len() + PIECE_OVERHEAD
}

/// What one gateway contributes to a fragment.
pub(super) struct Share {
    pub origin: GatewayId,
    pub pieces: Vec<Entries>,
    /// The offset in its stream after the last piece.
    pub end: u64,
}

#[derive(Default)]
pub(super) struct Intake {
    streams: BTreeMap<(GatewayId, Slot), Stream>,
    /// The gateway that is served first next time.
    turn: GatewayId,
}

impl Intake {
    pub fn add(&mut self, origin: GatewayId, slot: Slot, id: u64, from: u64, to: u64, entries: Entries) {
        // A gateway streams to the running slot and to the next, and this node can lead both.
        let open: Vec<_> = self.streams.range((origin, 0)..=(origin, Slot::MAX)).map(|(key, _)| *key).collect();
        if open.len() >= 2 && !open.contains(&(origin, slot)) {
            self.streams.remove(&open[1]);
        }
        let stream = self.streams.entry((origin, slot)).or_default();
        if stream.id != id {
            *stream = Stream { id, ..Stream::default() };
        }
        if from <= stream.received && stream.bytes > WINDOW_BYTES {
            stream.bytes -= std::mem::take(&mut stream.early).values().map(|(_, entries)| cost(entries)).sum::<usize>();
        }
        if to <= stream.received || stream.bytes > 2 * WINDOW_BYTES {
            return;
        }
        stream.bytes += cost(&entries);
        if let Some((_, replaced)) = stream.early.insert(from, (to, entries)) {
            stream.bytes -= cost(&replaced);
        }
        while let Some(next) = stream.early.first_entry().filter(|next| *next.key() <= stream.received) {
            let (to, entries) = next.remove();
            stream.received = stream.received.max(to);
            stream.queue.push_back((stream.received, entries));
        }
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.streams.retain(|(_, of), _| *of >= slot);
    }

    pub fn has_any(&self, slot: Slot) -> bool {
        self.streams.iter().any(|((_, of), stream)| *of == slot && !stream.queue.is_empty())
    }

    /// Takes a piece from each stream in turn, while they fit in `budget` bytes.
    pub fn take(&mut self, slot: Slot, mut budget: usize) -> Vec<Share> {
        let ready = self.streams.iter_mut().filter(|((_, of), stream)| *of == slot && !stream.queue.is_empty());
        let share = |((origin, _), stream): (&(GatewayId, Slot), _)| {
            (Share { origin: *origin, pieces: Vec::new(), end: 0 }, stream)
        };
        let mut streams: Vec<(Share, &mut Stream)> = ready.map(share).collect();
        let first = streams.partition_point(|(share, _)| share.origin < self.turn);
        streams.rotate_left(first);
        self.turn = streams.first().map_or(self.turn, |(share, _)| share.origin.wrapping_add(1));
        let mut took = true;
        while std::mem::take(&mut took) {
            for (share, stream) in &mut streams {
                if let Some((end, entries)) = stream.queue.pop_front_if(|(_, entries)| entries.bytes().len() <= budget)
                {
                    budget -= entries.bytes().len();
                    stream.bytes -= cost(&entries);
                    share.pieces.push(entries);
                    (share.end, took) = (end, true);
                }
            }
        }
        streams.into_iter().map(|(share, _)| share).filter(|share| !share.pieces.is_empty()).collect()
    }
}
