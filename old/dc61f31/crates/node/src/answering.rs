//! Passes the protocol's answers on to the clients, and keeps what a claim for their promises would need.
//!
//! A saved promise waits for no sync, since the holders of its fragment claim for it too. Its record is first written to a
//! [file that outlives the process](crate::promises::RecentFile), and is synced with the next batch.
//!
//! Nobody else knows of a signed promise. So that leaves only once its record is synced, or its fragment is saved.

mod departures;

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    io,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_claimant::{Book, Given, Role};
use tidewater_protocol::{Dropped, Output, Promised, Ticket};
use tidewater_rules::{ArmVote, Level, SignedHeader, Slot, Vote};
use tidewater_store::{Log, WritePause};

use self::departures::Departures;
pub use self::departures::WRITE_PATIENCE;
use crate::promises::{Promises, RecentFile};

const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_QUEUED_RECEIPTS: usize = 65_536;
/// A disk that takes longer counts as hung.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

/// What the protocol has answered, on its way to the clients and to the book.
pub struct AnswerQueue {
    /// Never held across I/O.
    state: Mutex<State>,
    has_work: Condvar,
    log: Log,
    pub departures: Departures,
}

#[derive(Default)]
struct State {
    batch: Batch,
    /// How many batches have been taken for writing.
    batch_number: u64,
    /// The batch is not to wait for its time.
    is_urgent: bool,
    recent: Option<RecentFile>,
    /// The record of the signed answer that comes next. The two are queued together.
    signed_record: Option<Given>,
    /// Signed answers, each after the number of the batch that it waits for.
    signed: VecDeque<(u64, Output)>,
    /// When the storing thread last stopped waiting for work.
    busy_since: Option<Instant>,
    /// The slots whose records have gone into the book while the disk hung.
    unstored: BTreeSet<Slot>,
}

impl State {
    /// Settles the signed answers that a later answer for `tickets` would overtake. Gives those of a `saved` fragment, which
    /// need no record any more. The others are from a fragment that has lost, and are withheld.
    fn overtake(&mut self, tickets: impl Iterator<Item = Ticket>, saved: Option<&SignedHeader>) -> Vec<Output> {
        if self.signed.is_empty() {
            return Vec::new();
        }
        let (answered, mut due): (HashSet<_>, _) = (tickets.collect(), Vec::new());
        for (batch, mut answer) in std::mem::take(&mut self.signed) {
            let Output::Signed { tickets, header, .. } = &mut answer else { continue };
            if saved == Some(header) {
                due.push(answer);
                continue;
            }
            tickets.retain(|(ticket, _)| !answered.contains(ticket));
            if !tickets.is_empty() {
                self.signed.push_back((batch, answer));
            }
        }
        due
    }

    /// Makes room in a batch that is left with only its signed records.
    fn forget_answered_signed(&mut self) {
        let waits = |record: &Given| {
            let is_its = |answer: &Output| matches!(answer, Output::Signed { header, .. } if *header == record.header);
            self.signed.iter().any(|(_, answer)| is_its(answer))
        };
        self.batch.signed.retain(waits);
        self.batch.bytes = self.batch.signed.iter().map(Given::size).sum();
    }
}

#[derive(Default)]
struct Batch {
    records: Records,
    signed: Vec<Given>,
    /// The journal waits for the lost fragments, since no restart would find them once it has its next checkpoint.
    pause: Option<WritePause>,
    bytes: usize,
    dropped: u64,
}

impl Batch {
    fn admit(&mut self, bytes: usize) -> bool {
        let has_room = self.bytes < MAX_QUEUED_BYTES;
        self.bytes += bytes;
        self.dropped += u64::from(!has_room);
        has_room
    }
}

/// What the book gets whether or not the disk takes it.
#[derive(Default)]
struct Records {
    saved: Vec<Given>,
    /// The indexes at which repeated submissions were found. Those get the promises that the log has there.
    found: BTreeSet<u64>,
    arms: Vec<Vec<ArmVote>>,
    lost: Vec<Dropped>,
    receipts: Vec<Vote>,
}

