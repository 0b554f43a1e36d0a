//! `tidewater devnet`: a whole cluster on this machine.

use std::{
    collections::BTreeSet,
    convert::Infallible,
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
    read_toml, write_atomically,
};
use tidewater_rules::{Attesters, Money, SecretKey};

use crate::{
    funding::write_funded,
    operator::first_boots,
    supervisor::{Signals, Supervisor},
};

/// The cluster as it was laid out. `cluster.json` exists only while it runs.
const LAYOUT: &str = "layout.json";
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
    /// An application that all gateways ask about transactions. They are not ready until it answers. It is kept for later
    /// starts, and "" takes it away.
    #[arg(long, value_name = "URL")]
    pub admission: Option<String>,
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
    /// Lays a new chain out, or finds the earlier one.
    pub async fn open(args: &Args) -> Result<Devnet> {
        fs::create_dir_all(&args.dir).with_context(|| format!("cannot create {}", args.dir.display()))?;
        let dir = args.dir.canonicalize()?;
        let lock = File::open(&dir)?;
        lock.try_lock().ok().with_context(|| format!("another devnet is running in {}", dir.display()))?;
        let (cluster, ports) = if dir.join(LAYOUT).exists() { resume(args, &dir)? } else { create(args, &dir).await? };
        _ = fs::remove_file(dir.join(Cluster::FILE));
        if let Some(url) = &args.admission {
            cluster.with_role(Role::Gateway).try_for_each(|gateway| set_admission(&gateway.config, url))?;
        }
        Ok(Devnet { cluster, supervisor: Supervisor::default(), dir, _ports: ports, _lock: lock })
    }

    /// Starts the nodes, and returns once transactions can be saved.
    pub async fn start(&mut self) -> Result<()> {
        for node in &mut self.cluster.nodes {
            node.pid = Some(self.supervisor.start(node)?);
        }
        self.supervisor.until_ready(READY_WAIT).await?;
        self.cluster.write(&self.dir.join(Cluster::FILE))
    }

    async fn serve(&mut self) -> Result<Infallible> {
        self.start().await?;
        let cluster = &self.cluster;
        let [gateways, followers, replicas] =
            [Role::Gateway, Role::Follower, Role::Ledger].map(|role| cluster.with_role(role).count());
        let gateway = cluster.with_role(Role::Gateway).next().context("the cluster has no gateway")?;
        say!("Ready: {gateways} gateways, {followers} followers, {replicas} ledger replicas. Ctrl-C stops them.");
        say!("  --node {} --genesis {}", gateway.api, cluster.genesis.display());
        say!("  All nodes: {}", self.dir.join(Cluster::FILE).display());
        self.supervisor.watch().await
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        _ = fs::remove_file(self.dir.join(Cluster::FILE));
    }
}

async fn create(args: &Args, dir: &Path) -> Result<(Cluster, Ports)> {
    let (placements, ports) = args.shape().on_loopback()?;
    let (mut plan, seed) = (Plan::new("devnet", unix_ms(), rand::random(), placements), rand::random());
    // One attester and the shortest delay, so that a withdrawal can be tried within a minute.
    let attesters = Attesters { keys: vec![SecretKey::from_seed(seed).public()], delay_blocks: 1, round: 0 };
    plan.genesis.money = Some(Money { attesters: Some(attesters), fees: None });
    plan.sponsor_everyone();
    let cluster = write_funded(plan, dir, dir, &std::env::current_exe()?)?;
    keys::create_from_seed(&dir.join("attester.key"), seed)?;
    first_boots::mark_nodes(&cluster.nodes).await?;
    cluster.write(&dir.join(LAYOUT))?;
    Ok((cluster, ports))
}

fn set_admission(file: &Path, url: &str) -> Result<()> {
    let mut config: Config = read_toml(file)?;
    config.admission.url = url.into();
    config.validate()?;
    write_atomically(file, &config.to_toml()?)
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
    let mut signals = Signals::listen()?;
    let mut devnet = Devnet::open(&args).await?;
    let stop = signals.during(devnet.serve()).await?;
    devnet.supervisor.pass_on(stop, signals).await;
    Ok(())
}
