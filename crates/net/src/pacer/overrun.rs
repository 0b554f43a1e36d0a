//! A line whose queue is too short to stand. It is full all the same if most of what is sent keeps going missing.

use tidewater_rules::MAX_LIARS;

use super::Period;
use crate::{MS, Micros, distance::DeliverySample};

/// A period counts if this share has gone missing, which no working line loses by itself, and at least so many bytes.
const MISSING_SHARE: f64 = 0.7;
const LEAST_MISSING_BYTES: usize = 3_300;
/// Some honest peer must also report this delay. Drops without any are a limit on packets, and the throttle's to answer.
const TRACE_OF_QUEUE: Micros = 2 * MS;
/// So many of the last sixteen periods must count. The end of an outage, or a burst of drops, shows in fewer.
const LEAST_PERIODS: u32 = 5;

#[derive(Default)]
pub(super) struct Overrun {
    /// A bit for each period, newest lowest.
    periods: u16,
    /// A moving average over those that count.
    arriving_bytes_per_s: f64,
}

impl Overrun {
    /// Returns the line's rate if it is overrun.
    pub fn judge(&mut self, period: &Period, arriving_bytes_per_s: f64) -> Option<f64> {
        let common = DeliverySample::common(period.samples.values().copied());
        let counts = common.missing_share() >= MISSING_SHARE
            && common.missing_bytes >= LEAST_MISSING_BYTES
            && period.samples.len() >= 2 * MAX_LIARS
            && period.delays.values().filter(|delays| delays.queueing >= TRACE_OF_QUEUE).count() > MAX_LIARS;
        if counts {
            let weight = 1.0 / f64::from(1 + self.periods.count_ones().min(3));
            self.arriving_bytes_per_s += weight * (arriving_bytes_per_s - self.arriving_bytes_per_s);
        }
        self.periods = self.periods << 1 | u16::from(counts);
        (counts && self.periods.count_ones() >= LEAST_PERIODS).then_some(self.arriving_bytes_per_s)
    }
}
