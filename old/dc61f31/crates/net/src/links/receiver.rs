//! The receiving half of a stream: what has come, and when the sender must be told.

use bytes::Bytes;

use super::{
    format::{Acknowledgement, Content, Header, OVERHEAD_BYTES, TIME_STEP, encode_holes},
    reassembly::Reassembly,
};
use crate::{
    MS, Micros, NEVER,
    arrivals::Arrivals,
    budget::QUEUED,
    code::sliding::Decoder,
    transit::Transit,
    wire::{LossCounts, UDP_IP_HEADER_BYTES},
};

/// An acknowledgement that finds no ride leaves on this grid, after one to two of its steps.
const ACKNOWLEDGEMENT_GRID: Micros = 20 * MS;
pub const MAX_ACKNOWLEDGEMENT_DELAY: Micros = 2 * ACKNOWLEDGEMENT_GRID;
/// It leaves at once after this many bytes, to keep the sender's window open.
const ACKNOWLEDGE_AFTER_BYTES: usize = 256 << 10;
/// Frames outside the stream need none. But after this many sends of them it leaves on that grid, to tell of their loss.
const ACKNOWLEDGE_AFTER_LOOSE_SENDS: usize = 8;
const LOOSE_GRID: Micros = 200 * MS;
/// A hole is reported once it has outlasted the link's jitter, taken to be within these bounds.
const REORDERING: (Micros, Micros) = (MS, 10 * MS);

pub struct Receiver {
    arrivals: Arrivals,
    transit: Transit,
    decoder: Decoder,
    reassembly: Reassembly,
    received_bytes: u32,
    unacknowledged_bytes: usize,
    loose_sends: usize,
    acknowledge_at: Micros,
    /// What is missing below this symbol is lost, and not merely overtaken.
    ripe: u32,
    /// The same will hold for that symbol at that time.
    ripening: Option<(u32, Micros)>,
    report_holes_at: Micros,
    reported_holes_at: Micros,
}

impl Receiver {
    pub fn new(now: Micros) -> Self {
        Self {
            arrivals: Arrivals::new(now),
            transit: Transit::new(),
            decoder: Decoder::default(),
            reassembly: Reassembly::default(),
            received_bytes: 0,
            unacknowledged_bytes: 0,
            loose_sends: 0,
            acknowledge_at: NEVER,
            ripe: 0,
            ripening: None,
            report_holes_at: NEVER,
            reported_holes_at: 0,
        }
    }

    pub fn is_new(&self, number: u32) -> bool {
        self.arrivals.is_new(number)
    }

    pub fn is_newest(&self, number: u32) -> bool {
        number >= self.arrivals.seen
    }

    /// Takes an authentic datagram for which `is_new` held, and which has `waited` in the socket.
    pub fn take(
        &mut self,
        (now, waited): (Micros, Micros),
        number: u32,
        header: &Header,
        payload: &[u8],
        deliver: &mut impl FnMut(Bytes),
    ) {
        if header.floor > self.decoder.known() {
            self.decoder.skip_to(header.floor);
            self.reassembly.skip_to(header.floor);
        }
        let mut each = |symbol: &[u8]| {
            self.unacknowledged_bytes += symbol.len();
            self.reassembly.take(symbol, deliver);
        };
        match header.content.clone() {
            Content::Holes => {}
            Content::Symbol(index) => self.decoder.add_symbol(index, payload, &mut each),
            Content::Parity(span) => self.decoder.add_parity(number, span, payload, &mut each),
            Content::Loose { copy, copies } => {
                let first = number.saturating_sub(copy.into());
                if (first..first.saturating_add(copies.into())).all(|number| self.arrivals.is_new(number)) {
                    each(payload);
                    self.loose_sends += 1;
                    if self.loose_sends >= ACKNOWLEDGE_AFTER_LOOSE_SENDS {
                        self.acknowledge_at = self.acknowledge_at.min(now.next_multiple_of(LOOSE_GRID));
                    }
                }
            }
        }
        // The socket may have overflowed during a long wait, so what is missing beside one is not taken for loss.
        let arrived_at = now.saturating_sub(waited);
        let queueing = self.transit.record(arrived_at, header.stamp);
        self.arrivals.record(arrived_at, number, queueing + waited >= QUEUED, header.follows, self.transit.jitter());
        let line_bytes = payload.len() + OVERHEAD_BYTES + UDP_IP_HEADER_BYTES;
        self.received_bytes = self.received_bytes.wrapping_add(line_bytes as u32);
    }

