//! Keeps the promises that a gateway answers for, in memory and on disk, until they are final or claimed for.
//!
//! Each slot has a file in the folder `promises`, to which records are appended. Those for which the book has no room are set
//! aside in files of their own, and come back when it has.

mod aside;
mod recent;
mod slot_files;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewater_claimant::{Book, Given};
use tidewater_rules::{SignedHeader, Slot, Transaction};
use tidewater_store::Disk;

use self::aside::Aside;
pub use self::slot_files::SlotFiles;

/// More than the log can hold above its last checkpoint.
const MAX_HELD_BYTES: usize = 256 << 20;

pub struct Promises {
    pub(crate) book: Arc<Mutex<Book>>,
    pub(crate) files: Arc<SlotFiles>,
    disk: Arc<dyn Disk>,
    aside: Aside,
    /// An earlier release's files of recent promises, until their records are in their slots' files.
    inherited: Vec<PathBuf>,
}

fn remove(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    disk.remove(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

impl Promises {
    /// Reads what an earlier process has left in `data_dir`. A disk that is full or failing does not stop the gateway.
    pub fn open(disk: Arc<dyn Disk>, data_dir: &Path) -> Promises {
        Promises::with_room(disk, data_dir, MAX_HELD_BYTES)
    }

    fn with_room(disk: Arc<dyn Disk>, data_dir: &Path, max_bytes: usize) -> Promises {
        let (book, dir) = (Arc::new(Mutex::new(Book::new(max_bytes))), data_dir.join("promises"));
        let aside = Aside::new(disk.clone(), dir.clone());
        let files = Arc::new(SlotFiles::new(book.clone(), disk.clone(), dir.clone()));
        let mut promises = Promises { book, files, disk, aside, inherited: Vec::new() };
        let mut forwarded = BTreeMap::new();
        let failure = match promises.disk.create_dir(&dir).and_then(|()| promises.disk.list(&dir)) {
            Ok(names) => names.iter().filter_map(|name| promises.load(&dir, name, &mut forwarded).err()).last(),
            Err(error) => Some(error),
        };
        let mut known: HashSet<_> = promises.book.lock().transactions().iter().map(|(.., sent)| sent.id()).collect();
        for (slot, mut transactions) in forwarded {
            transactions.retain(|transaction| known.insert(transaction.id()));
            promises.files.inherit(slot, transactions);
        }
        if let Some(error) = promises.tidy().err().or(failure) {
            tracing::warn!(%error, "cannot open all promises given out before, so users may have to claim for them");
        }
        promises
    }

    fn load(&mut self, dir: &Path, name: &str, forwarded: &mut BTreeMap<Slot, Vec<Transaction>>) -> io::Result<()> {
        let path = dir.join(name);
        let mut restore = |slot, records: &[u8]| {
            forwarded.entry(slot).or_default().extend(self.book.lock().restore(slot, records).forwarded);
        };
        if let Ok(slot) = name.parse() {
            restore(slot, &self.disk.read(&path)?);
        } else if name.starts_with(recent::PREFIX) {
            recent::records(&self.disk.read(&path)?).for_each(|(slot, record)| restore(slot, &record));
            self.inherited.push(path);
        } else if !self.aside.note(name) {
            // A rewrite was cut short.
            self.disk.remove(&path)?;
        }
        self.aside.take_evicted(&self.book)
    }

    /// Writes them and the `unstored` slots of the book, and syncs all that has been written. The book has them even if anything fails.
    ///
    /// Also gives the headers of the signed promises that it does not [admit](Book::admits_signed). While any of those are set
    /// aside it admits none, so liars cannot fill the disk.
    pub(crate) fn write(
        &mut self,
        records: Vec<Given>,
        unstored: BTreeSet<Slot>,
    ) -> (io::Result<()>, Vec<SignedHeader>) {
        let (mut new, mut refused) = (Vec::new(), Vec::new());
        for given in records.into_iter().map(Arc::new) {
            let mut book = self.book.lock();
            if given.is_signed() && (self.aside.has_signed() || !book.admits_signed(&given)) {
                refused.push(given.header);
            } else if book.hold(given.clone()) {
                new.push(given);
            }
        }
        unstored.into_iter().for_each(|slot| self.files.note_unstored(slot));
        (self.store(new), refused)
    }

    fn store(&mut self, new: Vec<Arc<Given>>) -> io::Result<()> {
        self.files.append(Vec::new(), &new);
        self.aside.take_evicted(&self.book).and(self.files.sync())
    }

    /// Deletes what the book no longer needs, writes again what has failed, and brings back what was set aside.
    pub(crate) fn tidy(&mut self) -> io::Result<()> {
        // No file may lose a record that the book has let go of, and that is nowhere else yet.
        let set_aside = self.aside.take_evicted(&self.book);
        self.files.tidy().and(set_aside)?;
        while let Some(path) = self.inherited.pop() {
            remove(&*self.disk, &path)?;
        }
        let Some(part) = self.aside.next(&self.book.lock()) else { return Ok(()) };
        let file = self.aside.read(&part)?;
        let new = self.book.lock().restore(part.slot, &file).new;
        self.store(new)?;
        self.aside.remove(&part)
    }

    /// How many records are lost for good since the last call.
    pub(crate) fn take_dropped(&mut self) -> u64 {
        std::mem::take(&mut self.aside.dropped)
    }
}

#[cfg(test)]
mod tests;
