//! The files that a replica keeps for good. Each is one checksummed frame, the same on every replica.

use std::{
    collections::BTreeSet,
    io,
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
use tidewater_rules::{Block, Hash, Position};
use tidewater_store::{BLOCK_BYTES, Blocks, Disk, Mode};

use crate::frame;

/// The most that a replica has in the disk's queue, and so what another program's sync can wait behind.
const CHUNK_BYTES: usize = 256 << 10;
/// A folder holds the files of this many blocks or epochs.
const NUMBERS_PER_FOLDER: u64 = 4096;
/// A folder holds the pieces that start in this many slots.
const SLOTS_PER_FOLDER: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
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
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub head: Head,
    pub pieces: Vec<Piece>,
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
    /// The height up to which this replica has every file. The one file that changes, and that replicas do not share.
    Whole,
}

#[derive(Clone)]
pub struct Archive {
    disk: Arc<dyn Disk>,
    dir: Arc<Path>,
    temporaries: Arc<AtomicU64>,
    /// Held while one chunk is written.
    writing: Arc<Mutex<()>>,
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
        Ok(Archive { disk, dir: dir.into(), temporaries: Arc::default(), writing: Arc::default(), _claim: claim })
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
                self.piece_folder(slot / SLOTS_PER_FOLDER).join(format!("{slot}-{sequence}-{digest}"))
            }
            Key::Whole => self.dir.join("whole"),
        }
    }

    /// `None` if the file is missing, damaged or unreadable.
    pub fn read(&self, key: Key) -> Option<Bytes> {
        let bytes = Bytes::from(self.disk.read(&self.path(key)).ok()?);
        frame::payload(&bytes).ok().map(|payload| bytes.slice(payload))
    }

    pub fn decode<T: BorshDeserialize>(&self, key: Key) -> Option<T> {
        T::try_from_slice(&self.read(key)?).ok()
    }

    pub fn exists(&self, key: Key) -> bool {
        self.disk.open(&self.path(key), Mode::Read).is_ok()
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
            self.disk.create_dir(folder)?;
            let file = self.disk.open(&temporary, Mode::WriteDirect)?;
            for (chunk, offset) in blocks.chunks(CHUNK_BYTES).zip((0..).step_by(CHUNK_BYTES)) {
                let _turn = self.writing.lock();
                file.write_at(offset, chunk)?;
            }
            file.sync()?;
            self.disk.rename(&temporary, &path)?;
            self.disk.sync_dir(folder)
        };
        write().inspect_err(|_| drop(self.disk.remove(&temporary)))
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

    /// Removes what failed uploads left between the tip before a block and the block's own.
    pub fn sweep(&self, before: Position, record: &Record) -> io::Result<()> {
        let tip = record.block().tip.position;
        let kept: BTreeSet<PathBuf> = record.pieces.iter().map(|piece| self.path(Key::Piece(piece.id))).collect();
        let position = |name: &str| {
            let mut parts = name.split('-');
            Some(Position { slot: parts.next()?.parse().ok()?, sequence: parts.next()?.parse().ok()? })
        };
        for folder in (before.slot / SLOTS_PER_FOLDER..=tip.slot / SLOTS_PER_FOLDER).map(|n| self.piece_folder(n)) {
            for name in self.disk.list(&folder).unwrap_or_default() {
                let path = folder.join(&name);
                if position(&name).is_some_and(|first| before < first && first <= tip) && !kept.contains(&path) {
                    self.disk.remove(&path)?;
                }
            }
        }
        Ok(())
    }
}
