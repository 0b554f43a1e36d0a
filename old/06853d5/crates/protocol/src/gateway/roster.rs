//! What a gateway knows of the others from their presence messages.

use std::collections::BTreeMap;

use tidewater_rules::{Epoch, GatewayId, RECEIPTS, Slot};

use crate::{
    Presence,
    context::{Context, MS},
};

pub(super) const PRESENCE_EVERY: u64 = 200 * MS;
/// A gateway counts as down after two presence messages in a row are missed.
pub(super) const ALIVE_FOR: u64 = 500 * MS;

struct Peer {
    presence: Presence,
    heard_at: u64,
    /// Its wall clock less this node's monotonic one, in milliseconds.
    clock_offset: i64,
    highest_wish: Slot,
}

#[derive(Default)]
pub(super) struct Roster {
    /// The members of every epoch that is not over, in order.
    pub audience: Vec<GatewayId>,
    peers: BTreeMap<GatewayId, Peer>,
    clock_offset: Option<i64>,
}

impl Roster {
    pub fn follow_schedule(&mut self, ctx: &Context, final_slot: Slot) {
        let epochs = ctx.schedule.epochs().filter(|epoch| epoch.end_slot > final_slot);
        self.audience = epochs.flat_map(|epoch| &epoch.members).map(|member| member.id).collect();
        self.audience.sort_unstable();
        self.audience.dedup();
        self.peers.retain(|id, _| self.audience.binary_search(id).is_ok());
    }

    /// Notes a presence, and says whether it bears on the next handoff.
    pub fn hear(&mut self, ctx: &Context, from: GatewayId, presence: Presence) -> bool {
        let old = self.peers.get(&from);
        // A lower serial is an overtaken message, unless the peer has been away and starts to count anew.
        let overtaken =
            old.is_some_and(|old| presence.serial <= old.presence.serial && ctx.since(old.heard_at) < ALIVE_FOR);
        if overtaken || self.audience.binary_search(&from).is_err() {
            return false;
        }
        let news = old.is_none_or(|old| old.presence.stance() != presence.stance());
        let highest_wish = old.map_or(0, |old| old.highest_wish).max(presence.wish);
        let clock_offset = (presence.unix_ms as i64).saturating_sub((ctx.now / MS) as i64);
        self.peers.insert(from, Peer { presence, heard_at: ctx.now, clock_offset, highest_wish });
        news
    }

    pub fn highest_wish(&self, gateway: GatewayId) -> Slot {
        self.peers.get(&gateway).map_or(0, |peer| peer.highest_wish)
    }

    pub fn heard_since(&self, since: u64) -> impl Iterator<Item = (GatewayId, &Presence)> {
        self.peers.iter().filter(move |(_, peer)| peer.heard_at >= since).map(|(id, peer)| (*id, &peer.presence))
    }

    pub fn alive(&self, now: u64) -> impl Iterator<Item = (GatewayId, &Presence)> {
        self.heard_since(now.saturating_sub(ALIVE_FOR))
    }

    /// The live members' values of a field, highest first.
    pub fn ranked(&self, ctx: &Context, epoch: &Epoch, field: fn(&Presence) -> Slot) -> Vec<Slot> {
        let members = self.alive(ctx.now).filter(|(id, _)| epoch.member(*id).is_some());
        let mut values: Vec<Slot> = members.map(|(_, presence)| field(presence)).collect();
        values.sort_unstable_by(|a, b| b.cmp(a));
        values
    }

    pub fn is_fit(&self, gateway: GatewayId, slot: Slot, since: u64) -> bool {
        self.peers.get(&gateway).is_some_and(|peer| peer.heard_at >= since && peer.presence.fit_from <= slot)
    }

    /// Whether the slot's leader and five of its witnesses are fit for it, and have been heard from since `since`.
    pub fn can_run(&self, ctx: &Context, slot: Slot, since: u64) -> bool {
        let fit = |id: &GatewayId| self.is_fit(*id, slot, since);
        ctx.duty(slot)
            .is_some_and(|duty| fit(&duty.leader) && duty.witnesses.into_iter().filter(fit).count() >= RECEIPTS)
    }

    /// Sets the clock to the median of the live gateways' clocks, so that a few wrong ones move nothing.
    pub fn set_clock(&mut self, ctx: &Context) {
        let alive = self.peers.values().filter(|peer| ctx.since(peer.heard_at) <= ALIVE_FOR);
        let mut offsets: Vec<i64> = alive.map(|peer| peer.clock_offset).collect();
        if offsets.len() >= RECEIPTS {
            let middle = offsets.len() / 2;
            self.clock_offset = Some(*offsets.select_nth_unstable(middle).1);
        }
    }

    pub fn clock_ms(&self, ctx: &Context) -> u64 {
        self.clock_offset.map_or(ctx.unix_ms, |offset| (ctx.now / MS).saturating_add_signed(offset))
    }
}
