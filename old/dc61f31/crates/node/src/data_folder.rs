//! Keeps a node to a data folder that is its own, and that stays where a restart would look for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Error, Result, anyhow, ensure};
use tidewater_client::{keys, read_genesis};
use tidewater_ledger::Replica;
use tidewater_rules::{
    FragmentId, GatewayId, Genesis, Position, PublicKey, Record, Recovered, Schedule, Slot, VoteKind,
};
use tidewater_store::{Contents, Disk, Log, Options, OsDisk, Owner, Store, Writer, runs_note_of};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Config, Role};

const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// Says whether the node's folder holds a journal of its role's kind, and refuses one that holds only the other kind.
///
/// A folder with both kinds opens, since releases up to 0.2.0 left such folders. Each journal still checks its owner.
pub fn has_journal(config: &Config, disk: &Arc<dyn Disk>) -> Result<bool> {
    let dir = &config.data_dir;
    let look = || {
        let of_replica = match Replica::is_in(dir, &**disk) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            found => found?,
        };
        let of_sequencer = Store::is_in(dir, disk.clone())?;
        let (own, other, whose) = match config.role {
            Role::Ledger => (of_replica, of_sequencer, "a gateway or follower"),
            Role::Gateway | Role::Follower => (of_sequencer, of_replica, "a ledger replica"),
        };
        ensure!(own || !other, "the journal belongs to {whose}, and this node's role is {}", config.role.name());
        Ok(own)
    };
    look().with_context(|| format!("cannot open {}", dir.display()))
}

/// What a stopped node's folder holds. It refuses another node's, and changes nothing.
pub fn inspect_folder(config: &Config) -> Result<Contents> {
    let (disk, dir): (Arc<dyn Disk>, _) = (Arc::new(OsDisk), &config.data_dir);
    if !has_journal(config, &disk)? {
        return Ok(Contents::Empty);
    }
    let (genesis, owner) = (read_genesis(&config.genesis)?, owner(config)?);
    let contents = match config.role {
        Role::Ledger => {
            Replica::check_folder(&genesis, owner.key, dir, &*disk).map(|()| Contents::Own).map_err(Error::from)
        }
        Role::Gateway | Role::Follower => {
            Store::inspect(dir, &owner, &store_options(config), disk).map_err(Error::from)
        }
    };
    contents.with_context(|| format!("cannot open {}", dir.display()))
}

/// See [`Options::runs_note`].
fn first_runs_note(config: &Config) -> PathBuf {
    config.key.with_added_extension("runs")
}

/// The file that notes this key's runs on this chain.
pub fn runs_note(config: &Config) -> Result<PathBuf> {
    Ok(runs_note_of(&owner(config)?, &first_runs_note(config), &OsDisk))
}

fn owner(config: &Config) -> Result<Owner> {
    Ok(Owner { chain: read_genesis(&config.genesis)?.chain(), key: keys::load(&config.key)?.public() })
}

pub fn store_options(config: &Config) -> Options {
    let gateway = config.role == Role::Gateway;
    Options { check_replay: gateway, runs_note: gateway.then(|| first_runs_note(config)), ..config.storage.clone() }
}

/// Marks a stopped gateway's own folder, so that it or one copy of it can keep the gateway's votes.
pub fn mark_move(config: &Config) -> Result<()> {
    let (disk, dir): (Arc<dyn Disk>, _) = (Arc::new(OsDisk), &config.data_dir);
    ensure!(has_journal(config, &disk)?, "cannot mark {}: it holds no journal", dir.display());
    let marked = Store::mark_move(dir, &owner(config)?, &store_options(config), disk);
    give_roots_files_to_owner(dir).with_context(|| format!("cannot hand back {}", dir.display()))?;
    marked.with_context(|| format!("cannot mark {}", dir.display()))
}

/// What root has written in the folder of the node's user would be closed to the node.
fn give_roots_files_to_owner(dir: &Path) -> io::Result<()> {
    let folder = fs::metadata(dir)?;
    if !rustix::process::geteuid().is_root() || folder.uid() == 0 {
        return Ok(());
    }
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let found = entry.metadata()?;
        if found.is_file() && found.uid() == 0 && found.nlink() == 1 {
            std::os::unix::fs::lchown(entry.path(), Some(folder.uid()), Some(folder.gid()))?;
        }
    }
    Ok(())
}

/// Opens the journal of `key`. One from before journals named their owner becomes its own, unless its receipts say otherwise.
pub fn open_journal(
    dir: &Path,
    key: PublicKey,
    genesis: &Genesis,
    options: Options,
    disk: Arc<dyn Disk>,
) -> Result<(Writer, Log, Recovered)> {
    let owner = Owner { chain: genesis.chain(), key };
    let open = || Store::open(dir, &owner, options.clone(), disk.clone());
    let opened = match open() {
        Err(tidewater_store::Error::NoOwner) => {
            let schedule = tidewater_settle::cached_schedule(genesis, &*disk, dir);
            let is_own = |recovered: &Recovered, slots: &BTreeSet<Slot>| receipts_fit(recovered, slots, key, &schedule);
            Store::adopt(dir, &owner, &options, disk.clone(), is_own).and_then(|()| open())
        }
        opened => opened,
    };
    opened.with_context(|| format!("cannot open {}", dir.display()))
}

/// Whether the receipts that a journal records can be those of `key`: it was a witness of their `slots`, and they reach
/// every fragment whose certificate has its signature.
fn receipts_fit(recovered: &Recovered, slots: &BTreeSet<Slot>, key: PublicKey, schedule: &Schedule) -> bool {
    let me = schedule.id_of(&key);
    let mut last_receipts: BTreeMap<Slot, Position> = BTreeMap::new();
    let mut signed: Vec<Position> = Vec::new();
    for record in &recovered.records {
        match record {
            Record::Witnessed(FragmentId { position, .. }) => _ = last_receipts.insert(position.slot, *position),
            Record::Certificate(certificate) if certificate.kind == VoteKind::Receipt => {
                signed.extend(certificate.votes().any(|vote| Some(vote.signer) == me).then(|| certificate.position()));
            }
            _ => {}
        }
    }
    // A key that has registered again had another id in its earlier slots.
    let is_key = |id: GatewayId| schedule.key(id).is_ok_and(|listed| listed == key);
    let was_witness = |slot: &Slot| schedule.duty(*slot).map_or(true, |duty| duty.witnesses.into_iter().any(is_key));
    let remembered_from = recovered.votes.as_ref().map_or(Slot::MAX, |votes| votes.covers_from);
    let is_recorded = |at: &Position| at.slot < remembered_from || last_receipts.get(&at.slot) >= Some(at);
    last_receipts.keys().chain(slots).all(was_witness) && signed.iter().all(is_recorded)
}

/// Returns once the folder that is at `dir` now is no longer there. Its lock has then gone with it.
pub async fn until_gone(dir: &Path) -> Error {
    let watch = async {
        // While it is open, no other folder can get its inode number.
        let folder = File::open(dir)?;
        let own = folder.metadata()?;
        loop {
            sleep(WATCH_INTERVAL).await;
            let path = dir.to_owned();
            let found = spawn_blocking(move || fs::metadata(path)).await??;
            if (found.dev(), found.ino()) != (own.dev(), own.ino()) {
                return io::Result::Ok(());
            }
        }
    };
    match watch.await {
        Ok(()) => anyhow!("the data folder {} has been replaced", dir.display()),
        Err(cause) => anyhow!("the data folder {} is gone: {cause}", dir.display()),
    }
}
