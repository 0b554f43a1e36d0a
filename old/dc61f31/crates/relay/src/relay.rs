//! The relay's inputs and timers.

use std::net::SocketAddr;

use bytes::Bytes;
use tidewater_protocol::{Moment, Now};
use tidewater_rules::{GatewayId, Invalid, MAX_GATEWAYS, PublicKey, Schedule, Slot};

use crate::{
    Config, MAX_BUNDLE_BYTES, MS, Output, Stats,
    asking::AskDebt,
    bundle::{DATA_STRIPES, STRIPES, Stripe, home_stripe},
    bundles::{Bundles, LATE},
    children::{Capacity, Children, Offer},
    gateways::Gateways,
    io::{Io, Shunned},
    parcel::{Inbox, Outbox, Record},
    parents::{Entries, Parents},
    sample::Sample,
    shards::Budget,
    wire::{Contact, Message},
};

/// How often leases, scores and the sample are looked at.
const REVIEW: u64 = 100 * MS;
/// How long a peer that has sent junk is ignored.
const BAN: u64 = 30_000 * MS;
/// A new follower claims to relay for this long without having been called. The claim has its address passed on.
const PROBATION: u64 = 10_000 * MS;
/// The read delay of a follower that waits for a core half of the time.
const STARVED: u64 = 100 * MS;
/// Bundles are taken from this many slots behind and ahead of the present one.
const SLOTS_BEHIND: u64 = 4;
const SLOTS_AHEAD: u64 = 8;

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
    pub(crate) ask_debt: AskDebt,
    pub(crate) inbox: Inbox,
    pub(crate) outbox: Outbox,
    pub(crate) capacity: Capacity,
    is_far_behind: bool,
    is_amid_parcel: bool,
    is_callable: bool,
    probation_ends: u64,
    banned: Shunned,
    review_at: u64,
}

