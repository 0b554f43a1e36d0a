//! The writer's thread, which encodes, writes and syncs.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use crate::{
    BLOCK_BYTES, Blocks, DiskFile, Mode, Notice,
    folder::{Name, encode_mark, optional},
    frame::Address,
    journal::{Journal, Recent, WRITE_OUT_BYTES},
};

/// Records stay in memory until they are synced, so they are synced unasked after this time or at this size.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_BYTES: usize = 16 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_WRITE_BYTES: usize = 1 << 20;
/// A sync that grows the file has to write metadata too. So when syncs come this close together and are this small,
/// one of them grows the file by zeros for the next ones.
const HOT_INTERVAL: Duration = Duration::from_millis(20);
const SMALL_WRITE_BYTES: usize = 32 << 10;
const ZEROS_BYTES: usize = 256 << 10;

/// The segment being written.
struct Tail {
    name: Name,
    file: Arc<dyn DiskFile>,
    size: u64,
    /// How far it is encoded. `buffer` ends there, and starts on a block boundary.
    offset: u32,
    buffer: Blocks,
    written: u32,
    synced: u32,
    /// The part of the block at `synced` that comes before it.
    synced_part: Vec<u8>,
}

impl Tail {
    fn write(&mut self, hot: bool) -> io::Result<()> {
        if self.written == self.offset {
            return Ok(());
        }
        let length = self.buffer.len();
        let (at, mut padded) = (u64::from(self.offset) - length as u64, length.next_multiple_of(BLOCK_BYTES));
        if hot && length <= SMALL_WRITE_BYTES && at + padded as u64 > self.size {
            padded += ZEROS_BYTES;
        }
        self.buffer.resize(padded);
        self.file.write_at(at, &self.buffer)?;
        (self.written, self.size) = (self.offset, self.size.max(at + padded as u64));
        self.buffer.copy_within(length - length % BLOCK_BYTES..length, 0);
        self.buffer.resize(length % BLOCK_BYTES);
        Ok(())
    }

    fn sync(&mut self, hot: bool) -> io::Result<()> {
        if self.synced < self.offset {
            self.write(hot)?;
            self.file.sync()?;
            (self.synced, self.synced_part) = (self.offset, self.buffer.to_vec());
        }
        Ok(())
    }

    /// After a failure nothing unsynced can be trusted to reach the disk, whatever a later sync says.
    fn rewind(&mut self) {
        (self.offset, self.written) = (self.synced, self.synced);
        self.buffer.resize(0);
        self.buffer.extend(&self.synced_part);
    }
}

pub struct Flusher {
    journal: Arc<Journal>,
    tail: Option<Tail>,
    /// Where the first frame goes.
    first: Address,
    mark: Arc<dyn DiskFile>,
    marked: Option<Address>,
    last_sync: Instant,
}

impl Flusher {
    pub fn new(journal: Arc<Journal>) -> io::Result<Flusher> {
        let (mark, first) = (journal.folder.open_mark()?, journal.state.lock().synced);
        Ok(Flusher { journal, tail: None, first, mark, marked: None, last_sync: Instant::now() })
    }

    pub fn run(mut self) {
        let (journal, mut wanted, mut stalled) = (self.journal.clone(), None, false);
        loop {
            let mut state = journal.state.lock();
            let deadline = if stalled { Instant::now() + RETRY_INTERVAL } else { self.last_sync + SYNC_INTERVAL };
            let mut due = false;
            while !(due || state.closing || state.fatal.is_some()) {
                if !stalled && (state.wanted.is_some() || state.unwritten_bytes >= WRITE_OUT_BYTES) {
                    break;
                }
                due = journal.wake_writer.wait_until(&mut state, deadline).timed_out();
            }
            if let Some(reason) = state.fatal.clone() {
                drop(state);
                return journal.notify(Notice::Fatal(reason));
            }
            wanted = state.wanted.take().or(wanted);
            state.unwritten_bytes = 0;
            let (end, closing) = (state.end, state.closing);
            let sync = wanted.is_some() || due || closing || state.unsynced_bytes >= SYNC_BYTES;
            drop(state);
            match self.flush(end, sync) {
                Ok(()) => {
                    if std::mem::take(&mut stalled) {
                        journal.notify(Notice::Resumed);
                    }
                    if let Some(number) = wanted.take() {
                        journal.notify(Notice::Synced(number));
                    }
                }
                Err(error) => {
                    self.tail.iter_mut().for_each(Tail::rewind);
                    if !std::mem::replace(&mut stalled, true) {
                        journal.notify(Notice::Stalled(error.to_string()));
                    }
                }
            }
            if closing {
                return;
            }
        }
    }

    /// Writes the frames before `end`.
    pub fn flush(&mut self, end: Address, sync: bool) -> io::Result<()> {
        loop {
            let next = self.tail.as_ref().map_or(self.first, |t| Address { segment: t.name.number, offset: t.offset });
            if next >= end {
                break;
            }
            let batch: Vec<Recent> = {
                let state = self.journal.state.lock();
                state.recent_from(next).take_while(|recent| recent.address < end).take(256).cloned().collect()
            };
            for Recent { address, item, .. } in batch {
                let tail = self.tail_for(address.segment)?;
                let before = tail.buffer.len();
                item.encode(tail.name, tail.offset, tail.synced, &mut tail.buffer);
                tail.offset += (tail.buffer.len() - before) as u32;
                if tail.buffer.len() >= MAX_WRITE_BYTES {
                    tail.write(false)?;
                }
            }
        }
        if sync { self.sync() } else { self.tail.as_mut().map_or(Ok(()), |tail| tail.write(false)) }
    }

    fn sync(&mut self) -> io::Result<()> {
        let Some(tail) = &mut self.tail else { return Ok(()) };
        tail.sync(self.marked.is_some() && self.last_sync.elapsed() < HOT_INTERVAL)?;
        self.last_sync = Instant::now();
        let synced = Address { segment: tail.name.number, offset: tail.synced };
        if self.marked == Some(synced) || synced.offset == 0 {
            return Ok(());
        }
        // The mark only has to be a lower bound, so it is left to the page cache. But recovery may have left one that
        // says "records were lost", which has to be gone for good before any sync counts.
        self.mark.write_at(0, &encode_mark(synced))?;
        if self.marked.is_none() {
            self.mark.sync()?;
        }
        let mut state = self.journal.state.lock();
        state.mark_synced(synced);
        if self.marked.replace(synced).is_none_or(|before| before.segment < synced.segment) {
            self.journal.request_upkeep(&mut state);
        }
        Ok(())
    }

    fn tail_for(&mut self, segment: u32) -> io::Result<&mut Tail> {
        if self.tail.as_ref().is_none_or(|tail| tail.name.number != segment) {
            self.sync()?;
            let (folder, name) = (&self.journal.folder, self.journal.state.lock().segments[&segment]);
            optional(folder.disk.rename(&folder.spare(), &folder.segment(name)))?;
            let file = folder.disk.open(&folder.segment(name), Mode::WriteDirect)?;
            folder.sync()?;
            let (size, buffer, synced_part) = (file.size()?, Blocks::default(), Vec::new());
            self.tail = Some(Tail { name, file, size, offset: 0, buffer, written: 0, synced: 0, synced_part });
        }
        Ok(self.tail.as_mut().expect("set above"))
    }
}
