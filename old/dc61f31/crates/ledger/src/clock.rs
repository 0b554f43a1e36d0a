//! Ledger time, which no single wall clock can move.
//!
//! It runs on the monotonic clock, and follows the wall clocks only where a majority of them agree. Small corrections
//! are taken at once. A step has to last, since ledger time cannot go back.
//!
//! The schedule that is published after a step forward cannot be taken back, and a step back lets it run out. So a step
//! also goes no further than the gateways' clocks do. They can hold ledger time to its course, and cannot move it.

use std::time::{Duration, Instant};

use tidewater_ledger_client::{CLOCK_TOLERANCE_MS, Times};

/// How long a majority has to insist on a step.
const STEP_AFTER: Duration = Duration::from_secs(30);
const SAMPLE_LIFE: Duration = Duration::from_secs(2);
/// A start this far from the last block's time counts as a step.
const LONG_GAP_MS: u64 = 60_000;
/// How long such a start waits for the gateways to report.
const GATEWAY_WAIT: Duration = Duration::from_secs(4);

/// All times are kept as offsets from the monotonic clock.
#[derive(Debug)]
pub struct LedgerClock {
    origin: Instant,
    walls: Vec<Option<(Instant, i64)>>,
    offset: Option<i64>,
    /// The time of the last block before the start, or of the genesis.
    last_block_ms: u64,
    disputed_since: Option<Instant>,
    genesis_ms: u64,
}

impl LedgerClock {
    pub fn new(replicas: usize, origin: Instant, last_block_ms: u64) -> LedgerClock {
        LedgerClock {
            origin,
            walls: vec![None; replicas],
            offset: None,
            last_block_ms,
            disputed_since: None,
            genesis_ms: 0,
        }
    }

    /// Once past the genesis time, it follows no step to before that, since no block is due there.
    pub fn with_genesis(self, genesis_ms: u64) -> LedgerClock {
        LedgerClock { genesis_ms, ..self }
    }

    fn elapsed_ms(&self, now: Instant) -> i64 {
        now.duration_since(self.origin).as_millis() as i64
    }

    /// Unix milliseconds, or `None` until enough replicas have been heard.
    pub fn read(&self, now: Instant) -> Option<u64> {
        Some(self.offset?.saturating_add(self.elapsed_ms(now)).max(0) as u64)
    }

    /// Takes in what a replica's wall clock, its ledger time and the gateways' clocks showed at `now`.
    pub fn observe(&mut self, now: Instant, replica: usize, wall_ms: u64, times: Times) {
        let elapsed = self.elapsed_ms(now);
        let offset = |time_ms: u64| (time_ms as i64).saturating_sub(elapsed);
        self.walls[replica] = Some((now, offset(wall_ms)));
        let fresh = self.walls.iter().flatten().filter(|(at, _)| now.duration_since(*at) < SAMPLE_LIFE);
        let mut walls: Vec<i64> = fresh.map(|(_, wall)| *wall).collect();
        walls.sort_unstable();
        let majority = self.walls.len() / 2 + 1;
        let close = |a: i64, b: i64| a.abs_diff(b) <= CLOCK_TOLERANCE_MS;
        // If any majority agrees, it includes the median.
        let agreed = walls.windows(majority).any(|run| close(run[0], run[majority - 1]));
        let agreed = agreed.then(|| walls[(walls.len() - 1) / 2]);
        let gateways = times.gateways_ms.map(offset);
        match (self.offset, agreed) {
            (None, _) if times.ledger_ms.is_some() => {
                self.offset = times.ledger_ms.map(offset);
                self.disputed_since = None;
            }
            (None, _) => {
                if let Some(reached_by_majority) = walls.len().checked_sub(majority).map(|at| walls[at]) {
                    self.start(now, offset(self.last_block_ms), reached_by_majority, gateways);
                }
            }
            (Some(current), Some(agreed)) if close(current, agreed) => self.set(agreed),
            (Some(current), Some(agreed)) => {
                if self.disputed_for(now) >= STEP_AFTER {
                    self.step_from(now, current, step(current, agreed, gateways));
                }
            }
            (Some(_), None) => self.disputed_since = None,
        }
    }

