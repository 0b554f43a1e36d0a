//! The relay's inputs and timers.

use std::net::SocketAddr;

use bytes::Bytes;
use tidewater_protocol::Now;
use tidewater_rules::{GatewayId, Invalid, MAX_GATEWAYS, PublicKey, Schedule, Slot};

use crate::{
    Config, MAX_BUNDLE_BYTES, MS, Output, Stats,
    bundle::{Bundle, Stripe, home_stripe},
    bundles::Bundles,
    children::{Children, FOLLOWER_FANOUT, Offer},
    gateways::Gateways,
    io::{Io, Shunned},
    parents::{Entries, Parents},
    sample::Sample,
    shards::Budget,
    wire::{Contact, Message},
};

/// How often leases, scores and the sample are looked at.
const REVIEW: u64 = 100 * MS;
/// How long a peer that has sent junk is ignored.
const BAN: u64 = 30_000 * MS;
/// Bundles are taken from this many slots behind and ahead of the present one.
const SLOTS_BEHIND: Slot = 4;
const SLOTS_AHEAD: Slot = 8;

/// The peer sent something that no honest node would.
pub(crate) struct Junk;

/// The present slot by the protocol and by the wall clock. Either can be wrong: the first while the node catches up.
#[derive(Clone, Copy)]
pub(crate) struct Present {
    running: Option<Slot>,
    clock: Slot,
}

impl Present {
    pub fn is_near(self, slot: Slot) -> bool {
        let near = |now: Slot| (now.saturating_sub(SLOTS_BEHIND)..=now.saturating_add(SLOTS_AHEAD)).contains(&slot);
        near(self.clock) || self.running.is_some_and(near)
    }
}

/// One node's part in relaying. It acts as a gateway while the schedule names its key, and as a follower otherwise.
pub struct Relay {
    pub(crate) config: Config,
    pub(crate) schedule: Schedule,
    pub(crate) present: Present,
    pub(crate) io: Io,
    pub(crate) gateways: Gateways,
    pub(crate) bundles: Bundles,
    pub(crate) parents: Parents,
    pub(crate) children: Children,
    pub(crate) sample: Sample,
    pub(crate) for_followers: Budget,
    pub(crate) for_gateways: Budget,
    banned: Shunned,
    review_at: u64,
}

impl Relay {
    pub fn new(config: Config, schedule: Schedule, now: Now) -> Relay {
        let mut relay = Relay {
            present: Present { running: None, clock: schedule.genesis().slot_at(now.unix_ms) },
            io: Io::new(config.key.public(), config.seed, now.micros),
            gateways: Gateways::default(),
            bundles: Bundles::default(),
            parents: Parents::default(),
            children: Children::default(),
            sample: Sample::new(&config.seeds),
            for_followers: Budget::default(),
            for_gateways: Budget::default(),
            banned: Shunned::default(),
            review_at: now.micros,
            config,
            schedule,
        };
        relay.update_gateways();
        relay
    }

    pub fn set_schedule(&mut self, schedule: Schedule) {
        self.schedule = schedule;
        self.update_gateways();
    }

    /// The slot that the protocol takes to be running. It keeps a node with a wrong clock relaying.
    pub fn set_slot(&mut self, slot: Slot) {
        if self.present.running.replace(slot) != Some(slot) {
            self.update_gateways();
        }
    }

    /// The gateways that this gateway has heard from lately. As leader it sends to no others.
    pub fn set_alive(&mut self, ids: &[GatewayId]) {
        self.gateways.set_alive(ids);
    }

    /// As leader of `slot`, sends `bytes` to every node but `holders`, the gateways that have them already.
    pub fn publish(&mut self, now: Now, slot: Slot, bytes: Bytes, holders: &[GatewayId]) -> Result<(), Invalid> {
        self.advance(now);
        let leader = self.schedule.duty(slot)?.leader;
        if self.schedule.key(leader)? != self.io.me {
            return Err(Invalid::Malformed("only the slot's leader may publish"));
        }
        if !(1..=MAX_BUNDLE_BYTES).contains(&bytes.len()) || holders.len() > MAX_GATEWAYS {
            return Err(Invalid::Malformed("a bundle has from 1 byte to 8 MiB, and at most 256 holders"));
        }
        self.io.stats.published += 1;
        let targets = self.gateways.targets(self.io.now, holders);
        if targets.is_empty() && self.children.is_empty() {
            return Ok(());
        }
        let mut bundle = Bundle::cut(&self.config.key, self.schedule.chain(), slot, &bytes, holders);
        self.gateways.send(&mut self.io, &mut bundle, &targets);
        let at = self.admit(bundle);
        self.bundles.passing[at].delivered = true;
        self.pass_on(at);
        Ok(())
    }

    /// Takes a message whose sender the link has authenticated. `address` gives the address that it came from.
    pub fn receive(&mut self, now: Now, from: PublicKey, bytes: Bytes, address: impl FnOnce() -> Option<SocketAddr>) {
        self.advance(now);
        self.io.stats.bytes_received += bytes.len() as u64;
        if from != self.io.me && !self.banned.contains(&from) && self.handle(from, bytes, address).is_err() {
            self.io.stats.junk += 1;
            self.banned.insert(from, self.io.now + BAN);
            self.parents.remove(&mut self.io, &from);
            self.children.remove(&from);
            self.sample.remove(&from);
        }
    }

