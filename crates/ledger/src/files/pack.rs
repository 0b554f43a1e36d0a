//! One large file of the file system, which holds many of a replica's files as [records](super::record).
//!
//! Records are only appended, and a record's head is written once the rest is synced. So a crash leaves each one whole or
//! invisible, and touches no block of another. The index is only in memory: a scan of the heads makes it.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Instant,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use tidewater_store::{BLOCK_BYTES, Blocks, Disk, DiskFile, Identity, Mode};

use super::{Key, Lack, pace::Pace, record};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The most that a scan reads at once.
const SCAN_BYTES: usize = 256 << 10;

/// Whatever room it takes.
fn is_same_file(one: Identity, other: Identity) -> bool {
    one.survives_in(&other) || other.survives_in(&one)
}

#[derive(Default)]
struct Index {
    places: BTreeMap<Key, Range<u64>>,
    /// Of the file that was scanned, and the size that it has at least.
    stamp: Option<(Identity, u64)>,
    /// Where the next record goes.
    end: u64,
    /// The scan could not read a block, which may be the head of a last copy.
    is_incomplete: bool,
    /// From when a scan that was incomplete may be made again.
    rescan_at: Option<Instant>,
    /// A record whose end is missing.
    cut_short: Option<Range<u64>>,
    /// The folder has been synced since the scan.
    is_named: bool,
}

pub struct Pack {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    index: Mutex<Index>,
    /// Appends share it, and the removal of the whole pack takes it.
    appending: RwLock<()>,
    /// A sync that fails may take others' unsynced writes along.
    failed_syncs: AtomicU64,
    /// Set when a scan misses a file that the index had.
    has_lost: Arc<AtomicBool>,
}

fn scan(file: &dyn DiskFile, size: u64) -> Index {
    let (mut places, mut offset, mut is_incomplete, mut cut_short) = (BTreeMap::new(), 0, false, None);
    let (mut window, mut wanted, began) = (Blocks::default(), BLOCK_BYTES, Instant::now());
    while offset < size {
        window.resize(wanted);
        let (start, read) = (offset, file.read_at(offset, &mut window));
        let Ok(read) = read else {
            if std::mem::replace(&mut wanted, BLOCK_BYTES) == BLOCK_BYTES {
                (offset, is_incomplete) = (offset + BLOCK, true);
            }
            continue;
        };
        while offset < start + read.max(1) as u64 {
            let head = record::head(&window[(offset - start) as usize..read], offset);
            offset = head.as_ref().map_or(offset + BLOCK, |(_, place)| place.end);
            match head {
                Some((_, place)) if place.end > size => cut_short = Some(place),
                head => places.extend(head),
            }
        }
        // Among large records, it reads only their heads.
        let is_dense = offset - start < (read + SCAN_BYTES / 8) as u64;
        wanted = if is_dense { SCAN_BYTES.min(2 * wanted) } else { BLOCK_BYTES };
    }
    // A bad sector stays bad, so scans get only a tenth of the time.
    let rescan_at = is_incomplete.then(|| began + 10 * began.elapsed());
    Index { places, stamp: None, end: offset, is_incomplete, rescan_at, cut_short, is_named: false }
}

