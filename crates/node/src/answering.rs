//! Holds each promise back until the gateway's disk has what a claim for it would need.
//!
//! The protocol's thread only queues. Another writes all that has come meanwhile as one batch, whose answers leave once it
//! and all before it are synced. A slow sync is not waited for: halfway through, one more batch starts beside it.
//!
//! If the disk fails or hangs, a saved promise leaves all the same, since the holders of its fragment claim for it too. Nobody
//! else knows of a signed one, so that is withheld, and its client gets the saved answer.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_claimant::{Book, Given, Role};
use tidewater_protocol::{Dropped, Output, Promised};
use tidewater_rules::{ArmVote, Backing, Level, SignedHeader, Slot, Vote};
use tidewater_store::Log;

use crate::{
    promises::{Promises, Unsynced},
    slowness::Slowness,
};

const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_QUEUED_RECEIPTS: usize = 65_536;
/// A disk that takes longer counts as broken.
const DISK_PATIENCE: Duration = Duration::from_secs(2);
/// A batch has the disk to itself for at least this long.
const OVERLAP_AFTER: Duration = Duration::from_millis(20);
/// A disk may serve one sync at a time. More would then only queue, and the journal's syncs behind them.
const MAX_BATCHES: usize = 2;

/// What the protocol has answered, on its way to the book and then to the clients.
pub struct AnswerQueue {
    state: Mutex<State>,
    has_work: Condvar,
    has_synced: Condvar,
    /// Locked before `state`, so that answers leave in order.
    deliver: Mutex<Box<dyn Fn(Output) + Send>>,
    pub slowness: Mutex<Slowness>,
}

/// Records that are written and wait for their syncs.
struct Batch {
    number: u64,
    began: Instant,
    open_syncs: usize,
    last_answer: u64,
}

/// A sync for [`AnswerQueue::sync`].
pub struct Job {
    batch: u64,
    unsynced: Unsynced,
}

#[derive(Default)]
struct State {
    records: Records,
    /// The record of the signed answer that comes next. The two are queued together.
    signed: Option<Promised>,
    /// Each with its number, and the time at which it came.
    answers: VecDeque<(u64, Instant, Output)>,
    last_number: u64,
    last_synced: u64,
    /// The last answer whose records have been taken for writing.
    last_taken: u64,
    batches: VecDeque<Batch>,
    last_batch: u64,
    /// How long the last sync that ended took, from the start of its batch.
    batch_took: Duration,
    /// Of a sync, and not reported yet.
    failure: Option<io::Error>,
    /// Answers do not wait until the disk has finished what it hangs on.
    disk_hangs: bool,
    /// The slots whose records have gone into the book meanwhile, or whose sync has failed.
    unstored: BTreeSet<Slot>,
}

impl State {
    fn withhold_signed(&mut self, is_unrecorded: impl Fn(&SignedHeader) -> bool) {
        self.answers.retain(|(.., answer)| !matches!(answer, Output::Signed { header, .. } if is_unrecorded(header)));
    }

    /// When the next batch starts, unless it has to wait for one to end.
    fn turn(&self, now: Instant, idle_until: Instant) -> Option<Instant> {
        let turn = match self.batches.back() {
            _ if self.last_taken == self.last_number => idle_until,
            Some(batch) => batch.began + OVERLAP_AFTER.max(self.batch_took.min(DISK_PATIENCE) / 2),
            None => now,
        };
        (!self.disk_hangs && self.batches.len() < MAX_BATCHES).then_some(turn)
    }
}

#[derive(Default)]
struct Records {
    promised: Vec<Promised>,
    /// The indexes at which repeated submissions were found. Those get the promises that the log has there.
    found: BTreeSet<u64>,
    arms: Vec<Vec<ArmVote>>,
    lost: Vec<Dropped>,
    receipts: Vec<Vote>,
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

    /// Returns whether there was room.
    fn add(&mut self, promised: Promised) -> bool {
        let bytes: usize = promised.transactions.iter().map(|(_, sent)| sent.bytes().len()).sum();
        let has_room = self.admit(bytes + size_of::<Promised>());
        self.promised.extend(has_room.then_some(promised));
        has_room
    }

