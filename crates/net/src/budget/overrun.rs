//! A line whose queue is too short to show as delay. It is full all the same if most of what is sent keeps going missing.

use crate::distance::Fate;

/// A period counts if this share has gone missing, which no working line loses by itself, and at least so many bytes.
const MISSING_SHARE: f64 = 0.7;
const LEAST_MISSING_BYTES: usize = 10_000;
/// So many of the last sixteen periods must count. The end of an outage, or a burst of drops, shows in fewer.
const LEAST_PERIODS: u32 = 5;

#[derive(Default)]
pub struct Overrun {
    /// A bit for each period, newest lowest.
    periods: u16,
    /// A moving average over those that count.
    arriving_bytes_per_s: f64,
}

impl Overrun {
    pub fn is_suspected(&self) -> bool {
        self.periods != 0
    }

    /// Takes the `common` fate of a period's bytes. Returns the line's rate if it is overrun.
    pub fn judge(&mut self, common: Fate, arriving_bytes_per_s: f64, is_known: bool) -> Option<f64> {
        use crate::budget::knob;
        let share = if is_known { knob("known", 70) as f64 / 100.0 } else { MISSING_SHARE };
        let counts =
            common.missing_share() >= share && common.missing_bytes >= LEAST_MISSING_BYTES / knob("less", 1) as usize;
        if counts {
            let weight = 1.0 / f64::from(1 + self.periods.count_ones().min(3));
            self.arriving_bytes_per_s += weight * (arriving_bytes_per_s - self.arriving_bytes_per_s);
        }
        self.periods = self.periods << 1 | u16::from(counts);
        (counts && self.periods.count_ones() >= knob("periods", LEAST_PERIODS.into()) as u32)
            .then_some(self.arriving_bytes_per_s)
    }
}
