//! The store against a model, under crashes, corruption and failing disks.

mod backlog;
mod copies;
mod faults;
mod folder;
mod last_sync;
mod model;
mod repair;
mod rig;
mod room;

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use tidewater_faultdisk::{corrupt, data_files, flip_bit, tear};
use tidewater_rules::{Hash, Level, Record, Recovered, Slot, VoteKind, Votes};
use tidewater_store::{Error, Notice, Options, OsDisk, ReadError, Store};

use model::{Model, Step, certificate, fragment};
use rig::{Rig, owner, small};

/// `STORE_SEEDS` asks for a longer run.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("STORE_SEEDS").map_or(24, |count| count.parse().unwrap())
}

fn initialised() -> TempDir {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    Store::init(dir.path(), &owner(), Arc::new(OsDisk)).unwrap();
    dir
}

/// A store with `steps` random steps, all synced.
fn filled(options: &Options, steps: usize) -> (TempDir, Rig, Model, StdRng) {
    let (dir, mut model, mut rng) = (initialised(), Model::new(), StdRng::seed_from_u64(1));
    let (rig, _) = Rig::open(dir.path(), options);
    rig.grow(&mut model, &mut rng, steps);
    assert!(rig.sync(&model));
    (dir, rig, model, rng)
}

fn files(dir: &TempDir, extension: &str) -> Vec<PathBuf> {
    let files = data_files(dir.path()).unwrap();
    files.into_iter().filter(|path| path.extension().is_some_and(|other| other == extension)).collect()
}

/// Gives a file its earlier bytes as a power cut does, in place.
fn set_back(path: &Path, bytes: &[u8]) {
    fs::OpenOptions::new().write(true).open(path).unwrap().write_all(bytes).unwrap();
}

/// Gives `synced` its earlier address as a power cut does. The rest names the file, which the store may have replaced since.
fn set_mark_back(dir: &Path, earlier: &[u8]) {
    set_back(&dir.join("synced"), &earlier[..12]);
}

/// Closes the store with every finished segment indexed.
fn close(dir: &TempDir, rig: Rig, options: &Options) {
    drop(rig);
    let (rig, _) = Rig::open(dir.path(), options);
    rig.writer.sync(0);
    assert_eq!(rig.notice(), Notice::Synced(0));
}

/// The longest prefix of the steps that leads to what was recovered.
fn surviving(steps: &[Step], rig: &Rig, recovered: &Recovered) -> Model {
    let (mut model, mut longest) = (Model::new(), None);
    for count in 0..=steps.len() {
        let same_votes = recovered.votes.is_none() || recovered.votes == model.votes;
        let same_tip = rig.log.settled_position() == model.header(model.settled).position();
        if same_votes && same_tip && model.matches(recovered) && model.lengths() == rig.lengths() {
            longest = Some(count);
        }
        steps.get(count).into_iter().for_each(|step| model.apply(step.clone()));
    }
    Model::after(&steps[..longest.expect("the recovered state never existed")])
}

#[derive(Clone, Copy, PartialEq)]
enum Harm {
    PowerLoss,
    /// A power loss that leaves noise in blocks of the segments that were being written.
    GarbledBlocks,
    Corruption,
}

