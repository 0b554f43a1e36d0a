//! The followers that a node feeds.

use std::net::SocketAddr;

use rand::seq::IteratorRandom;
use tidewater_rules::PublicKey;
use tidewater_shares::Source;

use crate::{
    MS,
    audit::{ANSWER, TRUST, Unanswered},
    bundle::{STRIPES, Stripe, home_stripe},
    io::Io,
    wire::{Contact, MAX_CONTACTS, Message, Part},
};

/// A follower's children. Each costs up to 0.3 of the stream, which leaves half a stream for repair.
const FOLLOWER_FANOUT: usize = 8;
/// How long a child is fed after it last asked.
pub(crate) const LEASE: u64 = 3_500 * MS;
/// A follower that has lost a child for being late opens one more place after each such time.
const REOPEN: u64 = 5_000 * MS;
/// One that is overloaded takes only what its children need for a time in this range. That doubles if it is overloaded
/// again so soon after, and with a long rest it keeps no child.
const RESTS: (u64, u64) = (250 * MS, 8_000 * MS);
const RELAPSE: u64 = 2_000 * MS;
const LONG_REST: u64 = 1_000 * MS;

struct Child {
    contact: Contact,
    stripe: Stripe,
    part: Part,
    expires: u64,
    since: u64,
    /// From when it may next be audited, and until when that is called for, since another relay wants its place.
    audit_at: u64,
    contested_until: u64,
    /// What it was last told of the followers above it.
    path: Vec<PublicKey>,
}

impl Child {
    fn relays(&self) -> bool {
        self.part.relays() && home_stripe(&self.contact.key) == self.stripe
    }

    fn feeds(&self) -> bool {
        self.relays() && self.part == Part::Feeder
    }

    fn source(&self) -> Source {
        Source::stranger(self.contact.address.ip())
    }

    /// Its claim to a high place.
    fn rank(&self) -> u8 {
        u8::from(self.relays()) + u8::from(self.feeds())
    }
}

/// What a node can offer in one stripe.
pub(crate) struct Offer {
    /// Zero renews the leases that there are and grants no new one.
    pub fanout: usize,
    pub path: Vec<PublicKey>,
}

/// How many children a follower takes. One whose line or processor is too slow learns it from its backlog, or from
/// those that leave.
pub(crate) struct Capacity {
    pub places: usize,
    reopen_at: u64,
    rest: u64,
    rests_until: u64,
}

impl Capacity {
    pub fn new() -> Capacity {
        Capacity { places: FOLLOWER_FANOUT, reopen_at: 0, rest: 0, rests_until: 0 }
    }

    /// Whether it is worth a place high in its tree.
    pub fn is_ample(&self) -> bool {
        self.places >= FOLLOWER_FANOUT / 2
    }

    /// A child has left for lateness. Those that remain are as many as can be fed.
    pub fn close(&mut self, now: u64, children: usize) {
        (self.places, self.reopen_at) = (children, now + REOPEN);
    }

    /// It gets more than it can handle, so it rests from all but its own stripe. At first it gives up only the children beyond
    /// its share, since the trees need those places.
    pub fn shed(&mut self, now: u64) {
        if now >= self.rests_until {
            self.rest =
                if now < self.rests_until + RELAPSE { (2 * self.rest).clamp(RESTS.0, RESTS.1) } else { RESTS.0 };
        }
        self.rests_until = now + self.rest;
        self.close(self.rests_until, if self.rest < LONG_REST { self.places.min(STRIPES.into()) } else { 0 });
    }

    pub fn rests(&self, now: u64) -> bool {
        now < self.rests_until
    }

    pub fn review(&mut self, now: u64) {
        if now >= self.reopen_at {
            (self.places, self.reopen_at) = (FOLLOWER_FANOUT.min(self.places + 1), now + REOPEN);
        }
    }
}

#[derive(Default)]
pub(crate) struct Children {
    all: Vec<Child>,
    unanswered: Unanswered,
}