impl Records {
    /// Puts the arming votes and receipts in the book, and gives the rest in its form.
    fn into_given(self, book: &Mutex<Book>, from_log: impl FnOnce(BTreeSet<u64>) -> Vec<Given>) -> Vec<Given> {
        self.arms.into_iter().for_each(|votes| book.lock().hold_arms(votes));
        book.lock().hold_receipts(&self.receipts);
        let held = self.lost.into_iter().filter_map(|lost| Given::held(&lost.fragment, lost.backing, lost.receipt));
        self.saved.into_iter().chain(held).chain(from_log(self.found)).collect()
    }
}

impl AnswerQueue {
    pub fn new(log: Log, deliver: impl Fn(Output) + Send + Sync + 'static) -> AnswerQueue {
        AnswerQueue { state: Mutex::default(), has_work: Condvar::new(), log, departures: Departures::new(deliver) }
    }

    /// Takes what goes into the book, and the answers that hold a promise. It never waits for the disk.
    pub fn push(&self, output: Output) {
        let mut state = self.state.lock();
        let batch = &mut state.batch;
        match output {
            Output::Promised(promised) => self.record(&mut state, promised),
            Output::Dropped(lost) => {
                batch.records.lost.extend(lost);
                batch.pause.get_or_insert_with(|| self.log.pause_writes());
                self.hurry(&mut state);
            }
            // They come again, so they may take only room that is to spare.
            Output::Receipts(receipts) if batch.records.receipts.len() < MAX_QUEUED_RECEIPTS => {
                batch.records.receipts.extend(receipts);
            }
            Output::Arms(votes) if batch.admit(size_of_val(&votes[..])) => batch.records.arms.push(votes),
            Output::Signed { .. } => {
                if let Some(record) = state.signed_record.take().filter(|record| state.batch.admit(record.size())) {
                    let number = state.batch_number;
                    state.batch.signed.push(record);
                    state.signed.push_back((number, output));
                    self.hurry(&mut state);
                }
            }
            Output::Saved { ref tickets, ref header, .. } => {
                let signed = state.overtake(tickets.iter().map(|(ticket, _)| *ticket), Some(header));
                self.give(state, signed.into_iter().chain([output]));
            }
            Output::Found { ticket, index } => {
                if batch.admit(size_of_val(&index)) {
                    batch.records.found.insert(index);
                }
                state.overtake([ticket].into_iter(), None);
                self.give(state, [output].into_iter());
            }
            _ => {}
        }
    }

    fn record(&self, state: &mut State, Promised { header, leader, backing, tree, transactions }: Promised) {
        let Some(mut given) = Given::new(header, backing, &tree, &transactions) else { return };
        if !given.is_saved() {
            given.role = leader.map_or(Role::Gave, Role::GaveSigned);
            state.signed_record = Some(given);
            return;
        }
        let stored = given.stored();
        if let Some(recent) = &mut state.recent {
            let was_filling = recent.is_filling();
            if let Some(write) = recent.append(given.slot(), &stored) {
                // The next batch has the same record, and reports a failure that lasts.
                self.departures.queue_write(stored.len(), || _ = write());
            }
            if recent.is_filling() && !was_filling {
                self.hurry(state);
            }
        }
        if state.batch.admit(stored.len()) {
            state.batch.records.saved.push(given);
        }
    }

    fn hurry(&self, state: &mut State) {
        state.is_urgent = true;
        self.has_work.notify_one();
    }

    fn give(&self, state: MutexGuard<'_, State>, answers: impl Iterator<Item = Output>) {
        self.departures.queue_answers(answers);
        drop(state);
        self.departures.give_due();
    }

