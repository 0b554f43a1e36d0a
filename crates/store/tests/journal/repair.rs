//! Damage to what has not settled.

use std::{
    os::unix::fs::{FileExt, MetadataExt},
    time::{Duration, Instant},
};

use borsh::BorshSerialize;
use tidewater_rules::{Fragment, FragmentId, encode};
use tidewater_store::BLOCK_BYTES;

use super::*;

fn uncached() -> Options {
    Options { cache_bytes: 0, ..small() }
}

/// Sixty final fragments in several segments, each with receipts, and a checkpoint on every tenth.
fn unsettled() -> (TempDir, Rig, Model) {
    let (dir, rig, mut model, mut rng) = filled(&uncached(), 0);
    for n in 0..60 {
        let new = fragment(&mut rng, &model.header(n), Slot(1 + n as u64), 9);
        rig.apply(&mut model, Step::Record(Record::Fragment(new.clone())));
        for kind in [VoteKind::Receipt].into_iter().chain((n % 10 == 9).then_some(VoteKind::Checkpoint)) {
            rig.apply(&mut model, Step::Record(Record::Certificate(certificate(kind, &new))));
        }
    }
    close(&dir, rig, &uncached());
    assert!(files(&dir, "idx").len() > 2);
    let (rig, _) = Rig::open(dir.path(), &uncached());
    (dir, rig, model)
}

/// Zeroes `length` bytes, from the start of a record on.
fn harm(dir: &TempDir, record: &impl BorshSerialize, length: usize) {
    let record = encode(record);
    let place = |path: PathBuf| {
        let at = fs::read(&path).ok()?.windows(record.len()).position(|bytes| bytes == record)?;
        Some((path, at))
    };
    let (path, at) = files(dir, "log").into_iter().find_map(place).unwrap();
    fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(&vec![0; length], at as u64).unwrap();
}

fn served(rig: &Rig, model: &Model, first: usize) -> Result<Vec<FragmentId>, ReadError> {
    let segment = rig.log.intact_after(model.header(first).position(), usize::MAX)?;
    Ok(segment.fragments.iter().map(|fragment| fragment.id()).collect())
}

fn ids(model: &Model, numbers: std::ops::Range<usize>) -> Vec<FragmentId> {
    model.log[numbers].iter().map(|fragment| fragment.id()).collect()
}

#[test]
fn the_log_is_served_on_both_sides_of_a_damaged_fragment_and_across_a_damaged_certificate() {
    let (dir, rig, model) = unsettled();
    harm(&dir, &model.log[25], 100);
    harm(&dir, &Record::Certificate(certificate(VoteKind::Receipt, &model.log[26])), 100);
    assert_eq!(served(&rig, &model, 0), Ok(ids(&model, 0..25)));
    assert_eq!(served(&rig, &model, 25), Err(ReadError::NotHeld));
    assert_eq!(served(&rig, &model, 26), Ok(ids(&model, 26..60)));
    assert_eq!(rig.log.damaged(), ids(&model, 25..26));
    rig.log.settle(model.block()).unwrap();
    assert_eq!(rig.log.damaged(), []);
}

#[test]
fn damaged_fragments_are_replaced_by_their_copies_for_good() {
    let (dir, rig, model) = unsettled();
    for (number, length) in [(1, 2 * BLOCK_BYTES), (31, 100), (59, 100)] {
        harm(&dir, &model.log[number], length);
        assert_eq!(rig.log.fragment_at(model.log[number].header().first_index).err(), Some(ReadError::NotHeld));
    }
    let damaged = rig.log.damaged();
    assert!(damaged.starts_with(&ids(&model, 1..3)) && damaged.ends_with(&[31, 59].map(|n| model.log[n].id())));
    for fragment in &model.log {
        assert_eq!(rig.log.offer_copy(fragment), damaged.contains(&fragment.id()));
    }
    let deadline = Instant::now() + Duration::from_secs(60);
    while served(&rig, &model, 0) != Ok(ids(&model, 0..60)) {
        assert!(Instant::now() < deadline, "the copies are not written");
        std::thread::sleep(Duration::from_millis(5));
    }
    drop(rig);
    // The last two lie in the part that a start checks.
    let (rig, recovered) = Rig::open(dir.path(), &uncached());
    assert!(model.matches(&recovered) && recovered.votes == model.votes);
    assert_eq!(served(&rig, &model, 0), Ok(ids(&model, 0..60)));
}