impl Children {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.all.iter().any(|child| child.contact.key == *key)
    }

    pub fn of(&self, stripe: Stripe) -> impl Iterator<Item = PublicKey> {
        self.all.iter().filter(move |child| child.stripe == stripe).map(|child| child.contact.key)
    }

    /// Who gets a stripe's shards of a bundle unasked, and whether each passes them on. Those that do come first.
    pub fn to_feed(&self, stripe: Stripe, is_large: bool) -> impl Iterator<Item = (PublicKey, bool)> {
        let fed = self.all.iter().filter(move |child| child.stripe == stripe && child.part.is_fed(is_large));
        let (feeders, leaves) = (fed.clone().filter(|child| child.feeds()), fed.filter(|child| !child.feeds()));
        feeders.chain(leaves).map(|child| (child.contact.key, child.feeds()))
    }

    fn find(&self, key: &PublicKey, stripe: Stripe) -> Option<usize> {
        self.all.iter().position(|child| child.contact.key == *key && child.stripe == stripe)
    }

    /// Extends a lease whose terms are the same, and says whether there was one.
    pub fn renew(&mut self, now: u64, key: &PublicKey, stripe: Stripe, part: Part, offer: &Offer) -> bool {
        let same = self.find(key, stripe).filter(|at| self.all[*at].path == offer.path);
        same.inspect(|at| (self.all[*at].expires, self.all[*at].part) = (now + LEASE, part)).is_some()
    }

    /// The children that are due to be asked for a shard, of those that were there `since` in the stripes with these bits.
    pub fn audit(&mut self, now: u64, stripes: u8, since: u64) -> Vec<(PublicKey, Stripe)> {
        let fed = self.all.iter_mut().filter(|child| stripes & 1 << child.stripe != 0 && child.since < since);
        let due = fed.filter(|child| child.relays() && (child.audit_at..child.contested_until).contains(&now));
        let ask = |child: &mut Child| {
            child.audit_at = now + ANSWER;
            self.unanswered.add(now, child.contact.key, child.source());
            (child.contact.key, child.stripe)
        };
        due.map(ask).collect()
    }

    /// Notes that a peer has sent a true shard on request.
    pub fn answered(&mut self, now: u64, key: &PublicKey) {
        self.unanswered.forgive(key);
        self.all.iter_mut().filter(|child| child.contact.key == *key).for_each(|child| child.audit_at = now + TRUST);
    }

    /// A child that forwards nothing, if `new` may do better. Other keys count against each only where their addresses differ.
    fn idler_for(&self, now: u64, new: &Child) -> Option<usize> {
        self.all.iter().position(|other| {
            let source = |child: &Child| (other.source() != new.source()).then(|| child.source());
            let is_idle = |child: &Child| self.unanswered.is_idle(now, &child.contact.key, source(child));
            let is_trusted = other.audit_at > now + ANSWER;
            other.stripe == new.stripe && new.relays() && !is_trusted && is_idle(other) && !is_idle(new)
        })
    }

    /// The child that makes way for `new`. A higher rank wins, which keeps the tree shallow and leaves room below for the one
    /// that is put out. But keys are free and a rank is only claimed, so those that relay share the places by address first.
    fn to_put_out(&self, new: &Child) -> Option<usize> {
        let rivals = || self.all.iter().enumerate().filter(|(_, other)| other.stripe == new.stripe);
        let places = |child: &Child| rivals().filter(|(_, other)| other.source() == child.source()).count();
        let gives_way = |other: &Child| match places(other).saturating_sub(places(new)) {
            2.. => new.relays() || !other.relays(),
            0 if other.relays() && other.source() != new.source() => false,
            _ => other.rank() < new.rank(),
        };
        rivals().rev().filter(|(_, other)| gives_way(other)).min_by_key(|(_, other)| other.rank()).map(|(at, _)| at)
    }

    /// Answers a subscription.
    pub fn subscribe(
        &mut self,
        io: &mut Io,
        key: PublicKey,
        address: impl FnOnce() -> Option<SocketAddr>,
        stripe: Stripe,
        part: Part,
        offer: Offer,
    ) {
        let expires = io.now + LEASE;
        if let Some(at) = self.find(&key, stripe) {
            let child = &mut self.all[at];
            (child.expires, child.part, child.path) = (expires, part, offer.path.clone());
            return io.tell(key, Message::Accept { stripe, path: offer.path });
        }
        let Some(address) = address() else { return };
        let (contact, path) = (Contact { key, address }, offer.path.clone());
        let child = Child { contact, stripe, part, expires, since: io.now, audit_at: 0, contested_until: 0, path };
        let is_idle = self.unanswered.is_idle(io.now, &key, None);
        if self.of(stripe).count() < offer.fanout {
            self.all.push(child);
        } else if offer.fanout > 0
            && let Some(at) = self.idler_for(io.now, &child).or(self.to_put_out(&child).filter(|_| !is_idle))
        {
            let lowest = std::mem::replace(&mut self.all[at], child);
            self.refuse(io, lowest.contact.key, stripe);
        } else {
            let rivals = self.all.iter_mut().filter(|other| other.stripe == stripe && child.relays());
            rivals.for_each(|rival| rival.contested_until = io.now + TRUST);
            return self.refuse(io, key, stripe);
        }
        io.tell(key, Message::Accept { stripe, path: offer.path });
    }

    fn refuse(&self, io: &mut Io, key: PublicKey, stripe: Stripe) {
        let relays = self.all.iter().filter(|child| child.stripe == stripe && child.relays());
        let relays = relays.filter(|child| !self.unanswered.is_idle(io.now, &child.contact.key, None));
        let leads = relays.map(|child| child.contact).sample(&mut io.rng, MAX_CONTACTS);
        io.tell(key, Message::Refuse { stripe, leads });
    }

    /// Ends the leases beyond `fanout`, those of leaves first.
    pub fn shed(&mut self, io: &mut Io, stripe: Stripe, fanout: usize) {
        while self.of(stripe).count() > fanout {
            let children = self.all.iter().filter(|child| child.stripe == stripe);
            let Some(key) = children.rev().min_by_key(|child| child.rank()).map(|child| child.contact.key) else {
                return;
            };
            self.leave(&key, stripe);
            self.refuse(io, key, stripe);
        }
    }

    /// Ends a lease, and says whether there was one.
    pub fn leave(&mut self, key: &PublicKey, stripe: Stripe) -> bool {
        self.find(key, stripe).map(|at| self.all.remove(at)).is_some()
    }

    pub fn remove(&mut self, key: &PublicKey) {
        self.all.retain(|child| child.contact.key != *key);
    }

    pub fn expire(&mut self, now: u64) {
        self.all.retain(|child| child.expires > now);
    }

    /// Ends every lease, when the node changes between gateway and follower.
    pub fn dismiss(&mut self, io: &mut Io) {
        for child in self.all.drain(..) {
            io.tell(child.contact.key, Message::Refuse { stripe: child.stripe, leads: Vec::new() });
        }
    }
}
