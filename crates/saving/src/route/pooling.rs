//! A gateway's side of pooling: which neighbour is its hub, and what it does when that is late.
//!
//! Neighbours rank each other by a hash of the slot, so they mostly choose the same hub with no agreement. A hub that owes
//! a confirmation is passed over until that comes, and the batch goes to the leader alone.

use std::collections::VecDeque;

use tidewater_messages::{Delivery, Message, PooledBatch, Presence};
use tidewater_rules::{Duty, GatewayId, Hash, Slot};
use tidewater_time::{Moment, Span};

use super::{HEAVY_BYTES_PER_S, hub::capacity, inline, line_of};
use crate::{Context, Peers, distance::FEW_GATEWAYS};

/// Nodes of release 0.5.0 cannot read pools, and take no part under these rules.
const POOL_RULES: u32 = 7;
/// A hub for fewer gateways saves too few messages for the leg that it adds.
const LEAST_NEIGHBOURS: usize = 8;
const LEAST_FOR_EACH_HUB: usize = 6;
/// From this rate on, the average gateway's batch fills a datagram by itself. Hubs then save little, and are few machines with much
/// to send. At three times the peak they collapsed where copies held: see journal/hubs.md.
const SHORT_BYTES_PER_S: u64 = 190_000;
/// A gateway whose timers are this much later than its median neighbour's, and a quarter, makes a poor hub.
const STUTTER: Span = Span::from_micros(500);

/// A hub that never confirms a batch may only have missed it, and is tried again after this long.
const RETRY_AFTER: Span = Span::from_ms(500);

/// A batch that its hub has not confirmed.
struct Handed {
    hub: GatewayId,
    slot: Slot,
    to: u64,
    due_at: Moment,
    /// `None` once it has gone to the leader.
    batch: Option<PooledBatch>,
}

#[derive(Default)]
pub(crate) struct Pooling {
    /// The neighbours that would make good hubs, which may include this gateway.
    candidates: Vec<GatewayId>,
    /// How many hubs the neighbours' load needs, and which of those this gateway uses.
    hubs: usize,
    turn: usize,
    /// The candidates that are off duty in a slot: its hubs, and then their stand-ins.
    ranking: Option<(Slot, Vec<GatewayId>)>,
    handed: VecDeque<Handed>,
    /// It uses no hub for the slots up to this one.
    avoided_through: Slot,
}

fn has_pools(ctx: &Context, slot: Slot) -> bool {
    crate::trial("none", 0) == 0 && ctx.schedule.rules(slot).is_ok_and(|rules| rules >= POOL_RULES)
}

fn median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}

impl Pooling {
    /// Finds the neighbours that are up, light and steady, and whose lines are no thinner than is usual.
    pub fn plan(&mut self, ctx: &mut Context, peers: &dyn Peers, slot: Slot, duty: &Duty) {
        let is_large = peers.audience().len() > FEW_GATEWAYS;
        let mut near = Vec::from_iter(is_large.then(|| peers.presences(ctx.now)).into_iter().flatten());
        near.retain(|(id, _)| ctx.trip_to_neighbour(*id).is_some());
        let rate = |said: &Presence| u64::from(said.forwarded_bytes_per_s);
        let (line, neighbours) = (line_of(ctx, peers, None), near.len());
        // A hub is planned for half of what it takes, since the rates show a surge late.
        let load: u64 = near.iter().map(|(_, said)| 2 * rate(said)).sum();
        let hubs = load.div_ceil(capacity(Some(line), duty)).max(1) as usize;
        let most_late_us = median(near.iter().map(|(_, said)| said.lateness_us.into())) * 5 / 4 + STUTTER.micros();
        near.retain(|(_, said)| {
            let is_thin = (1..line / 2).contains(&said.line_bytes_per_s);
            !(is_thin || said.declines || u64::from(said.lateness_us) > most_late_us)
        });
        let are_batches_short = ctx.uplink.log_bytes_per_s < SHORT_BYTES_PER_S * peers.audience().len() as u64;
        let is_worthwhile = are_batches_short && neighbours >= LEAST_NEIGHBOURS.max(LEAST_FOR_EACH_HUB * hubs);
        near.retain(|(_, said)| is_worthwhile && rate(said) < HEAVY_BYTES_PER_S);
        let candidates = Vec::from_iter(near.into_iter().map(|(id, _)| id));
        ctx.distance.has_hubs = !candidates.is_empty() && slot > self.avoided_through && has_pools(ctx, slot);
        if is_large && !ctx.neighbours.is_empty() {
            ctx.prepare_secrets(peers.audience());
        }
        if (&candidates, hubs) != (&self.candidates, self.hubs) {
            (self.candidates, self.hubs, self.ranking) = (candidates, hubs, None);
        }
    }

