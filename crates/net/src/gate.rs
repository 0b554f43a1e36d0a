//! Deals with datagrams from addresses that have proved nothing yet. No answer is larger than what caused it.

use std::{
    collections::{HashMap, VecDeque},
    net::SocketAddr,
};

use crate::{
    Micros, SECOND,
    handshake::{Handshake, Keys},
    limits::Bucket,
    output::Output,
    session,
    wire::{Kind, prefix},
};

/// With the rates below, this bounds the number of unconfirmed sessions.
const CONFIRM_WITHIN: Micros = 3 * SECOND;
/// A handshake costs about 0.3 ms.
const STRANGER_HELLOS_PER_S: u64 = 300;
const PRIORITY_HELLOS_PER_S: u64 = 10;
const RESETS_PER_S: u64 = 5000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Hello {
    pub from: SocketAddr,
    pub id: u32,
    pub datagram: Handshake,
}

struct Unconfirmed {
    hello: Hello,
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

    pub fn is_reserved(&self, address: SocketAddr) -> bool {
        self.reserved.contains_key(&address)
    }

    /// Repeats the welcome to a copy of a hello, and says whether its id is taken.
    pub fn answer(&mut self, now: Micros, hello: &Hello, out: &mut Output) -> bool {
        while let Some((_, expired)) = self.by_age.pop_front_if(|(at, _)| now > *at + CONFIRM_WITHIN) {
            self.unconfirmed.remove(&expired);
        }
        let known = self.unconfirmed.get(&hello.id);
        if let Some(known) = known.filter(|known| known.hello == *hello) {
            out.datagram(hello.from, |wire| wire.extend_from_slice(&known.welcome));
        }
        known.is_some()
    }

    /// Whether a new hello is worth a key exchange now.
    pub fn admit(&mut self, now: Micros, from: SocketAddr) -> bool {
        self.reserved.get_mut(&from).is_some_and(|own| own.admit(now, 1)) || self.strangers.admit(now, 1)
    }

    pub fn welcome(&mut self, now: Micros, hello: &Hello, keys: Keys, welcome: Handshake, out: &mut Output) {
        self.unconfirmed.entry(hello.id).or_insert(Unconfirmed { hello: *hello, welcome, keys });
        self.by_age.push_back((now, hello.id));
        self.answer(now, hello, out);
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
        self.unconfirmed.remove(&id).map(|known| (known.keys, known.hello.from))
    }
}