impl Pack {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf, has_lost: Arc<AtomicBool>) -> Pack {
        Pack { disk, path, index: Mutex::default(), appending: RwLock::default(), failed_syncs: 0.into(), has_lost }
    }

    /// Others can remove or replace a pack while the replica runs, so each use opens it anew, and scans it again if it has changed.
    fn open(&self, mode: Mode) -> io::Result<(Arc<dyn DiskFile>, MutexGuard<'_, Index>)> {
        let file = self.disk.open(&self.path, mode)?;
        let mut index = self.index.lock();
        let (identity, size) = (file.identity()?, file.size()?);
        if !index
            .stamp
            .is_some_and(|(known, least)| is_same_file(known, identity) && (least..=index.end).contains(&size))
        {
            let found = scan(&*file, size);
            self.has_lost.fetch_or(index.places.keys().any(|key| !found.places.contains_key(key)), SeqCst);
            // An append that is under way keeps its room.
            *index = Index { stamp: Some((identity, size)), end: found.end.max(index.end), ..found };
        }
        Ok((file, index))
    }

    /// `None` if any of it cannot be read.
    pub fn all_keys(&self) -> Option<Vec<Key>> {
        let (_, index) = self.open(Mode::ReadDirect).ok()?;
        (!index.is_incomplete).then(|| index.places.keys().copied().collect())
    }

    /// Those that can be found.
    pub fn keys(&self) -> Vec<Key> {
        self.open(Mode::ReadDirect).map_or(Vec::new(), |(_, index)| index.places.keys().copied().collect())
    }

    /// Where a file lies, by the index alone. `None` also if that cannot be told.
    pub fn find(&self, key: Key) -> Option<Range<u64>> {
        self.locate(key).ok()?
    }

    /// `None` only if the file is surely not there.
    fn locate(&self, key: Key) -> io::Result<Option<Range<u64>>> {
        let (_, index) = match self.open(Mode::ReadDirect) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        match index.places.get(&key) {
            None if index.is_incomplete => {
                Err(io::Error::other(format!("part of {} is unreadable", self.path.display())))
            }
            place => Ok(place.cloned()),
        }
    }

    /// Has the next use scan the pack again if part of it was unreadable, since that may have passed.
    pub fn retry_scan(&self) {
        let mut index = self.index.lock();
        if index.rescan_at.take_if(|at| *at <= Instant::now()).is_some() {
            index.stamp = None;
        }
    }

    /// Up to `most` bytes of a record. `None` unless it begins with its head.
    fn read_place(&self, key: Key, place: &Range<u64>, most: u64) -> io::Result<Option<Vec<u8>>> {
        let mut blocks = vec![0; most.min(place.end - place.start) as usize];
        self.disk.open(&self.path, Mode::Read)?.read_exact_at(place.start, &mut blocks)?;
        Ok((record::head(&blocks, place.start) == Some((key, place.clone()))).then_some(blocks))
    }

    pub fn holds(&self, key: Key) -> bool {
        self.find(key).is_some_and(|place| matches!(self.read_place(key, &place, BLOCK), Ok(Some(_))))
    }

    pub fn read(&self, key: Key) -> Result<Bytes, Lack> {
        let locate = || self.locate(key).map_err(Lack::Unknown)?.ok_or(Lack::Absent);
        let mut place = locate()?;
        loop {
            let blocks = self.read_place(key, &place, u64::MAX).map_err(Lack::Unreadable);
            let payload = blocks.and_then(|blocks| blocks.and_then(record::payload).ok_or(Lack::Damaged));
            // It may have been removed or replaced just now.
            if payload.is_ok() || std::mem::replace(&mut place, locate()?) == place {
                return payload;
            }
        }
    }

    fn sync_file(&self, file: &dyn DiskFile, failures_before: u64) -> io::Result<()> {
        file.sync().inspect_err(|_| _ = self.failed_syncs.fetch_add(1, SeqCst))?;
        let is_sure = self.failed_syncs.load(SeqCst) == failures_before;
        is_sure.then_some(()).ok_or_else(|| io::Error::other(format!("a sync of {} has failed", self.path.display())))
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.disk.sync_dir(self.path.parent().expect("every pack is inside the data folder"))
    }

    /// Makes durable what a scan has found, since a process may have died before it had synced that.
    pub fn sync(&self) -> io::Result<()> {
        self.sync_file(&*self.disk.open(&self.path, Mode::Read)?, self.failed_syncs.load(SeqCst))?;
        self.sync_folder()
    }

    /// Atomic and durable. Any number can run at once. After a failure the record may turn up in a later scan, and is then whole.
    pub fn append(&self, key: Key, payload: &[u8], pace: &Pace) -> io::Result<()> {
        let (mut blocks, _appending) = (record::lay_out(key, payload), self.appending.read());
        let (file, mut index) = self.open(Mode::WriteDirect)?;
        // Once the pack has grown past such a record, its head would pass for that of a whole one.
        if let Some(cut) = &index.cut_short
            && file.size()? < cut.end
        {
            let mut zeros = Blocks::default();
            zeros.resize(BLOCK_BYTES);
            file.write_at(cut.start, &zeros)?;
            self.sync_file(&*file, self.failed_syncs.load(SeqCst))?;
        }
        index.cut_short = None;
        let (place, is_named) = (index.end..index.end + blocks.len() as u64, index.is_named);
        let (failures, identity) = (self.failed_syncs.load(SeqCst), index.stamp.map(|stamp| stamp.0));
        index.end = place.end;
        drop(index);
        record::place(&mut blocks, place.start);
        let (head, body) = blocks.split_at(BLOCK_BYTES);
        let write = |offset, part: &[u8]| match part {
            [] => Ok(()),
            part => pace.write(&*file, offset, part).and_then(|()| self.sync_file(&*file, failures)),
        };
        let named = if is_named { Ok(()) } else { self.sync_folder() };
        let prepared =
            named.and_then(|()| write(place.start + BLOCK, body)).inspect_err(|_| _ = file.discard(place.clone()));
        let is_headless = prepared.is_err();
        let written = prepared.and_then(|()| write(place.start, head));
        let mut index = self.index.lock();
        // A full disk is tried again and again, and each gap would make every scan longer.
        let ends_before = |size| size <= place.start || is_headless && file.set_size(place.start).is_ok();
        if written.is_err() && index.end == place.end && file.size().is_ok_and(ends_before) {
            index.end = place.start;
        }
        written?;
        let Some((_, least)) = index.stamp.as_mut().filter(|stamp| Some(stamp.0) == identity) else {
            // A new scan has been made meanwhile, perhaps of another file. The next one tells whether the record is there.
            index.stamp = None;
            drop(index);
            return self.find(key).map(drop).ok_or(io::ErrorKind::NotFound.into());
        };
        *least = place.end.max(*least);
        index.is_named = true;
        // Of two copies a scan takes the later, so that one stays.
        let other = index.places.remove(&key).filter(|other| *other != place);
        let mut copies = Vec::from_iter(other.into_iter().chain([place]));
        copies.sort_by_key(|copy| copy.start);
        index.places.extend(copies.pop().map(|later| (key, later)));
        drop(index);
        copies.into_iter().for_each(|earlier| _ = file.discard(earlier));
        Ok(())
    }

    /// Frees a file's room, which takes none. After a crash the file may be back. If no hole can be punched, the room comes back
    /// with the pack's last file.
    pub fn remove(&self, key: Key) -> io::Result<()> {
        self.open(Mode::ReadDirect)?.1.places.get(&key).ok_or(io::ErrorKind::NotFound)?;
        let (file, mut index) = self.open(Mode::WriteDirect)?;
        let place = index.places.remove(&key).ok_or(io::ErrorKind::NotFound)?;
        // The head goes first, so that no crash leaves it without the rest. The lock keeps a scan from finding it again.
        file.discard(place.start..place.start + BLOCK).ok();
        drop(index);
        file.discard(place).ok();
        self.remove_if_empty()
    }

    pub fn remove_if_empty(&self) -> io::Result<()> {
        let Some(_alone) = self.appending.try_write() else { return Ok(()) };
        let (_, mut index) = self.open(Mode::ReadDirect)?;
        if index.places.is_empty() && !index.is_incomplete {
            self.disk.remove(&self.path)?;
            *index = Index::default();
        }
        Ok(())
    }
}
