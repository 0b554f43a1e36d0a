//! A measure of how fast the log grows.

use crate::{Moment, Span};

/// A rate, averaged over about two seconds, so that bursts and stalls even out.
#[derive(Default)]
pub(crate) struct Fading {
    sum: u64,
    at: Moment,
}

impl Fading {
    const OVER: Span = Span::from_ms(2_000);

    pub fn add(&mut self, now: Moment, amount: usize) {
        *self = Fading { sum: (self.within(now, Self::OVER) + amount) as u64, at: now };
    }

    /// The amount that this rate gives in `span`.
    pub fn within(&self, now: Moment, span: Span) -> usize {
        (self.sum * span / (Self::OVER + now.since(self.at))) as usize
    }
}
