//! `tidewater describe` and `tidewater genesis`: independent operators found a chain from public facts alone.

use std::path::PathBuf;

use anyhow::{Context, Error, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::{keys, unix_ms};
use tidewater_node::{Config, Role, read_json, write_json};
use tidewater_rules::{
    GatewayId, Genesis, Member, PublicKey, Replica,
    naming::{check_address, check_api, check_label, check_time, zone_among},
};

use super::founders;

/// With fewer, the ledger stops when any one does.
const MIN_REPLICAS: usize = 3;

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
}

#[derive(clap::Args)]
pub struct DescribeArgs {
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where other nodes reach it.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// A gateway's failure domain.
    #[arg(long)]
    zone: Option<String>,
    /// Where clients reach a gateway.
    #[arg(long, value_name = "URL")]
    api: Option<String>,
}

#[derive(clap::Args)]
pub struct GenesisArgs {
    /// The chain's name.
    #[arg(long)]
    name: String,
    /// The file to make.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// When the first slot starts, in Unix milliseconds [default: now]
    #[arg(long, value_name = "MS", value_parser = time_ms)]
    time_ms: Option<u64>,
    /// An opening balance on the ledger. May be repeated.
    #[arg(long, value_name = "KEY=AMOUNT", value_parser = balance)]
    fund: Vec<(PublicKey, u64)>,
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
        let Descriptor { version, role, name, key, address, zone, api } = self;
        ensure!(version == 1, "the descriptor's version is not 1");
        check_label("name", &name).and(check_address(&address)).map_err(Error::msg)?;
        match role {
            Role::Ledger => genesis.ledger.push(Replica { name, key, address }),
            Role::Gateway => {
                let (zone, api) = zone.zip(api).context("a gateway needs --zone and --api")?;
                check_label("zone", &zone).and(check_api(&api)).map_err(Error::msg)?;
                let zone = zone_among(genesis.gateways.iter().map(|gateway| &*gateway.zone), &zone).into();
                genesis.gateways.push(Member {
                    id: genesis.gateways.len() as GatewayId,
                    name,
                    key,
                    zone,
                    address,
                    api,
                });
            }
            Role::Follower => bail!("its role is follower, and followers are not part of a genesis"),
        }
        Ok(())
    }
}

pub fn describe(args: DescribeArgs) -> Result<()> {
    let DescribeArgs { config, address, zone, api } = args;
    let Config { role, name, key, .. } = Config::load(&config)?;
    let descriptor = Descriptor { version: 1, role, name, key: keys::load(&key)?.public(), address, zone, api };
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
    for (descriptor, path) in descriptors {
        descriptor.add_to(&mut genesis).with_context(|| format!("bad file {}", path.display()))?;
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
    Ok(())
}
