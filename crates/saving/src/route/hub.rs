//! A hub: a witness that pools its neighbours' batches, and sends the others on duty one stream in place of many.
//!
//! A pool leaves with the witness's next receipt, which goes to the same gateways, so it mostly costs no send. Each batch also
//! goes to a second hub as a *spare*. That one gets the first one's pools, and passes on only what they fail to bring.

use tidewater_messages::{MAX_BATCH_BYTES, Message, Output, PooledBatch};
use tidewater_rules::{Duty, GatewayId, Slot, encode};
use tidewater_time::{Moment, Span};

use super::send_to_duty;
use crate::Context;

/// A first hub whose receipts keep coming gets this many times the usual patience.
const MOST_PATIENCES: u64 = 4;

struct Held {
    batch: PooledBatch,
    /// From when it is to be passed on.
    due_at: Moment,
    /// For a spare: the first hub, and until when that can put it off.
    spare: Option<(GatewayId, Moment)>,
}

#[derive(Default)]
pub(crate) struct Hub {
    held: Vec<Held>,
    bytes: usize,
    /// Until then a pool waits for a receipt. After a pause, a batch leaves at once.
    waits_until: Moment,
}

impl Hub {
    pub fn add(&mut self, ctx: &Context, batch: PooledBatch, spare_for: Option<GatewayId>) {
        if self.bytes + batch.size() <= MAX_BATCH_BYTES {
            self.bytes += batch.size();
            let patience = spare_for.map_or(Span::ZERO, |_| ctx.distance.hub_patience());
            let spare = spare_for.map(|first| (first, ctx.now + MOST_PATIENCES * patience));
            self.held.push(Held { batch, due_at: ctx.now + patience, spare });
        }
    }

    /// A receipt shows that its signer runs. Its pool may still wait here for the check of its signatures, and to pass the same
    /// batches on would add to that queue everywhere.
    pub fn hear_receipt(&mut self, ctx: &Context, signer: GatewayId) {
        for held in &mut self.held {
            if let Some((_, latest)) = held.spare.filter(|(first, _)| *first == signer) {
                held.due_at = latest.min(ctx.now + ctx.distance.hub_patience());
            }
        }
    }

    /// Drops the spares of what another hub has passed on. Only a hub that was given a batch knows its tag.
    pub fn hear_pool(&mut self, batches: &[PooledBatch]) {
        let is_needless =
            |held: &mut Held| held.spare.is_some() && batches.iter().any(|batch| batch.tag == held.batch.tag);
        self.bytes -= self.held.extract_if(.., is_needless).map(|held| held.batch.size()).sum::<usize>();
    }

    pub fn deadline(&self) -> Moment {
        self.held.iter().map(|held| held.due_at).min().unwrap_or(Moment::NEVER).max(self.waits_until)
    }

    /// Sends a pool if it is time.
    pub fn poll(&mut self, ctx: &mut Context, slot: Slot, duty: &Duty) {
        let is_vote = |output: &Output| matches!(output, Output::Send { message: Message::Vote(_), .. });
        if self.held.is_empty() || !(ctx.now >= self.deadline() || ctx.outputs().iter().any(is_vote)) {
            return;
        }
        let batches = Vec::from_iter(self.held.extract_if(.., |held| held.due_at <= ctx.now).map(|held| held.batch));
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
