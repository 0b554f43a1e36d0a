//! Holds each promise back until the gateway's disk has what a claim for it would need.
//!
//! The protocol's thread only queues. Another stores and syncs all that has come meanwhile, and then gives out the answers.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tidewater_claimant::{Book, Given};
use tidewater_protocol::{Output, Promised};
use tidewater_rules::{ArmVote, Level, Slot};
use tidewater_store::Log;

use crate::promises::Promises;

const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A disk that takes longer counts as broken. Withholding the promises would protect nobody, since they hold all the same.
const DISK_PATIENCE: Duration = Duration::from_secs(2);

/// What the protocol has answered, on its way to the book and then to the clients.
pub struct AnswerQueue {
    state: Mutex<State>,
    has_work: Condvar,
    /// Locked before `state`, so that answers leave in order.
    deliver: Mutex<Box<dyn Fn(Output) + Send>>,
}

#[derive(Default)]
struct State {
    records: Records,
    /// Each with its number, and the time at which it came.
    answers: VecDeque<(u64, Instant, Output)>,
    last_number: u64,
    /// Answers do not wait until the disk has finished what it hangs on.
    disk_hangs: bool,
    /// The slots whose records have gone into the book meanwhile.
    unstored: BTreeSet<Slot>,
}

#[derive(Default)]
struct Records {
    promised: Vec<Promised>,
    /// The indexes at which repeated submissions were found. Those get the promises that the log has there.
    found: BTreeSet<u64>,
    arms: Vec<Vec<ArmVote>>,
    bytes: usize,
    dropped: u64,
}

impl Records {
    fn admit(&mut self, bytes: usize) -> bool {
        let has_room = self.bytes < MAX_QUEUED_BYTES;
        self.bytes += bytes;
        self.dropped += u64::from(!has_room);
        has_room
    }

    /// Puts the arming votes in the book, and gives the rest in its form.
    fn into_given(self, book: &Mutex<Book>, from_log: impl FnOnce(BTreeSet<u64>) -> Vec<Given>) -> Vec<Given> {
        self.arms.into_iter().for_each(|votes| book.lock().hold_arms(votes));
        let given = self.promised.into_iter().filter_map(|promised| {
            Given::new(promised.header, promised.backing, &promised.tree, &promised.transactions)
        });
        given.chain(from_log(self.found)).collect()
    }
}

impl AnswerQueue {
    pub fn new(deliver: impl Fn(Output) + Send + 'static) -> AnswerQueue {
        AnswerQueue { state: Mutex::default(), has_work: Condvar::new(), deliver: Mutex::new(Box::new(deliver)) }
    }

