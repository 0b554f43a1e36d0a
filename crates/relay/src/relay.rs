//! The relay's inputs and timers.

use std::net::SocketAddr;

use bytes::Bytes;
use tidewater_protocol::{Moment, Now};
use tidewater_rules::{Certificate, GatewayId, Invalid, MAX_GATEWAYS, PublicKey, Schedule, Slot};

use crate::{
    Config, MAX_BUNDLE_BYTES, MS, Output, Stats,
    bulletin::Bulletins,
    bundle::{STRIPES, home_stripe},
    bundles::{Bundles, LATE},
    children::Children,
    gateways::Gateways,
    io::{Io, Shunned},
    legacy::Legacy,
    parcel::{Inbox, Outbox, Record},
    parents::Parents,
    places::Places,
    sample::Sample,
    shards::Budget,
    streams::{self, Streams},
    wire::{Contact, Message},
};

/// How often leases, scores and the sample are looked at.
const REVIEW: u64 = 100 * MS;
/// How long a peer that has sent junk is ignored.
const BAN: u64 = 30_000 * MS;
/// A new follower claims to relay for this long without having been called. The claim has its address passed on.
const PROBATION: u64 = 10_000 * MS;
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
    pub fn slot(self) -> Slot {
        self.running.unwrap_or(self.clock)
    }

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
    pub(crate) streams: Streams,
    pub(crate) places: Places,
    pub(crate) bulletins: Bulletins,
    pub(crate) legacy: Legacy,
    pub(crate) for_repairs: Budget,
    pub(crate) inbox: Inbox,
    pub(crate) outbox: Outbox,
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
            streams: Streams::new(Certificate::genesis(schedule.chain()).into(), now.at.micros()),
            places: Places::default(),
            bulletins: Bulletins::default(),
            legacy: Legacy::default(),
            for_repairs: Budget::default(),
            inbox: Inbox::new(),
            outbox: Outbox::new(config.datagram_bytes, config.seed as u16),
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

    /// As leader of `slot`, sends `bytes` to every gateway but `holders`, which have them already.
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
        let holders = Vec::from_iter(holders.iter().copied().filter(|holder| !self.needs_shards(*holder)));
        let targets = self.gateways.targets(&holders);
        if targets.is_empty() && self.legacy.children.is_empty() {
            return Ok(());
        }
        let at = self.launch(slot, &bytes, &holders, targets);
        self.bundles.passing[at].delivered = true;
        self.pass_on(at);
        Ok(())
    }

    /// Takes a message whose sender the link has authenticated. `address` gives the address that it came from.
    pub fn receive(&mut self, now: Now, from: PublicKey, bytes: Bytes, address: impl FnOnce() -> Option<SocketAddr>) {
        self.advance(now);
        self.io.stats.bytes_received += bytes.len() as u64;
        if from != self.io.me && !self.banned.contains(&from) && self.handle(from, bytes, address).is_err() {
            self.ban(from);
        }
    }

    /// Ignores a peer that has sent junk, for a while.
    pub(crate) fn ban(&mut self, key: PublicKey) {
        self.io.stats.junk += 1;
        self.banned.insert(key, self.io.now + BAN);
        self.parents.remove(&mut self.io, &key);
        self.children.remove(&key);
        self.legacy.children.remove(&key);
        self.in_old_words(|relay| relay.legacy.parents.remove(&mut relay.io, &key));
        self.sample.remove(&key);
    }

    fn handle(
        &mut self,
        from: PublicKey,
        bytes: Bytes,
        address: impl FnOnce() -> Option<SocketAddr>,
    ) -> Result<(), Junk> {
        if Record::begins(&bytes) {
            return if self.is_source(&from) { self.on_plain(from, &bytes) } else { Ok(()) };
        }
        if streams::is_for_streams(&bytes) {
            return self.on_stream_message(from, &bytes);
        }
        if Message::is_of_unknown_kind(&bytes) {
            self.io.stats.unknown += 1;
            return Ok(());
        }
        let (message, tail) = Message::decode(&bytes).ok_or(Junk)?;
        let (is_source, io) = (self.is_source(&from), &mut self.io);
        match message {
            // Strangers cannot make a node check signatures or send shards.
            Message::Shards { .. } | Message::Want { .. } if !is_source => {}
            Message::Shards { manifest, indices, errand } => {
                return self.on_shards(from, manifest, &indices, errand, tail);
            }
            Message::Want { bundle, indices } => self.on_want(from, &bundle, indices),
            Message::Feeding
            | Message::Subscribe { .. }
            | Message::Renew { .. }
            | Message::OldAccept { .. }
            | Message::OldRefuse { .. }
            | Message::OldLeave { .. } => {
                self.in_old_words(|relay| relay.on_old_message(from, message, address));
            }
            Message::Join { stripe, part, stalled_at } => {
                address().into_iter().for_each(|address| self.on_join(from, address, stripe, part, stalled_at));
            }
            Message::Accept { stripe, path } => self.parents.accepted(io, &self.gateways, from, stripe, path),
            Message::Refuse { stripe, leads } => self.parents.refused(io, from, stripe, leads),
            Message::Leave { stripe, was_late } => self.on_leave(from, stripe, was_late),
            Message::Bulletin(bulletin) => return self.on_bulletin(from, bulletin),
            Message::WantBulletin { above } => self.on_want_bulletin(from, above),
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

    /// Whether a peer may send shards.
    fn is_source(&self, peer: &PublicKey) -> bool {
        self.gateways.contains(peer) || self.legacy.parents.expects(peer)
    }

    /// Takes plain datagrams.
    fn on_plain(&mut self, from: PublicKey, mut datagrams: &[u8]) -> Result<(), Junk> {
        while !datagrams.is_empty() {
            if Record::is_of_unknown_kind(datagrams) {
                self.io.stats.unknown += 1;
                break;
            }
            match Record::take(&mut datagrams).ok_or(Junk)? {
                (Record::TopUp(request), _) => self.outbox.top_up(&mut self.io, from, request),
                (Record::Symbol { label, block, index }, symbol) => {
                    let message = self.inbox.add(self.io.now, from, label, block, index, symbol);
                    let Some(bytes) = message else { continue };
                    let bytes = (self.io.intern)(bytes);
                    let Some((Message::Shards { manifest, indices, errand }, shards)) = Message::decode(&bytes) else {
                        return Err(Junk);
                    };
                    self.on_shards(from, manifest, &indices, errand, shards)?;
                }
            }
        }
        Ok(())
    }

    /// When [`Relay::tick`] is next due, in microseconds on the clock of [`Now::at`].
    pub fn deadline(&self) -> u64 {
        let asks = self.bundles.passing.iter().filter_map(|passing| passing.ask_at);
        // While bundles pass, their shards bring calls enough, and a review needs no wake-up of its own.
        let review_at = self.review_at + if self.bundles.passing.is_empty() { 0 } else { REVIEW };
        let reserves = self.bundles.passing.iter().filter_map(|passing| Some(passing.reserve.as_ref()?.due_at));
        let asks = asks.chain(reserves).chain(self.inbox.deadline());
        let overdue = asks.map(|due| due + self.io.read_delay);
        overdue.chain(self.search_at()).chain([self.streams.deadline()]).fold(review_at, u64::min).max(self.io.now)
    }

    /// Does what is due. It is cheap when nothing is, so call it after each batch of messages too.
    pub fn tick(&mut self, now: Now) {
        self.advance(now);
        if self.io.now >= self.review_at {
            self.review_at = self.io.now + REVIEW;
            self.review();
        }
        self.tick_streams();
        self.release_reserves();
        self.ask_for_missing();
        self.inbox.ask_for_top_ups(&mut self.io, |topic| self.bundles.is_complete(topic));
        if self.search_at().is_some_and(|due| due <= self.io.now) {
            self.parents.search(&mut self.io, &self.gateways, &self.sample, self.streams.taken());
            self.in_old_words(Relay::search_old_trees);
        }
    }

    fn search_at(&self) -> Option<u64> {
        let due = self.parents.deadline(&self.io).into_iter().chain(self.legacy.parents.deadline(&self.io)).min()?;
        Some(due.max(self.gateways.zones.ready_at()))
    }

    fn review(&mut self) {
        self.judge_spreaders();
        let (io, present) = (&mut self.io, self.present);
        self.banned.expire(io.now);
        self.bundles.expire(io);
        self.inbox.expire(io.read_until());
        self.outbox.expire(io.read_until());
        self.bundles.retain_slots(|slot| present.is_near(slot));
        self.children.expire(io.read_until());
        self.sample.tick(io, &self.gateways);
        if !self.gateways.seated() {
            self.sample.call_seeds(io, self.parents.lacks_one());
        }
        self.sample.announce(io, &self.gateways, self.parents.keys());
        if self.gateways.seated() {
            self.review_places();
        } else {
            self.gateways.zones.scout(io);
            let is_hidden = !self.is_callable && io.now >= self.probation_ends;
            self.parents.own.has_no_place = is_hidden || self.places.fanout(io.now) == 0;
            self.parents.own.has_children = !self.children.is_empty();
            self.parents.review(io);
            self.ask_for_bulletin();
        }
        self.in_old_words(Relay::review_old_trees);
    }

    /// Looks at each bundle whose shards should all have come.
    fn judge_spreaders(&mut self) {
        let mut has_missed = false;
        for passing in &mut self.bundles.passing {
            if !passing.judged && self.io.read_until() > passing.first_seen + passing.allow(LATE) {
                passing.judged = true;
                has_missed |= !passing.held && passing.absent_data_shards() > 0;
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
            || self.parents().any(|parent| parent == *key)
            || self.children.contains(key)
            || self.legacy.children.contains(key)
            || self.sample.contains(key)
    }

    /// When the first shard came of the oldest bundle that it still expects to complete.
    pub fn assembling_since(&self) -> Option<Moment> {
        let oldest = self.bundles.passing.iter().find(|passing| passing.ask_at.is_some())?;
        Some(Moment::from_micros(oldest.first_seen))
    }

    /// The nodes that feed this one.
    pub fn parents(&self) -> impl Iterator<Item = PublicKey> {
        self.parents.keys().chain(self.legacy.parents.keys())
    }

    pub fn stats(&self) -> Stats {
        let (parents, children, depth) = (self.parents.keys().count(), self.children.len(), self.parents.depth());
        let (parents, children) =
            (parents.max(self.legacy.parents.keys().count()), children + self.legacy.children.len());
        let parents_missing = if self.gateways.seated() { 0 } else { usize::from(STRIPES) - parents };
        let home_depth = self.parents.path(home_stripe(&self.io.me)).map_or(0, |above| above.len() + 1);
        Stats { parents, parents_missing, children, depth, home_depth, ..self.io.stats.clone() }
    }

    pub(crate) fn advance(&mut self, now: Now) {
        self.io.now = self.io.now.max(now.at.micros());
        let clock = self.schedule.genesis().slot_at(now.unix_ms);
        if std::mem::replace(&mut self.present.clock, clock) != clock && self.present.running.is_none() {
            self.update_gateways();
        }
    }

    fn update_gateways(&mut self) {
        let seated = self.gateways.seated();
        self.gateways.update(&self.io.me, &self.schedule, self.present.slot());
        if seated != self.gateways.seated() {
            self.parents = Parents::default();
            self.children.dismiss(&mut self.io);
            self.in_old_words(Relay::leave_old_trees);
        }
    }
}
