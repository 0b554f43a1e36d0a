//! The files that a replica keeps for good. Each is one checksummed frame, the same on every replica.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    mem::{Discriminant, discriminant},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Key {
    /// A [`Record`], by height.
    Block(u64),
    /// The hashes of a block's fragments.
    Leaves(u64),
    /// A signed epoch, by number.
    Epoch(u64),
    /// A segment.
    Piece(PieceId),
}

type Lock = Arc<Mutex<()>>;

#[derive(Clone)]
pub struct Archive {
    disk: Arc<dyn Disk>,
    dir: Arc<Path>,
    temporaries: Arc<AtomicU64>,
    /// Held while one chunk is written.
    writing: Lock,
    /// Held while a folder is made for this kind of file, which takes syncs.
    making: Arc<Mutex<HashMap<Discriminant<Key>, Lock>>>,
    /// See [`Archive::doubts`]. Each is a file on the disk, which bounds them.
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

impl Archive {
    pub fn open(disk: Arc<dyn Disk>, dir: &Path, claim: Arc<dyn Send + Sync>) -> io::Result<Archive> {
        let temporary = dir.join("tmp");
        disk.create_dir(&temporary)?;
        disk.list(&temporary)?.iter().try_for_each(|name| disk.remove(&temporary.join(name)))?;
        let (temporaries, writing, making, doubtful) = Default::default();
        Ok(Archive { disk, dir: dir.into(), temporaries, writing, making, doubtful, _claim: claim })
    }

    fn piece_folder(&self, folder: u64) -> PathBuf {
        self.dir.join(format!("pieces/{}/{folder}", folder / NUMBERS_PER_FOLDER))
    }

    fn path(&self, key: Key) -> PathBuf {
        let numbered = |kind: &str, n: u64| self.dir.join(format!("{kind}/{}/{n}", n / NUMBERS_PER_FOLDER));
        match key {
            Key::Block(height) => numbered("blocks", height),
            Key::Leaves(height) => numbered("leaves", height),
            Key::Epoch(number) => numbered("epochs", number),
            Key::Piece(PieceId { first: Position { slot, sequence }, digest }) => {
                self.piece_folder(slot.0 / SLOTS_PER_FOLDER).join(format!("{slot}-{sequence}-{digest}"))
            }
        }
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

    /// Atomic and durable. It bypasses the page cache, so that no pile of dirty pages delays others' syncs.
    pub fn write(&self, key: Key, payload: &[u8]) -> io::Result<()> {
        let mut blocks = Blocks::default();
        blocks.resize((frame::HEADER_BYTES + payload.len()).next_multiple_of(BLOCK_BYTES));
        blocks[..frame::HEADER_BYTES].copy_from_slice(&frame::header(payload));
        blocks[frame::HEADER_BYTES..][..payload.len()].copy_from_slice(payload);
        let (path, temporary) =
            (self.path(key), self.dir.join(format!("tmp/{}", self.temporaries.fetch_add(1, Relaxed))));
        let folder = path.parent().expect("every path is inside the archive");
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

    /// How long it takes to write and sync one block of a file that nothing reads.
    pub fn time_a_sync(&self) -> io::Result<Duration> {
        let (began, file) = (Instant::now(), self.disk.open(&self.dir.join("tmp/probe"), Mode::Write)?);
        file.write_at(0, &[0; BLOCK_BYTES])?;
        file.sync().map(|()| began.elapsed())
    }

    pub async fn load(&self, key: Key) -> Option<Bytes> {
        let archive = self.clone();
        blocking(move || archive.read(key)).await
    }

    pub async fn store(&self, key: Key, payload: Bytes) -> io::Result<()> {
        let archive = self.clone();
        blocking(move || archive.write(key, &payload)).await
    }

    /// The highest block that has a file, readable or not.
    pub fn highest_block(&self) -> u64 {
        let numbers = |dir: PathBuf| -> BTreeSet<u64> {
            self.disk.list(&dir).unwrap_or_default().iter().filter_map(|name| name.parse().ok()).collect()
        };
        let mut folders = numbers(self.dir.join("blocks")).into_iter().rev();
        folders.find_map(|folder| numbers(self.dir.join(format!("blocks/{folder}"))).pop_last()).unwrap_or(0)
    }

    fn piece_folders(&self, first: Slot, last: Slot) -> impl Iterator<Item = (PathBuf, Vec<PieceId>)> {
        let id = |name: &String| {
            let mut parts = name.split('-');
            let first = Position { slot: parts.next()?.parse().ok()?, sequence: parts.next()?.parse().ok()? };
            Some(PieceId { first, digest: parts.next()?.parse().ok()? })
        };
        (first.0 / SLOTS_PER_FOLDER..=last.0 / SLOTS_PER_FOLDER).map(move |number| {
            let folder = self.piece_folder(number);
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
                let path = self.path(Key::Piece(id));
                self.disk.remove(&path)?;
                self.doubtful.lock().remove(&path);
            }
        }
        Ok(())
    }
}
