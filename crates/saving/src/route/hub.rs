//! A hub: a gateway off duty that pools its neighbours' batches, and sends those on duty one stream in place of many.
//!
//! It checks no signature and keeps nothing that it has sent. It confirms a batch once that has left, and refuses one by
//! silence, since the origin [then takes another way](super::pooling).

use std::collections::BTreeMap;

use tidewater_messages::{Delivery, MAX_BATCH_BYTES, Message, PooledBatch};
use tidewater_rules::{Duty, GatewayId, Slot};
use tidewater_time::{Moment, RateLimiter, Span};

use super::{HEAVY_BYTES_PER_S, MAX_POOLED_BYTES, send_to_duty};
use crate::Context;

/// A hub sends eleven times what it is given. So it takes twice what a light gateway sends, and this much of that at once.
const BURST: Span = Span::from_ms(50);

#[derive(Default)]
pub(crate) struct Hub {
    batches: Vec<PooledBatch>,
    bytes: usize,
    /// When the next pool may leave. After a pause, a batch leaves at once.
    next_at: Moment,
    origins: BTreeMap<GatewayId, RateLimiter>,
}

impl Hub {
    pub fn add(&mut self, ctx: &Context, batch: PooledBatch) {
        let (bytes, used) = (batch.size(), self.origins.entry(batch.origin).or_default());
        let has_room = bytes <= MAX_POOLED_BYTES && self.bytes + bytes <= MAX_BATCH_BYTES;
        if has_room && used.debt(ctx.now) < BURST && ctx.trip_to_neighbour(batch.origin).is_some() {
            used.charge(ctx.now, bytes as u64, 2 * HEAVY_BYTES_PER_S);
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
        send_to_duty(ctx, duty, bytes, |copied| Message::Pool { slot, batches, copied });
        for (origin, to) in ends {
            ctx.send([origin], Delivery::Redundant, Message::Pooled { slot, to });
        }
    }
}
