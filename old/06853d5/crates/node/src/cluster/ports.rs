//! Loopback ports that stay free while a node restarts.
//!
//! The kernel gives outgoing connections ports from 32768 up, so a lower port is never taken by chance. Clusters on one
//! machine share the range in blocks: whoever listens on a block's first port owns the block.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener, UdpSocket},
};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;

/// Clusters with fixed ports stay below this one.
pub(super) const FIRST: u16 = 16_384;
const END: u16 = 32_768;
const BLOCK: u16 = 64;

/// A claim on some ports, which lasts until it is dropped.
#[derive(Debug)]
pub struct Ports {
    ports: Vec<u16>,
    _claims: Vec<TcpListener>,
}

impl Ports {
    /// Claims `count` ports that are free for both TCP and UDP.
    pub fn claim(count: usize) -> Result<Ports> {
        let mut blocks: Vec<u16> = (FIRST..END).step_by(BLOCK.into()).collect();
        blocks.shuffle(&mut rand::rng());
        let (mut ports, mut claims) = (Vec::new(), Vec::new());
        for block in blocks {
            if ports.len() >= count {
                break;
            }
            if let Ok(claim) = listen(block) {
                claims.push(claim);
                ports.extend((block + 1..block + BLOCK).filter(|port| is_free(*port)));
            }
        }
        ensure!(ports.len() >= count, "only {} of {count} loopback ports from {FIRST} to {END} are free", ports.len());
        ports.truncate(count);
        Ok(Ports { ports, _claims: claims })
    }

    /// Claims the ports of an earlier [`Ports::claim`] again.
    pub fn reclaim(ports: Vec<u16>) -> Result<Ports> {
        let blocks: BTreeSet<u16> = ports.iter().map(|port| port - port % BLOCK).collect();
        let claim = |block| listen(block).with_context(|| format!("another cluster holds the ports from {block} up"));
        Ok(Ports { ports, _claims: blocks.into_iter().map(claim).collect::<Result<_>>()? })
    }

    pub fn list(&self) -> &[u16] {
        &self.ports
    }
}

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

fn is_free(port: u16) -> bool {
    listen(port).is_ok() && UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}
