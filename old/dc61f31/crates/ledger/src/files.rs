//! The immutable files in a replica's data folder. Each is one checksummed frame, the same on every replica.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    mem::{Discriminant, discriminant},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ledger_client::Head;
use tidewater_rules::{Block, Hash, Position, QueuedMessage, Slot};
use tidewater_store::{BLOCK_BYTES, Blocks, Disk, Mode};

use crate::frame;

/// The most that a replica has in the disk's queue, and so what another program's sync can wait behind.
const CHUNK_BYTES: usize = 256 << 10;
/// A folder holds the files of this many blocks or epochs.
const NUMBERS_PER_FOLDER: u64 = 4096;
/// A folder holds the pieces that start in this many slots.
const SLOTS_PER_FOLDER: u64 = 32;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PieceId {
    pub first: Position,
    /// Of its signed headers and certificates, which commit to the rest.
    pub digest: Hash,
}

/// A piece of a batch: one file, and one page for readers.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub id: PieceId,
    pub last: Position,
    pub end_index: u64,
    pub fragments: u32,
}

/// A signed block and where its data is.
#[derive(Clone, Debug)]
pub struct Record {
    pub head: Head,
    pub pieces: Vec<Piece>,
    /// Those that the block adds to its queue. They are encoded only if it has one, since older files lack them.
    pub messages: Vec<QueuedMessage>,
}

impl BorshSerialize for Record {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.head, &self.pieces), writer)?;
        self.block().queue.map_or(Ok(()), |_| BorshSerialize::serialize(&self.messages, writer))
    }
}

impl BorshDeserialize for Record {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Record> {
        let (head, pieces): (Head, _) = BorshDeserialize::deserialize_reader(reader)?;
        let messages = head.block.value.queue.map_or(Ok(Vec::new()), |_| Vec::deserialize_reader(reader))?;
        Ok(Record { head, pieces, messages })
    }
}

impl Record {
    pub fn block(&self) -> &Block {
        &self.head.block.value
    }

    /// Its own, and those of the epochs above `epoch` that were published by then.
    pub fn files(&self, epoch: u64) -> Vec<Key> {
        let height = self.block().height;
        let mut keys = vec![Key::Block(height)];
        keys.extend((epoch + 1..=self.head.epoch).map(Key::Epoch));
        keys.extend((!self.pieces.is_empty()).then_some(Key::Leaves(height)));
        keys.extend(self.pieces.iter().map(|piece| Key::Piece(piece.id)));
        keys
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub enum Key {
    /// A [`Record`], by height.
    Block(u64),
    /// The hashes of a block's fragments.
    Leaves(u64),
    /// A signed epoch, by number.
    Epoch(u64),
    /// A segment.
    Piece(PieceId),
    /// The [`Mark`](crate::history::Mark) up to which this disk does not have to hold files.
    Floor,
    /// In an archive, the mark of what the replica at this place has found whole there.
    Mark(usize),
    /// What the archives are known to lack.
    Lacking,
    /// The floor, while it is above the archives' marks. [`Key::Floor`] then stays where new disks can start.
    Pruned,
}

fn piece_folder(folder: u64) -> String {
    format!("pieces/{}/{folder}", folder / NUMBERS_PER_FOLDER)
}

impl Key {
    /// Its path in a data folder, and in an archive.
    pub fn name(self) -> String {
        let numbered = |kind: &str, n: u64| format!("{kind}/{}/{n}", n / NUMBERS_PER_FOLDER);
        match self {
            Key::Block(height) => numbered("blocks", height),
            Key::Leaves(height) => numbered("leaves", height),
            Key::Epoch(number) => numbered("epochs", number),
            Key::Piece(PieceId { first: Position { slot, sequence }, digest }) => {
                format!("{}/{slot}-{sequence}-{digest}", piece_folder(slot.0 / SLOTS_PER_FOLDER))
            }
            Key::Floor => "floor".into(),
            Key::Mark(replica) => format!("marks/{replica}"),
            Key::Lacking => "lacking".into(),
            Key::Pruned => "pruned".into(),
        }
    }
}

/// The end of a run of blocks from the first.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    pub height: u64,
    pub epoch: u64,
    pub tip: Position,
}

impl Extent {
    pub fn of(record: &Record) -> Extent {
        Extent { height: record.block().height, epoch: record.head.epoch, tip: record.block().tip.position }
    }

