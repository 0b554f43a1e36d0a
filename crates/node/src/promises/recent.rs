//! The newest saved promises, in mapped files. A copy in memory puts a record there, and it outlives the process.
//!
//! The files are never synced. Once the kernel has written a page out, as it does after 30 s, changing that page again can
//! wait for the disk. So a file is replaced before then.

use std::{
    io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use tidewater_rules::Slot;
use tidewater_store::{Disk, Mapping, checksum};

pub const PREFIX: &str = "recent-";
const FILE_BYTES: usize = 2 << 20;
/// A file is relieved at this size, which leaves the rest for the time that a slow disk takes.
const RELIEVE_AT_BYTES: usize = FILE_BYTES / 4;
const RELIEVE_AFTER: Duration = Duration::from_secs(10);
/// It takes no more records at this age, even if the disk has given no other.
const MAX_AGE: Duration = Duration::from_secs(25);

/// Records end to end, each after its checksum, its slot and its length. Those of the file's earlier use may follow.
pub struct RecentFile {
    path: PathBuf,
    bytes: Mapping,
    used: usize,
    created: Instant,
}

impl RecentFile {
    /// Does nothing if there is no room.
    pub fn append(&mut self, slot: Slot, record: &[u8]) {
        let head = tidewater_rules::encode(&(checksum(slot.0 as u32, record), slot, record.len() as u32));
        let end = self.used + head.len() + record.len();
        if end <= self.bytes.len() && self.created.elapsed() < MAX_AGE {
            self.bytes[self.used..][..head.len()].copy_from_slice(&head);
            self.bytes[end - record.len()..end].copy_from_slice(record);
            self.used = end;
        }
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
        let bytes = self.disk.create_mapped(&path, FILE_BYTES).inspect_err(|_| _ = self.disk.remove(&path))?;
        Ok(RecentFile { path, bytes, used: 0, created })
    }
}
