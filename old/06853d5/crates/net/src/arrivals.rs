//! Which datagram numbers have arrived: the replay filter, and the measurement of loss.

use crate::{MS, Micros, wire::LossCounts};

const WINDOW: u32 = 4096;
/// A missing datagram counts as lost only after this long, so that reordering does not look like loss.
const SETTLE_AFTER: Micros = 30 * MS;
/// A longer run of losses is an outage or an overflow. Redundancy mends neither, so it is not counted.
const LONGEST_BURST: u32 = 40;

pub struct Arrivals {
    bits: [u64; WINDOW as usize / 64],
    /// One more than the highest number received, and when that came.
    pub seen: u32,
    pub seen_at: Micros,
    pub counts: LossCounts,
    /// Numbers below this are in `counts` or in `run`.
    settled: u32,
    run: u32,
    /// `seen` as it was at some time.
    mark: (u32, Micros),
}

impl Arrivals {
    pub fn new(now: Micros) -> Self {
        Self { bits: [0; _], seen: 0, seen_at: now, counts: LossCounts::default(), settled: 0, run: 0, mark: (0, now) }
    }

    fn has(&self, number: u32) -> bool {
        self.bits[(number % WINDOW / 64) as usize] >> (number % 64) & 1 == 1
    }

    pub fn is_new(&self, number: u32) -> bool {
        number < u32::MAX && (number >= self.seen || (self.seen - number <= WINDOW && !self.has(number)))
    }

    /// Records an authentic datagram for which `is_new` held.
    pub fn record(&mut self, now: Micros, number: u32) {
        if let Some(gap) = number.checked_sub(self.seen) {
            if gap >= WINDOW {
                self.settle(self.seen);
                (self.settled, self.run) = (number, 0);
            }
            self.settle((number + 1).saturating_sub(WINDOW));
            for skipped in number - gap.min(WINDOW)..number {
                self.bits[(skipped % WINDOW / 64) as usize] &= !(1 << (skipped % 64));
            }
            (self.seen, self.seen_at) = (number + 1, now);
        }
        self.bits[(number % WINDOW / 64) as usize] |= 1 << (number % 64);
        if now >= self.mark.1 + SETTLE_AFTER {
            self.settle(self.mark.0);
            self.mark = (self.seen, now);
        }
    }

    fn settle(&mut self, until: u32) {
        while self.settled < until {
            if self.has(self.settled) {
                let lost = if self.run <= LONGEST_BURST { self.run } else { 0 };
                self.counts.datagrams += lost + 1;
                self.counts.lost += lost;
                self.counts.bursts += u32::from(lost > 0);
                self.run = 0;
            } else {
                self.run += 1;
            }
            self.settled += 1;
        }
    }
}