    pub fn has(&self, key: Key) -> bool {
        match key {
            Key::Block(height) | Key::Leaves(height) => height <= self.height,
            Key::Epoch(number) => number <= self.epoch,
            Key::Piece(piece) => piece.first <= self.tip,
            Key::Floor | Key::Mark(_) | Key::Lacking | Key::Pruned => false,
        }
    }
}

type Lock = Arc<Mutex<()>>;

#[derive(Clone)]
pub struct Files {
    disk: Arc<dyn Disk>,
    dir: Arc<Path>,
    temporaries: Arc<AtomicU64>,
    /// Held while one chunk is written.
    writing: Lock,
    /// Held while a folder is made for this kind of file, which takes syncs.
    making: Arc<Mutex<HashMap<Discriminant<Key>, Lock>>>,
    /// See [`Files::doubts`]. Each is a file on the disk, which bounds them.
    doubtful: Arc<Mutex<BTreeSet<PathBuf>>>,
    /// Keeps the folder locked until the last write has ended.
    _claim: Arc<dyn Send + Sync>,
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

impl Files {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, claim: Arc<dyn Send + Sync>) -> io::Result<Files> {
        let temporary = dir.join("tmp");
        disk.create_dir(&temporary)?;
        disk.list(&temporary)?.iter().try_for_each(|name| disk.remove(&temporary.join(name)))?;
        let (temporaries, writing, making, doubtful) = Default::default();
        Ok(Files { disk, dir: dir.into(), temporaries, writing, making, doubtful, _claim: claim })
    }

    fn path(&self, key: Key) -> PathBuf {
        self.dir.join(key.name())
    }

    /// `None` if the file is missing, damaged or unreadable.
    pub fn read(&self, key: Key) -> Option<Bytes> {
        let path = self.path(key);
        let bytes = match self.disk.read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            bytes => Bytes::from(bytes.unwrap_or_default()),
        };
        let payload = frame::payload(&bytes).inspect_err(|_| _ = self.doubtful.lock().insert(path));
        payload.ok().map(|payload| bytes.slice(payload))
    }

    pub fn decode<T: BorshDeserialize>(&self, key: Key) -> Option<T> {
        T::try_from_slice(&self.read(key)?).ok()
    }

    /// Whether the file has failed to be read or to become durable, and has not been written since.
    pub fn doubts(&self, key: Key) -> bool {
        self.doubtful.lock().contains(&self.path(key))
    }

    /// Whether the file is there in its whole length, and in no doubt. Only its header is read.
    pub fn holds(&self, key: Key) -> bool {
        let is_complete = || {
            let (file, mut header) = (self.disk.open(&self.path(key), Mode::Read).ok()?, [0; frame::HEADER_BYTES]);
            file.read_exact_at(0, &mut header).ok()?;
            Some(frame::claimed_end(&header)? as u64 <= file.size().ok()?)
        };
        is_complete() == Some(true) && !self.doubts(key)
    }

    pub fn size(&self, key: Key) -> io::Result<u64> {
        self.disk.open(&self.path(key), Mode::Read)?.size()
    }

    /// What the file system has left.
    pub fn free_bytes(&self) -> Option<u64> {
        rustix::fs::statvfs(&*self.dir).ok().map(|room| room.f_bavail.saturating_mul(room.f_frsize))
    }

    /// Atomic and durable. It bypasses the page cache, so that no pile of dirty pages delays others' syncs.
    pub fn write(&self, key: Key, payload: &[u8]) -> io::Result<()> {
        let mut blocks = Blocks::default();
        blocks.resize((frame::HEADER_BYTES + payload.len()).next_multiple_of(BLOCK_BYTES));
        blocks[..frame::HEADER_BYTES].copy_from_slice(&frame::header(payload));
        blocks[frame::HEADER_BYTES..][..payload.len()].copy_from_slice(payload);
        let (path, temporary) =
            (self.path(key), self.dir.join(format!("tmp/{}", self.temporaries.fetch_add(1, Relaxed))));
        let folder = path.parent().expect("every path is inside the data folder");
        let write = || {
            {
                // A folder that another write has just made must be durable before this one relies on it.
                let making = self.making.lock().entry(discriminant(&key)).or_default().clone();
                let _turn = making.lock();
                self.disk.create_dir(folder)?;
                self.disk.create_dir(&self.dir.join("tmp"))?;
            }
            let file = self.disk.open(&temporary, Mode::WriteDirect)?;
            for (chunk, offset) in blocks.chunks(CHUNK_BYTES).zip((0..).step_by(CHUNK_BYTES)) {
                let _turn = self.writing.lock();
                file.write_at(offset, chunk)?;
            }
            file.sync()?;
            self.disk.rename(&temporary, &path)?;
            // The file stays after a failure, since it may have replaced a copy that was acknowledged.
            self.disk.sync_dir(folder).inspect_err(|_| _ = self.doubtful.lock().insert(path.clone()))?;
            self.doubtful.lock().remove(&path);
            Ok(())
        };
        write().inspect_err(|_| drop(self.disk.remove(&temporary)))
    }

    pub async fn load(&self, key: Key) -> Option<Bytes> {
        let files = self.clone();
        blocking(move || files.read(key)).await
    }

