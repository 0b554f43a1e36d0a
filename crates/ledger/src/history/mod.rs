//! Keeping all history on bounded disks. Replicas agree on nothing for that: each goes by what it reads from the archives.
//!
//! | Job | Work |
//! | --- | --- |
//! | [`copy`] | Sends each new block's files to an archive, and leaves a [`Mark`] there |
//! | [`scrub`] | Reads an archive back, and mends it |
//! | [`mend`] | Tries again what an archive still lacks |
//! | [`prune`] | Raises the floor, up to which a replica does not have to hold files |
//! | [`release`] | Deletes what is below the floor, once it has read that back from every archive |
//!
//! The jobs only decide. All their I/O goes through [`Stores`], so a test runs them under seeded faults.

mod copy;
mod mark;
mod mend;
mod object;
mod prune;
mod read;
mod release;
mod repack;
mod scrub;
#[cfg(test)]
mod simulation;
mod skip;
mod spare;
mod stores;
mod watched;

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewater_ledger_client::wire::HistoryStatus;
use tidewater_rules::{Hash, Schedule};

use self::watched::{Lacking, Watched};
pub use self::{
    mark::Mark,
    read::{archived, is_lost},
    skip::{floor_for_others, may_skip, skip_archived},
    stores::Stores,
};
use crate::{
    files::{Files, Key},
    replica::{Settings, Shared},
};

/// The files that each job sends or reads at once.
const PARALLEL_FILES: usize = 8;
/// A job notes its progress after so many blocks, or so many files.
const ROUND_BLOCKS: u64 = 64;
const ROUND_FILES: usize = 256;
const NOT_REDUNDANT: &str = "nothing shows that its archives would outlive the loss of one disk";
const FLOORS: [Key; 2] = [Key::Floor, Key::Pruned];

/// What the jobs need of the genesis and the settings.
#[derive(Clone, Copy)]
struct Setup {
    chain: Hash,
    me: usize,
    replicas: usize,
    block_time: Duration,
    keep_bytes: u64,
    scrub_bytes_per_s: u64,
    line_bytes_per_s: u64,
}

pub struct History {
    setup: Setup,
    archives: Vec<Mutex<Watched>>,
    line: spare::Line,
    /// The replica neither counts nor fetches the files up to here. That gives no right to delete them.
    floor: Mutex<Mark>,
    /// The last floor that a mark had passed. New disks may start from it. Above it, a file may be in no archive.
    marked_floor: Mutex<Mark>,
    /// The heights of that and of the floor, as the disk has them. Held while they are written.
    saved_floors: tokio::sync::Mutex<(u64, u64)>,
    /// What the blocks above the floor count for.
    kept_bytes: AtomicU64,
    /// The same for the files below it that could not be deleted yet.
    leftover_bytes: AtomicU64,
    lacks_redundancy: AtomicBool,
    /// The archive that answered the last read first.
    quickest: AtomicUsize,
    /// The blocks and epochs that were read from an archive last. Each search passes the same few.
    cache: Mutex<VecDeque<(Key, Bytes)>>,
}

impl History {
    pub fn open(settings: &Settings, base: &Schedule, me: usize, files: &Files) -> io::Result<History> {
        // With no archive it must hold every file again.
        for key in FLOORS.into_iter().filter(|key| settings.archives.is_empty() && files.holds(*key)) {
            files.remove(key)?;
        }
        if base.newest_terms().rules >= repack::PACKED_RULES {
            files.begin_packing();
        }
        let setup = Setup {
            chain: base.chain().hash,
            me,
            replicas: base.genesis().ledger.len(),
            block_time: Duration::from_millis(base.genesis().block_ms),
            keep_bytes: settings.keep_bytes,
            scrub_bytes_per_s: settings.scrub_bytes_per_s,
            line_bytes_per_s: settings.line_bytes_per_s,
        };
        let names = settings.archives.iter().map(ToString::to_string).collect();
        Ok(History::new(setup, names, |key| files.decode(key), files.decode(Key::Lacking).unwrap_or_default()))
    }

    fn new(
        setup: Setup,
        names: Vec<String>,
        saved: impl Fn(Key) -> Option<Mark>,
        lacking: Vec<(String, Lacking)>,
    ) -> History {
        let watch = |name: String| {
            let known = lacking.iter().find(|(of, _)| *of == name).map(|(_, lacking)| lacking.clone());
            Mutex::new(Watched::new(name, Mark::genesis(setup.chain), known.unwrap_or_default()))
        };
        let [marked, pruned] = FLOORS.map(|key| saved(key).unwrap_or(Mark::genesis(setup.chain)));
        let floor = if pruned.height > marked.height { pruned } else { marked };
        History {
            setup,
            archives: names.into_iter().map(watch).collect(),
            line: spare::Line::new(setup.line_bytes_per_s),
            floor: floor.into(),
            marked_floor: marked.into(),
            saved_floors: (marked.height, floor.height).into(),
            kept_bytes: 0.into(),
            leftover_bytes: 0.into(),
            lacks_redundancy: false.into(),
            quickest: 0.into(),
            cache: Mutex::default(),
        }
    }

    pub fn floor(&self) -> Mark {
        *self.floor.lock()
    }

    pub fn marked_floor(&self) -> Mark {
        *self.marked_floor.lock()
    }

    /// Whether every archive is known to lack it.
    fn is_in_no_archive(&self, key: Key) -> bool {
        self.archives.iter().all(|watched| watched.lock().lists(key))
    }

    /// Whether a file that could not be read may be lost by itself. In an outage, others would fail too.
    pub fn may_have_lost(&self, key: Key) -> bool {
        self.floor().has(key) && self.archives.iter().any(|watched| watched.lock().is_up())
    }

    fn watched(&self, archive: usize) -> MutexGuard<'_, Watched> {
        self.archives[archive].lock()
    }

    pub fn status(&self) -> Option<HistoryStatus> {
        let archives = Vec::from_iter(self.archives.iter().map(|watched| watched.lock().status()));
        let kept_bytes = self.kept_bytes.load(Relaxed) + self.leftover_bytes.load(Relaxed);
        let not_pruning = self.lacks_redundancy.load(Relaxed).then(|| NOT_REDUNDANT.into());
        let pruned_height = self.floor().height;
        (!archives.is_empty()).then_some(HistoryStatus { pruned_height, kept_bytes, archives, not_pruning })
    }
}

pub fn start(shared: &Arc<Shared>) {
    shared.spawn(repack::run(shared.clone()));
    for archive in 0..shared.history.archives.len() {
        shared.spawn(copy::run(shared.clone(), archive));
        shared.spawn(scrub::run(shared.clone(), archive, rand::random()));
        shared.spawn(mend::run(shared.clone(), archive));
    }
    if !shared.history.archives.is_empty() {
        shared.spawn(mend::save_lacking(shared.clone()));
        shared.spawn(prune::run(shared.clone()));
        shared.spawn(release::run(shared.clone()));
    }
}
