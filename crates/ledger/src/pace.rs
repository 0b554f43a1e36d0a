//! Spreads bulk writes out, so that the syncs of other programs on the disk do not queue behind them.

use std::time::{Duration, Instant};

/// The most that is written at once.
pub const CHUNK_BYTES: usize = 256 << 10;
/// The pace after a quiet time, in bytes a second. A second of peak traffic then takes a quarter of a second.
const LEAST_RATE: f64 = 32e6;
/// The pace is this many times the recent average, so under a backlog it grows until the disk is the limit.
const HEADROOM: f64 = 3.0;
/// The time constant of that average, in seconds.
const MEMORY_S: f64 = 1.0;

pub struct Pace {
    /// When the last chunk was due.
    last: Instant,
    /// Bytes a second.
    average: f64,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        Pace { last: now, average: 0.0 }
    }

    /// Books a chunk, and says how long to wait before writing it.
    pub fn book(&mut self, now: Instant, bytes: usize) -> Duration {
        let gap = Duration::from_secs_f64(bytes as f64 / LEAST_RATE.max(HEADROOM * self.average));
        let due = now.max(self.last + gap);
        let decay = (-(due - self.last).as_secs_f64() / MEMORY_S).exp();
        (self.last, self.average) = (due, self.average * decay + bytes as f64 / MEMORY_S);
        due - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_spread_out_and_a_backlog_is_not_held_back() {
        let start = Instant::now();
        let (mut pace, mut now) = (Pace::new(start), start);
        let mut seconds_for = |megabytes: usize| {
            let before = now;
            (0..4 * megabytes).for_each(|_| now += pace.book(now, CHUNK_BYTES));
            (now - before).as_secs_f64()
        };
        assert!((0.2..0.3).contains(&seconds_for(8)));
        assert!(seconds_for(120) < 1.5);
        assert!(seconds_for(120) < 0.5);
    }
}
