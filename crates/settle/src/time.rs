//! Keeping the ledger's time. The inbox judges whose turn it is by that time, so a gateway posts by it too, and no
//! difference between the clocks stops settlement.

use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewater_ledger_client::{CLOCK_TOLERANCE_MS, ClockReport, Times};
use tidewater_rules::Block;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Tasks;

const REPORT_EVERY: Duration = Duration::from_secs(1);

/// The last reading, carried forward by the monotonic clock.
#[derive(Default)]
pub struct LedgerTimes(Mutex<Option<(Instant, Times)>>);

impl LedgerTimes {
    pub fn now(&self) -> Times {
        self.0.lock().map(|(read_at, times)| times.after(read_at.elapsed())).unwrap_or_default()
    }

    fn note(&self, times: Times) {
        if times.ledger_ms.is_some() {
            *self.0.lock() = Some((Instant::now(), times));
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
                    self.shared.times.note(times);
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
        let client = &self.shared.client;
        if let Ok(times) = client.times(client.usual_replica(), || None).await {
            self.shared.times.note(times);
        }
    }
}
