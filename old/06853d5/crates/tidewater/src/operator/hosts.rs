//! `tidewater cluster`: a cluster on many machines, from a list of hosts.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tidewater_client::unix_ms;
use tidewater_node::{
    Config,
    cluster::{Cluster, Deal, Plan},
    read_text,
};

use crate::supervisor::{Supervisor, until_interrupted};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the genesis, cluster.json, and every node's key and configuration.
    ///
    /// Whoever runs this sees every key. Independent operators use `describe` and `genesis` instead.
    New(NewArgs),
    /// Run one host's nodes in the foreground, each with its log in its folder.
    Run(RunArgs),
}

#[derive(clap::Args)]
pub struct NewArgs {
    /// One host a line: HOST [ZONE [ROLE[*COUNT]]...], such as `10.0.0.7 east gateway follower*2`.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// Where to write.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    deal: Deal,
    /// Where that folder will be on the hosts [default: the same place]
    #[arg(long, value_name = "DIR")]
    run_dir: Option<PathBuf>,
    /// Keep each node's data in DIR/NAME on its host [default: in the node's folder]
    #[arg(long, value_name = "DIR")]
    data_root: Option<PathBuf>,
    /// Where `tidewater` is on the hosts [default: where it is here]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The largest UDP payload. It must fit the network's MTU.
    #[arg(long, value_name = "BYTES", default_value_t = 1200)]
    datagram_bytes: usize,
    /// The chain's name.
    #[arg(long, default_value = "tidewater")]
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

fn new(args: NewArgs) -> Result<()> {
    let placements = args.deal.place(&read_text(&args.hosts)?);
    let placements = placements.with_context(|| format!("bad list of hosts {}", args.hosts.display()))?;
    let mut plan = Plan::new(&args.name, unix_ms() + u64::from(args.start_in) * 1000, rand::random(), placements);
    for node in &mut plan.nodes {
        node.config.network.datagram_bytes = args.datagram_bytes;
        if let Some(root) = &args.data_root {
            node.config.data_dir = std::path::absolute(root.join(&node.placement.name))?;
        }
    }
    let program = args.program.map_or_else(std::env::current_exe, Ok)?;
    let cluster = plan.write(&args.out, args.run_dir.as_deref().unwrap_or(&args.out), &program)?;
    let path = args.out.join(Cluster::FILE);
    cluster.write(&path)?;
    println!("Wrote {} nodes; see {}.", cluster.nodes.len(), path.display());
    println!("Give each host genesis.json, cluster.json and the folders of its own nodes.");
    Ok(())
}

async fn run_host(path: &Path, host: &str, init: bool) -> Result<()> {
    let mut nodes = Cluster::read(path)?.nodes;
    nodes.retain(|node| node.host == host);
    ensure!(!nodes.is_empty(), "{} has no node on the host {host}", path.display());
    let mut supervisor = Supervisor::default();
    for node in &nodes {
        if init {
            tidewater_node::init(&Config::load(&node.config)?)?;
        }
        println!("Started {} as process {}, at {}.", node.name, supervisor.start(node)?, node.api);
    }
    supervisor.until_ready(Duration::MAX).await?;
    println!("Ready.");
    supervisor.watch().await
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::New(args) => new(args),
        Command::Run(args) => until_interrupted(run_host(&args.cluster, &args.host, args.init)).await.map(drop),
    }
}