    /// Whether every answer has left.
    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.signed.is_empty() && self.departures.is_empty()
    }

    /// Waits for `pause` unless something is urgent, and then syncs what has come. Also gives how many records were dropped
    /// for want of room.
    pub fn store(&self, promises: &mut Promises, pause: Duration) -> (io::Result<()>, u64) {
        let mut state = self.state.lock();
        state.busy_since = None;
        self.has_work.wait_while_for(&mut state, |state| !state.is_urgent, pause);
        state.busy_since = Some(Instant::now());
        let mut relieved = Ok(());
        if state.recent.as_ref().is_none_or(|recent| recent.is_filling() || recent.is_old()) {
            let next = MutexGuard::unlocked(&mut state, || promises.recent.next());
            relieved = next.map(|next| promises.recent.spare = state.recent.replace(next));
        }
        let (batch, unstored) = (std::mem::take(&mut state.batch), std::mem::take(&mut state.unstored));
        let number = state.batch_number;
        (state.batch_number, state.is_urgent) = (number + 1, false);
        drop(state);

        unstored.into_iter().for_each(|slot| promises.note_unstored(slot));
        let mut given = batch.records.into_given(&promises.book, |found| from_log(&self.log, found));
        given.extend(batch.signed);
        let (synced, refused) = promises.write(given);
        drop(batch.pause);
        self.release(number, |header| synced.is_ok() && !refused.contains(header));
        (synced.and(relieved), batch.dropped + promises.take_dropped())
    }

    /// Gives out those signed answers of a batch that have a record.
    fn release(&self, number: u64, is_recorded: impl Fn(&SignedHeader) -> bool) {
        let mut state = self.state.lock();
        let waited = std::iter::from_fn(|| state.signed.pop_front_if(|(batch, _)| *batch <= number));
        let mut due = Vec::from_iter(waited.map(|(_, answer)| answer));
        due.retain(|answer| matches!(answer, Output::Signed { header, .. } if is_recorded(header)));
        self.give(state, due.into_iter());
    }

    /// Keeps the book while the thread that stores hangs, so that the gateway still claims.
    pub fn hold_in_memory(&self, book: &Mutex<Book>, now: Instant) {
        let (mut state, log) = (self.state.lock(), &self.log);
        if state.busy_since.is_none_or(|since| now <= since + DISK_PATIENCE) {
            return;
        }
        let (records, pause) = (std::mem::take(&mut state.batch.records), state.batch.pause.take());
        state.forget_answered_signed();
        drop(state);
        let given = records.into_given(book, |found| log.in_memory(|log| from_log(log, found)).unwrap_or_default());
        let slots = Vec::from_iter(given.iter().map(Given::slot));
        let mut book = book.lock();
        given.into_iter().for_each(|given| _ = book.hold(given.into()));
        book.review(log.checkpoint().position(), |header| log.in_memory(|log| log.is_final(header)) == Some(true));
        let dropped = book.take_evicted().len() as u64;
        drop(book);
        let mut state = self.state.lock();
        state.unstored.extend(slots);
        state.batch.dropped += dropped;
        state.batch.pause = state.batch.pause.take().or(pause);
    }
}

/// The promises that the log has for those of `indexes` that are not final yet.
fn from_log(log: &Log, mut indexes: BTreeSet<u64>) -> Vec<Given> {
    let mut records = Vec::new();
    indexes.retain(|index| *index >= log.checkpoint().header.end_index());
    while let Some(first) = indexes.first().copied() {
        let Ok(fragment) = log.fragment_at(first) else { break };
        let header = *fragment.header();
        let entries = (0..).zip(fragment.entries().transactions());
        let promised = entries.filter(|(offset, _)| indexes.contains(&(header.first_index + u64::from(*offset))));
        if let Ok(backing) = log.backing(&header, Level::Saved) {
            records.extend(Given::new(header, backing, fragment.tree(), &Vec::from_iter(promised)));
        }
        indexes = indexes.split_off(&header.end_index());
    }
    records
}

#[cfg(test)]
mod tests;
