//! A hub: a gateway off duty that pools its neighbours' batches, and sends those on duty one stream in place of many.
//!
//! It checks no signature and keeps nothing that it has sent. It confirms a batch once that has left, and the origin
//! [takes another way](super::pooling) if it does not. What is beyond its capacity goes to the leader alone, and it says so.

use tidewater_messages::{Delivery, MAX_BATCH_BYTES, Message, PooledBatch};
use tidewater_rules::{Duty, Slot};
use tidewater_time::{Moment, RateLimiter, Span};

use super::{affords_copies, send_to_duty};
use crate::{Context, uplink::share_of_copies};

/// The most that a hub copies, whatever its line. Crowded machines that sent more dropped packets, and held up every fragment:
/// see journal/hubs.md.
const MAX_COPY_BYTES_PER_S: u64 = 40_000_000;
/// It copies this much of its capacity at once.
const BURST: Span = Span::from_ms(20);

/// The rate of batches that a hub with this line copies.
pub(crate) fn capacity(line_bytes_per_s: Option<u64>, duty: &Duty) -> u64 {
    let copies = line_bytes_per_s.map_or(u64::MAX, share_of_copies).min(MAX_COPY_BYTES_PER_S);
    (copies / duty.witnesses.len() as u64).max(1)
}

#[derive(Default)]
pub(crate) struct Hub {
    batches: Vec<PooledBatch>,
    bytes: usize,
    /// When the next pool may leave. After a pause, a batch leaves at once.
    next_at: Moment,
    copied: RateLimiter,
}

impl Hub {
    pub fn add(&mut self, ctx: &Context, duty: &Duty, batch: PooledBatch) {
        let (bytes, is_off_duty) = (batch.size(), ctx.me.is_some_and(|me| !duty.involves(me)));
        if is_off_duty && self.bytes + bytes <= MAX_BATCH_BYTES && ctx.trip_to_neighbour(batch.origin).is_some() {
            self.bytes += bytes;
            self.batches.push(batch);
        }
    }

    pub fn deadline(&self) -> Moment {
        if self.batches.is_empty() { Moment::NEVER } else { self.next_at }
    }

    /// Sends the pool if it is time.
    pub fn poll(&mut self, ctx: &mut Context, slot: Slot, duty: &Duty) {
        if ctx.now < self.deadline() {
            return;
        }
        self.next_at = ctx.now + ctx.distance.pool_period();
        let (batches, bytes) = (std::mem::take(&mut self.batches), std::mem::take(&mut self.bytes));
        let ends = Vec::from_iter(batches.iter().map(|batch| (batch.origin, batch.to)));
        let mut after = self.copied;
        after.charge(ctx.now, bytes as u64, capacity(ctx.uplink.limit_bytes_per_s, duty));
        let copied = after.debt(ctx.now) <= BURST && affords_copies(ctx, duty, bytes);
        if copied {
            self.copied = after;
        }
        send_to_duty(ctx, duty, copied, Message::Pool { slot, batches, copied });
        for (origin, to) in ends {
            ctx.send([origin], Delivery::Redundant, Message::Pooled { slot, to, is_full: !copied });
        }
    }
}
