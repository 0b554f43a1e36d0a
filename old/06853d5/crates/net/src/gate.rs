//! Deals with datagrams from addresses that have proved nothing yet. No answer is larger than what caused it.

use std::{
    collections::{HashMap, VecDeque},
    net::SocketAddr,
};

use crate::{
    Micros, SECOND,
    endpoint::Shared,
    handshake::{Handshake, Keys},
    limits::Bucket,
    output::Output,
    session,
    wire::{Kind, prefix},
};

/// With the rates below, this bounds the number of unconfirmed sessions.
const CONFIRM_WITHIN: Micros = 3 * SECOND;
/// A handshake costs about 0.3 ms on the receiving thread.
const STRANGER_HELLOS_PER_S: u64 = 300;
const PRIORITY_HELLOS_PER_S: u64 = 10;
const RESETS_PER_S: u64 = 5000;

struct Unconfirmed {
    from: SocketAddr,
    hello: Handshake,
    welcome: Handshake,
    keys: Keys,
}

pub struct Gate {
    unconfirmed: HashMap<u32, Unconfirmed>,
    by_age: VecDeque<(Micros, u32)>,
    strangers: Bucket,
    /// Each address of a peer with priority has its own allowance, which no flood from elsewhere can use up.
    reserved: HashMap<SocketAddr, Bucket>,
    resets: Bucket,
}

impl Gate {
    pub fn new() -> Self {
        Self {
            unconfirmed: HashMap::new(),
            by_age: VecDeque::new(),
            strangers: Bucket::new(STRANGER_HELLOS_PER_S, STRANGER_HELLOS_PER_S / 3),
            reserved: HashMap::new(),
            resets: Bucket::new(RESETS_PER_S, RESETS_PER_S / 5),
        }
    }

    /// Moves a peer's reserved allowance from one address to another.
    pub fn reserve(&mut self, old: Option<SocketAddr>, new: Option<SocketAddr>) {
        if old != new {
            old.and_then(|address| self.reserved.remove(&address));
            self.reserved.extend(new.map(|at| (at, Bucket::new(PRIORITY_HELLOS_PER_S, PRIORITY_HELLOS_PER_S))));
        }
    }

    pub fn on_hello(
        &mut self,
        now: Micros,
        shared: &Shared,
        from: SocketAddr,
        id: u32,
        hello: &Handshake,
        out: &mut Output,
    ) {
        while let Some((_, expired)) = self.by_age.pop_front_if(|(at, _)| now > *at + CONFIRM_WITHIN) {
            self.unconfirmed.remove(&expired);
        }
        if !self.unconfirmed.contains_key(&id) {
            let allowed =
                self.reserved.get_mut(&from).is_some_and(|own| own.admit(now, 1)) || self.strangers.admit(now, 1);
            let Some((keys, welcome)) = allowed.then(|| shared.config.identity.welcome(id, hello)).flatten() else {
                return shared.counters.handshakes_refused.add(1);
            };
            self.unconfirmed.insert(id, Unconfirmed { from, hello: *hello, welcome, keys });
            self.by_age.push_back((now, id));
        }
        if let Some(known) = self.unconfirmed.get(&id).filter(|known| known.from == from && known.hello == *hello) {
            out.datagram(from, |wire| wire.extend_from_slice(&known.welcome));
        }
    }

    /// Takes a sealed datagram that belongs to no session. If it proves that the initiator of a handshake has its keys
    /// and hears us at its address, returns both.
    pub fn on_sealed(
        &mut self,
        now: Micros,
        from: SocketAddr,
        id: u32,
        datagram: &[u8],
        out: &mut Output,
    ) -> Option<(Keys, SocketAddr)> {
        let Some(known) = self.unconfirmed.get(&id) else {
            let reset = prefix(Kind::Reset, id);
            if self.resets.admit(now, 1) {
                out.datagram(from, |wire| wire.extend_from_slice(&reset));
            }
            return None;
        };
        session::unseal(&known.keys, &mut datagram.to_vec())?;
        self.unconfirmed.remove(&id).map(|known| (known.keys, known.from))
    }
}
