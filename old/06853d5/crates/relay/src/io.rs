//! What goes into a relay and what comes out.

use std::{collections::VecDeque, net::SocketAddr};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::Serialize;
use tidewater_protocol::Delivery;
use tidewater_rules::{PublicKey, SecretKey};

use crate::wire::{Contact, Message};

#[derive(Clone, Debug)]
pub struct Config {
    pub key: SecretKey,
    /// Random, and different at each start.
    pub seed: u64,
    /// Followers to try besides the gateways.
    pub seeds: Vec<(PublicKey, SocketAddr)>,
    /// How many followers a gateway feeds in each of the five stripes. Each costs it a quarter of the stream.
    pub gateway_fanout: usize,
}

impl Config {
    pub fn new(key: SecretKey, seed: u64) -> Config {
        Config { key, seed, seeds: Vec::new(), gateway_fanout: 3 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    Send {
        to: Vec<PublicKey>,
        delivery: Delivery,
        message: Bytes,
    },
    /// A bundle that the leader of a recent slot has signed. What it holds is unchecked.
    Deliver(Bytes),
    /// Where a follower is said to be. A message for it follows.
    Address(PublicKey, SocketAddr),
    /// A new random sample of nodes that have answered lately.
    Peers(Vec<PublicKey>),
}

/// Counts since the start, and the node's present place in the trees.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Stats {
    pub published: u64,
    pub delivered: u64,
    /// Bundles of which some shards came, but too few.
    pub incomplete: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub repairs_asked: u64,
    pub repairs_served: u64,
    /// Malformed or forged messages.
    pub junk: u64,
    /// Shards dropped for their slot, or because their leader was over its rate.
    pub refused: u64,
    pub parent_changes: u64,
    pub parents: usize,
    pub children: usize,
    /// Followers between a gateway and this node, on its longest stripe.
    pub depth: usize,
}

/// The clock, the dice and the outputs, which every part of a relay shares.
pub(crate) struct Io {
    pub me: PublicKey,
    pub now: u64,
    pub rng: Xoshiro256PlusPlus,
    pub stats: Stats,
    pub outputs: VecDeque<Output>,
}

impl Io {
    pub fn new(me: PublicKey, seed: u64, now: u64) -> Io {
        Io { me, now, rng: SeedableRng::seed_from_u64(seed), stats: Stats::default(), outputs: VecDeque::new() }
    }

    pub fn send(&mut self, to: Vec<PublicKey>, delivery: Delivery, message: Bytes) {
        if !to.is_empty() {
            self.stats.bytes_sent += (message.len() * to.len()) as u64;
            self.outputs.push_back(Output::Send { to, delivery, message });
        }
    }

    pub fn tell(&mut self, to: PublicKey, message: Message) {
        let delivery = if matches!(message, Message::Want { .. }) { Delivery::Urgent } else { Delivery::Bulk };
        self.send(vec![to], delivery, message.encode(&[]));
    }

    /// Announces the address of a follower that is about to be told something.
    pub fn dial(&mut self, contact: Contact) -> PublicKey {
        self.outputs.push_back(Output::Address(contact.key, contact.address));
        contact.key
    }

    /// A time from half to one and a half of `period` ahead, so that nodes do not fall into step.
    pub fn in_about(&mut self, period: u64) -> u64 {
        self.now + period / 2 + self.rng.random_range(0..=period)
    }
}

/// Peers to keep away from for a while. The oldest is forgiven early when there are too many.
#[derive(Default)]
pub(crate) struct Shunned(VecDeque<(PublicKey, u64)>);

impl Shunned {
    pub fn insert(&mut self, key: PublicKey, until: u64) {
        if self.0.len() == 128 {
            self.0.pop_front();
        }
        self.0.push_back((key, until));
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.0.iter().any(|(shunned, _)| shunned == key)
    }

    pub fn expire(&mut self, now: u64) {
        self.0.retain(|(_, until)| *until > now);
    }
}
