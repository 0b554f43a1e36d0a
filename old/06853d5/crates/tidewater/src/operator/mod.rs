//! The commands of those who run nodes.

mod founding;
mod hosts;
mod membership;

use std::{
    net::{Ipv4Addr, Ipv6Addr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use tidewater_client::{Rpc, keys, read_genesis};
use tidewater_node::{Config, Environment, Role};
use tidewater_rules::Slot;

use crate::block_on;

/// How long `init` looks for a ledger that is running already.
const LEDGER_WAIT: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a gateway, a follower or a ledger replica. SIGTERM hands its duties over first; SIGINT does not.
    Run(NodeArgs),
    /// Mark a node's first boot on a chain. Never for a node that has lost its disk.
    Init(NodeArgs),
    /// Print or check a node's configuration.
    #[command(subcommand)]
    Config(ConfigCommand),
    /// Print the public facts about a node that a genesis needs.
    Describe(founding::DescribeArgs),
    /// Make a genesis file from operators' descriptors.
    Genesis(founding::GenesisArgs),
    /// Lay out and run a cluster on many machines.
    #[command(subcommand)]
    Cluster(hosts::Command),
    /// Join, change or leave the set of gateways.
    #[command(subcommand)]
    Gateway(membership::Command),
    /// Pay from one key's balance on the ledger to another's.
    Transfer(membership::TransferArgs),
    /// Tell your gateway that the missing witnesses of a slot are gone for good.
    ///
    /// Once a quorum of operators have done so, the chain goes on without those witnesses. Saved transactions that
    /// only they held are lost.
    SignOff {
        #[command(flatten)]
        node: NodeArgs,
        /// The slot that the chain is waiting for. Earlier slots are signed off with it.
        #[arg(long)]
        slot: Slot,
    },
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Print every setting with its default.
    Defaults,
    /// Check a configuration file, and print the settings that a node would run with.
    Check { file: PathBuf },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Run(node) => tidewater_node::run(Config::load(&node.config)?, Environment::default()),
            Command::Init(node) => block_on(init(&node.config)),
            Command::Config(command) => {
                match command {
                    ConfigCommand::Defaults => print!("{}", tidewater_node::config::DEFAULTS),
                    ConfigCommand::Check { file } => print!("{}", Config::load(&file)?.to_toml()?),
                }
                Ok(())
            }
            Command::Describe(args) => founding::describe(args),
            Command::Genesis(args) => founding::genesis(args),
            Command::Cluster(command) => block_on(hosts::run(command)),
            Command::Gateway(command) => block_on(membership::run(command)),
            Command::Transfer(args) => block_on(membership::transfer(args)),
            Command::SignOff { node, slot } => block_on(sign_off(&node.config, slot)),
        }
    }
}

async fn init(path: &Path) -> Result<()> {
    let config = Config::load(path)?;
    if config.role == Role::Gateway {
        // A key restored on a new machine comes without the note of its first boot, but the ledger may know of it.
        let ledger = tidewater_ledger_client::Client::new(read_genesis(&config.genesis)?).with_timeout(LEDGER_WAIT);
        if let Ok(Some((gateway, settled))) = membership::registered(&ledger, keys::load(&config.key)?.public()).await {
            let untouched = settled == 0 || gateway.first_slot.is_none_or(|first| first > settled);
            ensure!(untouched, "the chain has run with this gateway in its set; run it without init and it recovers");
        }
    }
    tidewater_node::init(&config)?;
    println!("Initialised {} in {}.", config.name, config.data_dir.display());
    Ok(())
}

async fn sign_off(path: &Path, slot: Slot) -> Result<()> {
    let config = Config::load(path)?;
    ensure!(config.role == Role::Gateway, "the role in {} is not gateway", path.display());
    let mut api = config.api.listen;
    if api.ip().is_unspecified() {
        api.set_ip(if api.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    let (chain, key) = (read_genesis(&config.genesis)?.chain(), keys::load(&config.key)?);
    Rpc::new(&format!("http://{api}"))?.sign_off(&chain, &key, slot).await?;
    println!("{} has signed off slot {slot}. The chain goes on once a quorum of gateways have.", config.name);
    Ok(())
}
