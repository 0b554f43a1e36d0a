//! A token bucket that many share.

use std::{collections::HashMap, hash::Hash};

use tidewater_time::{Moment, RateLimiter, Span};

/// Nobody gets more in one burst's time than stays in the bucket, so one who floods leaves about half of it to the others.
pub struct SharedBucket<K> {
    spent: RateLimiter,
    /// What each has had since `shares_since`.
    shares: HashMap<K, u64>,
    shares_since: Moment,
}

impl<K> Default for SharedBucket<K> {
    fn default() -> Self {
        SharedBucket { spent: RateLimiter::default(), shares: HashMap::new(), shares_since: Moment::START }
    }
}

impl<K: Eq + Hash> SharedBucket<K> {
    /// Gives `who` these bytes if it can. The bucket fills at `bytes_per_s`, and is full after `burst`.
    pub fn take(&mut self, now: Moment, who: K, bytes: u64, bytes_per_s: u64, burst: Span) -> bool {
        if now.since(self.shares_since) >= burst {
            self.shares_since = now;
            self.shares.clear();
        }
        let left = burst.saturating_sub(self.spent.debt(now)).ms().saturating_mul(bytes_per_s) / 1_000;
        let share = self.shares.get(&who).unwrap_or(&0) + bytes;
        if share <= left {
            self.spent.charge(now, bytes, bytes_per_s);
            self.shares.insert(who, share);
        }
        share <= left
    }
}
