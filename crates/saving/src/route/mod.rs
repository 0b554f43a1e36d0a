//! The way of a gateway's batches to the leader and the witnesses.

pub mod coded;
pub mod hub;
pub mod inlining;
pub mod pooling;
pub mod tuning;

use tidewater_messages::{Delivery, Message, PooledBatch};
use tidewater_rules::{Duty, Slot};

use self::{inlining::Inlining, pooling::Pooling, tuning::TUNING};
use crate::{Context, Peers, distance::FEW_GATEWAYS};

/// Nodes of earlier releases cannot read pools, and take no part under these rules.
const POOL_RULES: u32 = 7;
/// From this rate on, a gateway's batches fill several datagrams each. Pooling would gain little, and fill the hub's line.
const HEAVY_BYTES_PER_S: u64 = 1_000_000;
/// The same for one batch.
const MAX_POOLED_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(crate) struct Route {
    pub inlining: Inlining,
    pub pooling: Pooling,
    has_hubs: bool,
    is_light: bool,
}

impl Route {
    pub fn plan(&mut self, ctx: &mut Context, peers: &dyn Peers, slot: Slot) {
        self.inlining.plan(ctx, peers, slot);
        self.has_hubs = TUNING.has_hubs() && peers.audience().len() > FEW_GATEWAYS && !ctx.distance.is_short();
        self.is_light = u64::from(self.inlining.bytes_per_s(ctx.now)) < TUNING.heavy;
        if self.has_hubs {
            ctx.prepare_secrets(peers.audience());
            self.pooling.plan(ctx, peers, ctx.duty(slot).map_or(0, |duty| duty.witnesses.len()));
        }
    }

    /// Sends a new batch that the witnesses will need.
    pub fn send(&mut self, ctx: &mut Context, slot: Slot, batch: PooledBatch) {
        let has_hubs = self.has_hubs && ctx.schedule.rules(slot).is_ok_and(|rules| rules >= POOL_RULES);
        let is_pooled = has_hubs && self.is_light && batch.size() <= MAX_POOLED_BYTES;
        if let Some(hub) = is_pooled.then(|| self.pooling.hub(ctx, slot)).flatten() {
            return self.pooling.hand(ctx, hub, slot, batch);
        }
        let bytes = batch.entries.bytes().len();
        let is_inlined = TUNING.inlines_all() || (!has_hubs && self.inlining.is_inlined(ctx.now, slot, bytes));
        send_directly(ctx, slot, batch, !is_inlined);
    }
}

/// Sends a batch to the leader, and to the witnesses if that is wanted and its line affords it.
pub(crate) fn send_directly(ctx: &mut Context, slot: Slot, batch: PooledBatch, wants_copies: bool) {
    let Some(duty) = ctx.duty(slot) else { return };
    let bytes = batch.entries.bytes().len() * duty.witnesses.len();
    let copied = wants_copies && ctx.uplink.affords_batch_copies(ctx.now, bytes);
    let message = batch.into_forward(slot, copied);
    ctx.send([duty.leader], Delivery::Urgent, message.clone());
    if copied {
        send_copies(ctx, &duty, message);
    }
}

fn send_copies(ctx: &mut Context, duty: &Duty, message: Message) {
    // A witness needs every gateway's copy. Under loss in runs, some light one would always be missing.
    let delivery = if ctx.loss.is_heavy_in_runs() { Delivery::Urgent } else { Delivery::Redundant };
    ctx.send(duty.witnesses, delivery, message);
}
