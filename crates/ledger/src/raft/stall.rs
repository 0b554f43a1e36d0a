//! Noticing that this replica has stopped applying what is committed, as it does when its disk hangs.
//!
//! Raft itself would go on sending heartbeats, and so keep a leader that can sign no block.

use std::time::{Duration, Instant};

use super::{LogId, Raft};

/// Far longer than a slow disk takes over one entry.
const STALLED_AFTER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct StallWatch {
    /// The last entry applied, and since when a later one has been committed.
    waiting: Option<(Option<LogId>, Instant)>,
}

impl StallWatch {
    /// Says whether the replica is stalled. While it is, it lets the others elect a leader among themselves.
    pub fn check(&mut self, raft: &Raft, applied: Option<LogId>, committed: Option<LogId>) -> bool {
        let unchanged = self.waiting.filter(|(before, _)| *before == applied);
        self.waiting = (applied < committed).then(|| unchanged.unwrap_or((applied, Instant::now())));
        let stalled = self.waiting.is_some_and(|(_, since)| since.elapsed() >= STALLED_AFTER);
        raft.runtime_config().heartbeat(!stalled);
        raft.runtime_config().elect(!stalled);
        stalled
    }
}