    fn start(&mut self, now: Instant, last_block: i64, walls: i64, gateways: Option<i64>) {
        if walls.abs_diff(last_block) <= LONG_GAP_MS {
            self.step_from(now, last_block, walls);
        } else if gateways.is_some() || self.disputed_for(now) >= GATEWAY_WAIT {
            self.step_from(now, last_block, step(last_block, walls, gateways));
        }
    }

    fn step_from(&mut self, now: Instant, current: i64, target: i64) {
        let genesis = (self.genesis_ms as i64).saturating_sub(self.elapsed_ms(now));
        self.set(if target < genesis && genesis < current { current } else { target });
    }

    fn disputed_for(&mut self, now: Instant) -> Duration {
        now.duration_since(*self.disputed_since.get_or_insert(now))
    }

    fn set(&mut self, offset: i64) {
        self.offset = Some(offset);
        self.disputed_since = None;
    }
}

/// Goes from `current` toward the replicas' `walls`, as far as the gateways' clocks bear that out.
fn step(current: i64, walls: i64, gateways: Option<i64>) -> i64 {
    gateways.map_or(walls, |gateways| gateways.clamp(current.min(walls), current.max(walls)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1_800_000_000_000;
    const HOUR: i64 = 3_600_000;

    /// Runs phases of (seconds, each replica's error or `None` if it is down), and gives ledger time's final error.
    fn error_after(phases: &[(u64, [Option<i64>; 3])]) -> Option<i64> {
        error_beside(None, phases)
    }

    /// The same, beside gateways whose clocks have this error.
    fn error_beside(gateways: Option<i64>, phases: &[(u64, [Option<i64>; 3])]) -> Option<i64> {
        let origin = Instant::now();
        let (mut clock, mut ms) = (LedgerClock::new(3, origin, START), 0);
        for (seconds, errors) in phases {
            for _ in 0..seconds * 4 {
                ms += 250;
                let gateways_ms = gateways.map(|error| (START + ms).strict_add_signed(error));
                for (replica, error) in errors.iter().enumerate().filter_map(|(n, error)| Some((n, (*error)?))) {
                    let wall = (START + ms).strict_add_signed(error);
                    clock.observe(
                        origin + Duration::from_millis(ms),
                        replica,
                        wall,
                        Times { ledger_ms: None, gateways_ms },
                    );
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

    #[test]
    fn it_never_goes_back_to_before_the_genesis() {
        let time_after = |last_block_ms: u64, first_wall_ms: u64| {
            let origin = Instant::now();
            let mut clock = LedgerClock::new(1, origin, last_block_ms).with_genesis(START);
            clock.observe(origin, 0, first_wall_ms, Times::default());
            for ms in (1_000..=100_000).step_by(1_000) {
                clock.observe(origin + Duration::from_millis(ms), 0, START + ms - HOUR as u64, Times::default());
            }
            clock.read(origin + Duration::from_secs(100)).unwrap()
        };
        assert_eq!(time_after(START + 9_000, START + 9_000), START + 109_000);
        assert!(time_after(START + 9_000, START - HOUR as u64) > START + 100_000, "after a restart");
        assert_eq!(time_after(START, START - HOUR as u64), START + 100_000 - HOUR as u64, "before the launch");
    }

    #[test]
    fn it_steps_only_as_far_as_the_gateways_bear_out() {
        let right = [Some(0); 3];
        for jump in [HOUR, -HOUR] {
            let wrong = [Some(jump); 3];
            assert_eq!(error_beside(Some(0), &[(1, right), (600, wrong)]), Some(0));
            // Replicas that start behind go on from their last block, a quarter of a second before.
            assert_eq!(error_beside(Some(0), &[(600, wrong)]), Some(if jump > 0 { 0 } else { -250 }));
            assert_eq!(error_beside(Some(jump), &[(600, right)]), Some(0));
            assert_eq!(error_beside(Some(jump), &[(1, right), (32, wrong)]), Some(jump));
            assert_eq!(error_beside(Some(jump), &[(1, wrong)]), Some(jump));
            assert_eq!(error_beside(None, &[(2, wrong)]), None);
            assert_eq!(error_beside(None, &[(5, wrong)]), Some(jump));
        }
    }
}