    fn handle(
        &mut self,
        from: PublicKey,
        bytes: Bytes,
        address: impl FnOnce() -> Option<SocketAddr>,
    ) -> Result<(), Junk> {
        let (message, tail) = Message::decode(&bytes).ok_or(Junk)?;
        let io = &mut self.io;
        match message {
            Message::Shard { manifest, index } => return self.on_shard(from, manifest, index, bytes, tail, None),
            Message::Spread { to } => {
                let Some((Message::Shard { manifest, index }, data)) = Message::decode(&tail) else { return Err(Junk) };
                return self.on_shard(from, manifest, index, tail, data, Some(to));
            }
            Message::Want { bundle, index } => self.on_want(from, &bundle, index),
            Message::Feeding => self.gateways.is_feeding(io.now, from),
            Message::Subscribe { stripe } => {
                let offer = self.offer(stripe);
                self.children.subscribe(&mut self.io, from, address, stripe, offer);
                if !self.children.is_empty() {
                    self.gateways.remind(&mut self.io);
                }
            }
            Message::Accept { stripe, path } => self.parents.accepted(io, from, stripe, path),
            Message::Refuse { stripe, leads } => self.parents.refused(io, from, stripe, leads),
            Message::Leave { stripe } => self.children.leave(&from, stripe),
            Message::Hello { introduce } => {
                self.sample.hello(io, &self.gateways, from, introduce.then(address).flatten())
            }
            Message::Goodbye => self.sample.goodbye(io.now, &from),
            Message::Peers { contacts } => {
                if let Some(address) = address() {
                    self.sample.answered(io, &self.gateways, Contact { key: from, address }, contacts);
                }
            }
        }
        Ok(())
    }

    fn offer(&self, stripe: Stripe) -> Offer {
        if self.gateways.seated() {
            return Offer { fanout: self.config.gateway_fanout, path: Vec::new() };
        }
        let above = self.parents.path(stripe).filter(|_| stripe == home_stripe(&self.io.me));
        let path = [above.unwrap_or_default(), &[self.io.me]].concat();
        Offer { fanout: if above.is_some() { FOLLOWER_FANOUT } else { 0 }, path }
    }

    /// When [`Relay::tick`] is next due, on the clock of [`Now::micros`].
    pub fn deadline(&self) -> u64 {
        let asks = self.bundles.passing.iter().filter_map(|passing| passing.ask_at);
        asks.chain(self.parents.deadline()).fold(self.review_at, u64::min).max(self.io.now)
    }

    pub fn tick(&mut self, now: Now) {
        self.advance(now);
        if self.io.now >= self.review_at {
            self.review_at = self.io.now + REVIEW;
            self.review();
        }
        self.ask_for_missing();
        if self.parents.deadline().is_some_and(|due| due <= self.io.now) {
            let followers: Vec<Contact> = self.sample.followers().collect();
            self.parents.search(&mut self.io, &Entries { gateways: self.gateways.entries(), followers: &followers });
        }
    }

    fn review(&mut self) {
        self.judge_parents();
        let (io, present) = (&mut self.io, self.present);
        self.banned.expire(io.now);
        self.bundles.expire(io);
        self.bundles.retain_slots(|slot| present.is_near(slot));
        self.children.expire(io.now);
        self.sample.tick(io, &self.gateways);
        if !self.gateways.seated() {
            self.parents.review(io);
        }
    }

    /// The next output. Call it until it gives `None` after any other call.
    pub fn poll(&mut self) -> Option<Output> {
        loop {
            match self.io.outputs.pop_front()? {
                Output::Address(key, _) if self.is_known(&key) => {}
                output => return Some(output),
            }
        }
    }

    /// Whether a peer's address is settled, so that hearsay must not change it.
    fn is_known(&self, key: &PublicKey) -> bool {
        self.gateways.entries().contains(key)
            || self.parents.keys().any(|parent| parent == *key)
            || self.children.contains(key)
            || self.sample.contains(key)
    }

    pub fn stats(&self) -> Stats {
        let (parents, children, depth) = (self.parents.keys().count(), self.children.len(), self.parents.depth());
        Stats { parents, children, depth, ..self.io.stats.clone() }
    }

    fn advance(&mut self, now: Now) {
        self.io.now = self.io.now.max(now.micros);
        let clock = self.schedule.genesis().slot_at(now.unix_ms);
        if std::mem::replace(&mut self.present.clock, clock) != clock && self.present.running.is_none() {
            self.update_gateways();
        }
    }

    fn update_gateways(&mut self) {
        let seated = self.gateways.seated();
        self.gateways.update(&self.io.me, &self.schedule, self.present.running.unwrap_or(self.present.clock));
        if seated != self.gateways.seated() {
            self.parents = Parents::default();
            self.children.dismiss(&mut self.io);
        }
    }
}
