//! `tidewater owner`: an order is drafted from the ledger, signed where there is no network, and submitted from anywhere.

mod key;
mod order_file;

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
pub use key::OwnerKey;
use order_file::OrderFile;
use tidewater_client::{keys, read_genesis, unix_ms};
use tidewater_inbox::{DAY_MS, Gateway, OwnerAction, OwnerOrder, Ownership, Query, Request, Standing};
use tidewater_ledger_client::{Client, Error};
use tidewater_rules::{GatewayId, PublicKey};

use super::{membership::Addresses, rules::Changes};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an owner's key, and print its public form. Needs no network.
    New { file: PathBuf },
    /// Print the public form of an owner's key again. Needs no network.
    Key { file: PathBuf },
    /// Show a gateway's owner, keys, stake and last order.
    Show(Target),
    /// Write an order to a file, for its owner to sign.
    Draft {
        #[command(flatten)]
        target: Target,
        /// The file to make.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// The order lapses after this long.
        #[arg(long, value_name = "N", default_value_t = 7, value_parser = clap::value_parser!(u64).range(1..=3_650))]
        days: u64,
        #[command(subcommand)]
        order: Order,
    },
    /// Show a drafted order and sign it in its file. At a terminal it asks first. Needs no network.
    Sign {
        #[command(flatten)]
        order: OrderPath,
        /// The owner's key.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Give a signed order to the ledger. Needs no key, and is safe to repeat.
    Submit(OrderPath),
}

#[derive(clap::Args)]
pub struct Target {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The gateway's name, or its node's public key.
    #[arg(long, value_name = "NAME")]
    gateway: String,
}

