//! How much a leader may have signed and not yet saved.
//!
//! Once saving is slow, more in flight only queues on the links, and leaves a long tail for a takeover. The window is
//! then what the log has lately taken in a short time, so it shrinks to fit a slow line and doubles each trip on a fast one.

use crate::context::{MS, Throughput};

const MAX_BYTES: usize = 6 << 20;
const MAX_SLOW_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = 8 << 10;
/// Saving is slow from this wait on.
pub(super) const SLOW: u64 = 100 * MS;

#[derive(Default)]
pub(super) struct Window {
    saved: Throughput,
    /// The quickest save of the slot, which queues have no part in.
    quickest: Option<u64>,
    /// Saving has been slow in this slot.
    slowed: bool,
}

impl Window {
    pub fn begin_slot(&mut self) {
        (self.quickest, self.slowed) = (None, false);
    }

    /// The log has grown, under any leader. Periods turn only here, so that a stall does not pass for a slow line.
    pub fn grew(&mut self, now: u64, bytes: usize) {
        self.saved.turn(now, SLOW + 2 * self.quickest.unwrap_or(0));
        self.saved.current += bytes;
    }

    /// A fragment of this leader took so long to save.
    pub fn timed(&mut self, took: u64) {
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
    }

    pub fn bytes(&mut self, longest_wait: u64) -> usize {
        self.slowed |= longest_wait >= SLOW;
        let most = if longest_wait < SLOW { MAX_BYTES } else { MAX_SLOW_BYTES };
        if self.slowed { most.min(LEAST_BYTES + self.saved.lately()) } else { most }
    }
}
