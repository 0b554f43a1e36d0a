//! Which datagram numbers have arrived: the replay filter, and the measurement of loss.

use crate::{MS, Micros, wire::LossCounts};

const WINDOW: u32 = 4096;
/// A missing datagram counts as lost only after this long, or the jitter if that is more, so that reordering does not look like loss.
const SETTLE_AFTER: Micros = 30 * MS;
/// A longer run of losses is an outage or an overflow. Redundancy mends neither, so it is not counted.
const LONGEST_BURST: u32 = 128;

/// One bit for each of the latest `WINDOW` numbers.
struct Bits([u64; WINDOW as usize / 64]);

impl Bits {
    fn get(&self, number: u32) -> bool {
        self.0[(number % WINDOW / 64) as usize] >> (number % 64) & 1 == 1
    }

    fn set(&mut self, number: u32, value: bool) {
        let word = &mut self.0[(number % WINDOW / 64) as usize];
        *word = *word & !(1 << (number % 64)) | u64::from(value) << (number % 64);
    }
}

pub struct Arrivals {
    arrived: Bits,
    /// Those that had waited in a queue. What is missing next to one was probably dropped by that queue, and redundancy
    /// would only fill it more, so that is not counted.
    queued: Bits,
    follows_queued: bool,
    /// Those that were not the first of their send.
    inside: Bits,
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
        Self {
            arrived: Bits([0; _]),
            queued: Bits([0; _]),
            follows_queued: false,
            inside: Bits([0; _]),
            seen: 0,
            seen_at: now,
            counts: LossCounts::default(),
            settled: 0,
            run: 0,
            mark: (0, now),
        }
    }

    pub fn is_new(&self, number: u32) -> bool {
        number < u32::MAX && (number >= self.seen || (self.seen - number <= WINDOW && !self.arrived.get(number)))
    }

    /// Records an authentic datagram for which `is_new` held.
    pub fn record(&mut self, now: Micros, number: u32, queued: bool, is_inside_send: bool, jitter: Micros) {
        if let Some(gap) = number.checked_sub(self.seen) {
            if gap >= WINDOW {
                self.settle(self.seen);
                (self.settled, self.run) = (number, 0);
            }
            self.settle((number + 1).saturating_sub(WINDOW));
            for skipped in number - gap.min(WINDOW)..number {
                self.arrived.set(skipped, false);
            }
            (self.seen, self.seen_at) = (number + 1, now);
        }
        self.arrived.set(number, true);
        self.queued.set(number, queued);
        self.inside.set(number, is_inside_send);
        if now >= self.mark.1 + SETTLE_AFTER.max(jitter) {
            self.settle(self.mark.0);
            self.mark = (self.seen, now);
        }
    }

    fn settle(&mut self, until: u32) {
        while self.settled < until {
            if self.arrived.get(self.settled) {
                let queued = self.queued.get(self.settled);
                if !queued && !self.follows_queued {
                    let lost = if self.run <= LONGEST_BURST { self.run } else { 0 };
                    self.counts.datagrams += lost + 1;
                    self.counts.lost += lost;
                    self.counts.bursts += u32::from(lost > 0);
                    self.counts.ended_inside += u32::from(lost > 0 && self.inside.get(self.settled));
                }
                self.follows_queued = queued;
                self.run = 0;
            } else {
                self.run += 1;
            }
            self.settled += 1;
        }
    }
}
