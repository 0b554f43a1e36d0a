//! `tidewater join`: from a genesis file and a funded key to a registered gateway with its folder.
//!
//! Each step looks at what the folder and the ledger have, and does only what is missing. So the command keeps no notes, and
//! running it again finishes it after any failure.

mod folder;

use std::path::PathBuf;

use anyhow::{Context, Error, Result, bail, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Action, Gateway, OrderId, Outcome, Query, Rejection, Request, Standing};
use tidewater_ledger_client::{Client, Error as LedgerError};
use tidewater_node::{Config, FirstBoot};
use tidewater_rules::{
    Fees, LATEST_RULES, PROVIDER_RULES, PublicKey, SecretKey,
    naming::{check_label, check_zone, zone_among, zone_and_provider},
};

use self::folder::{API_PORT, Folder};
use tokio::time::timeout;

use super::{
    is_locked,
    membership::{Addresses, registration},
    moving,
    owner::{OwnerChoice, OwnerKey, UNOWNED_RISK},
    place::Place,
    shell_word,
};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The key that pays the stake. Without it, the command says which public key to fund.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The folder for the gateway's key, settings and genesis file.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The gateway's name, which no other may have.
    #[arg(long)]
    name: String,
    /// Where it is and who hosts it, such as `oslo@acme`.
    #[arg(long, value_name = "ZONE[@PROVIDER]")]
    zone: String,
    /// Where other nodes reach it.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Where clients reach it. With https, the node listens on loopback behind your proxy [default: http://HOST:7401]
    #[arg(long, value_name = "URL")]
    api: Option<String>,
    /// Its data folder [default: DIR/data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// [default: the least that the chain allows]
    #[arg(long, value_name = "AMOUNT")]
    stake: Option<u64>,
    #[command(flatten)]
    owner: OwnerChoice,
}

impl Args {
    fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }

    fn api(&self) -> String {
        self.api.clone().unwrap_or_else(|| format!("http://{}:{API_PORT}", self.host()))
    }

    fn check(&self) -> Result<()> {
        check_label("name", &self.name).and(check_zone(&self.zone)).map_err(Error::msg)?;
        Addresses { address: self.address.clone(), api: self.api() }.check()?;
        self.owner.required().map(drop)
    }
}

pub async fn run(args: Args) -> Result<()> {
    args.check()?;
    let (genesis, payer) = (read_genesis(&args.genesis)?, args.key.as_deref().map(keys::load).transpose()?);
    // A wrong genesis file must not get into the folder.
    let ledger = Client::new(genesis);
    let terms = ledger.adoption().await.context("cannot use the ledger that the genesis file names")?.terms;
    ensure!(terms.rules <= LATEST_RULES, "the chain has version {} of the rules; upgrade this program", terms.rules);
    ensure!(
        terms.rules >= PROVIDER_RULES || zone_and_provider(&args.zone).1.is_none(),
        "the chain takes providers from version {PROVIDER_RULES} of the rules on; give the zone alone for now"
    );
    let folder = Folder::open(&args.dir, ledger.genesis())?;
    join(&args, &folder, &ledger, terms.stake, payer.as_ref()).await.map_err(|error| match error.downcast_ref() {
        Some(LedgerError::Unavailable(_)) => {
            error.context("the join is not finished; the same command goes on with it")
        }
        _ => error,
    })?;
    let config = shell_word(&folder.config_file());
    if terms.fees().is_some()
        && let Ok(Some((_, page))) = ledger.query(Query::account(folder.key.public())).await
        && page.accounts.iter().all(|account| account.balance == 0)
    {
        let (genesis, to, amount) = (shell_word(&args.genesis), folder.key.public(), Fees::usual_balance(terms.stake));
        let payer = args.key.as_deref().map_or("FUNDED_KEY_FILE".into(), shell_word);
        say!("Until you give its key money for fees, it has only its free allowance:");
        say!("  tidewater transfer --genesis {genesis} --key {payer} --to {to} --amount {amount}");
    }
    let key_file = shell_word(&folder.key_file);
    if is_locked(&Config::load(&folder.config_file())?.data_dir) {
        say!("Back up {key_file}. The gateway is running. Check it:");
    } else {
        say!(
            "Back up {key_file}. Unless it runs elsewhere, start the gateway now, on this machine alone, and check it:"
        );
        say!("  tidewater run --config {config}");
    }
    say!("  tidewater doctor --config {config}");
    Ok(())
}

async fn join(args: &Args, folder: &Folder, ledger: &Client, least: u64, payer: Option<&SecretKey>) -> Result<()> {
    let (key, name, api) = (&folder.key, &args.name, args.api());
    let gateways = registry_for(ledger, key.public()).await?;
    let place = Place::of(&gateways, &key.public());
    if let Some(entry) = place.listed() {
        check_entry(args, ledger, entry).await?;
        folder.configure(args)?;
        say!("{name} is registered already, as gateway {}.", entry.member.id);
        return Ok(());
    }
    place.require_no_replacement(ledger, args.owner.required()?).await?;
    // Only now, since a stake that has been raised does not bind a gateway which is registered.
    let stake = args.stake.unwrap_or(least);
    ensure!(stake >= least, "the stake must be at least {least}");
    let members = gateways.iter().map(|gateway| &gateway.member);
    ensure!(members.clone().all(|member| member.name != *name), "another gateway has the name {name}");

    // Once the key is registered, an empty folder could not be told from a lost one.
    let config = folder.configure(args)?;
    if !FirstBoot::is_past(&config)? {
        FirstBoot::mark_all(vec![FirstBoot::check(&config)?])?;
    }
    let zone = zone_among(ledger.genesis().gateways.iter().chain(members).map(|member| &*member.zone), &args.zone);
    let action =
        registration(name, &zone, &Addresses { address: args.address.clone(), api }, stake, args.owner.required()?);
    register(ledger, key, action, stake, payer).await?;
    let entry = moving::await_entry(ledger, key.public(), |_| true).await?;
    let entry =
        entry.ok_or(LedgerError::Unavailable("it has taken the registration, but no block shows it yet".into()))?;
    check_entry(args, ledger, &entry).await?;
    say!("Registered as gateway {}.", entry.member.id);
    Ok(())
}

