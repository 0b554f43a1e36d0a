//! Telling a ledger that is slow to make its blocks from one that has stopped.

use std::time::{Duration, Instant};

/// A head is old after this many block times, and this much longer, which is time for an election.
const OVERDUE: (u32, Duration) = (3, Duration::from_secs(5));

/// Follows the steps in which blocks are made: each is sealed, signed and filed.
#[derive(Default)]
pub struct Making {
    /// `None` while the replica is out of touch or catching up, since the steps that it applies then are old ones.
    steps: Option<u64>,
    stepped_at: Option<Instant>,
}

impl Making {
    pub fn note(&mut self, steps: Option<u64>, now: Instant) {
        if std::mem::replace(&mut self.steps, steps).is_some_and(|before| Some(before) < steps) {
            self.stepped_at = Some(now);
        }
    }

    /// On slow disks or far lines a block is old by the time that it is signed, and is the ledger's latest all the same.
    pub fn is_overdue(&self, head_age: Duration, block_time: Duration, now: Instant) -> bool {
        let idle = self.stepped_at.map_or(head_age, |at| head_age.min(now.saturating_duration_since(at)));
        idle > block_time * OVERDUE.0 + OVERDUE.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn an_old_head_is_not_overdue_while_the_next_is_being_made() {
        let (mut making, start) = (Making::default(), Instant::now());
        let mut is_overdue = |second: u32, steps| {
            making.note(steps, start + second * SECOND);
            making.is_overdue(12 * SECOND, SECOND, start + second * SECOND)
        };
        assert!(is_overdue(0, None) && is_overdue(1, Some(40)), "catching up is no step");
        assert!(!is_overdue(2, Some(41)) && !is_overdue(10, Some(41)));
        assert!(is_overdue(11, Some(41)));
    }
}
