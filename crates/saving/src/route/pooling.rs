//! A gateway's side of pooling: which neighbour is its hub, and what it does when that is late.
//!
//! Neighbours rank each other by a hash of the slot, so they mostly choose the same hub with no agreement. A hub that owes
//! a confirmation is passed over until that comes, and the batch goes directly.

use std::collections::VecDeque;

use tidewater_messages::{Delivery, Message, PooledBatch};
use tidewater_rules::{GatewayId, Hash, Slot};
use tidewater_time::{Moment, Span};

use super::{send_directly, tuning::TUNING};
use crate::{Context, Peers};

/// A batch that has met so many late hubs in a row goes directly. Their lateness is then likely the gateway's own.
const HUBS_TRIED: usize = 2;
/// A gateway whose timers are this much later than twice the usual makes a poor hub.
const STUTTER: Span = Span::from_micros(500);

/// A batch that its hub has not confirmed.
struct Handed {
    hub: GatewayId,
    slot: Slot,
    to: u64,
    due_at: Moment,
    /// `None` once it has gone directly.
    batch: Option<PooledBatch>,
}

#[derive(Default)]
pub(crate) struct Pooling {
    /// The neighbours that would make good hubs, which may include this gateway.
    candidates: Vec<GatewayId>,
    /// Those that are off duty in a slot, best first.
    ranking: Option<(Slot, Vec<GatewayId>)>,
    handed: VecDeque<Handed>,
    /// It uses no hub for the slots up to this one.
    avoided_through: Slot,
}

impl Pooling {
    /// Chooses among its neighbours those that are up, light and steady, and whose lines can copy all light neighbours' batches.
    pub fn plan(&mut self, ctx: &Context, peers: &dyn Peers, witnesses: usize) {
        let mut near = peers.presences(ctx.now);
        near.retain(|(id, said)| ctx.is_near(*id) && u64::from(said.forwarded_bytes_per_s) < TUNING.heavy);
        let copies: u64 = near.iter().map(|(_, said)| u64::from(said.forwarded_bytes_per_s) * witnesses as u64).sum();
        near.sort_unstable_by_key(|(id, said)| (said.lateness_us, *id));
        let usual_us = near.get(near.len() / 2).map_or(0, |(_, said)| u64::from(said.lateness_us));
        near.retain(|(_, said)| {
            let has_room = said.line_bytes_per_s == 0 || copies < crate::uplink::share_of_copies(said.line_bytes_per_s);
            has_room && !said.declines && u64::from(said.lateness_us) <= 2 * usual_us + STUTTER.micros()
        });
        let mut candidates = Vec::from_iter(near.into_iter().map(|(id, _)| id));
        candidates.sort_unstable();
        if candidates != self.candidates {
            (self.candidates, self.ranking) = (candidates, None);
        }
    }

    /// The hub for its next batch, if any will do.
    pub fn hub(&mut self, ctx: &Context, slot: Slot) -> Option<GatewayId> {
        let duty = ctx.duty(slot).filter(|_| slot > self.avoided_through)?;
        self.ranking.take_if(|(of, _)| *of != slot);
        let (_, ranking) = self.ranking.get_or_insert_with(|| {
            let mut off_duty = Vec::from_iter(self.candidates.iter().copied().filter(|id| !duty.involves(*id)));
            off_duty.sort_by_cached_key(|id| Hash::tagged("hub", &(slot, id)));
            (slot, off_duty)
        });
        let is_late = |hub: &GatewayId| self.handed.iter().any(|handed| handed.hub == *hub && handed.batch.is_none());
        ranking.iter().copied().take(HUBS_TRIED).find(|hub| !is_late(hub))
    }

    pub fn hand(&mut self, ctx: &mut Context, hub: GatewayId, slot: Slot, mut batch: PooledBatch) {
        let Some(secret) = ctx.leader(slot).and_then(|leader| ctx.secret_with(leader)) else {
            return send_directly(ctx, slot, batch, true);
        };
        batch.tag = batch.tag_under(&secret, slot);
        let due_at = ctx.now + ctx.distance.hub_patience();
        self.handed.push_back(Handed { hub, slot, to: batch.to, due_at, batch: Some(batch.clone()) });
        ctx.send([hub], Delivery::Urgent, Message::ToHub { slot, batch });
    }

    /// `hub` says that the batch which ends at `to` has left.
    pub fn confirmed(&mut self, hub: GatewayId, slot: Slot, to: u64) {
        self.handed.retain(|handed| (handed.hub, handed.slot, handed.to) != (hub, slot, to));
    }

    pub fn avoid_through(&mut self, slot: Slot) {
        self.avoided_through = self.avoided_through.max(slot);
    }

    /// Sends what is overdue directly, and forgets the slots that it no longer forwards to.
    pub fn poll(&mut self, ctx: &mut Context, is_open: impl Fn(Slot) -> bool, wants_copies: bool) {
        self.handed.retain(|handed| is_open(handed.slot));
        for handed in &mut self.handed {
            if let Some(batch) = handed.batch.take_if(|_| ctx.now >= handed.due_at) {
                send_directly(ctx, handed.slot, batch, wants_copies);
            }
        }
    }

    pub fn deadline(&self) -> Moment {
        self.handed.iter().find(|handed| handed.batch.is_some()).map_or(Moment::NEVER, |handed| handed.due_at)
    }
}
