//! Gives the network all addresses of the gateways and the seeds, as far as they are known. It never waits for a name
//! server.

use std::{collections::HashSet, net::SocketAddr};

use crate::{
    config::{NetworkConfig, Seed},
    relaying::Job,
    shared::Shared,
};

pub struct Locator {
    /// The address that this node's socket is bound to.
    local: SocketAddr,
    seeds: Vec<Seed>,
}

impl Locator {
    pub fn new(config: &NetworkConfig) -> Locator {
        Locator { local: config.listen, seeds: config.seeds.clone() }
    }

    /// To be called at the start, and whenever the schedule or an address has changed.
    pub fn locate(&self, shared: &Shared) {
        let schedule = shared.schedule();
        // The listening port reaches its own IP version, so those addresses are tried first.
        let addresses_of = |name: &str| {
            let mut found = shared.names.known(name);
            found.sort_by_key(|found| found.is_ipv4() != self.local.is_ipv4());
            found
        };
        let gateways = shared.peers.set_gateways(shared.network(), &schedule, addresses_of, shared.gateway);
        let seeds = Vec::from_iter(self.seeds.iter().map(|seed| (seed.key, addresses_of(&seed.address))));
        shared.peers.set_seeds(shared.network(), &seeds);
        let seeds = seeds.iter().filter_map(|(key, addresses)| Some((*key, *addresses.first()?)));
        shared.relay.give(Job::Seeds(seeds.collect()));

        let mut in_use: HashSet<&str> = gateways.iter().map(String::as_str).collect();
        in_use.extend(schedule.genesis().ledger.iter().map(|replica| &*replica.address));
        in_use.extend(self.seeds.iter().map(|seed| &*seed.address));
        shared.names.retain(|name| in_use.contains(name));
    }
}
