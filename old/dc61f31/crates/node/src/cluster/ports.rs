//! Loopback ports that stay free while a node restarts.
//!
//! The kernel gives outgoing connections ports from one range, so a port outside it is never taken by chance. Clusters on
//! one machine share the ports in blocks: whoever listens on a block's first port owns the block.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::RangeInclusive,
};

use anyhow::{Context, Result, ensure};
use rand::seq::SliceRandom;

/// Clusters with fixed ports stay below this one.
pub(super) const FIRST: u16 = 16_384;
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
        let (mut ports, mut claims) = (Vec::new(), Vec::new());
        for block in blocks_by_preference(&ephemeral_ports()?) {
            if ports.len() >= count {
                break;
            }
            if let Ok(claim) = listen(block) {
                claims.push(claim);
                ports.extend((block + 1..=block + (BLOCK - 1)).filter(|port| is_free(*port)));
            }
        }
        ensure!(ports.len() >= count, "only {} of {count} loopback ports from {FIRST} up are free", ports.len());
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

/// The ports that the kernel gives to outgoing connections.
fn ephemeral_ports() -> Result<RangeInclusive<u16>> {
    const SETTING: &str = "/proc/sys/net/ipv4/ip_local_port_range";
    let text = std::fs::read_to_string(SETTING).with_context(|| format!("cannot read {SETTING}"))?;
    let (low, high) = text.trim().split_once('\t').with_context(|| format!("{SETTING} holds no range"))?;
    Ok(low.parse()?..=high.parse()?)
}

/// The first port of each block, in random order. Blocks with an ephemeral port come last.
fn blocks_by_preference(ephemeral: &RangeInclusive<u16>) -> Vec<u16> {
    let mut blocks: Vec<u16> = (FIRST..=u16::MAX).step_by(BLOCK.into()).collect();
    blocks.shuffle(&mut rand::rng());
    blocks.sort_by_key(|block| *block <= *ephemeral.end() && *ephemeral.start() <= block + (BLOCK - 1));
    blocks
}

fn listen(port: u16) -> std::io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

fn is_free(port: u16) -> bool {
    listen(port).is_ok() && UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_are_chosen_outside_the_kernels_range_wherever_that_lies() {
        for ephemeral in [32_768..=60_999, 16_384..=32_767, 20_001..=40_001] {
            let preferred = &blocks_by_preference(&ephemeral)[..256];
            let mut ports = preferred.iter().flat_map(|block| *block..=block + (BLOCK - 1));
            assert!(ports.all(|port| !ephemeral.contains(&port)), "{ephemeral:?}");
        }
    }
}