fn survive_crashes(seed: u64, harm: Harm) {
    println!("seed {seed}");
    let (dir, mut rng, mut model) = (initialised(), StdRng::seed_from_u64(seed), Model::new());
    let options = Options { retain_bytes: if seed.is_multiple_of(2) { 40_000 } else { u64::MAX }, ..small() };
    let (mut synced, mut damaged) = (0, false);
    for _ in 0..7 {
        let (rig, recovered) = Rig::open(dir.path(), &options);
        model = surviving(&model.steps, &rig, &recovered);
        if recovered.votes.is_some() || !damaged {
            assert!(model.steps.len() >= synced && recovered.votes == model.votes, "a synced record is gone");
        } else {
            model.apply(Step::LoseVotes);
            synced = 0;
        }
        rig.check_replay(&model);
        rig.check_reads(&model, &mut rng, damaged);

        rig.disk.cut_power_after(rng.random_range(0..120));
        for _ in 0..8 {
            let steps = rng.random_range(1..100);
            rig.grow(&mut model, &mut rng, steps);
            if rng.random_bool(0.02) {
                let far = fragment(&mut rng, &model.header(model.log.len()), model.checkpoint.header.slot + 1000, 2);
                rig.apply(&mut model, Step::StartFrom(certificate(VoteKind::Checkpoint, &far)));
            }
            if rng.random_bool(0.6) {
                if !rig.sync(&model) {
                    break;
                }
                synced = model.steps.len();
            }
        }
        rig.check_reads(&model, &mut rng, damaged);
        if harm == Harm::Corruption && rng.random_bool(0.5) {
            // A killed process, whose page cache outlives it.
            rig.disk.cut_power_after(0);
            rig.disk.set_volatile(false);
            drop(rig);
            let all = data_files(dir.path()).unwrap();
            let (file, seed) = (&all[rng.random_range(0..all.len())], rng.random());
            match rng.random_range(0..8) {
                0 => corrupt(dir.path(), seed).unwrap(),
                1 => fs::remove_file(file).unwrap(),
                2 | 3 => tear(file, seed).unwrap(),
                _ => flip_bit(file, seed).unwrap(),
            }
            damaged = true;
        } else {
            // The mark waits in the page cache, so it is as a rule not being written, and is out of date.
            let (mark, disk) = (dir.path().join("synced"), rig.disk.clone());
            disk.cut_power_after(0);
            drop(rig);
            let stale_mark = fs::read(&mark).unwrap();
            disk.set_garbling(harm == Harm::GarbledBlocks);
            disk.cut_power(rng.random()).unwrap();
            if harm == Harm::GarbledBlocks {
                set_back(&mark, &stale_mark);
            }
        }
    }
}

#[test]
fn power_loss_keeps_all_that_was_synced() {
    seeds().for_each(|seed| survive_crashes(seed, Harm::PowerLoss));
}

#[test]
fn a_power_loss_that_garbles_blocks_keeps_all_that_was_synced() {
    seeds().for_each(|seed| survive_crashes(seed, Harm::GarbledBlocks));
}

#[test]
fn a_garbled_mark_is_noticed_and_costs_no_record() {
    let mut garbled = 0;
    for seed in seeds() {
        let (dir, rig, mut model, mut rng) = filled(&small(), 20);
        rig.grow(&mut model, &mut rng, 20);
        assert!(rig.sync(&model));
        rig.disk.set_garbling(true);
        rig.disk.cut_power(seed).unwrap();
        drop(rig);
        let (_rig, recovered) = Rig::open(dir.path(), &small());
        assert!(model.matches(&recovered) && (recovered.votes.is_none() || recovered.votes == model.votes));
        garbled += u32::from(recovered.votes.is_none());
    }
    assert!(garbled > 0);
}

#[test]
fn corruption_never_gives_a_wrong_answer_or_hides_a_loss() {
    seeds().for_each(|seed| survive_crashes(seed, Harm::Corruption));
}

#[test]
fn only_an_explicit_init_gives_votes() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for _ in 0..2 {
        assert_eq!(Rig::open(dir.path(), &small()).1.votes, None);
    }
    assert!(matches!(Store::init(dir.path(), &owner(), Arc::new(OsDisk)), Err(Error::Exists(_))));
    assert_eq!(Rig::open(initialised().path(), &small()).1.votes, Some(Votes::default()));
}