#[test]
fn a_start_that_cuts_the_journal_keeps_every_whole_record_behind_the_damage() {
    for is_full in [false, true] {
        let (dir, rig, model) = unsettled();
        drop(rig);
        [33, 34, 47].into_iter().for_each(|number| harm(&dir, &model.log[number], 100));
        let disk = tidewater_faultdisk::FaultDisk::new();
        disk.set_full(is_full);
        disk.set_in_place(true);
        let (rig, recovered) = Rig::open_on(dir.path(), &uncached(), disk);
        assert!(recovered.votes.is_none() && rig.lengths()[0] <= model.log[33].header().first_index);

        let salvage = rig.log.salvage().unwrap();
        let (segments, end) = salvage.read_after(model.header(33).position(), usize::MAX);
        let runs =
            segments.iter().map(|run| Vec::from_iter(run.segment.fragments.iter().map(|fragment| fragment.id())));
        assert_eq!(Vec::from_iter(runs), [ids(&model, 35..47), ids(&model, 48..60)], "{is_full}");
        assert_eq!((end, segments[1].segment.certificates.last()), (salvage.end(), Some(&model.checkpoint)));
        salvage.delete().unwrap();
        assert!(rig.log.salvage().unwrap().is_empty());
    }
}

fn salvaged_receipts(rig: &Rig) -> Vec<FragmentId> {
    let mut ids =
        Vec::from_iter(rig.log.salvage().unwrap().read_end(usize::MAX).into_iter().flat_map(|run| run.witnessed));
    ids.dedup();
    ids
}

/// Adds a fragment with the node's receipt and no certificate.
fn witness_one_more(rig: &Rig, model: &mut Model) -> Arc<Fragment> {
    let tail = fragment(&mut StdRng::seed_from_u64(1), &model.header(60), Slot(61), 9);
    rig.apply(model, Step::Record(Record::Fragment(tail.clone())));
    rig.apply(model, Step::Record(Record::Witnessed(tail.id())));
    tail
}

#[test]
fn a_receipt_behind_the_damage_is_salvaged_also_from_an_earlier_run() {
    for restarts in 0..2 {
        let (dir, rig, mut model) = unsettled();
        let tail = witness_one_more(&rig, &mut model);
        drop(rig);
        (0..restarts).for_each(|_| drop(Rig::open(dir.path(), &uncached())));
        harm(&dir, &model.log[47], 100);
        assert_eq!(salvaged_receipts(&Rig::open(dir.path(), &uncached()).0), [tail.id()]);
    }
}

/// The fragments of the highest certificates in a folder, and the node's own receipts above those.
fn holdings(dir: &TempDir, owner: &tidewater_store::Owner) -> (Vec<FragmentId>, Vec<FragmentId>) {
    let disk = tidewater_faultdisk::FaultDisk::new();
    disk.set_failing_syncs(true);
    let found = Store::read_end(dir.path(), owner, disk).unwrap().holdings();
    (found.certificates.iter().map(|certificate| certificate.header.id()).collect(), found.receipts)
}

#[test]
fn a_folder_shows_its_end_without_a_start_however_often_it_was_restarted_or_cut() {
    let (dir, rig, mut model) = unsettled();
    let tail = witness_one_more(&rig, &mut model);
    drop(rig);
    let shows_all = |dir: &TempDir| {
        let (certified, receipts) = holdings(dir, &owner());
        assert_eq!((certified.iter().max(), receipts), (Some(&model.log[59].id()), vec![tail.id()]));
    };
    for harms in [false, false, true, false] {
        shows_all(&dir);
        if harms {
            harm(&dir, &model.log[47], 100);
            shows_all(&dir);
        }
        drop(Rig::open(dir.path(), &uncached()));
    }
    assert!(Store::has_cut_files(dir.path(), Arc::new(OsDisk)).unwrap());
    let stranger = tidewater_store::Owner { key: tidewater_rules::SecretKey::from_seed([2; 32]).public(), ..owner() };
    assert_eq!(holdings(&dir, &stranger), (Vec::new(), Vec::new()));
}

/// No later frame shows that its sync has ended.
#[test]
fn a_folder_shows_the_receipt_of_the_last_sync_before_a_kill() {
    let (dir, rig, mut model) = unsettled();
    let tail = witness_one_more(&rig, &mut model);
    assert!(rig.sync(&model));
    rig.disk.cut_power_after(0);
    drop(rig);
    assert_eq!(holdings(&dir, &owner()).1, [tail.id()]);
}

/// The power cut sets `synced` back by that sync alone, or by more.
#[test]
fn a_folder_shows_the_receipt_of_the_last_sync_before_a_power_cut_though_every_sync_fails() {
    for earlier_syncs in [0, 2] {
        let (dir, rig, mut model) = unsettled();
        rig.close();
        let (rig, _) = Rig::open(dir.path(), &Options { mark_lifetime: Duration::from_secs(3600), ..uncached() });
        for _ in 0..=earlier_syncs {
            rig.apply(&mut model, Step::Record(Record::Votes(Default::default())));
            assert!(rig.sync(&model));
        }
        let pause = rig.log.pause_writes();
        let tail = witness_one_more(&rig, &mut model);
        drop(pause);
        assert!(rig.sync(&model));
        rig.disk.cut_power_after(0);
        drop(rig);
        assert_eq!(holdings(&dir, &owner()).1, [tail.id()], "{earlier_syncs}");
    }
}

