//! One stream on each link between peers that give each other priority. The caller's loop drives all of them.
//!
//! Messages are cut into numbered *symbols*, one to a datagram. Under loss each send also has parity, which covers the
//! last few sends, so that a later one mends an earlier one without a round trip. Then come repairs
//! of reported holes, and a timeout. The sessions lend their keys and routes, and deal with silence and restarts.

mod backlog;
pub(crate) mod format;
pub(crate) mod handover;
mod link;
pub(crate) mod mesh;
mod protection;
mod reassembly;
mod receiver;
mod sender;
mod stream;
mod window;

use std::sync::Arc;

use bytes::Bytes;
use tidewater_rules::PublicKey;
use tidewater_runtime::Watch;

use self::mesh::Mesh;
use crate::{Class, PROMPT_KIND, driver::Driver, output::Output, wire::Kind};

const _: () = assert!(Kind::Prompt as u8 == PROMPT_KIND);

/// How hard a link tries for a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effort {
    /// Repaired. Its first send fails about once in 100, or less.
    Sure,
    /// Repaired. Its first send fails about three times in 100.
    Light,
    /// For the latest state of something. It has a few copies, and is neither acknowledged nor repaired, unless it
    /// leaves with other messages, needs more than a datagram, or losses take whole sends. Then it goes as `Light`.
    Once,
}

impl Effort {
    /// For a peer without a link.
    pub(crate) fn class(self) -> Class {
        match self {
            Effort::Sure | Effort::Light => Class::Urgent,
            Effort::Once => Class::Gossip,
        }
    }
}

/// A node's links. It has no thread: its owner calls [`receive`](Links::receive) and then [`flush`](Links::flush)
/// whenever it is woken. A message arrives whole and at most once, in any order, and never waits behind a much longer one.
///
/// Two peers have a link while both have made their `Links` and give each other priority. Until each has learnt that,
/// messages go as by [`Network::send`](crate::Network::send), and so come to the other's handler.
pub struct Links {
    driver: Arc<Driver>,
    mesh: Mesh,
    out: Output,
}

impl Links {
    pub(crate) fn new(driver: Arc<Driver>) -> Self {
        Self { driver, mesh: Mesh::new(), out: Output::default() }
    }

    /// Queues a message for each peer in `to` but this node. Nothing leaves before the next flush.
    pub fn send(&mut self, to: &[PublicKey], effort: Effort, message: Bytes) {
        self.mesh.send(self.driver.now(), &self.driver.endpoint.shared, to, effort, message);
    }

    /// Makes one send to each peer for which anything is queued or due, in the order in which they were first named.
    /// Returns when to call again, on the runtime's clock: `u64::MAX` if nothing is pending, and a time that has passed
    /// if more waits than one send holds.
    pub fn flush(&mut self) -> u64 {
        let Self { driver, mesh, out } = self;
        mesh.begin_flush(driver.now(), &driver.endpoint.shared);
        while mesh.flush_next(driver.now(), &driver.endpoint, out) {
            driver.flush(out);
        }
        if !mesh.unlinked.is_empty() {
            driver.send_all(mesh.unlinked.drain(..).map(|(to, effort, message)| (to, effort.class(), message)));
        }
        mesh.deadline()
    }

    /// The messages in one read of the socket, which never waits. If it leaves datagrams unread, the watch stays ready.
    pub fn receive(&mut self) -> Vec<(PublicKey, Bytes)> {
        let Self { driver, mesh, out } = self;
        let shared = &driver.endpoint.shared;
        mesh.receive_strays(driver.now(), shared, out);
        let read = driver.socket.receive_prompt(&mut |arrival, batch, segment| {
            mesh.receive(driver.now(), shared, arrival, batch, segment, out);
        });
        if let Err(error) = read {
            tracing::warn!(%error, "cannot receive");
        }
        driver.flush(out);
        std::mem::take(&mut out.delivered)
    }

    /// Lets the owner sleep until datagrams come.
    pub fn watch(&self, watch: &mut Watch) {
        self.driver.socket.watch_prompt(watch);
    }

    /// Whether a peer is down, a flush has left messages for it waiting, or some are overdue there. A repeat would only add to them.
    pub fn is_backed_up(&self, key: &PublicKey) -> bool {
        let now = self.driver.now();
        self.mesh.is_backed_up(now, key).unwrap_or_else(|| self.driver.endpoint.is_backed_up(now, key, Class::Urgent))
    }

    /// The owner's periods for sending should be no shorter than this many microseconds. It is zero unless the line is
    /// slow, or drops packets beyond some rate.
    pub fn shortest_tick(&self) -> u64 {
        self.mesh.shortest_tick
    }

    /// The least round trip of late to one peer, in microseconds. `None` if it has no link, or is down.
    pub fn least_round_trip(&self, key: &PublicKey) -> Option<u64> {
        self.mesh.least_round_trip(key)
    }

    /// The distance to the peers, in microseconds: two thirds of the links have had a round trip as short as this lately.
    /// It follows links that have got longer after two seconds, and so it does a queue that never drains in that time.
    pub fn usual_round_trip(&self) -> Option<u64> {
        self.mesh.usual_round_trip
    }

    /// Whether over three quarters of the peers have stopped acknowledging what this node sends.
    pub fn is_unheard(&self) -> bool {
        self.mesh.is_unheard
    }
}
