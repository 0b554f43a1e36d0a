//! The writer's thread, which encodes, writes and syncs.
//!
//! The last sync before a power cut may have been torn or been damaged afterwards, and the disk does not show which. So a sync
//! is reported only once another has followed it, whose frames say how far the journal was synced.

use std::{
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_rules::Slot;

use crate::{
    BLOCK_BYTES, Blocks, DiskFile, Mode, Notice,
    folder::{Name, optional},
    frame::Address,
    journal::{Journal, Recent, State, WRITE_OUT_BYTES},
    mark::{Mark, MarkFile},
    runs::{self, Note},
};

/// Records stay in memory until they are synced, so they are synced unasked after this time or at this size.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_BYTES: usize = 16 << 20;
/// Nodes that share a disk all get the same records at the same moment, and their writes would hold up a witness's sync.
/// So what nobody waits for is written after a random pause, and a burst in parts.
const PAUSE_MICROS: Range<u64> = 4_000..36_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Votes wait while the note of runs is tried, and its disk may be slow to fail. So the pauses between tries double, up to this.
const MAX_NOTE_PAUSE: Duration = Duration::from_secs(60);
const MAX_WRITE_BYTES: usize = 1 << 20;
/// A sync that grows the file has to write metadata too. So when syncs come this close together and are this small,
/// one of them grows the file by zeros for the next ones. That includes a witness of an idle leader.
const HOT_INTERVAL: Duration = Duration::from_millis(40);
const SMALL_WRITE_BYTES: usize = 32 << 10;
const ZEROS_BYTES: usize = 256 << 10;

/// The segment being written.
struct Tail {
    journal: Arc<Journal>,
    name: Name,
    file: Arc<dyn DiskFile>,
    size: u64,
    /// How far it is encoded. `buffer` ends there, and starts on a block boundary.
    offset: u32,
    buffer: Blocks,
    written: u32,
    /// On a block boundary, unless the segment has ended.
    synced: u32,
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
        self.journal.busy_with(self.journal.folder.segment(self.name));
        self.file.write_at(at, &self.buffer)?;
        (self.written, self.size) = (self.offset, self.size.max(at + padded as u64));
        self.buffer.copy_within(length - length % BLOCK_BYTES..length, 0);
        self.buffer.resize(length % BLOCK_BYTES);
        Ok(())
    }

    fn sync(&mut self, hot: bool) -> io::Result<()> {
        if self.synced < self.offset {
            self.write(hot)?;
            self.journal.busy_with(self.journal.folder.segment(self.name));
            self.file.sync()?;
            self.synced = self.offset;
        }
        Ok(())
    }

    /// After a failure nothing unsynced can be trusted to reach the disk, whatever a later sync says.
    fn rewind(&mut self) {
        (self.offset, self.written) = (self.synced, self.synced);
        self.buffer.resize(0);
    }
}

pub struct Flusher {
    journal: Arc<Journal>,
    tail: Option<Tail>,
    /// Where the first frame goes.
    first: Address,
    /// Opened at the first sync, since a full disk may not let it be created.
    mark: Option<MarkFile>,
    marked: Option<Mark>,
    last_sync: Instant,
    noted: Option<Slot>,
    /// When the note last could not be written, and how long after that it is tried again.
    note_failed: Option<(Instant, Duration)>,
}

impl Flusher {
    pub fn new(journal: Arc<Journal>) -> Flusher {
        let first = journal.state.lock().synced;
        Flusher {
            journal,
            tail: None,
            first,
            mark: None,
            marked: None,
            last_sync: Instant::now(),
            noted: None,
            note_failed: None,
        }
    }

