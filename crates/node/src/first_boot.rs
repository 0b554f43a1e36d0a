//! Marking a node's first boot.
//!
//! An empty disk may be a lost one, so a node that finds one says nothing of earlier slots. If every gateway did so, no
//! chain could begin. `init` is the operator's word that this key has signed nothing yet. Likewise, replicas that all find empty
//! disks found no ledger without it.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Error, Result, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_ledger::Replica;
use tidewater_rules::{Genesis, PublicKey};
use tidewater_store::{Disk, OsDisk, Owner, Store};

use crate::{Config, Role, data_folder, read_text, write_atomically};

/// A node whose own files show no earlier boot on its chain.
pub struct FirstBoot<'a> {
    pub config: &'a Config,
    pub genesis: Genesis,
    pub key: PublicKey,
    /// A note beside the key outlives the data folder, so that a wiped node is not initialised again by mistake.
    note: PathBuf,
    chains: String,
}

impl FirstBoot<'_> {
    /// Writes nothing.
    pub fn check(config: &Config) -> Result<FirstBoot<'_>> {
        let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?.public());
        let note = config.key.with_added_extension("chains");
        let chains = if note.exists() { read_text(&note)? } else { String::new() };
        ensure!(
            !chains.contains(&genesis.chain().hash.to_string()),
            "{} has had its first boot on this chain, says {}; if its disk is lost, run it without init and it recovers",
            config.name,
            note.display()
        );
        let is_used = data_folder::has_journal(config, &(Arc::new(OsDisk) as Arc<dyn Disk>))?;
        ensure!(!is_used, "cannot initialise {}: it already holds a journal", config.data_dir.display());
        Ok(FirstBoot { config, genesis, key, note, chains })
    }

    /// Prepares the data folder.
    pub fn mark(self) -> Result<()> {
        let FirstBoot { config, genesis, key, note, chains } = self;
        let chain = genesis.chain();
        let prepared = match config.role {
            Role::Ledger => Replica::init(&genesis, key, &config.data_dir, Arc::new(OsDisk)).map_err(Error::from),
            Role::Gateway | Role::Follower => {
                Store::init(&config.data_dir, &Owner { chain, key }, Arc::new(OsDisk)).map_err(Error::from)
            }
        };
        prepared.with_context(|| format!("cannot initialise {}", config.data_dir.display()))?;
        write_atomically(&note, &format!("{chains}{}\n", chain.hash))
    }
}

/// Marks a first boot without asking the ledger, which is safe only for a key that the caller has just made.
pub fn init(config: &Config) -> Result<()> {
    FirstBoot::check(config)?.mark()
}
