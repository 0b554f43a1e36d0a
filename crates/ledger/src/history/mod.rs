//! Keeping all history on bounded disks. Each new block's files are [copied](copy) to every archive, and the oldest
//! [leave the disk](prune). Replicas agree on nothing for that: each goes by what it reads from the archives.

mod copy;
mod mark;
mod object;
mod prune;
mod scrub;

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewater_archive::{Archive, Location};
use tidewater_ledger_client::wire::{ArchiveStatus, HistoryStatus};
use tidewater_rules::Hash;

pub use self::mark::Mark;
use crate::{
    files::{Files, Key},
    replica::Shared,
};

/// The files that each task sends or reads at once.
const PARALLEL_FILES: usize = 8;
/// A task notes its progress after so many blocks, or so many files.
const ROUND_BLOCKS: u64 = 64;
const ROUND_FILES: usize = 256;
const MAX_LACKING: usize = 4_096;
const CACHED_FILES: usize = 256;
const CACHED_FILE_BYTES: usize = 32 << 10;

pub struct History {
    archives: Vec<Watched>,
    /// What has left the disk.
    floor: Mutex<Mark>,
    /// Held while the floor rises.
    rising: tokio::sync::Mutex<()>,
    kept_bytes: AtomicU64,
    /// The blocks and epochs that were read from an archive last. Each search passes the same few.
    cache: Mutex<VecDeque<(Key, Bytes)>>,
}

/// An archive, and what this replica has seen of it.
struct Watched {
    archive: Archive,
    /// Of its highest mark.
    height: AtomicU64,
    /// By [`Task`].
    faults: Mutex<[Option<String>; 2]>,
    /// Files that it should have, and has lost or damaged.
    lacking: Mutex<BTreeSet<Key>>,
}

#[derive(Clone, Copy)]
enum Task {
    Copy,
    Prune,
}

impl Watched {
    fn note<T>(&self, task: Task, outcome: io::Result<T>) -> Option<T> {
        let fault = outcome.as_ref().err().map(io::Error::to_string);
        match (std::mem::replace(&mut self.faults.lock()[task as usize], fault), &outcome) {
            (None, Err(error)) => tracing::warn!(%error, "an archive fails, so all new files stay on this disk"),
            (Some(_), Ok(_)) => tracing::info!(archive = self.archive.name(), "the archive works again"),
            _ => {}
        }
        outcome.ok()
    }

    fn fault(&self) -> Option<String> {
        self.faults.lock().iter().flatten().next().cloned()
    }

    fn note_lacking(&self, key: Key) {
        let mut lacking = self.lacking.lock();
        if lacking.is_empty() {
            tracing::error!(archive = self.archive.name(), file = key.name(), "an archive has lost or damaged a file");
        }
        if lacking.len() < MAX_LACKING {
            lacking.insert(key);
        }
    }

    fn error(&self, why: impl std::fmt::Display) -> io::Error {
        io::Error::other(format!("the archive {}: {why}", self.archive.name()))
    }
}

impl History {
    pub fn open(locations: &[Location], chain: Hash, files: &Files) -> io::Result<History> {
        let watch = |location| {
            let (archive, (height, faults, lacking)) =
                (Archive::open(location, &chain.to_string())?, Default::default());
            Ok(Watched { archive, height, faults, lacking })
        };
        let archives = locations.iter().map(watch).collect::<io::Result<Vec<_>>>()?;
        // With no archive it must hold every file again.
        if archives.is_empty() && files.holds(Key::Floor) {
            files.remove(Key::Floor)?;
        }
        let (floor, (rising, kept_bytes, cache)) = (files.decode(Key::Floor), Default::default());
        Ok(History { archives, floor: Mutex::new(floor.unwrap_or(Mark::genesis(chain))), rising, kept_bytes, cache })
    }

    pub fn floor(&self) -> Mark {
        *self.floor.lock()
    }

    pub fn status(&self) -> Option<HistoryStatus> {
        let status = |watched: &Watched| ArchiveStatus {
            name: watched.archive.name().into(),
            height: watched.height.load(Relaxed),
            lacking_files: watched.lacking.lock().len() as u64,
            fault: watched.fault(),
        };
        let (archives, kept_bytes) = (Vec::from_iter(self.archives.iter().map(status)), self.kept_bytes.load(Relaxed));
        (!archives.is_empty()).then(|| HistoryStatus { pruned_height: self.floor().height, kept_bytes, archives })
    }
}

pub fn start(shared: &Arc<Shared>) {
    for archive in 0..shared.history.archives.len() {
        shared.spawn(copy::run(shared.clone(), archive));
        shared.spawn(scrub::run(shared.clone(), archive));
    }
    if !shared.history.archives.is_empty() {
        shared.spawn(prune::run(shared.clone()));
    }
}

impl Shared {
    fn block_time(&self) -> Duration {
        Duration::from_millis(self.base.genesis().block_ms)
    }

    /// A file from the first archive that has it.
    pub async fn archived(&self, key: Key) -> io::Result<Bytes> {
        let History { archives, cache, .. } = &self.history;
        if let Some((_, bytes)) = cache.lock().iter().find(|(cached, _)| *cached == key) {
            return Ok(bytes.clone());
        }
        let (sound, failing): (Vec<_>, Vec<_>) = archives.iter().partition(|watched| watched.fault().is_none());
        let (floor, mut failure) = (self.history.floor(), io::ErrorKind::NotFound.into());
        for watched in [sound, failing].concat() {
            match self.read_object(watched, key).await {
                Ok(Some(bytes)) => {
                    if matches!(key, Key::Block(_) | Key::Epoch(_)) && bytes.len() <= CACHED_FILE_BYTES {
                        let mut cache = cache.lock();
                        cache.truncate(CACHED_FILES - 1);
                        cache.push_front((key, bytes.clone()));
                    }
                    return Ok(bytes);
                }
                Ok(None) => {
                    if floor.has(key) && floor.height <= watched.height.load(Relaxed) {
                        watched.note_lacking(key);
                    }
                    failure = watched.error(format!("it lacks {}", key.name()));
                }
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Returns once each of these files has been read from the archive, and has been found the same as the replica's.
    async fn make_sure_of(&self, watched: &Watched, keys: Vec<Key>) -> io::Result<()> {
        let each = async |key: Key| {
            let unknown = |error| watched.error(format!("it needs {}, but {error}", key.name()));
            let bytes = self.file(key).await.map_err(unknown)?;
            let mut found = self.read_object(watched, key).await?;
            if found.is_none() {
                self.write_object(watched, key, bytes.clone()).await?;
                found = self.read_object(watched, key).await?;
            }
            match found {
                Some(found) if found == bytes => Ok(()),
                Some(_) => Err(watched.error(format!("its {} is of a second ledger with this genesis", key.name()))),
                None => Err(watched.error(format!("it does not give {} back as it was written", key.name()))),
            }
        };
        stream::iter(keys).map(each).buffer_unordered(PARALLEL_FILES).try_collect().await
    }
}
