//! Distributions of waits, which hosts can add up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Microseconds to 0.4%, never understated. Its size is that of the buckets in use, so a run can keep one a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// By the highest value of each bucket.
    #[serde(with = "crate::packed")]
    buckets: BTreeMap<u64, u64>,
    max: u64,
    /// Waits that never ended.
    endless: u64,
}

const SIGNIFICANT_BITS: u32 = 9;

impl Histogram {
    pub fn add(&mut self, micros: u64) {
        let dropped = (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.buckets.entry(micros | ((1 << dropped) - 1)).or_default() += 1;
        self.max = self.max.max(micros);
    }

    /// `None` is a wait that never ended.
    pub fn add_wait(&mut self, micros: Option<u64>) {
        match micros {
            Some(micros) => self.add(micros),
            None => self.endless += 1,
        }
    }

    pub fn merge(&mut self, other: &Histogram) {
        other.buckets.iter().for_each(|(top, count)| *self.buckets.entry(*top).or_default() += count);
        self.max = self.max.max(other.max);
        self.endless += other.endless;
    }

    pub fn ended(&self) -> u64 {
        self.buckets.values().sum()
    }

    pub fn count(&self) -> u64 {
        self.ended() + self.endless
    }

    /// `None` if there is no wait, or that one never ended.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let (rank, mut seen) = ((quantile * self.count() as f64).ceil() as u64, 0);
        let bucket = self.buckets.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        });
        bucket.map(|(top, _)| self.max.min(*top) as f64 / 1e3)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_that_lands_on_an_endless_wait_has_no_value() {
        let (mut waits, mut endless) = (Histogram::default(), Histogram::default());
        assert_eq!(waits.quantile_ms(0.5), None);
        (1..=990).for_each(|ms| waits.add(ms * 1000));
        (0..10).for_each(|_| endless.add_wait(None));
        waits.merge(&endless);
        assert!((500.0..502.0).contains(&waits.quantile_ms(0.5).unwrap()));
        assert_eq!([0.99, 0.999, 1.0].map(|quantile| waits.quantile_ms(quantile)), [Some(990.0), None, None]);
    }
}
