//! A scenario's cluster: where its nodes are, and the processes of those on this host.

mod folders;
mod hosts;
mod keeper;

use std::{
    collections::BTreeSet,
    iter::repeat_n,
    net::{SocketAddr, ToSocketAddrs},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
pub use hosts::{claim_ports, on_hosts};
pub use keeper::{Keepers, Usage, Wanted};
use rayon::prelude::*;
use tidewater_client::Rpc;
use tidewater_node::{
    Config, Role,
    cluster::{Cluster, NodeEntry, Placement, Plan},
};
use tidewater_rules::{Genesis, Hash, PROVIDER_RULES, SecretKey};

use crate::{
    scenario::{Action, Scenario, overlay},
    trace::MARKS_FILE,
    wrapped::{Peer, Surroundings},
};

const PROGRAM: &str = "tidewater";
/// What the nodes run until they are upgraded.
const EARLIER_PROGRAM: &str = "tidewater-earlier";

pub struct Node {
    pub name: String,
    pub role: Role,
    pub zone: usize,
    pub spare: bool,
    pub key: SecretKey,
    pub address: SocketAddr,
    pub api: SocketAddr,
    pub rpc: Rpc,
    local: bool,
    /// Its files and command, if it has a process on this host.
    pub entry: Option<NodeEntry>,
}

impl Node {
    pub fn is_local(&self) -> bool {
        self.local
    }
}

/// Where to write a cluster.
pub struct Place<'a> {
    pub dir: &'a Path,
    /// Holds a data folder for each node, instead of the node's own folder.
    pub data_root: Option<&'a Path>,
    /// This host, if the cluster has others.
    pub host: Option<&'a str>,
}

pub struct Layout {
    pub scenario: Scenario,
    pub genesis: Genesis,
    /// The gateways are in order of id, with the spares last.
    pub nodes: Vec<Node>,
    pub zones: Vec<String>,
    pub dir: PathBuf,
}

impl Layout {
    /// Works out the nodes' keys, addresses and settings, and writes nothing.
    pub fn plan(
        scenario: &Scenario,
        placements: Vec<Placement>,
        time_ms: u64,
        place: &Place,
    ) -> Result<(Layout, Plan)> {
        let plan = plan(scenario, placements, time_ms, place.data_root)?;
        let mut zones: Vec<String> = plan.nodes.iter().map(|node| node.placement.zone.clone()).collect();
        zones.sort_by_key(|zone| (zone.len(), zone.clone()));
        zones.dedup();
        ensure!(zones.len() <= scenario.cluster.zones, "the hosts are in more zones than cluster.zones");
        let mut nodes = Vec::new();
        for node in &plan.nodes {
            let Placement { name, role, zone, host, port, api_port, spare } = node.placement.clone();
            let found = (&*host, port).to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
            let address = found.with_context(|| format!("cannot resolve {host}"))?;
            let api = SocketAddr::new(address.ip(), api_port);
            let zone = zones.iter().position(|known| *known == zone).expect("every zone was listed");
            let rpc = Rpc::new(&format!("http://{api}"))?;
            let local = place.host.is_none_or(|here| here == host);
            nodes.push(Node { name, role, zone, spare, key: node.key(), address, api, rpc, local, entry: None });
        }
        let dir = std::path::absolute(place.dir)?;
        Ok((Layout { scenario: scenario.clone(), genesis: plan.genesis.clone(), nodes, zones, dir }, plan))
    }

    /// Writes and initialises this host's nodes. The same arguments give every host the same genesis.
    pub fn write(scenario: &Scenario, placements: Vec<Placement>, time_ms: u64, place: &Place) -> Result<Layout> {
        let (mut layout, mut plan) = Layout::plan(scenario, placements, time_ms, place)?;
        let Layout { nodes, dir, .. } = &mut layout;
        plan.nodes.retain(|node| place.host.is_none_or(|host| host == node.placement.host));
        // The lab stands for many clients, so the limits for one do not apply to it, on whichever host it runs.
        let labs = nodes.iter().filter(|node| node.role == Role::Gateway).map(|node| node.address.ip());
        let labs: BTreeSet<_> = labs.filter(|_| place.host.is_some()).collect();
        let mut trusted = tidewater_api::Limits::trusting_loopback().trusted;
        trusted.extend(labs.into_iter().map(tidewater_api::AddressRange::from));
        plan.nodes.iter_mut().for_each(|node| node.config.api.limits.trusted = trusted.clone());
        ensure!(!plan.nodes.is_empty(), "the list of hosts puts no node on {}", place.host.unwrap_or_default());

        folders::clear_earlier_run(dir)?;
        let entries = plan.write(dir, dir, &program(scenario)?)?.nodes;
        if let Some(seed) = funded_seed(scenario) {
            _ = std::fs::remove_file(dir.join("funded.key"));
            tidewater_client::keys::create_from_seed(&dir.join("funded.key"), seed)?;
        }
        entries.par_iter().try_for_each(|entry| {
            folders::remove(&entry.data_dir)?;
            tidewater_node::init(&Config::load(&entry.config)?)
        })?;
        for mut entry in entries {
            if scenario.needs_injection() {
                entry.command[1] = "node".into();
            }
            let node = nodes.iter_mut().find(|node| node.name == entry.name).expect("it was planned");
            node.entry = Some(entry);
        }
        tidewater_node::write_json(&layout.dir.join(Surroundings::FILE), &layout.surroundings())?;
        Ok(layout)
    }

