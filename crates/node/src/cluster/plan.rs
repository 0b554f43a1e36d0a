//! From a list of nodes to their files.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use tidewater_client::keys;
use tidewater_rules::{Fees, GatewayId, Genesis, Hash, MONEY_RULES, Member, Replica, SecretKey};

use super::{Cluster, NodeEntry, Ports, command};
use crate::{Config, Role, write_json};

/// How many stakes a funded account starts with.
const FUNDED_STAKES: u64 = 4;
/// More than a gateway can carry.
const SPONSORED_BYTES_PER_S: u64 = 10_000_000_000;

/// Where one node runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    pub name: String,
    pub role: Role,
    pub zone: String,
    /// A host name or an IP address. On a loopback address the node listens there alone, otherwise everywhere.
    pub host: String,
    /// For other nodes.
    pub port: u16,
    pub api_port: u16,
    /// A gateway that is left out of the genesis, with a balance that lets it register later.
    pub spare: bool,
}

impl Placement {
    fn address(&self, port: u16) -> String {
        self.host.parse().map_or(format!("{}:{port}", self.host), |ip| SocketAddr::new(ip, port).to_string())
    }

    fn api(&self) -> String {
        format!("http://{}", self.address(self.api_port))
    }

    fn listen(&self, port: u16) -> SocketAddr {
        match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => (ip, port).into(),
            Ok(IpAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
            _ => (Ipv4Addr::UNSPECIFIED, port).into(),
        }
    }
}

/// The size of a cluster on one machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub gateways: usize,
    pub spare_gateways: usize,
    pub followers: usize,
    pub ledger_replicas: usize,
    pub zones: usize,
}

impl Shape {
    fn counts(&self) -> [(Role, usize); 3] {
        [
            (Role::Ledger, self.ledger_replicas),
            (Role::Gateway, self.gateways.saturating_add(self.spare_gateways)),
            (Role::Follower, self.followers),
        ]
    }

    /// Puts the nodes on free loopback ports. Keep the ports' claim for as long as the cluster runs.
    pub fn on_loopback(&self) -> Result<(Vec<Placement>, Ports)> {
        let wanted = self.counts().iter().fold(0usize, |sum, (_, count)| sum.saturating_add(count.saturating_mul(2)));
        let ports = Ports::claim(wanted)?;
        let places = ports.list().chunks(2).map(|pair| (Ipv4Addr::LOCALHOST, pair[0], pair[1]));
        Ok((self.place(places)?, ports))
    }

    /// Gives each node the next host, port and API port: `ledger-0` on, `gateway-0` on (spares last), then `follower-0`
    /// on. Node `n` of each role is in zone `zone-{n % zones}`.
    pub fn place(&self, places: impl Iterator<Item = (Ipv4Addr, u16, u16)>) -> Result<Vec<Placement>> {
        ensure!(self.zones > 0, "there must be at least one zone");
        let nodes = self.counts().into_iter().flat_map(|(role, count)| (0..count).map(move |n| (role, n)));
        let placements = nodes.zip(places).map(|((role, n), (host, port, api_port))| Placement {
            name: format!("{}-{n}", role.name()),
            role,
            zone: format!("zone-{}", n % self.zones),
            host: host.to_string(),
            port,
            api_port,
            spare: role == Role::Gateway && n >= self.gateways,
        });
        Ok(placements.collect())
    }
}

#[derive(Clone, Debug)]
pub struct PlannedNode {
    pub placement: Placement,
    pub key_seed: [u8; 32],
    /// Its paths are relative to the node's own folder.
    pub config: Config,
}

impl PlannedNode {
    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(self.key_seed)
    }
}

/// A cluster that has not been written yet. Its genesis and its nodes' settings may be edited.
#[derive(Clone, Debug)]
pub struct Plan {
    pub genesis: Genesis,
    pub nodes: Vec<PlannedNode>,
}

