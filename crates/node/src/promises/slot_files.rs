//! The file of each slot. One thread can append while another syncs, so a slow sync keeps nothing from the kernel.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use parking_lot::{Mutex, MutexGuard};
use tidewater_claimant::{Book, Forwarded, Given};
use tidewater_rules::{Slot, Transaction, VALIDITY_SLOTS};
use tidewater_store::{Disk, DiskFile, Mode};

struct Open {
    file: Arc<dyn DiskFile>,
    size: u64,
    is_new: bool,
}

#[derive(Default)]
struct SlotFile {
    records: usize,
    has_arms: bool,
    /// Its last write may be torn, so nothing may be appended to it.
    is_torn: bool,
    /// They are kept until the final log is past the slot. By then each has a record, or has gone to a later leader.
    forwarded: Forwarded,
    /// Those of an earlier process are kept until they have expired, since this one may be slow to forward them.
    is_inherited: bool,
    /// Until its next sync.
    open: Option<Open>,
    /// Transactions alone are not worth a sync.
    has_unsynced_records: bool,
}

pub struct SlotFiles {
    pub book: Arc<Mutex<Book>>,
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// Held across writes, and across no sync but that of a file which is written anew.
    files: Mutex<BTreeMap<Slot, SlotFile>>,
}

impl SlotFiles {
    pub fn new(book: Arc<Mutex<Book>>, disk: Arc<dyn Disk>, dir: PathBuf) -> SlotFiles {
        SlotFiles { book, disk, dir, files: Mutex::default() }
    }

    fn path(&self, slot: Slot) -> PathBuf {
        self.dir.join(slot.to_string())
    }

    /// The book has records of `slot` that its file lacks. The next sync has them too.
    pub fn note_unstored(&self, slot: Slot) {
        self.files.lock().entry(slot).or_default().is_torn = true;
    }

    /// Keeps what an earlier process has forwarded to the leader of `slot`.
    pub fn inherit(&self, slot: Slot, transactions: Vec<Transaction>) {
        let mut files = self.files.lock();
        let file = files.entry(slot).or_default();
        (file.is_torn, file.is_inherited) = (true, !transactions.is_empty());
        file.forwarded.add(transactions, &mut Vec::new());
    }

    /// Oldest first.
    pub fn forwarded(&self) -> Vec<Transaction> {
        self.files.lock().values().flat_map(|file| file.forwarded.transactions()).cloned().collect()
    }

    /// Writes transactions, and then records that are new in the book. What fails is left to the next sync.
    pub fn append(&self, forwarded: Vec<(Slot, Vec<Transaction>)>, new: &[Arc<Given>]) {
        let (mut files, mut appended) = (self.files.lock(), BTreeMap::<Slot, Vec<u8>>::new());
        for (slot, transactions) in forwarded {
            files.entry(slot).or_default().forwarded.add(transactions, appended.entry(slot).or_default());
        }
        for given in new {
            let file = files.entry(given.slot()).or_default();
            file.forwarded.store_after(given, appended.entry(given.slot()).or_default());
            (file.records, file.has_unsynced_records) = (file.records + 1, true);
        }
        for (slot, bytes) in appended {
            self.write(slot, files.entry(slot).or_default(), &bytes);
        }
    }

    fn write(&self, slot: Slot, file: &mut SlotFile, bytes: &[u8]) {
        let mut write = || {
            let open = match &mut file.open {
                Some(open) => open,
                closed => {
                    let file = self.disk.open(&self.path(slot), Mode::Write)?;
                    let size = file.size()?;
                    closed.insert(Open { file, size, is_new: size == 0 })
                }
            };
            open.file.write_at(open.size, bytes).map(|()| open.size += bytes.len() as u64)
        };
        file.is_torn = file.is_torn || write().is_err();
    }

    /// Makes all records durable, each file's with its slot's arming votes once the book has those.
    pub fn sync(&self) -> io::Result<()> {
        let (mut outcome, mut unsynced) = (Ok(()), Vec::new());
        for (slot, file) in self.files.lock().iter_mut() {
            let arms = (file.records > 0 && !file.has_arms).then(|| self.book.lock().stored_arms(*slot));
            if let Some(arms) = arms.flatten() {
                self.write(*slot, file, &arms);
                (file.has_arms, file.has_unsynced_records) = (true, true);
            }
            if file.is_torn {
                outcome = outcome.and(self.rewrite(*slot, file));
            } else if std::mem::take(&mut file.has_unsynced_records) {
                unsynced.extend(file.open.take().map(|open| (*slot, open)));
            }
        }
        for (slot, Open { file, is_new, .. }) in unsynced {
            let synced = file.sync().and_then(|()| if is_new { self.disk.sync_dir(&self.dir) } else { Ok(()) });
            outcome = outcome.and(synced.inspect_err(|_| self.note_unstored(slot)));
        }
        outcome
    }

    /// Deletes what the book no longer needs, and writes again what has failed.
    pub fn tidy(&self) -> io::Result<()> {
        let (final_slot, mut files) = (self.book.lock().final_slot(), self.files.lock());
        let newest = files.last_key_value().map_or(final_slot, |(slot, _)| final_slot.max(*slot));
        for slot in Vec::from_iter(files.keys().copied()) {
            let file = files.entry(slot).or_default();
            let has_expired = slot.saturating_add(VALIDITY_SLOTS) < newest;
            let is_passed = has_expired || (slot < final_slot && !file.is_inherited);
            let passed = if is_passed { std::mem::take(&mut file.forwarded) } else { Forwarded::default() };
            let book = self.book.lock();
            let (records, is_kept_long) = (book.held_in(slot).len(), book.has_suspect_in(slot));
            drop(book);
            let is_loose = 2 * records <= file.records || !passed.transactions().is_empty();
            if records == 0 && file.forwarded.transactions().is_empty() {
                let file = files.remove(&slot);
                let removed = MutexGuard::unlocked(&mut files, || {
                    drop((file, passed));
                    super::remove(&*self.disk, &self.path(slot))
                });
                // What was appended meanwhile may have gone with it.
                files.entry(slot).and_modify(|file| file.is_torn = true);
                removed?;
            } else if file.is_torn || (is_kept_long && is_loose) {
                self.rewrite(slot, file)?;
            }
        }
        Ok(())
    }

    fn rewrite(&self, slot: Slot, file: &mut SlotFile) -> io::Result<()> {
        let book = self.book.lock();
        let (mut stored, records, has_arms) = (book.stored(slot), book.held_in(slot).len(), book.arms(slot).is_some());
        drop(book);
        file.forwarded.store(&mut stored);
        // If this fails after its rename, the new name may not last.
        (file.is_torn, file.open) = (true, None);
        self.disk.replace(&self.path(slot), &stored)?;
        (file.records, file.has_arms, file.is_torn, file.has_unsynced_records) = (records, has_arms, false, false);
        Ok(())
    }
}
