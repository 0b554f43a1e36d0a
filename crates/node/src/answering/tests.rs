use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use tempfile::TempDir;
use tidewater_faultdisk::FaultDisk;
use tidewater_rules::{
    Backing, Certificate, ChainId, Fragment, Hash, Header, Position, Record, SecretKey, Transaction, VoteKind, Votes,
};
use tidewater_store::{Notice, Options, OsDisk, Owner, Store, Writer};

use super::*;

/// A gateway's queue and files. Only its promises are on the disk that can fail.
struct Rig {
    writer: Writer,
    queue: Arc<AnswerQueue>,
    promises: Promises,
    disk: Arc<FaultDisk>,
    answers: mpsc::Receiver<Output>,
    dir: TempDir,
}

impl Rig {
    fn new() -> Rig {
        Rig::with(FaultDisk::new(), || {})
    }

    fn with(disk: Arc<FaultDisk>, on_answer: impl Fn() + Send + Sync + 'static) -> Rig {
        let (dir, (sent, answers)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let owner = Owner { chain: ChainId::new(Hash::ZERO), key: SecretKey::from_seed([1; 32]).public() };
        let (writer, log, _) = Store::open(dir.path(), &owner, Options::default(), Arc::new(OsDisk)).unwrap();
        let queue = AnswerQueue::new(Runtime::system(), log, move |answer| {
            on_answer();
            sent.send(answer).unwrap();
        });
        Rig { writer, queue, promises: Promises::open(disk.clone(), dir.path()), disk, answers, dir }
    }

    fn write(&self) {
        self.queue.write(&self.promises.files);
    }

    fn store(&mut self) -> io::Result<()> {
        self.write();
        self.queue.store(&mut self.promises).0
    }

    /// What a new process would send again if the log lacks it: those with a record, and the rest.
    fn resent(&self) -> [Vec<Transaction>; 2] {
        let promises = Promises::open(Arc::new(OsDisk), self.dir.path());
        let promised = promises.book.lock().transactions().into_iter().map(|(.., sent)| sent).collect();
        [promised, promises.files.forwarded()]
    }

    /// The slot of each answer that has left since the last call, and whether it is saved.
    fn given(&self) -> Vec<(u64, bool)> {
        Vec::from_iter(self.answers.try_iter().map(|answer| match answer {
            Output::Signed { header, .. } => (header.slot.0, false),
            Output::Saved { header, .. } => (header.slot.0, true),
            _ => unreachable!(),
        }))
    }

    /// What a new process would find.
    fn stored(&self, slot: u64) -> Vec<Arc<Given>> {
        Promises::open(Arc::new(OsDisk), self.dir.path()).book.lock().held_in(Slot(slot))
    }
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
fn answer(queue: &AnswerQueue, fragment: &Fragment, backing: Backing, ticket: Ticket) {
    let (header, tree, tickets) = (*fragment.header(), fragment.tree().clone(), vec![(ticket, 0)]);
    let (transactions, leader) = ((0..).zip(fragment.entries().transactions()).collect(), Some(header.slot.0 as u32));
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
    answer(queue, &fragment, receipts(&fragment), slot.0);
}

fn sign(queue: &AnswerQueue, slot: Slot) {
    answer(queue, &fragment(slot, 0, 3), Backing::None, slot.0);
}

#[test]
fn a_signed_promise_leaves_only_once_its_record_is_synced() {
    let mut rig = Rig::new();
    for (slot, is_full, syncs_fail, given) in [(1, false, false, 1), (2, true, false, 0), (3, false, true, 0)] {
        rig.disk.set_full(is_full);
        rig.disk.set_failing_syncs(syncs_fail);
        sign(&rig.queue, Slot(slot));
        assert_eq!(rig.given(), []);
        _ = rig.store();
        assert_eq!(rig.given().len(), given, "in slot {slot}");
    }
    sign(&rig.queue, Slot(4));
    rig.queue.hold_in_memory(&rig.promises.book, Micros::MAX);
    sign(&rig.queue, Slot(5));
    assert_eq!(rig.given(), [], "a disk that hangs lets none out");
}

#[test]
fn a_saved_answer_takes_its_signed_one_along_and_voids_that_of_another_fragment() {
    let mut rig = Rig::new();
    [4, 5, 6].into_iter().for_each(|slot| sign(&rig.queue, Slot(slot)));
    promise(&rig.queue, Slot(5));
    let later = fragment(Slot(7), 0, 3);
    answer(&rig.queue, &later, receipts(&later), 4);
    assert_eq!(rig.given(), [(5, false), (5, true), (7, true)]);
    rig.store().unwrap();
    assert_eq!(rig.given(), [(6, false)]);
}

#[test]
fn a_saved_answer_neither_overtakes_nor_waits_for_a_signed_one_that_is_on_its_way() {
    let ((entered, has_entered), (resume, resumed)) = (mpsc::channel(), mpsc::channel::<()>());
    let resumed = Mutex::new(Some(resumed));
    let mut rig = Rig::with(FaultDisk::new(), move || {
        let first = resumed.lock().take();
        first.into_iter().for_each(|resumed| _ = (entered.send(()), resumed.recv()));
    });
    let queue = rig.queue.clone();
    sign(&queue, Slot(5));
    let protocol = std::thread::spawn(move || {
        has_entered.recv().unwrap();
        promise(&queue, Slot(5));
        drop(resume);
    });
    rig.store().unwrap();
    protocol.join().unwrap();
    assert_eq!(rig.given(), [(5, false), (5, true)]);
}

#[test]
fn a_leader_whose_signed_promises_pile_up_gets_no_more_passed_on_and_crowds_out_no_other() {
    let mut rig = Rig::new();
    let mut given = |slot, count| {
        (0..count).for_each(|sequence| answer(&rig.queue, &fragment(Slot(slot), sequence, 120_000), Backing::None, 0));
        rig.store().unwrap();
        rig.given().len()
    };
    let [flood, other] = [given(6, 300), given(7, 1)];
    assert!((250..300).contains(&flood) && other == 1, "{flood} and {other}");
    assert_eq!(rig.stored(6).len(), flood);
}

#[test]
fn a_dropped_fragment_is_on_disk_before_the_journal_goes_on_and_is_not_ordered_again() {
    for hangs in [false, true] {
        let (mut rig, fragment, (told, notices)) = (Rig::new(), fragment(Slot(7), 0, 3), mpsc::channel());
        let disk = rig.disk.clone();
        disk.set_volatile(true);
        rig.store().unwrap();
        rig.writer.on_notice(move |notice| {
            if notice == Notice::Synced(1) {
                told.send(disk.cut_power(1)).unwrap();
            }
        });
        rig.queue.push(Output::Dropped(vec![Dropped { backing: receipts(&fragment), fragment, receipt: None }]));
        rig.writer.append(Record::Votes(Votes::default()));
        rig.writer.sync(1);
        if hangs {
            rig.queue.hold_in_memory(&rig.promises.book, Micros::MAX);
        }
        assert!(notices.recv_timeout(Duration::from_millis(200)).is_err());
        rig.store().unwrap();
        notices.recv().unwrap().unwrap();
        assert_eq!(Vec::from_iter(rig.stored(7).iter().map(|given| given.role)), [Role::Held(None)]);
        assert!(Promises::open(Arc::new(OsDisk), rig.dir.path()).book.lock().transactions().is_empty());
    }
}

#[test]
fn a_signed_promise_outlives_a_power_cut_at_the_moment_at_which_it_leaves() {
    for seed in 0..8 {
        let disk = FaultDisk::new();
        disk.set_volatile(true);
        let mut rig = Rig::with(disk.clone(), move || disk.cut_power(seed).unwrap());
        sign(&rig.queue, Slot(7));
        rig.store().unwrap();
        assert_eq!((rig.given().len(), rig.stored(7).len()), (1, 1));
    }
}

#[test]
fn a_saved_promise_outlives_a_power_cut_from_the_next_batch_on() {
    for seed in 8..16 {
        let mut rig = Rig::new();
        rig.disk.set_volatile(true);
        promise(&rig.queue, Slot(7));
        rig.store().unwrap();
        rig.disk.cut_power(seed).unwrap();
        assert_eq!((rig.given().len(), rig.stored(7).len()), (1, 1));
    }
}

/// Forwards the entry of such a fragment, and gives both.
fn forward(queue: &AnswerQueue, slot: u64, sequence: u32) -> (Arc<Fragment>, Transaction) {
    let fragment = fragment(Slot(slot), sequence, 10_000 + 100 * slot as usize + sequence as usize);
    let sent = fragment.entries().transactions().next().unwrap();
    queue.push(Output::Forwarded { slot: Slot(slot), transactions: vec![sent.clone()] });
    (fragment, sent)
}

#[test]
fn a_crash_as_an_answer_leaves_keeps_its_transaction_and_a_later_one_its_record_with_no_sync() {
    let rig = Rig::new();
    rig.disk.set_failing_syncs(true);
    let [(fragment, first), (_, second)] = [0, 1].map(|sequence| forward(&rig.queue, 7, sequence));
    rig.write();
    answer(&rig.queue, &fragment, receipts(&fragment), 0);
    assert_eq!(rig.given(), [(7, true)]);
    let (path, both) = (rig.dir.path().join("promises/7"), vec![first.clone(), second.clone()]);
    let at_the_answer = std::fs::read(&path).unwrap();
    rig.write();
    assert!(std::fs::metadata(&path).unwrap().len() < 25_000, "each transaction is written once");
    for _restart in 0..2 {
        assert_eq!(rig.resent(), [vec![first.clone()], vec![second.clone()]]);
    }
    std::fs::write(&path, at_the_answer).unwrap();
    assert_eq!(rig.resent(), [Vec::new(), both]);
}

#[test]
fn transactions_stay_until_the_final_log_is_past_their_slot_and_an_earlier_process_s_until_they_expire() {
    let mut rig = Rig::new();
    let kept = |promises: &mut Promises, slot| {
        promises.book.lock().review(Position { slot: Slot(slot), sequence: 0 }, |_| true);
        promises.tidy().unwrap();
        promises.files.forwarded().len()
    };
    [7, 8].into_iter().for_each(|slot| _ = forward(&rig.queue, slot, 0));
    rig.write();
    assert_eq!([7, 8].map(|slot| kept(&mut rig.promises, slot)), [2, 1]);
    let mut restarted = Promises::open(Arc::new(OsDisk), rig.dir.path());
    assert_eq!([9, 40, 41].map(|slot| kept(&mut restarted, slot)), [1, 1, 0]);
    assert_eq!(std::fs::read_dir(rig.dir.path().join("promises")).unwrap().count(), 0);
}

#[test]
fn no_transaction_is_sent_again_without_those_before_it() {
    let mut rig = Rig::new();
    let mut all = Vec::new();
    for sequence in 0..3 {
        rig.disk.set_full(sequence == 1);
        all.push(forward(&rig.queue, 7, sequence).1);
        rig.write();
    }
    let path = rig.dir.path().join("promises/7");
    assert!(std::fs::metadata(&path).unwrap().len() < 20_000, "nothing follows a write that has failed");
    rig.store().unwrap();
    all.push(forward(&rig.queue, 7, 3).1);
    let (last, promised) = forward(&rig.queue, 7, 4);
    rig.write();
    forward(&rig.queue, 7, 5);
    answer(&rig.queue, &last, receipts(&last), 0);
    rig.write();
    let mut file = std::fs::read(&path).unwrap();
    file[35_000] ^= 1;
    std::fs::write(&path, file).unwrap();
    assert_eq!(rig.resent(), [vec![promised], all[..3].to_vec()]);
}

#[test]
fn a_queue_that_overflows_stores_no_later_transaction_for_that_slot() {
    let rig = Rig::new();
    let first = forward(&rig.queue, 7, 0).1;
    rig.queue.state.lock().forwarded.bytes = MAX_QUEUED_BYTES;
    forward(&rig.queue, 7, 1);
    rig.write();
    let [_, next] = [7, 8].map(|slot| forward(&rig.queue, slot, 2).1);
    rig.write();
    assert_eq!(rig.resent()[1], [first, next]);
}

#[test]
fn records_reach_the_kernel_while_a_sync_takes_long() {
    let Rig { queue, mut promises, disk, dir, answers: _answers, .. } = Rig::new();
    let (files, size) = (promises.files.clone(), || std::fs::metadata(dir.path().join("promises/7")).unwrap().len());
    promise(&queue, Slot(7));
    queue.write(&files);
    let (before, storing) = (size(), queue.clone());
    disk.set_sync_time(Duration::from_secs(2));
    let syncer = std::thread::spawn(move || storing.store(&mut promises).0.unwrap());
    std::thread::sleep(Duration::from_millis(100));
    forward(&queue, 7, 1);
    queue.write(&files);
    assert!(size() > before && !syncer.is_finished());
    disk.set_sync_time(Duration::ZERO);
    syncer.join().unwrap();
}

#[test]
fn saved_answers_leave_and_can_be_claimed_for_while_a_write_hangs() {
    let mut rig = Rig::new();
    rig.disk.set_hung(true);
    promise(&rig.queue, Slot(7));
    let (queue, files) = (rig.queue.clone(), rig.promises.files.clone());
    let writer = std::thread::spawn(move || queue.write(&files));
    while rig.promises.book.lock().transactions().is_empty() {
        std::thread::yield_now();
    }
    promise(&rig.queue, Slot(8));
    assert_eq!(rig.given(), [(7, true), (8, true)]);
    rig.queue.hold_in_memory(&rig.promises.book, Micros::MAX);
    assert!(rig.promises.book.lock().transactions().len() == 2 && !writer.is_finished());
    rig.disk.set_hung(false);
    writer.join().unwrap();
    rig.store().unwrap();
    assert_eq!([7, 8].map(|slot| rig.stored(slot).len()), [1, 1]);
}

#[test]
fn the_recent_file_of_an_earlier_release_opens_and_outlives_a_start_on_a_full_disk() {
    let (rig, fragment) = (Rig::new(), fragment(Slot(7), 0, 3));
    let entries = Vec::from_iter((0..).zip(fragment.entries().transactions()));
    let given = Given::new(*fragment.header(), receipts(&fragment), fragment.tree(), &entries).unwrap();
    let record = tidewater_rules::encode(&given);
    let file = tidewater_rules::encode(&(tidewater_store::checksum(7, &record), Slot(7), &record, [0u8; 64]));
    std::fs::write(rig.dir.path().join("promises/recent-1"), file).unwrap();
    rig.disk.set_full(true);
    assert_eq!(Promises::open(rig.disk.clone(), rig.dir.path()).book.lock().transactions().len(), 1);
    for _restart in 0..2 {
        assert_eq!(rig.stored(7), [Arc::new(given.clone())]);
        assert_eq!(std::fs::read_dir(rig.dir.path().join("promises")).unwrap().count(), 1);
    }
}

#[test]
fn a_record_whose_sync_has_failed_is_written_again() {
    let mut rig = Rig::new();
    rig.disk.set_volatile(true);
    rig.disk.set_failing_syncs(true);
    promise(&rig.queue, Slot(7));
    assert!(rig.store().is_err());
    rig.disk.set_failing_syncs(false);
    rig.store().unwrap();
    rig.disk.cut_power(1).unwrap();
    assert_eq!(rig.stored(7).len(), 1);
}

#[test]
fn a_gateway_can_claim_while_its_disk_hangs_or_is_full_and_stores_all_afterwards() {
    let mut rig = Rig::new();
    rig.disk.set_full(true);
    rig.queue.state.lock().writing_since = Some(0);
    [6, 7].into_iter().for_each(|slot| promise(&rig.queue, Slot(slot)));
    assert_eq!(rig.given().len(), 2);
    rig.queue.hold_in_memory(&rig.promises.book, Micros::MAX);
    assert_eq!(rig.promises.book.lock().transactions().len(), 2);

    promise(&rig.queue, Slot(8));
    assert!(rig.store().is_err());
    assert_eq!((rig.given().len(), rig.promises.book.lock().transactions().len()), (1, 3));
    rig.disk.set_full(false);
    rig.promises.tidy().unwrap();
    assert_eq!([6, 7, 8].map(|slot| rig.stored(slot).len()), [1; 3]);
}
