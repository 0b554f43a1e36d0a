//! What the store frees, above all when it can write nothing.

use std::{fs, path::Path, time::Duration};

use rand::rngs::StdRng;
use tidewater_faultdisk::{FaultDisk, tear};
use tidewater_rules::{Record, VoteKind};
use tidewater_store::{BLOCK_BYTES, Disk, Notice, Options, OsDisk};

use crate::{
    close, files, filled,
    model::{Model, Step, certificate, fragment},
    rig::{Rig, small},
    surviving,
};

fn eventually(what: &str, is_so: impl Fn() -> bool) {
    for _ in (0..6_000).take_while(|_| !is_so()) {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(is_so(), "never so: {what}");
}

/// It reads only names, since files go meanwhile.
fn segments(dir: &Path) -> usize {
    OsDisk.list(dir).unwrap().iter().filter(|name| name.ends_with(".log")).count()
}

fn open_full(dir: &Path, options: &Options) -> Rig {
    let disk = FaultDisk::new();
    disk.set_full(true);
    let (rig, _) = Rig::open_on(dir, options, disk);
    rig.writer.sync(0);
    assert!(matches!(rig.notice(), Notice::Stalled(_)));
    rig
}

fn grow_unsettled(rig: &Rig, model: &mut Model, rng: &mut StdRng, steps: usize) {
    for _ in 0..steps {
        match model.random_step(rng) {
            Step::Settle(_) => {}
            step => rig.apply(model, step),
        }
    }
}

#[test]
fn a_full_disk_is_pruned_though_the_skip_cannot_be_written() {
    let (dir, rig, mut model, mut rng) = filled(&small(), 1000);
    grow_unsettled(&rig, &mut model, &mut rng, 1500);
    close(&dir, rig, &small());
    let (before, rig) = (segments(dir.path()), open_full(dir.path(), &small()));
    for slots in [1000, 2000] {
        let far = fragment(&mut rng, &model.header(model.log.len()), model.checkpoint.header.slot + slots, 2);
        rig.writer.start_from(certificate(VoteKind::Checkpoint, &far)).unwrap();
    }
    eventually("most segments are gone", || segments(dir.path()) < before / 2);
    drop(rig);

    // The skip was never written, so a restart needs the old log's end.
    assert!(!dir.path().join("spare").exists());
    let (rig, recovered) = Rig::open(dir.path(), &small());
    assert!(model.matches(&recovered) && model.votes == recovered.votes);
    rig.check_replay(&model);
    rig.check_reads(&model, &mut rng, false);
}

#[test]
fn a_disk_full_of_backlog_is_pruned_once_that_settles() {
    let options = Options { retain_bytes: 0, ..small() };
    let (dir, rig, mut model, mut rng) = filled(&options, 0);
    grow_unsettled(&rig, &mut model, &mut rng, 2500);
    close(&dir, rig, &options);
    let (before, rig) = (segments(dir.path()), open_full(dir.path(), &options));
    let block = model.block();
    rig.log.settle(block.clone()).unwrap();
    eventually("most segments are gone", || segments(dir.path()) < before / 2);
    drop(rig);

    // The block was never written, and is heard of again.
    let (rig, recovered) = Rig::open(dir.path(), &options);
    assert!(model.matches(&recovered) && model.votes == recovered.votes);
    rig.check_replay(&model);
    rig.apply(&mut model, Step::Settle(block));
    rig.check_reads(&model, &mut rng, false);
}

#[test]
fn a_start_needs_no_room_whatever_it_has_to_mend() {
    type Harm = fn(&Path, &Path);
    let harms: [(Harm, bool); 4] = [
        (|_, last| tear(last, 0).unwrap(), true),
        (|mark, _| fs::remove_file(mark).unwrap(), true),
        (|mark, _| fs::write(mark, [1; 12]).unwrap(), true),
        // An old mark, as after a power cut.
        (|mark, _| crate::set_mark_back(mark.parent().unwrap(), &fs::read(mark.with_extension("old")).unwrap()), false),
    ];
    for (switch, (harm, loses_votes)) in
        [FaultDisk::set_full, FaultDisk::set_over_quota].into_iter().flat_map(|switch| harms.map(|harm| (switch, harm)))
    {
        let (dir, rig, mut whole, mut rng) = filled(&Options::default(), 50);
        let mark = dir.path().join("synced");
        fs::copy(&mark, mark.with_extension("old")).unwrap();
        rig.disk.set_volatile(false);
        rig.grow(&mut whole, &mut rng, 50);
        drop(rig);
        harm(&mark, files(&dir, "log").last().unwrap());
        // The second start finds what the first could not write down.
        for last in [false, true] {
            let disk = FaultDisk::new();
            switch(&disk, true);
            let (rig, recovered) = Rig::open_on(dir.path(), &small(), disk);
            assert_eq!(recovered.votes.is_none(), loses_votes);
            surviving(&whole.steps, &rig, &recovered);
            if last {
                switch(&rig.disk, false);
                rig.writer.append(Record::Votes(Default::default()));
                rig.writer.sync(1);
                rig.await_notice(|notice| *notice == Notice::Synced(1));
            }
        }
        assert_eq!(Rig::open(dir.path(), &small()).1.votes, Some(Default::default()));
    }
}

#[test]
fn a_reused_file_shrinks_to_its_segment() {
    let (dir, rig, mut model, mut rng) = filled(&small(), 0);
    fs::write(dir.path().join("spare"), vec![1; 1 << 20]).unwrap();
    rig.grow(&mut model, &mut rng, 300);
    close(&dir, rig, &small());
    assert!(!dir.path().join("spare").exists());
    for index in files(&dir, "idx") {
        let size = fs::metadata(index.with_extension("log")).unwrap().len() as usize;
        assert!(size < small().segment_bytes as usize + 3 * BLOCK_BYTES, "{index:?}: {size}");
    }
    let (rig, recovered) = Rig::open(dir.path(), &small());
    assert!(model.matches(&recovered) && model.votes == recovered.votes);
    rig.check_reads(&model, &mut rng, false);
}

#[test]
fn a_replacement_that_fails_keeps_the_old_file_and_takes_no_room() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
    let path = dir.path().join("file");
    disk.replace(&path, b"old").unwrap();
    disk.set_failing_syncs(true);
    disk.replace(&path, b"new").unwrap_err();
    assert_eq!((OsDisk.list(dir.path()).unwrap(), fs::read(&path).unwrap()), (vec!["file".into()], b"old".into()));
}