    pub fn surroundings(&self) -> Surroundings {
        let scenario = &self.scenario;
        let peer = |node: &Node| Peer {
            name: node.name.clone(),
            role: node.role,
            key: node.key.public(),
            address: node.address,
            zone: node.zone,
        };
        Surroundings {
            seed: scenario.seed,
            network: scenario.network.clone(),
            power_loss: scenario.has_action(Action::PowerLoss),
            liars: scenario.has_liars(),
            peers: self.nodes.iter().map(peer).collect(),
        }
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// The gateways of the genesis, which clients use.
    pub fn gateways(&self) -> impl Iterator<Item = &Node> {
        self.with_role(Role::Gateway).filter(|node| !node.spare)
    }

    /// This host's gateways and followers.
    pub fn readers(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_local() && node.role != Role::Ledger)
    }

    /// Writes `cluster.json`, with the process ids of the moment.
    pub fn publish(&self, keepers: &Keepers) -> Result<()> {
        let entry = |node: &Node| Some(NodeEntry { pid: keepers.pid(&node.name), ..node.entry.clone()? });
        let nodes = self.nodes.iter().filter_map(entry).collect();
        Cluster { genesis: self.dir.join("genesis.json"), nodes }.write(&self.dir.join(Cluster::FILE))
    }

    pub fn data(&self, keep: bool) -> Data {
        Data(self.nodes.iter().filter(|_| !keep).filter_map(|node| node.entry.clone()).collect())
    }
}

/// Dropping it deletes these nodes' data, and leaves their logs and configuration.
pub struct Data(Vec<NodeEntry>);

impl Data {
    pub fn deleter(&self) -> impl FnOnce() + Send + use<> {
        let nodes = self.0.clone();
        move || {
            if let Err(error) = nodes.par_iter().try_for_each(folders::delete_data) {
                eprintln!("{error:#}");
            }
        }
    }
}

impl Drop for Data {
    fn drop(&mut self) {
        self.deleter()();
    }
}

fn funded_seed(scenario: &Scenario) -> Option<[u8; 32]> {
    scenario.genesis.funded.then(|| Hash::tagged("lab funds", &scenario.seed).0)
}

fn plan(scenario: &Scenario, placements: Vec<Placement>, time_ms: u64, data_root: Option<&Path>) -> Result<Plan> {
    let mut plan = Plan::new("lab", time_ms, Hash::tagged("lab nodes", &scenario.seed).0, placements);
    let (genesis, settings) = (&mut plan.genesis, &scenario.genesis);
    genesis.version = settings.version.unwrap_or(genesis.version);
    genesis.block_ms = settings.block_ms.unwrap_or(genesis.block_ms);
    genesis.epoch_slots = settings.epoch_slots.unwrap_or(genesis.epoch_slots);
    genesis.lookahead_slots = settings.lookahead_slots.unwrap_or(genesis.lookahead_slots);
    genesis.grace_ms = settings.grace_ms.unwrap_or(genesis.grace_ms);
    genesis.claim_blocks = settings.claim_blocks.unwrap_or(genesis.claim_blocks);
    let providers = scenario.cluster.providers.iter().enumerate().flat_map(|(n, count)| repeat_n(n, *count));
    // Earlier rules know of no provider. Its gateways still fail together.
    for (member, n) in genesis.gateways.iter_mut().zip(providers).filter(|_| genesis.version >= PROVIDER_RULES) {
        *member = member.with_provider(Some(&format!("provider-{n}")));
    }
    genesis.balances.extend(funded_seed(scenario).map(|seed| (SecretKey::from_seed(seed).public(), genesis.stake)));
    // That buys 64 TiB at the highest price, so no run ends for want of money.
    plan.charge_fees(1_000 * plan.genesis.stake);
    if plan.genesis.terms().fees().is_some() {
        plan.sponsor_everyone();
    }
    for node in &mut plan.nodes {
        node.config.network.datagram_bytes = scenario.network.datagram_bytes;
        node.config.log.marks_file = (node.placement.role == Role::Gateway).then(|| MARKS_FILE.into());
        if let Some(root) = data_root {
            node.config.data_dir = std::path::absolute(root.join(&node.placement.name))?;
        }
        let mut table = toml::Table::try_from(&node.config)?;
        overlay(&mut table, &scenario.node);
        node.config = table.try_into().context("bad [node] table in the scenario")?;
    }
    Ok(plan)
}

/// The lab itself if the nodes need wrapping, and otherwise the `tidewater` beside it. `TIDEWATER_NODES_LAB` names another
/// build's lab in its place.
fn program(scenario: &Scenario) -> Result<PathBuf> {
    let lab = std::env::var_os("TIDEWATER_NODES_LAB").map_or_else(std::env::current_exe, std::path::absolute)?;
    if scenario.has_action(Action::Upgrade) {
        let earlier = lab.with_file_name(EARLIER_PROGRAM);
        ensure!(!scenario.needs_injection(), "an upgrade runs plain programs, so it goes with no delay, loss or lie");
        ensure!(earlier.exists(), "{} is missing; scripts/test-upgrade provides it", earlier.display());
        return Ok(earlier);
    }
    let program = if scenario.needs_injection() { lab } else { lab.with_file_name(PROGRAM) };
    ensure!(program.exists(), "{} is missing; `cargo build --release` at the root builds it", program.display());
    Ok(program)
}
