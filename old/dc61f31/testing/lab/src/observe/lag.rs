//! How far followers trail.
//!
//! Timing every entry at every follower would cost more than the relay does. Each follower is asked instead, at random
//! moments, how much it holds. The age of the first entry that it lacks is distributed like the entries' lags.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tidewater_node::Role;
use tidewater_rules::Level;
use tokio::time::{sleep, timeout};

use crate::{
    clock::Clock,
    cluster::{Layout, Node},
    faults::History,
    load::seeded,
    measure::{Growth, Histogram},
};

/// Questions a second, to all the followers of a cluster together, and at most to one.
const RATES: (f64, f64) = (500.0, 25.0);
const ANSWER_TIME: Duration = Duration::from_secs(1);

/// In milliseconds of run time: when a follower held how many entries, and since when it had been running.
type Sample = (u32, u64, u32);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lags(pub BTreeMap<String, Vec<Sample>>);

impl Lags {
    /// The times between the questions to one follower.
    pub fn gaps_us(layout: &Layout, node: &Node) -> impl Iterator<Item = u64> + use<> {
        let rate = (RATES.0 / layout.with_role(Role::Follower).count() as f64).min(RATES.1);
        let mut rng = seeded(layout.scenario.seed, &node.name, 0);
        std::iter::repeat_with(move || (rng.random_range(0.0..2e6) / rate) as u64)
    }

    /// Samples this host's followers until measured time is over.
    pub async fn sample(layout: &Layout, clock: Clock) -> Lags {
        let sample = async |node: &Node| {
            let (measured, mut samples, mut held) = (layout.scenario.measured(), Vec::new(), 0);
            let mut next_us = measured.start;
            for gap_us in Lags::gaps_us(layout, node) {
                next_us = next_us.max(clock.now_us()) + gap_us;
                if next_us >= measured.end {
                    break;
                }
                sleep(clock.until(next_us)).await;
                let asked_us = clock.now_us();
                let answer = timeout(ANSWER_TIME, node.rpc.lengths(Level::Saved, 0, Duration::ZERO)).await;
                held = answer.ok().and_then(Result::ok).map_or(held, |lengths| lengths.saved);
                samples.push((asked_us.midpoint(clock.now_us()).div_ceil(1000) as u32, held, 0));
            }
            (node.name.clone(), samples)
        };
        let followers = layout.readers().filter(|node| node.role == Role::Follower);
        Lags(join_all(followers.map(sample)).await.into_iter().collect())
    }

    /// Keeps the samples of followers that were running, connected and honest.
    pub fn while_running(mut self, history: &History) -> Lags {
        self.0.retain(|node, _| !history.liars().contains(&**node));
        for (node, samples) in &mut self.0 {
            samples.retain_mut(|(at_ms, _, since_ms)| {
                let at_us = u64::from(*at_ms) * 1000;
                *since_ms = (history.running_since(node, at_us) / 1000) as u32;
                !history.is_silenced(node, at_us..at_us)
            });
        }
        self
    }

    /// An entry that was saved while a follower was down counts from its return.
    pub fn behind(&self, saving: &Growth) -> Histogram {
        let mut lags = Histogram::default();
        for (at_ms, held, since_ms) in self.0.values().flatten() {
            let owed_us = saving.time_of(*held).map_or(u64::MAX, |saved_us| saved_us.max(u64::from(*since_ms) * 1000));
            lags.add((u64::from(*at_ms) * 1000).saturating_sub(owed_us));
        }
        lags
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lag_is_the_age_of_the_first_missing_entry() {
        let saving = Growth::new(vec![(300_000, 30), (100_000, 10), (200_000, 20), (250_000, 15)], 0);
        let lag_ms = |sample| Lags([("f".into(), vec![sample])].into()).behind(&saving).quantile_ms(1.0).unwrap();
        assert_eq!([(290, 10, 0), (290, 20, 0), (900, 30, 0), (900, 0, 850)].map(lag_ms), [90.0, 0.0, 0.0, 50.0]);
    }
}
