//! A hub: a witness that pools its neighbours' batches, and sends the others on duty one stream in place of many.
//!
//! A pool leaves with the witness's next receipt, which goes to the same gateways, so it mostly costs no send. Each batch also
//! goes to a second hub as a *spare*, which passes it on too. Under strain it passes on only what the first one's pools fail to bring.

use std::collections::BTreeMap;

use tidewater_messages::{Message, Output, PooledBatch};
use tidewater_rules::{Duty, GatewayId, Slot, encode};
use tidewater_time::{Moment, RateLimiter, Span};

use super::{MAX_POOLED_BYTES, POOLED_BYTES_PER_S, send_to_duty};
use crate::Context;

/// A first hub whose receipts keep coming gets this many times the usual patience.
const MOST_PATIENCES: u64 = 4;
/// A backlog leaves in pools of this size. The line would not afford the copies of a larger one, and the leader would inline it.
const FULL_POOL_BYTES: usize = 64 << 10;
/// A gateway may be this far ahead of its rate. An honest one is, when a hub that has stood still reads its batches together.
const MAX_DEBT: Span = Span::from_ms(400);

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
    /// What each other gateway has handed over. A hub sends that ten times, so none may hand over more than an honest one would.
    shares: BTreeMap<GatewayId, RateLimiter>,
    /// Until then a pool waits for a receipt. After a pause, a batch leaves at once.
    waits_until: Moment,
}

impl Hub {
    pub fn add(&mut self, ctx: &Context, batch: PooledBatch, spare_for: Option<GatewayId>) {
        // The hub's own batches are bounded by its send window.
        if Some(batch.origin) != ctx.me {
            let (share, bytes) = (self.shares.entry(batch.origin).or_default(), batch.size());
            if bytes > MAX_POOLED_BYTES || share.debt(ctx.now) > MAX_DEBT {
                return;
            }
            share.charge(ctx.now, bytes as u64, POOLED_BYTES_PER_S);
        }
        let patience = spare_for.map_or(Span::ZERO, |_| ctx.distance.hub_patience());
        let spare = spare_for.map(|first| (first, ctx.now + MOST_PATIENCES * patience));
        self.held.push(Held { batch, due_at: ctx.now + patience, spare });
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
        self.held.retain(|held| held.spare.is_none() || batches.iter().all(|batch| batch.tag != held.batch.tag));
    }

    pub fn deadline(&self) -> Moment {
        self.held.iter().map(|held| held.due_at).min().unwrap_or(Moment::NEVER).max(self.waits_until)
    }

    /// Sends what is due, if it is time for a pool.
    pub fn poll(&mut self, ctx: &mut Context, slot: Slot, duty: &Duty) {
        let is_vote = |output: &Output| matches!(output, Output::Send { message: Message::Vote(_), .. });
        if self.held.is_empty() || !(ctx.now >= self.deadline() || ctx.outputs().iter().any(is_vote)) {
            return;
        }
        let now = ctx.now;
        let mut due = self.held.extract_if(.., |held| held.due_at <= now).map(|held| held.batch).peekable();
        while due.peek().is_some() {
            let (mut batches, mut bytes) = (Vec::new(), 0);
            while let Some(batch) = due.next_if(|batch| bytes == 0 || bytes + batch.size() <= FULL_POOL_BYTES) {
                bytes += batch.size();
                batches.push(batch);
            }
            self.waits_until = now + ctx.distance.pool_period();
            if let Some(copy) = send_to_duty(ctx, duty, bytes, |copied| Message::Pool { slot, batches, copied }) {
                // It has not checked the signatures, and its loop has no time for that.
                let from = ctx.public_key();
                ctx.outputs().push(Output::Reassembled { from, message: encode(&copy) });
            }
        }
    }
}
