//! Keeping the ledger's time. The inbox judges whose turn it is by that time, so a gateway posts by it too, and no
//! difference between the clocks stops settlement.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewater_ledger_client::{CLOCK_TOLERANCE_MS, ClockReport, Times};
use tidewater_rules::Block;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Tasks;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// A reading counts until another replica's is this much newer.
const READING_LIFE: Duration = Duration::from_secs(3);

/// Each replica's last reading, carried forward by the monotonic clock.
#[derive(Default)]
pub struct LedgerTimes(Mutex<BTreeMap<usize, (Instant, Times)>>);

impl LedgerTimes {
    /// By the median, since one replica's time is wrong for a while after its machine was suspended. It is then behind, so of
    /// two the later counts.
    pub fn now(&self) -> Times {
        let mut times = Vec::from_iter(self.0.lock().values().map(|(read_at, times)| times.after(read_at.elapsed())));
        times.sort_by_key(|times| times.ledger_ms);
        let median = times.get(times.len() / 2).copied().unwrap_or_default();
        Times { gateways_ms: median.gateways_ms.or_else(|| times.iter().find_map(|it| it.gateways_ms)), ..median }
    }

    fn note(&self, replica: usize, times: Times) {
        if times.ledger_ms.is_some() {
            let mut readings = self.0.lock();
            readings.retain(|_, (read_at, _)| read_at.elapsed() < READING_LIFE);
            readings.insert(replica, (Instant::now(), times));
        }
    }
}

impl Tasks<'_> {
    /// Unix milliseconds by the ledger, or by this node's wall clock until a replica has answered.
    pub fn ledger_ms(&self) -> u64 {
        self.shared.times.now().ledger_ms.unwrap_or_else(|| (self.shared.config.clock)())
    }

    /// A gateway tells every replica what its clock shows, and hears the time in return.
    pub async fn report_clock(&self) {
        let (client, config) = (&self.shared.client, &self.shared.config);
        let chain = client.genesis().chain();
        let report = || Some(ClockReport::sign(&chain, &config.key, (config.clock)()));
        let keep_telling = async |replica| {
            // The reports to all replicas leave in one wake-up.
            let mut beats = interval(REPORT_EVERY);
            beats.set_missed_tick_behavior(MissedTickBehavior::Skip);
            loop {
                beats.tick().await;
                if let Ok((times, question)) = client.times_and_question(replica, report).await {
                    self.shared.times.note(replica, times);
                    self.shared.last.hear(replica, question);
                }
            }
        };
        join_all((0..client.genesis().ledger.len()).map(keep_telling)).await;
    }

    /// Whether a follower should read the time again, though it has not called the ledger for `block`, which has just come.
    pub fn doubts_time(&self, block: &Block) -> bool {
        let times = self.shared.times.now();
        times.ledger_ms.is_none_or(|ms| ms.abs_diff(block.time_ms) > 2 * CLOCK_TOLERANCE_MS)
            || times.gateways_ms.is_none()
            || times.offsets((self.shared.config.clock)()).warning().is_some()
    }

    /// A follower only asks, on the one connection that it keeps.
    pub async fn read_time(&self) {
        let replica = self.shared.client.usual_replica();
        if let Ok(times) = self.shared.client.times(replica, || None).await {
            self.shared.times.note(replica, times);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_replica_whose_time_is_behind_does_not_set_the_nodes() {
        let (times, hour_ms) = (LedgerTimes::default(), 3_600_000);
        for (replica, hours) in [(0, 5), (2, 1), (1, 5), (2, 1)] {
            times.note(replica, Times { ledger_ms: Some(hours * hour_ms), gateways_ms: None });
            assert_eq!(times.now().ledger_ms.map(|ms| ms / hour_ms), Some(5));
        }
    }
}
