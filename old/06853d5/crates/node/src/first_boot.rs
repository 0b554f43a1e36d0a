//! Marking a node's first boot.
//!
//! An empty disk may be a lost one, so a node that finds one says nothing of earlier slots. If every gateway did so, no
//! chain could begin. `init` is the operator's word that this key has signed nothing yet.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_store::{OsDisk, Store};

use crate::{Config, Role, read_text, write_atomically};

/// Prepares the data folder of a node that has never run on this chain.
///
/// A note beside the key outlives the data folder, so that a wiped node is not initialised again by mistake.
pub fn init(config: &Config) -> Result<()> {
    let chain = read_genesis(&config.genesis)?.chain();
    keys::load(&config.key)?;
    let note = config.key.with_added_extension("chains");
    let chains = if note.exists() { read_text(&note)? } else { String::new() };
    ensure!(
        !chains.contains(&chain.hash.to_string()),
        "{} has had its first boot on this chain, says {}; if its disk is lost, run it without init and it recovers",
        config.name,
        note.display()
    );
    let prepared = match config.role {
        Role::Ledger => Ok(()),
        Role::Gateway | Role::Follower => Store::init(&config.data_dir, &chain, Arc::new(OsDisk)),
    };
    prepared.with_context(|| format!("cannot initialise {}", config.data_dir.display()))?;
    write_atomically(&note, &format!("{chains}{}\n", chain.hash))
}
