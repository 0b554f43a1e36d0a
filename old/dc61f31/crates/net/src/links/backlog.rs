//! The messages that wait for one link, and how they are cut into symbols.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{
    Effort,
    format::{Frame, PART_HEADER_BYTES, Place, WHOLE_HEADER_BYTES},
};
use crate::{Micros, SECOND, message::SMALL_BYTES};

/// The longest messages of the first two lanes. Each lane passes the later ones.
const LANE_BYTES: [usize; 2] = [SMALL_BYTES, 64 << 10];
/// Charged for each message on top of its bytes.
const ENTRY_BYTES: usize = 256;
/// How much may wait and for how long: for a peer that is up, and for one that is down.
const LIMITS: [(usize, Micros); 2] = [(16 << 20, SECOND), (64 << 10, SECOND / 2)];

struct Waiting {
    message: Bytes,
    effort: Effort,
    /// When it was queued or last made progress.
    since: Micros,
    /// How much of it has been cut, from which symbol on.
    offset: usize,
    first_symbol: u32,
}

#[derive(Default)]
struct Lane {
    messages: VecDeque<Waiting>,
    uncut_bytes: usize,
}

impl Lane {
    fn pop(&mut self) -> Option<Waiting> {
        self.messages.pop_front().inspect(|first| self.uncut_bytes -= first.message.len() - first.offset)
    }
}

/// What has been cut for one send.
#[derive(Default)]
pub struct Cut {
    pub is_sure: bool,
    /// The messages that it completes.
    pub messages: usize,
    pub payload_bytes: usize,
}

#[derive(Default)]
pub struct Backlog {
    lanes: [Lane; 3],
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.lanes.iter().all(|lane| lane.messages.is_empty())
    }

    fn weight(&self) -> usize {
        self.lanes.iter().map(|lane| lane.uncut_bytes + lane.messages.len() * ENTRY_BYTES).sum()
    }

    /// The most that each lane's frames take, if no message is cut again.
    pub fn frame_bytes(&self) -> [usize; 3] {
        self.lanes.each_ref().map(|lane| lane.uncut_bytes + lane.messages.len() * PART_HEADER_BYTES)
    }

    /// Since when the longest wait has lasted.
    pub fn since(&self) -> Option<Micros> {
        self.lanes.iter().filter_map(|lane| Some(lane.messages.front()?.since)).min()
    }

    /// Whether nothing needs repair, and all fits one payload of `room` bytes.
    pub fn is_loose(&self, room: usize) -> bool {
        let mut messages = self.lanes.iter().flat_map(|lane| &lane.messages);
        let fit = |room: usize, next: &Waiting| {
            let is_loose = next.effort == Effort::Once && next.offset == 0;
            room.checked_sub(WHOLE_HEADER_BYTES + next.message.len()).filter(|_| is_loose)
        };
        messages.try_fold(room, fit).is_some_and(|left| left < room)
    }

    /// Returns false if too much waits.
    pub fn push(&mut self, now: Micros, effort: Effort, message: Bytes) -> bool {
        let fits = self.weight() + message.len() <= LIMITS[0].0;
        if fits {
            let lane = &mut self.lanes[LANE_BYTES.partition_point(|most| *most < message.len())];
            lane.uncut_bytes += message.len();
            lane.messages.push_back(Waiting { message, effort, since: now, offset: 0, first_symbol: 0 });
        }
        fits
    }

    /// Fills the symbol with this `index` with up to `room` bytes of frames.
    pub fn cut(&mut self, now: Micros, index: u32, room: usize, symbol: &mut Vec<u8>, cut: &mut Cut) {
        for lane in &mut self.lanes {
            while let Some(next) = lane.messages.front_mut() {
                let (left, message_bytes, offset) = (room - symbol.len(), next.message.len(), next.offset);
                let mut frame = Frame { place: None, data: &next.message[offset..] };
                if offset > 0 || WHOLE_HEADER_BYTES + message_bytes > left {
                    if left <= PART_HEADER_BYTES {
                        return;
                    } else if offset == 0 {
                        next.first_symbol = index;
                    }
                    frame.place = Some(Place { first_symbol: next.first_symbol, message_bytes, offset });
                    frame.data = &frame.data[..frame.data.len().min(left - PART_HEADER_BYTES)];
                }
                frame.encode(symbol);
                (next.offset, next.since) = (offset + frame.data.len(), now);
                lane.uncut_bytes -= frame.data.len();
                cut.is_sure |= next.effort == Effort::Sure;
                if next.offset < message_bytes {
                    return;
                }
                cut.messages += 1;
                cut.payload_bytes += message_bytes;
                lane.pop();
            }
        }
    }

    /// Starts the messages over that began below a symbol. Their ends were never sent, so none can arrive twice.
    pub fn rewind(&mut self, below: u32) {
        for lane in &mut self.lanes {
            if let Some(begun) = lane.messages.front_mut().filter(|first| first.first_symbol < below) {
                lane.uncut_bytes += std::mem::take(&mut begun.offset);
            }
        }
    }

    pub fn pop(&mut self) -> Option<(Effort, Bytes)> {
        self.lanes.iter_mut().find_map(Lane::pop).map(|waiting| (waiting.effort, waiting.message))
    }

    /// Drops what has waited too long, and all but the newest if the peer `is_down`. Returns how many.
    pub fn expire(&mut self, now: Micros, is_down: bool) -> usize {
        let ((room, patience), mut count) = (LIMITS[usize::from(is_down)], 0);
        for lane in (0..self.lanes.len()).rev() {
            while let Some(first) = self.lanes[lane].messages.front()
                && (now > first.since + patience || is_down && self.weight() > room)
            {
                self.lanes[lane].pop();
                count += 1;
            }
        }
        count
    }
}