#[derive(clap::Args)]
pub struct OrderPath {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The order's file.
    file: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum Order {
    /// Keep the gateway out of new epochs.
    Leave,
    /// Undo leaving, or being dropped as absent.
    Rejoin,
    /// Pay out an unlocked stake, and end the registration.
    Withdraw {
        /// The public key that is paid.
        #[arg(long, value_name = "KEY")]
        to: PublicKey,
    },
    /// Vote for other rules or settings. What you leave out stays as it is.
    Adopt(Changes),
    /// Take a vote back.
    Keep,
    /// Give the gateway's name, zone and stake to another node, which has a key and a data folder of its own.
    ReplaceKey {
        /// The new node's public key.
        #[arg(long, value_name = "KEY")]
        key: PublicKey,
        #[command(flatten)]
        addresses: Addresses,
    },
    /// Make another key the owner, at once.
    HandOver {
        /// As `tidewater owner new` has printed it.
        #[arg(long)]
        owner: OwnerKey,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::New { file } => println!("{}", OwnerKey(keys::create(&file)?.public())),
        Command::Key { file } => println!("{}", OwnerKey(keys::load(&file)?.public())),
        Command::Show(target) => println!("{}", target.find().await?.describe()),
        Command::Draft { target, out, days, order } => draft(&target, &out, days, order).await?,
        Command::Sign { order, key } => sign(&order, &key)?,
        Command::Submit(order) => submit(&order).await?,
    }
    Ok(())
}

/// One stake, as the ledger has it.
struct Holding {
    ledger: Client,
    height: u64,
    /// The registry's entries under its name, oldest first.
    entries: Vec<Gateway>,
    staker: GatewayId,
    ownership: Ownership,
}

impl Target {
    async fn find(&self) -> Result<Holding> {
        let (ledger, wanted) = (Client::new(read_genesis(&self.genesis)?), &self.gateway);
        let (block, page) = ledger.query(Query::GATEWAYS).await?.context("the ledger has no block yet")?;
        let is_wanted = |entry: &&Gateway| entry.member.name == *wanted || entry.member.key.to_string() == *wanted;
        let found = page.gateways.iter().rfind(is_wanted);
        let member = found.with_context(|| format!("the latest block lists no gateway {wanted}"))?.member.clone();
        let (staker, ownership) = ledger.ownership(member.id).await?;
        let entries = page.gateways.into_iter().filter(|entry| entry.member.name == member.name).collect();
        Ok(Holding { ledger, height: block.value.height, entries, staker, ownership })
    }
}

impl Holding {
    fn describe(&self) -> String {
        let Ownership { owner, next_owner, last_order, .. } = self.ownership;
        let owner = owner.map_or("none, so its node's key decides".into(), |key| OwnerKey(key).to_string());
        let stake: u64 = self.entries.iter().map(|entry| entry.stake).sum();
        let mut rows = vec![("block", self.height.to_string()), ("stake", stake.to_string()), ("owner", owner)];
        rows.extend(
            next_owner.map(|next| ("next owner", format!("{}, from block {}", OwnerKey(next.key), next.height))),
        );
        for Gateway { member, standing, first_slot, end_slot, unlock_height, .. } in &self.entries {
            let slots = first_slot.map_or("in no epoch".into(), |first| format!("slots {first} to {}", *end_slot - 1));
            let lock = unlock_height.filter(|_| *standing != Standing::Slashed);
            let lock = lock.map(|height| format!(", locked until block {height}")).unwrap_or_default();
            rows.push(("node's key", format!("{}: id {}, {}, {slots}{lock}", member.key, member.id, standing.name())));
        }
        rows.extend(last_order.map(|last| ("last order", format!("{}, in block {}", last.kind.name(), last.height))));
        Vec::from_iter(rows.iter().map(|(name, text)| format!("{name:<11} {text}"))).join("\n")
    }
}

async fn draft(target: &Target, out: &Path, days: u64, order: Order) -> Result<()> {
    let Holding { ledger, entries, staker, ownership, .. } = target.find().await?;
    let name = entries[0].member.name.clone();
    let owner = match ownership {
        Ownership { owner: Some(owner), .. } => owner,
        Ownership { next_owner: Some(next), .. } => bail!("{name} has no owner until block {}", next.height),
        _ => bail!("{name} has no owner; `tidewater gateway name-owner` names one"),
    };
    let action = match order {
        Order::Leave => OwnerAction::Leave,
        Order::Rejoin => OwnerAction::Rejoin,
        Order::Withdraw { to } => OwnerAction::Withdraw { to },
        Order::Adopt(changes) => OwnerAction::Adopt(changes.of(ledger.adoption().await?.terms)),
        Order::Keep => OwnerAction::Adopt(ledger.adoption().await?.terms),
        Order::ReplaceKey { key, addresses: Addresses { address, api } } => {
            OwnerAction::ReplaceKey { key, address, api }
        }
        Order::HandOver { owner } => OwnerAction::HandOver { owner: owner.0 },
    };
    action.check()?;
    let until_ms = unix_ms() + days * DAY_MS;
    let order = OwnerOrder { owner, gateway: staker, name, number: ownership.orders, until_ms, action };
    let file = OrderFile::draft(ledger.genesis(), order);
    file.create(out)?;
    println!("{}\nWrote {}. Take it to `tidewater owner sign`.", file.describe(ledger.genesis()), out.display());
    Ok(())
}

fn sign(OrderPath { genesis, file: path }: &OrderPath, key: &Path) -> Result<()> {
    let (genesis, key) = (read_genesis(genesis)?, keys::load(key)?);
    let mut file = OrderFile::read(path, &genesis)?;
    let (wanted, given) = (OwnerKey(file.order.owner), OwnerKey(key.public()));
    ensure!(wanted == given, "the order is for {wanted} to sign, and this key is {given}");
    println!("{}", file.describe(&genesis));
    if io::stdin().is_terminal() {
        eprint!("Type yes to sign it: ");
        ensure!(io::stdin().lines().next().transpose()?.is_some_and(|line| line.trim() == "yes"), "not signed");
    }
    file.signature = Some(file.order.sign(&genesis.chain(), &key));
    file.replace(path)?;
    println!("Signed {}. Whoever has that file can give it to `tidewater owner submit`.", path.display());
    Ok(())
}

async fn submit(OrderPath { genesis, file: path }: &OrderPath) -> Result<()> {
    let genesis = read_genesis(genesis)?;
    let OrderFile { order, signature, .. } = OrderFile::read(path, &genesis)?;
    let signature = signature.context("the order is not signed yet; take it to `tidewater owner sign`")?;
    ensure!(order.check(&genesis.chain(), &signature).is_ok(), "the order has been changed since it was signed");
    let next = match order.action {
        OwnerAction::Leave => "Keep the node running until `tidewater owner show` says until when it is locked.",
        OwnerAction::ReplaceKey { .. } => {
            "Run both nodes until `tidewater owner show` says until when the old key is locked."
        }
        _ => "The next block shows it.",
    };
    match Client::new(genesis).submit(&Request::OwnerOrder { order, signature }).await {
        Ok(_) => println!("Accepted. {next}"),
        Err(refused @ Error::Rejected(_)) => return Err(refused.into()),
        Err(unknown) => return Err(anyhow!("{unknown}\nThe order may have been carried out. Submit it again.")),
    }
    Ok(())
}
