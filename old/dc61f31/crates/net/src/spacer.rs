//! Spreads large sends over time. Fifteen shards of the relay at once overflow a link's queue, and hold up the votes and
//! transactions behind them. The loss then brings redundancy, which overflows it more.

use std::collections::VecDeque;

use crate::{MS, Micros, NEVER};

const SPACING: Micros = MS;
/// Past this the spacing gives way, so that it limits no rate.
const MAX_DELAY: Micros = 32 * MS;

pub struct Spacer<T> {
    waiting: VecDeque<(Micros, T)>,
    free_at: Micros,
}

impl<T> Default for Spacer<T> {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), free_at: 0 }
    }
}

impl<T> Spacer<T> {
    pub fn push(&mut self, now: Micros, item: T) {
        let due = self.free_at.clamp(now, now + MAX_DELAY);
        self.free_at = due + SPACING;
        self.waiting.push_back((due, item));
    }

    pub fn pop(&mut self, now: Micros) -> Option<T> {
        self.waiting.pop_front_if(|(due, _)| *due <= now).map(|(_, item)| item)
    }

    pub fn deadline(&self) -> Micros {
        self.waiting.front().map_or(NEVER, |(due, _)| *due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_goes_at_once_and_none_waits_long() {
        let mut spacer = Spacer::default();
        for start in [5 * MS, 100 * MS] {
            (0..100).for_each(|n| spacer.push(start, n));
            for n in 0..100 {
                let due = spacer.deadline();
                assert_eq!(due, start + n.min(32) * MS);
                assert_eq!((spacer.pop(due - 1), spacer.pop(due)), (None, Some(n)));
            }
            assert_eq!(spacer.deadline(), NEVER);
        }
    }
}
