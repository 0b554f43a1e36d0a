//! Whether an earlier process of this gateway may have given answers that the log lacks. A power cut can take every record
//! of those, so that holds until the gateway has caught up.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use tidewater_protocol::Status;
use tidewater_rules::{SLOT_MS, Slot, VALIDITY_SLOTS};
use tokio::sync::Notify;

use crate::Backend;

const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Gap {
    /// A follower gives no answers.
    is_of_gateway: bool,
    is_open: AtomicBool,
    reopened: Notify,
}

impl Gap {
    pub fn at_start() -> Gap {
        Gap { is_of_gateway: true, is_open: true.into(), reopened: Notify::new() }
    }

    /// After a skip ahead.
    pub fn reopen(&self) {
        self.is_open.store(self.is_of_gateway, SeqCst);
        self.reopened.notify_one();
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(SeqCst)
    }

    /// The same, by the node's present state. The protocol's own thread must not ask for that.
    pub fn is_still_open(&self, node: &dyn Backend) -> bool {
        if self.is_open() && node.status().ready {
            self.is_open.store(false, SeqCst);
        }
        self.is_open()
    }

    /// Sees the gap close even if no client asks meanwhile. A gateway with no duties is never ready, so it also closes once
    /// the gateway has followed the log for as long as a transaction is valid. The wall clock has no say, since it is often
    /// wrong after a boot.
    pub async fn watch(&self, node: &dyn Backend) {
        loop {
            self.close_in_time(node).await;
            self.reopened.notified().await;
        }
    }

    async fn close_in_time(&self, node: &dyn Backend) {
        let (started, final_slot) = (Instant::now(), || node.log().checkpoint().header.slot);
        let mut followed = Followed { final_slot: final_slot(), ..Followed::default() };
        while self.is_still_open(node) {
            tokio::time::sleep(LOOK_EVERY).await;
            followed.look(started.elapsed(), final_slot(), &node.status());
            if followed.slots >= VALIDITY_SLOTS {
                self.is_open.store(false, SeqCst);
            }
        }
    }
}

/// For how many slots the node has kept up with a growing log, and where it stood when the last one was counted.
#[derive(Default)]
struct Followed {
    slots: u64,
    at: Duration,
    final_slot: Slot,
    known: u64,
}

impl Followed {
    fn look(&mut self, at: Duration, final_slot: Slot, status: &Status) {
        let is_due = at >= self.at + Duration::from_millis(SLOT_MS);
        if is_due && final_slot > self.final_slot && status.held >= self.known.min(status.known) {
            *self = Followed { slots: self.slots + 1, at, final_slot, known: status.known };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The count after ten slots' time, in each of which the final log gains `pace` slots of one entry.
    fn counted(pace: u64, lacking: u64) -> u64 {
        let mut followed = Followed::default();
        for tenths in 1..=100 {
            let held = tenths * pace / 10;
            let status = Status { held, known: held + lacking, ..Status::default() };
            followed.look(Duration::from_millis(tenths * SLOT_MS / 10), Slot(held), &status);
        }
        followed.slots
    }

    #[test]
    fn only_the_time_counts_in_which_a_node_keeps_up_with_a_growing_log() {
        assert_eq!(counted(1, 1), 10);
        assert_eq!(counted(0, 0), 0, "it is cut off");
        assert_eq!(counted(50, 0), 10, "it fetches old slots, and has not heard of the newest");
        assert_eq!(counted(50, 1_000), 1, "it knows that it is far behind");
    }
}
