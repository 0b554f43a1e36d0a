//! Limits on rates and on memory.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_time::{Moment, RateLimiter};

use crate::{Micros, SECOND};

/// A [`RateLimiter`] at a fixed rate, seen as a token bucket. It starts full and may go into debt.
pub struct Bucket {
    per_second: u64,
    depth: u64,
    limiter: RateLimiter,
    looked_at: Moment,
}

impl Bucket {
    pub fn new(per_second: u64, depth: u64) -> Self {
        Self { per_second: per_second.max(1), depth, limiter: RateLimiter::default(), looked_at: Moment::START }
    }

    pub fn available(&mut self, now: Micros) -> usize {
        self.looked_at = self.looked_at.max(Moment::from_micros(now));
        let owed = self.limiter.debt(self.looked_at).micros().saturating_mul(self.per_second).div_ceil(SECOND);
        self.depth.saturating_sub(owed) as usize
    }

    pub fn spend(&mut self, tokens: usize) {
        self.limiter.charge(self.looked_at, tokens as u64, self.per_second);
    }

    /// Spends `tokens` unless the bucket is empty.
    pub fn admit(&mut self, now: Micros, tokens: usize) -> bool {
        let open = self.available(now) > 0;
        if open {
            self.spend(tokens);
        }
        open
    }

    /// When the bucket will be half full.
    pub fn refilled_at(&self) -> Micros {
        let half = (self.depth / 2).saturating_mul(SECOND) / self.per_second;
        self.limiter.paid_at().micros().saturating_sub(half).max(self.looked_at.micros())
    }
}

const RATION_BURST_BYTES: usize = 5 << 18;
/// Long messages and repairs leave this much to short ones. It is more than one block of theirs can take.
const RATION_RESERVE_BYTES: usize = 5 << 17;

/// What all peers without priority may be sent together, if that is limited.
pub struct Ration(Option<Mutex<Bucket>>);

impl Ration {
    pub fn new(per_second: Option<u64>) -> Self {
        Self(per_second.map(|rate| Mutex::new(Bucket::new(rate, RATION_BURST_BYTES as u64))))
    }

    pub fn allows(&self, now: Micros, long: bool) -> bool {
        self.0.as_ref().is_none_or(|left| left.lock().available(now) > if long { RATION_RESERVE_BYTES } else { 0 })
    }

    pub fn spend(&self, now: Micros, bytes: usize) {
        if let Some(mut left) = self.0.as_ref().filter(|_| bytes > 0).map(Mutex::lock) {
            left.available(now);
            left.spend(bytes);
        }
    }
}

/// What all peers without reserved memory may hold together, beyond `FREE_BYTES` for each account.
const POOL_BYTES: usize = 256 << 20;
const FREE_BYTES: usize = 64 << 10;

/// The bytes taken from the pool.
pub type Pool = Arc<AtomicUsize>;

/// Memory held on behalf of one peer.
pub struct Account {
    limit: usize,
    used: usize,
    pooled: usize,
    pool: Pool,
}

impl Account {
    pub fn new(limit: usize, pool: &Pool) -> Self {
        Self { limit, used: 0, pooled: 0, pool: pool.clone() }
    }

    pub fn used(&self) -> usize {
        self.used
    }

    /// Takes `bytes` if the limits allow. A peer with memory `reserved` does not depend on the pool.
    pub fn take(&mut self, bytes: usize, reserved: bool) -> bool {
        let used = self.used + bytes;
        if used > self.limit {
            return false;
        }
        let extra = used.saturating_sub(FREE_BYTES + self.pooled);
        if !reserved && extra > 0 {
            let grow = |taken| Some(taken + extra).filter(|total| *total <= POOL_BYTES);
            if self.pool.fetch_update(Relaxed, Relaxed, grow).is_err() {
                return false;
            }
            self.pooled += extra;
        }
        self.used = used;
        true
    }

    pub fn give(&mut self, bytes: usize) {
        self.used -= bytes;
        let excess = self.pooled.saturating_sub(self.used.saturating_sub(FREE_BYTES));
        if excess > 0 {
            self.pooled -= excess;
            self.pool.fetch_sub(excess, Relaxed);
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.give(self.used);
    }
}
