//! `tidewater describe` and `tidewater genesis`: independent operators found a chain from public facts alone.

use std::path::PathBuf;

use anyhow::{Context, Error, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::{keys, unix_ms};
use tidewater_node::{Config, Role, read_json, write_json};
use tidewater_rules::{
    Attesters, GatewayId, Genesis, Member, Money, PublicKey, Replica,
    naming::{check_address, check_api, check_label, check_time, check_zone, zone_among},
};

use super::{
    founders,
    owner::{OwnerChoice, OwnerKey},
};

/// With fewer, the ledger stops when any one does.
const MIN_REPLICAS: usize = 3;
/// Stands for the owner of a gateway whose operator has passed `--no-owner`.
const NO_OWNER: &str = "none";

/// What an operator tells the others about a node.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Descriptor {
    version: u32,
    role: Role,
    name: String,
    key: PublicKey,
    address: String,
    zone: Option<String>,
    api: Option<String>,
    /// A gateway's [`OwnerKey`], or [`NO_OWNER`].
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<String>,
}

#[derive(clap::Args)]
pub struct DescribeArgs {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where other nodes reach it.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Where a gateway is and who hosts it, such as `oslo@acme`.
    #[arg(long, value_name = "ZONE[@PROVIDER]")]
    zone: Option<String>,
    /// Where clients reach a gateway.
    #[arg(long, value_name = "URL")]
    api: Option<String>,
    #[command(flatten)]
    owner: OwnerChoice,
}

#[derive(clap::Args)]
pub struct GenesisArgs {
    /// The chain's name.
    #[arg(long, value_parser = founders::chain_name)]
    name: String,
    /// The file to make.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// When the first slot starts, in Unix milliseconds [default: now]
    #[arg(long, value_name = "MS", value_parser = time_ms)]
    time_ms: Option<u64>,
    /// An opening balance on the ledger. May be repeated. A gateway with none gets a tenth of a stake, for its fees.
    #[arg(long, value_name = "KEY=AMOUNT", value_parser = balance)]
    fund: Vec<(PublicKey, u64)>,
    /// The public key of an attester, who is trusted with the deposits. May be repeated. With none, nothing can be withdrawn.
    #[arg(long, value_name = "KEY")]
    attester: Vec<PublicKey>,
    /// Charge no fees. Anyone can then fill the log for nothing, and operators earn nothing.
    #[arg(long)]
    no_fees: bool,
    /// What `describe` printed for each ledger replica and gateway. Their order does not matter.
    #[arg(value_name = "DESCRIPTOR", required = true)]
    descriptors: Vec<PathBuf>,
}

fn time_ms(text: &str) -> Result<u64> {
    let time_ms = text.parse().ok().context("it must be a number of Unix milliseconds")?;
    check_time(time_ms).map_err(Error::msg)?;
    Ok(time_ms)
}

fn balance(text: &str) -> Result<(PublicKey, u64)> {
    let (key, amount) = text.split_once('=').context("there is no `=`")?;
    Ok((key.parse().ok().context("the key is not 64 hex digits")?, amount.parse()?))
}

impl Descriptor {
    fn add_to(self, genesis: &mut Genesis) -> Result<()> {
        let Descriptor { version, role, name, key, address, zone, api, owner } = self;
        ensure!(version == 1, "the descriptor's version is not 1");
        check_label("name", &name).and(check_address(&address)).map_err(Error::msg)?;
        match role {
            Role::Ledger => genesis.ledger.push(Replica { name, key, address }),
            Role::Gateway => {
                let (zone, api) = zone.zip(api).context("a gateway needs --zone and --api")?;
                check_zone(&zone).and(check_api(&api)).map_err(Error::msg)?;
                let zone = zone_among(genesis.gateways.iter().map(|gateway| &*gateway.zone), &zone);
                let id = genesis.gateways.len() as GatewayId;
                let owner = owner.context("it says nothing of an owner; run `describe` again, with --owner")?;
                if owner != NO_OWNER {
                    let OwnerKey(owner) = owner.parse().map_err(Error::msg).context("bad owner")?;
                    genesis.owners.get_or_insert_default().push((id, owner));
                }
                genesis.gateways.push(Member { id, name, key, zone, address, api });
            }
            Role::Follower => bail!("its role is follower, and followers are not part of a genesis"),
        }
        Ok(())
    }
}

pub fn describe(args: DescribeArgs) -> Result<()> {
    let DescribeArgs { config, address, zone, api, owner } = args;
    let Config { role, name, key, .. } = Config::load(&config)?;
    let owner = match role {
        Role::Gateway => Some(owner.required()?.map_or(NO_OWNER.into(), |owner| owner.to_string())),
        Role::Ledger | Role::Follower => owner.unused().map(|()| None)?,
    };
    let descriptor = Descriptor { version: 1, role, name, key: keys::load(&key)?.public(), address, zone, api, owner };
    let text = serde_json::to_string_pretty(&descriptor)?;
    let mut alone = Genesis::new("", 0, Vec::new(), Vec::new());
    descriptor.add_to(&mut alone).and_then(|()| founders::check(&alone)).context("cannot describe the node")?;
    show!("{text}")?;
    Ok(())
}

pub fn genesis(args: GenesisArgs) -> Result<()> {
    ensure!(!args.out.exists(), "{} exists already", args.out.display());
    let read = |path| Ok((read_json::<Descriptor>(path)?, path));
    let mut descriptors = args.descriptors.iter().map(PathBuf::as_path).map(read).collect::<Result<Vec<_>>>()?;
    descriptors.sort_by(|a, b| a.0.name.cmp(&b.0.name));
    if let Some(pair) = descriptors.windows(2).find(|pair| pair[0].0.name == pair[1].0.name) {
        bail!("{} and {} both use the name {}", pair[0].1.display(), pair[1].1.display(), pair[0].0.name);
    }
    let mut genesis = Genesis::new(&args.name, args.time_ms.unwrap_or_else(unix_ms), Vec::new(), Vec::new());
    genesis.balances = args.fund;
    if !args.attester.is_empty() {
        genesis.money = Some(Money { attesters: Some(Attesters::new(args.attester, genesis.block_ms)), fees: None });
    }
    for (descriptor, path) in descriptors {
        descriptor.add_to(&mut genesis).with_context(|| format!("bad file {}", path.display()))?;
    }
    if !args.no_fees {
        genesis.charge_fees(genesis.founders_balance());
    }
    let check = || {
        founders::check(&genesis)?;
        genesis.validate()?;
        let replicas = genesis.ledger.len();
        ensure!(replicas >= MIN_REPLICAS, "there must be at least {MIN_REPLICAS} ledger replicas, not {replicas}");
        Ok(())
    };
    check().context("these nodes do not make a valid genesis")?;
    write_json(&args.out, &genesis)?;
    say!("Wrote {} for the chain {}, with time_ms {}.", args.out.display(), genesis.chain().hash, genesis.time_ms);
    if genesis.terms().attesters().is_none() {
        remark!("{}", super::withdraw::NO_ATTESTERS);
    }
    Ok(())
}
