//! Tells the network where peers are, and remembers which of them are gateways.

use std::{
    collections::{HashMap, HashSet},
    net::{SocketAddr, ToSocketAddrs},
};

use parking_lot::{Mutex, RwLock};
use tidewater_net::Network;
use tidewater_rules::{PublicKey, Schedule};

/// The most followers whose addresses are kept.
const MAX_FOLLOWERS: usize = 4096;

#[derive(Default)]
struct Followers {
    /// When each was last named, counted in namings.
    named: HashMap<PublicKey, u64>,
    namings: u64,
}

#[derive(Default)]
pub struct Peers {
    /// Each member of a current epoch, with the address that the network has for it.
    gateways: RwLock<HashMap<PublicKey, Option<SocketAddr>>>,
    followers: Mutex<Followers>,
}

/// Looks a `host:port` up, preferring an address that a socket bound to `local` can reach. This may block.
pub fn resolve(address: &str, local: SocketAddr) -> Option<SocketAddr> {
    let found = address.to_socket_addrs().inspect_err(|error| tracing::debug!(address, %error, "cannot resolve"));
    found.ok()?.min_by_key(|found| found.is_ipv4() != local.is_ipv4())
}

impl Peers {
    pub fn is_gateway(&self, key: &PublicKey) -> bool {
        self.gateways.read().contains_key(key)
    }

    /// Follows the members of the schedule's epochs. A gateway keeps its links to them `warm`. Returns the addresses
    /// that could not be looked up, which is why this may block.
    pub fn set_gateways(&self, network: &Network, schedule: &Schedule, local: SocketAddr, warm: bool) -> Vec<String> {
        let ids: HashSet<_> = schedule.epochs().flat_map(|epoch| &epoch.members).map(|member| member.id).collect();
        let members = ids.into_iter().filter_map(|id| schedule.member(id));
        let members: HashMap<_, _> = members.map(|member| (member.key, &member.address)).collect();
        let gone: Vec<_> = self.gateways.write().extract_if(|key, _| !members.contains_key(key)).collect();
        // A gateway that has left may still be talking to this node, so its link stays, as a follower's.
        for (key, _) in gone {
            network.set_priority(key, false);
            self.remember(network, key);
        }
        let mut unresolved = Vec::new();
        for (key, name) in members {
            let known = *self.gateways.write().entry(key).or_default();
            match resolve(name, local) {
                Some(address) if known != Some(address) => {
                    self.gateways.write().insert(key, Some(address));
                    network.set_address(key, address);
                    network.set_priority(key, warm);
                }
                None if known.is_none() => unresolved.push(name.clone()),
                _ => {}
            }
        }
        unresolved
    }

    /// Takes another node's word for where a follower is. It never moves a gateway.
    pub fn set_follower(&self, network: &Network, key: PublicKey, address: SocketAddr) {
        if !self.is_gateway(&key) {
            network.set_address(key, address);
            self.remember(network, key);
        }
    }

    fn remember(&self, network: &Network, key: PublicKey) {
        let Followers { named, namings } = &mut *self.followers.lock();
        *namings += 1;
        named.insert(key, *namings);
        if named.len() > MAX_FOLLOWERS {
            let old = named.extract_if(|_, last| *last + MAX_FOLLOWERS as u64 * 3 / 4 < *namings);
            old.filter(|(key, _)| !self.is_gateway(key)).for_each(|(key, _)| network.forget(&key));
        }
    }
}
