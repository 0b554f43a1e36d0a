//! The followers that a node feeds.

use std::net::SocketAddr;

use rand::seq::IteratorRandom;
use tidewater_rules::PublicKey;
use tidewater_shares::Source;

use crate::{
    MS,
    bundle::{Stripe, home_stripe},
    io::Io,
    wire::{Contact, MAX_CONTACTS, Message, Part},
};

/// A follower's children. Each costs a fifth of the log.
pub(crate) const FANOUT: usize = 8;
/// The same, counting those that have found no other place. With that, a third of the followers can feed all.
pub(crate) const MAX_FANOUT: usize = 15;
/// How long a child is fed after it last asked. It asks every second, and several of those in a row may be lost.
const LEASE: u64 = 6_000 * MS;

pub(crate) struct Child {
    pub contact: Contact,
    stripe: Stripe,
    part: Part,
    expires: u64,
    /// What it was last told of the followers above it.
    path: Vec<PublicKey>,
}

impl Child {
    /// One that asks for a place.
    pub fn new(key: PublicKey, address: SocketAddr, stripe: Stripe, part: Part) -> Child {
        Child { contact: Contact { key, address }, stripe, part, expires: 0, path: Vec::new() }
    }

    pub fn relays(&self) -> bool {
        self.part != Part::Leaf && home_stripe(&self.contact.key) == self.stripe
    }

    pub fn source(&self) -> Source {
        Source::stranger(self.contact.address.ip())
    }

    /// Its claim to a high place.
    pub fn rank(&self) -> Part {
        if self.relays() { self.part } else { Part::Leaf }
    }
}

/// What a node can offer in one stripe.
#[derive(Default)]
pub(crate) struct Offer {
    /// Zero renews the leases that there are and grants no new one.
    pub fanout: usize,
    pub path: Vec<PublicKey>,
    /// A child whose place is not on offer.
    pub reserved: Option<PublicKey>,
    /// The children that a refusal does not name.
    pub unnamed: Vec<PublicKey>,
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct Children(Vec<Child>);

impl Children {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.0.iter().any(|child| child.contact.key == *key)
    }

    /// Oldest first.
    pub fn in_stripe(&self, stripe: Stripe) -> impl DoubleEndedIterator<Item = &Child> + Clone {
        self.0.iter().filter(move |child| child.stripe == stripe)
    }

    pub fn of(&self, stripe: Stripe) -> impl Iterator<Item = PublicKey> {
        self.in_stripe(stripe).map(|child| child.contact.key)
    }

    pub fn has(&self, key: &PublicKey, stripe: Stripe) -> bool {
        self.of(stripe).any(|child| child == *key)
    }

    /// Extends a lease. Returns whether the child knows `path` already, if there is such a child.
    pub fn renew(&mut self, now: u64, key: &PublicKey, stripe: Stripe, part: Part, path: &[PublicKey]) -> Option<bool> {
        let child = self.0.iter_mut().find(|child| child.contact.key == *key && child.stripe == stripe)?;
        (child.expires, child.part) = (now + LEASE, part);
        Some(std::mem::replace(&mut child.path, path.to_vec()) == path)
    }

    /// The child that makes way for `new`. A higher rank wins, which keeps the tree shallow and leaves room below for the one
    /// that is put out. But keys are free and a rank is only claimed, so those that relay share the places by address first.
    fn to_put_out(&self, new: &Child, offer: &Offer) -> Option<PublicKey> {
        let rivals = self.in_stripe(new.stripe).filter(|other| Some(other.contact.key) != offer.reserved);
        let places = |child: &Child| rivals.clone().filter(|other| other.source() == child.source()).count();
        let gives_way = |other: &&Child| match places(other).saturating_sub(places(new)) {
            2.. => new.relays() || !other.relays(),
            0 if other.relays() && other.source() != new.source() => false,
            _ => other.rank() < new.rank(),
        };
        let lowest = rivals.clone().rev().filter(gives_way).min_by_key(|other| other.rank());
        lowest.filter(|_| offer.fanout > 0).map(|other| other.contact.key)
    }

    /// Answers one that asks for a place, or whether it still has its own.
    pub fn admit(&mut self, io: &mut Io, new: Child, offer: &Offer) {
        let (key, stripe) = (new.contact.key, new.stripe);
        if self.renew(io.now, &key, stripe, new.part, &offer.path).is_none() {
            let is_full = self.of(stripe).count() >= offer.fanout;
            let lowest = self.to_put_out(&new, offer).filter(|_| is_full);
            if is_full && lowest.is_none() {
                return self.refuse(io, key, stripe, offer);
            }
            self.0.push(Child { expires: io.now + LEASE, path: offer.path.clone(), ..new });
            lowest.into_iter().for_each(|lowest| self.refuse(io, lowest, stripe, offer));
        }
        io.tell(key, Message::Accept { stripe, path: offer.path.clone() });
    }

    /// Refuses or ends a lease, and names children that relay.
    pub fn refuse(&mut self, io: &mut Io, key: PublicKey, stripe: Stripe, offer: &Offer) {
        self.leave(&key, stripe);
        let relays =
            self.in_stripe(stripe).filter(|child| child.relays() && !offer.unnamed.contains(&child.contact.key));
        let leads = relays.map(|child| child.contact).sample(&mut io.rng, MAX_CONTACTS);
        io.tell(key, Message::Refuse { stripe, leads });
    }

    pub fn leave(&mut self, key: &PublicKey, stripe: Stripe) {
        self.0.retain(|child| child.contact.key != *key || child.stripe != stripe);
    }

    pub fn remove(&mut self, key: &PublicKey) {
        self.0.retain(|child| child.contact.key != *key);
    }

    pub fn expire(&mut self, now: u64) {
        self.0.retain(|child| child.expires > now);
    }

    /// Ends every lease, when the node changes between gateway and follower.
    pub fn dismiss(&mut self, io: &mut Io) {
        for child in self.0.drain(..) {
            io.tell(child.contact.key, Message::Refuse { stripe: child.stripe, leads: Vec::new() });
        }
    }
}
