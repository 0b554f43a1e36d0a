//! Measures of how fast things go, by which the windows and queues are sized.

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

/// The quickest save of the last minute or two with any: the part of the delay that distance explains.
#[derive(Default)]
pub(crate) struct Distance {
    least: [Option<u64>; 2],
    turn_at: u64,
}

impl Distance {
    const TURN: u64 = 60_000 * MS;
    /// A longer wait is never put down to distance.
    const FURTHEST: u64 = 400 * MS;
    const MARGIN: u64 = 100 * MS;

    pub fn note(&mut self, now: u64, took: u64) {
        if now >= self.turn_at {
            *self = Distance { least: [None, self.least[0]], turn_at: now + Self::TURN };
        }
        self.least[0] = Some(took.min(self.least[0].unwrap_or(Self::FURTHEST)));
    }

    pub fn get(&self) -> u64 {
        self.least.into_iter().flatten().min().unwrap_or(0)
    }

    /// The wait from which saving counts as slow.
    pub fn slow(&self) -> u64 {
        Self::MARGIN + 2 * self.get()
    }
}
