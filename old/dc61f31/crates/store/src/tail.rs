//! The segment that is being written.

use std::{io, ops::Range, path::Path, sync::Arc};

use crate::{
    BLOCK_BYTES, Blocks, DiskFile, Mode,
    folder::{Name, optional},
    frame::{Address, COPY_DISTANCE, Item, MAX_COPIED_BYTES},
    journal::Journal,
};

const MAX_WRITE_BYTES: usize = 1 << 20;
/// A sync that grows the file has to write metadata too, which takes twice as long. So one that a vote waits for adds zeros for so
/// many more like it. The number is random, so that a slot's witnesses take turns at being late.
const SYNCS_AHEAD: Range<usize> = 12..36;
const MAX_ZERO_BYTES: usize = 2 << 20;

pub struct Tail {
    journal: Arc<Journal>,
    name: Name,
    path: Arc<Path>,
    file: Arc<dyn DiskFile>,
    /// The file is at least this long.
    size: u64,
    /// How far it is encoded. `buffer` ends there, and starts on a block boundary.
    offset: u32,
    buffer: Blocks,
    written: u32,
    /// On a block boundary, unless the segment has ended.
    synced: u32,
    /// Where the last sync's copy begins, until a later frame is on disk.
    copy_at: Option<u32>,
}

impl Tail {
    pub fn create(journal: Arc<Journal>, segment: u32) -> io::Result<Tail> {
        let (folder, name) = (&journal.folder, journal.state.lock().segments[&segment]);
        let path = Arc::<Path>::from(folder.segment(name));
        journal.busy_with(path.clone());
        optional(folder.disk.rename(&folder.spare(), &path))?;
        let file = folder.disk.open(&path, Mode::WriteDirect)?;
        folder.sync()?;
        let size = file.size()?;
        Ok(Tail {
            journal,
            name,
            path,
            file,
            size,
            offset: 0,
            buffer: Blocks::default(),
            written: 0,
            synced: 0,
            copy_at: None,
        })
    }

    /// The first frame that it has not been given.
    pub fn end(&self) -> Address {
        Address { segment: self.name.number, offset: self.offset }
    }

    /// Whether the last sync was written twice.
    pub fn is_copied(&self) -> bool {
        self.copy_at.is_some()
    }

    /// The file, for one step that is timed.
    fn file(&self) -> &dyn DiskFile {
        self.journal.busy_with(self.path.clone());
        &*self.file
    }

    pub fn push(&mut self, item: &Item) -> io::Result<()> {
        let before = self.buffer.len();
        item.encode(self.name, self.offset, self.synced, &mut self.buffer);
        self.offset += (self.buffer.len() - before) as u32;
        if self.buffer.len() >= MAX_WRITE_BYTES { self.write() } else { Ok(()) }
    }

    pub fn write(&mut self) -> io::Result<()> {
        self.write_with_copy(None)
    }

    /// The copy comes second. A disk that filled between the two would else leave a copy that there is no room to mend from.
    fn write_with_copy(&mut self, new_copy_at: Option<u32>) -> io::Result<()> {
        if self.written == self.offset {
            return Ok(());
        }
        let length = self.buffer.len();
        let at = self.offset - length as u32;
        self.buffer.resize(length.next_multiple_of(BLOCK_BYTES));
        // A torn write could destroy the copy and leave no whole frame. So what lies before the copy is made durable first.
        let early = self.copy_at.map(|copy_at| (copy_at - at) as usize).filter(|early| *early < self.buffer.len());
        if let Some(early) = early {
            self.file().write_at(at.into(), &self.buffer[..early])?;
            self.file().sync()?;
            self.copy_at = None;
        }
        let done = early.unwrap_or(0);
        self.file().write_at(u64::from(at) + done as u64, &self.buffer[done..])?;
        if let Some(at) = new_copy_at {
            self.file().write_at(at.into(), &self.buffer)?;
        }
        self.written = self.offset;
        self.buffer.copy_within(length - length % BLOCK_BYTES..length, 0);
        self.buffer.resize(length % BLOCK_BYTES);
        Ok(())
    }

    /// Gives the end of what is synced. It writes that `twice` only if it is small.
    pub fn sync(&mut self, twice: bool) -> io::Result<Address> {
        if self.synced < self.offset {
            let is_small = self.written == self.synced && self.buffer.len() <= MAX_COPIED_BYTES;
            let copy_at = (twice && is_small).then_some(self.synced + COPY_DISTANCE);
            self.write_with_copy(copy_at)?;
            if twice {
                self.grow_ahead(self.offset + copy_at.map_or(0, |_| COPY_DISTANCE))?;
            }
            self.file().sync()?;
            (self.synced, self.copy_at) = (self.offset, copy_at);
        }
        Ok(self.end())
    }

    /// Adds zeros if this sync, which has written up to `end`, has grown the file.
    fn grow_ahead(&mut self, end: u32) -> io::Result<()> {
        let (end, mut zeros) = (u64::from(end).next_multiple_of(BLOCK_BYTES as u64), Blocks::default());
        if end > self.size {
            let length = ((self.offset - self.synced) as usize).min(MAX_ZERO_BYTES / SYNCS_AHEAD.end);
            zeros.resize((length * rand::random_range(SYNCS_AHEAD)).next_multiple_of(BLOCK_BYTES));
            self.file().write_at(end, &zeros)?;
            self.size = end + zeros.len() as u64;
        }
        Ok(())
    }

    /// Only for a segment whose last sync is confirmed.
    pub fn drop_copies(&self) -> io::Result<()> {
        self.file.set_size(self.synced.into())
    }

    /// After a failure nothing unsynced can be trusted to reach the disk, whatever a later sync says.
    pub fn rewind(&mut self) {
        (self.offset, self.written) = (self.synced, self.synced);
        self.buffer.resize(0);
    }
}
