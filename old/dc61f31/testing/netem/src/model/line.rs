//! One direction of a node's line: a fixed speed, and a queue that drops what does not fit.

use std::time::Duration;

/// UDP and IPv4 headers.
const DATAGRAM_HEADER_BYTES: usize = 28;
/// A stream is cut into packets of this payload, each with TCP and IPv4 headers.
const STREAM_PACKET_BYTES: usize = 1448;
const STREAM_HEADER_BYTES: usize = 52;

/// The speed of a line, and the longest that a datagram waits for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Capacity {
    pub mbit_s: f64,
    pub queue: Duration,
}

impl Capacity {
    fn time_for(self, wire_bytes: usize) -> Duration {
        Duration::from_secs_f64(wire_bytes as f64 * 8e-6 / self.mbit_s)
    }
}

/// What a line did with a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Carried {
    /// The length of the batch's front that fitted the queue, in whole datagrams. The rest is dropped.
    pub bytes: usize,
    /// How long until the last of those is through.
    pub wait: Duration,
}

/// The default line is unlimited.
#[derive(Clone, Debug, Default)]
pub struct Line {
    capacity: Option<Capacity>,
    idle_at: Duration,
    dropped: u64,
}

impl Line {
    pub fn new(capacity: Option<Capacity>) -> Line {
        Line { capacity, ..Line::default() }
    }

    /// What is already in the queue keeps its time.
    pub fn set_capacity(&mut self, capacity: Option<Capacity>) {
        self.capacity = capacity;
    }

    pub fn is_limited(&self) -> bool {
        self.capacity.is_some()
    }

    /// How many datagrams have met a full queue.
    pub fn dropped(&self) -> u64 {
        self.dropped
    }

    /// Takes a batch of `bytes`, in datagrams of `segment`, that the node sends at `now`.
    pub fn send(&mut self, now: Duration, bytes: usize, segment: usize) -> Carried {
        self.carry(now, now, bytes, segment)
    }

    /// Takes a batch whose last datagram reaches the line at `now`.
    ///
    /// Its first ones came earlier, as the sender's line let them go, so an idle line adds no wait.
    pub fn receive(&mut self, now: Duration, bytes: usize, segment: usize) -> Carried {
        self.receive_since(now, now, bytes, segment)
    }

    /// Like [`Line::receive`], for a batch that came at an unknown time between `since` and `now`.
    pub fn receive_since(&mut self, since: Duration, now: Duration, bytes: usize, segment: usize) -> Carried {
        let wire_bytes = bytes + bytes.div_ceil(segment.max(1)) * DATAGRAM_HEADER_BYTES;
        let length = self.capacity.map_or(Duration::ZERO, |capacity| capacity.time_for(wire_bytes));
        self.carry(since.saturating_sub(length), now, bytes, segment)
    }

    /// Takes a piece of a TCP stream, and returns how long until it is through.
    ///
    /// Nothing of it is dropped. The caller offers the next piece when this one is nearly through, as TCP's window would.
    pub fn stream(&mut self, now: Duration, bytes: usize) -> Duration {
        let Some(capacity) = self.capacity else { return Duration::ZERO };
        let wire_bytes = bytes + bytes.div_ceil(STREAM_PACKET_BYTES) * STREAM_HEADER_BYTES;
        self.idle_at = self.idle_at.max(now) + capacity.time_for(wire_bytes);
        self.idle_at - now
    }

    fn carry(&mut self, earliest: Duration, now: Duration, bytes: usize, segment: usize) -> Carried {
        let Some(capacity) = self.capacity else { return Carried { bytes, wait: Duration::ZERO } };
        let (segment, mut kept) = (segment.max(1), 0);
        self.idle_at = self.idle_at.max(earliest);
        while kept < bytes && self.idle_at <= now + capacity.queue {
            let datagram = segment.min(bytes - kept);
            self.idle_at += capacity.time_for(datagram + DATAGRAM_HEADER_BYTES);
            kept += datagram;
        }
        self.dropped += (bytes - kept).div_ceil(segment) as u64;
        Carried { bytes: kept, wait: self.idle_at.saturating_sub(now) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A datagram of this size takes 1 ms on the line of these tests.
    const DATAGRAM: usize = 972;

    fn line() -> Line {
        Line::new(Some(Capacity { mbit_s: 8.0, queue: Duration::from_micros(4_500) }))
    }

    fn datagrams_and_ms(carried: Carried) -> (usize, u64) {
        (carried.bytes / DATAGRAM, (carried.wait.as_secs_f64() * 1e3).round() as u64)
    }

    #[test]
    fn a_full_queue_drops_the_rest_until_it_has_drained() {
        let mut line = line();
        let send = |ms| datagrams_and_ms(line.send(Duration::from_millis(ms), 10 * DATAGRAM, DATAGRAM));
        assert_eq!([0, 0, 2, 100].map(send), [(5, 5), (0, 5), (2, 5), (5, 5)]);
        assert_eq!(line.dropped(), 5 + 10 + 8 + 5);
    }

    #[test]
    fn a_receiver_waits_only_when_senders_meet() {
        let mut line = line();
        let receive = |ms| datagrams_and_ms(line.receive(Duration::from_millis(ms), 3 * DATAGRAM, DATAGRAM));
        assert_eq!([10, 13, 13, 13].map(receive), [(3, 0), (3, 0), (3, 3), (2, 5)]);
    }

    #[test]
    fn a_stream_shares_the_line_with_datagrams() {
        let mut line = line();
        assert_eq!(line.stream(Duration::ZERO, 2 * STREAM_PACKET_BYTES), Duration::from_millis(3));
        assert_eq!(datagrams_and_ms(line.send(Duration::ZERO, 10 * DATAGRAM, DATAGRAM)), (2, 5));
        assert_eq!(line.stream(Duration::ZERO, 2 * STREAM_PACKET_BYTES), Duration::from_millis(8));
    }
}
