//! Settings.

use std::{io, ops::RangeInclusive, thread};

use tidewater_rules::{ChainId, SecretKey};

use crate::handshake::Identity;

/// The allowed values of [`Config::datagram_bytes`].
pub const DATAGRAM_BYTES: RangeInclusive<usize> = 512..=60_000;

/// The identity and limits of one node's network.
#[derive(Clone)]
pub struct Config {
    pub(crate) identity: Identity,
    /// The largest UDP payload sent. It must fit the path's MTU. Peers may use different sizes.
    pub datagram_bytes: usize,
    /// How many peers without a configured address or priority may hold sessions.
    pub max_strangers: usize,
    /// Threads that code, encrypt and send `Urgent` messages.
    pub send_threads: usize,
    /// The pace of `Bulk` messages to one peer.
    pub bulk_bytes_per_s: u64,
    /// The cap on redundancy to one peer. Repair has a second allowance of the same size.
    pub link_redundancy_bytes_per_s: u64,
    /// The cap on redundancy to all peers together.
    pub node_redundancy_bytes_per_s: u64,
}

impl Config {
    /// The defaults. `secret` signs a fresh link key and is not kept.
    pub fn new(secret: &SecretKey, chain: ChainId) -> Self {
        Self {
            identity: Identity::new(secret, chain),
            datagram_bytes: 1200,
            max_strangers: 1024,
            send_threads: thread::available_parallelism().map_or(1, |cores| cores.get().min(4)),
            bulk_bytes_per_s: 100_000_000,
            link_redundancy_bytes_per_s: 64_000_000,
            node_redundancy_bytes_per_s: 500_000_000,
        }
    }

    pub(crate) fn check(&self) -> io::Result<()> {
        let problem = if !DATAGRAM_BYTES.contains(&self.datagram_bytes) {
            let (least, most) = DATAGRAM_BYTES.into_inner();
            format!("datagram_bytes is {}, but must be from {least} to {most}", self.datagram_bytes)
        } else if self.send_threads == 0 || self.bulk_bytes_per_s == 0 || self.link_redundancy_bytes_per_s == 0 {
            "send_threads, bulk_bytes_per_s and link_redundancy_bytes_per_s must be above 0".to_owned()
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, problem))
    }
}
