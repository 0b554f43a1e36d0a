//! Who the gateways are, which of them need a bundle, and which stripes they feed.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::Delivery;
use tidewater_rules::{GatewayId, PublicKey, Schedule, Slot};

use crate::{
    MS,
    bundle::{DATA_STRIPES, STRIPES, Stripe},
    io::Io,
    wire::Message,
    zones::Zones,
};

/// A gateway with followers reminds all the others in this time for each of them, so eight messages a second.
const REMIND_EACH: u64 = 125 * MS;
/// With this many gateways for every stripe, each feeds followers in only one.
const FEEDERS: usize = 4;
/// They then share this many followers in each stripe.
const ROOTS: usize = 12;
/// One of fewer gateways feeds a second follower in a stripe only while all its followers' shards come to less than this.
const FEED_BYTES_PER_S: usize = 4_000_000;

/// The stripe that a gateway feeds, if it is one of many.
pub(crate) fn stripe_of(id: GatewayId) -> Stripe {
    (id % GatewayId::from(STRIPES)) as Stripe
}

#[derive(Default)]
pub(crate) struct Gateways {
    /// The gateways of the running slot and the next, without this node.
    others: BTreeMap<GatewayId, PublicKey>,
    keys: BTreeSet<PublicKey>,
    /// This node's id, while it is one of them.
    pub id: Option<GatewayId>,
    /// `others`, and those of the newest epoch for a follower that is far behind.
    entries: Vec<PublicKey>,
    /// Those of `entries` that feed followers in each stripe.
    feeders: [Vec<PublicKey>; STRIPES as usize],
    pub zones: Zones,
    /// There are enough to share the stripes out, and to spare the leader and the witnesses.
    pub many: bool,
    /// Until the first word of it, all count as alive.
    alive: Option<BTreeSet<GatewayId>>,
    /// Those that stutter or have a thin line.
    pub weak: Vec<GatewayId>,
    /// Until when each gateway is known to have followers.
    feeding: BTreeMap<PublicKey, u64>,
    remind_at: u64,
    /// How many shards this node has given out as leader. Spreaders take turns by it.
    pub turn: usize,
    /// From then on it may send another bundle whole to many.
    pub whole_at: u64,
    /// Until then it holds no spare shard back.
    pub wary_until: u64,
    /// The rate of its line, if it knows of a limit. It takes the others' to be alike.
    pub line_bytes_per_s: Option<u64>,
}

impl Gateways {
    pub fn update(&mut self, me: &PublicKey, schedule: &Schedule, slot: Slot) {
        let newest = schedule.epochs().next_back();
        let epochs = [slot, slot.saturating_add(1)].map(|slot| schedule.epoch(slot).ok().or(newest));
        self.others = epochs.iter().flatten().flat_map(|epoch| &epoch.members).map(|m| (m.id, m.key)).collect();
        self.id = self.others.iter().rfind(|(_, key)| *key == me).map(|(id, _)| *id);
        let feeders = |stripe| self.others.keys().filter(|id| stripe_of(**id) == stripe).count();
        self.many = (0..STRIPES).all(|stripe| feeders(stripe) >= FEEDERS);
        self.others.retain(|_, key| key != me);
        self.keys = self.others.values().copied().collect();
        let coming = newest.iter().flat_map(|epoch| &epoch.members).map(|member| (member.key, member.id));
        let all = coming.filter(|(key, _)| key != me).chain(self.others.iter().map(|(id, key)| (*key, *id)));
        let all: BTreeMap<_, _> = all.collect();
        self.entries = all.keys().copied().collect();
        self.feeders = std::array::from_fn(|stripe| {
            all.iter().filter(|(_, id)| self.feeds(**id, stripe as Stripe)).map(|(key, _)| *key).collect()
        });
        let zone = |(key, id): (&PublicKey, &GatewayId)| Some((*key, schedule.member(*id)?.whole_zone().into()));
        self.zones.set_gateways(all.iter().filter_map(zone).collect());
        self.feeding.retain(|key, _| self.keys.contains(key));
    }

    /// Whether this node is a gateway now.
    pub fn seated(&self) -> bool {
        self.id.is_some()
    }

    fn feeds(&self, id: GatewayId, stripe: Stripe) -> bool {
        !self.many || stripe_of(id) == stripe
    }

    pub fn feeders(&self) -> &[Vec<PublicKey>] {
        &self.feeders
    }

    /// How many followers this gateway feeds in a stripe, at `most`, while the stream has `bytes_per_s`.
    pub fn fanout(&self, stripe: Stripe, most: usize, bytes_per_s: usize) -> usize {
        let fanout = match self.many {
            true => ROOTS.div_ceil(self.feeders[usize::from(stripe)].len() + 1),
            false => FEED_BYTES_PER_S / (bytes_per_s / DATA_STRIPES * usize::from(STRIPES)).max(1),
        };
        if self.id.is_some_and(|id| self.feeds(id, stripe)) { fanout.max(1).min(most) } else { 0 }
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

    pub fn has_followers(&self, now: u64, key: &PublicKey) -> bool {
        self.feeding.get(key).is_some_and(|until| *until > now)
    }

    /// The live gateways that lack a bundle, or need its shards for their followers.
    pub fn targets(&self, now: u64, holders: &[GatewayId]) -> Vec<GatewayId> {
        let needs = |(id, key): &(GatewayId, PublicKey)| !holders.contains(id) || self.has_followers(now, key);
        self.alive().filter(needs).map(|(id, _)| id).collect()
    }
}
