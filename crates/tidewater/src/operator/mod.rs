//! The commands of those who run nodes.

mod check;
mod founding;
mod hosts;
mod membership;
mod sign_off;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use tidewater_client::{keys, read_genesis};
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
    Gateway(membership::GatewayArgs),
    /// Pay from one key's balance on the ledger to another's.
    Transfer(membership::TransferArgs),
    /// Tell your gateway that the missing witnesses of a slot are gone for good.
    ///
    /// Once a quorum of operators have done so, the chain goes on without those witnesses. Saved transactions that
    /// only they held are lost. It shows who is missing and, at a terminal, asks first.
    SignOff(sign_off::Args),
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl NodeArgs {
    fn gateway(&self) -> Result<Config> {
        let config = Config::load(&self.config)?;
        ensure!(config.role == Role::Gateway, "the role in {} is not gateway", self.config.display());
        Ok(config)
    }
}

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Print every setting with its default.
    Defaults,
    /// Check a configuration file with its key and genesis, and print the settings that a node would run with.
    Check { file: PathBuf },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Command::Run(node) => tidewater_node::run(Config::load(&node.config)?, Environment::default()),
            Command::Init(node) => block_on(init(&node.config)),
            Command::Config(ConfigCommand::Defaults) => {
                print!("{}", tidewater_node::config::DEFAULTS);
                Ok(())
            }
            Command::Config(ConfigCommand::Check { file }) => check::run(&file),
            Command::Describe(args) => founding::describe(args),
            Command::Genesis(args) => founding::genesis(args),
            Command::Cluster(command) => block_on(hosts::run(command)),
            Command::Gateway(command) => block_on(membership::run(command)),
            Command::Transfer(args) => block_on(membership::transfer(args)),
            Command::SignOff(args) => block_on(sign_off::run(args)),
        }
    }
}

async fn init(path: &Path) -> Result<()> {
    let config = Config::load(path)?;
    if config.role == Role::Gateway {
        // A key restored on a new machine comes without the note of its first boot, but the ledger may know of it.
        let genesis = read_genesis(&config.genesis)?;
        let (replicas, ledger) = (genesis.ledger.len(), tidewater_ledger_client::Client::new(genesis));
        let mut has_run = false;
        for replica in 0..replicas {
            let status = tokio::time::timeout(LEDGER_WAIT, ledger.status(replica)).await;
            has_run |= matches!(status, Ok(Ok(status)) if status.height > 0);
        }
        // A ledger that has run must answer, even if it has to elect a leader first.
        if has_run
            && let Some((gateway, settled)) = membership::registered(&ledger, keys::load(&config.key)?.public()).await?
        {
            let untouched = settled == Slot(0) || gateway.first_slot.is_none_or(|first| first > settled);
            ensure!(untouched, "the chain has run with this gateway in its set; run it without init and it recovers");
        }
    }
    tidewater_node::init(&config)?;
    println!("Initialised {} in {}.", config.name, config.data_dir.display());
    Ok(())
}
