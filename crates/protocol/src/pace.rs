//! Measures of how fast the log grows, and of how busy the way to it is.

use tidewater_rules::Slot;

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

/// How much longer trips take, on average, than the quickest of their slot. That is the part of them that is not distance.
#[derive(Clone, Copy)]
pub(crate) struct Queueing {
    slot: Slot,
    quickest: Span,
    pub mean: Span,
}

impl Queueing {
    /// A longer wait counts as this, so that one stall does not linger.
    const MOST: Span = Span::from_ms(50);

    pub fn new(mean: Span) -> Queueing {
        Queueing { slot: Slot(0), quickest: Span::MAX, mean }
    }

    pub fn add(&mut self, slot: Slot, trip: Span) {
        self.quickest = if std::mem::replace(&mut self.slot, slot) == slot { self.quickest.min(trip) } else { trip };
        self.mean = (31 * self.mean + (trip - self.quickest).min(Self::MOST)) / 32;
    }
}
