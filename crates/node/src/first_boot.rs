//! Marking a node's first boot.
//!
//! An empty disk may be a lost one, so a node that finds one says nothing of earlier slots. If every gateway did so, no
//! chain could begin. `init` is the operator's word that this key has signed nothing yet. Likewise, replicas that all find empty
//! disks found no ledger without it.

use std::sync::Arc;

use anyhow::{Context, Error, Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_ledger::Replica;
use tidewater_store::{OsDisk, Owner, Store};

use crate::{Config, Role, read_text, write_atomically};

/// Prepares the data folder of a node that has never run on this chain.
///
/// A note beside the key outlives the data folder, so that a wiped node is not initialised again by mistake.
pub fn init(config: &Config) -> Result<()> {
    let genesis = read_genesis(&config.genesis)?;
    let (chain, key) = (genesis.chain(), keys::load(&config.key)?.public());
    let note = config.key.with_added_extension("chains");
    let chains = if note.exists() { read_text(&note)? } else { String::new() };
    ensure!(
        !chains.contains(&chain.hash.to_string()),
        "{} has had its first boot on this chain, says {}; if its disk is lost, run it without init and it recovers",
        config.name,
        note.display()
    );
    let prepared = match config.role {
        Role::Ledger => Replica::init(&genesis, key, &config.data_dir, Arc::new(OsDisk)).map_err(Error::from),
        Role::Gateway | Role::Follower => {
            Store::init(&config.data_dir, &Owner { chain, key }, Arc::new(OsDisk)).map_err(Error::from)
        }
    };
    prepared.with_context(|| format!("cannot initialise {}", config.data_dir.display()))?;
    write_atomically(&note, &format!("{chains}{}\n", chain.hash))
}
