//! Notices that a node is short of processor time.
//!
//! What a follower waits for is then more likely unread than lost, and asking for it again would give it more to read.

use tidewater_runtime::Runtime;

const LOOK_EVERY_MICROS: u64 = 100_000;
/// The delay of a thread that waits for a core half of the time. As in any queue, it soars as that share nears one.
const HALF_STARVED_MICROS: u64 = 100_000;
const MAX_DELAY_MICROS: u64 = 3_000_000;
const HALF_LIFE_MICROS: f64 = 500_000.0;
/// A queue is short while it holds less than two large bundles, or some datagrams pass it in this time.
const SHORT_QUEUE: (usize, u64) = (2 << 20, 60_000);
/// With less than this between two looks, the shards are not what a follower waits behind.
const THIN_STREAM_BYTES: u64 = 512 << 10;

/// Tells a follower that gets more shards than it can handle from one that only has to wait for its turns.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// Of the shards that wait in the node.
    pub bytes: usize,
    /// See [`tidewater_net::Network::take_least_wait`].
    pub least_wait: u64,
    /// Counts since the start.
    pub socket_overflows: u64,
    pub received_bytes: u64,
}

impl Backlog {
    pub fn has_grown_since(self, before: Backlog) -> bool {
        let is_growing = self.least_wait > before.least_wait || self.socket_overflows != before.socket_overflows;
        let is_thin = self.received_bytes - before.received_bytes < THIN_STREAM_BYTES;
        self.bytes > before.bytes.max(SHORT_QUEUE.0) || (self.least_wait > SHORT_QUEUE.1 && is_growing && !is_thin)
    }
}

/// Estimates how late the thread that receives datagrams reads them.
#[derive(Default)]
pub struct Starvation {
    looked_at: u64,
    waited: u64,
    delay: u64,
}

impl Starvation {
    /// Gives a new estimate now and then, or never if the kernel does not tell. Call it on that thread alone.
    pub fn look(&mut self, runtime: Runtime) -> Option<u64> {
        let now = runtime.micros();
        if now < self.looked_at + LOOK_EVERY_MICROS {
            return None;
        }
        let waited = runtime.waited_for_core().unwrap_or(self.waited);
        Some(self.note(now, waited))
    }

    fn note(&mut self, now: u64, waited_in_all: u64) -> u64 {
        let (span, waited) = (now - self.looked_at, waited_in_all.saturating_sub(self.waited));
        let latest = HALF_STARVED_MICROS * waited / span.saturating_sub(waited).max(1);
        let faded = self.delay as f64 * (-(span as f64) / HALF_LIFE_MICROS).exp2();
        (self.looked_at, self.waited) = (now, waited_in_all);
        // It cannot have fallen further behind than it has waited.
        self.delay = latest.min(self.delay + waited).min(MAX_DELAY_MICROS).max(faded as u64);
        self.delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay in milliseconds after each stretch of so many tenths of a second, with this percentage spent waiting.
    fn delays<const N: usize>(stretches: [(u64, u64); N]) -> [u64; N] {
        let mut gauge = Starvation::default();
        stretches.map(|(tenths, percent)| {
            (0..tenths).for_each(|_| _ = gauge.note(gauge.looked_at + 100_000, gauge.waited + percent * 1_000));
            gauge.delay / 1_000
        })
    }

    #[test]
    fn the_delay_follows_the_wait_for_a_core_and_fades() {
        assert_eq!(delays([(10, 2), (10, 50), (20, 90), (50, 100), (10, 0), (60, 0)]), [2, 100, 900, 3_000, 749, 0]);
    }

    #[test]
    fn a_backlog_counts_only_while_it_is_large_and_grows_or_spills() {
        let has_grown = |(mib, wait_ms, socket_overflows, kib): (usize, u64, u64, u64)| {
            let before = Backlog { bytes: 4 << 20, least_wait: 100_000, ..Backlog::default() };
            let (bytes, least_wait, received_bytes) = (mib << 20, wait_ms * 1_000, kib << 10);
            Backlog { bytes, least_wait, socket_overflows, received_bytes }.has_grown_since(before)
        };
        assert_eq!([(5, 0, 0, 0), (0, 110, 0, 999), (0, 90, 1, 999)].map(has_grown), [true; 3]);
        assert_eq!([(3, 0, 0, 999), (0, 900, 0, 99), (0, 90, 0, 999), (0, 1, 1, 999)].map(has_grown), [false; 4]);
    }

    #[test]
    fn one_pause_counts_for_its_length() {
        assert_eq!(delays([(1, 100)]), [100]);
    }
}
