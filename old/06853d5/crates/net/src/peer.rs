//! Everything about one identity: its sessions, the handshake under way, and the messages that wait.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use snow::HandshakeState;
use tidewater_rules::PublicKey;

use crate::{
    Class, LinkStats, MS, Micros, NEVER, SECOND,
    endpoint::Shared,
    handshake::{Handshake, Keys},
    message::{Outgoing, SMALL_BYTES},
    on_tick,
    outbound::Block,
    output::Output,
    path::Path,
    queue::Queue,
    session::{Session, Step, persistence},
};

/// Room for both sides dialling at once, and for a second process with the same key.
const MAX_SESSIONS: usize = 4;
/// Sessions with one process that open this close together are taken for both sides dialling at once.
const CROSSED_WITHIN: Micros = SECOND;
const HELLO_INTERVALS: [Micros; 8] = [20 * MS, 20 * MS, 30 * MS, 50 * MS, 80 * MS, 100 * MS, 200 * MS, 400 * MS];
const DIAL_LIFETIME: Micros = 10 * SECOND;
/// Each welcome costs key exchanges, so a peer cannot make us try many, nor a stranger make us start over often.
const MAX_WELCOMES: u8 = 8;
const STRANGER_DIAL_INTERVAL: Micros = SECOND;
/// A peer that has been unreachable for this long is down, and little is kept for it.
const DOWN_AFTER: Micros = SECOND;

struct Dial {
    id: u32,
    to: SocketAddr,
    state: HandshakeState,
    hello: Handshake,
    started_at: Micros,
    resend_at: Micros,
    welcomes: u8,
}

pub struct Peer {
    pub key: PublicKey,
    /// Configured, not learnt.
    pub address: Option<SocketAddr>,
    pub path: Path,
    /// Later sessions are preferred.
    sessions: Vec<Session>,
    dial: Option<Box<Dial>>,
    /// Hellos sent since the peer last answered in a session. A peer that is full finishes the handshake, then resets.
    hellos: usize,
    dial_at: Micros,
    queues: [Queue; 3],
    unreachable_since: Micros,
    /// Set whenever `ids` changes.
    pub ids_changed: bool,
}

impl Peer {
    pub fn new(key: PublicKey, shared: &Shared) -> Self {
        Self {
            key,
            address: None,
            path: Path::new(&shared.config),
            sessions: Vec::new(),
            dial: None,
            hellos: 0,
            dial_at: 0,
            queues: Class::ALL.map(|class| Queue::new(class, &shared.pool)),
            unreachable_since: NEVER,
            ids_changed: false,
        }
    }

    pub fn is_stranger(&self) -> bool {
        self.address.is_none() && !self.path.priority
    }

    /// The ids under which this peer's datagrams arrive.
    pub fn ids(&self) -> Vec<u32> {
        self.sessions.iter().map(|session| session.id).chain(self.dial.iter().map(|dial| dial.id)).collect()
    }

    pub fn heard_at(&self) -> Option<Micros> {
        self.sessions.iter().map(|session| session.heard_at).max()
    }

    /// The session for new messages: one that works, at the configured address if there is a choice, and the newest.
    fn current(&self, now: Micros) -> Option<usize> {
        let merit = |session: &Session| (session.is_usable(now), Some(session.address) == self.address);
        (0..self.sessions.len()).max_by_key(|&at| merit(&self.sessions[at]))
    }

    fn usable(&self, now: Micros) -> Option<usize> {
        self.current(now).filter(|&at| self.sessions[at].is_usable(now))
    }

    pub fn known_address(&self, now: Micros) -> Option<SocketAddr> {
        self.address.or_else(|| Some(self.sessions[self.current(now)?].address))
    }

    pub fn link_stats(&mut self, now: Micros, shared: &Shared) -> LinkStats {
        let loss = self.path.loss(now, shared);
        let round_trip = Duration::from_micros(self.path.round_trip);
        LinkStats { up: self.usable(now).is_some(), round_trip, loss: loss.rate, burst: 1.0 / (1.0 - loss.stay) }
    }

