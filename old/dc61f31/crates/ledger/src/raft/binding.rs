//! The note on a replica's disk that a committed membership [binds](super::quorum) it.
//!
//! Raft's log does not say what is committed, so a bare majority that restarts together would not know that it needs nobody else.
//! The note holds its own file's [`Identity`], and counts in no copy of the folder.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tidewater_ledger_client::link::invalid;
use tidewater_rules::encode;
use tidewater_store::{Disk, Identity, Mode};

use super::{LogId, quorum::binds};
use crate::{files::blocking, frame, replica::Shared};

const NAME: &str = "bound";
const POLL: Duration = Duration::from_millis(250);

pub struct Binding {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// The membership's entry.
    noted: Mutex<Option<LogId>>,
}

impl Binding {
    /// A note that is missing, damaged or copied says nothing.
    pub fn open(disk: Arc<dyn Disk>, dir: &Path) -> Binding {
        let read = |path: &Path| {
            let (bytes, found) = (disk.read(path).ok()?, disk.open(path, Mode::Read).ok()?.identity().ok()?);
            let (written, entry): (Identity, Vec<u8>) = borsh::from_slice(&bytes[frame::payload(&bytes).ok()?]).ok()?;
            postcard::from_bytes(&entry).ok().filter(|_| written.survives_in(&found))
        };
        Binding { noted: read(&dir.join(NAME)).into(), disk, dir: dir.into() }
    }

    pub fn noted(&self) -> Option<LogId> {
        *self.noted.lock()
    }

    fn note(&self, entry: Option<LogId>) -> io::Result<()> {
        let path = self.dir.join(NAME);
        self.disk.remove(&path).or_else(|e| if e.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(e) })?;
        if let Some(entry) = entry {
            let file = self.disk.open(&path, Mode::Write)?;
            file.reserve();
            let entry = postcard::to_stdvec(&entry).map_err(invalid)?;
            file.write_at(0, &frame::wrap(&encode(&(file.identity()?, entry))))?;
            file.sync()?;
            self.disk.sync_dir(&self.dir)?;
        }
        *self.noted.lock() = entry;
        Ok(())
    }
}

/// A note that is late costs only a wait. One that is out of date is overruled by the release in the log.
pub async fn run(shared: Arc<Shared>) {
    loop {
        shared.next_beat(POLL).await;
        let Some(raft) = shared.raft() else { continue };
        let committed = raft.metrics().borrow_watched().committed_membership_config.clone();
        let (noted, entry) = (shared.binding.noted(), *committed.log_id());
        let wanted = entry.filter(|_| binds(committed.membership(), shared.me));
        if entry > noted && wanted != noted {
            let shared = shared.clone();
            blocking(move || shared.binding.note(wanted)).await.ok();
        }
    }
}
