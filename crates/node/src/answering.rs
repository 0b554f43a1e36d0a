//! Passes the protocol's answers on to the clients, and keeps what a claim for their promises would need.
//!
//! A saved answer leaves at once. Its transaction was written to a file while it travelled, and its fragment's holders claim
//! for it too. The record of its receipts is written beside the answer, and synced with the next batch.
//!
//! Nobody else knows of a signed promise. So that leaves only once its record is synced, or its fragment is saved.

mod log;
mod threads;

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    io,
    sync::{Arc, OnceLock},
};

use parking_lot::{Mutex, MutexGuard};
use tidewater_claimant::{Book, Given, Role};
use tidewater_protocol::{Dropped, Output, Promised, Ticket};
use tidewater_rules::{ArmVote, Backing, SignedHeader, Slot, Transaction, Vote};
use tidewater_runtime::{Micros, Runtime, Thread};

pub use self::log::PromisedLog;
use crate::promises::{Promises, SlotFiles};

/// For each of the three kinds that wait for the disk: transactions, saved promises, and the rest.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const MAX_QUEUED_RECEIPTS: usize = 65_536;
/// A disk that takes longer counts as hung.
const DISK_PATIENCE: Micros = 2_000_000;

/// What the protocol has answered, on its way to the clients and to the book.
pub struct AnswerQueue {
    /// Never held across I/O.
    state: Mutex<State>,
    runtime: Runtime,
    log: Box<dyn PromisedLog>,
    deliver: Box<dyn Fn(Output) + Send + Sync>,
    writer: OnceLock<Arc<dyn Thread>>,
    syncer: OnceLock<Arc<dyn Thread>>,
}

#[derive(Default)]
struct State {
    /// What is written as soon as it can be.
    forwarded: Queued<Vec<(Slot, Vec<Transaction>)>>,
    saved: Queued<Vec<Promised>>,
    /// Transactions for earlier slots are not stored, since some before them were not.
    forwarded_from: Slot,
    /// What waits for the next sync.
    batch: Queued<Batch>,
    /// How many batches have been taken for writing.
    batch_number: u64,
    /// The record of the signed answer that comes next. The two are queued together.
    signed_record: Option<Given>,
    /// Signed answers, each after the number of the batch that it waits for.
    signed: VecDeque<(u64, Output)>,
    /// One thread gives answers out at a time, so that none overtakes another.
    leaving: VecDeque<Output>,
    is_giving: bool,
    /// Since when each thread has been at its work.
    writing_since: Option<Micros>,
    storing_since: Option<Micros>,
    /// The slots whose records have gone into the book while the disk hung.
    unstored: BTreeSet<Slot>,
    /// How many records there was no room for.
    dropped: u64,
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
        self.batch.items.signed.retain(waits);
        self.batch.bytes = self.batch.items.signed.iter().map(Given::size).sum();
    }
}

#[derive(Default)]
struct Queued<T> {
    items: T,
    bytes: usize,
}

impl<T> Queued<T> {
    /// Where to put something of this size, if there is room.
    fn admit(&mut self, bytes: usize) -> Option<&mut T> {
        let has_room = self.bytes < MAX_QUEUED_BYTES;
        self.bytes += bytes;
        has_room.then_some(&mut self.items)
    }
}

#[derive(Default)]
struct Batch {
    records: Records,
    signed: Vec<Given>,
    /// The journal waits for the lost fragments, since no restart would find them once it has its next checkpoint.
    pause: Option<Box<dyn Send>>,
}

/// What the book gets whether or not the disk takes it.
#[derive(Default)]
struct Records {
    /// The indexes at which repeated submissions were found. Those get the promises that the log has there.
    found: BTreeSet<u64>,
    arms: Vec<Vec<ArmVote>>,
    lost: Vec<Dropped>,
    receipts: Vec<Vote>,
}

