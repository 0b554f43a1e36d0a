//! Marking a node's first boot.
//!
//! An empty disk may be a lost one, so a node that finds one says nothing of earlier slots. If every gateway did so, no
//! chain could begin. `init` is the operator's word that this key has signed nothing yet. Likewise, replicas that all find empty
//! disks found no ledger without it.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Error, Result, bail, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_ledger::Replica;
use tidewater_rules::{Genesis, PublicKey};
use tidewater_store::{Disk, OsDisk, Owner, Store, claim_folder};

use crate::{Config, Role, data_folder, read_text, write_atomically};

/// A node whose own files show no earlier boot on its chain.
pub struct FirstBoot<'a> {
    pub config: &'a Config,
    pub genesis: Genesis,
    pub key: PublicKey,
    /// A note about the key outlives the data folder, so that a wiped node is not initialised again by mistake.
    note: PathBuf,
    chains: String,
}

impl FirstBoot<'_> {
    fn read(config: &Config) -> Result<FirstBoot<'_>> {
        let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?.public());
        let note = config.key_note("chains");
        let chains = if note.exists() { read_text(&note)? } else { String::new() };
        Ok(FirstBoot { config, genesis, key, note, chains })
    }

    /// Each line has a chain and a key. One from 0.2.0 or earlier has no key, and so counts for any.
    fn is_noted(&self) -> bool {
        let (chain, own) = (self.genesis.chain().hash.to_string(), self.key.to_string());
        let is_of_another_key = |line: &str| line.split_whitespace().nth(1).is_some_and(|noted| noted != own);
        self.chains.lines().any(|line| line.contains(&chain) && !is_of_another_key(line))
    }

    /// The note beside the key that shows an earlier boot. A gateway that was restored from its key alone, or that came too
    /// late for `init`, has only that of its runs.
    fn earlier_boot(&self) -> Result<Option<PathBuf>> {
        let runs = data_folder::runs_note(self.config)?;
        Ok(if self.is_noted() { Some(self.note.clone()) } else { runs.exists().then_some(runs) })
    }

    fn has_journal(&self) -> Result<bool> {
        data_folder::has_journal(self.config, &(Arc::new(OsDisk) as Arc<dyn Disk>))
    }

    /// Whether the node's own files show an earlier boot.
    pub fn is_past(config: &Config) -> Result<bool> {
        let boot = FirstBoot::read(config)?;
        Ok(boot.earlier_boot()?.is_some() || boot.has_journal()?)
    }

    /// Writes nothing.
    pub fn check(config: &Config) -> Result<FirstBoot<'_>> {
        let boot = FirstBoot::read(config)?;
        if let Some(note) = boot.earlier_boot()? {
            bail!(
                "{} has had its first boot on this chain, says {}; if its disk is lost, run it without init and it recovers",
                config.name,
                note.display()
            );
        }
        ensure!(!boot.has_journal()?, "cannot initialise {}: it already holds a journal", config.data_dir.display());
        Ok(boot)
    }

    /// Marks these nodes, once it has tried for all of them what marking needs.
    pub fn mark_all(boots: Vec<FirstBoot>) -> Result<()> {
        boots.iter().try_for_each(FirstBoot::rehearse)?;
        boots.into_iter().try_for_each(FirstBoot::mark)
    }

    /// Leaves at most an empty data folder.
    fn rehearse(&self) -> Result<()> {
        let (dir, probe) = (&self.config.data_dir, self.note.with_added_extension("probe"));
        let refusal = || format!("cannot initialise {}", dir.display());
        ensure!(
            self.config.role != Role::Ledger || self.genesis.ledger.iter().any(|replica| replica.key == self.key),
            "{}: the key belongs to no ledger replica of the genesis file",
            refusal()
        );
        claim_folder(&OsDisk, dir).with_context(refusal)?;
        write_atomically(&probe, "\n").context(
            "cannot note the first boot; if the key's folder is read-only, set notes_dir to a folder that exists and lasts",
        )?;
        Ok(OsDisk.remove(&probe)?)
    }

    /// Prepares the data folder.
    fn mark(self) -> Result<()> {
        let FirstBoot { config, genesis, key, note, chains } = self;
        let chain = genesis.chain();
        let prepared = match config.role {
            Role::Ledger => Replica::init(&genesis, key, &config.data_dir, Arc::new(OsDisk)).map_err(Error::from),
            Role::Gateway | Role::Follower => {
                Store::init(&config.data_dir, &Owner { chain, key }, Arc::new(OsDisk)).map_err(Error::from)
            }
        };
        prepared.with_context(|| format!("cannot initialise {}", config.data_dir.display()))?;
        write_atomically(&note, &format!("{chains}{} {key}\n", chain.hash))
    }
}

