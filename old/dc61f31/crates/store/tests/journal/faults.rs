//! Disks that hang, are slow, are full or cannot be read in places.

use std::{
    fs, io,
    os::unix::fs::symlink,
    sync::{Arc, mpsc},
    time::Duration,
};

use tidewater_faultdisk::{FaultDisk, data_files};
use tidewater_rules::{Record, Slot, VALIDITY_SLOTS};
use tidewater_store::{Disk, Mode, Notice, Options, OsDisk, Store};

use crate::{
    close, files, filled,
    folder::{contents, copy_files},
    initialised,
    model::{Step, fragment},
    rig::{Rig, owner, small},
    surviving,
};

/// Lets the disk go when a test fails, since closing the store waits for it.
struct Hung<'a>(&'a FaultDisk);

impl Hung<'_> {
    fn new(disk: &FaultDisk) -> Hung<'_> {
        disk.set_hung(true);
        Hung(disk)
    }
}

impl Drop for Hung<'_> {
    fn drop(&mut self) {
        self.0.set_hung(false);
    }
}

#[test]
fn a_hung_disk_is_reported_by_name_and_is_fatal_past_the_limit() {
    let options = Options { max_unsynced_bytes: 100_000, patience: Duration::from_millis(40), ..small() };
    let (dir, rig, model, mut rng) = filled(&small(), 0);
    drop(rig);
    let (rig, _) = Rig::open_as_given(dir.path(), &options, FaultDisk::new());
    let names_it = |cause: &str| cause.contains(dir.path().to_str().unwrap());

    let hung = Hung::new(&rig.disk);
    rig.writer.sync(1);
    assert!(matches!(rig.notice(), Notice::Stalled(cause) if names_it(&cause)));
    drop(hung);
    let mut awaited = vec![Notice::Resumed, Notice::Synced(1)];
    while !awaited.is_empty() {
        let notice = rig.notice();
        awaited.retain(|other| *other != notice);
    }

    let _hung = Hung::new(&rig.disk);
    let mut append = || rig.writer.append(Record::Fragment(fragment(&mut rng, &model.origin, Slot(1), 100)));
    append();
    rig.writer.sync(2);
    rig.await_notice(|notice| matches!(notice, Notice::Stalled(_)));
    (0..10).for_each(|_| append());
    rig.await_notice(|notice| matches!(notice, Notice::Fatal(cause) if names_it(cause)));
}

#[test]
fn a_listener_hears_what_happened_before_it_was_set() {
    let (dir, rig, model, mut rng) = filled(&small(), 0);
    drop(rig);
    let disk = FaultDisk::new();
    let options = Options { max_unsynced_bytes: 100_000, ..small() };
    let (writer, ..) = Store::open(dir.path(), &owner(), options, disk.clone()).unwrap();
    disk.set_full(true);
    (0..10).for_each(|_| writer.append(Record::Fragment(fragment(&mut rng, &model.origin, Slot(1), 100))));
    let (sender, notices) = mpsc::channel();
    writer.on_notice(move |notice| drop(sender.send(notice)));
    while !matches!(notices.recv_timeout(Duration::from_secs(60)).unwrap(), Notice::Fatal(_)) {}
}

#[test]
fn a_disks_errors_name_the_file() {
    let dir = initialised();
    let (full, missing) = (dir.path().join("full"), dir.path().join("missing"));
    symlink("/dev/full", &full).unwrap();
    fs::create_dir(dir.path().join("folder")).unwrap();
    let failures = [
        (OsDisk.open(&full, Mode::Write).unwrap().write_at(0, &[1]).unwrap_err(), "/full", io::ErrorKind::StorageFull),
        (OsDisk.remove(&missing).unwrap_err(), "/missing", io::ErrorKind::NotFound),
        (
            OsDisk.open(&dir.path().join("folder"), Mode::Read).unwrap().read_at(0, &mut [0]).unwrap_err(),
            "/folder",
            io::ErrorKind::IsADirectory,
        ),
    ];
    for (error, name, kind) in failures {
        assert!(error.to_string().contains(name) && error.kind() == kind, "{error}");
    }
}

#[test]
fn damage_to_any_page_of_a_recent_index_is_mended_at_a_gateways_start() {
    let (dir, rig, model, _) = filled(&small(), 150);
    close(&dir, rig, &small());
    assert!(model.checkpoint.header.slot.0 <= VALIDITY_SLOTS && files(&dir, "idx").len() > 1);
    for index in files(&dir, "idx") {
        for at in (100..fs::metadata(&index).unwrap().len() as usize).step_by(4096) {
            let mut bytes = fs::read(&index).unwrap();
            bytes[at] ^= 1;
            fs::write(&index, bytes).unwrap();
            let (rig, recovered) = Rig::open(dir.path(), &small());
            assert!(model.matches(&recovered) && model.votes == recovered.votes);
            let ids = model.log[..model.saved()].iter().flat_map(|fragment| fragment.entries().ids());
            ids.zip(0..).for_each(|(id, place)| assert_eq!(rig.log.find(id), Ok(Some(place)), "{index:?} at {at}"));
            close(&dir, rig, &small());
        }
    }
}

