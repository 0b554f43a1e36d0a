//! How much of a core the log's signatures take, and how long transactions are therefore gathered.
//!
//! On a LAN the periods are under a millisecond. A fast log would then reach those on duty in batches that are too small to
//! check cheaply, and in more messages than their loops can take.

use tidewater_protocol::{Moment, Span};

/// Between cities the periods are longer than this anyway.
const LONGEST_TICK: Span = Span::from_ms(2);
/// The rate is averaged over about this time.
const MEMORY: Span = Span::from_ms(200);

#[derive(Default)]
pub struct Load {
    /// Stored since `measured_at`.
    entries: u64,
    measured_at: Moment,
    /// So many come in [`MEMORY`].
    recent: u64,
}

impl Load {
    pub fn add(&mut self, entries: usize) {
        self.entries += entries as u64;
    }

    /// The time that one core takes to check a millisecond of the log. No period should be shorter.
    pub fn shortest_tick(&mut self, now: Moment, checks_per_ms: usize) -> Span {
        let passed = now.since(std::mem::replace(&mut self.measured_at, now));
        self.recent = (self.recent + std::mem::take(&mut self.entries)) * MEMORY.micros() / (MEMORY + passed).micros();
        LONGEST_TICK.min(Span::from_ms(self.recent) / (MEMORY.ms() * checks_per_ms as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tick_follows_the_load_up_to_a_limit_and_back() {
        let (mut load, mut now) = (Load::default(), Moment::START);
        let mut after_two_seconds_at = |per_ms: usize| {
            let mut step = |_| {
                now += Span::from_ms(50);
                load.add(50 * per_ms);
                load.shortest_tick(now, 100)
            };
            (0..40).map(&mut step).fold(0, |_, tick| (tick.micros() + 5) / 10 * 10)
        };
        assert_eq!([40, 150, 900, 0].map(&mut after_two_seconds_at), [400, 1_500, 2_000, 0]);
    }
}