/// Marks a first boot without asking the ledger, which is safe only for a key that the caller has just made.
pub fn init(config: &Config) -> Result<()> {
    FirstBoot::check(config)?.mark()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_rules::{Member, SecretKey};

    use super::*;

    fn two_gateways() -> (tempfile::TempDir, [Config; 2]) {
        let (dir, key) = (tempfile::tempdir().unwrap(), |n: u32| SecretKey::from_seed([n as u8; 32]).public());
        let (name, address) = (|n| format!("n{n}"), |n| format!("127.0.0.1:{}", 7_000 + n));
        let member = |id| Member {
            id,
            name: name(id),
            key: key(id),
            zone: name(id),
            address: address(id),
            api: format!("http://{}", address(id)),
        };
        let ledger = vec![tidewater_rules::Replica { name: name(99), key: key(99), address: address(99) }];
        let genesis = dir.path().join("genesis.json");
        crate::write_json(&genesis, &Genesis::new("boot", 1_790_000_000_000, ledger, (0..8).map(member).collect()))
            .unwrap();
        let configs = [0, 1].map(|n| {
            let (key, data_dir) = (dir.path().join(format!("{n}.key")), dir.path().join(name(n)));
            keys::create_from_seed(&key, [n as u8; 32]).unwrap();
            Config { role: Role::Gateway, genesis: genesis.clone(), key, data_dir, ..Config::default() }
        });
        (dir, configs)
    }

    #[test]
    fn no_node_is_marked_if_a_later_one_cannot_be() {
        let (dir, configs) = two_gateways();
        let mark = || FirstBoot::mark_all(Vec::from_iter(configs.iter().map(|one| FirstBoot::check(one).unwrap())));

        let lock = claim_folder(&OsDisk, &configs[1].data_dir).unwrap();
        assert!(mark().is_err());
        drop(lock);
        mark().unwrap();
        assert!(configs.iter().all(|config| FirstBoot::check(config).is_err()));
        assert!(fs::exists(dir.path().join("1.key.chains")).unwrap());
    }

    #[test]
    fn the_note_of_a_keys_runs_bars_it_too_and_stays() {
        let (_dir, [config, _]) = two_gateways();
        let runs = data_folder::runs_note(&config).unwrap();
        fs::write(&runs, "torn").unwrap();
        assert!(init(&config).unwrap_err().to_string().contains("0.key.runs"));
        assert!(FirstBoot::is_past(&config).unwrap() && runs.exists());
    }

    #[test]
    fn a_note_bars_only_the_key_that_it_is_about() {
        let (dir, configs) = two_gateways();
        init(&configs[0]).unwrap();
        let (Config { key, data_dir, .. }, note) = (&configs[0], dir.path().join("0.key.chains"));
        let is_accepted = |seed| {
            fs::remove_file(key).unwrap();
            keys::create_from_seed(key, [seed; 32]).unwrap();
            FirstBoot::check(&configs[0]).is_ok()
        };
        fs::remove_dir_all(data_dir).unwrap();
        assert!(is_accepted(40) && !is_accepted(0));
        fs::write(&note, fs::read_to_string(&note).unwrap().split(' ').next().unwrap()).unwrap();
        assert!(!is_accepted(0), "a note without a key may be about any");
    }
}
