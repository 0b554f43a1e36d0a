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
    marker::Marker,
    runs::{self, Noter},
    tail::Tail,
};

/// Records stay in memory until they are synced, so they are synced unasked after this time or at this size.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_BYTES: usize = 16 << 20;
/// Nodes that share a disk all get the same records at the same moment, and their writes would hold up a witness's sync.
/// So what nobody waits for is written after a random pause, and a burst in parts.
const PAUSE_MICROS: Range<u64> = 4_000..36_000;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct Flusher {
    journal: Arc<Journal>,
    tail: Option<Tail>,
    /// Where the first frame goes.
    first: Address,
    pub marker: Marker,
    last_sync: Instant,
    /// How far this run has synced.
    synced: Option<Address>,
    /// From when the run takes part in a slot.
    noter: Option<Noter>,
}

impl Flusher {
    pub fn new(journal: Arc<Journal>) -> Flusher {
        let (first, marker) = (journal.state.lock().synced, Marker::new(journal.clone()));
        Flusher { journal, tail: None, first, marker, last_sync: Instant::now(), synced: None, noter: None }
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
            let reached = state.run.reached(&state.view);
            // A disk that lacks room for all may have it for a part, and what a start has cut off gives room back for each part.
            let steps = if stalled { state.steps_before(end) } else { Vec::new() };
            drop(state);
            let (began, synced_before) = (Instant::now(), self.synced);
            let twice = wanted.is_some() && !is_confirmed && !closing;
            let stepped = steps.into_iter().try_for_each(|step| self.sync_to(step, false));
            let written = stepped.and_then(|()| if sync { self.sync_to(end, twice) } else { self.write_to(end) });
            let sync_time = (self.synced != synced_before).then(|| began.elapsed());
            let failure = written.and_then(|()| if sync { self.marker.replace_if_spent() } else { Ok(()) }).err();
            if let Some(slot) = reached.filter(|_| sync && failure.is_none()) {
                self.note(slot);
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
                if !closing && sync_time.is_some_and(|time| self.marker.is_old(time)) {
                    // No vote waits for this. A disk that has no room for it may still take the journal.
                    _ = self.marker.replace();
                    journal.flushed(None);
                }
            }
            is_last = closing;
            if closing && (stalled || is_confirmed) {
                // A failure only leaves copies behind that nothing needs.
                self.tail.iter().filter(|_| !stalled).for_each(|tail| _ = tail.drop_copies());
                return;
            }
        }
    }

    fn note(&mut self, slot: Slot) {
        match (&self.noter, &self.journal.options.runs_note) {
            (Some(noter), _) => noter.note(slot),
            (None, Some(path)) => {
                self.noter = Noter::start(&self.journal, path.clone(), slot).inspect_err(runs::warn).ok()
            }
            (None, None) => {}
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
            self.marker.raise_bound(end)?;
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
        if synced.offset == 0 || self.synced == Some(synced) {
            return Ok(());
        }
        self.marker.record(synced)?;
        let mut state = self.journal.state.lock();
        state.mark_synced(synced);
        self.journal.wake_appender.notify_all();
        if self.synced.replace(synced).is_none_or(|before| before.segment < synced.segment) {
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
