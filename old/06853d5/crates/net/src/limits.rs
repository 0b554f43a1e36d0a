//! Limits on rates and on memory.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::{Micros, SECOND};

/// A token bucket that starts full and may go into debt.
pub struct Bucket {
    per_micro: f64,
    depth: f64,
    tokens: f64,
    at: Micros,
}

impl Bucket {
    pub fn new(per_second: u64, depth: u64) -> Self {
        Self { per_micro: per_second as f64 / SECOND as f64, depth: depth as f64, tokens: depth as f64, at: 0 }
    }

    pub fn available(&mut self, now: Micros) -> usize {
        self.tokens = self.depth.min(self.tokens + now.saturating_sub(self.at) as f64 * self.per_micro);
        self.at = self.at.max(now);
        self.tokens as usize
    }

    pub fn spend(&mut self, tokens: usize) {
        self.tokens -= tokens as f64;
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
        self.at.saturating_add(((self.depth / 2.0 - self.tokens) / self.per_micro) as Micros)
    }
}

/// What all peers without priority may hold together, beyond `FREE_BYTES` for each account.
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

    /// Takes `bytes` if the limits allow. A peer with priority does not depend on the pool.
    pub fn take(&mut self, bytes: usize, priority: bool) -> bool {
        let used = self.used + bytes;
        if used > self.limit {
            return false;
        }
        let extra = used.saturating_sub(FREE_BYTES + self.pooled);
        if !priority && extra > 0 {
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