    pub async fn store(&self, key: Key, payload: Bytes) -> io::Result<()> {
        let files = self.clone();
        blocking(move || files.write(key, &payload)).await
    }

    fn numbers(&self, folder: &str) -> BTreeSet<u64> {
        let names = self.disk.list(&self.dir.join(folder)).unwrap_or_default();
        names.iter().filter_map(|name| name.parse().ok()).collect()
    }

    /// The highest block that has a file, readable or not.
    pub fn highest_block(&self) -> u64 {
        let mut folders = self.numbers("blocks").into_iter().rev();
        folders.find_map(|folder| self.numbers(&format!("blocks/{folder}")).pop_last()).unwrap_or(0)
    }

    fn piece_folders(&self, first: Slot, last: Slot) -> impl Iterator<Item = (PathBuf, Vec<PieceId>)> {
        let id = |name: &String| {
            let mut parts = name.split('-');
            let first = Position { slot: parts.next()?.parse().ok()?, sequence: parts.next()?.parse().ok()? };
            Some(PieceId { first, digest: parts.next()?.parse().ok()? })
        };
        (first.0 / SLOTS_PER_FOLDER..=last.0 / SLOTS_PER_FOLDER).map(move |number| {
            let folder = self.dir.join(piece_folder(number));
            let ids = self.disk.list(&folder).unwrap_or_default().iter().filter_map(id).collect();
            (folder, ids)
        })
    }

    /// The pieces that begin after `tip`, up to about slot `end`.
    pub fn synced_pieces(&self, tip: Position, end: Slot) -> impl Iterator<Item = PieceId> {
        self.piece_folders(tip.slot, end).flat_map(move |(folder, mut ids)| {
            ids.retain(|id| id.first > tip && self.holds(Key::Piece(*id)));
            // A process may have died between a file's rename and this sync.
            if ids.is_empty() || self.disk.sync_dir(&folder).is_ok() { ids } else { Vec::new() }
        })
    }

    /// Removes the unposted pieces that begin between the tip before a block and the block's own.
    pub fn sweep(&self, before: Position, record: &Record) -> io::Result<()> {
        let tip = record.block().tip.position;
        let kept: BTreeSet<_> = record.pieces.iter().map(|piece| piece.id).collect();
        for id in self.piece_folders(before.slot, tip.slot).flat_map(|(_, ids)| ids) {
            if before < id.first && id.first <= tip && !kept.contains(&id) {
                self.remove(Key::Piece(id))?;
            }
        }
        Ok(())
    }

    pub fn remove(&self, key: Key) -> io::Result<()> {
        let path = self.path(key);
        self.disk.remove(&path).inspect(|()| _ = self.doubtful.lock().remove(&path))
    }

    /// The files of `extent` that are here, in their keys' order.
    pub fn list(&self, extent: Extent) -> impl Iterator<Item = Key> {
        let numbered = move |kind: &'static str, key: fn(u64) -> Key, last: u64| {
            let folders = self.numbers(kind).into_iter().filter(move |folder| *folder <= last / NUMBERS_PER_FOLDER);
            folders.flat_map(move |folder| self.numbers(&format!("{kind}/{folder}"))).map(key)
        };
        let pieces = self.piece_folder_numbers(extent.tip.slot).flat_map(|number| {
            let slot = Slot(number * SLOTS_PER_FOLDER);
            BTreeSet::from_iter(self.piece_folders(slot, slot).flat_map(|(_, ids)| ids).map(Key::Piece))
        });
        numbered("blocks", Key::Block, extent.height)
            .chain(numbered("leaves", Key::Leaves, extent.height))
            .chain(numbered("epochs", Key::Epoch, extent.epoch))
            .chain(pieces)
            .filter(move |key| extent.has(*key))
    }

    /// Of the folders that are here, up to the one for `last`.
    fn piece_folder_numbers(&self, last: Slot) -> impl Iterator<Item = u64> {
        let numbers = self.numbers("pieces").into_iter().flat_map(|outer| self.numbers(&format!("pieces/{outer}")));
        numbers.take_while(move |number| *number <= last.0 / SLOTS_PER_FOLDER)
    }

    /// Removes the empty folders that only files of `extent` can be in.
    pub fn remove_empty_folders(&self, extent: Extent) {
        let remove = |folder: String| _ = std::fs::remove_dir(self.dir.join(folder));
        let pieces = extent.tip.slot.0 / SLOTS_PER_FOLDER;
        self.piece_folder_numbers(extent.tip.slot).filter(|number| *number < pieces).map(piece_folder).for_each(remove);
        for (kind, last) in
            [("pieces", pieces), ("blocks", extent.height), ("leaves", extent.height), ("epochs", extent.epoch)]
        {
            self.numbers(kind).range(..last / NUMBERS_PER_FOLDER).for_each(|number| remove(format!("{kind}/{number}")));
        }
    }
}
