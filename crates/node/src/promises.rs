//! Keeps the promises that a gateway has given out, in memory and on disk, until they are final or claimed for.
//!
//! Each slot has a file in the folder `promises`. Records are appended within a moment, which is enough to outlive
//! the process. A file is synced only when its promises are in doubt, so a healthy chain's journal never waits behind it.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidewater_claimant::{Book, Given};
use tidewater_rules::{Slot, encode};
use tidewater_store::{Disk, Mode};

/// More than the log can hold above its last checkpoint.
const MAX_HELD_BYTES: usize = 256 << 20;
/// A slot's promises are all final well within this time of its first, unless the chain is in trouble.
const OVERDUE: Duration = Duration::from_secs(4);

struct SlotFile {
    created: Instant,
    /// How many records it held when it was last synced, if nothing has been appended since.
    synced_records: Option<usize>,
    has_arms: bool,
}

impl SlotFile {
    fn new() -> SlotFile {
        SlotFile { created: Instant::now(), synced_records: None, has_arms: false }
    }
}

pub struct Promises {
    pub book: Arc<Mutex<Book>>,
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    files: BTreeMap<Slot, SlotFile>,
}

impl Promises {
    /// Reads what an earlier process has left in `data_dir`. A disk that is full or failing does not stop the gateway.
    pub fn open(disk: Arc<dyn Disk>, data_dir: &Path) -> Promises {
        let book = Arc::new(Mutex::new(Book::new(MAX_HELD_BYTES)));
        let mut promises = Promises { book, disk, dir: data_dir.join("promises"), files: BTreeMap::new() };
        let names = promises.disk.create_dir(&promises.dir).and_then(|()| promises.disk.list(&promises.dir));
        let failure = match names {
            Ok(names) => names.iter().filter_map(|name| promises.load(name).err()).last(),
            Err(error) => Some(error),
        };
        if let Some(error) = failure {
            tracing::warn!(%error, "cannot open all promises given out before, so users may have to claim for them");
        }
        promises
    }

    fn load(&mut self, name: &str) -> io::Result<()> {
        let path = self.dir.join(name);
        let Ok(slot) = name.parse() else {
            // A rewrite was cut short. Rewriting the file that it was to replace may have removed this one already.
            return self.disk.remove(&path).or_else(|error| match error.kind() {
                io::ErrorKind::NotFound => Ok(()),
                _ => Err(error),
            });
        };
        self.book.lock().restore(slot, &self.disk.read(&path)?);
        self.files.insert(slot, SlotFile::new());
        // Nothing may be appended behind a torn record.
        self.rewrite(slot)
    }

    fn path(&self, slot: Slot) -> PathBuf {
        self.dir.join(slot.to_string())
    }

    /// The book has them even if the disk fails. Each file also gets its slot's arming votes, once the book has those.
    pub fn hold(&mut self, records: impl IntoIterator<Item = Given>) -> io::Result<()> {
        let mut appended: BTreeMap<Slot, Vec<u8>> = BTreeMap::new();
        for given in records.into_iter().map(Arc::new) {
            if self.book.lock().hold(given.clone()) {
                appended.entry(given.slot()).or_default().extend(encode(&given));
                self.files.entry(given.slot()).or_insert_with(SlotFile::new).synced_records = None;
            }
        }
        for (slot, file) in self.files.iter_mut().filter(|(_, file)| !file.has_arms) {
            if let Some(arms) = self.book.lock().stored_arms(*slot) {
                appended.entry(*slot).or_default().extend(arms);
                (file.has_arms, file.synced_records) = (true, None);
            }
        }
        appended.into_iter().try_for_each(|(slot, bytes)| {
            let file = self.disk.open(&self.path(slot), Mode::Write)?;
            file.write_at(file.size()?, &bytes)
        })
    }

    /// Deletes the files that the book no longer needs, and syncs those whose promises are in doubt.
    pub fn tidy(&mut self) -> io::Result<()> {
        for slot in Vec::from_iter(self.files.keys().copied()) {
            let file = &self.files[&slot];
            let book = self.book.lock();
            let records = book.held_in(slot).len();
            let in_doubt = book.has_suspect_in(slot) || file.created.elapsed() > OVERDUE;
            drop(book);
            if records == 0 {
                self.files.remove(&slot);
                self.disk.remove(&self.path(slot))?;
            } else if in_doubt && file.synced_records != Some(records) {
                self.rewrite(slot)?;
            }
        }
        Ok(())
    }

    fn rewrite(&mut self, slot: Slot) -> io::Result<()> {
        let book = self.book.lock();
        let (stored, records, has_arms) = (book.stored(slot), book.held_in(slot).len(), book.arms(slot).is_some());
        drop(book);
        self.disk.replace(&self.path(slot), &stored)?;
        self.files.entry(slot).and_modify(|file| (file.synced_records, file.has_arms) = (Some(records), has_arms));
        Ok(())
    }
}

#[cfg(test)]
mod tests;
