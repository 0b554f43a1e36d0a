//! All that followers of 0.5.0 need while a chain upgrades. The next release deletes this file and the messages that lead here.
//!
//! They take shards and not chunks, so they form trees of their own, below the gateways. A new follower among old gateways
//! needs nothing here: it finds no parent, and fetches the log.

use std::{collections::BTreeMap, net::SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::Delivery;
use tidewater_rules::{GatewayId, PublicKey};

use crate::{
    MS, Relay,
    bundle::{STRIPES, Stripe},
    children::{Child, Children, Offer},
    wire::{Errand, Message, Part},
};

/// A gateway with old followers reminds all the others in this time for each of them, so eight messages a second.
const REMIND_EACH: u64 = 125 * MS;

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
    pub children: Children,
    /// Until when each gateway is known to have old followers.
    feeding: BTreeMap<PublicKey, u64>,
    remind_at: u64,
}

impl Relay {
    fn remind_period(&self) -> u64 {
        REMIND_EACH * self.gateways.entries().len() as u64
    }

    pub(crate) fn on_subscribe(&mut self, key: PublicKey, address: SocketAddr, stripe: Stripe, part: OldPart) {
        let part = match part {
            OldPart::Feeder => Part::Feeder,
            OldPart::Reserve => Part::Reserve,
            OldPart::Standby | OldPart::Leaf | OldPart::Resting => Part::Leaf,
        };
        let offer = Offer { fanout: self.gateway_fanout(stripe).min(1), ..Offer::default() };
        self.legacy.children.admit(&mut self.io, Child::new(key, address, stripe, part), &offer);
        if !self.legacy.children.is_empty() && self.io.now >= self.legacy.remind_at {
            self.legacy.remind_at = self.io.now + self.remind_period();
            let others = self.gateways.alive().map(|(_, key)| key).collect();
            self.io.send(others, Delivery::Bulk, Message::Feeding.encode(&[]));
        }
    }

    pub(crate) fn on_feeding(&mut self, key: PublicKey) {
        self.legacy.feeding.retain(|_, until| *until > self.io.now);
        if self.gateways.contains(&key) {
            self.legacy.feeding.insert(key, self.io.now + 3 * self.remind_period());
        }
    }

    /// A witness that has old followers needs the shards like any other gateway.
    pub(crate) fn needs_shards(&self, holder: GatewayId) -> bool {
        self.gateways
            .key(holder)
            .and_then(|key| self.legacy.feeding.get(&key))
            .is_some_and(|until| *until > self.io.now)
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