#[test]
fn a_failing_disk_reports_no_sync_and_loses_nothing() {
    let (dir, rig, mut model, mut rng) = filled(&small(), 100);
    for switch in [tidewater_faultdisk::FaultDisk::set_full, tidewater_faultdisk::FaultDisk::set_failing_syncs] {
        switch(&rig.disk, true);
        rig.grow(&mut model, &mut rng, 300);
        rig.writer.sync(model.steps.len() as u64);
        assert!(matches!(rig.notice(), Notice::Stalled(_)));
        rig.check_reads(&model, &mut rng, false);
        switch(&rig.disk, false);
        assert_eq!([rig.notice(), rig.notice()], [Notice::Resumed, Notice::Synced(model.steps.len() as u64)]);
    }
    rig.disk.cut_power(0).unwrap();
    drop(rig);
    let (rig, recovered) = Rig::open(dir.path(), &small());
    assert!(model.matches(&recovered) && model.votes == recovered.votes);
    rig.check_reads(&model, &mut rng, false);
}

#[test]
fn too_much_unsynced_is_fatal() {
    let (_dir, rig, model, mut rng) = filled(&Options { max_unsynced_bytes: 100_000, ..small() }, 0);
    rig.disk.set_full(true);
    (0..10).for_each(|_| rig.writer.append(Record::Fragment(fragment(&mut rng, &model.origin, Slot(1), 100))));
    let notice = std::iter::repeat_with(|| rig.notice()).find(|notice| !matches!(notice, Notice::Stalled(_)));
    assert!(matches!(notice, Some(Notice::Fatal(_))));
}

#[test]
fn a_loss_is_remembered_until_new_votes_are_written() {
    let (dir, rig, _, _) = filled(&small(), 50);
    // A stale mark would be a second fault, and could hide a tear that takes only padding and the confirming block.
    rig.disk.set_volatile(false);
    drop(rig);
    tear(files(&dir, "log").last().unwrap(), 0).unwrap();
    assert_eq!(Rig::open(dir.path(), &small()).1.votes, None);
    let (rig, recovered) = Rig::open(dir.path(), &small());
    assert_eq!(recovered.votes, None);
    rig.writer.append(Record::Votes(Votes::default()));
    drop(rig);
    assert!(Rig::open(dir.path(), &small()).1.votes.is_some());
}

#[test]
fn later_frames_expose_a_loss_when_the_mark_is_stale() {
    let (dir, rig, mut model, mut rng) = filled(&Options::default(), 0);
    let mark = fs::read(dir.path().join("synced")).unwrap();
    for _ in 0..2 {
        rig.grow(&mut model, &mut rng, 40);
        assert!(rig.sync(&model));
    }
    drop(rig);
    set_mark_back(dir.path(), &mark);
    let last = files(&dir, "log").pop().unwrap();
    let mut bytes = fs::read(&last).unwrap();
    bytes[2000] ^= 1;
    fs::write(last, bytes).unwrap();
    assert_eq!(Rig::open(dir.path(), &small()).1.votes, None);
}

/// The votes that a start finds after a power cut has set the mark back, and `harm` has hit the last sync's only record.
fn votes_after_damage_to_the_last_sync(harm: impl Fn(&mut [u8])) -> Option<Votes> {
    let (dir, rig, _, _) = filled(&Options::default(), 0);
    let (mark, last) = (fs::read(dir.path().join("synced")).unwrap(), files(&dir, "log").pop().unwrap());
    rig.writer.append(Record::Votes(Votes { sealed: Slot(5), ..Votes::default() }));
    drop(rig);
    set_mark_back(dir.path(), &mark);
    let mut bytes = fs::read(&last).unwrap();
    harm(&mut bytes[tidewater_store::BLOCK_BYTES..]);
    fs::write(last, bytes).unwrap();
    Rig::open(dir.path(), &small()).1.votes
}

/// The bits are in the frame's checksum, its length, its offset and its record.
#[test]
fn a_flipped_bit_in_the_last_sync_is_not_taken_for_a_torn_write() {
    for bit in [3, 33, 38, 76, 140, 400] {
        assert_eq!(votes_after_damage_to_the_last_sync(|frame| frame[bit / 8] ^= 1 << (bit % 8)), None, "bit {bit}");
    }
}