#[test]
fn an_unreadable_sector_costs_what_a_garbled_one_does() {
    let (original, rig, whole, mut rng) = filled(&small(), 400);
    close(&original, rig, &small());
    tidewater_store::Store::mark_move(
        original.path(),
        &crate::owner(),
        &small(),
        std::sync::Arc::new(tidewater_store::OsDisk),
    )
    .unwrap();
    let mut cuts = 0;
    for (number, file) in data_files(original.path()).unwrap().into_iter().enumerate() {
        let size = fs::metadata(&file).unwrap().len();
        for at in [0, size / 2 / 4096 * 4096] {
            let (dir, disk) = (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), FaultDisk::new());
            copy_files(original.path(), dir.path());
            disk.set_unreadable(&dir.path().join(file.file_name().unwrap()), at..at + 512);
            let (rig, recovered) = Rig::open_on(dir.path(), &Options { check_replay: number % 3 > 0, ..small() }, disk);
            let model = surviving(&whole.steps, &rig, &recovered);
            if recovered.votes.is_some() {
                assert!(whole.matches(&recovered) && whole.votes == recovered.votes, "a loss is hidden");
            } else {
                assert!(file.extension().is_none_or(|extension| extension != "idx"), "an index has cost the votes");
                cuts += 1;
            }
            rig.check_reads(&model, &mut rng, true);
            assert!(rig.sync(&model));
        }
    }
    assert!(cuts > 0);
}

#[test]
fn a_journal_that_cannot_be_read_at_all_is_left_as_it_is() {
    let (dir, rig, ..) = filled(&small(), 200);
    drop(rig);
    let (before, disk) = (contents(dir.path()), FaultDisk::new());
    before.iter().for_each(|(file, _)| disk.set_unreadable(file, 0..u64::MAX));
    assert!(Store::open(dir.path(), &owner(), small(), disk).is_err());
    assert!(contents(dir.path()) == before);
}

#[test]
fn records_that_outrun_a_working_disk_wait_for_it() {
    let options = Options { max_unsynced_bytes: 100_000, segment_bytes: 1 << 20, ..small() };
    let (dir, rig, mut model, mut rng) = filled(&options, 0);
    rig.disk.set_slow(true);
    let mut last = fragment(&mut rng, &model.origin, Slot(1), 100);
    for _ in 0..20 {
        rig.writer.append(Record::Fragment(last.clone()));
        model.apply(Step::Record(Record::Fragment(last.clone())));
        last = fragment(&mut rng, last.header(), Slot(1), 100);
    }
    // Four times the limit has gone in. The disk is volatile, so a fragment in the file has been synced.
    let Step::Record(Record::Fragment(early)) = &model.steps[10] else { unreachable!() };
    let (bytes, entry) = (fs::read(files(&dir, "log").last().unwrap()).unwrap(), &early.entries().bytes()[..57]);
    assert!(bytes.windows(entry.len()).any(|window| window == entry));
    assert!(rig.sync(&model));
    drop(rig);
    assert!(model.matches(&Rig::open(dir.path(), &options).1));
}

/// In a node, the thread that brings a notice takes the protocol's next turn.
#[test]
fn a_listener_can_append_past_the_limit() {
    for full in [false, true] {
        let (dir, rig, model, mut rng) = filled(&small(), 0);
        drop(rig);
        let (disk, patience) = (FaultDisk::new(), Duration::from_secs(3600));
        let options = Options { max_unsynced_bytes: 100_000, patience, ..small() };
        let writer = Arc::new(Store::open(dir.path(), &owner(), options, disk.clone()).unwrap().0);
        let turn = Vec::from_iter((0..10).map(|_| Record::Fragment(fragment(&mut rng, &model.origin, Slot(1), 100))));
        let (own, (sender, notices)) = (Arc::downgrade(&writer), mpsc::channel());
        disk.set_full(full);
        writer.on_notice(move |notice| {
            if matches!(notice, Notice::Synced(1) | Notice::Stalled(_)) {
                let writer = own.upgrade().unwrap();
                turn.iter().for_each(|record| writer.append(record.clone()));
                writer.sync(2);
            }
            _ = sender.send(notice);
        });
        writer.sync(1);
        let next = || notices.recv_timeout(Duration::from_secs(60)).expect("the store waits for itself");
        let (_, last) = (next(), next());
        assert!(if full { matches!(last, Notice::Fatal(_)) } else { last == Notice::Synced(2) }, "{last:?}");
    }
}