    /// Puts the arming votes and receipts in the book, and gives the rest in its form.
    fn into_given(self, book: &Mutex<Book>, from_log: impl FnOnce(BTreeSet<u64>) -> Vec<Given>) -> Vec<Given> {
        self.arms.into_iter().for_each(|votes| book.lock().hold_arms(votes));
        book.lock().hold_receipts(&self.receipts);
        let given = self.promised.into_iter().filter_map(|promised| {
            let mut given = Given::new(promised.header, promised.backing, &promised.tree, &promised.transactions)?;
            given.role = promised.leader.filter(|_| !given.is_saved()).map_or(Role::Gave, Role::GaveSigned);
            Some(given)
        });
        let held = self.lost.into_iter().filter_map(|lost| Given::held(&lost.fragment, lost.backing, lost.receipt));
        given.chain(held).chain(from_log(self.found)).collect()
    }
}

impl AnswerQueue {
    pub fn new(deliver: impl Fn(Output) + Send + 'static) -> AnswerQueue {
        let (state, has_work, has_synced, slowness) = Default::default();
        AnswerQueue { state, has_work, has_synced, deliver: Mutex::new(Box::new(deliver)), slowness }
    }

    /// Takes what goes into the book, and the answers that hold a promise. Only [`Output::Dropped`] makes it wait for the disk,
    /// which takes a lie or a sign-off.
    pub fn push(&self, output: Output) {
        let mut state = self.state.lock();
        match output {
            Output::Promised(promised) if promised.backing == Backing::None => state.signed = Some(promised),
            Output::Promised(promised) => _ = state.records.add(promised),
            Output::Dropped(lost) => {
                state.records.lost.extend(lost);
                state.last_number += 1;
                let number = state.last_number;
                self.has_work.notify_one();
                let is_unstored = |state: &mut State| state.last_synced < number && !state.disk_hangs;
                self.has_synced.wait_while_for(&mut state, is_unstored, DISK_PATIENCE);
            }
            // They come again, so they may take only room that is to spare.
            Output::Receipts(receipts) if state.records.receipts.len() < MAX_QUEUED_RECEIPTS => {
                state.records.receipts.extend(receipts);
            }
            Output::Receipts(_) => {}
            Output::Arms(votes) => {
                if state.records.admit(size_of_val(&votes[..])) {
                    state.records.arms.push(votes);
                }
            }
            answer => {
                if matches!(answer, Output::Signed { .. }) {
                    let record = state.signed.take().filter(|_| !state.disk_hangs);
                    if !record.is_some_and(|promised| state.records.add(promised)) {
                        return;
                    }
                }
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

    /// Waits up to `idle` for an answer, writes what has come, and has `start` run its syncs. Also gives how many records
    /// were dropped for want of room.
    pub fn store(
        &self,
        log: &Log,
        promises: &mut Promises,
        idle: Duration,
        start: impl FnMut(Job),
    ) -> (io::Result<()>, u64) {
        let mut state = self.await_turn(idle);
        let (records, last_answer, failure) =
            (std::mem::take(&mut state.records), state.last_number, state.failure.take());
        state.last_taken = last_answer;
        std::mem::take(&mut state.unstored).into_iter().for_each(|slot| promises.note_unstored(slot));
        drop(state);
        let (dropped, mut syncs) = (records.dropped, Vec::new());
        let given = records.into_given(&promises.book.clone(), |found| from_log(log, found));
        let (written, refused) = promises.write(given, &mut syncs);
        let mut state = self.state.lock();
        state.withhold_signed(|header| written.is_err() || refused.contains(header));
        state.last_batch += 1;
        let number = state.last_batch;
        match state.batches.back_mut() {
            Some(batch) if syncs.is_empty() => batch.last_answer = last_answer,
            _ => state.batches.push_back(Batch { number, began: Instant::now(), open_syncs: syncs.len(), last_answer }),
        }
        self.release_synced(state);
        syncs.into_iter().map(|unsynced| Job { batch: number, unsynced }).for_each(start);
        (failure.map_or(written, Err), dropped + promises.take_dropped())
    }

    fn await_turn(&self, idle: Duration) -> MutexGuard<'_, State> {
        let (mut state, idle_until) = (self.state.lock(), Instant::now() + idle);
        loop {
            state.disk_hangs &= !state.batches.is_empty();
            let now = Instant::now();
            match state.turn(now, idle_until) {
                Some(turn) if now >= turn => return state,
                Some(turn) => _ = self.has_work.wait_until(&mut state, turn),
                None => self.has_work.wait(&mut state),
            }
        }
    }

    /// Runs a sync, and gives out the answers that have waited for it, even if it fails.
    pub fn sync(&self, Job { batch, unsynced }: Job) {
        let synced = (unsynced.sync)();
        let mut state = self.state.lock();
        if let Err(error) = synced {
            state.unstored.insert(unsynced.slot);
            state.failure = Some(error);
            state.withhold_signed(|header| header.slot == unsynced.slot);
        }
        if let Some(held) = state.batches.iter_mut().find(|held| held.number == batch) {
            held.open_syncs -= 1;
            state.batch_took = held.began.elapsed();
        }
        self.release_synced(state);
    }

    fn release_synced(&self, mut state: MutexGuard<'_, State>) {
        let synced = std::iter::from_fn(|| state.batches.pop_front_if(|batch| batch.open_syncs == 0)).last();
        let Some(Batch { last_answer, .. }) = synced else { return };
        state.last_synced = last_answer;
        drop(state);
        self.has_work.notify_one();
        self.has_synced.notify_all();
        self.release(last_answer);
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

    /// Gives all answers out if the oldest has waited too long for one batch. The wait for its turn says nothing of a hang.
    pub fn release_overdue(&self, now: Instant) {
        let mut state = self.state.lock();
        let since = |came_at: Instant| state.batches.front().map_or(came_at, |batch| batch.began.max(came_at));
        if state.answers.front().is_some_and(|(_, came_at, _)| now > since(*came_at) + DISK_PATIENCE) {
            state.disk_hangs = true;
            state.withhold_signed(|_| true);
            let last_number = state.last_number;
            drop(state);
            self.release(last_number);
        }
    }

    fn release(&self, last_number: u64) {
        let deliver = self.deliver.lock();
        let next = || self.state.lock().answers.pop_front_if(|(number, ..)| *number <= last_number);
        std::iter::from_fn(next).for_each(|(_, came_at, answer)| {
            self.slowness.lock().note_answer(came_at.elapsed());
            deliver(answer);
        });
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
    use tidewater_rules::{Certificate, ChainId, Fragment, Hash, Header, SecretKey, Transaction, VoteKind};
    use tidewater_store::{Options, OsDisk, Owner, Store, Writer};

    use super::*;

    fn journal(dir: &Path) -> (Writer, Log) {
        let owner = Owner { chain: ChainId::new(Hash::ZERO), key: SecretKey::from_seed([1; 32]).public() };
        let (writer, log, _) = Store::open(dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
        (writer, log)
    }

    /// The fragment after `sequence`, with one entry of this size.
    fn fragment(slot: Slot, sequence: u32, bytes: usize) -> Arc<Fragment> {
        let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
        let sent = Transaction::sign(&chain, &key, 0, Slot(9), &vec![0; bytes]).unwrap();
        let parent = Header { slot, sequence, closing: false, ..Header::genesis(&chain) };
        Arc::new(Fragment::sign(&chain, &key, &parent, None, [&sent].into_iter().collect(), false))
    }

    fn receipts(fragment: &Fragment) -> Backing {
        let certificate = Certificate { kind: VoteKind::Receipt, header: *fragment.header(), signatures: Vec::new() };
        Backing::Certificate { links: Vec::new(), certificate: certificate.into() }
    }

    /// The slot's number is also its leader's.
    fn answer(queue: &AnswerQueue, fragment: &Fragment, backing: Backing) {
        let (header, tree, tickets) = (*fragment.header(), fragment.tree().clone(), vec![(0, 0)]);
        let (transactions, leader) =
            ((0..).zip(fragment.entries().transactions()).collect(), Some(header.slot.0 as u32));
        queue.push(Output::Promised(Promised {
            header,
            leader,
            backing: backing.clone(),
            tree: tree.clone(),
            transactions,
        }));
        queue.push(match backing {
            Backing::None => Output::Signed { tickets, header, tree },
            backing => Output::Saved { tickets, header, backing, tree },
        });
    }

    fn promise(queue: &AnswerQueue, slot: Slot) {
        let fragment = fragment(slot, 0, 3);
        answer(queue, &fragment, receipts(&fragment));
    }

    #[test]
    fn a_signed_promise_leaves_only_once_its_record_is_synced() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        let ((_writer, log), (sent, answers)) = (journal(dir.path()), mpsc::channel());
        let mut promises = Promises::open(disk.clone(), dir.path());
        let queue = AnswerQueue::new(move |answer| sent.send(answer).unwrap());
        let sign = |slot| answer(&queue, &fragment(Slot(slot), 0, 3), Backing::None);
        for (slot, is_full, syncs_fail, given) in [(1, false, false, 1), (2, true, false, 0), (3, false, true, 0)] {
            disk.set_full(is_full);
            disk.set_failing_syncs(syncs_fail);
            sign(slot);
            _ = queue.store(&log, &mut promises, Duration::ZERO, |job| queue.sync(job));
            assert_eq!(answers.try_iter().count(), given, "in slot {slot}");
        }
        sign(4);
        queue.release_overdue(Instant::now() + 2 * DISK_PATIENCE);
        sign(5);
        assert!(queue.is_empty() && answers.try_recv().is_err(), "a disk that hangs lets none out");
    }

    #[test]
    fn a_leader_whose_signed_promises_pile_up_gets_no_more_passed_on_and_crowds_out_no_other() {
        let dir = tempfile::tempdir().unwrap();
        let ((_writer, log), (sent, answers)) = (journal(dir.path()), mpsc::channel());
        let mut promises = Promises::open(Arc::new(OsDisk), dir.path());
        let queue = AnswerQueue::new(move |answer| sent.send(answer).unwrap());
        let mut given = |slot, count| {
            (0..count).for_each(|sequence| answer(&queue, &fragment(Slot(slot), sequence, 120_000), Backing::None));
            queue.store(&log, &mut promises, Duration::ZERO, |job| queue.sync(job)).0.unwrap();
            answers.try_iter().count()
        };
        let [flood, other] = [given(6, 300), given(7, 1)];
        assert!((250..300).contains(&flood) && other == 1, "{flood} and {other}");
        assert_eq!(Promises::open(Arc::new(OsDisk), dir.path()).book.lock().held_in(Slot(6)).len(), flood);
    }

    #[test]
    fn a_dropped_fragment_is_on_disk_before_the_protocol_goes_on_and_is_not_ordered_again() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        let ((_writer, log), queue) = (journal(dir.path()), AnswerQueue::new(drop));
        disk.set_volatile(true);
        let (mut promises, fragment) = (Promises::open(disk.clone(), dir.path()), fragment(Slot(7), 0, 3));
        std::thread::scope(|threads| {
            threads.spawn(|| queue.store(&log, &mut promises, Duration::from_secs(60), |job| queue.sync(job)));
            queue.push(Output::Dropped(vec![Dropped { backing: receipts(&fragment), fragment, receipt: None }]));
            disk.cut_power(1).unwrap();
        });
        let book = Promises::open(Arc::new(OsDisk), dir.path()).book;
        assert_eq!(Vec::from_iter(book.lock().held_in(Slot(7)).iter().map(|given| given.role)), [Role::Held(None)]);
        assert!(book.lock().transactions().is_empty());
    }

    #[test]
    fn a_promise_outlives_a_power_cut_at_the_moment_at_which_it_leaves() {
        for seed in 0..16 {
            let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
            let ((_writer, log), (sent, answers)) = (journal(dir.path()), mpsc::channel());
            disk.set_volatile(true);
            let mut promises = Promises::open(disk.clone(), dir.path());
            let queue = AnswerQueue::new(move |_| sent.send(disk.cut_power(seed)).unwrap());
            let fragment = fragment(Slot(7), 0, 3);
            answer(&queue, &fragment, if seed < 8 { Backing::None } else { receipts(&fragment) });
            _ = queue.store(&log, &mut promises, Duration::ZERO, |job| queue.sync(job));
            answers.try_recv().unwrap().unwrap();
            assert_eq!(Promises::open(Arc::new(OsDisk), dir.path()).book.lock().held_in(Slot(7)).len(), 1);
        }
    }

    #[test]
    fn an_answer_starts_all_its_syncs_beside_a_slow_one_and_leaves_after_all_earlier_ones() {
        let dir = tempfile::tempdir().unwrap();
        let ((_writer, log), (sent, answers)) = (journal(dir.path()), mpsc::channel());
        let mut promises = Promises::open(Arc::new(OsDisk), dir.path());
        let (queue, mut jobs) = (AnswerQueue::new(move |answer| sent.send(answer).unwrap()), Vec::new());
        // The repeat writes nothing, since its record is on its way.
        for slot in [6, 6, 7] {
            promise(&queue, Slot(slot));
            queue.store(&log, &mut promises, Duration::ZERO, |job| jobs.push(job)).0.unwrap();
        }
        assert_eq!(jobs.len(), 4, "each new file and its name");
        for job in jobs.into_iter().rev() {
            assert_eq!(answers.try_iter().count(), 0);
            queue.sync(job);
        }
        assert_eq!(answers.try_iter().count(), 3);
    }

    #[test]
    fn syncs_do_not_pile_up_on_a_disk_that_is_behind() {
        let dir = tempfile::tempdir().unwrap();
        let ((_writer, log), mut promises) = (journal(dir.path()), Promises::open(Arc::new(OsDisk), dir.path()));
        let (queue, mut jobs, now) = (AnswerQueue::new(drop), Vec::new(), Instant::now());
        for slot in [6, 7] {
            promise(&queue, Slot(slot));
            queue.store(&log, &mut promises, Duration::ZERO, |job| jobs.push(job)).0.unwrap();
        }
        promise(&queue, Slot(8));
        assert_eq!(queue.state.lock().turn(now, now), None);
        jobs.into_iter().for_each(|job| queue.sync(job));
        assert_eq!(queue.state.lock().turn(now, now), Some(now));
    }

    #[test]
    fn the_wait_for_its_turn_does_not_count_against_a_sync() {
        let dir = tempfile::tempdir().unwrap();
        let ((_writer, log), mut promises) = (journal(dir.path()), Promises::open(Arc::new(OsDisk), dir.path()));
        let queue = AnswerQueue::new(drop);
        promise(&queue, Slot(7));
        queue.store(&log, &mut promises, Duration::ZERO, drop).0.unwrap();
        let began = queue.state.lock().batches[0].began;
        queue.release_overdue(began + DISK_PATIENCE);
        assert!(!queue.is_empty());
        queue.release_overdue(began + 2 * DISK_PATIENCE);
        assert!(queue.is_empty());
    }

    #[test]
    fn a_record_whose_sync_has_failed_is_written_again() {
        let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
        let ((_writer, log), queue) = (journal(dir.path()), AnswerQueue::new(drop));
        disk.set_volatile(true);
        let mut promises = Promises::open(disk.clone(), dir.path());
        disk.set_failing_syncs(true);
        promise(&queue, Slot(7));
        _ = queue.store(&log, &mut promises, Duration::ZERO, |job| queue.sync(job));
        assert!(queue.is_empty());
        disk.set_failing_syncs(false);
        assert!(queue.store(&log, &mut promises, Duration::ZERO, |job| queue.sync(job)).0.is_err());
        promises.tidy().unwrap();
        disk.cut_power(1).unwrap();
        assert_eq!(Promises::open(Arc::new(OsDisk), dir.path()).book.lock().held_in(Slot(7)).len(), 1);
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
        assert!(
            queue.store(&log, &mut promises, Duration::ZERO, |job| queue.sync(job)).0.and(promises.tidy()).is_err()
        );
        promise(&queue, Slot(8));
        assert_eq!(answers.try_iter().count(), 0);
        assert!(queue.store(&log, &mut promises, Duration::ZERO, |job| queue.sync(job)).0.is_err());
        assert_eq!(answers.try_iter().count(), 1);

        disk.set_full(false);
        promises.tidy().unwrap();
        assert_eq!(Promises::open(disk, dir.path()).book.lock().transactions().len(), 3);
    }
}