impl Records {
    /// Puts the arming votes and receipts in the book, and gives the rest in its form.
    fn into_given(self, book: &Mutex<Book>, log: &dyn PromisedLog, may_wait: bool) -> Vec<Given> {
        self.arms.into_iter().for_each(|votes| book.lock().hold_arms(votes));
        book.lock().hold_receipts(&self.receipts);
        let held = self.lost.into_iter().filter_map(|lost| Given::held(&lost.fragment, lost.backing, lost.receipt));
        held.chain(log.promises_at(self.found, may_wait)).collect()
    }
}

fn record_of(Promised { header, leader, backing, tree, transactions }: Promised) -> Option<Given> {
    let mut given = Given::new(header, backing, &tree, &transactions)?;
    given.role = leader.filter(|_| !given.is_saved()).map_or(Role::Gave, Role::GaveSigned);
    Some(given)
}

fn size_of_all<'a>(transactions: impl Iterator<Item = &'a Transaction>) -> usize {
    transactions.map(|transaction| size_of::<Transaction>() + transaction.bytes().len()).sum()
}

fn wake(thread: &OnceLock<Arc<dyn Thread>>) {
    thread.get().into_iter().for_each(|thread| thread.wake());
}

impl AnswerQueue {
    pub fn new(
        runtime: Runtime,
        log: impl PromisedLog + 'static,
        deliver: impl Fn(Output) + Send + Sync + 'static,
    ) -> Arc<AnswerQueue> {
        let (state, writer, syncer) = Default::default();
        Arc::new(AnswerQueue { state, runtime, log: Box::new(log), deliver: Box::new(deliver), writer, syncer })
    }

    /// Takes what goes into the book, and the answers that hold a promise. It never waits for the disk.
    pub fn push(&self, output: Output) {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let (batch, mut has_room, mut woken) = (&mut state.batch, true, None);
        match output {
            Output::Forwarded { slot, transactions } if slot >= state.forwarded_from => {
                match state.forwarded.admit(size_of_all(transactions.iter())) {
                    Some(forwarded) => forwarded.push((slot, transactions)),
                    None => state.forwarded_from = slot + 1,
                }
                woken = Some(&self.writer);
            }
            Output::Promised(promised @ Promised { backing: Backing::None, .. }) => {
                state.signed_record = record_of(promised);
            }
            Output::Promised(promised) => {
                let bytes = size_of_val(&promised) + size_of_all(promised.transactions.iter().map(|(_, sent)| sent));
                has_room = state.saved.admit(bytes).map(|saved| saved.push(promised)).is_some();
                woken = Some(&self.writer);
            }
            Output::Dropped(lost) => {
                batch.items.records.lost.extend(lost);
                batch.items.pause.get_or_insert_with(|| self.log.pause());
                woken = Some(&self.syncer);
            }
            // They come again, so they may take only room that is to spare.
            Output::Receipts(receipts) if batch.items.records.receipts.len() < MAX_QUEUED_RECEIPTS => {
                batch.items.records.receipts.extend(receipts);
            }
            Output::Arms(votes) => {
                has_room = batch.admit(size_of_val(&votes[..])).map(|batch| batch.records.arms.push(votes)).is_some();
            }
            Output::Signed { .. } => {
                let Some(record) = state.signed_record.take() else { return };
                has_room = batch.admit(record.size()).map(|batch| batch.signed.push(record)).is_some();
                state.signed.extend(has_room.then_some((state.batch_number, output)));
                woken = Some(&self.syncer);
            }
            Output::Saved { ref tickets, ref header, .. } => {
                let signed = state.overtake(tickets.iter().map(|(ticket, _)| *ticket), Some(header));
                state.leaving.extend(signed.into_iter().chain([output]));
            }
            Output::Found { ticket, index } => {
                has_room = batch.admit(size_of_val(&index)).map(|batch| batch.records.found.insert(index)).is_some();
                state.overtake([ticket].into_iter(), None);
                state.leaving.push_back(output);
            }
            _ => {}
        }
        state.dropped += u64::from(!has_room);
        self.give(guard);
        woken.into_iter().for_each(wake);
    }

