//! The public handle.

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use tidewater_rules::PublicKey;

use crate::{Class, Config, LinkStats, Socket, Stats, driver::Driver, message::Outgoing};

/// A node's connection to its peers. Dropping it stops its threads and discards what it has not sent.
pub struct Network {
    driver: Arc<Driver>,
    threads: Vec<JoinHandle<()>>,
}

impl Network {
    /// Starts the threads. `handler` gets each message with its sender. It runs on the receiving thread, so it should
    /// only pass the message on; it may call [`Network::send`].
    pub fn start(
        config: Config,
        socket: Arc<dyn Socket>,
        handler: impl Fn(PublicKey, Bytes) + Send + 'static,
    ) -> io::Result<Self> {
        config.check()?;
        let mut network = Self { driver: Arc::new(Driver::new(config, socket)), threads: Vec::new() };
        network.driver.spawn(handler, &mut network.threads)?;
        Ok(network)
    }

    /// Says where a peer listens. It is dialled when there is something to send, and remembered until `forget`.
    pub fn set_address(&self, key: PublicKey, mut address: SocketAddr) {
        address.set_ip(address.ip().to_canonical());
        let driver = &self.driver;
        driver.inline(|out| driver.endpoint.configure(driver.now(), key, out, |peer| peer.address = Some(address)));
    }

    /// A peer with priority is dialled at once and kept warm, and does not compete with strangers for handshakes,
    /// memory or redundancy.
    pub fn set_priority(&self, key: PublicKey, priority: bool) {
        let driver = &self.driver;
        driver.inline(|out| driver.endpoint.configure(driver.now(), key, out, |peer| peer.path.priority = priority));
    }

    /// Drops a peer's address, priority, sessions and queued messages. It may dial in again as a stranger.
    pub fn forget(&self, key: &PublicKey) {
        self.driver.inline(|out| self.driver.endpoint.forget(self.driver.now(), key, out));
    }

    /// The configured address of a peer, or else the verified address that it dialled in from.
    pub fn address_of(&self, key: &PublicKey) -> Option<SocketAddr> {
        self.driver.endpoint.address_of(self.driver.now(), key)
    }

    /// Sends a message to each peer in `to` but this node, without blocking. A message that is empty, larger than
    /// [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES) or for an unknown peer counts in [`Stats::messages_dropped`].
    pub fn send(&self, to: &[PublicKey], class: Class, message: Bytes) {
        let (shared, bytes) = (&self.driver.endpoint.shared, message.len());
        match Outgoing::new(class, message, shared.config.datagram_bytes) {
            Some(message) => self.driver.send(&Arc::new(message), to),
            None => {
                tracing::error!(bytes, "dropped a message that is empty or too large");
                shared.counters.messages_dropped.add(to.len());
            }
        }
    }

    pub fn stats(&self) -> Stats {
        self.driver.endpoint.shared.counters.read()
    }

    /// `None` for a peer that is neither configured nor connected.
    pub fn link_stats(&self, key: &PublicKey) -> Option<LinkStats> {
        self.driver.endpoint.link_stats(self.driver.now(), key)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.driver.stop();
        // The handler may hold the last reference, and a thread cannot wait for itself.
        for handle in self.threads.drain(..).filter(|handle| handle.thread().id() != thread::current().id()) {
            _ = handle.join();
        }
    }
}
