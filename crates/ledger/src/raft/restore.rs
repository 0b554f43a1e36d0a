//! How a replica notices that its folder is not the one with which it last took part.
//!
//! While it takes part, it replaces the file `identity` for each block. That file names its own [`Identity`], which no copy
//! keeps, be it written into a new file or over a later one. A snapshot of a volume does keep it. So the replica then also writes
//! the height to a note outside the folder. Only a snapshot that takes both back goes unnoticed.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::BorshDeserialize;
use tidewater_rules::{Hash, encode};
use tidewater_store::{Disk, Identity, Mode};
use tokio::sync::watch;

use super::rejoin::Standing;
use crate::{
    files::blocking,
    frame,
    replica::{PING_EVERY, Shared},
};

const IDENTITY: &str = "identity";

#[derive(Clone)]
pub struct Stamps {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// Keeps the folder locked during a write.
    _claim: Arc<dyn Send + Sync>,
    /// See [`crate::Settings::height_note`].
    note: Option<PathBuf>,
    owner: Hash,
}

/// What the two files say at a start.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Found {
    pub is_restored: bool,
    /// The height in the note, or 0.
    pub noted: u64,
}

impl Stamps {
    pub fn new(
        disk: Arc<dyn Disk>,
        dir: &Path,
        claim: Arc<dyn Send + Sync>,
        note: Option<PathBuf>,
        owner: Hash,
    ) -> Stamps {
        Stamps { disk, dir: dir.into(), _claim: claim, note, owner }
    }

    /// `None` if the file is missing or damaged.
    fn decode<T: BorshDeserialize>(&self, path: &Path) -> Option<T> {
        let bytes = self.disk.read(path).ok()?;
        T::try_from_slice(&bytes[frame::payload(&bytes).ok()?]).ok()
    }

    /// A folder that has never taken part has neither file, and nor has one of release 0.6.0.
    pub fn read(&self) -> Found {
        let path = self.dir.join(IDENTITY);
        let stamp: Option<(Identity, u64)> = self.decode(&path);
        let now = self.disk.open(&path, Mode::Read).and_then(|file| file.identity());
        let is_copy = stamp.zip(now.ok()).is_some_and(|((written, _), now)| !written.survives_in(&now));
        let note = self.note.as_ref().and_then(|note| self.decode::<(Hash, u64)>(note));
        let noted = note.filter(|(owner, _)| *owner == self.owner).map_or(0, |(_, height)| height);
        Found { is_restored: is_copy || noted > stamp.map_or(0, |(_, height)| height), noted }
    }

    fn write_identity(&self, height: u64) -> io::Result<()> {
        let path = self.dir.join(IDENTITY);
        let temporary = path.with_added_extension("tmp");
        // One that a backup has caught could otherwise come back with its own identity.
        self.disk.remove(&temporary).ok();
        let (file, stamp) =
            (self.disk.open(&temporary, Mode::Write)?, |it: Identity| frame::wrap(&encode(&(it, height))));
        file.write_at(0, &stamp(Identity::give(&*file)?))?;
        file.sync()?;
        // Opening it to write would make an empty one.
        let replaced = self.disk.open(&path, Mode::Read).and_then(|_| self.disk.open(&path, Mode::Write));
        self.disk.rename(&temporary, &path)?;
        self.disk.sync_dir(&self.dir)?;
        // A backup of hard links may still have the old file, which becomes a copy by this.
        replaced.and_then(|old| old.write_at(0, &stamp(Identity::default()))).ok();
        Ok(())
    }

    fn write_note(&self, height: u64) -> io::Result<()> {
        let bytes = frame::wrap(&encode(&(self.owner, height)));
        self.note.iter().try_for_each(|note| self.disk.replace(note, &bytes))
    }
}

impl Shared {
    /// Makes the folder the replica's own, once its journal has the highest log. Nothing waits for later stamps.
    pub async fn begin_stamping(self: &Arc<Self>) {
        let (stamped, to_note) = watch::channel(None);
        self.stamp(&stamped).await;
        self.seen.note_rejoined(self.me);
        self.spawn(self.clone().keep_stamping(stamped, to_note));
    }