    /// Takes `Promised`, `Arms`, and the answers that hold a promise.
    pub fn push(&self, output: Output) {
        let mut state = self.state.lock();
        match output {
            Output::Promised(promised) => {
                let bytes: usize = promised.transactions.iter().map(|(_, sent)| sent.bytes().len()).sum();
                if state.records.admit(bytes + size_of::<Promised>()) {
                    state.records.promised.push(promised);
                }
            }
            Output::Arms(votes) => {
                if state.records.admit(size_of_val(&votes[..])) {
                    state.records.arms.push(votes);
                }
            }
            answer => {
                if let Output::Found { index, .. } = answer
                    && state.records.admit(size_of_val(&index))
                {
                    state.records.found.insert(index);
                }
                state.last_number += 1;
                let (number, disk_hangs) = (state.last_number, state.disk_hangs);
                state.answers.push_back((number, Instant::now(), answer));
                drop(state);
                if disk_hangs { self.release(number) } else { _ = self.has_work.notify_one() }
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().answers.is_empty()
    }

    /// Waits up to `idle` for an answer, stores what has come, and gives the answers out. Also gives how many records were
    /// dropped for want of room.
    pub fn store(&self, log: &Log, promises: &mut Promises, idle: Duration) -> (io::Result<()>, u64) {
        let mut state = self.state.lock();
        state.disk_hangs = false;
        if state.answers.is_empty() {
            self.has_work.wait_for(&mut state, idle);
        }
        let (records, last_number) = (std::mem::take(&mut state.records), state.last_number);
        std::mem::take(&mut state.unstored).into_iter().for_each(|slot| promises.note_unstored(slot));
        drop(state);
        let dropped = records.dropped;
        let stored = promises.hold(records.into_given(&promises.book.clone(), |found| from_log(log, found)));
        self.release(last_number);
        (stored, dropped + promises.take_dropped())
    }

    /// Keeps the book while the thread that stores hangs, so that the gateway still claims.
    pub fn hold_in_memory(&self, log: &Log, book: &Mutex<Book>) {
        let mut state = self.state.lock();
        if !state.disk_hangs {
            return;
        }
        let records = std::mem::take(&mut state.records);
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
        state.records.dropped += dropped;
    }

    /// Gives all answers out if the oldest has waited too long.
    pub fn release_overdue(&self, now: Instant) {
        let mut state = self.state.lock();
        if state.answers.front().is_some_and(|(_, came_at, _)| now > *came_at + DISK_PATIENCE) {
            state.disk_hangs = true;
            drop(state);
            self.release(u64::MAX);
        }
    }

    fn release(&self, last_number: u64) {
        let deliver = self.deliver.lock();
        let next = || self.state.lock().answers.pop_front_if(|(number, ..)| *number <= last_number);
        std::iter::from_fn(next).for_each(|(.., answer)| deliver(answer));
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
mod tests {
    use std::{
        path::Path,
        sync::{Arc, mpsc},
    };

    use tidewater_faultdisk::FaultDisk;
    use tidewater_rules::{Backing, ChainId, Fragment, Hash, Header, SecretKey, Transaction};
    use tidewater_store::{Options, OsDisk, Owner, Store, Writer};

    use super::*;

    fn journal(dir: &Path) -> (Writer, Log) {
        let owner = Owner { chain: ChainId::new(Hash::ZERO), key: SecretKey::from_seed([1; 32]).public() };
        let (writer, log, _) = Store::open(dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
        (writer, log)
    }

    fn promise(queue: &AnswerQueue, slot: Slot) {
        let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
        let sent = Transaction::sign(&chain, &key, 0, Slot(9), b"pay").unwrap();
        let parent = Header { slot, closing: false, ..Header::genesis(&chain) };
        let fragment = Fragment::sign(&chain, &key, &parent, None, [&sent].into_iter().collect(), false);
        let (header, tree, transactions) = (*fragment.header(), fragment.tree().clone(), vec![(0, sent)]);
        queue.push(Output::Promised(Promised { header, backing: Backing::None, tree: tree.clone(), transactions }));
        queue.push(Output::Signed { tickets: vec![(slot.0, 0)], header, tree });
    }

    #[test]
    fn a_promise_outlives_a_power_cut_at_the_moment_at_which_it_leaves() {
        for seed in 0..8 {
            let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
            let ((_writer, log), (sent, answers)) = (journal(dir.path()), mpsc::channel());
            disk.set_volatile(true);
            let mut promises = Promises::open(disk.clone(), dir.path());
            let queue = AnswerQueue::new(move |_| sent.send(disk.cut_power(seed)).unwrap());
            promise(&queue, Slot(7));
            _ = queue.store(&log, &mut promises, Duration::ZERO);
            answers.try_recv().unwrap().unwrap();
            assert_eq!(Promises::open(Arc::new(OsDisk), dir.path()).book.lock().held_in(Slot(7)).len(), 1);
        }
    }

    #[test]
    fn answers_wait_only_so_long_for_a_disk_that_hangs_and_not_at_all_for_a_full_one() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        let ((_writer, log), (sent, answers)) = (journal(dir.path()), mpsc::channel());
        let mut promises = Promises::open(disk.clone(), dir.path());
        let (queue, began) = (AnswerQueue::new(move |answer| sent.send(answer).unwrap()), Instant::now());
        promise(&queue, Slot(6));
        queue.release_overdue(began + DISK_PATIENCE);
        assert_eq!(answers.try_iter().count(), 0);
        queue.release_overdue(Instant::now() + 2 * DISK_PATIENCE);
        promise(&queue, Slot(7));
        assert_eq!(answers.try_iter().count(), 2);
        queue.hold_in_memory(&log, &promises.book);
        assert_eq!(promises.book.lock().transactions().len(), 2, "it can claim while the disk hangs");

        disk.set_full(true);
        assert!(queue.store(&log, &mut promises, Duration::ZERO).0.and(promises.tidy()).is_err());
        promise(&queue, Slot(8));
        assert_eq!(answers.try_iter().count(), 0);
        assert!(queue.store(&log, &mut promises, Duration::ZERO).0.is_err());
        assert_eq!(answers.try_iter().count(), 1);

        disk.set_full(false);
        promises.tidy().unwrap();
        assert_eq!(Promises::open(disk, dir.path()).book.lock().transactions().len(), 3);
    }
}
