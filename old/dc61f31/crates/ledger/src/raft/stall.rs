//! Noticing that this replica has stopped applying what is committed, as it does when its disk hangs.
//!
//! Raft itself would go on sending heartbeats, and so keep a leader that can sign no block. But a hung disk looks like a slow
//! one, and if all are slow a change of leader gains nothing. So a replica gives way only to one that has got further.

use std::time::{Duration, Instant};

/// Far longer than a sound disk takes over one entry.
pub const STALLED_AFTER: Duration = Duration::from_secs(4);

/// The index of an entry.
type Index = Option<u64>;

#[derive(Default)]
pub struct StallWatch {
    /// The last entry applied, and since when a later one has been known.
    waiting: Option<(Index, Instant)>,
}

impl StallWatch {
    /// Says whether the replica has for long applied nothing, though `wanted` lies ahead.
    pub fn check(&mut self, applied: Index, wanted: Index, now: Instant) -> bool {
        let unchanged = self.waiting.filter(|(before, _)| *before == applied);
        self.waiting = (applied < wanted).then(|| unchanged.unwrap_or((applied, now)));
        self.waiting.is_some_and(|(_, since)| since + STALLED_AFTER <= now)
    }
}
