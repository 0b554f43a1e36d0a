//! The immutable files of a replica. Each is one checksummed frame, the same on every replica.
//!
//! A file is either [`loose`] or in a [`pack`], and is found in both places. It only ever moves from the first to the second, so
//! whoever looks in that order cannot miss it.

mod key;
mod loose;
mod pace;
mod pack;
mod packs;
mod record;
#[cfg(test)]
pub mod tests;

use std::{
    collections::BTreeSet,
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_rules::{Position, Slot};
use tidewater_store::{Disk, Room};

pub use self::{
    key::{Extent, Key, Piece, PieceId, Record},
    packs::{Kind, PackId, Stamp},
};
use self::{loose::Loose, pace::Pace, pack::Pack, packs::Packs};

#[derive(Clone)]
pub struct Files {
    dir: Arc<Path>,
    loose: Arc<Loose>,
    packs: Arc<Packs>,
    pace: Arc<Pace>,
    is_packing: Arc<AtomicBool>,
    /// Pruning would free nothing of a pack, so files stay loose.
    lacks_holes: bool,
    written_piece_bytes: Arc<AtomicU64>,
    /// See [`Files::doubts`]. Each is a file on the disk, which bounds them.
    doubtful: Arc<Mutex<BTreeSet<Key>>>,
    /// Keeps the folder locked until the last write has ended.
    _claim: Arc<dyn Send + Sync>,
}

/// Why a file was not read.
#[derive(Debug)]
pub enum Lack {
    Absent,
    Damaged,
    /// It is there, or has a name there, and reading it has failed.
    Unreadable(io::Error),
    /// An error hides whether it is there.
    Unknown(io::Error),
}

/// Runs disk or CPU work off the runtime's threads.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}

fn piece(key: Key) -> Option<PieceId> {
    if let Key::Piece(id) = key { Some(id) } else { None }
}

impl Files {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, claim: Arc<dyn Send + Sync>) -> io::Result<Files> {
        let dir = Arc::<Path>::from(dir);
        let (loose, packs) = (Arc::new(Loose::open(disk.clone(), dir.clone())?), Packs::new(disk, dir.clone()).into());
        let lacks_holes = loose.lacks_holes();
        if lacks_holes {
            tracing::info!("the file system cannot punch holes, so each file of history takes an inode of its own");
        }
        let (pace, is_packing, written_piece_bytes, doubtful) = Default::default();
        Ok(Files { dir, loose, packs, pace, is_packing, lacks_holes, written_piece_bytes, doubtful, _claim: claim })
    }

    /// From now on, history is written to packs, unless this says that the file system does not allow it. Releases up to
    /// 0.5.0 cannot read those.
    pub fn begin_packing(&self) -> bool {
        self.is_packing.store(!self.lacks_holes, SeqCst);
        !self.lacks_holes
    }

    fn pack(&self, key: Key) -> Option<Arc<Pack>> {
        PackId::of(key).map(|id| self.packs.get(id))
    }

    /// `None` if the file is missing, damaged or unreadable.
    pub fn read(&self, key: Key) -> Option<Bytes> {
        self.try_read(key).ok()
    }

    fn try_read(&self, key: Key) -> Result<Bytes, Lack> {
        self.loose.read(key).or_else(|loose| {
            let packed = match self.pack(key).map_or(Err(Lack::Absent), |pack| pack.read(key)) {
                Ok(payload) => return Ok(payload),
                Err(lack) => lack,
            };
            if [&loose, &packed].iter().any(|lack| matches!(lack, Lack::Damaged | Lack::Unreadable(_))) {
                self.doubtful.lock().insert(key);
            }
            Err(if matches!(packed, Lack::Absent | Lack::Damaged) { loose } else { packed })
        })
    }

    pub fn decode<T: BorshDeserialize>(&self, key: Key) -> Option<T> {
        T::try_from_slice(&self.read(key)?).ok()
    }

    /// Whether the file has failed to be read or to become durable, and has not been written since.
    pub fn doubts(&self, key: Key) -> bool {
        self.doubtful.lock().contains(&key)
    }

    /// Whether the file is there in its whole length, and in no doubt. Only its start is read.
    pub fn holds(&self, key: Key) -> bool {
        (self.loose.holds(key) || self.is_packed(key)) && !self.doubts(key)
    }

    pub fn size(&self, key: Key) -> io::Result<u64> {
        let packed = || self.pack(key)?.find(key).map(|place| place.end - place.start);
        self.loose.size(key).or_else(|error| packed().ok_or(error))
    }

    /// Whether the file is in a pack. Only its start is read.
    pub fn is_packed(&self, key: Key) -> bool {
        self.pack(key).is_some_and(|pack| pack.holds(key))
    }

    /// In order, by a scan of the pack's heads. `None` if any of it cannot be read.
    pub fn keys_in(&self, pack: PackId) -> Option<Vec<Key>> {
        self.packs.get(pack).all_keys()
    }

    pub fn stamp(&self, pack: PackId) -> Option<Stamp> {
        self.packs.stamp(pack)
    }

    /// Whether a pack has been found cut short or replaced since the last call.
    pub fn take_loss(&self) -> bool {
        self.packs.has_lost.swap(false, SeqCst)
    }

    pub fn room(&self) -> Option<Room> {
        Room::of(&self.dir).ok()
    }

    /// Since the start. They have all come over the line.
    pub fn written_piece_bytes(&self) -> u64 {
        self.written_piece_bytes.load(SeqCst)
    }

    /// Atomic and durable.
    pub fn write(&self, key: Key, payload: &[u8]) -> io::Result<()> {
        self.written_piece_bytes.fetch_add(piece(key).map_or(0, |_| payload.len() as u64), SeqCst);
        match PackId::of(key).filter(|_| self.is_packing.load(SeqCst)) {
            Some(id) => {
                self.loose.make_folder(Some(id.0), id.0.folder())?;
                self.packs.get(id).append(key, payload, &self.pace)?;
                // One that stays is read only while it is sound.
                self.loose.remove(key).ok();
            }
            None => {
                self.loose.write(key, payload, &self.pace)?;
                // The file stays after a failure, since it may have replaced a copy that was acknowledged.
                self.loose.sync_folder(key).inspect_err(|_| _ = self.doubtful.lock().insert(key))?;
            }
        }
        self.doubtful.lock().remove(&key);
        Ok(())
    }

    /// Moves a loose file into its pack, and deletes it once it has come back from there. One that is damaged stays.
    pub fn repack(&self, key: Key) -> io::Result<()> {
        let (Some(id), Ok(payload)) = (PackId::of(key), self.loose.read(key)) else { return Ok(()) };
        let pack = self.packs.get(id);
        // One that is there may be from just before a crash, or of another ledger.
        if pack.read(key).is_ok() { pack.sync() } else { pack.append(key, &payload, &self.pace) }?;
        if !pack.read(key).is_ok_and(|packed| packed == payload) {
            return Err(io::Error::other(format!("{} does not come back from its pack unchanged", key.name())));
        }
        self.loose.remove(key)
    }

    pub async fn load(&self, key: Key) -> Option<Bytes> {
        self.try_load(key).await.ok()?
    }

    /// `None` if the file is missing or damaged. An error may pass, and hide a sound one.
    pub async fn try_load(&self, key: Key) -> io::Result<Option<Bytes>> {
        let files = self.clone();
        let load = move || match files.try_read(key) {
            Ok(payload) => Ok(Some(payload)),
            Err(Lack::Absent | Lack::Damaged) => Ok(None),
            Err(Lack::Unreadable(error) | Lack::Unknown(error)) => {
                files.pack(key).inspect(|pack| pack.retry_scan());
                Err(error)
            }
        };
        blocking(load).await
    }

    pub async fn store(&self, key: Key, payload: Bytes) -> io::Result<()> {
        let files = self.clone();
        blocking(move || files.write(key, &payload)).await
    }

    /// The highest block that is known to have a file, readable or not. A pack's name shows only that its first was signed, so
    /// the replica also keeps a [note](Key::Height).
    pub fn highest_block(&self) -> u64 {
        let loose = self.loose.highest_block();
        let newest = self.packs.list(Kind::Blocks).next_back();
        match loose.max(newest.map(|id| self.packs.get(id).keys().pop().unwrap_or(id.first_key()))) {
            Some(Key::Block(height)) => height,
            _ => 0,
        }
    }

    /// The pieces that begin after `tip`, up to about slot `end`.
    pub fn synced_pieces(&self, tip: Position, end: Slot) -> impl Iterator<Item = PieceId> {
        let is_wanted = move |key: &Key| piece(*key).is_some_and(|id| id.first > tip) && self.holds(*key);
        // A process may have died just before a sync.
        let loose = self.loose.pieces(tip.slot, end).flat_map(move |mut keys| {
            keys.retain(is_wanted);
            if keys.first().is_some_and(|key| self.loose.sync_folder(*key).is_ok()) { keys } else { BTreeSet::new() }
        });
        let packed = PackId::of_slots(tip.slot, end).map(|id| self.packs.get(id)).flat_map(move |pack| {
            let keys = Vec::from_iter(pack.keys().into_iter().filter(is_wanted));
            if keys.is_empty() || pack.sync().is_ok() { keys } else { Vec::new() }
        });
        loose.chain(packed).filter_map(piece)
    }

    /// Removes the unposted pieces that begin between the tip before a block and the block's own.
    pub fn sweep(&self, before: Position, record: &Record) -> io::Result<()> {
        let tip = record.block().tip.position;
        let kept: BTreeSet<_> = record.pieces.iter().map(|piece| piece.id).collect();
        let packed = PackId::of_slots(before.slot, tip.slot).flat_map(|id| self.packs.get(id).keys());
        let ids = self.loose.pieces(before.slot, tip.slot).flatten().chain(packed).filter_map(piece);
        let mut unposted = ids.filter(|id| before < id.first && id.first <= tip && !kept.contains(id));
        unposted.try_for_each(|id| self.remove(Key::Piece(id)))
    }

    pub fn remove(&self, key: Key) -> io::Result<()> {
        let is_absent =
            |outcome: &io::Result<()>| matches!(outcome, Err(error) if error.kind() == io::ErrorKind::NotFound);
        let (loose, packed) = (self.loose.remove(key), self.pack(key).map(|pack| pack.remove(key)));
        let outcome = match packed.filter(|packed| !is_absent(packed)) {
            Some(packed) if is_absent(&loose) || loose.is_ok() => packed,
            _ => loose,
        };
        outcome.inspect(|()| _ = self.doubtful.lock().remove(&key))
    }

    fn packs_of(&self, extent: Extent) -> impl Iterator<Item = PackId> {
        Kind::ALL.into_iter().flat_map(|kind| self.packs.list(kind)).filter(move |id| extent.has(id.first_key()))
    }

    /// The first `limit` files of `extent` that are here, in their keys' order.
    pub fn list(&self, extent: Extent, after: Option<Key>, limit: usize) -> Vec<Key> {
        let is_wanted = |key: &Key| Some(*key) > after && extent.has(*key);
        let mut keys = BTreeSet::from_iter(self.loose.list(extent).filter(is_wanted).take(limit));
        let packs = self.packs_of(extent).filter(|id| Some(*id) >= after.and_then(PackId::of));
        keys.extend(packs.flat_map(|id| self.packs.get(id).keys()).filter(is_wanted).take(limit));
        keys.into_iter().take(limit).collect()
    }

    /// All history that is in no pack, in its keys' order.
    pub fn list_loose(&self) -> impl Iterator<Item = Key> {
        self.loose.list(Extent::ALL)
    }

    /// Removes the empty folders that only loose files of `extent` can be in.
    pub fn remove_empty_folders(&self, extent: Extent) {
        self.loose.remove_empty_folders(extent);
    }

    /// A pack goes with its last file, unless that meets an append or a crash.
    pub fn remove_empty_packs(&self, extent: Extent) {
        self.packs_of(extent).for_each(|id| _ = self.packs.get(id).remove_if_empty());
    }
}
