//! `tidewater config check`: finds what would stop a node from starting or registering, without starting it.

use std::path::Path;

use anyhow::{Result, ensure};
use tidewater_client::{keys, read_genesis, unix_ms};
use tidewater_node::{Config, Role};
use tidewater_rules::{
    OLDEST_RUNNING_RULES, Schedule,
    naming::{check_address, check_label},
};
use tidewater_store::OsDisk;

pub fn run(path: &Path) -> Result<()> {
    let config = load(path)?;
    show!("{}", config.to_toml()?.trim_end())?;
    // It is no fault of the node's, which must be able to start for its chain to adopt anything.
    if let Some((found, step)) = retired_rules(&cached_schedule(&config)?) {
        remark!("As far as the data folder knows, {found}. {step}");
    }
    Ok(())
}

pub fn cached_schedule(config: &Config) -> Result<Schedule> {
    Ok(tidewater_settle::cached_schedule(&read_genesis(&config.genesis)?, &OsDisk, &config.data_dir))
}

/// What is wrong and what to do, if the slot that is due has rules that this program no longer runs.
pub fn retired_rules(schedule: &Schedule) -> Option<(String, String)> {
    let (first, last) = (schedule.retired_below(), schedule.end_slot() - 1);
    let old = schedule.rules(first.checked_sub(1)?).ok()?;
    let found = format!("the chain is on version {old} of the rules, under which this program orders nothing");
    let step = if schedule.is_retired(last) {
        format!(
            "While gateways run release 0.5.0, upgrade none: have a quorum order `adopt --version {OLDEST_RUNNING_RULES}` first, \
             which needs no stop. If they run this program, the same order resumes the chain, once every gateway is up."
        )
    } else if schedule.genesis().slot_at(unix_ms()) < first {
        format!("Newer rules begin at slot {first}. Upgrade no gateway before that.")
    } else {
        return None;
    };
    Some((found, step))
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
    let archives = config.ledger.archives.iter().filter(|_| config.role == Role::Ledger);
    faults.extend(archives.filter_map(|archive| archive.check().err()).map(|why| format!("ledger.archives: {why}")));
    faults
}
