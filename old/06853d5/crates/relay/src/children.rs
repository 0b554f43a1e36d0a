//! The followers that a node feeds.

use std::net::SocketAddr;

use rand::seq::IteratorRandom;
use tidewater_rules::PublicKey;

use crate::{
    MS,
    bundle::{Stripe, home_stripe},
    io::Io,
    wire::{Contact, MAX_CONTACTS, Message},
};

/// A follower's children. Each costs a quarter of the stream, which leaves half a stream for repair.
pub(crate) const FOLLOWER_FANOUT: usize = 10;
/// How long a child is fed after it last asked.
pub(crate) const LEASE: u64 = 3_500 * MS;

struct Child {
    contact: Contact,
    stripe: Stripe,
    expires: u64,
}

impl Child {
    fn relays(&self) -> bool {
        home_stripe(&self.contact.key) == self.stripe
    }
}

/// What a node can offer in one stripe.
pub(crate) struct Offer {
    /// Zero renews the leases that there are and grants no new one.
    pub fanout: usize,
    pub path: Vec<PublicKey>,
}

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

    pub fn of(&self, stripe: Stripe) -> impl Iterator<Item = PublicKey> {
        self.0.iter().filter(move |child| child.stripe == stripe).map(|child| child.contact.key)
    }

    fn find(&self, key: &PublicKey, stripe: Stripe) -> Option<usize> {
        self.0.iter().position(|child| child.contact.key == *key && child.stripe == stripe)
    }

    /// Answers a subscription. A follower that relays the stripe takes the place of one that does not, which keeps
    /// the tree shallow and leaves room below for the one that is put out.
    pub fn subscribe(
        &mut self,
        io: &mut Io,
        key: PublicKey,
        address: impl FnOnce() -> Option<SocketAddr>,
        stripe: Stripe,
        offer: Offer,
    ) {
        let expires = io.now + LEASE;
        if let Some(at) = self.find(&key, stripe) {
            self.0[at].expires = expires;
            return io.tell(key, Message::Accept { stripe, path: offer.path });
        }
        let Some(address) = address() else { return };
        let child = Child { contact: Contact { key, address }, stripe, expires };
        if self.of(stripe).count() < offer.fanout {
            self.0.push(child);
        } else if offer.fanout > 0
            && child.relays()
            && let Some(leaf) = self.0.iter_mut().rfind(|other| other.stripe == stripe && !other.relays())
        {
            let leaf = std::mem::replace(leaf, child);
            self.refuse(io, leaf.contact.key, stripe);
        } else {
            return self.refuse(io, key, stripe);
        }
        io.tell(key, Message::Accept { stripe, path: offer.path });
    }

    fn refuse(&self, io: &mut Io, key: PublicKey, stripe: Stripe) {
        let relays = self.0.iter().filter(|child| child.stripe == stripe && child.relays());
        let leads = relays.map(|child| child.contact).sample(&mut io.rng, MAX_CONTACTS);
        io.tell(key, Message::Refuse { stripe, leads });
    }

    pub fn leave(&mut self, key: &PublicKey, stripe: Stripe) {
        if let Some(at) = self.find(key, stripe) {
            self.0.remove(at);
        }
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
