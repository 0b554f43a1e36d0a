//! The newest saved promises, in files that are never synced. What is written there outlives the process.
//!
//! Once the kernel has written a page out, as it does after 30 s, changing that page again can wait for the disk. So a file
//! is replaced before then.

use std::{
    io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use tidewater_rules::Slot;
use tidewater_store::{Disk, DiskFile, Mode, checksum};

pub const PREFIX: &str = "recent-";
const FILE_BYTES: usize = 2 << 20;
/// A file is relieved at this size, which leaves the rest for the time that a slow disk takes.
const RELIEVE_AT_BYTES: usize = FILE_BYTES / 4;
const RELIEVE_AFTER: Duration = Duration::from_secs(10);

/// Records end to end, each after its checksum, its slot and its length. Those of the file's earlier use may follow.
pub struct RecentFile {
    path: PathBuf,
    file: Arc<dyn DiskFile>,
    used: usize,
    created: Instant,
}

impl RecentFile {
    /// Gives a record the next place, if there is room, and returns the write that puts it there.
    pub fn append(&mut self, slot: Slot, record: &[u8]) -> Option<impl FnOnce() -> io::Result<()> + use<>> {
        let bytes = tidewater_rules::encode(&(checksum(slot.0 as u32, record), slot, record));
        let end = Some(self.used + bytes.len()).filter(|end| *end <= FILE_BYTES)?;
        let (file, offset) = (self.file.clone(), std::mem::replace(&mut self.used, end));
        Some(move || file.write_at(offset as u64, &bytes))
    }

    pub fn is_filling(&self) -> bool {
        self.used >= RELIEVE_AT_BYTES
    }

    pub fn is_old(&self) -> bool {
        self.created.elapsed() >= RELIEVE_AFTER
    }
}

/// The records in such a file, up to the first that is not whole.
pub fn records(mut file: &[u8]) -> impl Iterator<Item = (Slot, Vec<u8>)> {
    std::iter::from_fn(move || {
        let (stated, slot, record) = <(u32, Slot, Vec<u8>)>::deserialize(&mut file).ok()?;
        (!record.is_empty() && stated == checksum(slot.0 as u32, &record)).then_some((slot, record))
    })
}

/// Supplies the files. Two take turns, so that one is not cleared until its records have been written elsewhere.
pub struct RecentFiles {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    pub spare: Option<RecentFile>,
}

impl RecentFiles {
    pub fn new(disk: Arc<dyn Disk>, dir: PathBuf) -> RecentFiles {
        RecentFiles { disk, dir, spare: None }
    }

    pub fn next(&mut self) -> io::Result<RecentFile> {
        match self.spare.take() {
            Some(spare) if !spare.is_old() => return Ok(RecentFile { used: 0, ..spare }),
            Some(spare) => self.disk.remove(&spare.path)?,
            None => {}
        }
        let (path, created) = (self.dir.join(format!("{PREFIX}{}", rand::random::<u64>())), Instant::now());
        let file = self.disk.open(&path, Mode::Write)?;
        // This takes the room now, so that most file systems still have it once the disk has filled.
        file.write_at(0, &vec![0; FILE_BYTES]).inspect_err(|_| _ = self.disk.remove(&path))?;
        Ok(RecentFile { path, file, used: 0, created })
    }
}
