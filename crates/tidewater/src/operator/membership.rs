//! `tidewater gateway` and `tidewater transfer`: orders to the base ledger.

mod retry;

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
pub use retry::{Repeat, Retry};
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Action, Gateway, Outcome, Query};
use tidewater_ledger_client::Client;
use tidewater_rules::{
    PublicKey, Slot,
    naming::{check_address, check_api, zone_among},
};

use super::{
    NodeArgs,
    founders::{check_published, one_machine},
    moving,
    owner::{OwnerChoice, OwnerKey},
    place::{Place, how_to_take_over},
};

#[derive(clap::Args)]
pub struct GatewayArgs {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    retry: Retry,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Stake from the node key's balance, and join the gateways of a later epoch.
    Register {
        #[command(flatten)]
        node: NodeArgs,
        /// Where it is and who hosts it, such as `oslo@acme`.
        #[arg(long, value_name = "ZONE[@PROVIDER]")]
        zone: String,
        #[command(flatten)]
        addresses: Addresses,
        /// [default: the least that the chain allows]
        #[arg(long, value_name = "AMOUNT")]
        stake: Option<u64>,
        #[command(flatten)]
        owner: OwnerChoice,
    },
    /// Give the gateway an owner. That takes as long as leaving and withdrawing would, and can be taken back meanwhile.
    NameOwner {
        #[command(flatten)]
        node: NodeArgs,
        /// As `tidewater owner new` has printed it.
        #[arg(long, required_unless_present = "take_back")]
        owner: Option<OwnerKey>,
        /// Take back an owner that is named and not in force yet.
        #[arg(long, conflicts_with = "owner")]
        take_back: bool,
    },
    /// Say which company hosts the gateway, so that no slot depends on too many of its machines.
    NameProvider {
        #[command(flatten)]
        node: NodeArgs,
        /// As the other gateways there name it.
        #[arg(long, value_name = "NAME", required_unless_present = "take_back")]
        provider: Option<String>,
        /// Name no provider.
        #[arg(long, conflicts_with = "provider")]
        take_back: bool,
    },
    /// Change the gateway's addresses, from the next epoch to be published.
    Update {
        #[command(flatten)]
        node: NodeArgs,
        #[command(flatten)]
        addresses: Addresses,
    },
    /// Ask to be left out of new epochs. Keep the node running until its last duty.
    Leave(NodeArgs),
    /// Undo leaving, or being dropped as absent.
    Rejoin(NodeArgs),
    /// Move an unlocked stake back to the node key's balance.
    Withdraw(NodeArgs),
    /// Show the gateway's entry in the registry, as the latest block proves it.
    Show(NodeArgs),
}

#[derive(clap::Args)]
pub struct Addresses {
    /// Where other nodes reach it.
    #[arg(long, value_name = "HOST:PORT")]
    pub address: String,
    /// Where clients reach it.
    #[arg(long, value_name = "URL")]
    pub api: String,
}

impl Addresses {
    pub fn check(&self) -> Result<()> {
        check_address(&self.address).and(check_api(&self.api)).map_err(anyhow::Error::msg)?;
        let (host, _) = self.address.rsplit_once(':').unwrap_or_default();
        one_machine(host).context("nobody can reach that --address")?;
        check_published(&self.api).context("nobody can reach that --api")
    }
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
    #[command(flatten)]
    retry: Retry,
}

pub async fn transfer(TransferArgs { genesis, key, to, amount, retry }: TransferArgs) -> Result<()> {
    let (ledger, key) = (Client::new(read_genesis(&genesis)?), keys::load(&key)?);
    retry.place(&ledger, &key, Action::Transfer { to, amount }, &[], Repeat::as_typed()).await?;
    say!("Paid {amount} to {to}. The next block shows it.");
    Ok(())
}

/// The registry's entry for a key in the latest block, and the last slot settled by then.
pub async fn registered(ledger: &Client, key: PublicKey) -> Result<Option<(Gateway, Slot)>> {
    let Some((block, page)) = ledger.query(Query::GATEWAYS).await? else { return Ok(None) };
    let gateway = Place::of(&page.gateways, &key).listed().cloned();
    Ok(gateway.map(|gateway| (gateway, block.value.tip.position.slot)))
}

pub fn registration(name: &str, zone: &str, addresses: &Addresses, stake: u64, owner: Option<OwnerKey>) -> Action {
    let (name, zone, address, api) = (name.into(), zone.into(), addresses.address.clone(), addresses.api.clone());
    match owner {
        Some(OwnerKey(owner)) => Action::RegisterOwned { owner, stake, name, zone, address, api },
        None => Action::Register { stake, name, zone, address, api },
    }
}