impl Relay {
    pub fn new(config: Config, schedule: Schedule, now: Now) -> Relay {
        let mut relay = Relay {
            present: Present { running: None, clock: schedule.genesis().slot_at(now.unix_ms) },
            io: Io::new(config.key.public(), config.seed, now.at.micros()),
            gateways: Gateways::default(),
            bundles: Bundles::new(),
            parents: Parents::default(),
            children: Children::default(),
            sample: Sample::new(&config.seeds),
            for_followers: Budget::default(),
            for_gateways: Budget::default(),
            ask_debt: AskDebt::default(),
            inbox: Inbox::new(),
            outbox: Outbox::new(config.datagram_bytes, config.seed as u16),
            capacity: Capacity::new(),
            is_far_behind: false,
            is_amid_parcel: false,
            is_callable: false,
            probation_ends: now.at.micros() + PROBATION,
            banned: Shunned::default(),
            review_at: now.at.micros(),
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

    /// Replaces [`Config::seeds`], whose addresses may be learnt or change after the start.
    pub fn set_seeds(&mut self, seeds: &[(PublicKey, SocketAddr)]) {
        self.sample.set_seeds(seeds);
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

    /// About how many microseconds late the node reads what arrives, for want of a core. It gives its peers that much
    /// longer before it asks again or gives up on them.
    pub fn set_read_delay(&mut self, delay: u64) {
        self.io.read_delay = delay;
    }

    /// Lets relays in one process share what they keep. `intern` must return equal bytes.
    pub fn set_interner(&mut self, intern: impl Fn(Bytes) -> Bytes + Send + 'static) {
        self.io.intern = Box::new(intern);
    }

    /// Whether the relay wants to be told the round trip to a peer that has just sent something.
    pub fn awaits_round_trip(&self, peer: &PublicKey) -> bool {
        self.gateways.zones.has_called(peer)
    }

    pub fn set_round_trip(&mut self, peer: &PublicKey, micros: u64) {
        self.gateways.zones.answered(peer, micros);
    }

    /// Whether this follower is so far behind that it could not keep what the relay brings. It then takes only what its
    /// children need.
    pub fn set_far_behind(&mut self, is_far_behind: bool) {
        self.is_far_behind = is_far_behind;
    }

    /// Makes a follower cheaper that gets more than it can handle. Call it again for as long as its backlog grows.
    pub fn shed_load(&mut self, now: Now) {
        self.advance(now);
        self.io.stats.overloads += 1;
        self.capacity.shed(self.io.now);
        let home = home_stripe(&self.io.me);
        self.children.shed(&mut self.io, home, self.capacity.places);
        self.review_at = self.io.now;
    }

    /// Whether others have reached this node unasked. One behind a NAT or a firewall leaves the high places to those.
    pub fn set_callable(&mut self, is_callable: bool) {
        self.is_callable = is_callable;
    }

    /// The gateways that have said that they cannot keep up. As leader it asks them to spread nothing.
    pub fn set_weak(&mut self, ids: Vec<GatewayId>) {
        self.gateways.weak = ids;
    }

    /// The rate of this gateway's line, if it knows of a limit.
    pub fn set_line(&mut self, bytes_per_s: Option<u64>) {
        self.gateways.line_bytes_per_s = bytes_per_s;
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
        let at = self.launch(slot, &bytes, holders, targets);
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
        if Record::begins(&bytes) {
            return self.on_plain(from, &bytes);
        }
        if Message::is_of_unknown_kind(&bytes) {
            self.io.stats.unknown += 1;
            return Ok(());
        }
        let (message, tail) = Message::decode(&bytes).ok_or(Junk)?;
        let io = &mut self.io;
        match message {
            Message::Shards { manifest, indices, errand } => {
                return self.on_shards(from, manifest, &indices, errand, tail);
            }
            Message::Want { bundle, indices } => self.on_want(from, &bundle, indices),
            Message::Feeding => self.gateways.is_feeding(io.now, from),
            Message::Subscribe { stripe, part } | Message::Renew { stripe, part } => {
                let offer = self.offer(stripe);
                if !(matches!(message, Message::Renew { .. })
                    && self.children.renew(self.io.now, &from, stripe, part, &offer))
                {
                    self.children.subscribe(&mut self.io, from, address, stripe, part, offer);
                }
                if !self.children.is_empty() {
                    self.gateways.remind(&mut self.io);
                }
            }
            Message::Accept { stripe, mut path } => {
                // A follower that passed for a gateway would keep its child from ever looking for a higher place.
                path.extend((path.is_empty() && !self.gateways.contains(&from)).then_some(from));
                self.parents.accepted(io, from, stripe, path)
            }
            Message::Refuse { stripe, leads } => self.parents.refused(io, from, stripe, leads),
            Message::Leave { stripe, was_late } => {
                if self.children.leave(&from, stripe) && was_late {
                    self.capacity.close(io.now, self.children.len());
                }
            }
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

    /// Takes plain datagrams. Only a peer that may send shards can make this node keep symbols.
    fn on_plain(&mut self, from: PublicKey, mut datagrams: &[u8]) -> Result<(), Junk> {
        let is_source = self.gateways.contains(&from) || self.parents.expects(&from) || self.bundles.has_asked(&from);
        while !datagrams.is_empty() {
            if Record::is_of_unknown_kind(datagrams) {
                self.io.stats.unknown += 1;
                break;
            }
            match Record::take(&mut datagrams).ok_or(Junk)? {
                (Record::TopUp(request), _) => self.outbox.top_up(&mut self.io, from, request),
                (Record::Symbol { label, block, index }, symbol) if is_source => {
                    let message = self.inbox.add(self.io.now, from, label, block, index, symbol);
                    self.is_amid_parcel = datagrams.is_empty() && self.inbox.lacks(&from, label);
                    let Some(bytes) = message else { continue };
                    let bytes = (self.io.intern)(bytes);
                    let Some((Message::Shards { manifest, indices, errand }, shards)) = Message::decode(&bytes) else {
                        return Err(Junk);
                    };
                    self.on_shards(from, manifest, &indices, errand, shards)?;
                }
                (Record::Symbol { .. }, _) => {}
            }
        }
        Ok(())
    }

    fn offer(&self, stripe: Stripe) -> Offer {
        if self.gateways.seated() {
            let fanout = self.gateways.fanout(stripe, self.config.gateway_fanout, self.bundles.bytes_per_s);
            return Offer { fanout, path: Vec::new() };
        }
        let above = self.parents.path(stripe).filter(|_| stripe == home_stripe(&self.io.me));
        let path = [above.unwrap_or_default(), &[self.io.me]].concat();
        Offer { fanout: if above.is_some() { self.capacity.places } else { 0 }, path }
    }

    /// When [`Relay::tick`] is next due, in microseconds on the clock of [`Now::at`].
    pub fn deadline(&self) -> u64 {
        let asks = self.bundles.passing.iter().filter_map(|passing| passing.ask_at);
        // While bundles pass, their shards bring calls enough, and a review needs no wake-up of its own.
        let review_at = self.review_at + if self.bundles.passing.is_empty() { 0 } else { REVIEW };
        let reserves = self.bundles.passing.iter().filter_map(|passing| Some(passing.reserve.as_ref()?.due_at));
        let asks = asks.chain(reserves).chain(self.inbox.deadline());
        let overdue = asks.map(|due| due + self.io.read_delay);
        overdue.chain(self.search_at()).fold(review_at, u64::min).max(self.io.now)
    }

    /// Does what is due. It is cheap when nothing is, so call it after each batch of messages too.
    pub fn tick(&mut self, now: Now) {
        self.advance(now);
        if self.io.now >= self.review_at {
            self.review_at = self.io.now + REVIEW;
            self.review();
        }
        self.release_reserves();
        self.ask_for_missing();
        self.inbox.ask_for_top_ups(&mut self.io, |topic| self.bundles.is_complete(topic));
        if self.search_at().is_some_and(|due| due <= self.io.now) {
            let followers: Vec<Contact> = self.sample.followers().collect();
            let (gateways, zones) = (self.gateways.feeders(), &self.gateways.zones);
            self.parents.search(&mut self.io, &Entries { gateways, zones, followers: &followers });
        }
    }

    fn search_at(&self) -> Option<u64> {
        Some(self.parents.deadline()?.max(self.gateways.zones.ready_at()))
    }

    fn review(&mut self) {
        self.judge_sources();
        self.audit_children();
        let (io, present) = (&mut self.io, self.present);
        self.banned.expire(io.now);
        self.bundles.expire(io);
        self.ask_debt.forgive(std::mem::take(&mut self.bundles.lost_stripes));
        self.inbox.expire(io.read_until());
        self.outbox.expire(io.read_until());
        self.bundles.gauge();
        self.bundles.retain_slots(|slot| present.is_near(slot));
        self.children.expire(io.read_until());
        self.sample.tick(io, &self.gateways);
        if !self.gateways.seated() {
            self.sample.call_seeds(io, self.parents.lacks_one());
        }
        self.sample.announce(io, &self.gateways, self.parents.keys());
        if self.gateways.seated() {
            for stripe in 0..STRIPES {
                let fanout = self.offer(stripe).fanout;
                self.children.shed(&mut self.io, stripe, fanout);
            }
        } else {
            self.capacity.review(io.now);
            self.gateways.zones.scout(io);
            self.parents.own.is_weak = !self.capacity.is_ample();
            self.parents.own.has_room = self.children.len() < self.capacity.places;
            self.parents.own.is_starved = io.read_delay >= STARVED;
            self.parents.own.rests = self.is_far_behind || self.capacity.rests(io.now);
            self.parents.own.is_hidden = !self.is_callable && io.now >= self.probation_ends;
            self.parents.own.has_children = !self.children.is_empty();
            self.parents.review(io);
        }
    }

    /// Scores the parents and the spreaders on each bundle whose shards should all have come.
    fn judge_sources(&mut self) {
        let mut has_missed = false;
        for passing in &mut self.bundles.passing {
            if passing.judged || self.io.read_until() <= passing.first_seen + passing.allow(LATE) {
                continue;
            }
            passing.judged = true;
            has_missed |= !passing.held && passing.absent_data_shards() > 0;
            for stripe in (0..STRIPES).filter(|stripe| !passing.bundle.on_stripe(*stripe).is_empty()) {
                if !passing.bundle.manifest.is_large() || self.parents.is_pushing(stripe, passing.first_seen) {
                    self.parents.judge(stripe, passing.first_seen, passing.punctual & 1 << stripe != 0);
                }
            }
        }
        if has_missed {
            self.note_late_shard();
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

    /// When the first shard came of the oldest bundle that it still expects to complete.
    pub fn assembling_since(&self) -> Option<Moment> {
        let oldest = self.bundles.passing.iter().find(|passing| passing.ask_at.is_some())?;
        Some(Moment::from_micros(oldest.first_seen))
    }

    /// Whether the last symbol since the last call has left its parcel unfinished, so that more are about to come.
    pub fn take_is_amid_parcel(&mut self) -> bool {
        std::mem::take(&mut self.is_amid_parcel)
    }

    /// The nodes that feed this one.
    pub fn parents(&self) -> impl Iterator<Item = PublicKey> {
        self.parents.keys()
    }

    pub fn stats(&self) -> Stats {
        let (parents, children, depth) = (self.parents.keys().count(), self.children.len(), self.parents.depth());
        let parents_missing = if self.gateways.seated() { 0 } else { DATA_STRIPES.saturating_sub(parents) };
        Stats { parents, parents_missing, children, depth, ..self.io.stats.clone() }
    }

    fn advance(&mut self, now: Now) {
        self.io.now = self.io.now.max(now.at.micros());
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