    /// Sets the times to answer, after a batch with symbols or parity.
    pub fn after_symbols(&mut self, now: Micros, is_asked: bool, round_trip: Micros) {
        // The sender's budget must soon hear of a queue.
        let least_delay = if self.transit.standing >= QUEUED { 1 } else { ACKNOWLEDGEMENT_GRID };
        let is_pressing = is_asked || self.unacknowledged_bytes >= ACKNOWLEDGE_AFTER_BYTES;
        let due = if is_pressing { now } else { (now + least_delay).next_multiple_of(ACKNOWLEDGEMENT_GRID) };
        self.acknowledge_at = self.acknowledge_at.min(due);

        let known = self.decoder.known();
        let again_at = if is_asked { now } else { self.reported_holes_at + round_trip + 2 * self.reordering() };
        self.report_holes_at = if known < self.ripe { self.report_holes_at.min(again_at) } else { NEVER };
        self.ripening.take_if(|(end, _)| known >= *end);
        self.watch_new_holes(now);
    }

    fn reordering(&self) -> Micros {
        self.transit.jitter().clamp(REORDERING.0, REORDERING.1)
    }

    fn watch_new_holes(&mut self, now: Micros) {
        if self.ripening.is_none() && self.decoder.end() > self.ripe.max(self.decoder.known()) {
            self.ripening = Some((self.decoder.end(), now + self.reordering()));
        }
    }

    /// Writes the holes that are to be reported now, if any.
    pub fn report_holes(&mut self, now: Micros, out: &mut Vec<u8>) {
        if let Some((end, _)) = self.ripening.take_if(|(_, at)| now >= *at) {
            if self.decoder.missing(self.ripe..end).next().is_some() {
                self.report_holes_at = now;
            }
            self.ripe = end;
            self.watch_new_holes(now);
        }
        if now >= self.report_holes_at {
            (self.report_holes_at, self.reported_holes_at) = (NEVER, now);
            encode_holes(self.decoder.known(), self.decoder.missing(0..self.ripe), out);
        }
    }

    pub fn holes_due_at(&self) -> Micros {
        self.ripening.map_or(NEVER, |(_, at)| at).min(self.report_holes_at)
    }

    /// When an acknowledgement has to leave, alone if need be.
    pub fn acknowledge_at(&self) -> Micros {
        self.acknowledge_at
    }

    pub fn put_off_acknowledging(&mut self, until: Micros) {
        self.acknowledge_at = until;
    }

    /// For a send that leaves now.
    pub fn acknowledge(&mut self, now: Micros) -> Acknowledgement {
        (self.acknowledge_at, self.unacknowledged_bytes, self.loose_sends) = (NEVER, 0, 0);
        let steps = |time: Micros| (time / TIME_STEP).try_into().unwrap_or(u16::MAX);
        let LossCounts { datagrams, lost, bursts, ended_inside } = self.arrivals.counts;
        Acknowledgement {
            known: self.decoder.known(),
            seen: self.arrivals.seen,
            held: steps(now.saturating_sub(self.arrivals.seen_at)),
            queueing: steps(self.transit.standing),
            bytes: self.received_bytes,
            counts: [datagrams, lost, bursts, ended_inside].map(|count| count as u16),
        }
    }
}