    /// Gives out the answers that are leaving, unless another thread is at that.
    fn give(&self, mut state: MutexGuard<'_, State>) {
        if !std::mem::replace(&mut state.is_giving, true) {
            while let Some(answer) = state.leaving.pop_front() {
                MutexGuard::unlocked(&mut state, || (self.deliver)(answer));
            }
            state.is_giving = false;
        }
    }

    /// Whether every answer has left.
    pub(crate) fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.signed.is_empty() && !state.is_giving
    }

    /// Gives the kernel the transactions and saved promises that have come. From then on they outlive the process.
    fn write(&self, files: &SlotFiles) {
        let mut state = self.state.lock();
        let (forwarded, saved) = (std::mem::take(&mut state.forwarded), std::mem::take(&mut state.saved));
        state.writing_since = Some(self.runtime.micros());
        drop(state);
        let mut new = Vec::from_iter(saved.items.into_iter().filter_map(record_of).map(Arc::new));
        new.retain(|given| files.book.lock().hold(given.clone()));
        files.append(forwarded.items, &new);
        self.state.lock().writing_since = None;
    }

    /// Writes the batch, and syncs all that is written. Also gives how many records were dropped for want of room.
    fn store(self: &Arc<Self>, promises: &mut Promises) -> (io::Result<()>, u64) {
        let mut state = self.state.lock();
        let (batch, unstored) = (std::mem::take(&mut state.batch).items, std::mem::take(&mut state.unstored));
        let (number, dropped) = (state.batch_number, std::mem::take(&mut state.dropped));
        (state.batch_number, state.storing_since) = (number + 1, Some(self.runtime.micros()));
        drop(state);

        let mut given = batch.records.into_given(&promises.book, &*self.log, true);
        given.extend(batch.signed);
        let (written, refused) = promises.write(given, unstored);
        let (queue, is_synced, pause) = (self.clone(), written.is_ok(), batch.pause);
        self.runtime.then(move || {
            drop(pause);
            queue.release(number, |header| is_synced && !refused.contains(header));
        });
        (written, dropped + promises.take_dropped())
    }

    /// Gives out those signed answers of a batch that have a record.
    fn release(&self, number: u64, is_recorded: impl Fn(&SignedHeader) -> bool) {
        let mut state = self.state.lock();
        while let Some((_, answer)) = state.signed.pop_front_if(|(batch, _)| *batch <= number) {
            if matches!(&answer, Output::Signed { header, .. } if is_recorded(header)) {
                state.leaving.push_back(answer);
            }
        }
        self.give(state);
    }

    /// Keeps the book while the disk hangs, so that the gateway still claims.
    fn hold_in_memory(&self, book: &Mutex<Book>, now: Micros) {
        let mut state = self.state.lock();
        let hangs = |since: Option<Micros>| since.is_some_and(|since| now > since + DISK_PATIENCE);
        let saved = match (hangs(state.writing_since), hangs(state.storing_since)) {
            (true, _) => std::mem::take(&mut state.saved).items,
            (false, true) => Vec::new(),
            (false, false) => return,
        };
        let (records, pause) = (std::mem::take(&mut state.batch.items.records), state.batch.items.pause.take());
        state.forget_answered_signed();
        drop(state);
        let mut given = records.into_given(book, &*self.log, false);
        given.splice(..0, saved.into_iter().filter_map(record_of));
        let slots = Vec::from_iter(given.iter().map(Given::slot));
        let mut book = book.lock();
        given.into_iter().for_each(|given| _ = book.hold(given.into()));
        book.review(self.log.final_end(), |header| self.log.keeps(header, false));
        let dropped = book.take_evicted().len() as u64;
        drop(book);
        let mut state = self.state.lock();
        state.unstored.extend(slots);
        state.dropped += dropped;
        state.batch.items.pause = state.batch.items.pause.take().or(pause);
    }
}

#[cfg(test)]
mod tests;
