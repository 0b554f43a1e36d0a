//! `tidewater describe` and `tidewater genesis`: independent operators found a chain from public facts alone.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_client::{keys, unix_ms};
use tidewater_node::{Config, Role, read_json, write_json};
use tidewater_rules::{GatewayId, Genesis, Member, PublicKey, Replica};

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
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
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
    #[arg(long, value_name = "MS")]
    time_ms: Option<u64>,
    /// An opening balance on the ledger. May be repeated.
    #[arg(long, value_name = "KEY=AMOUNT", value_parser = balance)]
    fund: Vec<(PublicKey, u64)>,
    /// What `describe` printed for each ledger replica and gateway. Their order does not matter.
    #[arg(value_name = "DESCRIPTOR", required = true)]
    descriptors: Vec<PathBuf>,
}

pub fn host_and_port(text: &str) -> Result<String> {
    let (host, port) = text.rsplit_once(':').with_context(|| format!("`{text}` has no port"))?;
    let valid = !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<u16>().is_ok_and(|port| port > 0);
    ensure!(valid, "`{text}` is not HOST:PORT");
    Ok(text.into())
}

fn balance(text: &str) -> Result<(PublicKey, u64)> {
    let (key, amount) = text.split_once('=').context("there is no `=`")?;
    Ok((key.parse().ok().context("the key is not 64 hex digits")?, amount.parse()?))
}

impl Descriptor {
    fn add_to(self, genesis: &mut Genesis) -> Result<()> {
        let Descriptor { version, role, name, key, address, zone, api } = self;
        ensure!(version == 1, "the descriptor's version is not 1");
        let address = host_and_port(&address)?;
        match role {
            Role::Ledger => genesis.ledger.push(Replica { name, key, address }),
            Role::Gateway => {
                let (zone, api) = zone.zip(api).context("a gateway needs --zone and --api")?;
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
    descriptor.add_to(&mut Genesis::new("", 0, Vec::new(), Vec::new())).context("cannot describe the node")?;
    println!("{text}");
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
    genesis.validate().context("these nodes do not make a valid genesis")?;
    write_json(&args.out, &genesis)?;
    println!("Wrote {} for the chain {}, with time_ms {}.", args.out.display(), genesis.chain().hash, genesis.time_ms);
    Ok(())
}