pub async fn run(GatewayArgs { command, retry }: GatewayArgs) -> Result<()> {
    use Command::*;
    let (Register { node, .. }
    | NameOwner { node, .. }
    | NameProvider { node, .. }
    | Update { node, .. }
    | Leave(node)
    | Rejoin(node)
    | Withdraw(node)
    | Show(node)) = &command;
    let config = node.gateway()?;
    let (ledger, key) = (Client::new(read_genesis(&config.genesis)?), keys::load(&config.key)?);
    let (mut earlier, mut repeat) = (Vec::new(), Repeat::as_typed());
    let (action, effect) = match command {
        Register { zone, addresses, stake, owner, .. } => {
            addresses.check()?;
            let owner = owner.required()?;
            let terms = ledger.adoption().await?.terms;
            let stake = stake.unwrap_or(terms.stake);
            repeat = repeat.with("--stake", stake);
            let gateways = ledger.query(Query::GATEWAYS).await?.map(|(_, page)| page.gateways).unwrap_or_default();
            Place::of(&gateways, &key.public()).require_no_replacement(&ledger, owner).await?;
            let members = ledger.genesis().gateways.iter().chain(gateways.iter().map(|gateway| &gateway.member));
            let register = |name: &str, zone: &str| registration(name, zone, &addresses, stake, owner);
            let action = register(&config.name, &zone_among(members.clone().map(|member| &*member.zone), &zone));
            // Since the first try, a block may have brought another spelling, and the name may have been edited.
            earlier.push(register(&config.name, &zone));
            let own = members.filter(|member| member.key == key.public() && member.zone.eq_ignore_ascii_case(&zone));
            earlier.extend(own.map(|member| register(&member.name, &member.zone)));
            let effect = match terms.rules {
                ..=3 => {
                    "Its duties can begin with the next epoch to be published; have the node running by then. On this \
                     chain a newcomer in a small zone may be held back until others join that zone."
                }
                _ => "Its duties can begin with the next epoch to be published; have the node running by then.",
            };
            (action, effect)
        }
        Update { addresses, .. } => {
            addresses.check()?;
            let Addresses { address, api } = addresses;
            let action = Action::ChangeAddress { address: address.clone(), api: api.clone() };
            retry.place(&ledger, &key, action, &[], repeat).await?;
            say!("Accepted. Gateways use the new address from the next block, and others from the next epoch.");
            return moving::until_listed(&ledger, key.public(), &address, &api).await;
        }
        NameOwner { owner: Some(OwnerKey(owner)), .. } => (
            Action::NameOwner(Some(owner)),
            "`tidewater owner show --genesis FILE --gateway NAME` \
                says from which block it owns the gateway.",
        ),
        NameOwner { .. } => (Action::NameOwner(None), "No owner is named."),
        NameProvider { provider, .. } => {
            (Action::NameProvider(provider), "It counts from one of the next epochs to be published.")
        }
        Leave(_) => (Action::Leave, "Keep the node running until `gateway show` gives an unlock_height."),
        Rejoin(_) => (
            Action::Rejoin,
            "It is a candidate for the next epoch to be published, unless it owes over a 16th of its stake in fees.",
        ),
        Withdraw(_) => (
            Action::Withdraw,
            "The stake is back in the key's balance, less any fees that it owed. \
             `tidewater transfer --genesis FILE --key FILE --to KEY --amount AMOUNT` pays that balance out.",
        ),
        Show(_) => {
            let gateways = ledger.query(Query::GATEWAYS).await?.map(|(_, page)| page.gateways).unwrap_or_default();
            match Place::of(&gateways, &key.public()) {
                Place::Listed(gateway) => show!("{}", serde_json::to_string_pretty(gateway)?)?,
                Place::Awaited(Gateway { member, .. }) => bail!(
                    "the latest block does not list this key, but the owner of {} has named it. {}",
                    member.name,
                    how_to_take_over(&member.name)
                ),
                Place::Unlisted => bail!("the latest block does not list this key; an order shows in the next"),
            }
            return Ok(());
        }
    };
    match retry.place(&ledger, &key, action, &earlier, repeat).await? {
        Outcome::Done { gateway: Some(id) } => say!("Accepted, as gateway {id}. {effect}"),
        _ => say!("Accepted. {effect}"),
    }
    Ok(())
}
