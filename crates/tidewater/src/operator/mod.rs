//! The commands of those who run nodes.

mod attest;
mod check;
mod confirm;
mod doctor;
mod enqueue;
mod fees;
pub mod first_boots;
mod founders;
mod founding;
mod hosts;
mod join;
mod membership;
mod moving;
mod owner;
mod place;
#[cfg(test)]
mod printed;
mod rejoin;
mod rules;
mod sign_off;
mod withdraw;

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
pub use owner::OwnerKey;
use tidewater_node::{Config, Environment, FirstBoot, Role};

use crate::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a gateway, a follower or a ledger replica. SIGTERM hands its duties over first; SIGINT does not.
    Run(NodeArgs),
    /// Set a new gateway's folder up, pay its stake and register it. After a failure, run it again.
    Join(join::Args),
    /// Say what is wrong with a node, running or not, and the next safe step. It fails unless nothing is.
    Doctor(doctor::Args),
    /// Mark a node's first boot on a chain. Never for a node that has lost its disk.
    Init {
        #[command(flatten)]
        node: NodeArgs,
        /// Go on although the genesis file gives this gateway no owner.
        #[arg(long)]
        no_owner: bool,
    },
    /// Mark a stopped gateway's data folder before you move or copy it, so that the gateway keeps its votes.
    ///
    /// The first start on that folder or a copy of it keeps them, and needs the ledger. Any other copy keeps only its log.
    Move(NodeArgs),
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
    /// Decide about a gateway's stake with a key that stays offline.
    #[command(subcommand)]
    Owner(owner::Command),
    /// See or change the rules and settings that the chain runs under.
    #[command(subcommand)]
    Rules(rules::Command),
    /// Queue a paid message for the chain on the ledger, perhaps with a deposit. It needs no gateway.
    Enqueue(enqueue::Args),
    /// Have the ledger pay a withdrawal out of the deposits, by its proof. It needs no key and no gateway.
    Withdraw(withdraw::Args),
    /// Show the deposits, the attesters, and the engine's results that they have signed.
    Bridge(withdraw::LedgerArgs),
    /// Show the price of bytes, and what each gateway has brought, paid and earned.
    Fees(withdraw::LedgerArgs),
    /// Sign the results that an engine reports on standard input, and object to any others.
    Attest(attest::Args),
    /// Pay from one key's balance on the ledger to another's.
    Transfer(membership::TransferArgs),
    /// Vote for the chain to go on without a slot's witnesses that are gone for good.
    ///
    /// Once a quorum of operators have done so, the chain goes on without those witnesses. Saved transactions that
    /// only they held are lost. It shows who is missing, and asks first unless its input is closed.
    SignOff(sign_off::Args),
    /// Let a starting ledger replica go on without others that are gone. On an old folder, that can fork the ledger.
    ///
    /// It checks what it can, says what is at risk, and changes nothing until it is run with --confirm.
    Rejoin(rejoin::Args),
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
            Command::Join(args) => block_on(join::run(args)),
            Command::Doctor(args) => block_on(doctor::run(args)),
            Command::Init { node, no_owner } => block_on(init(&node.config, no_owner)),
            Command::Move(node) => mark_move(&node.gateway()?),
            Command::Config(ConfigCommand::Defaults) => {
                show!("{}", tidewater_node::config::DEFAULTS.trim_end())?;
                Ok(())
            }
            Command::Config(ConfigCommand::Check { file }) => check::run(&file),
            Command::Describe(args) => founding::describe(args),
            Command::Genesis(args) => founding::genesis(args),
            Command::Cluster(command) => block_on(hosts::run(command)),
            Command::Gateway(command) => block_on(membership::run(command)),
            Command::Owner(command) => block_on(owner::run(command)),
            Command::Rules(command) => block_on(rules::run(command)),
            Command::Enqueue(args) => block_on(enqueue::run(args)),
            Command::Withdraw(args) => block_on(withdraw::run(args)),
            Command::Fees(args) => block_on(fees::show(args)),
            Command::Bridge(args) => block_on(withdraw::show(args)),
            Command::Attest(args) => block_on(attest::run(args)),
            Command::Transfer(args) => block_on(membership::transfer(args)),
            Command::Rejoin(args) => block_on(rejoin::run(args)),
            Command::SignOff(args) => block_on(sign_off::run(args)),
        }
    }
}

async fn init(path: &Path, no_owner: bool) -> Result<()> {
    let config = Config::load(path)?;
    let boots = first_boots::checked(std::slice::from_ref(&config)).await?;
    // Someone else may have made the genesis file, and this is the last moment at which it can be turned down.
    let FirstBoot { genesis, key, .. } = &boots[0];
    let founder = genesis.gateways.iter().find(|gateway| gateway.key == *key);
    let owner = founder.and_then(|founder| genesis.owner_of(founder.id));
    ensure!(
        founder.is_none() || owner.is_some() || no_owner,
        "the genesis file gives {} no owner, so {}. Have it made again after `describe --owner`, or pass --no-owner",
        config.name,
        owner::UNOWNED_RISK
    );
    FirstBoot::mark_all(boots)?;
    say!("Initialised {} in {}.", config.name, config.data_dir.display());
    if let Some(owner) = owner {
        say!("Its stake belongs to {}. Start it only if that is your owner.", OwnerKey(owner));
    }
    Ok(())
}

fn mark_move(config: &Config) -> Result<()> {
    tidewater_node::mark_move(config)?;
    say!("Marked {}. Move or copy it whole, and start {} on it.", config.data_dir.display(), config.name);
    Ok(())
}

/// Whether a node has this data folder open. Trying the lock could make one fail that starts at this moment, so it reads the
/// kernel's list.
fn is_locked(dir: &Path) -> bool {
    let (Ok(folder), Ok(locks)) = (fs::metadata(dir), fs::read_to_string("/proc/locks")) else { return false };
    let (major, minor) = (rustix::fs::major(folder.dev()), rustix::fs::minor(folder.dev()));
    locks.contains(&format!(" {major:02x}:{minor:02x}:{} ", folder.ino()))
}

/// A path as part of a command that is printed for someone to run.
fn shell_word(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).unwrap_or_default().into()
}
