//! Whether the log is keeping the ledger's messages waiting.
//!
//! Any opening may name an old ledger height, so liars that lead in a row could hold a message back for as many slots. So could
//! one honest leader whose slot has started early. Gateways therefore end such turns, which convicts nobody.

use crate::{Moment, Span, context::Context};

/// Two whole slots begin in this time, so a leader that is only late on the ledger keeps its turn.
const GRACE: Span = Span::from_ms(5_000);

/// A block that has queued messages, and when this gateway got it.
#[derive(Clone, Copy)]
struct Arrival {
    height: u64,
    at: Moment,
}

#[derive(Default)]
pub(super) struct Inclusion {
    queued: u64,
    /// The first and the last such block above the log's height.
    oldest: Option<Arrival>,
    newest: Option<Arrival>,
}

impl Inclusion {
    pub fn observe(&mut self, ctx: &Context, log_height: u64) {
        if let Some(block) = &ctx.block
            && let Some(queue) = block.value.queue.filter(|queue| queue.count > self.queued)
        {
            (self.queued, self.newest) = (queue.count, Some(Arrival { height: block.value.height, at: ctx.now }));
        }
        self.oldest = self.oldest.into_iter().chain(self.newest).find(|block| block.height > log_height);
    }

    pub fn is_overdue(&self, ctx: &Context) -> bool {
        self.oldest.is_some_and(|block| ctx.since(block.at) > GRACE)
    }
}
