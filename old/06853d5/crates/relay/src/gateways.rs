//! Who the gateways are, and how the leader gets a bundle to them.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::Delivery;
use tidewater_rules::{GatewayId, PublicKey, Schedule, Slot};

use crate::{
    MS,
    bundle::{Bundle, STRIPES},
    io::Io,
    wire::{MAX_GROUP, Message},
};

/// A gateway with followers reminds all the others in this time for each of them, so eight messages a second.
const REMIND_EACH: u64 = 125 * MS;

#[derive(Default)]
pub(crate) struct Gateways {
    /// The gateways of the running slot and the next, without this node.
    others: BTreeMap<GatewayId, PublicKey>,
    keys: BTreeSet<PublicKey>,
    /// This node's id, while it is one of them.
    pub id: Option<GatewayId>,
    /// `others`, and those of the newest epoch for a follower that is far behind.
    entries: Vec<PublicKey>,
    /// Until the first word of it, all count as alive.
    alive: Option<BTreeSet<GatewayId>>,
    /// Until when each gateway is known to have followers.
    feeding: BTreeMap<PublicKey, u64>,
    remind_at: u64,
    turn: usize,
}

impl Gateways {
    pub fn update(&mut self, me: &PublicKey, schedule: &Schedule, slot: Slot) {
        let newest = schedule.epochs().next_back();
        let epochs = [slot, slot.saturating_add(1)].map(|slot| schedule.epoch(slot).ok().or(newest));
        self.others = epochs.iter().flatten().flat_map(|epoch| &epoch.members).map(|m| (m.id, m.key)).collect();
        self.id = self.others.iter().rfind(|(_, key)| *key == me).map(|(id, _)| *id);
        self.others.retain(|_, key| key != me);
        self.keys = self.others.values().copied().collect();
        let coming = newest.iter().flat_map(|epoch| &epoch.members).map(|member| member.key);
        self.entries = coming.filter(|key| key != me && !self.keys.contains(key)).chain(self.keys.clone()).collect();
        self.feeding.retain(|key, _| self.keys.contains(key));
    }

    /// Whether this node is a gateway now.
    pub fn seated(&self) -> bool {
        self.id.is_some()
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.keys.contains(key)
    }

    pub fn key(&self, id: GatewayId) -> Option<PublicKey> {
        self.others.get(&id).copied()
    }

    pub fn entries(&self) -> &[PublicKey] {
        &self.entries
    }

    pub fn set_alive(&mut self, ids: &[GatewayId]) {
        let alive: BTreeSet<_> = ids.iter().copied().collect();
        // One that has come back may have forgotten who has followers.
        if self.alive.as_ref().is_some_and(|before| !alive.is_subset(before)) {
            self.remind_at = 0;
        }
        self.alive = Some(alive);
    }

    pub fn alive(&self) -> impl Iterator<Item = (GatewayId, PublicKey)> {
        let all = self.others.iter().map(|(id, key)| (*id, *key));
        all.filter(|(id, _)| self.alive.as_ref().is_none_or(|alive| alive.contains(id)))
    }

    fn remind_period(&self) -> u64 {
        REMIND_EACH * self.others.len() as u64
    }

    /// Tells the others, now and then, that this gateway has followers.
    pub fn remind(&mut self, io: &mut Io) {
        if self.seated() && io.now >= self.remind_at {
            self.remind_at = io.now + self.remind_period();
            io.send(self.alive().map(|(_, key)| key).collect(), Delivery::Bulk, Message::Feeding.encode(&[]));
        }
    }

    pub fn is_feeding(&mut self, now: u64, key: PublicKey) {
        if self.contains(&key) {
            self.feeding.insert(key, now + 3 * self.remind_period());
        }
    }

    /// The live gateways that lack a bundle, or need its shards for their followers.
    pub fn targets(&self, now: u64, holders: &[GatewayId]) -> Vec<(GatewayId, PublicKey)> {
        let feeds = |key: &PublicKey| self.feeding.get(key).is_some_and(|until| *until > now);
        self.alive().filter(|(id, key)| !holders.contains(id) || feeds(key)).collect()
    }

    /// Sends a whole bundle straight to each target, as urgent since it has no second path. Otherwise the targets form
    /// groups, and in each group five members at a time get one shard each and pass it to the rest.
    pub fn send(&mut self, io: &mut Io, bundle: &mut Bundle, targets: &[(GatewayId, PublicKey)]) {
        let shards: Vec<_> = (0..STRIPES).filter_map(|index| bundle.message(index)).collect();
        if let [whole] = &shards[..] {
            return io.send(targets.iter().map(|(_, key)| *key).collect(), Delivery::Urgent, whole.clone());
        }
        let groups = targets.len().div_ceil(MAX_GROUP);
        for (index, shard) in shards.iter().enumerate() {
            for group in 0..groups {
                let mut members: Vec<_> = targets.iter().skip(group).step_by(groups).collect();
                let (_, relay) = members.remove((self.turn + index) % members.len());
                let to = members.iter().map(|(id, _)| *id).collect();
                io.send(vec![*relay], Delivery::Bulk, Message::Spread { to }.encode(shard));
            }
        }
        self.turn += 1;
    }
}
