//! A changing random sample of the nodes that can be reached.
//!
//! A follower introduces itself to a new peer at a steady rate, and the two keep each other until one of them needs
//! the place and says so. So each follower is in the samples of all its own peers, at least five, and a flood over the
//! samples reaches everyone. Peers that it chose and peers that chose it have separate places, so strangers cannot take
//! them all.

use std::{collections::VecDeque, net::SocketAddr};

use rand::seq::{IndexedRandom, IteratorRandom};
use tidewater_rules::PublicKey;

use crate::{
    MS,
    gateways::Gateways,
    io::{Io, Output},
    wire::{Contact, MAX_CONTACTS, Message},
};

/// The size of a gateway's sample, of which at most `FEW` are followers. A follower's is about the same.
const SIZE: usize = 12;
/// A follower that knows fewer followers than this makes up the number with gateways.
const FEW: usize = 8;
const CHOSEN: usize = 5;
const INTRODUCED: usize = 9;
const MAX_CANDIDATES: usize = 16;
/// Each new peer costs a handshake, so only a young or short sample changes quickly.
const MEET: u64 = 4_000 * MS;
const MEET_SOON: u64 = 300 * MS;
const YOUNG_MEETINGS: usize = 12;
/// One member is checked in each such period, and dropped if it has not answered after `ANSWER`.
const CHECK: u64 = 500 * MS;
const ANSWER: u64 = 1_000 * MS;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Chosen,
    Introduced,
    Gateway,
}

struct Member {
    contact: Contact,
    origin: Origin,
    heard: u64,
}

#[derive(Default)]
pub(crate) struct Sample {
    /// Oldest first.
    members: Vec<Member>,
    /// Followers heard of but not from.
    candidates: VecDeque<Contact>,
    seeds: Vec<Contact>,
    /// Greetings that have no answer yet, and when each was sent.
    pending: Vec<(PublicKey, u64)>,
    meetings: usize,
    meet_at: u64,
    check_at: u64,
    announce_at: u64,
    announced: Vec<PublicKey>,
}

impl Sample {
    pub fn new(seeds: &[(PublicKey, SocketAddr)]) -> Sample {
        let seeds: Vec<Contact> = seeds.iter().map(|&(key, address)| Contact { key, address }).collect();
        Sample { candidates: seeds.iter().copied().take(MAX_CANDIDATES).collect(), seeds, ..Sample::default() }
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.members.iter().any(|member| member.contact.key == *key)
    }

    pub fn followers(&self) -> impl Iterator<Item = Contact> {
        self.members.iter().filter(|member| member.origin != Origin::Gateway).map(|member| member.contact)
    }

    pub fn remove(&mut self, key: &PublicKey) {
        self.members.retain(|member| member.contact.key != *key);
    }

    fn count(&self, origin: Origin) -> usize {
        self.members.iter().filter(|member| member.origin == origin).count()
    }

    fn places(&self, origin: Origin) -> usize {
        match origin {
            Origin::Chosen => CHOSEN,
            Origin::Introduced => INTRODUCED,
            Origin::Gateway => FEW.saturating_sub(self.followers().count()).max(1),
        }
    }

    fn admit(&mut self, io: &mut Io, gateways: &Gateways, contact: Contact, origin: Origin) {
        self.members.push(Member { contact, origin, heard: io.now });
        for origin in [origin, Origin::Gateway] {
            if self.count(origin) > self.places(origin)
                && let Some(oldest) = self.members.iter().position(|member| member.origin == origin)
            {
                let key = self.members.remove(oldest).contact.key;
                // A gateway is in far more samples than it has places, so its links are not mutual.
                if origin != Origin::Gateway && !gateways.seated() {
                    io.tell(key, Message::Goodbye);
                }
            }
        }
    }

    /// Answers a greeting. `address` is there if the sender introduces itself.
    pub fn hello(&mut self, io: &mut Io, gateways: &Gateways, key: PublicKey, address: Option<SocketAddr>) {
        let contacts = self.followers().filter(|known| known.key != key).sample(&mut io.rng, MAX_CONTACTS);
        io.tell(key, Message::Peers { contacts });
        if let Some(address) = address.filter(|_| !self.contains(&key) && !gateways.contains(&key)) {
            self.admit(io, gateways, Contact { key, address }, Origin::Introduced);
        }
    }

