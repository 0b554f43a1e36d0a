//! Gives the network the gateways' addresses and the relay those of the seeds, as far as they are known. It never waits
//! for a name server.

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
        // Of a host's addresses, the socket is most likely to reach one of its own family.
        let address_of = |name: &str| {
            shared.names.known(name).into_iter().min_by_key(|found| found.is_ipv4() != self.local.is_ipv4())
        };
        let gateways = shared.peers.set_gateways(shared.network(), &schedule, address_of, shared.gateway);
        let seeds = self.seeds.iter().filter_map(|seed| Some((seed.key, address_of(&seed.address)?)));
        shared.relay.give(Job::Seeds(seeds.collect()));

        let mut in_use: HashSet<&str> = gateways.iter().map(String::as_str).collect();
        in_use.extend(schedule.genesis().ledger.iter().map(|replica| &*replica.address));
        in_use.extend(self.seeds.iter().map(|seed| &*seed.address));
        shared.names.retain(|name| in_use.contains(name));
    }
}
