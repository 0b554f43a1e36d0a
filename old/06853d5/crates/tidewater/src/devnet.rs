//! `tidewater devnet`: a whole cluster on this machine.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tidewater_client::{keys, unix_ms};
use tidewater_node::{
    Config, Role,
    cluster::{Cluster, Plan, Ports, Shape},
};

use crate::supervisor::{Supervisor, until_interrupted};

/// The cluster as it was laid out. `cluster.json` exists only while it runs.
const LAYOUT: &str = "layout.json";
/// The key of an account that can pay for this many stakes.
const FUNDED_KEY: (&str, u64) = ("funded.key", 1_000);
const READY_WAIT: Duration = Duration::from_secs(180);

#[derive(clap::Args, Default)]
pub struct Args {
    /// Holds the chain. An earlier devnet's folder resumes its chain.
    #[arg(long)]
    pub dir: PathBuf,
    /// From 8 to 256 [default: 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(8..=256))]
    pub gateways: Option<u16>,
    /// [default: 0]
    #[arg(long, value_name = "N")]
    pub followers: Option<u16>,
    /// [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=9))]
    pub ledger_replicas: Option<u16>,
    /// [default: 4]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub zones: Option<u16>,
}

impl Args {
    fn shape(&self) -> Shape {
        let or = |given: Option<u16>, default| given.map_or(default, usize::from);
        Shape {
            gateways: or(self.gateways, 8),
            spare_gateways: 0,
            followers: or(self.followers, 0),
            ledger_replicas: or(self.ledger_replicas, 3),
            zones: or(self.zones, 4),
        }
    }

    /// The sizes that were given must be those of the chain.
    fn check_against(&self, cluster: &Cluster) -> Result<()> {
        let count = |role| cluster.with_role(role).count();
        let zones = cluster.nodes.iter().map(|node| &node.zone).collect::<BTreeSet<_>>().len();
        let usable_zones = [Role::Gateway, Role::Follower, Role::Ledger].map(count).into_iter().max().unwrap_or(0);
        for (flag, given, actual) in [
            ("gateways", self.gateways.map(usize::from), count(Role::Gateway)),
            ("followers", self.followers.map(usize::from), count(Role::Follower)),
            ("ledger-replicas", self.ledger_replicas.map(usize::from), count(Role::Ledger)),
            ("zones", self.zones.map(|zones| usable_zones.min(zones.into())), zones),
        ] {
            ensure!(
                given.is_none_or(|given| given == actual),
                "the chain in {} was made with --{flag} {actual}; use that, or another --dir",
                self.dir.display()
            );
        }
        Ok(())
    }
}

/// A running devnet. Dropping it stops its nodes.
pub struct Devnet {
    pub cluster: Cluster,
    pub supervisor: Supervisor,
    dir: PathBuf,
    _ports: Ports,
    _lock: File,
}

impl Devnet {
    /// Starts the nodes, and returns once transactions can be saved.
    pub async fn start(args: &Args) -> Result<Devnet> {
        fs::create_dir_all(&args.dir).with_context(|| format!("cannot create {}", args.dir.display()))?;
        let dir = args.dir.canonicalize()?;
        let lock = File::open(&dir)?;
        lock.try_lock().ok().with_context(|| format!("another devnet is running in {}", dir.display()))?;
        let (mut cluster, ports) = if dir.join(LAYOUT).exists() { resume(args, &dir)? } else { create(args, &dir)? };
        _ = fs::remove_file(dir.join(Cluster::FILE));

        let mut supervisor = Supervisor::default();
        for node in &mut cluster.nodes {
            node.pid = Some(supervisor.start(node)?);
        }
        supervisor.until_ready(READY_WAIT).await?;
        cluster.write(&dir.join(Cluster::FILE))?;
        Ok(Devnet { cluster, supervisor, dir, _ports: ports, _lock: lock })
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        _ = fs::remove_file(self.dir.join(Cluster::FILE));
    }
}

fn create(args: &Args, dir: &Path) -> Result<(Cluster, Ports)> {
    let (placements, ports) = args.shape().on_loopback()?;
    let mut plan = Plan::new("devnet", unix_ms(), rand::random(), placements);
    let (funded_file, stakes) = FUNDED_KEY;
    let funded = keys::create(&dir.join(funded_file))?;
    plan.genesis.balances.push((funded.public(), stakes * plan.genesis.stake));
    let cluster = plan.write(dir, dir, &std::env::current_exe()?)?;
    for node in &cluster.nodes {
        tidewater_node::init(&Config::load(&node.config)?)?;
    }
    cluster.write(&dir.join(LAYOUT))?;
    Ok((cluster, ports))
}

fn resume(args: &Args, dir: &Path) -> Result<(Cluster, Ports)> {
    let mut cluster = Cluster::read(&dir.join(LAYOUT))?;
    args.check_against(&cluster)?;
    cluster.move_to(dir, &std::env::current_exe()?);
    let addresses = cluster.nodes.iter().flat_map(|node| [&node.address, node.api.trim_start_matches("http://")]);
    let ports = addresses.map(|address| Ok(address.parse::<SocketAddr>()?.port())).collect::<Result<_>>()?;
    Ok((cluster, Ports::reclaim(ports)?))
}

pub async fn run(args: Args) -> Result<()> {
    let work = async {
        let mut devnet = Devnet::start(&args).await?;
        let cluster = &devnet.cluster;
        let [gateways, followers, replicas] =
            [Role::Gateway, Role::Follower, Role::Ledger].map(|role| cluster.with_role(role).count());
        let gateway = cluster.with_role(Role::Gateway).next().context("the cluster has no gateway")?;
        println!("Ready: {gateways} gateways, {followers} followers, {replicas} ledger replicas. Ctrl-C stops them.");
        println!("  --node {} --genesis {}", gateway.api, cluster.genesis.display());
        println!("  All nodes: {}", devnet.dir.join(Cluster::FILE).display());
        devnet.supervisor.watch().await
    };
    until_interrupted(work).await.map(drop)
}
