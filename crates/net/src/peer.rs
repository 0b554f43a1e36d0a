//! Everything about one identity: its sessions, the handshake under way, and the messages that wait.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use tidewater_rules::PublicKey;

use crate::{
    Class, LinkStats, MS, Micros, NEVER, SECOND,
    dialler::{Callee, Dialler, Need},
    endpoint::Shared,
    handshake::{Cookie, Handshake, Keys},
    links::handover::{Lease, Way},
    message::{Outgoing, SMALL_BYTES},
    on_tick,
    outbound::Block,
    output::Output,
    path::Path,
    queue::Queue,
    reach::Acquaintance,
    route::Route,
    session::{Session, Step},
};

/// Room for both sides dialling at once, and for a second process with the same key.
const MAX_SESSIONS: usize = 4;
/// Sessions with one process that open this close together are taken for both sides dialling at once.
const CROSSED_WITHIN: Micros = SECOND;
/// Each address costs hellos for as long as the peer is down.
const MAX_ADDRESSES: usize = 8;
/// A peer that speaks none of this node's versions is left alone for this long.
const MISMATCH_PAUSE: Micros = 5 * SECOND;
/// A peer that has been unreachable for this long is down, and little is kept for it.
const DOWN_AFTER: Micros = SECOND;
/// How soon a message that found the ration used up tries again.
const RATION_WAIT: Micros = 20 * MS;

pub struct Peer {
    pub key: PublicKey,
    /// Configured, not learnt.
    addresses: Vec<SocketAddr>,
    /// The process that last had a session at one of those. On whatever route it comes, it is preferred to another with its key.
    home: Option<[u8; 32]>,
    pub path: Path,
    /// Later sessions are preferred.
    sessions: Vec<Session>,
    dialler: Dialler,
    acquaintance: Acquaintance,
    queues: [Queue; 3],
    unreachable_since: Micros,
    rationed_until: Micros,
    /// Set whenever the sessions' ids change.
    ids_changed: bool,
}

