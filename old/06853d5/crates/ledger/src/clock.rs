//! Ledger time, which no single wall clock can move.
//!
//! It runs on the monotonic clock, and follows the wall clocks only where a majority of them agree. Small corrections
//! are taken at once. A step has to last, since ledger time cannot go back.

use std::time::{Duration, Instant};

/// Clocks this close together agree, and a correction this small is not a step.
const TOLERANCE_MS: i64 = 1_000;
/// How long a majority has to insist on a step.
const STEP_AFTER: Duration = Duration::from_secs(30);
const SAMPLE_LIFE: Duration = Duration::from_secs(2);

/// All times are kept as offsets from the monotonic clock.
#[derive(Debug)]
pub struct LedgerClock {
    origin: Instant,
    walls: Vec<Option<(Instant, i64)>>,
    offset: Option<i64>,
    disputed_since: Option<Instant>,
}

impl LedgerClock {
    pub fn new(replicas: usize, origin: Instant) -> LedgerClock {
        LedgerClock { origin, walls: vec![None; replicas], offset: None, disputed_since: None }
    }

    fn elapsed_ms(&self, now: Instant) -> i64 {
        now.duration_since(self.origin).as_millis() as i64
    }

    /// Unix milliseconds, or `None` until enough replicas have been heard.
    pub fn read(&self, now: Instant) -> Option<u64> {
        Some(self.offset?.saturating_add(self.elapsed_ms(now)).max(0) as u64)
    }

    /// Takes in what a replica's wall clock and its ledger time showed at `now`.
    pub fn observe(&mut self, now: Instant, replica: usize, wall_ms: u64, ledger_ms: Option<u64>) {
        let elapsed = self.elapsed_ms(now);
        let offset = |time_ms: u64| (time_ms as i64).saturating_sub(elapsed);
        self.walls[replica] = Some((now, offset(wall_ms)));
        let fresh = self.walls.iter().flatten().filter(|(at, _)| now.duration_since(*at) < SAMPLE_LIFE);
        let mut walls: Vec<i64> = fresh.map(|(_, wall)| *wall).collect();
        walls.sort_unstable();
        let majority = self.walls.len() / 2 + 1;
        let close = |a: i64, b: i64| a.abs_diff(b) <= TOLERANCE_MS as u64;
        // If any majority agrees, it includes the median.
        let agreed = walls.windows(majority).any(|run| close(run[0], run[majority - 1]));
        let agreed = agreed.then(|| walls[(walls.len() - 1) / 2]);
        match (self.offset, agreed) {
            (None, _) => {
                let reached_by_majority = walls.len().checked_sub(majority).map(|at| walls[at]);
                self.offset = ledger_ms.map(offset).or(reached_by_majority);
            }
            (Some(current), Some(agreed)) => {
                let since = *self.disputed_since.get_or_insert(now);
                if close(current, agreed) || now.duration_since(since) >= STEP_AFTER {
                    (self.offset, self.disputed_since) = (Some(agreed), None);
                }
            }
            (Some(_), None) => self.disputed_since = None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1_800_000_000_000;
    const HOUR: i64 = 3_600_000;

    /// Runs phases of (seconds, each replica's error or `None` if it is down), and gives ledger time's final error.
    fn error_after(phases: &[(u64, [Option<i64>; 3])]) -> Option<i64> {
        let origin = Instant::now();
        let (mut clock, mut ms) = (LedgerClock::new(3, origin), 0);
        for (seconds, errors) in phases {
            for _ in 0..seconds * 4 {
                ms += 250;
                for (replica, error) in errors.iter().enumerate().filter_map(|(n, error)| Some((n, (*error)?))) {
                    let wall = (START + ms).strict_add_signed(error);
                    clock.observe(origin + Duration::from_millis(ms), replica, wall, None);
                }
            }
        }
        clock.read(origin + Duration::from_millis(ms)).map(|time| time as i64 - (START + ms) as i64)
    }

    #[test]
    fn one_wrong_clock_never_moves_it() {
        let right = (1, [Some(0); 3]);
        for jump in [HOUR, -HOUR] {
            assert_eq!(error_after(&[right, (600, [Some(jump), Some(0), Some(0)])]), Some(0));
            assert_eq!(error_after(&[right, (600, [Some(jump), Some(0), None])]), Some(0));
        }
        assert_eq!(error_after(&[(1, [Some(HOUR), Some(0), None])]), Some(0));
        assert_eq!(error_after(&[(1, [Some(HOUR), None, None])]), None);
    }

    #[test]
    fn a_majority_moves_it_only_by_insisting() {
        let (right, ahead) = ([Some(0); 3], [Some(HOUR); 3]);
        assert_eq!(error_after(&[(1, right), (20, ahead), (1, right), (20, ahead)]), Some(0));
        assert_eq!(error_after(&[(1, right), (32, ahead)]), Some(HOUR));
        assert_eq!(error_after(&[(1, right), (1, [Some(40), Some(50), Some(-900)])]), Some(40));
    }
}
