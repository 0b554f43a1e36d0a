//! `tidewater config check`: finds what would stop a node from starting or registering, without starting it.

use std::path::Path;

use anyhow::{Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_node::{Config, Role};
use tidewater_rules::naming::{check_address, check_label};

pub fn run(path: &Path) -> Result<()> {
    show!("{}", load(path)?.to_toml()?.trim_end())?;
    Ok(())
}

pub fn load(path: &Path) -> Result<Config> {
    let config = Config::load(path)?;
    let faults = faults(&config);
    ensure!(faults.is_empty(), "a node cannot run with {}:\n  {}", path.display(), faults.join("\n  "));
    Ok(config)
}

fn faults(config: &Config) -> Vec<String> {
    let mut faults = Vec::new();
    let key = keys::load(&config.key).map_err(|error| faults.push(format!("key: {error}"))).ok();
    let genesis = read_genesis(&config.genesis).map_err(|error| faults.push(format!("genesis: {error}"))).ok();
    let mut is_founder = false;
    if let Some((key, genesis)) = key.map(|key| key.public()).zip(genesis) {
        let is_replica = genesis.ledger.iter().any(|replica| replica.key == key);
        is_founder = is_replica || genesis.gateways.iter().any(|gateway| gateway.key == key);
        match (config.role, is_replica) {
            (Role::Ledger, false) => faults.push("key: it belongs to no ledger replica of the genesis file".into()),
            (Role::Gateway, true) => faults.push("key: it belongs to a ledger replica, and not to a gateway".into()),
            _ => {}
        }
    }
    // A founder goes by the name in the genesis file, and never registers.
    if config.role != Role::Follower && !is_founder {
        faults.extend(check_label("name", &config.name).err().map(|why| format!("name: {why}")));
    }
    let bad_seeds = config.network.seeds.iter().filter_map(|seed| check_address(&seed.address).err());
    faults.extend(bad_seeds.map(|why| format!("network.seeds: {why}")));
    faults
}
