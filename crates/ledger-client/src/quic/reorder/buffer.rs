//! Putting one connection's packets back in the order of their numbers.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use tokio::time::Instant;

/// No packet is held for longer, and one that comes later than this counts as lost.
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// The wait goes by the latest packet of the last two runs of this many.
const RUN_PACKETS: u32 = 4_096;
/// What a held packet takes beside its bytes.
const ENTRY_BYTES: usize = 100;
/// A gap is remembered for each so many bytes that may be held.
const BYTES_PER_GAP: usize = 1_000;

#[derive(Default)]
pub struct Buffer {
    /// Beyond this it stops waiting for the oldest gap.
    pub most_bytes: usize,
    /// By number, and then by arrival. A second copy waits like the first: if it went ahead, its acknowledgement would make the
    /// sender take all that is still held for lost. It is not dropped, since nothing has yet checked that the first is genuine.
    held: BTreeMap<(u64, u64), Vec<u8>>,
    arrivals: u64,
    held_bytes: usize,
    /// Every lower number has been passed on or given up.
    next: u64,
    /// One above the highest number that has come.
    end: u64,
    /// The numbers that a higher one has overtaken, and when it did. Lowest first.
    gaps: VecDeque<(Range<u64>, Instant)>,
    /// The most by which a packet was overtaken, in this run and the one before.
    lateness: [Duration; 2],
    run_packets: u32,
}

impl Buffer {
    /// Takes a packet, and gives `pass` all that need wait no longer. It never drops one.
    pub fn push(&mut self, now: Instant, number: u64, packet: Vec<u8>, mut pass: impl FnMut(Vec<u8>)) {
        self.note_arrival(now, number);
        if number <= self.next {
            self.next += u64::from(number == self.next);
            pass(packet);
        } else {
            self.held_bytes += packet.len() + ENTRY_BYTES;
            self.arrivals += 1;
            self.held.insert((number, self.arrivals), packet);
        }
        self.release(now, pass);
    }

    fn note_arrival(&mut self, now: Instant, number: u64) {
        self.run_packets += 1;
        if self.run_packets == RUN_PACKETS {
            (self.lateness, self.run_packets) = ([Duration::ZERO, self.lateness[0]], 0);
        }
        if number > self.end {
            self.gaps.drain(..self.gaps.len().saturating_sub(self.most_bytes / BYTES_PER_GAP));
            self.gaps.push_back((self.end..number, now));
        }
        self.end = self.end.max(number + 1);
        self.gaps.drain(..self.gaps.partition_point(|(_, since)| now > *since + LONGEST_WAIT));
        if let Some(since) = self.overtaken_at(number) {
            self.lateness[0] = self.lateness[0].max(now - since);
        }
    }

    fn overtaken_at(&self, number: u64) -> Option<Instant> {
        let (gap, since) = self.gaps.get(self.gaps.partition_point(|(gap, _)| gap.end <= number))?;
        gap.contains(&number).then_some(*since)
    }

    /// When it gives up the first missing packet. On a path that keeps the order that is at once, so loss alone delays nothing.
    pub fn deadline(&self) -> Option<Instant> {
        let wait = self.lateness[0].max(self.lateness[1]) * 9 / 8;
        Some(self.overtaken_at(self.next)? + wait.min(LONGEST_WAIT))
    }

    pub fn release(&mut self, now: Instant, mut pass: impl FnMut(Vec<u8>)) {
        loop {
            let may_wait = self.held_bytes <= self.most_bytes && self.deadline() > Some(now);
            let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= self.next || !may_wait) else {
                return;
            };
            let ((number, _), packet) = first.remove_entry();
            self.next = self.next.max(number + 1);
            self.held_bytes -= packet.len() + ENTRY_BYTES;
            pass(packet);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each packet is a time in milliseconds and a number: given as they arrive, and returned as they are passed on.
    fn run(most_packets: usize, arrivals: &[(u64, u8)]) -> Vec<(u64, u8)> {
        let mut buffer = Buffer { most_bytes: most_packets * (BYTES_PER_GAP + ENTRY_BYTES), ..Buffer::default() };
        let (began, mut passed) = (Instant::now(), Vec::new());
        for ms in 0..2_000 {
            let (now, mut pass) = (began + Duration::from_millis(ms), |packet: Vec<u8>| passed.push((ms, packet[0])));
            for (_, number) in arrivals.iter().filter(|(at, _)| *at == ms) {
                buffer.push(now, u64::from(*number), vec![*number; BYTES_PER_GAP], &mut pass);
            }
            if buffer.deadline().is_some_and(|deadline| deadline <= now) {
                buffer.release(now, pass);
            }
        }
        passed
    }

    #[test]
    fn loss_and_duplicates_delay_nothing() {
        let arrivals = [(0, 0), (1, 2), (30, 2), (31, 5), (32, 6)];
        assert_eq!(run(9, &arrivals), arrivals);
    }

    #[test]
    fn a_gap_is_awaited_a_little_longer_than_packets_have_been_late() {
        let arrivals = [(0, 1), (80, 0), (100, 3), (110, 5), (150, 2), (300, 4)];
        assert_eq!(run(9, &arrivals), [(0, 1), (80, 0), (150, 2), (150, 3), (200, 5), (300, 4)]);
    }

    #[test]
    fn a_copy_of_a_held_packet_overtakes_nothing() {
        let arrivals = [(0, 1), (80, 0), (100, 3), (110, 4), (120, 4), (150, 2)];
        assert_eq!(run(9, &arrivals)[2..], [(150, 2), (150, 3), (150, 4), (150, 4)]);
    }

    #[test]
    fn the_wait_and_the_memory_are_bounded() {
        assert_eq!(run(9, &[(0, 1), (900, 0), (1_000, 3)])[2], (1_000, 3));
        assert_eq!(run(9, &[(0, 1), (199, 0), (1_000, 3)])[2], (1_200, 3));
        let crowd = [(0, 1), (80, 0), (100, 3), (101, 4), (102, 5)];
        assert_eq!(run(2, &crowd)[2..], [(102, 3), (102, 4), (102, 5)]);
    }
}