    pub fn goodbye(&mut self, now: u64, key: &PublicKey) {
        if self.members.iter().any(|member| member.contact.key == *key && member.origin == Origin::Chosen) {
            self.meet_at = self.meet_at.min(now + MEET_SOON);
        }
        self.remove(key);
        // An answer that is still on its way must not bring the peer back.
        self.pending.retain(|(pending, _)| pending != key);
    }

    pub fn answered(&mut self, io: &mut Io, gateways: &Gateways, from: Contact, contacts: Vec<Contact>) {
        let Some(at) = self.pending.iter().position(|(key, _)| *key == from.key) else { return };
        self.pending.swap_remove(at);
        match self.members.iter_mut().find(|member| member.contact.key == from.key) {
            Some(member) => (member.contact, member.heard) = (from, io.now),
            None if gateways.contains(&from.key) => self.admit(io, gateways, from, Origin::Gateway),
            None => {
                self.meetings += 1;
                self.admit(io, gateways, from, Origin::Chosen);
            }
        }
        for contact in contacts {
            if contact.key != io.me && !self.contains(&contact.key) && !self.candidates.contains(&contact) {
                self.candidates.push_back(contact);
            }
        }
        self.candidates.drain(..self.candidates.len().saturating_sub(MAX_CANDIDATES));
    }

    fn greet(&mut self, io: &mut Io, key: PublicKey, introduce: bool) {
        if key != io.me && self.pending.iter().all(|(pending, _)| *pending != key) {
            self.pending.push((key, io.now));
            io.tell(key, Message::Hello { introduce });
        }
    }

    pub fn tick(&mut self, io: &mut Io, gateways: &Gateways) {
        for (key, _) in self.pending.extract_if(.., |(_, sent)| io.now >= *sent + ANSWER) {
            self.members.retain(|member| member.contact.key != key);
            self.meet_at = self.meet_at.min(io.now + MEET_SOON);
        }
        if io.now >= self.check_at {
            self.check_at = io.now + CHECK;
            let idle =
                self.members.iter().filter(|member| self.pending.iter().all(|(key, _)| *key != member.contact.key));
            if let Some(member) = idle.min_by_key(|member| member.heard) {
                // Introducing itself again makes the link mutual after the peer has restarted.
                self.greet(io, member.contact.key, member.origin == Origin::Chosen && !gateways.seated());
            }
        }
        if io.now >= self.meet_at {
            self.meet(io, gateways);
        }
        self.announce(io, gateways);
    }

    fn meet(&mut self, io: &mut Io, gateways: &Gateways) {
        self.candidates.retain(|candidate| self.members.iter().all(|member| member.contact.key != candidate.key));
        let drawn = (0..self.candidates.len()).choose(&mut io.rng).and_then(|at| self.candidates.remove(at));
        let seed = self.seeds.choose(&mut io.rng).copied().filter(|_| self.members.is_empty());
        if let Some(contact) = drawn.or(seed) {
            let key = io.dial(contact);
            self.greet(io, key, !gateways.seated());
        }
        let short = self.count(Origin::Gateway) < self.places(Origin::Gateway);
        let hurry = (drawn.is_some() && (self.meetings < YOUNG_MEETINGS || self.count(Origin::Chosen) < CHOSEN))
            || (short && !gateways.seated());
        // Meeting a gateway now and then also joins up groups of followers that have lost sight of each other.
        if !gateways.seated() && (short || drawn.is_none() || self.meetings % 8 == 7) {
            let strangers = gateways.entries().iter().filter(|key| !self.contains(key));
            for key in strangers.sample(&mut io.rng, if self.members.is_empty() { 3 } else { 1 }) {
                self.greet(io, *key, true);
            }
        }
        self.meet_at = io.in_about(if hurry { MEET_SOON } else { MEET });
    }

    /// Gives out the sample when it has changed. A gateway fills it up from the gateways that it hears.
    fn announce(&mut self, io: &mut Io, gateways: &Gateways) {
        let mut peers: Vec<PublicKey> = self.members.iter().map(|member| member.contact.key).collect();
        if gateways.seated() {
            if io.now < self.announce_at {
                return;
            }
            self.announce_at = io.now + CHECK;
            peers = self.followers().map(|contact| contact.key).sample(&mut io.rng, FEW);
            peers.extend(gateways.alive().map(|(_, key)| key).sample(&mut io.rng, SIZE - peers.len()));
        }
        peers.sort_unstable();
        if peers != self.announced {
            self.announced.clone_from(&peers);
            io.outputs.push_back(Output::Peers(peers));
        }
    }
}
