//! The writer's thread, which encodes, writes and syncs.
//!
//! The last sync before a power cut may have been torn or been damaged afterwards, and the disk does not show which. So a small
//! sync that a vote waits for is written twice, and damage to one copy is mended. Any other is reported only once another
//! has followed it, whose frames say how far the journal was synced.

use std::{
    io,
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use tidewater_rules::Slot;

use crate::{
    Notice,
    frame::Address,
    journal::{Journal, Recent, State, WRITE_OUT_BYTES},
    mark::{Mark, MarkFile},
    runs::{self, Note, Progress},
    tail::Tail,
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
/// How often syncs look whether the mark has kept its reserve.
const RENEW_INTERVAL: Duration = Duration::from_millis(100);

pub struct Flusher {
    journal: Arc<Journal>,
    tail: Option<Tail>,
    /// Where the first frame goes.
    first: Address,
    /// Opened at the first sync, since a full disk may not let it be created.
    mark: Option<MarkFile>,
    marked: Option<Mark>,
    last_sync: Instant,
    renew_at: Instant,
    noted: Option<Slot>,
    /// Open once the run is noted.
    progress: Option<Progress>,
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
            renew_at: Instant::now(),
            noted: None,
            progress: None,
            note_failed: None,
        }
    }

    pub fn run(mut self) {
        let (journal, mut wanted, mut stalled, mut streaming) = (self.journal.clone(), None, false, false);
        // The number of a sync that is done, and waits for the next.
        let (mut unconfirmed, mut is_last) = (None, false);
        loop {
            let mut state = journal.current();
            let deadline = if stalled { Instant::now() + RETRY_INTERVAL } else { self.last_sync + SYNC_INTERVAL };
            let (mut due, mut write_at) = (false, None);
            let is_awaited = |state: &State| {
                unconfirmed.or(state.wanted).is_some() || state.is_write_wanted || journal.is_full(state)
            };
            while !(due || state.closing || state.health.fatal.is_some() || (!stalled && is_awaited(&state))) {
                if write_at.is_some_and(|at| Instant::now() >= at) {
                    break;
                }
                if !stalled && write_at.is_none() && (streaming || state.unwritten_bytes >= WRITE_OUT_BYTES) {
                    write_at = Some(Instant::now() + Duration::from_micros(rand::random_range(PAUSE_MICROS)));
                }
                state.writer_pausing = write_at.is_some();
                journal.wake_writer.wait_until(&mut state, write_at.unwrap_or(deadline).min(deadline));
                journal.take_requests(&mut state);
                due = Instant::now() >= deadline;
            }
            if !journal.sit_out_pauses(&mut state) || state.health.fatal.is_some() {
                drop(state);
                return journal.report();
            }
            wanted = state.wanted.take().or(wanted);
            let closing = state.closing;
            let is_asked = unconfirmed.or(wanted).is_some() || closing;
            let sync = is_asked || due || journal.is_full(&state) || state.unsynced_bytes >= SYNC_BYTES;
            if unconfirmed.is_some() || is_last {
                state.confirm();
            }
            let is_confirmed = state.is_confirmed();
            let (end, bytes) = match (sync, std::mem::take(&mut state.is_write_wanted)) {
                (true, _) => state.end_block(),
                (false, true) => (state.end, state.unwritten_bytes),
                (false, false) => state.next_part(self.next()),
            };
            state.unwritten_bytes = state.unwritten_bytes.saturating_sub(bytes);
            streaming = bytes >= WRITE_OUT_BYTES / 2 && !sync;
            let unnoted = state.run.took_part.filter(|slot| self.noted != Some(*slot));
            // A disk that lacks room for all may have it for a part, and what a start has cut off gives room back for each part.
            let steps = if stalled { state.steps_before(end) } else { Vec::new() };
            drop(state);
            if closing {
                self.renew_at = Instant::now();
            }
            let twice = wanted.is_some() && !is_confirmed && !closing;
            let stepped = steps.into_iter().try_for_each(|step| self.sync_to(step, false));
            let failure = stepped.and_then(|()| if sync { self.sync_to(end, twice) } else { self.write_to(end) }).err();
            if let Some(took_part) = unnoted.filter(|_| sync && failure.is_none()) {
                self.note_run(took_part, closing);
            }
            if sync && failure.is_none() {
                self.note_progress();
            }
            stalled = failure.is_some();
            journal.flushed(failure.map(|error| error.to_string()));
            if stalled {
                self.tail.iter_mut().for_each(Tail::rewind);
            } else {
                let is_copied = self.tail.as_ref().is_some_and(Tail::is_copied);
                let done = if is_confirmed || is_copied { wanted.take().or(unconfirmed) } else { unconfirmed };
                unconfirmed = wanted.take();
                done.into_iter().for_each(|number| journal.notify(Notice::Synced(number)));
            }
            is_last = closing;
            if closing && (stalled || is_confirmed) {
                // A failure only leaves copies behind that nothing needs.
                self.tail.iter().filter(|_| !stalled).for_each(|tail| _ = tail.drop_copies());
                return;
            }
        }
    }

    fn note_run(&mut self, took_part: Slot, closing: bool) {
        let journal = &self.journal;
        let is_due = closing || self.note_failed.is_none_or(|(at, pause)| at.elapsed() >= pause);
        let Some(path) = journal.options.runs_note.as_ref().filter(|_| is_due) else { return };
        let owner = journal.state.lock().view.owner;
        journal.busy_with(path.as_path().into());
        let note = Note { disk: &*journal.folder.disk, path, owner };
        match (note.write(took_part).and_then(|()| note.open_progress()), self.note_failed) {
            (Ok(progress), _) => {
                (self.noted, self.progress, self.note_failed) = (Some(took_part), Some(progress), None)
            }
            (Err(error), None) => {
                runs::warn(&error);
                self.note_failed = Some((Instant::now(), RETRY_INTERVAL));
            }
            (Err(_), Some((_, pause))) => self.note_failed = Some((Instant::now(), MAX_NOTE_PAUSE.min(2 * pause))),
        }
    }

    /// It comes before the sync is reported, so a backup that lacks any vote that has left falls short of it.
    fn note_progress(&mut self) {
        let (Some(progress), Some(file), Some(mark)) = (&self.progress, &self.mark, self.marked) else { return };
        if let Err(error) = progress.write(file.identity, mark.synced) {
            runs::warn(&error);
            (self.noted, self.progress, self.note_failed) = (None, None, Some((Instant::now(), MAX_NOTE_PAUSE)));
        }
    }

    /// The first frame that is not written.
    fn next(&self) -> Address {
        self.tail.as_ref().map_or(self.first, Tail::end)
    }

    fn write_to(&mut self, end: Address) -> io::Result<()> {
        self.encode(end)?;
        self.tail.as_mut().map_or(Ok(()), Tail::write)
    }

    /// `end` must begin a block, as one from [`State::end_block`] does.
    pub fn sync_to(&mut self, end: Address, twice: bool) -> io::Result<()> {
        self.encode(end)?;
        self.sync(twice)
    }

    /// Gives the tail the frames before `end`.
    fn encode(&mut self, end: Address) -> io::Result<()> {
        loop {
            let next = self.next();
            if next >= end {
                return Ok(());
            }
            let batch: Vec<Recent> = {
                let state = self.journal.state.lock();
                state.recent_from(next).take_while(|recent| recent.address < end).take(256).cloned().collect()
            };
            for Recent { address, item, .. } in batch {
                self.tail_for(address.segment)?.push(&item)?;
            }
        }
    }

    fn sync(&mut self, twice: bool) -> io::Result<()> {
        let Some(tail) = &mut self.tail else { return Ok(()) };
        let synced = tail.sync(twice)?;
        self.last_sync = Instant::now();
        if synced.offset == 0 {
            return Ok(());
        }
        let mut is_renewed = false;
        if let Some(mark) = self.mark.as_mut().filter(|_| self.last_sync >= self.renew_at) {
            (is_renewed, self.renew_at) = (mark.renew()?, self.last_sync + RENEW_INTERVAL);
        }
        if !is_renewed && self.marked.is_some_and(|mark| mark.synced == synced) {
            return Ok(());
        }
        // The address only has to be a lower bound, so it is left to the page cache. But the file may say that records were
        // lost, or hold a ticket, which has to be gone for good before any sync of newer votes counts.
        let mark = {
            let view = &self.journal.state.lock().view;
            Mark { synced, ticket: view.ticket.filter(|_| synced <= view.ticket_until) }
        };
        self.journal.busy_with(self.journal.folder.mark().into());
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
        if self.tail.as_ref().is_none_or(|tail| tail.end().segment != segment) {
            self.sync(false)?;
            self.tail = Some(Tail::create(self.journal.clone(), segment)?);
        }
        Ok(self.tail.as_mut().expect("set above"))
    }
}
