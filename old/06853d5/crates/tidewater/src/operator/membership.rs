//! `tidewater gateway` and `tidewater transfer`: orders to the base ledger.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Action, Gateway, Outcome, Query};
use tidewater_ledger_client::Client;
use tidewater_node::{Config, Role};
use tidewater_rules::PublicKey;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Stake from the node key's balance, and join the gateways of a later epoch.
    Register {
        #[command(flatten)]
        node: Node,
        /// The gateway's failure domain.
        #[arg(long)]
        zone: String,
        #[command(flatten)]
        addresses: Addresses,
        /// [default: the least that the genesis allows]
        #[arg(long, value_name = "AMOUNT")]
        stake: Option<u64>,
    },
    /// Change the gateway's addresses, from the next epoch to be published.
    Update {
        #[command(flatten)]
        node: Node,
        #[command(flatten)]
        addresses: Addresses,
    },
    /// Ask to be left out of new epochs. Keep the node running until its last duty.
    Leave(Node),
    /// Undo leaving, or being dropped as absent.
    Rejoin(Node),
    /// Move an unlocked stake back to the node key's balance.
    Withdraw(Node),
    /// Show the gateway's entry in the registry, as the latest block proves it.
    Show(Node),
}

#[derive(clap::Args)]
pub struct Node {
    /// The gateway's configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct Addresses {
    /// Where other nodes reach it.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Where clients reach it.
    #[arg(long, value_name = "URL")]
    api: String,
}

#[derive(clap::Args)]
pub struct TransferArgs {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The paying key.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The receiving public key.
    #[arg(long, value_name = "KEY")]
    to: PublicKey,
    #[arg(long)]
    amount: u64,
}

pub async fn transfer(TransferArgs { genesis, key, to, amount }: TransferArgs) -> Result<()> {
    Client::new(read_genesis(&genesis)?).order(&keys::load(&key)?, Action::Transfer { to, amount }).await?;
    println!("Paid {amount} to {to}. The next block shows it.");
    Ok(())
}

/// The registry's entry for a key in the latest block, and the last slot settled by then.
pub async fn registered(ledger: &Client, key: PublicKey) -> Result<Option<(Gateway, u64)>> {
    let Some((block, page)) = ledger.query(Query::GATEWAYS).await? else { return Ok(None) };
    let gateway = page.gateways.into_iter().rfind(|gateway| gateway.member.key == key);
    Ok(gateway.map(|gateway| (gateway, block.value.tip.position.slot)))
}

pub async fn run(command: Command) -> Result<()> {
    use Command::*;
    let (Register { node, .. } | Update { node, .. } | Leave(node) | Rejoin(node) | Withdraw(node) | Show(node)) =
        &command;
    let config = Config::load(&node.config)?;
    ensure!(config.role == Role::Gateway, "the role in {} is not gateway", node.config.display());
    let (ledger, key) = (Client::new(read_genesis(&config.genesis)?), keys::load(&config.key)?);
    let (action, effect) = match command {
        Register { zone, addresses: Addresses { address, api }, stake, .. } => {
            let stake = stake.unwrap_or(ledger.genesis().stake);
            let action = Action::Register { stake, name: config.name, zone, address, api };
            (action, "Its duties begin with the next epoch to be published; have the node running by then.")
        }
        Update { addresses: Addresses { address, api }, .. } => {
            (Action::ChangeAddress { address, api }, "Peers use the new addresses once the next epoch is published.")
        }
        Leave(_) => (Action::Leave, "Keep the node running until `gateway show` gives an unlock_height."),
        Rejoin(_) => (Action::Rejoin, "It is a candidate for the next epoch to be published."),
        Withdraw(_) => (Action::Withdraw, "The stake is back in the key's balance."),
        Show(_) => {
            let (gateway, _) = registered(&ledger, key.public()).await?.context("no block so far lists this key")?;
            println!("{}", serde_json::to_string_pretty(&gateway)?);
            return Ok(());
        }
    };
    match ledger.order(&key, action).await? {
        Outcome::Done { gateway: Some(id) } => println!("Accepted, as gateway {id}. {effect}"),
        _ => println!("Accepted. {effect}"),
    }
    Ok(())
}
