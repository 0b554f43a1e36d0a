//! Settings.

use std::{io, ops::RangeInclusive};

use tidewater_rules::{ChainId, SecretKey};
use tidewater_runtime::Runtime;

use crate::handshake::{Entropy, Identity};

/// The allowed values of [`Config::datagram_bytes`].
pub const DATAGRAM_BYTES: RangeInclusive<usize> = 512..=60_000;
/// The size that fits any path.
pub const PLAIN_DATAGRAM_BYTES: usize = 1200;

/// The identity and limits of one node's network.
#[derive(Clone)]
pub struct Config {
    pub(crate) identity: Identity,
    pub(crate) runtime: Runtime,
    /// The largest UDP payload sent. It must fit the path's MTU. Peers may use different sizes.
    pub datagram_bytes: usize,
    /// How many peers without a configured address or priority may hold sessions.
    pub max_strangers: usize,
    /// The pace of `Bulk` messages to one peer.
    pub bulk_bytes_per_s: u64,
    /// The rate of this node's line toward its peers, with UDP and IP headers. If it is not stated, or is too high,
    /// it is measured when the line runs full.
    pub line_bytes_per_s: Option<u64>,
    /// Shields the peers with priority from the rest. Those share this rate for all but long `Gossip`, which is never
    /// repaired and so is for the caller to limit. Their handshakes get a thread of low priority.
    pub ration_bytes_per_s: Option<u64>,
    /// Sends `Bulk` and `Gossip` messages of over 32 KiB to one peer each millisecond, to keep the link free for `Urgent` ones.
    pub spaced: bool,
}

impl Config {
    /// The defaults. `secret` signs a fresh link key and is not kept.
    pub fn new(secret: &SecretKey, chain: ChainId) -> Self {
        Self::on(Runtime::system(), Entropy::system(), secret, chain)
    }

    /// The defaults, with threads, time and randomness from elsewhere than the system.
    pub fn on(runtime: Runtime, entropy: Entropy, secret: &SecretKey, chain: ChainId) -> Self {
        Self {
            identity: Identity::new(secret, chain, entropy),
            runtime,
            datagram_bytes: PLAIN_DATAGRAM_BYTES,
            max_strangers: 1024,
            bulk_bytes_per_s: 100_000_000,
            line_bytes_per_s: None,
            ration_bytes_per_s: None,
            spaced: false,
        }
    }

    pub(crate) fn check(&self) -> io::Result<()> {
        let problem = if !DATAGRAM_BYTES.contains(&self.datagram_bytes) {
            let (least, most) = DATAGRAM_BYTES.into_inner();
            format!("datagram_bytes is {}, but must be from {least} to {most}", self.datagram_bytes)
        } else if self.bulk_bytes_per_s == 0 || self.line_bytes_per_s == Some(0) {
            "bulk_bytes_per_s and line_bytes_per_s must be above 0".to_owned()
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::InvalidInput, problem))
    }
}