/// A key that the last block shows as leaving may have withdrawn since, so then the next block decides.
async fn registry_for(ledger: &Client, key: PublicKey) -> Result<Vec<Gateway>> {
    let Some((block, page)) = ledger.query(Query::GATEWAYS).await? else { return Ok(Vec::new()) };
    if Place::of(&page.gateways, &key).listed().is_none_or(|entry| entry.standing != Standing::Leaving) {
        return Ok(page.gateways);
    }
    timeout(moving::patience(ledger), ledger.wait_above(block.value.height))
        .await
        .context("the next block is overdue")??;
    Ok(ledger.query(Query::GATEWAYS).await?.map_or(page, |(_, later)| later).gateways)
}

/// An earlier run may have registered the key with other details.
async fn check_entry(args: &Args, ledger: &Client, Gateway { member, standing, .. }: &Gateway) -> Result<()> {
    let (name, zone) = (&member.name, &member.zone);
    ensure!(*standing != Standing::Slashed, "this folder's key has been slashed; join with a new folder");
    ensure!(*standing != Standing::Leaving, "this folder's key is leaving the set; the order `rejoin` undoes that");
    ensure!(
        *name == args.name && member.whole_zone().eq_ignore_ascii_case(zone_and_provider(&args.zone).0),
        "this folder's key is registered with --name {name} --zone {zone}, which cannot change"
    );
    ensure!(
        zone.eq_ignore_ascii_case(&args.zone),
        "{name} is registered with --zone {zone}; `tidewater gateway name-provider --config FILE --provider NAME` \
         changes the provider"
    );
    ensure!(
        member.address == args.address && member.api == args.api(),
        "{name} is registered with --address {} --api {}; \
         `tidewater gateway update --config FILE --address HOST:PORT --api URL` changes those",
        member.address,
        member.api
    );
    match (ledger.ownership(member.id).await?.1.owner, args.owner.required()?) {
        (None, None) => {
            say!("It has no owner, so {UNOWNED_RISK}: see `tidewater gateway name-owner --config FILE --owner OWNER`.")
        }
        (owner, Some(OwnerKey(wanted))) if owner != Some(wanted) => {
            bail!(
                "{name} is registered, but not with that owner; see \
                 `tidewater owner show --genesis FILE --gateway NAME` and \
                 `tidewater gateway name-owner --config FILE --owner OWNER`"
            )
        }
        _ => {}
    }
    Ok(())
}

/// Has the key registered. It is paid only what the ledger's refusal says that it lacks.
async fn register(
    ledger: &Client,
    key: &SecretKey,
    action: Action,
    stake: u64,
    payer: Option<&SecretKey>,
) -> Result<()> {
    let to = key.public();
    loop {
        // The nonce is read before the balance, and the payment is valid under that nonce alone. So of this payment and any
        // that an earlier run still has on its way, only one can be made.
        let payment = match payer.filter(|payer| payer.public() != to) {
            Some(payer) => Some((payer, ledger.new_order_id(payer.public()).await)),
            None => None,
        };
        let amount = match ledger.order(key, action.clone()).await {
            Ok(_) => return Ok(()),
            Err(LedgerError::Rejected(Rejection::Taken(what))) if what == "key" => return Ok(()),
            // Only a payment opens an account.
            Err(LedgerError::Rejected(Rejection::NoAccount)) => stake.max(1),
            Err(LedgerError::Rejected(Rejection::Funds { have, need })) => need.saturating_sub(have).min(stake),
            Err(error) => return Err(error.into()),
        };
        let Some((payer, id)) = payment else {
            bail!(
                "the gateway lacks {amount} of its stake; have that paid to {to}, or pass a funded --key, and run this again"
            );
        };
        async { pay(ledger, payer, id?, to, amount).await }.await.context("cannot pay the stake from --key")?;
    }
}

/// Does nothing if another order has used the payer's nonce.
async fn pay(ledger: &Client, payer: &SecretKey, id: OrderId, to: PublicKey, amount: u64) -> Result<(), LedgerError> {
    let order = Request::named_order(&ledger.genesis().chain(), payer, id, id.since, Action::Transfer { to, amount });
    match ledger.submit(&order).await {
        Err(LedgerError::Rejected(Rejection::WrongNonce { .. })) => Ok(()),
        Ok(Outcome::Refused(rejection)) => Err(rejection.into()),
        outcome => outcome.map(|_| say!("Paid {amount} to the gateway's key, {to}.")),
    }
}
