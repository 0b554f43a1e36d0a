//! A gateway's side of pooling: which witnesses are its hubs.
//!
//! A hub sees transactions before the leader does, so it could send a later one ahead. Witnesses can do that anyway. That is why
//! nobody else is a hub.

use std::collections::BTreeMap;

use tidewater_messages::{Delivery, Message, PooledBatch, Presence};
use tidewater_rules::{GatewayId, Slot};

use super::inline;
use crate::{Context, uplink::share_of_copies};

/// Nodes of release 0.5.0 cannot read pools, and take no part under these rules.
const POOL_RULES: u32 = 7;
/// A hub for fewer gateways saves too few messages for the leg that it adds.
const LEAST_NEIGHBOURS: usize = 7;
/// A witness whose timers are this much later than the steadiest one's, and half as late again, gets only spares.
const STUTTER_US: u32 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hubs {
    pub first: GatewayId,
    /// `None` for a witness, which is its own hub.
    pub second: Option<GatewayId>,
}

#[derive(Default)]
pub(crate) struct Pooling {
    /// The gateways that can pool, and how late their timers fire.
    candidates: BTreeMap<GatewayId, u32>,
    /// It uses no hub for the slots up to this one.
    avoided_through: Slot,
}

impl Pooling {
    /// Finds the gateways that are up and strong. A hub sends about as much as the log has, and gets twice that room.
    pub fn plan(&mut self, ctx: &Context, presences: &[(GatewayId, &Presence)]) {
        let has_room = |line| line == 0 || share_of_copies(line) > 2 * ctx.uplink.log_bytes_per_s;
        let may_pool = ctx.neighbours.len() >= LEAST_NEIGHBOURS && !ctx.uplink.is_narrow();
        let strong = presences.iter().filter(|(_, said)| may_pool && !said.declines && has_room(said.line_bytes_per_s));
        self.candidates = strong.map(|(id, said)| (*id, said.lateness_us.into())).collect();
    }

    /// Its hubs for `slot`, if a witness on the way to the leader will do.
    pub fn hubs(&self, ctx: &Context, slot: Slot) -> Option<Hubs> {
        let has_pools = ctx.schedule.rules(slot).is_ok_and(|rules| rules >= POOL_RULES);
        let (me, duty) = ctx.me.zip(ctx.duty(slot)).filter(|_| has_pools && slot > self.avoided_through)?;
        if duty.witnesses.contains(&me) {
            return (!self.candidates.is_empty()).then_some(Hubs { first: me, second: None });
        }
        let able = || duty.witnesses.iter().filter_map(|id| self.candidates.get_key_value(id));
        // Their places among the neighbours spread gateways evenly.
        let place = ctx.neighbours.range(..me).count();
        let ranked = |is_in: &dyn Fn(&GatewayId) -> bool| {
            let mut hubs = Vec::from_iter(able().filter(|(id, _)| is_in(id)));
            let most_late_us = hubs.iter().map(|(_, late_us)| **late_us * 3 / 2 + STUTTER_US).min();
            let first = place % hubs.len().max(1);
            hubs.rotate_left(first);
            hubs.sort_by_key(|(_, late_us)| Some(**late_us) > most_late_us);
            hubs.into_iter().map(|(id, _)| *id)
        };
        // A hub beside the leader is no detour either. Any other adds a leg, which only a second hub may.
        let is_near = |id: &GatewayId| ctx.neighbours.contains(id);
        let is_beside_leader = |id: &GatewayId| !is_near(id) && ctx.share_a_zone(*id, duty.leader);
        let mut on_the_way = ranked(&is_near).chain(std::iter::once_with(|| ranked(&is_beside_leader)).flatten());
        let first = on_the_way.next()?;
        let second = on_the_way.next().or_else(|| ranked(&|id| *id != first).next())?;
        Some(Hubs { first, second: Some(second) })
    }

    pub fn avoid_through(&mut self, slot: Slot) {
        self.avoided_through = self.avoided_through.max(slot);
    }
}

impl Hubs {
    pub fn hand(self, ctx: &mut Context, slot: Slot, mut batch: PooledBatch) {
        let Some(secret) = ctx.leader(slot).and_then(|leader| ctx.secret_with(leader)) else {
            return inline(ctx, slot, batch);
        };
        batch.tag = batch.tag_under(&secret, slot);
        ctx.send([self.first], Delivery::Urgent, Message::ToHub { slot, batch: batch.clone(), spare_for: None });
        ctx.send(self.second, Delivery::LatestOnly, Message::ToHub { slot, batch, spare_for: Some(self.first) });
    }
}
