//! Spaces out the looks of those who wait for the log.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use super::Quota;

/// What each watcher of weight 1 adds to every watcher's pause, and how many times more to those of its own client.
const WATCHER_MICROS: u64 = 50;
const OWN_WATCHERS_COUNT: u64 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(1);

impl Quota {
    /// Counts something that waits for the log to grow. `weight` is what its wake-up costs, with 1 for only looking.
    pub fn watch(&self, weight: u64) -> Watcher<'_> {
        self.watchers.fetch_add(weight, Relaxed);
        self.all_watchers.fetch_add(weight, Relaxed);
        Watcher { quota: self, weight }
    }
}

/// The log grows a thousand times a second, and the thread that saves wakes whoever waits for that. So watchers pause
/// between looks, for longer the more there are, and all together cost about the same however many they are.
pub(crate) struct Watcher<'a> {
    quota: &'a Quota,
    weight: u64,
}

impl Watcher<'_> {
    pub(super) fn pause_time(&self) -> Duration {
        let Quota { watchers, all_watchers, trusted, .. } = self.quota;
        let own = if *trusted { 0 } else { OWN_WATCHERS_COUNT * watchers.load(Relaxed) };
        Duration::from_micros(WATCHER_MICROS * (all_watchers.load(Relaxed) + own)).min(MAX_PAUSE)
    }

    pub async fn pause(&self, at_least: Duration) {
        let time = self.pause_time().max(at_least);
        // A timer would round a shorter time up to this.
        if time >= Duration::from_millis(1) {
            tokio::time::sleep(time).await;
        }
    }
}

impl Drop for Watcher<'_> {
    fn drop(&mut self) {
        self.quota.watchers.fetch_sub(self.weight, Relaxed);
        self.quota.all_watchers.fetch_sub(self.weight, Relaxed);
    }
}
