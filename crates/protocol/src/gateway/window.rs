//! How much a leader may have signed and not yet saved.
//!
//! Once saving is slow, more in flight only queues on the links, and leaves a long tail for a takeover. For the rest of the
//! slot the window then follows the delay: it shrinks to fit a slow line, and grows each trip on a fast one.

use crate::{
    context::{Context, MS},
    pace::Fading,
};

const MAX_BYTES: usize = 6 << 20;
/// The most while a fragment takes over `LONG`. Much less could not carry the peak rate at such a delay.
const MAX_LONG_BYTES: usize = 2 << 20;
const LONG: u64 = 100 * MS;
const LEAST_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Window {
    /// What the log has taken, under any leader.
    pub logged: Fading,
    /// The slot's quickest save. A smaller window cannot mend that much, which may be a slow disk's.
    quickest: Option<u64>,
    /// Set once saving has been slow in this slot.
    bytes: Option<usize>,
}

impl Window {
    pub fn begin_slot(&mut self) {
        (self.quickest, self.bytes) = (None, None);
    }

    /// The wait that the window aims at, and the window that would keep up the log's rate at that wait.
    fn aim(&self, ctx: &Context) -> (u64, usize) {
        let wait = ctx.distance.slow().max(self.quickest.unwrap_or(0) + LONG);
        (wait, LEAST_BYTES + self.logged.within(ctx.now, wait))
    }

    /// A fragment of this leader took so long to save.
    pub fn saved(&mut self, ctx: &mut Context, size: usize, took: u64) {
        ctx.distance.note(ctx.now, took);
        let is_first = self.quickest.replace(took.min(self.quickest.unwrap_or(took))).is_none();
        let (aim, keeping_up) = self.aim(ctx);
        let gain = (size as u64 * aim / took.max(aim / 2)) as usize;
        let least = if is_first { keeping_up } else { LEAST_BYTES };
        self.bytes = self.bytes.map(|bytes| (bytes + gain).saturating_sub(size).max(least).min(MAX_BYTES));
    }

    pub fn bytes(&mut self, ctx: &Context, longest_wait: u64) -> usize {
        if self.bytes.is_none() && longest_wait >= ctx.distance.slow() {
            self.bytes = Some(self.aim(ctx).1);
        }
        self.bytes.unwrap_or(MAX_BYTES).min(if longest_wait < LONG { MAX_BYTES } else { MAX_LONG_BYTES })
    }
}
