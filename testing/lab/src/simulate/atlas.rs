//! Where the simulated machines are: their addresses, and the delays between them.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::Result;
use tidewater_node::cluster::Placement;

use super::{
    NEVER, Nanos,
    costs::{Costs, nanos},
};
use crate::{
    cluster::Layout,
    scenario::{Action, Scenario},
    wrapped::Surroundings,
};

/// Nothing is ever sent to these addresses: they name machines inside the simulator.
const FIRST_IP: u32 = Ipv4Addr::new(10, 0, 0, 1).to_bits();
const PORT: u16 = 7400;
const API_PORT: u16 = 7401;
const TWIN_PORT: u16 = 7402;

/// Gives each node a machine of its own.
pub fn place(scenario: &Scenario) -> Result<Vec<Placement>> {
    scenario.cluster.shape().place((FIRST_IP..).map(|ip| (Ipv4Addr::from_bits(ip), PORT, API_PORT)))
}

/// Hosts are numbered as the layout's nodes are. If the scenario has twins, a spare host for each node follows.
pub struct Atlas {
    pub surroundings: Surroundings,
    pub costs: &'static Costs,
    pub hosts: usize,
    /// Whether all hosts have one processor together.
    pub shares_cores: bool,
    /// The host of each gateway that clients use.
    pub gateways: Vec<usize>,
    /// From zone to zone.
    delays: Vec<Vec<Nanos>>,
    zone_of_host: Vec<usize>,
}

impl Atlas {
    pub fn new(layout: &Layout) -> Atlas {
        let (scenario, zones) = (&layout.scenario, 0..layout.zones.len());
        let costs = Costs::of_machines(scenario.cluster.machines);
        let delay =
            |from, to| scenario.network.round_trip(from, to).as_nanos() as Nanos / 2 + nanos(costs.delays.wire_us);
        let mut atlas = Atlas {
            surroundings: layout.surroundings(),
            costs,
            hosts: layout.nodes.len() * if scenario.has_action(Action::Twin) { 2 } else { 1 },
            shares_cores: scenario.cluster.shared_cores.is_some(),
            gateways: Vec::new(),
            delays: zones.clone().map(|from| zones.clone().map(|to| delay(from, to)).collect()).collect(),
            zone_of_host: Vec::new(),
        };
        atlas.zone_of_host = (0..atlas.hosts).map(|host| atlas.surroundings.peers[atlas.node_of(host)].zone).collect();
        atlas.gateways = layout.gateways().filter_map(|gateway| atlas.host_at(gateway.address)).collect();
        atlas
    }

    pub fn zones(&self) -> usize {
        self.delays.len()
    }

    /// Nothing gets from one of a zone's hosts to another sooner.
    pub fn delay_within(&self, zone: usize) -> Nanos {
        self.delays[zone][zone]
    }

    /// Nothing gets from one zone to another sooner.
    pub fn least_delay_between_zones(&self) -> Nanos {
        let pairs = (0..self.zones()).flat_map(|from| (0..self.zones()).map(move |to| (from, to)));
        pairs.filter(|(from, to)| from != to).map(|(from, to)| self.delays[from][to]).min().unwrap_or(NEVER)
    }

    fn nodes(&self) -> usize {
        self.surroundings.peers.len()
    }

    pub fn node_of(&self, host: usize) -> usize {
        host % self.nodes()
    }

    pub fn twin_of(&self, host: usize) -> usize {
        host + self.nodes()
    }

    pub fn zone(&self, host: usize) -> usize {
        self.zone_of_host[host]
    }

    pub fn delay(&self, from: usize, to: usize) -> Nanos {
        self.delays[self.zone(from)][self.zone(to)]
    }

    pub fn address(&self, host: usize) -> SocketAddr {
        let ip = Ipv4Addr::from_bits(FIRST_IP + self.node_of(host) as u32);
        SocketAddr::from((ip, if host < self.nodes() { PORT } else { TWIN_PORT }))
    }

    pub fn host_at(&self, address: SocketAddr) -> Option<usize> {
        let IpAddr::V4(ip) = address.ip() else { return None };
        let node = Some(ip.to_bits().checked_sub(FIRST_IP)? as usize).filter(|node| *node < self.nodes())?;
        match address.port() {
            PORT => Some(node),
            TWIN_PORT => Some(self.twin_of(node)).filter(|twin| *twin < self.hosts),
            _ => None,
        }
    }

    pub fn host_named(&self, name: &str) -> usize {
        self.surroundings.peers.iter().position(|peer| peer.name == name).expect("the layout has the node")
    }
}
