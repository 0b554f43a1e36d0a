//! How much a leader may have signed and not yet saved.
//!
//! Once saving is slow, more in flight only queues on the links, and leaves a long tail for a takeover. For the rest of the
//! slot the window then follows the delay: it shrinks to fit a slow line, and doubles each trip on a fast one.

use crate::context::{Fading, MS};

const MAX_BYTES: usize = 6 << 20;
const MAX_SLOW_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = 8 << 10;
/// Saving is slow from this wait on.
pub(super) const SLOW: u64 = 100 * MS;

#[derive(Default)]
pub(super) struct Window {
    /// What the log has taken, under any leader.
    pub logged: Fading,
    /// The slot's quickest save, which stands for the part of the delay that a smaller window cannot mend.
    quickest: Option<u64>,
    /// Set once saving has been slow in this slot.
    bytes: Option<usize>,
}

impl Window {
    pub fn begin_slot(&mut self) {
        (self.quickest, self.bytes) = (None, None);
    }

    /// A fragment of this leader took so long to save.
    pub fn saved(&mut self, size: usize, took: u64) {
        let quickest = *self.quickest.insert(self.quickest.map_or(took, |quickest| quickest.min(took)));
        let aim = SLOW.max(2 * quickest);
        if let Some(bytes) = &mut self.bytes {
            let gain = if took <= aim { 2 * size } else { (size as u64 * aim / took) as usize };
            *bytes = (*bytes + gain).saturating_sub(size).clamp(LEAST_BYTES, MAX_BYTES);
        }
    }

    pub fn bytes(&mut self, now: u64, longest_wait: u64) -> usize {
        if longest_wait < SLOW {
            return self.bytes.unwrap_or(MAX_BYTES);
        }
        MAX_SLOW_BYTES.min(*self.bytes.get_or_insert_with(|| LEAST_BYTES + self.logged.within(now, SLOW)))
    }
}