impl Peer {
    pub fn new(key: PublicKey, shared: &Shared) -> Self {
        Self {
            key,
            addresses: Vec::new(),
            home: None,
            path: Path::new(&shared.config),
            sessions: Vec::new(),
            dialler: Dialler::default(),
            acquaintance: Acquaintance::default(),
            queues: Class::ALL.map(|class| Queue::new(class, &shared.pool)),
            unreachable_since: NEVER,
            rationed_until: 0,
            ids_changed: false,
        }
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub fn set_addresses(&mut self, addresses: &[SocketAddr]) {
        let mut addresses = Vec::from_iter(addresses.iter().copied().take(MAX_ADDRESSES));
        addresses.iter_mut().for_each(|address| address.set_ip(address.ip().to_canonical()));
        if addresses != self.addresses {
            let listed = self.sessions.iter().rfind(|session| addresses.contains(&session.route.remote));
            (self.home, self.addresses) = (listed.map(|session| session.keys.instance), addresses);
            self.dialler.stop();
        }
    }

    fn is_home(&self, session: &Session) -> bool {
        self.home == Some(session.keys.instance)
    }

    pub fn is_stranger(&self) -> bool {
        self.addresses.is_empty() && !self.path.priority
    }

    /// The ids under which this peer's datagrams arrive.
    pub fn ids(&self) -> Vec<u32> {
        self.sessions.iter().map(|session| session.id).chain(self.dialler.ids()).collect()
    }

    /// Whether `ids` has changed since the last call.
    pub fn take_ids_changed(&mut self) -> bool {
        std::mem::take(&mut self.ids_changed) | std::mem::take(&mut self.dialler.ids_changed)
    }

    pub fn heard_at(&self) -> Option<Micros> {
        self.sessions.iter().map(|session| session.heard_at).max()
    }

    /// The session for new messages: one that works, with the process at home if there is a choice, and the newest.
    fn current(&self, now: Micros) -> Option<usize> {
        let merit = |session: &Session| (session.is_usable(now), self.is_home(session));
        (0..self.sessions.len()).max_by_key(|&at| merit(&self.sessions[at]))
    }

    fn usable(&self, now: Micros) -> Option<usize> {
        self.current(now).filter(|&at| self.sessions[at].is_usable(now))
    }

    /// Offers a link in each session, or ends the offer. Returns how messages should go, and whether any keys are lent.
    pub fn offer_link(&mut self, now: Micros, shared: &Shared) -> (Way, bool) {
        let is_offered = shared.offers_link(&self.path);
        self.sessions.iter_mut().for_each(|session| session.offer_link(now, is_offered));
        let way = match self.usable(now).map(|at| &self.sessions[at]) {
            _ if !is_offered => Way::Unwanted,
            Some(session) if session.offers.theirs => Way::Stream(session.id),
            Some(_) => Way::Unoffered,
            None => Way::Down,
        };
        (way, self.sessions.iter().any(|session| session.offers.is_leased))
    }

    pub fn leases(&self) -> impl Iterator<Item = Lease> {
        let leased = self.sessions.iter().filter(|session| session.offers.is_leased);
        leased.map(|session| Lease {
            id: session.id,
            route: session.route,
            cipher: session.keys.cipher.clone(),
            answered_at: session.offers.answered_at.clone(),
        })
    }

    /// See [`Endpoint::check_session`](crate::endpoint::Endpoint::check_session).
    pub fn check_session(&mut self, now: Micros, id: u32, is_worn: bool) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.id == id) {
            session.is_worn |= is_worn;
            session.ask_soon(now);
        }
    }

    pub fn known_address(&self, now: Micros) -> Option<SocketAddr> {
        let used = self.current(now).map(|at| self.sessions[at].route.remote);
        used.filter(|used| self.addresses.contains(used)).or(self.addresses.first().copied()).or(used)
    }

    pub fn link_stats(&mut self, now: Micros, shared: &Shared) -> LinkStats {
        let loss = self.path.loss(now, shared);
        let round_trip = Duration::from_micros(self.path.round_trip);
        let version = self.usable(now).and_then(|at| self.sessions[at].keys.version);
        LinkStats {
            up: self.usable(now).is_some(),
            version,
            round_trip,
            loss: loss.rate,
            burst: 1.0 / (1.0 - loss.stay),
        }
    }

    pub fn is_backed_up(&self, now: Micros, class: Class) -> bool {
        let overdue = now.saturating_sub(self.path.patience(class));
        let is_late = |at: usize| self.sessions[at].is_waiting(class) || self.sessions[at].is_late(class, overdue);
        !self.queues[class as usize].is_empty() || self.current(now).is_some_and(is_late)
    }

    pub fn long_shard_at(&self) -> Micros {
        self.sessions.iter().map(|session| session.long_shard_at()).max().unwrap_or(0)
    }

    pub fn is_arriving(&self, now: Micros) -> bool {
        self.sessions.iter().any(|session| session.is_arriving(now))
    }

    pub fn send(&mut self, now: Micros, shared: &Shared, messages: &[&Arc<Outgoing>], out: &mut Output) {
        for message in messages {
            self.accept(now, shared, message, out);
        }
        self.flush(now, shared, out);
        self.connect(now, shared, out);
    }

    /// Plain datagrams do not wait for a session.
    pub fn send_plain(&mut self, now: Micros, shared: &Shared, contents: &[u8], each_bytes: usize, out: &mut Output) {
        if let Some(at) = self.usable(now) {
            self.sessions[at].send_plain(&mut Step { now, shared, path: &mut self.path, out }, contents, each_bytes);
        }
        self.connect(now, shared, out);
    }

    /// A small message goes straight to its session, and leaves with the next send.
    fn accept(&mut self, now: Micros, shared: &Shared, message: &Arc<Outgoing>, out: &mut Output) {
        let (class, small) = (message.class, message.shape.message_bytes <= SMALL_BYTES);
        let is_crowded = |at: usize| !class.is_repaired() && self.sessions[at].is_crowded(self.path.priority);
        let is_rationed = class == Class::Gossip && small && !self.path.may_send(now, shared, false);
        if is_rationed || small && self.usable(now).is_some_and(is_crowded) {
            shared.counters.messages_dropped.add(1);
        } else if class != Class::Bulk
            && small
            && let Some(session) = self.usable(now).map(|at| &mut self.sessions[at])
            && session.has_room(class, usize::MAX)
        {
            let block = Block { message: message.clone(), id: session.next_sequence(class), at: 0 };
            session.add_block(&mut Step { now, shared, path: &mut self.path, out }, block);
        } else if self.queues[class as usize].push(now, message, self.path.priority) {
            self.pump(now, shared, class, out);
        } else {
            shared.counters.messages_dropped.add(1);
        }
    }

    fn flush(&mut self, now: Micros, shared: &Shared, out: &mut Output) {
        let mut step = Step { now, shared, path: &mut self.path, out };
        self.sessions.iter_mut().for_each(|session| session.send_if_due(&mut step));
    }

    /// Sends what waits in a class, as far as its window, its pace and the budget allow.
    fn pump(&mut self, now: Micros, shared: &Shared, class: Class, out: &mut Output) {
        let usable = self.usable(now);
        let queue = &mut self.queues[class as usize];
        if queue.is_empty() {
            return;
        }
        self.unreachable_since = if usable.is_some() { NEVER } else { self.unreachable_since.min(now) };
        let down = now.saturating_sub(self.unreachable_since) > DOWN_AFTER;
        queue.note_progress(usable.map_or(0, |at| self.sessions[at].advanced_at(class)));
        shared.counters.messages_dropped.add(queue.expire(now, down));
        let Some(session) = usable.map(|at| &mut self.sessions[at]) else { return };
        let (paced, mut step) = (class == Class::Bulk, Step { now, shared, path: &mut self.path, out });
        while session.has_room(class, step.path.window(class))
            && !session.is_waiting(class)
            && (!paced || step.path.pace.available(now) > 0)
            && !queue.is_empty()
        {
            if paced && !step.path.may_send(now, shared, queue.is_next_long()) {
                self.rationed_until = on_tick(now + RATION_WAIT);
                return;
            }
            let Some(block) = queue.pop(now, session.id, session.next_sequence(class)) else { return };
            let bytes = session.add_block(&mut step, block);
            session.send_if_due(&mut step);
            if paced {
                step.path.pace.spend(bytes);
            }
        }
    }

    /// Why a handshake is called for, if it is.
    fn need(&self, now: Micros) -> Option<Need> {
        let wanted = self.path.priority || self.queues.iter().any(|queue| !queue.is_empty());
        let is_sought = wanted && !self.addresses.is_empty();
        if is_sought && !self.sessions.iter().any(|session| self.is_home(session)) {
            return Some(Need::Missing);
        }
        let current = &self.sessions[self.current(now)?];
        let in_use = wanted || current.doubted || current.is_usable(now);
        if in_use && current.needs_replacing(now) {
            return Some(Need::Worn(current.route));
        }
        (is_sought && current.is_silent(now)).then_some(Need::Silent(current.route))
    }

    /// Starts, repeats or ends handshakes, as needed.
    fn connect(&mut self, now: Micros, shared: &Shared, out: &mut Output) {
        let Some(need) = self.need(now) else { return self.dialler.stop() };
        if now >= self.dialler.due_at() {
            let (is_stranger, is_cold) = (self.is_stranger(), self.acquaintance.is_cold(now));
            let callee = Callee { key: &self.key, addresses: &self.addresses, is_stranger, is_cold };
            self.dialler.dial(now, &shared.config.identity, callee, need, out);
            self.acquaintance.on_dial(now);
        }
    }

    pub fn on_cookie(&mut self, id: u32, cookie: Cookie, out: &mut Output) {
        self.dialler.on_cookie(id, cookie, out);
    }

    pub fn on_welcome(&mut self, now: Micros, shared: &Shared, id: u32, welcome: &Handshake, out: &mut Output) {
        if self.dialler.ids().all(|dialled| dialled != id) {
            return;
        }
        let identity = &shared.config.identity;
        let Some((route, keys)) = self.dialler.on_welcome(identity, &self.key, id, welcome) else {
            return shared.counters.handshakes_refused.add(1);
        };
        if keys.version.is_none() {
            shared.counters.version_mismatches.add(1);
            shared.reach.on_mismatch(now, &self.key, route.remote, identity.versions.mismatch(keys.versions));
            return self.dialler.pause_until(now + MISMATCH_PAUSE);
        }
        let at = self.open(now, shared, id, route, keys);
        self.sessions[at].ping(&mut Step { now, shared, path: &mut self.path, out });
        self.resume(now, shared, out);
    }

    /// Adds a session, and returns its place.
    pub fn open(&mut self, now: Micros, shared: &Shared, id: u32, route: Route, keys: Keys) -> usize {
        shared.counters.handshakes.add(1);
        (self.ids_changed, self.unreachable_since) = (true, NEVER);
        if self.sessions.is_empty() {
            self.acquaintance.on_first_session(now, keys.is_cold);
        }
        let instance = keys.instance;
        if self.addresses.contains(&route.remote) {
            self.home = Some(instance);
        }
        // Two processes cannot share an address, so the one that was there has gone.
        self.sessions.retain(|old| old.route.remote != route.remote || (old.keys.instance == instance && !old.doubted));
        if self.sessions.len() == MAX_SESSIONS {
            let current = self.current(now);
            let others = (0..MAX_SESSIONS).filter(|at| Some(*at) != current);
            self.sessions.remove(others.min_by_key(|&at| self.sessions[at].heard_at).unwrap_or(0));
        }
        // When dials cross, both sides settle on the lower id, so that reports can ride on messages.
        let yields = self.sessions.last().is_some_and(|last| {
            last.keys.instance == instance && !last.doubted && now < last.opened_at + CROSSED_WITHIN && last.id < id
        });
        let at = self.sessions.len() - usize::from(yields);
        let mut session = Session::new(now, shared, id, route, keys);
        session.retired = yields;
        session.offer_link(now, shared.offers_link(&self.path));
        // Whichever side has dialled again, it may be because the old route fails in a way that only that side can see.
        for old in &mut self.sessions[..at] {
            old.retired |= old.keys.instance == instance;
        }
        self.sessions.insert(at, session);
        at
    }

    pub fn on_reset(&mut self, now: Micros, shared: &Shared, id: u32, out: &mut Output) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.id == id && !session.doubted) {
            session.doubted = true;
            // A peer that was long silent has restarted, and is worth eager rounds again.
            if session.is_silent(now) {
                self.dialler.restart();
            }
            session.ping(&mut Step { now, shared, path: &mut self.path, out });
            self.connect(now, shared, out);
        }
    }

    /// Takes sealed datagrams of one session, which have `waited` in the socket.
    pub fn on_sealed<'a>(
        &mut self,
        now: Micros,
        shared: &Shared,
        id: u32,
        datagrams: impl Iterator<Item = &'a mut [u8]>,
        waited: Micros,
        out: &mut Output,
    ) {
        let Some(session) = self.sessions.iter_mut().find(|session| session.id == id) else { return };
        let mut step = Step { now, shared, path: &mut self.path, out };
        for datagram in datagrams {
            if session.receive(&mut step, datagram, waited) {
                self.dialler.on_heard();
                self.acquaintance.on_heard(now, &shared.reach);
            } else {
                shared.counters.datagrams_rejected.add(1);
            }
        }
        session.after_receiving(&mut step);
        if session.is_usable(now) {
            self.unreachable_since = NEVER;
        }
        if !self.is_stranger() {
            self.path.share(now, shared);
        }
        self.resume(now, shared, out);
    }

    /// Sends what a new session or a report has made room for. `Bulk` is left to the timer, off the receiving thread.
    fn resume(&mut self, now: Micros, shared: &Shared, out: &mut Output) {
        self.pump(now, shared, Class::Urgent, out);
        self.pump(now, shared, Class::Gossip, out);
        self.connect(now, shared, out);
    }

    pub fn on_timer(&mut self, now: Micros, shared: &Shared, out: &mut Output) {
        if self.sessions.iter_mut().filter_map(Session::heed_link).count() > 0 {
            self.acquaintance.on_heard(now, &shared.reach);
        }
        let before = self.sessions.len();
        self.sessions.retain(|session| now < session.ends_at());
        self.ids_changed |= self.sessions.len() != before;
        let warm = self.current(now).filter(|_| self.path.priority);
        let mut step = Step { now, shared, path: &mut self.path, out };
        for (at, session) in self.sessions.iter_mut().enumerate() {
            if Some(at) == warm && now >= session.ping_at() {
                session.ping(&mut step);
            }
            session.on_timer(&mut step);
        }
        self.resume(now, shared, out);
        self.pump(now, shared, Class::Bulk, out);
    }

    pub fn deadline(&self, now: Micros) -> Micros {
        let mut deadline = self.sessions.iter().map(Session::deadline).min().unwrap_or(NEVER);
        let mut consider = |time: Micros| deadline = deadline.min(time);
        if self.need(now).is_some() {
            consider(self.dialler.due_at());
        }
        if let Some(current) = self.current(now).map(|at| &self.sessions[at]) {
            if self.path.priority {
                consider(current.ping_at());
            }
            let bulk_waits = !self.queues[Class::Bulk as usize].is_empty() && !current.is_waiting(Class::Bulk);
            if bulk_waits && current.is_usable(now) && current.has_room(Class::Bulk, self.path.window(Class::Bulk)) {
                consider(self.path.pace.refilled_at().max(self.rationed_until));
            }
        }
        if self.queues.iter().any(|queue| !queue.is_empty()) {
            consider(on_tick(now + 200 * MS));
        }
        deadline
    }
}
