//! The fate of the datagrams to one address.

use std::time::Duration;

use crate::Conditions;

pub fn is_harmless(conditions: &Conditions) -> bool {
    conditions.jitter.is_zero()
        && conditions.loss_percent + conditions.duplicate_percent + conditions.reorder_percent == 0.0
}

pub struct Link {
    random: fastrand::Rng,
    /// Whether the last datagram was lost.
    losing: bool,
}

impl Link {
    pub fn new(random: fastrand::Rng) -> Self {
        Self { random, losing: false }
    }

    /// Splits a batch into the datagrams on time, those reordered and the duplicates, each part with its extra delay.
    pub fn carry(&mut self, conditions: &Conditions, batch: &[u8], segment: usize) -> [(Duration, Vec<u8>); 3] {
        // A two-state chain. `stay` sets the mean length of a run of losses, and `enter` then sets the share lost.
        let rate = conditions.loss_percent / 100.0;
        let stay = (1.0 - 1.0 / conditions.loss_burst.max(1.0)).max(rate);
        let enter = if rate < 1.0 { rate * (1.0 - stay) / (1.0 - rate) } else { 1.0 };

        let jitter = conditions.jitter.mul_f64(self.random.f64() / 2.0);
        let held = jitter + Duration::from_micros(self.random.u64(1000..=3000));
        let mut parts = [(jitter, Vec::with_capacity(batch.len())), (held, Vec::new()), (jitter, Vec::new())];
        for datagram in batch.chunks(segment.max(1)) {
            self.losing = self.random.f64() < if self.losing { stay } else { enter };
            if self.losing {
                continue;
            }
            let reordered = self.random.f64() * 100.0 < conditions.reorder_percent;
            parts[usize::from(reordered)].1.extend_from_slice(datagram);
            if self.random.f64() * 100.0 < conditions.duplicate_percent {
                parts[2].1.extend_from_slice(datagram);
            }
        }
        parts
    }
}