    pub fn run(mut self) {
        let (journal, mut wanted, mut stalled, mut streaming) = (self.journal.clone(), None, false, false);
        // The number of a sync that is done, and waits for the next.
        let (mut unconfirmed, mut is_last) = (None, false);
        loop {
            let mut state = journal.state.lock();
            let deadline = if stalled { Instant::now() + RETRY_INTERVAL } else { self.last_sync + SYNC_INTERVAL };
            let (mut due, mut write_at) = (false, None);
            let is_awaited = |state: &State| unconfirmed.or(state.wanted).is_some() || journal.is_full(state);
            while !(due || state.closing || state.health.fatal.is_some() || (!stalled && is_awaited(&state))) {
                if write_at.is_some_and(|at| Instant::now() >= at) {
                    break;
                }
                if !stalled && write_at.is_none() && (streaming || state.unwritten_bytes >= WRITE_OUT_BYTES) {
                    write_at = Some(Instant::now() + Duration::from_micros(rand::random_range(PAUSE_MICROS)));
                }
                state.writer_pausing = write_at.is_some();
                journal.wake_writer.wait_until(&mut state, write_at.unwrap_or(deadline).min(deadline));
                due = Instant::now() >= deadline;
            }
            if !journal.sit_out_pauses(&mut state) || state.health.fatal.is_some() {
                return;
            }
            wanted = state.wanted.take().or(wanted);
            let closing = state.closing;
            let is_asked = unconfirmed.or(wanted).is_some() || closing;
            let sync = is_asked || due || journal.is_full(&state) || state.unsynced_bytes >= SYNC_BYTES;
            if unconfirmed.is_some() || is_last {
                state.confirm();
            }
            let is_confirmed = state.is_confirmed();
            let (end, bytes) = if sync { state.end_block() } else { state.next_part(self.next()) };
            state.unwritten_bytes = state.unwritten_bytes.saturating_sub(bytes);
            streaming = bytes >= WRITE_OUT_BYTES / 2 && !sync;
            let unnoted = state.run.took_part.filter(|slot| self.noted != Some(*slot));
            drop(state);
            let failure = self.flush(end, sync).err();
            if let Some(took_part) = unnoted.filter(|_| sync && failure.is_none()) {
                self.note_run(took_part, closing);
            }
            stalled = failure.is_some();
            journal.flushed(failure.map(|error| error.to_string()));
            if stalled {
                self.tail.iter_mut().for_each(Tail::rewind);
            } else {
                let done = if is_confirmed { wanted.take().or(unconfirmed) } else { unconfirmed };
                unconfirmed = wanted.take();
                done.into_iter().for_each(|number| journal.notify(Notice::Synced(number)));
            }
            is_last = closing;
            if closing && (stalled || is_confirmed) {
                return;
            }
        }
    }

    fn note_run(&mut self, took_part: Slot, closing: bool) {
        let journal = &self.journal;
        let is_due = closing || self.note_failed.is_none_or(|(at, pause)| at.elapsed() >= pause);
        let Some(path) = journal.options.runs_note.as_ref().filter(|_| is_due) else { return };
        let owner = journal.state.lock().view.owner;
        journal.busy_with(path.clone());
        match ((Note { disk: &*journal.folder.disk, path, owner }).write(took_part), self.note_failed) {
            (Ok(()), _) => (self.noted, self.note_failed) = (Some(took_part), None),
            (Err(error), None) => {
                runs::warn(&error);
                self.note_failed = Some((Instant::now(), RETRY_INTERVAL));
            }
            (Err(_), Some((_, pause))) => self.note_failed = Some((Instant::now(), MAX_NOTE_PAUSE.min(2 * pause))),
        }
    }

    /// The first frame that is not written.
    fn next(&self) -> Address {
        self.tail.as_ref().map_or(self.first, |tail| Address { segment: tail.name.number, offset: tail.offset })
    }

    /// Writes the frames before `end`. A sync needs an `end` from [`crate::journal::State::end_block`].
    pub fn flush(&mut self, end: Address, sync: bool) -> io::Result<()> {
        loop {
            let next = self.next();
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
        if synced.offset == 0 {
            return Ok(());
        }
        let is_renewed = self.mark.as_mut().map_or(Ok(false), MarkFile::renew)?;
        if !is_renewed && self.marked.is_some_and(|mark| mark.synced == synced) {
            return Ok(());
        }
        // The address only has to be a lower bound, so it is left to the page cache. But the file may say that records were
        // lost, or hold a ticket, which has to be gone for good before any sync of newer votes counts.
        let mark = {
            let view = &self.journal.state.lock().view;
            Mark { synced, ticket: view.ticket.filter(|_| synced <= view.ticket_until) }
        };
        self.journal.busy_with(self.journal.folder.mark());
        let file = self.mark.take().map_or_else(|| self.journal.folder.open_mark(), Ok)?;
        let file = self.mark.insert(file);
        file.write(mark)?;
        if is_renewed || self.marked.is_none_or(|before| before.ticket != mark.ticket) {
            file.sync()?;
            self.journal.folder.sync()?;
        }
        let mut state = self.journal.state.lock();
        state.mark_synced(synced);
        self.journal.wake_appender.notify_all();
        if self.marked.replace(mark).is_none_or(|before| before.synced.segment < synced.segment) {
            self.journal.request_upkeep(&mut state);
        }
        Ok(())
    }

    fn tail_for(&mut self, segment: u32) -> io::Result<&mut Tail> {
        if self.tail.as_ref().is_none_or(|tail| tail.name.number != segment) {
            self.sync()?;
            let (folder, name) = (&self.journal.folder, self.journal.state.lock().segments[&segment]);
            self.journal.busy_with(folder.segment(name));
            optional(folder.disk.rename(&folder.spare(), &folder.segment(name)))?;
            let file = folder.disk.open(&folder.segment(name), Mode::WriteDirect)?;
            folder.sync()?;
            let (journal, size, buffer) = (self.journal.clone(), file.size()?, Blocks::default());
            self.tail = Some(Tail { journal, name, file, size, offset: 0, buffer, written: 0, synced: 0 });
        }
        Ok(self.tail.as_mut().expect("set above"))
    }
}