/// A power cut could take it back, and the gateway's seal would then deny it. So it would if a torn frame lies before it.
#[test]
fn a_folder_shows_a_receipt_that_may_be_unsynced_only_after_a_sync_and_if_a_start_would_take_it() {
    for is_torn in [false, true] {
        let (dir, rig, mut model) = unsettled();
        assert!(rig.sync(&model));
        // The sync fails, so the receipt is only written when the node is killed.
        rig.disk.set_volatile(false);
        let pause = rig.log.pause_writes();
        rig.disk.set_failing_syncs(true);
        let tail = witness_one_more(&rig, &mut model);
        drop(pause);
        rig.writer.sync(u64::MAX);
        rig.await_notice(|notice| matches!(notice, tidewater_store::Notice::Stalled(_)));
        rig.disk.cut_power_after(0);
        drop(rig);
        if is_torn {
            harm(&dir, &tail, 100);
        }
        let disk = tidewater_faultdisk::FaultDisk::new();
        let mut end = Store::read_end(dir.path(), &owner(), disk.clone()).unwrap();
        for fails in [true, false] {
            disk.set_failing_syncs(fails);
            _ = end.settle_doubt();
            assert_eq!(end.holdings().receipts, Vec::from_iter((!fails && !is_torn).then(|| tail.id())));
        }
    }
}

#[test]
fn what_was_cut_off_gives_back_its_room_as_the_journal_syncs_it_again() {
    let (dir, rig, mut model, mut rng) = filled(&Options::default(), 0);
    let mut pairs = Vec::new();
    for n in 0..20 {
        let new = fragment(&mut rng, &model.header(n), Slot(1 + n as u64), 200);
        pairs.push([Record::Fragment(new.clone()), Record::Certificate(certificate(VoteKind::Checkpoint, &new))]);
        pairs[n].iter().for_each(|record| rig.apply(&mut model, Step::Record(record.clone())));
    }
    drop(rig);
    harm(&dir, &model.log[0], 100);
    let disk = tidewater_faultdisk::FaultDisk::new();
    let (rig, _) = Rig::open_on(dir.path(), &Options::default(), disk.clone());
    let room = || files(&dir, "cut").iter().map(|path| path.metadata().unwrap().blocks()).sum::<u64>();
    let (mut salvage, whole) = (rig.log.salvage().unwrap(), room());

    disk.set_full(true);
    pairs[..15].iter().flatten().for_each(|record| rig.writer.append(record.clone()));
    assert_eq!(rig.log.checkpoint().position(), model.log[14].id().position);
    salvage.release_through(rig.log.synced_checkpoint()).unwrap();
    assert!(room() > whole * 3 / 4, "nothing is on disk again yet");

    disk.set_full(false);
    let release_through = |salvage: &mut tidewater_store::Salvage, last: usize| {
        wait_for_sync_of(&rig, &model.log[last]);
        salvage.release_through(rig.log.synced_checkpoint()).unwrap();
    };
    release_through(&mut salvage, 14);
    assert!(room() < whole / 3, "{} of {whole}", room());
    let (runs, _) = rig.log.salvage().unwrap().read_after(model.log[14].id().position, usize::MAX);
    assert_eq!(Vec::from_iter(runs[0].segment.fragments.iter().map(|fragment| fragment.id())), ids(&model, 15..20));

    pairs[15..].iter().flatten().for_each(|record| rig.writer.append(record.clone()));
    release_through(&mut salvage, 19);
    assert!(salvage.is_empty() && files(&dir, "cut").is_empty());
}

/// Only a synced checkpoint frees the room of what was cut off.
#[test]
fn a_disk_with_room_for_a_part_of_the_backlog_syncs_the_checkpoints_in_that_part() {
    let (dir, rig, mut model, mut rng) = filled(&Options::default(), 0);
    drop(rig);
    let disk = tidewater_faultdisk::FaultDisk::new();
    let (rig, _) = Rig::open_on(dir.path(), &Options::default(), disk.clone());
    assert!(rig.sync(&model));
    disk.set_full(true);
    disk.set_in_place(true);
    for n in 0..400 {
        let new = fragment(&mut rng, &model.header(n), Slot(1 + n as u64), 200);
        rig.apply(&mut model, Step::Record(Record::Fragment(new.clone())));
        rig.apply(&mut model, Step::Record(Record::Certificate(certificate(VoteKind::Checkpoint, &new))));
    }
    let half = model.log.iter().map(|fragment| fragment.size() as u64).sum::<u64>() / 2;
    let newest = files(&dir, "log").into_iter().max().unwrap();
    std::fs::File::options().write(true).open(newest).unwrap().set_len(half).unwrap();
    wait_for_sync_of(&rig, &model.log[100]);
    assert!(rig.log.synced_checkpoint() < model.log[399].id().position);
}

fn wait_for_sync_of(rig: &Rig, fragment: &Fragment) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while rig.log.synced_checkpoint() < fragment.id().position {
        assert!(Instant::now() < deadline, "the journal is not synced");
        std::thread::sleep(Duration::from_millis(5));
    }
}
