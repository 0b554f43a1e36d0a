//! The trees of 0.5.0, which carry shards and not chunks. The next release deletes this file and all that calls it.
//!
//! Old followers find places there below any gateway. A new follower joins them while it lacks a stream, since the gateways may
//! be old. It relays like an old one then, but asks for no missing shard.

use std::{collections::BTreeMap, net::SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::Delivery;
use tidewater_rules::{GatewayId, PublicKey};

use crate::{
    MS, Relay,
    bundle::{STRIPES, Stripe},
    children::{Child, Children, FANOUT, Offer},
    parents::{Own, Parents},
    wire::{Errand, Message, Part},
};

/// A gateway with old followers reminds all the others in this time for each of them, so eight messages a second.
const REMIND_EACH: u64 = 125 * MS;
/// A follower joins the old trees when it has lacked a stream for this long, and leaves when it has had all for this long.
const SETTLED: u64 = 1_000 * MS;
/// No node of 0.5.0 runs under later rules.
const LAST_OLD_RULES: u32 = 6;

/// Those that stand by or rest are fed like leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum OldPart {
    Standby,
    Leaf,
    Reserve,
    Feeder,
    Resting,
}

#[derive(Default)]
pub(crate) struct Legacy {
    pub parents: Parents,
    pub children: Children,
    is_member: bool,
    /// Since when it should have joined or left.
    wrong_since: Option<u64>,
    /// Until when each gateway is known to have old followers.
    feeding: BTreeMap<PublicKey, u64>,
    remind_at: u64,
}

impl Message {
    pub fn into_old(self) -> Message {
        match self {
            Message::Join { stripe, part: Part::Leaf, .. } => Message::Subscribe { stripe, part: OldPart::Leaf },
            Message::Join { stripe, part: Part::Reserve, .. } => Message::Subscribe { stripe, part: OldPart::Reserve },
            Message::Join { stripe, part: Part::Feeder, .. } => Message::Subscribe { stripe, part: OldPart::Feeder },
            Message::Accept { stripe, path } => Message::OldAccept { stripe, path },
            Message::Refuse { stripe, leads } => Message::OldRefuse { stripe, leads },
            Message::Leave { stripe, .. } => Message::OldLeave { stripe, was_late: false },
            other => other,
        }
    }
}

impl Relay {
    /// Does something in the old trees.
    pub(crate) fn in_old_words(&mut self, work: impl FnOnce(&mut Relay)) {
        self.io.speaks_old = true;
        work(self);
        self.io.speaks_old = false;
    }

    pub(crate) fn on_old_message(
        &mut self,
        from: PublicKey,
        message: Message,
        address: impl FnOnce() -> Option<SocketAddr>,
    ) {
        let (remind_period, Legacy { parents, children, feeding, .. }, io) =
            (self.remind_period(), &mut self.legacy, &mut self.io);
        match message {
            Message::Feeding if self.gateways.contains(&from) => _ = feeding.insert(from, io.now + 3 * remind_period),
            Message::Subscribe { stripe, part } | Message::Renew { stripe, part } => {
                address().into_iter().for_each(|address| self.on_subscribe(from, address, stripe, part));
            }
            Message::OldAccept { stripe, path } => parents.accepted(io, &self.gateways, from, stripe, path),
            Message::OldRefuse { stripe, leads } => parents.refused(io, from, stripe, leads),
            Message::OldLeave { stripe, .. } => children.leave(&from, stripe),
            _ => {}
        }
    }

    fn remind_period(&self) -> u64 {
        REMIND_EACH * self.gateways.entries().len() as u64
    }

    fn on_subscribe(&mut self, key: PublicKey, address: SocketAddr, stripe: Stripe, part: OldPart) {
        let part = match part {
            OldPart::Feeder => Part::Feeder,
            OldPart::Reserve => Part::Reserve,
            OldPart::Standby | OldPart::Leaf | OldPart::Resting => Part::Leaf,
        };
        let offer = match self.legacy.parents.path_through(self.io.me, stripe) {
            Some(path) => Offer { fanout: FANOUT, path, ..Offer::default() },
            None if self.has_old_rules() => Offer { fanout: self.gateway_fanout(stripe).min(1), ..Offer::default() },
            None => Offer::default(),
        };
        self.legacy.children.admit(&mut self.io, Child::new(key, address, stripe, part), &offer);
        if self.gateways.seated() && !self.legacy.children.is_empty() && self.io.now >= self.legacy.remind_at {
            self.legacy.remind_at = self.io.now + self.remind_period();
            let others = self.gateways.alive().map(|(_, key)| key).collect();
            self.io.send(others, Delivery::Bulk, Message::Feeding.encode(&[]));
        }
    }

    fn has_old_rules(&self) -> bool {
        self.schedule.rules(self.present.slot()).map_or(true, |rules| rules <= LAST_OLD_RULES)
    }

    pub(crate) fn review_old_trees(&mut self) {
        let (now, should_be_member) =
            (self.io.now, !self.gateways.seated() && self.parents.lacks_one() && self.has_old_rules());
        let legacy = &mut self.legacy;
        legacy.children.expire(self.io.read_until());
        legacy.feeding.retain(|_, until| *until > now);
        legacy.wrong_since = (should_be_member != legacy.is_member).then(|| legacy.wrong_since.unwrap_or(now));
        if legacy.wrong_since.take_if(|since| now >= *since + SETTLED).is_some() {
            self.leave_old_trees();
            self.legacy.is_member = should_be_member;
        }
        if self.legacy.is_member {
            self.legacy.parents.own = Own { has_children: !self.legacy.children.is_empty(), ..self.parents.own };
            // Asking quiet parents for a sign of life also renews the leases, since shards do not count as one.
            self.legacy.parents.review(&mut self.io);
        }
    }

    pub(crate) fn search_old_trees(&mut self) {
        self.legacy.parents.search(&mut self.io, &self.gateways, &self.sample, self.streams.taken());
    }

    pub(crate) fn leave_old_trees(&mut self) {
        let Legacy { mut parents, mut children, .. } = std::mem::take(&mut self.legacy);
        children.dismiss(&mut self.io);
        Vec::from_iter(parents.keys()).iter().for_each(|parent| parents.remove(&mut self.io, parent));
    }

    /// A witness that has old followers needs the shards like any other gateway.
    pub(crate) fn needs_shards(&self, holder: GatewayId) -> bool {
        self.gateways.key(holder).is_some_and(|key| self.legacy.feeding.contains_key(&key))
    }

    /// Sends each old child its stripe's shards of a bundle, once they are held or can be rebuilt.
    pub(crate) fn feed_old_children(&mut self, at: usize) {
        let passing = &mut self.bundles.passing[at];
        for stripe in 0..STRIPES {
            let (to, indices) = (Vec::from_iter(self.legacy.children.of(stripe)), passing.bundle.on_stripe(stripe));
            if passing.pushed & 1 << stripe == 0
                && !to.is_empty()
                && !indices.is_empty()
                && let Some(message) = Message::shards(&mut passing.bundle, indices.collect(), Errand::Push)
            {
                passing.pushed |= 1 << stripe;
                self.io.send(to, Delivery::Bulk, message);
            }
        }
    }
}
