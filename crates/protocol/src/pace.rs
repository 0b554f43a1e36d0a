//! A measure of how fast the log grows.

use crate::context::MS;

/// A rate, averaged over about two seconds, so that bursts and stalls even out.
#[derive(Default)]
pub(crate) struct Fading {
    sum: u64,
    at: u64,
}

impl Fading {
    const OVER: u64 = 2_000 * MS;

    pub fn add(&mut self, now: u64, amount: usize) {
        *self = Fading { sum: (self.within(now, Self::OVER) + amount) as u64, at: now };
    }

    /// The amount that this rate gives in `span`.
    pub fn within(&self, now: u64, span: u64) -> usize {
        (self.sum * span / (Self::OVER + now.saturating_sub(self.at))) as usize
    }
}