impl Plan {
    /// Every key follows from `seed`, which must be secret and random unless the cluster is a test.
    pub fn new(chain_name: &str, time_ms: u64, seed: [u8; 32], placements: Vec<Placement>) -> Plan {
        let mut genesis = Genesis::new(chain_name, time_ms, Vec::new(), Vec::new());
        let plan = |placement: Placement| {
            let mut config = Config { role: placement.role, name: placement.name.clone(), ..Config::default() };
            config.genesis = "../../genesis.json".into();
            config.network.listen = placement.listen(placement.port);
            config.api.listen = placement.listen(placement.api_port);
            // A cluster that is laid out on loopback serves no public.
            if config.api.listen.ip().is_loopback() {
                config.api.limits = tidewater_api::Limits::trusting_loopback();
            }
            PlannedNode { key_seed: Hash::tagged("node key", &(seed, &placement.name)).0, placement, config }
        };
        let nodes: Vec<PlannedNode> = placements.into_iter().map(plan).collect();
        for node in &nodes {
            let place = &node.placement;
            let (name, key, address) = (place.name.clone(), node.key().public(), place.address(place.port));
            match place.role {
                Role::Ledger => genesis.ledger.push(Replica { name, key, address }),
                Role::Gateway if place.spare => genesis.balances.push((key, FUNDED_STAKES * genesis.stake)),
                Role::Gateway => {
                    let (id, zone) = (genesis.gateways.len() as GatewayId, place.zone.clone());
                    genesis.gateways.push(Member { id, name, key, zone, address, api: place.api() });
                }
                Role::Follower => {}
            }
        }
        Plan { genesis, nodes }
    }

    /// Gives the chain the default fees if its rules and its stake allow any, and each founder `balance` to pay them from.
    /// Call it once the genesis has been edited.
    pub fn charge_fees(&mut self, balance: u64) {
        if self.genesis.version >= MONEY_RULES && Fees::for_stake(self.genesis.stake).most_price > 0 {
            self.genesis.charge_fees(balance);
        }
    }

    /// Has the gateways pay for all strangers, which suits only a chain that no stranger reaches.
    pub fn sponsor_everyone(&mut self) {
        for node in self.nodes.iter_mut().filter(|node| node.placement.role == Role::Gateway) {
            node.config.gateway.sponsored_bytes_per_s = SPONSORED_BYTES_PER_S;
        }
    }

    pub fn validate(&self) -> Result<()> {
        self.genesis.validate().context("the cluster is not valid")?;
        self.nodes.iter().try_for_each(|node| node.config.validate())
    }

    /// Writes `genesis.json` and, for each node, `nodes/NAME/node.key` and `nodes/NAME/config.toml` into `dir`.
    ///
    /// The result, which is not written, describes the files as seen from `run_dir`, where they will be when the nodes
    /// run: on one machine, `dir` itself. Each command is `PROGRAM run --config FILE`. Before its first start, every
    /// node needs `init`.
    pub fn write(&self, dir: &Path, run_dir: &Path, program: &Path) -> Result<Cluster> {
        self.validate()?;
        let (genesis, run_dir) = (dir.join("genesis.json"), std::path::absolute(run_dir)?);
        ensure!(!genesis.exists(), "{} exists already", genesis.display());
        let mut nodes = Vec::new();
        for node in &self.nodes {
            let place = &node.placement;
            let (folder, run_folder) = (dir.join("nodes").join(&place.name), run_dir.join("nodes").join(&place.name));
            fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
            keys::create_from_seed(&folder.join(&node.config.key), node.key_seed)?;
            crate::write_atomically(&folder.join("config.toml"), &node.config.to_toml()?)?;
            let config = run_folder.join("config.toml");
            nodes.push(NodeEntry {
                name: place.name.clone(),
                role: place.role,
                zone: place.zone.clone(),
                pid: None,
                api: place.api(),
                data_dir: run_folder.join(&node.config.data_dir),
                command: command(program, &config),
                host: place.host.clone(),
                address: place.address(place.port),
                key: node.key().public(),
                config,
            });
        }
        write_json(&genesis, &self.genesis)?;
        Ok(Cluster { genesis: run_dir.join("genesis.json"), nodes })
    }
}
