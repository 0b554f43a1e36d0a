//! `tidewater cluster`: a cluster on many machines, from a list of hosts.

use std::{convert::Infallible, net::IpAddr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use tidewater_client::unix_ms;
use tidewater_node::{
    cluster::{Cluster, Deal, Plan},
    read_text,
};
use tokio::signal::unix::{SignalKind, signal};

use super::{
    first_boots, founders,
    owner::{OwnerChoice, OwnerKey},
};
use crate::{
    funding::{FUNDED_KEY, write_funded},
    supervisor::{Signals, Supervisor},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the genesis, cluster.json, every node's key and configuration, and a funded key.
    ///
    /// Whoever runs this sees every node's key. Independent operators use `describe` and `genesis` instead.
    New(NewArgs),
    /// Run one host's nodes in the foreground with this program, each with its log in its folder.
    ///
    /// SIGTERM and SIGINT are passed on to them.
    Run(RunArgs),
}

#[derive(clap::Args)]
pub struct NewArgs {
    /// One host a line: HOST [ZONE[@PROVIDER] [ROLE[*COUNT]]...], such as `10.0.0.7 east@acme gateway follower*2`.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Where to write.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    deal: Deal,
    #[command(flatten)]
    owner: OwnerChoice,
    /// Where that folder will be on the hosts [default: the same place]
    #[arg(long, value_name = "DIR")]
    run_dir: Option<PathBuf>,
    /// Keep each node's data in DIR/NAME on its host [default: in the node's folder]
    #[arg(long, value_name = "DIR")]
    data_root: Option<PathBuf>,
    /// Where `tidewater` is on the hosts, for scripts that use the commands in cluster.json [default: where it is here]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The largest UDP payload. It must fit the network's MTU.
    #[arg(long, value_name = "BYTES", default_value_t = 1200)]
    datagram_bytes: usize,
    /// The chain's name.
    #[arg(long, default_value = "tidewater", value_parser = founders::chain_name)]
    name: String,
    /// Seconds from now until the first slot.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    start_in: u32,
}

#[derive(clap::Args)]
pub struct RunArgs {
    /// The cluster.json that `cluster new` wrote.
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// This host, as the list spelled it.
    #[arg(long)]
    host: String,
    /// Run `init` for each node first. Only for a new chain's first start.
    #[arg(long)]
    init: bool,
}

/// A chain on such addresses must not be open on its hosts' public ones. A name or a public address may be that of a NAT, which
/// no node can listen on.
fn is_private(ip: &IpAddr) -> bool {
    match ip {
        IpAddr::V4(ip) => ip.is_private(),
        IpAddr::V6(ip) => ip.is_unique_local(),
    }
}

fn new(args: NewArgs) -> Result<()> {
    let placements = args.deal.place(&read_text(&args.hosts)?);
    let placements = placements.with_context(|| format!("bad list of hosts {}", args.hosts.display()))?;
    let mut plan = Plan::new(&args.name, unix_ms() + u64::from(args.start_in) * 1000, rand::random(), placements);
    for node in &mut plan.nodes {
        node.config.network.datagram_bytes = args.datagram_bytes;
        if let Some(ip) = node.placement.host.parse().ok().filter(is_private) {
            node.config.network.listen.set_ip(ip);
            node.config.api.listen.set_ip(ip);
        }
        if let Some(root) = &args.data_root {
            node.config.data_dir = std::path::absolute(root.join(&node.placement.name))?;
        }
    }
    founders::check(&plan.genesis).with_context(|| format!("bad list of hosts {}", args.hosts.display()))?;
    if let Some(OwnerKey(owner)) = args.owner.required()? {
        plan.genesis.owners = Some(plan.genesis.gateways.iter().map(|gateway| (gateway.id, owner)).collect());
    }
    let program = args.program.map_or_else(std::env::current_exe, Ok)?;
    let cluster = write_funded(plan, &args.out, args.run_dir.as_deref().unwrap_or(&args.out), &program)?;
    let path = args.out.join(Cluster::FILE);
    cluster.write(&path)?;
    say!("Wrote {} nodes; see {}.", cluster.nodes.len(), path.display());
    say!("Give each host genesis.json, cluster.json and the folders of its own nodes.");
    say!("Keep {} safe: its balance pays the stakes of gateways that join.", args.out.join(FUNDED_KEY).display());
    say!("Gateways pay for no strangers until you choose whom they pay for: see docs/operating/fees.md.");
    say!("{}", super::withdraw::NO_ATTESTERS);
    Ok(())
}

async fn run_host(args: &RunArgs, supervisor: &mut Supervisor) -> Result<Infallible> {
    let RunArgs { cluster, host, init } = args;
    let mut nodes = Cluster::read(cluster)?.nodes;
    nodes.retain(|node| node.host.eq_ignore_ascii_case(host));
    ensure!(!nodes.is_empty(), "{} has no node on the host {host}", cluster.display());
    if *init {
        first_boots::mark_nodes(&nodes).await?;
    }
    for node in &nodes {
        say!("Started {} as process {}, at {}.", node.name, supervisor.start(node)?, node.api);
    }
    supervisor.watch_until_ready().await?;
    say!("Ready.");
    supervisor.watch().await
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::New(args) => new(args),
        Command::Run(args) => {
            // Like a node, a host outlives its terminal.
            let _hangups = signal(SignalKind::hangup())?;
            let (mut signals, mut supervisor) = (Signals::listen()?, Supervisor::default());
            let stop = signals.during(run_host(&args, &mut supervisor)).await?;
            supervisor.pass_on(stop, signals).await;
            Ok(())
        }
    }
}
