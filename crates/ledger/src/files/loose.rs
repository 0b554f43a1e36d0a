//! Files that are each a file of the file system, with one frame. Releases up to 0.5.0 kept all history so.

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_rules::Slot;
use tidewater_store::{BLOCK_BYTES, Blocks, Disk, Mode};

use super::{
    Extent, Key, Lack,
    key::{NUMBERS_PER_FOLDER, SLOTS_PER_FOLDER, piece_folder},
    pace::Pace,
    packs::{Kind, PackId},
};
use crate::frame;

pub struct Loose {
    disk: Arc<dyn Disk>,
    dir: Arc<Path>,
    temporaries: AtomicU64,
    /// Held while a folder is made for that kind of file, which takes syncs.
    making: [Mutex<()>; Kind::ALL.len() + 1],
}

impl Loose {
    pub fn open(disk: Arc<dyn Disk>, dir: Arc<Path>) -> io::Result<Loose> {
        let temporary = dir.join("tmp");
        disk.create_dir(&temporary)?;
        disk.list(&temporary)?.iter().try_for_each(|name| disk.remove(&temporary.join(name)))?;
        Ok(Loose { disk, dir, temporaries: 0.into(), making: Default::default() })
    }

    fn path(&self, key: Key) -> PathBuf {
        self.dir.join(key.name())
    }

    /// A folder that another write has just made must be durable before this one relies on it.
    pub fn make_folder(&self, kind: Option<Kind>, folder: impl AsRef<Path>) -> io::Result<()> {
        let _turn = self.making[kind.map_or(Kind::ALL.len(), |kind| kind as usize)].lock();
        self.disk.create_dir(&self.dir.join(folder))
    }

    pub fn read(&self, key: Key) -> Result<Bytes, Lack> {
        let bytes = match self.disk.read(&self.path(key)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(Lack::Absent),
            bytes => Bytes::from(bytes.map_err(Lack::Unreadable)?),
        };
        frame::payload(&bytes).map(|payload| bytes.slice(payload)).map_err(|_| Lack::Damaged)
    }

    /// Whether the file system says that it cannot punch holes. One that is full or fails says nothing of that.
    pub fn lacks_holes(&self) -> bool {
        let path = self.dir.join("tmp/hole");
        let punched = self.disk.open(&path, Mode::Write).and_then(|file| file.discard(0..BLOCK_BYTES as u64));
        self.disk.remove(&path).ok();
        punched.is_err_and(|error| error.kind() == io::ErrorKind::Unsupported)
    }

    /// Whether the file is there in its whole length. Only its header is read.
    pub fn holds(&self, key: Key) -> bool {
        let is_complete = || {
            let (file, mut header) = (self.disk.open(&self.path(key), Mode::Read).ok()?, [0; frame::HEADER_BYTES]);
            file.read_exact_at(0, &mut header).ok()?;
            Some(frame::claimed_end(&header)? as u64 <= file.size().ok()?)
        };
        is_complete() == Some(true)
    }

    pub fn size(&self, key: Key) -> io::Result<u64> {
        self.disk.open(&self.path(key), Mode::Read)?.size()
    }

    /// Atomic, and durable once [`Loose::sync_folder`] has followed.
    pub fn write(&self, key: Key, payload: &[u8], pace: &Pace) -> io::Result<()> {
        let mut blocks = Blocks::default();
        blocks.resize((frame::HEADER_BYTES + payload.len()).next_multiple_of(BLOCK_BYTES));
        blocks[..frame::HEADER_BYTES].copy_from_slice(&frame::header(payload));
        blocks[frame::HEADER_BYTES..][..payload.len()].copy_from_slice(payload);
        let temporary = self.dir.join(format!("tmp/{}", self.temporaries.fetch_add(1, Relaxed)));
        let write = || {
            let kind = PackId::of(key).map(|pack| pack.0);
            self.make_folder(kind, Path::new(&key.name()).with_file_name(""))?;
            self.make_folder(kind, "tmp")?;
            let file = self.disk.open(&temporary, Mode::WriteDirect)?;
            pace.write(&*file, 0, &blocks)?;
            file.sync()?;
            self.disk.rename(&temporary, &self.path(key))
        };
        write().inspect_err(|_| drop(self.disk.remove(&temporary)))
    }

    pub fn sync_folder(&self, key: Key) -> io::Result<()> {
        self.disk.sync_dir(self.path(key).parent().expect("every path is inside the data folder"))
    }

    pub fn remove(&self, key: Key) -> io::Result<()> {
        self.disk.remove(&self.path(key))
    }

    fn numbers(&self, folder: &str) -> BTreeSet<u64> {
        let names = self.disk.list(&self.dir.join(folder)).unwrap_or_default();
        names.iter().filter_map(|name| name.parse().ok()).collect()
    }

    fn keys(&self, folder: String) -> BTreeSet<Key> {
        let names = self.disk.list(&self.dir.join(&folder)).unwrap_or_default();
        names.iter().filter_map(|name| Key::parse(&format!("{folder}/{name}"))).collect()
    }

    pub fn highest_block(&self) -> Option<Key> {
        self.numbers("blocks").into_iter().rev().find_map(|folder| self.keys(format!("blocks/{folder}")).pop_last())
    }

    /// The pieces of each folder that has any of these slots.
    pub fn pieces(&self, first: Slot, last: Slot) -> impl Iterator<Item = BTreeSet<Key>> {
        (first.0 / SLOTS_PER_FOLDER..=last.0 / SLOTS_PER_FOLDER).map(|number| self.keys(piece_folder(number)))
    }

    /// The files of `extent` that are here, in their keys' order.
    pub fn list(&self, extent: Extent) -> impl Iterator<Item = Key> {
        let numbered = move |kind: &'static str, last: u64| {
            let folders = self.numbers(kind).into_iter().filter(move |folder| *folder <= last / NUMBERS_PER_FOLDER);
            folders.map(move |folder| format!("{kind}/{folder}"))
        };
        numbered("blocks", extent.height)
            .chain(numbered("leaves", extent.height))
            .chain(numbered("epochs", extent.epoch))
            .chain(self.piece_folder_numbers(extent.tip.slot).map(piece_folder))
            .flat_map(|folder| self.keys(folder))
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
