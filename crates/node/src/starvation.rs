//! Notices that a node is short of processor time.
//!
//! What a follower waits for is then more likely unread than lost, and asking for it again would give it more to read.

use tidewater_runtime::Runtime;

const LOOK_EVERY_MICROS: u64 = 100_000;
/// The delay of a thread that waits for a core half of the time. As in any queue, it soars as that share nears one.
const HALF_STARVED_MICROS: u64 = 100_000;
const MAX_DELAY_MICROS: u64 = 3_000_000;
const HALF_LIFE_MICROS: f64 = 500_000.0;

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
    fn one_pause_counts_for_its_length() {
        assert_eq!(delays([(1, 100)]), [100]);
    }
}
