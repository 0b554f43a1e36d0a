//! A hub: a witness that pools its neighbours' batches, and sends the others on duty one stream in place of many.
//!
//! A pool leaves with the witness's next receipt, which goes to the same gateways, so it mostly costs no send. Each batch also
//! goes to a second hub as a *spare*. That one gets the first one's pools, and passes on only what they fail to bring.

use tidewater_messages::{MAX_BATCH_BYTES, Message, Output, PooledBatch};
use tidewater_rules::{Duty, Slot, encode};
use tidewater_time::Moment;

use super::send_to_duty;
use crate::Context;

#[derive(Default)]
pub(crate) struct Hub {
    /// Each with the time from which it is to be passed on.
    held: Vec<(Moment, PooledBatch)>,
    bytes: usize,
    /// Until then a pool waits for a receipt. After a pause, a batch leaves at once.
    waits_until: Moment,
}

impl Hub {
    pub fn add(&mut self, ctx: &Context, batch: PooledBatch, is_spare: bool) {
        if self.bytes + batch.size() <= MAX_BATCH_BYTES {
            self.bytes += batch.size();
            self.held.push((if is_spare { ctx.now + ctx.distance.hub_patience() } else { Moment::START }, batch));
        }
    }

    /// Drops the spares of what another hub has passed on. Only a hub that was given a batch knows its tag.
    pub fn hear_pool(&mut self, batches: &[PooledBatch]) {
        let is_needless = |(from, held): &mut (Moment, PooledBatch)| {
            *from > Moment::START && batches.iter().any(|batch| batch.tag == held.tag)
        };
        self.bytes -= self.held.extract_if(.., is_needless).map(|(_, batch)| batch.size()).sum::<usize>();
    }

    pub fn deadline(&self) -> Moment {
        self.held.iter().map(|(from, _)| *from).min().unwrap_or(Moment::NEVER).max(self.waits_until)
    }

    /// Sends a pool if it is time.
    pub fn poll(&mut self, ctx: &mut Context, slot: Slot, duty: &Duty) {
        let is_vote = |output: &Output| matches!(output, Output::Send { message: Message::Vote(_), .. });
        if self.held.is_empty() || !(ctx.now >= self.deadline() || ctx.outputs().iter().any(is_vote)) {
            return;
        }
        let batches = Vec::from_iter(self.held.extract_if(.., |(from, _)| *from <= ctx.now).map(|(_, batch)| batch));
        let bytes: usize = batches.iter().map(PooledBatch::size).sum();
        if bytes > 0 {
            (self.bytes, self.waits_until) = (self.bytes - bytes, ctx.now + ctx.distance.pool_period());
            let pool = |copied| Message::Pool { slot, batches, copied };
            if let Some(copy) = send_to_duty(ctx, duty, bytes, pool) {
                // It has not checked the signatures, and its loop has no time for that.
                let from = ctx.public_key();
                ctx.outputs().push(Output::Reassembled { from, message: encode(&copy) });
            }
        }
    }
}