    /// The hub for its next batch, if any will do. A gateway that `is_heavy` takes all in turn.
    pub fn hub(&mut self, ctx: &Context, slot: Slot, is_heavy: bool) -> Option<GatewayId> {
        let (me, duty) = ctx.me.zip(ctx.duty(slot)).filter(|_| slot > self.avoided_through && has_pools(ctx, slot))?;
        self.ranking.take_if(|(of, _)| *of != slot);
        let (_, ranking) = self.ranking.get_or_insert_with(|| {
            let mut off_duty = Vec::from_iter(self.candidates.iter().copied().filter(|id| !duty.involves(*id)));
            off_duty.sort_by_cached_key(|id| Hash::tagged("hub", &(slot, id)));
            // Their places among the neighbours spread gateways evenly.
            self.turn = ctx.neighbours.range(..me).count();
            (slot, off_duty)
        });
        self.turn += usize::from(is_heavy);
        let hubs = self.hubs.min(ranking.len());
        let first = self.turn.checked_rem(hubs)?;
        // Its stand-in is idle if there are enough candidates, and else another hub.
        let second = if first + hubs < ranking.len() { first + hubs } else { (first + 1) % hubs };
        let is_late = |hub: &GatewayId| self.handed.iter().any(|handed| handed.hub == *hub && handed.batch.is_none());
        [ranking[first], ranking[second]].into_iter().find(|hub| !is_late(hub))
    }

    pub fn hand(&mut self, ctx: &mut Context, hub: GatewayId, slot: Slot, mut batch: PooledBatch) {
        let Some(secret) = ctx.leader(slot).and_then(|leader| ctx.secret_with(leader)) else {
            return inline(ctx, slot, batch);
        };
        batch.tag = batch.tag_under(&secret, slot);
        let due_at = ctx.now + ctx.trip_to_neighbour(hub).unwrap_or_default() + ctx.distance.hub_patience();
        self.handed.push_back(Handed { hub, slot, to: batch.to, due_at, batch: Some(batch.clone()) });
        ctx.send([hub], Delivery::Urgent, Message::ToHub { slot, batch });
    }

    /// `hub` says that the batch which ends at `to` has left. A hub that `is_full` shows a surge sooner than any rate does.
    pub fn confirmed(&mut self, hub: GatewayId, slot: Slot, to: u64, is_full: bool) {
        if is_full && self.handed.iter().any(|handed| (handed.hub, handed.slot) == (hub, slot)) {
            self.avoid_through(slot);
        }
        self.handed.retain(|handed| (handed.hub, handed.slot, handed.to) != (hub, slot, to));
    }

    pub fn avoid_through(&mut self, slot: Slot) {
        self.avoided_through = self.avoided_through.max(slot);
    }

    /// Sends what is overdue to the leader, and forgets the slots that it no longer forwards to.
    pub fn poll(&mut self, ctx: &mut Context, is_open: impl Fn(Slot) -> bool) {
        self.handed.retain_mut(|handed| {
            if let Some(batch) = handed.batch.take_if(|_| ctx.now >= handed.due_at && is_open(handed.slot)) {
                inline(ctx, handed.slot, batch);
            }
            is_open(handed.slot) && ctx.since(handed.due_at) < RETRY_AFTER
        });
    }

    pub fn deadline(&self) -> Moment {
        let waiting = self.handed.iter().filter(|handed| handed.batch.is_some());
        waiting.map(|handed| handed.due_at).min().unwrap_or(Moment::NEVER)
    }
}
