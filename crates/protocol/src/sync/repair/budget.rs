//! What a node may waste by fetching.
//!
//! A page that the node needs, and that nothing else brings, costs no more than the relay would have. So catching up is free, and
//! only what comes twice is charged: a page with nothing new, and a bundle of the relay's that the node had already fetched.
//! While the budget is in debt, the node waits that much longer before it asks.

use tidewater_time::RateLimiter;

use crate::{Span, context::Context};

/// The budget is one part in this many of the log's rate, and this much on top.
const ONE_IN: u64 = 16;
const FLOOR_BYTES_PER_S: u64 = 256 << 10;
/// No wait grows by more than this, so peers that send needless pages on purpose cannot keep the node from catching up.
const LONGEST_WAIT: Span = Span::from_ms(500);
const MOST_DEBT: Span = Span::from_ms(2_000);

#[derive(Default)]
pub(super) struct Budget(RateLimiter);

impl Budget {
    pub fn waste(&mut self, ctx: &Context, bytes: usize) {
        let bytes_per_s = FLOOR_BYTES_PER_S + ctx.saving.uplink.log_bytes_per_s / ONE_IN;
        let cost = Span::from_ms(1_000) * bytes as u64 / bytes_per_s;
        self.0.charge_time(ctx.now, cost.min(MOST_DEBT.saturating_sub(self.0.debt(ctx.now))));
    }

    /// What the debt adds to a wait.
    pub fn wait(&self, ctx: &Context) -> Span {
        self.0.debt(ctx.now).min(LONGEST_WAIT)
    }
}
