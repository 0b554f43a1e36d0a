//! The simulated cluster: its machines and its ledger, and what passes between the two.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use tidewater_client::Verifier;
use tidewater_node::{Role, cluster::Plan};
use tidewater_rules::Schedule;
use tokio::sync::watch;

use super::{
    MS, Nanos, atlas::Atlas, commons::Commons, costs::Hardware, host::Host, hosts::Hosts, process::Installation,
    replicas::Replicas, settling::Settling, storage::Storage,
};
use crate::{
    cluster::{Layout, Wanted},
    load::seeded,
    scenario::Action,
};

/// The ledger and the nodes' links to it act this often, while the machines stand still.
const ROUND: Nanos = 20 * MS;

pub struct World {
    pub hosts: Hosts,
    pub replicas: Replicas,
    /// Why processes have ended by themselves.
    pub deaths: Vec<String>,
    verifier: Arc<Verifier>,
    /// By host.
    links: BTreeMap<usize, Settling>,
    snapshots: BTreeMap<usize, Storage>,
    /// What a node knows without the ledger or a disk.
    first_schedule: Schedule,
}

impl World {
    /// Starts every node. `verifier` is kept up to date with the ledger's epochs.
    pub fn new(layout: &Layout, plan: &Plan, verifier: Arc<Verifier>) -> World {
        let (atlas, commons) = (Arc::new(Atlas::new(layout)), Arc::<Commons>::default());
        let replicas = Replicas::new(layout, plan);
        let first_schedule = replicas.ledger.schedule.clone();
        let host = |number: usize| {
            let node = atlas.node_of(number);
            let disk_rng = seeded(layout.scenario.seed, "simulated disk", number as u64);
            let compacts = layout.nodes[node].role == Role::Follower && !layout.scenario.has_action(Action::Corrupt);
            let installation = Installation {
                config: plan.nodes[node].config.clone(),
                key: layout.nodes[node].key.clone(),
                schedule: first_schedule.clone(),
                storage: Arc::new(Mutex::new(Storage::new(first_schedule.chain(), compacts, disk_rng))),
                diary: Arc::default(),
                switches: watch::Sender::default(),
                hardware: Hardware::draw(
                    atlas.costs,
                    layout.scenario.cluster.shared_cores.unwrap_or(match layout.nodes[node].role {
                        Role::Follower => layout.scenario.cluster.follower_cores,
                        _ => super::processor::CORES as f64,
                    }),
                    &mut seeded(layout.scenario.seed, "simulated hardware", node as u64),
                ),
                commons: commons.clone(),
                atlas: atlas.clone(),
            };
            let mut host = Host::new(number, installation);
            if number == node {
                host.start_soon(0);
            }
            host
        };
        let hosts = Hosts::new(atlas.clone(), (0..atlas.hosts).map(host).collect());
        let (deaths, links, snapshots) = Default::default();
        World { hosts, replicas, deaths, verifier, links, snapshots, first_schedule }
    }

    pub fn now(&self) -> Nanos {
        self.hosts.now()
    }

    pub fn run_until(&mut self, end: Nanos) {
        while self.now() < end {
            self.hosts.run_until(end.min((self.now() + 1).next_multiple_of(ROUND)));
            if self.now().is_multiple_of(ROUND) {
                self.tend();
            }
        }
    }

    fn tend(&mut self) {
        let now = self.now();
        self.replicas.tend(&self.hosts, &self.verifier);
        for number in self.replicas.hosts.end..self.hosts.len() {
            let host = &mut self.hosts[number];
            if let Some(failure) = host.tend(now) {
                self.deaths.push(format!("{} ended: {failure:#}", host.installation.config.name));
            }
            if !host.is_responsive() {
                continue;
            }
            let (life, seed) = (host.life, host.installation.atlas.surroundings.seed);
            if self.links.get(&number).is_none_or(|link| link.life != life) {
                let rng = seeded(seed, "simulated settling", (number as u64) << 32 | u64::from(life));
                self.links.insert(number, Settling::new(number, life, rng));
            }
            self.links.get_mut(&number).expect("it was just made").tend(&mut self.hosts, &mut self.replicas);
        }
    }

    pub fn set(&mut self, number: usize, wanted: Wanted) {
        let (now, had_twin) = (self.now(), self.hosts[number].has(Action::Twin));
        self.hosts[number].set(now, wanted);
        if self.hosts[number].has(Action::Twin) == had_twin {
            return;
        }
        let original = &self.hosts[number].installation;
        let (schedule, mut storage) = (original.schedule.clone(), original.storage.lock().unwrap().clone());
        let twin = self.hosts.atlas.twin_of(number);
        let twin = &mut self.hosts[twin];
        twin.end_process(now);
        if !had_twin {
            storage.end_process(false);
            *twin.installation.storage.lock().unwrap() = storage;
            twin.installation.schedule = schedule;
        }
        let actions = had_twin.then_some(Action::Kill).into_iter().collect();
        twin.set(now, Wanted { actions, isolated: Vec::new() });
        twin.start_soon(now);
    }

    pub fn snapshot(&mut self, number: usize) {
        let mut storage = self.hosts[number].installation.storage.lock().unwrap().clone();
        storage.end_process(false);
        self.snapshots.insert(number, storage);
    }

    pub fn harm(&mut self, number: usize, action: Action) {
        let installation = &mut self.hosts[number].installation;
        let mut storage = installation.storage.lock().unwrap();
        match self.snapshots.get(&number).filter(|_| action == Action::Rollback) {
            Some(snapshot) => *storage = snapshot.clone(),
            None => storage.harm(action),
        }
        installation.schedule = self.first_schedule.clone();
    }
}