    pub fn send(&mut self, now: Micros, shared: &Shared, message: &Arc<Outgoing>, out: &mut Output) {
        let (class, shape) = (message.class, message.shape);
        if class != Class::Bulk
            && shape.message_bytes <= SMALL_BYTES
            && let Some(session) = self.usable(now).map(|at| &mut self.sessions[at])
            && session.has_room(class, usize::MAX)
        {
            let block = Block { message: message.clone(), id: session.next_sequence(class), at: 0 };
            session.send_block(&mut Step { now, shared, path: &mut self.path, out }, block);
        } else if self.queues[class as usize].push(now, message, self.path.priority) {
            self.pump(now, shared, class, out);
        } else {
            shared.counters.messages_dropped.add(1);
        }
        self.connect(now, shared, out);
    }

    /// Sends what waits in a class, as far as its window and pace allow.
    fn pump(&mut self, now: Micros, shared: &Shared, class: Class, out: &mut Output) {
        let usable = self.usable(now);
        let queue = &mut self.queues[class as usize];
        if queue.is_empty() {
            return;
        }
        self.unreachable_since = if usable.is_some() { NEVER } else { self.unreachable_since.min(now) };
        let down = now.saturating_sub(self.unreachable_since) > DOWN_AFTER;
        shared.counters.messages_dropped.add(queue.expire(now, down));
        let Some(session) = usable.map(|at| &mut self.sessions[at]) else { return };
        let (paced, mut step) = (class == Class::Bulk, Step { now, shared, path: &mut self.path, out });
        while session.has_room(class, step.path.window(class))
            && (!paced || step.path.pace.available(now) > 0)
            && let Some(block) = queue.pop(now, session.id, session.next_sequence(class))
        {
            let bytes = session.send_block(&mut step, block);
            if paced {
                step.path.pace.spend(bytes);
            }
        }
    }

    /// Where a handshake is called for, if anywhere.
    fn dial_target(&self, now: Micros) -> Option<SocketAddr> {
        let wanted = self.path.priority || self.queues.iter().any(|queue| !queue.is_empty());
        let missing = self.address.filter(|address| self.sessions.iter().all(|session| session.address != *address));
        if wanted && missing.is_some() {
            return missing;
        }
        let current = &self.sessions[self.current(now)?];
        let in_use = wanted || current.doubted || current.is_usable(now);
        (in_use && current.needs_replacing(now)).then_some(current.address)
    }

    /// Starts, repeats or ends a handshake, as needed.
    fn connect(&mut self, now: Micros, shared: &Shared, out: &mut Output) {
        let (target, interval) = (self.dial_target(now), HELLO_INTERVALS[self.hellos.min(HELLO_INTERVALS.len() - 1)]);
        if self.dial.take_if(|dial| Some(dial.to) != target || now > dial.started_at + DIAL_LIFETIME).is_some() {
            self.ids_changed = true;
        }
        if let Some(to) = target.filter(|_| self.dial.is_none() && now >= self.dial_at) {
            self.dial_at = now + if self.is_stranger() { STRANGER_DIAL_INTERVAL } else { interval };
            let mut id = [0; 4];
            aws_lc_rs::rand::fill(&mut id).expect("the system has randomness");
            let id = u32::from_le_bytes(id);
            let dial = |(state, hello)| Dial { id, to, state, hello, started_at: now, resend_at: now, welcomes: 0 };
            self.dial = shared.config.identity.hello(id, &self.key).map(dial).map(Box::new);
            self.ids_changed = true;
        }
        if let Some(dial) = self.dial.as_mut().filter(|dial| now >= dial.resend_at) {
            (0..persistence(self.hellos))
                .for_each(|_| out.datagram(dial.to, |wire| wire.extend_from_slice(&dial.hello)));
            dial.resend_at = on_tick(now + interval);
            self.hellos += 1;
        }
    }

