//! `tidewater owner`: an order is drafted from the ledger, signed where there is no network, and submitted from anywhere.

mod choice;
mod holding;
mod key;
mod order_file;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
pub use choice::{OwnerChoice, UNOWNED_RISK};
use holding::{Holding, Target};
pub use key::OwnerKey;
use order_file::OrderFile;
use tidewater_client::{keys, read_genesis, unix_ms};
use tidewater_inbox::{DAY_MS, OwnerAction, OwnerOrder, Ownership, Rejection, VOTE_RULES, Vote};
use tidewater_ledger_client::{Client, Error};
use tidewater_node::Config;
use tidewater_rules::PublicKey;

use super::{
    membership::Addresses,
    rules::{Changes, keep},
    shell_word,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make an owner's key, and print its public form. Run it on a machine that has no node. Needs no network.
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
    /// Show a drafted order and sign it in its file. It asks first, unless its input is closed. Needs no network.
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
    /// Vote for other rules or settings. What you leave out stays as it is, or as it has been ordered.
    Adopt(Changes),
    /// Vote to call off the change that is ordered now. With none, take a vote back.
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
        Command::New { file } => new(&file)?,
        Command::Key { file } => show!("{}", OwnerKey(keys::load(&file)?.public()))?,
        Command::Show(target) => show!("{}", target.find().await?.describe())?,
        Command::Draft { target, out, days, order } => draft(&target, &out, days, order).await?,
        Command::Sign { order, key } => sign(&order, &key)?,
        Command::Submit(order) => submit(&order).await?,
    }
    Ok(())
}

fn new(file: &Path) -> Result<()> {
    let node_key = file.with_file_name(Config::default().key);
    ensure!(
        !node_key.exists(),
        "whoever can copy {} could copy this key too; make it on a machine that runs no node",
        node_key.display()
    );
    say!("{}", OwnerKey(keys::create(file)?.public()));
    Ok(())
}

async fn draft(target: &Target, out: &Path, days: u64, order: Order) -> Result<()> {
    let Holding { ledger, name, staker, ownership, awaited, .. } = target.find().await?;
    ensure!(
        awaited.is_none(),
        "no gateway has that key, though the owner of {name} has named it; give a gateway's name"
    );
    let owner = match ownership {
        Ownership { owner: Some(owner), .. } => owner,
        Ownership { next_owner: Some(next), .. } => bail!("{name} has no owner until block {}", next.height),
        _ => bail!("{name} has no owner; `tidewater gateway name-owner --config FILE --owner OWNER` names one"),
    };
    let status = ledger.latest_adoption().await?;
    let action = match order {
        Order::Leave => OwnerAction::Leave,
        Order::Rejoin => OwnerAction::Rejoin,
        Order::Withdraw { to } => OwnerAction::Withdraw { to },
        Order::Adopt(changes) => OwnerAction::Vote(changes.vote(&status, ledger.genesis().block_ms)?),
        Order::Keep => OwnerAction::Vote(keep(&status)),
        Order::ReplaceKey { key, addresses } => {
            addresses.check()?;
            OwnerAction::ReplaceKey { key, address: addresses.address, api: addresses.api }
        }
        Order::HandOver { owner } => OwnerAction::HandOver { owner: owner.0 },
    };
    action.check()?;
    let (action, meant) = match action {
        OwnerAction::Vote(vote) if status.terms.rules < VOTE_RULES => (OwnerAction::Adopt(vote.to.clone()), Some(vote)),
        action => (action, None),
    };
    let until_ms = unix_ms() + days * DAY_MS;
    let order = OwnerOrder { owner, gateway: staker, name, number: ownership.orders, until_ms, action };
    let file = OrderFile::draft(ledger.genesis(), order, meant);
    file.create(out)?;
    let sign = sign_command(&target.genesis, out);
    say!("{}\nWrote {}. Take it to the owner's key, and run {sign}.", file.describe(ledger.genesis()), out.display());
    Ok(())
}

fn sign_command(genesis: &Path, order: &Path) -> String {
    format!("`tidewater owner sign --genesis {} --key OWNER_KEY_FILE {}`", shell_word(genesis), shell_word(order))
}

fn sign(OrderPath { genesis, file: path }: &OrderPath, key: &Path) -> Result<()> {
    let submit = format!("`tidewater owner submit --genesis {} {}`", shell_word(genesis), shell_word(path));
    let (genesis, key) = (read_genesis(genesis)?, keys::load(key)?);
    let mut file = OrderFile::read(path, &genesis)?;
    let (wanted, given) = (OwnerKey(file.order.owner), OwnerKey(key.public()));
    ensure!(wanted == given, "the order is for {wanted} to sign, and this key is {given}");
    show!("{}", file.describe(&genesis))?;
    ensure!(super::confirm::confirm("Sign it?")?, "not signed");
    file.signature = Some(file.order.sign(&genesis.chain(), &key));
    file.replace(path)?;
    say!("Signed {}. Whoever has that file can run {submit}.", path.display());
    Ok(())
}

async fn submit(OrderPath { genesis, file: path }: &OrderPath) -> Result<()> {
    let sign = sign_command(genesis, path);
    let genesis = read_genesis(genesis)?;
    let OrderFile { order, signature, meant, .. } = OrderFile::read(path, &genesis)?;
    let signature = signature.with_context(|| format!("the order is not signed yet; its owner has to run {sign}"))?;
    ensure!(order.check(&genesis.chain(), &signature).is_ok(), "the order has been changed since it was signed");
    let next = match order.action {
        OwnerAction::Leave => {
            "Keep the node running until `tidewater owner show --genesis FILE --gateway NAME` \
            says until when it is locked."
        }
        OwnerAction::ReplaceKey { .. } => {
            "Run both nodes until `tidewater owner show --genesis FILE --gateway NAME` \
             says until when the old key is locked."
        }
        OwnerAction::Withdraw { .. } => {
            "The next block shows it. The money for fees stays on the node's key, until \
             `tidewater transfer --genesis FILE --key FILE --to KEY --amount AMOUNT` pays it out."
        }
        _ => "The next block shows it.",
    };
    let ledger = Client::new(genesis);
    if let Some(vote) = meant {
        require_open(&ledger, &order, &vote).await?;
    }
    match ledger.owner_order(order, signature).await {
        Ok(_) => say!("Accepted. {next}"),
        Err(Error::Rejected(Rejection::Forgotten)) => bail!(
            "the gateway has had later orders, so the ledger cannot tell whether this one was carried out. \
             It can no longer run. `tidewater owner show --genesis FILE --gateway NAME` says how the gateway stands."
        ),
        Err(refused @ Error::Rejected(_)) => return Err(refused.into()),
        Err(unknown) => return Err(anyhow!("{unknown}\nThe order may have been carried out. Submit it again.")),
    }
    Ok(())
}

/// Does the ledger's check for a vote that tells it only the terms. An order whose number is used up cannot run anyway.
async fn require_open(ledger: &Client, order: &OwnerOrder, vote: &Vote) -> Result<()> {
    let is_used_up = match ledger.ownership(order.gateway).await {
        Err(Error::Rejected(Rejection::NotRegistered)) => true,
        answer => answer?.1.orders > order.number,
    };
    if !is_used_up {
        let status = ledger.latest_adoption().await?;
        vote.require_open(&status.terms, status.ordered.as_ref())?;
    }
    Ok(())
}
