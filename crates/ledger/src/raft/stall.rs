//! Noticing that this replica has stopped applying what is committed, as it does when its disk hangs.
//!
//! Raft itself would go on sending heartbeats, and so keep a leader that can sign no block.

use std::time::{Duration, Instant};

use super::LogId;

/// Far longer than a slow disk takes over one entry.
const STALLED_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct StallWatch {
    /// The last entry applied, and since when a later one has been committed.
    waiting: Option<(Option<LogId>, Instant)>,
}

impl StallWatch {
    /// Says whether the replica is stalled.
    pub fn check(&mut self, applied: Option<LogId>, committed: Option<LogId>) -> bool {
        let unchanged = self.waiting.filter(|(before, _)| *before == applied);
        self.waiting = (applied < committed).then(|| unchanged.unwrap_or((applied, Instant::now())));
        self.waiting.is_some_and(|(_, since)| since.elapsed() >= STALLED_AFTER)
    }
}
