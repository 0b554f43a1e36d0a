//! A token bucket that many share.

use std::{collections::HashMap, hash::Hash};

use tidewater_time::{Moment, RateLimiter, Span};

/// Nobody gets more in one period than stays for the others, so one who floods leaves them about half.
pub(crate) struct Shares<K> {
    /// What each has had since `since`.
    taken: HashMap<K, u64>,
    since: Moment,
}

impl<K> Default for Shares<K> {
    fn default() -> Self {
        Shares { taken: HashMap::new(), since: Moment::START }
    }
}

impl<K: Eq + Hash> Shares<K> {
    /// Gives `who` these bytes of those that are `left`, if its share allows.
    pub fn take(&mut self, now: Moment, who: K, bytes: u64, left: u64, period: Span) -> bool {
        if now.since(self.since) >= period {
            self.since = now;
            self.taken.clear();
        }
        let share = self.taken.get(&who).unwrap_or(&0) + bytes;
        if share <= left {
            self.taken.insert(who, share);
        }
        share <= left
    }

    pub fn give_back(&mut self, who: K, bytes: u64) {
        self.taken.entry(who).and_modify(|share| *share = share.saturating_sub(bytes));
    }
}

/// Each gets its [share](Shares) in one burst's time.
pub struct SharedBucket<K> {
    spent: RateLimiter,
    shares: Shares<K>,
}

impl<K> Default for SharedBucket<K> {
    fn default() -> Self {
        SharedBucket { spent: RateLimiter::default(), shares: Shares::default() }
    }
}

impl<K: Eq + Hash> SharedBucket<K> {
    /// Gives `who` these bytes if it can. The bucket fills at `bytes_per_s`, and is full after `burst`.
    pub fn take(&mut self, now: Moment, who: K, bytes: u64, bytes_per_s: u64, burst: Span) -> bool {
        let left = burst.saturating_sub(self.spent.debt(now)).ms().saturating_mul(bytes_per_s) / 1_000;
        let is_given = self.shares.take(now, who, bytes, left, burst);
        if is_given {
            self.spent.charge(now, bytes, bytes_per_s);
        }
        is_given
    }
}
