//! Tells the network where peers are, and remembers which of them are gateways.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use parking_lot::{Mutex, RwLock};
use tidewater_net::Network;
use tidewater_rules::{PublicKey, Schedule};

/// The most followers whose addresses are kept.
const MAX_FOLLOWERS: usize = 4096;

#[derive(Default)]
struct Followers {
    /// When each was last named, counted in namings.
    named: BTreeMap<PublicKey, u64>,
    namings: u64,
}

#[derive(Default)]
pub struct Peers {
    /// Each member of a current epoch, with the addresses that the network has for it.
    gateways: RwLock<BTreeMap<PublicKey, Vec<SocketAddr>>>,
    /// Those whose addresses are known.
    seeds: RwLock<BTreeSet<PublicKey>>,
    /// The addresses in the ledger's latest block, which are newer than those of any epoch.
    registered: Mutex<BTreeMap<PublicKey, String>>,
    followers: Mutex<Followers>,
}

impl Peers {
    /// Says whether that changes anything.
    pub fn set_registered(&self, addresses: BTreeMap<PublicKey, String>) -> bool {
        let mut registered = self.registered.lock();
        std::mem::replace(&mut *registered, addresses) != *registered
    }

    pub fn gateways(&self) -> Vec<PublicKey> {
        self.gateways.read().keys().copied().collect()
    }

    pub fn is_gateway(&self, key: &PublicKey) -> bool {
        self.gateways.read().contains_key(key)
    }

    /// Follows the members of the schedule's epochs. A gateway keeps its links to them `warm`. One for which
    /// `addresses_of` has no answer stays where it was, and can still dial in. Returns the addresses in use.
    pub fn set_gateways(
        &self,
        network: &Network,
        schedule: &Schedule,
        addresses_of: impl Fn(&str) -> Vec<SocketAddr>,
        warm: bool,
    ) -> Vec<String> {
        // Held throughout, so that a call with older addresses cannot end after one with newer.
        let registered = self.registered.lock();
        let ids: BTreeSet<_> = schedule.epochs().flat_map(|epoch| &epoch.members).map(|member| member.id).collect();
        let members = ids.into_iter().filter_map(|id| schedule.member(id));
        let members: BTreeMap<_, _> =
            members.map(|member| (member.key, registered.get(&member.key).unwrap_or(&member.address))).collect();
        let gone: Vec<_> = self.gateways.write().extract_if(.., |key, _| !members.contains_key(key)).collect();
        // A gateway that has left may still be talking to this node, so its link stays, as a follower's.
        for (key, _) in gone {
            network.set_priority(key, false);
            self.remember(network, key);
        }
        for (&key, name) in &members {
            let (known, found) = (self.gateways.read().get(&key).cloned(), addresses_of(name));
            if known.is_none_or(|known| !found.is_empty() && known != found) {
                if !found.is_empty() {
                    network.set_addresses(key, &found);
                }
                self.gateways.write().insert(key, found);
                network.set_priority(key, warm);
            }
        }
        members.into_values().cloned().collect()
    }

    pub fn set_seeds(&self, network: &Network, seeds: &[(PublicKey, Vec<SocketAddr>)]) {
        for (key, addresses) in seeds.iter().filter(|(key, addresses)| !addresses.is_empty() && !self.is_gateway(key)) {
            self.seeds.write().insert(*key);
            network.set_addresses(*key, addresses);
        }
    }

    fn is_configured(&self, key: &PublicKey) -> bool {
        self.is_gateway(key) || self.seeds.read().contains(key)
    }

    /// Takes another node's word for where a follower is. It never moves a gateway or a seed.
    pub fn set_follower(&self, network: &Network, key: PublicKey, address: SocketAddr) {
        if !self.is_configured(&key) {
            network.set_address(key, address);
            self.remember(network, key);
        }
    }

    fn remember(&self, network: &Network, key: PublicKey) {
        let Followers { named, namings } = &mut *self.followers.lock();
        *namings += 1;
        named.insert(key, *namings);
        if named.len() > MAX_FOLLOWERS {
            let old = named.extract_if(.., |_, last| *last + MAX_FOLLOWERS as u64 * 3 / 4 < *namings);
            old.filter(|(key, _)| !self.is_configured(key)).for_each(|(key, _)| network.forget(&key));
        }
    }
}
