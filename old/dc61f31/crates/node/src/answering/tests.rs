use std::sync::{Arc, mpsc};

use tempfile::TempDir;
use tidewater_faultdisk::FaultDisk;
use tidewater_rules::{
    Backing, Certificate, ChainId, Fragment, Hash, Header, Record, SecretKey, Transaction, VoteKind, Votes,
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
        let queue = Arc::new(AnswerQueue::new(log, move |answer| {
            on_answer();
            sent.send(answer).unwrap();
        }));
        Rig { writer, queue, promises: Promises::open(disk.clone(), dir.path()), disk, answers, dir }
    }

    fn store(&mut self) -> io::Result<()> {
        self.queue.store(&mut self.promises, Duration::ZERO).0
    }

    /// The slot of each answer that has left since the last call, and whether it is saved.
    fn given(&self) -> Vec<(u64, bool)> {
        self.queue.departures.write(Duration::ZERO);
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
    rig.queue.hold_in_memory(&rig.promises.book, Instant::now() + 2 * DISK_PATIENCE);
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
            rig.queue.hold_in_memory(&rig.promises.book, Instant::now() + 2 * DISK_PATIENCE);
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

#[test]
fn a_saved_promise_leaves_with_no_sync_and_outlives_the_process_from_then_on() {
    let mut rig = Rig::new();
    // The recent files take turns several times, and the last batch is never written.
    for sequence in 0..30 {
        if sequence % 6 == 0 {
            rig.store().unwrap();
        }
        let fragment = fragment(Slot(7), sequence, 100_000 + sequence as usize);
        answer(&rig.queue, &fragment, receipts(&fragment), 0);
        assert_eq!(rig.given(), [(7, true)]);
    }
    rig.disk.set_full(true);
    assert_eq!(Promises::open(rig.disk.clone(), rig.dir.path()).book.lock().transactions().len(), 30);
    assert_eq!(rig.stored(7).len(), 30, "a start on a full disk has kept them");
    assert_eq!(std::fs::read_dir(rig.dir.path().join("promises")).unwrap().count(), 1);
    assert_eq!(rig.stored(7).len(), 30);
}

#[test]
fn a_saved_promise_does_not_leave_before_its_record_is_written() {
    let mut rig = Rig::new();
    rig.store().unwrap();
    promise(&rig.queue, Slot(7));
    assert!(rig.answers.try_recv().is_err() && !rig.queue.is_empty());
    assert_eq!((rig.given().len(), rig.stored(7).len()), (1, 1));
}

/// As when a full disk cannot copy a shared block. A store to a memory map would end the process.
#[test]
fn a_gateway_outlives_the_loss_of_the_blocks_of_its_recent_file() {
    let mut rig = Rig::new();
    rig.store().unwrap();
    for file in std::fs::read_dir(rig.dir.path().join("promises")).unwrap() {
        std::fs::write(file.unwrap().path(), b"").unwrap();
    }
    rig.disk.set_full(true);
    promise(&rig.queue, Slot(7));
    assert_eq!(rig.given(), [(7, true)]);
}

#[test]
fn saved_answers_leave_in_order_while_a_write_hangs() {
    let mut rig = Rig::new();
    rig.store().unwrap();
    let (hang, hung) = mpsc::channel::<()>();
    rig.queue.departures.queue_write(0, move || _ = hung.recv());
    promise(&rig.queue, Slot(7));
    let queue = rig.queue.clone();
    let writer = std::thread::spawn(move || queue.departures.write(Duration::ZERO));
    while !rig.queue.is_empty() {
        rig.queue.departures.watch_write(Instant::now() + WRITE_PATIENCE);
        std::thread::sleep(Duration::from_millis(1));
    }
    promise(&rig.queue, Slot(8));
    assert!(rig.queue.is_empty() && !writer.is_finished());
    drop(hang);
    writer.join().unwrap();
    assert_eq!(rig.given(), [(7, true), (8, true)]);
    assert_eq!([7, 8].map(|slot| rig.stored(slot).len()), [1, 1]);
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
    assert!(rig.store().is_err());
    [6, 7].into_iter().for_each(|slot| promise(&rig.queue, Slot(slot)));
    assert_eq!(rig.given().len(), 2);
    rig.queue.hold_in_memory(&rig.promises.book, Instant::now() + 2 * DISK_PATIENCE);
    assert_eq!(rig.promises.book.lock().transactions().len(), 2);

    promise(&rig.queue, Slot(8));
    assert!(rig.store().is_err());
    assert_eq!((rig.given().len(), rig.promises.book.lock().transactions().len()), (1, 3));
    rig.disk.set_full(false);
    rig.promises.tidy().unwrap();
    assert_eq!([6, 7, 8].map(|slot| rig.stored(slot).len()), [1; 3]);
}
