//! The public handle.

use std::{io, net::SocketAddr, sync::Arc};

use bytes::Bytes;
use tidewater_rules::PublicKey;
use tidewater_runtime::Thread;

use crate::{Class, Config, LinkStats, Links, Socket, Stats, UsualLoss, driver::Driver};

/// A node's connection to its peers. Dropping it stops its threads and discards what it has not sent.
pub struct Network {
    driver: Arc<Driver>,
    threads: Vec<Arc<dyn Thread>>,
}

impl Network {
    /// Starts the threads. `handler` gets the messages that came together, each with its sender. It runs on the network's
    /// threads, so it should only pass them on; it may call [`Network::send`].
    pub fn start(
        config: Config,
        socket: Arc<dyn Socket>,
        handler: impl Fn(Vec<(PublicKey, Bytes)>) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        config.check()?;
        let mut network = Self { driver: Arc::new(Driver::new(config, socket)), threads: Vec::new() };
        network.driver.spawn(handler, &mut network.threads)?;
        Ok(network)
    }

    /// Says where a peer listens, best first. It is dialled when there is something to send, at any of the addresses that
    /// answers, and remembered until `forget`.
    pub fn set_addresses(&self, key: PublicKey, addresses: &[SocketAddr]) {
        let driver = &self.driver;
        driver.inline(|out| driver.endpoint.configure(driver.now(), key, out, |peer| peer.set_addresses(addresses)));
    }

    /// For a peer with one address.
    pub fn set_address(&self, key: PublicKey, address: SocketAddr) {
        self.set_addresses(key, &[address]);
    }

    /// A peer with priority is dialled at once and kept warm, and does not compete with strangers for handshakes
    /// or memory.
    pub fn set_priority(&self, key: PublicKey, priority: bool) {
        let driver = &self.driver;
        driver.inline(|out| driver.endpoint.configure(driver.now(), key, out, |peer| peer.path.priority = priority));
    }

    /// Names the peers whose messages this node cannot do without. They are assembled in memory of their own, as those of
    /// peers with priority are, and not in the pool that strangers can use up.
    pub fn set_feeders(&self, keys: impl IntoIterator<Item = PublicKey>) {
        let keys = keys.into_iter().collect();
        *self.driver.endpoint.shared.feeders.write() = keys;
    }

    pub fn is_feeder(&self, key: &PublicKey) -> bool {
        self.driver.endpoint.shared.feeders.read().contains(key)
    }

    /// Drops a peer's address, priority, sessions and queued messages. It may dial in again as a stranger.
    pub fn forget(&self, key: &PublicKey) {
        self.driver.inline(|out| self.driver.endpoint.forget(self.driver.now(), key, out));
    }

    /// The configured address of a peer that is in use, or else the verified address that it dialled in from.
    pub fn address_of(&self, key: &PublicKey) -> Option<SocketAddr> {
        self.driver.endpoint.address_of(self.driver.now(), key)
    }

    /// Sends a message to each peer in `to` but this node, without blocking. A message that is empty, larger than
    /// [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES) or for an unknown peer counts in [`Stats::messages_dropped`].
    pub fn send(&self, to: &[PublicKey], class: Class, message: Bytes) {
        self.send_all([(to.to_vec(), class, message)]);
    }

    /// Sends several messages, each as by [`Network::send`]. The small ones for one peer share datagrams.
    pub fn send_all(&self, messages: impl IntoIterator<Item = (Vec<PublicKey>, Class, Bytes)>) {
        self.driver.send_all(messages);
    }

    /// Makes the node's links, which their owner drives. `wake` is called when another thread has left them something.
    ///
    /// # Panics
    /// If it is called twice.
    pub fn links(&self, wake: impl Fn() + Send + Sync + 'static) -> Links {
        let driver = &self.driver;
        assert!(driver.wake_links.set(Box::new(wake)).is_ok(), "a network has one set of links");
        driver.inline(|out| driver.endpoint.open_links(driver.now(), out));
        Links::new(driver.clone())
    }

