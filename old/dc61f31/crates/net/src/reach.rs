//! What a node learns of its own place in the network: whether it hears anyone, and whether anyone can call it.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidewater_rules::PublicKey;

use crate::{Micros, SECOND};

/// NATs and firewalls let answers in for up to this long after a flow's last datagram.
const FLOW_LIFETIME: Micros = 300 * SECOND;
/// A node counts as callable for this long after it last heard a peer that had called it.
const CALLABLE_FOR: Micros = 600 * SECOND;
/// A clash of versions is logged once in this time, and reported for as long.
const MISMATCH_LASTS: Micros = 60 * SECOND;

/// Shared by all peers.
#[derive(Default)]
pub struct Reach {
    heard_at: AtomicU64,
    callable_until: AtomicU64,
    mismatch: Mutex<Option<(Micros, String)>>,
}

impl Reach {
    /// When the last authentic datagram came, or zero.
    pub fn heard_at(&self) -> Micros {
        self.heard_at.load(Relaxed)
    }

    pub fn is_callable(&self, now: Micros) -> bool {
        now < self.callable_until.load(Relaxed)
    }

    pub fn on_mismatch(&self, now: Micros, peer: &PublicKey, address: SocketAddr, words: String) {
        if self.mismatch(now).is_none() {
            tracing::warn!(%peer, %address, "{words}");
            *self.mismatch.lock() = Some((now, format!("with {address} it has {words}")));
        }
    }

    pub fn mismatch(&self, now: Micros) -> Option<String> {
        self.mismatch.lock().as_ref().filter(|(at, _)| now < at + MISMATCH_LASTS).map(|(_, words)| words.clone())
    }
}

/// The recent traffic with one peer. A call proves that this node can be called only if no such traffic had opened the way.
#[derive(Default)]
pub struct Acquaintance {
    /// Until when each side's NAT may be open to the other, for what this node has heard and for its hellos.
    heard_until: Micros,
    dialled_until: Micros,
    has_called: bool,
}

impl Acquaintance {
    /// See [`Keys::is_cold`](crate::handshake::Keys::is_cold).
    pub fn is_cold(&self, now: Micros) -> bool {
        now >= self.heard_until
    }

    pub fn on_dial(&mut self, now: Micros) {
        self.dialled_until = now + FLOW_LIFETIME;
    }

    /// The peer has no other session than one that opens now, which `is_cold_call` if it has dialled and has said so.
    pub fn on_first_session(&mut self, now: Micros, is_cold_call: bool) {
        self.has_called = is_cold_call && self.is_cold(now) && now >= self.dialled_until;
    }

    pub fn on_heard(&mut self, now: Micros, reach: &Reach) {
        self.heard_until = now + FLOW_LIFETIME;
        reach.heard_at.store(now, Relaxed);
        if self.has_called {
            reach.callable_until.store(now + CALLABLE_FOR, Relaxed);
        }
    }
}