    pub fn on_welcome(&mut self, now: Micros, shared: &Shared, id: u32, welcome: &Handshake, out: &mut Output) {
        let Some(dial) = self.dial.as_mut().filter(|dial| dial.id == id && dial.welcomes < MAX_WELCOMES) else {
            return;
        };
        dial.welcomes += 1;
        let Some(keys) = shared.config.identity.finish(&mut dial.state, welcome).filter(|keys| keys.peer == self.key)
        else {
            return shared.counters.handshakes_refused.add(1);
        };
        let address = dial.to;
        self.dial = None;
        let at = self.open(now, shared, id, address, keys);
        self.sessions[at].ping(&mut Step { now, shared, path: &mut self.path, out });
        self.resume(now, shared, out);
    }

    /// Adds a session, and returns its place.
    pub fn open(&mut self, now: Micros, shared: &Shared, id: u32, address: SocketAddr, keys: Keys) -> usize {
        shared.counters.handshakes.add(1);
        (self.ids_changed, self.unreachable_since) = (true, NEVER);
        // Two processes cannot share an address, so the one that was there has gone.
        self.sessions.retain(|old| old.address != address || (old.keys.instance == keys.instance && !old.doubted));
        if self.sessions.len() == MAX_SESSIONS {
            let current = self.current(now);
            let others = (0..MAX_SESSIONS).filter(|at| Some(*at) != current);
            self.sessions.remove(others.min_by_key(|&at| self.sessions[at].heard_at).unwrap_or(0));
        }
        // When dials cross, both sides settle on the lower id, so that reports can ride on messages.
        let yields = self
            .sessions
            .last()
            .is_some_and(|last| last.address == address && now < last.opened_at + CROSSED_WITHIN && last.id < id);
        let at = self.sessions.len() - usize::from(yields);
        let mut session = Session::new(now, shared, id, address, keys);
        session.retired = yields;
        for old in &mut self.sessions[..at] {
            old.retired |= old.address == address;
        }
        self.sessions.insert(at, session);
        at
    }

    pub fn on_reset(&mut self, now: Micros, shared: &Shared, id: u32, out: &mut Output) {
        if let Some(session) = self.sessions.iter_mut().find(|session| session.id == id && !session.doubted) {
            session.doubted = true;
            session.ping(&mut Step { now, shared, path: &mut self.path, out });
            self.connect(now, shared, out);
        }
    }

    /// Takes sealed datagrams of one session.
    pub fn on_sealed(
        &mut self,
        now: Micros,
        shared: &Shared,
        id: u32,
        batch: &mut [u8],
        segment: usize,
        out: &mut Output,
    ) {
        let Some(session) = self.sessions.iter_mut().find(|session| session.id == id) else { return };
        let mut step = Step { now, shared, path: &mut self.path, out };
        for datagram in batch.chunks_mut(segment) {
            if !session.receive(&mut step, datagram) {
                shared.counters.datagrams_rejected.add(1);
            } else if self.dial.is_none() {
                self.hellos = 0;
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
        match &self.dial {
            Some(dial) => consider(dial.resend_at),
            None if self.dial_target(now).is_some() => consider(self.dial_at),
            None => {}
        }
        if let Some(current) = self.current(now).map(|at| &self.sessions[at]) {
            if self.path.priority {
                consider(current.ping_at());
            }
            let bulk_waits = !self.queues[Class::Bulk as usize].is_empty();
            if bulk_waits && current.is_usable(now) && current.has_room(Class::Bulk, self.path.window(Class::Bulk)) {
                consider(self.path.pace.refilled_at());
            }
        }
        if self.queues.iter().any(|queue| !queue.is_empty()) {
            consider(on_tick(now + 200 * MS));
        }
        deadline
    }
}