    /// Sends `contents` at once, on this thread, in plain datagrams that hold `each_bytes` of it. They are sealed and paid
    /// for, but never copied, acknowledged or queued, so coding and repair are the caller's. Those that arrive together
    /// are handed over as one message, end to end. `each_bytes` must leave room for
    /// [`PLAIN_OVERHEAD_BYTES`](crate::PLAIN_OVERHEAD_BYTES), and a peer that has no session gets nothing.
    pub fn send_plain(&self, to: &PublicKey, contents: &[u8], each_bytes: usize) {
        self.driver.inline(|out| self.driver.endpoint.send_plain(self.driver.now(), to, contents, each_bytes, out));
    }

    /// Whether the line has room for plain datagrams, which have the lowest priority. Send them if so. Once they have
    /// `waited` for some microseconds, they pass redundancy for a share of the line.
    pub fn has_room_for_plain(&self, bytes: usize, waited: u64) -> bool {
        self.driver.endpoint.shared.pacer.lock().admits_plain(self.driver.now(), waited, bytes)
    }

    /// The rate of this node's line, if it was stated or the line has been full in the last minute.
    pub fn line_bytes_per_s(&self) -> Option<u64> {
        self.driver.endpoint.shared.pacer.lock().line_bytes_per_s()
    }

    /// The loss on a typical link to a configured peer.
    pub fn usual_loss(&self) -> UsualLoss {
        let loss = self.driver.endpoint.shared.usual_loss(self.driver.now());
        let stay = if loss.is_by_datagram { loss.stay } else { loss.send_stay };
        UsualLoss { datagrams: loss.rate, run: 1.0 / (1.0 - stay) }
    }

    /// The rate to which the caller should fit what it has in flight, if the line was stated or has been full.
    pub fn limit_bytes_per_s(&self) -> Option<u64> {
        self.driver.endpoint.shared.pacer.lock().limit_bytes_per_s(self.driver.now())
    }

    /// Whether long messages of a class to a peer still wait to leave, or are overdue there. A repeat would only add to them.
    pub fn is_backed_up(&self, key: &PublicKey, class: Class) -> bool {
        self.driver.endpoint.is_backed_up(self.driver.now(), key, class)
    }

    /// Whether a `Bulk` message of over 16 KiB from a peer has begun to arrive, and more of it has come within a second.
    pub fn is_arriving(&self, key: &PublicKey) -> bool {
        self.driver.endpoint.is_arriving(self.driver.now(), key)
    }

    /// Whether any part of such a message has come after `time` on the runtime's clock, even if it is whole by now.
    pub fn has_sent_since(&self, key: &PublicKey, time: u64) -> bool {
        self.driver.endpoint.has_sent_since(key, time)
    }

    /// When this node last heard from any peer, on its runtime's clock. Zero if it never has.
    pub fn heard_at(&self) -> u64 {
        self.driver.endpoint.shared.reach.heard_at()
    }

    /// Whether some peer that it still talks to has reached this node unasked, which a NAT or a firewall would prevent.
    pub fn is_callable(&self) -> bool {
        self.driver.endpoint.shared.reach.is_callable(self.driver.now())
    }

    /// Describes a peer that was dialled in the last minute and speaks none of this node's wire versions.
    pub fn version_mismatch(&self) -> Option<String> {
        self.driver.endpoint.shared.reach.mismatch(self.driver.now())
    }

    pub fn stats(&self) -> Stats {
        self.driver.stats()
    }

    /// `None` for a peer that is neither configured nor connected.
    pub fn link_stats(&self, key: &PublicKey) -> Option<LinkStats> {
        self.driver.endpoint.link_stats(self.driver.now(), key)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.driver.stop();
        for thread in &self.threads {
            thread.wake();
            thread.join();
        }
    }
}