/// Up to 0.2.0 no block followed a sync to confirm it, and `synced` had twelve bytes.
#[test]
fn a_flipped_bit_in_an_earlier_releases_last_sync_is_not_taken_for_a_torn_write() {
    for (flipped, keeps_votes) in [(1, false), (0xff, true)] {
        let (dir, rig, _, _) = filled(&Options::default(), 0);
        let (mark, last) = (fs::read(dir.path().join("synced")).unwrap(), files(&dir, "log").pop().unwrap());
        rig.writer.append(Record::Votes(Votes { sealed: Slot(5), ..Votes::default() }));
        drop(rig);
        fs::write(dir.path().join("synced"), &mark[..12]).unwrap();
        let mut bytes = fs::read(&last).unwrap();
        bytes.truncate(2 * tidewater_store::BLOCK_BYTES);
        bytes[tidewater_store::BLOCK_BYTES + 20] ^= flipped;
        fs::write(last, bytes).unwrap();
        assert_eq!(Rig::open(dir.path(), &small()).1.votes.is_some(), keeps_votes, "{flipped}");
    }
}

#[test]
fn a_lost_sector_of_the_last_sync_is_not_taken_for_a_torn_write() {
    assert_eq!(votes_after_damage_to_the_last_sync(|frame| frame[..512].fill(0)), None, "a vote is forgotten");
}

/// The power goes as soon as a sync is reported. `synced` is set back, and each block in turn is lost.
#[test]
fn no_lost_block_hides_a_sync_that_was_reported() {
    for block in 0..6 {
        let (dir, rig, model, mut rng) = filled(&Options::default(), 0);
        let (mark, last) = (fs::read(dir.path().join("synced")).unwrap(), files(&dir, "log").pop().unwrap());
        let votes = Votes { sealed: Slot(5), ..Votes::default() };
        rig.writer.append(Record::Fragment(fragment(&mut rng, &model.origin, Slot(1), 40)));
        rig.writer.append(Record::Votes(votes.clone()));
        rig.writer.sync(1);
        assert_eq!(rig.notice(), Notice::Synced(1));
        rig.disk.cut_power_after(0);
        drop(rig);
        set_mark_back(dir.path(), &mark);
        let mut bytes = fs::read(&last).unwrap();
        bytes.chunks_mut(tidewater_store::BLOCK_BYTES).nth(block).into_iter().for_each(|lost| lost.fill(0));
        fs::write(last, bytes).unwrap();
        let found = Rig::open(dir.path(), &small()).1.votes;
        assert!(found.is_none_or(|found| found == votes), "a vote is forgotten with block {block}");
    }
}

#[test]
fn lost_indexes_are_made_again() {
    let (dir, rig, model, mut rng) = filled(&small(), 600);
    close(&dir, rig, &small());
    assert!(files(&dir, "idx").len() > 3);
    files(&dir, "idx").iter().for_each(|index| fs::remove_file(index).unwrap());
    let (rig, recovered) = Rig::open(dir.path(), &small());
    assert!(model.matches(&recovered) && model.votes == recovered.votes);
    rig.check_reads(&model, &mut rng, false);
}

#[test]
fn retention_drops_only_old_settled_data() {
    let options = Options { retain_bytes: 0, ..small() };
    let (dir, rig, mut model, mut rng) = filled(&options, 1000);
    let settled = model.lengths()[2];
    while model.steps.len() < 2500 {
        match model.random_step(&mut rng) {
            Step::Settle(_) => {}
            step => rig.apply(&mut model, step),
        }
    }
    close(&dir, rig, &options);
    let (rig, _) = Rig::open(dir.path(), &options);
    assert!((1..=settled).contains(&rig.log.first_index()));
    assert_eq!(rig.log.promise(0, Level::Saved), Err(ReadError::NotHeld));
    assert!(rig.log.promise(settled, Level::Final).is_ok());

    let block = model.block();
    rig.apply(&mut model, Step::Settle(block));
    close(&dir, rig, &options);
    let (rig, _) = Rig::open(dir.path(), &options);
    assert!(rig.log.first_index() > settled && files(&dir, "log").len() < 12);
    rig.check_replay(&model);
}