    async fn stamp(&self, stamped: &watch::Sender<Option<u64>>) {
        let (height, stamps) = (self.height(), self.stamps.clone());
        if Some(height) > *stamped.borrow() && blocking(move || stamps.write_identity(height)).await.is_ok() {
            stamped.send_replace(Some(height));
        }
    }

    async fn keep_stamping(
        self: Arc<Self>,
        stamped: watch::Sender<Option<u64>>,
        mut to_note: watch::Receiver<Option<u64>>,
    ) {
        let stamp = async {
            loop {
                self.next_beat(PING_EVERY).await;
                self.stamp(&stamped).await;
            }
        };
        // The note follows the folder, so a power cut never leaves it ahead.
        let note = async {
            let mut has_failed = false;
            while to_note.changed().await.is_ok() {
                let (height, stamps) = (to_note.borrow_and_update().unwrap_or(0), self.stamps.clone());
                let outcome = blocking(move || stamps.write_note(height)).await;
                if let Err(error) = &outcome
                    && !has_failed
                {
                    tracing::warn!(%error, "cannot note the height beside the key, so a snapshot may go unnoticed");
                }
                has_failed = outcome.is_err();
            }
        };
        tokio::join!(stamp, note);
    }

    /// The names of the replicas whose folders are restored or empty, if those and the silent ones are a majority. Such a
    /// majority may have committed what no log in reach has.
    pub(super) fn forgetful_majority(&self, standings: &[(usize, Standing)]) -> Option<Vec<String>> {
        let (genesis, own) = (self.base.genesis(), (self.me, self.standing()));
        let all = || standings.iter().chain([&own]);
        let has_blocks = all().any(|(_, standing)| standing.height > 0);
        // Before the first block, the empty journal that `init` has written can be all that a replica has ever had.
        let is_empty = |standing: &Standing| standing.reach.is_none() && (has_blocks || !standing.has_journal);
        let forgetful = all().filter(|(replica, standing)| self.seen.is_restored(*replica) || is_empty(standing));
        let mut names = Vec::from_iter(forgetful.map(|(replica, _)| genesis.ledger[*replica].name.clone()));
        names.sort();
        let silent = genesis.ledger.len() - all().count();
        (names.len() + silent >= genesis.ledger_majority()).then_some(names)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_store::OsDisk;

    use super::*;

    #[test]
    fn every_way_to_put_an_older_folder_back_shows_unless_the_note_goes_back_with_a_volume() {
        let root = tempfile::tempdir().unwrap();
        let [dir, note, kept] = ["data", "note", "kept"].map(|name| root.path().join(name));
        let stamps = |owner, note| Stamps::new(Arc::new(OsDisk), &dir, Arc::new(()), note, owner);
        let (own, without_note, file) =
            (stamps(Hash::ZERO, Some(note.clone())), stamps(Hash::ZERO, None), dir.join(IDENTITY));
        let stamp = |height| own.write_identity(height).and_then(|()| own.write_note(height)).unwrap();
        fs::create_dir(&dir).unwrap();
        assert_eq!(own.read(), Found::default());
        stamp(1);
        let older = fs::read(&file).unwrap();
        fs::hard_link(&file, &kept).unwrap();
        own.write_identity(2).unwrap();
        assert_eq!(own.read(), Found { is_restored: false, noted: 1 }, "after a power cut between the two writes");
        stamp(3);
        assert_eq!(own.read(), Found { is_restored: false, noted: 3 });

        fs::write(&file, &older).unwrap();
        assert!(without_note.read().is_restored, "written in place");
        fs::remove_file(&file).unwrap();
        assert!(own.read().is_restored, "from before it had the file");
        fs::write(&file, &older).unwrap();
        assert!(without_note.read().is_restored, "copied");
        fs::rename(&kept, &file).unwrap();
        assert!(without_note.read().is_restored, "a hard link");
        // The very file with its own contents, as a volume's snapshot has it.
        fs::write(&file, &older).unwrap();
        OsDisk.open(&file, Mode::Write).unwrap().reserve();
        assert_eq!((own.read(), without_note.read()), (Found { is_restored: true, noted: 3 }, Found::default()));
        assert_eq!(stamps(Hash::of(b"another chain"), Some(note)).read(), Found::default());
    }
}
