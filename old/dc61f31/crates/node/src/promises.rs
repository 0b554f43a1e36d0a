//! Keeps the promises that a gateway answers for, in memory and on disk, until they are final or claimed for.
//!
//! Each slot has a file in the folder `promises`, to which records are appended and synced. Those for which the book has
//! no room are set aside in files of their own, and come back when it has.

mod aside;
mod recent;

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewater_claimant::{Book, Given};
use tidewater_rules::{SignedHeader, Slot};
use tidewater_store::{Disk, Mode};

pub use self::recent::RecentFile;
use self::{aside::Aside, recent::RecentFiles};

/// More than the log can hold above its last checkpoint.
const MAX_HELD_BYTES: usize = 256 << 20;

#[derive(Default)]
struct SlotFile {
    records: usize,
    has_arms: bool,
    /// Its last write may be torn, so nothing may be appended to it.
    is_torn: bool,
}

pub struct Promises {
    pub book: Arc<Mutex<Book>>,
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    files: BTreeMap<Slot, SlotFile>,
    aside: Aside,
    pub recent: RecentFiles,
    /// The recent files of an earlier process, until their records are in their slots' files.
    inherited: Vec<PathBuf>,
}

impl Promises {
    /// Reads what an earlier process has left in `data_dir`. A disk that is full or failing does not stop the gateway.
    pub fn open(disk: Arc<dyn Disk>, data_dir: &Path) -> Promises {
        Promises::with_room(disk, data_dir, MAX_HELD_BYTES)
    }

    fn with_room(disk: Arc<dyn Disk>, data_dir: &Path, max_bytes: usize) -> Promises {
        let (book, dir) = (Arc::new(Mutex::new(Book::new(max_bytes))), data_dir.join("promises"));
        let aside = Aside::new(disk.clone(), dir.clone());
        let recent = RecentFiles::new(disk.clone(), dir.clone());
        let mut promises = Promises { book, disk, dir, files: BTreeMap::new(), aside, recent, inherited: Vec::new() };
        let names = promises.disk.create_dir(&promises.dir).and_then(|()| promises.disk.list(&promises.dir));
        let failure = match names {
            Ok(names) => names.iter().filter_map(|name| promises.load(name).err()).last(),
            Err(error) => Some(error),
        };
        if let Some(error) = promises.tidy().err().or(failure) {
            tracing::warn!(%error, "cannot open all promises given out before, so users may have to claim for them");
        }
        promises
    }

    fn load(&mut self, name: &str) -> io::Result<()> {
        let path = self.dir.join(name);
        if let Ok(slot) = name.parse() {
            self.restore(slot, &self.disk.read(&path)?)
        } else if name.starts_with(recent::PREFIX) {
            recent::records(&self.disk.read(&path)?).try_for_each(|(slot, record)| self.restore(slot, &record))?;
            self.inherited.push(path);
            Ok(())
        } else if self.aside.note(name) {
            Ok(())
        } else {
            // A rewrite was cut short.
            self.disk.remove(&path)
        }
    }

    fn restore(&mut self, slot: Slot, records: &[u8]) -> io::Result<()> {
        self.book.lock().restore(slot, records);
        self.note_unstored(slot);
        self.aside.take_evicted(&self.book)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk
            .remove(path)
            .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    fn path(&self, slot: Slot) -> PathBuf {
        self.dir.join(slot.to_string())
    }

    /// Writes and syncs them. The book has them even if anything fails.
    ///
    /// Also gives the headers of the signed promises that it does not [admit](Book::admits_signed). While any of those are set
    /// aside it admits none, so liars cannot fill the disk.
    pub fn write(&mut self, records: Vec<Given>) -> (io::Result<()>, Vec<SignedHeader>) {
        let (mut new, mut refused) = (Vec::new(), Vec::new());
        for given in records.into_iter().map(Arc::new) {
            let mut book = self.book.lock();
            if given.is_signed() && (self.aside.has_signed() || !book.admits_signed(&given)) {
                refused.push(given.header);
            } else if book.hold(given.clone()) {
                new.push(given);
            }
        }
        (self.store(new), refused)
    }

    /// The book has records of `slot` that its file lacks. The next write has them too.
    pub fn note_unstored(&mut self, slot: Slot) {
        self.files.entry(slot).or_default().is_torn = true;
    }

    /// Each file also gets its slot's arming votes, once the book has those.
    fn store(&mut self, new: Vec<Arc<Given>>) -> io::Result<()> {
        let torn = self.files.iter().filter(|(_, file)| file.is_torn);
        let mut appended = BTreeMap::from_iter(torn.map(|(slot, _)| (*slot, Vec::new())));
        for given in new {
            appended.entry(given.slot()).or_default().extend(given.stored());
            self.files.entry(given.slot()).or_default().records += 1;
        }
        for (slot, file) in self.files.iter_mut().filter(|(_, file)| !file.has_arms && !file.is_torn) {
            if let Some(arms) = self.book.lock().stored_arms(*slot) {
                appended.entry(*slot).or_default().extend(arms);
                file.has_arms = true;
            }
        }
        let mut outcome = self.aside.take_evicted(&self.book);
        for (slot, bytes) in appended {
            let stored = if self.files[&slot].is_torn { self.rewrite(slot) } else { self.append(slot, &bytes) };
            self.files.entry(slot).and_modify(|file| file.is_torn = stored.is_err());
            outcome = outcome.and(stored);
        }
        outcome
    }

    fn append(&self, slot: Slot, bytes: &[u8]) -> io::Result<()> {
        let file = self.disk.open(&self.path(slot), Mode::Write)?;
        let size = file.size()?;
        file.write_at(size, bytes)?;
        file.sync()?;
        if size == 0 { self.disk.sync_dir(&self.dir) } else { Ok(()) }
    }

    /// Deletes what the book no longer needs, writes again what has failed, and brings back what was set aside.
    pub fn tidy(&mut self) -> io::Result<()> {
        for slot in Vec::from_iter(self.files.keys().copied()) {
            let file = &self.files[&slot];
            let book = self.book.lock();
            let (records, is_kept_long) = (book.held_in(slot).len(), book.has_suspect_in(slot));
            drop(book);
            if records == 0 {
                self.files.remove(&slot);
                self.remove(&self.path(slot))?;
            } else if file.is_torn || (is_kept_long && 2 * records <= file.records) {
                self.rewrite(slot)?;
            }
        }
        while let Some(path) = self.inherited.pop() {
            self.remove(&path)?;
        }
        let Some(part) = self.aside.next(&self.book.lock()) else { return Ok(()) };
        let file = self.aside.read(&part)?;
        let new = self.book.lock().restore(part.slot, &file);
        self.store(new)?;
        self.aside.remove(&part)
    }

    /// How many records are lost for good since the last call.
    pub fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.aside.dropped)
    }

    fn rewrite(&mut self, slot: Slot) -> io::Result<()> {
        let book = self.book.lock();
        let (stored, records, has_arms) = (book.stored(slot), book.held_in(slot).len(), book.arms(slot).is_some());
        drop(book);
        // If this fails after its rename, the new name may not last.
        self.files.entry(slot).or_default().is_torn = true;
        self.disk.replace(&self.path(slot), &stored)?;
        self.files.insert(slot, SlotFile { records, has_arms, is_torn: false });
        Ok(())
    }
}

#[cfg(test)]
mod tests;