#[test]
fn a_block_waits_for_its_checkpoint_and_a_foreign_one_is_refused() {
    let (_dir, rig, mut model, mut rng) = filled(&small(), 0);
    let first = fragment(&mut rng, &model.origin, Slot(1), 3000);
    let records = [Record::Fragment(first.clone()), Record::Certificate(certificate(VoteKind::Checkpoint, &first))];
    records.iter().for_each(|record| model.apply(Step::Record(record.clone())));
    rig.log.settle(model.block()).unwrap();
    assert_eq!(rig.log.block_for(0), Err(ReadError::NotYet));
    records.into_iter().for_each(|record| rig.writer.append(record));
    for _ in (0..60_000).take_while(|_| rig.log.lengths().settled == 0) {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    assert_eq!(*rig.log.block_for(2999).unwrap(), model.block());

    let second = fragment(&mut rng, first.header(), Slot(1), 1);
    rig.writer.append(Record::Fragment(second.clone()));
    rig.writer.append(Record::Certificate(certificate(VoteKind::Checkpoint, &second)));
    let mut foreign = model.block();
    foreign.value.tip.position = second.id().position;
    assert!(matches!(rig.log.settle(foreign), Err(Error::Diverged(_))));
}

#[test]
fn a_log_that_passes_a_waiting_block_on_another_branch_is_reported() {
    let (_dir, rig, mut model, mut rng) = filled(&small(), 0);
    let [settled, own] = [1, 2].map(|slot| fragment(&mut rng, &model.origin, Slot(slot), 1));
    let records = |last: &Arc<_>| {
        [Record::Fragment(Arc::clone(last)), Record::Certificate(certificate(VoteKind::Checkpoint, last))]
    };
    records(&settled).into_iter().for_each(|record| model.apply(Step::Record(record)));
    rig.log.settle(model.block()).unwrap();
    records(&own).into_iter().for_each(|record| rig.writer.append(record));
    assert_eq!(rig.notice(), Notice::Diverged(settled.id().position));
}

#[test]
fn every_id_and_row_is_found_in_an_index_of_many_pages() {
    let (dir, rig, mut model, mut rng) = filled(&Options::default(), 0);
    let mut last = fragment(&mut rng, &model.origin, Slot(1), 0);
    for _ in 0..300 {
        rig.apply(&mut model, Step::Record(Record::Fragment(last.clone())));
        rig.apply(&mut model, Step::Record(Record::Certificate(certificate(VoteKind::Checkpoint, &last))));
        last = fragment(&mut rng, last.header(), Slot(1), 15);
    }
    close(&dir, rig, &small());
    let (rig, _) = Rig::open(dir.path(), &small());
    for (id, index) in model.log.iter().flat_map(|fragment| fragment.entries().ids()).zip(0..) {
        assert_eq!(rig.log.find(id), Ok(Some(index)));
    }
    assert_eq!(rig.log.find(&Hash::ZERO), Ok(None));
}

#[test]
fn a_page_without_certificates_stays_within_twice_its_size() {
    for count in [0, 1, 50] {
        let (_dir, rig, model, mut rng) = filled(&Options::default(), 0);
        let mut last = fragment(&mut rng, &model.origin, Slot(1), count);
        for _ in 0..200 {
            rig.writer.append(Record::Fragment(last.clone()));
            last = fragment(&mut rng, last.header(), Slot(1), count);
        }
        rig.writer.append(Record::Fragment(last.clone()));
        rig.writer.append(Record::Certificate(certificate(VoteKind::Checkpoint, &last)));
        // The first fills its budget exactly. A message adds two bytes.
        for max_bytes in [last.size() * 20, 10_000, 20_001] {
            let page = rig.log.read_after(model.origin.position(), max_bytes).unwrap();
            assert!(page.certificates.is_empty() && page.size() > max_bytes);
            assert!(tidewater_rules::encode(&page).len() + 2 <= 2 * max_bytes);
        }
    }
}
