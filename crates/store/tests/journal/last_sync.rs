//! A vote waits for one sync, and damage to that sync must not pass for a torn write.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, mpsc},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use tidewater_faultdisk::{CountingDisk, FaultDisk};
use tidewater_rules::{Record, Slot, Votes};
use tidewater_store::{BLOCK_BYTES, Notice, Options, Store};

use crate::{
    files, filled, initialised,
    model::{Model, Step, fragment},
    rig::{Rig, owner, small},
    seeds, set_back, set_mark_back, surviving,
};

/// A fragment of about this size, in a slot of its own.
fn sized(model: &Model, rng: &mut StdRng, kib: usize) -> Record {
    let tip = model.header(model.log.len());
    Record::Fragment(fragment(rng, &tip, tip.slot + 1, 1 + (kib << 10) / 125))
}

/// A store whose last reported sync ends with votes that can be found in its files.
struct Voted {
    dir: TempDir,
    model: Model,
    rng: StdRng,
    stale_mark: Vec<u8>,
    wished: Slot,
}

impl Voted {
    fn new(options: &Options, seed: u64, kib: usize) -> (Voted, Rig) {
        let ((dir, rig, mut model, _), mut rng) = (filled(options, 0), StdRng::seed_from_u64(seed));
        let (stale_mark, wished) = (fs::read(dir.path().join("synced")).unwrap(), Slot(rng.random()));
        for _ in 0..rng.random_range(0..60) {
            rig.grow(&mut model, &mut rng, 5);
            assert!(rig.sync(&model));
        }
        let last = sized(&model, &mut rng, kib);
        rig.apply(&mut model, Step::Record(last));
        rig.apply(&mut model, Step::Record(Record::Votes(Votes { wished, ..Votes::default() })));
        assert!(rig.sync(&model));
        (Voted { dir, model, rng, stale_mark, wished }, rig)
    }

    /// Sets the mark back, and garbles the first or the last copy of the votes with up to `reach` bytes around them.
    fn damage(&mut self, first: bool, reach: usize) {
        set_mark_back(self.dir.path(), &self.stale_mark);
        let find = |path: PathBuf| {
            let bytes = fs::read(&path).unwrap();
            let mut places = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(&self.wished.0.to_le_bytes()));
            Some((if first { places.next() } else { places.next_back() }?, path))
        };
        let (at, path) = files(&self.dir, "log").into_iter().find_map(find).unwrap();
        let from = at.saturating_sub(self.rng.random_range(0..=reach));
        let mut noise = vec![0; at - from + 8 + self.rng.random_range(0..=reach)];
        self.rng.fill(&mut noise[..]);
        fs::File::options().write(true).open(path).unwrap().write_all_at(&noise, from as u64).unwrap();
    }
}

#[test]
fn a_small_sync_takes_one_flush_and_a_large_one_is_written_once() {
    let (dir, disk, (told, notices)) = (initialised(), Arc::new(CountingDisk::default()), mpsc::channel());
    let (model, mut rng, mut number) = (Model::new(), StdRng::seed_from_u64(1), 0);
    let (writer, ..) = Store::open(dir.path(), &owner(), Options::default(), disk.clone()).unwrap();
    writer.on_notice(move |notice| _ = told.send(notice));
    let mut cost = |kib| {
        let before = disk.counts();
        number += 1;
        writer.append(sized(&model, &mut rng, kib));
        writer.sync(number);
        assert_eq!(notices.recv(), Ok(Notice::Synced(number)));
        let after = disk.counts();
        (after.syncs - before.syncs, (after.written_bytes - before.written_bytes) as usize / (kib << 10))
    };
    // The store also syncs unasked, once a second.
    assert_eq!([24, 75, 120].map(|kib| (0..5).map(|_| cost(kib)).min().unwrap()), [(1, 2), (1, 2), (2, 1)]);
}

#[test]
fn a_vote_between_stretches_of_the_log_adds_no_zeros() {
    let (dir, disk, (told, notices)) = (initialised(), Arc::new(CountingDisk::default()), mpsc::channel());
    let (model, mut rng) = (Model::new(), StdRng::seed_from_u64(1));
    let (writer, ..) = Store::open(dir.path(), &owner(), Options::default(), disk.clone()).unwrap();
    writer.on_notice(move |notice| _ = told.send(notice));
    for number in 1..=5 {
        let before = disk.counts().written_bytes;
        (0..6).for_each(|_| writer.append(sized(&model, &mut rng, 250)));
        writer.sync(number);
        assert_eq!(notices.recv(), Ok(Notice::Synced(number)));
        let kib = (disk.counts().written_bytes - before) >> 10;
        assert!(kib < 1_800, "{kib} KiB");
    }
}

#[test]
fn damage_to_either_copy_of_the_last_sync_is_mended_though_the_power_goes_again_meanwhile() {
    for seed in seeds() {
        let options = Options::default();
        let (mut voted, rig) = Voted::new(&options, seed, 40);
        rig.disk.cut_power(seed).unwrap();
        drop(rig);
        voted.damage(seed % 4 > 0, 32 << 10);
        let disk = FaultDisk::new();
        disk.set_volatile(true);
        disk.cut_power_after(seed % 5);
        drop(Store::open(voted.dir.path(), &owner(), options.clone(), disk.clone()));
        disk.cut_power(seed).unwrap();
        let (rig, recovered) = Rig::open(voted.dir.path(), &options);
        assert!(voted.model.matches(&recovered) && voted.model.votes == recovered.votes, "seed {seed}");
        rig.check_reads(&voted.model, &mut voted.rng, false);
    }
}

/// The next write may be torn at any step, reach past the copy, or begin a segment.
#[test]
fn damage_beside_a_torn_write_hides_no_sync_that_was_reported() {
    for seed in 0..4 * seeds().end {
        let options = if seed % 3 == 0 { small() } else { Options::default() };
        let (mut voted, rig) = Voted::new(&options, seed, [0, 8, 60, 0, 120][seed as usize % 5]);
        let (reported, Voted { model, rng, .. }) = (voted.model.steps.len(), &mut voted);
        rig.disk.cut_power_after(rng.random_range(0..4));
        let kib = [0, 30, 400, 400][rng.random_range(0..4)];
        let next = sized(model, rng, kib);
        rig.apply(model, Step::Record(next));
        rig.sync(model);
        rig.disk.set_garbling(rng.random());
        rig.disk.cut_power(seed).unwrap();
        drop(rig);
        voted.damage(true, 0);
        let (rig, recovered) = Rig::open(voted.dir.path(), &options);
        let kept = surviving(&voted.model.steps, &rig, &recovered).steps.len();
        assert!(recovered.votes.is_none() || kept >= reported, "a vote is forgotten with seed {seed}");
    }
}

#[test]
fn a_segments_first_sync_is_mended_too() {
    let (dir, rig, mut model, _) = filled(&small(), 20);
    drop(rig);
    let ((rig, _), mark) = (Rig::open(dir.path(), &small()), fs::read(dir.path().join("synced")).unwrap());
    rig.apply(&mut model, Step::Record(Record::Votes(Votes { sealed: Slot(5), ..Votes::default() })));
    assert!(rig.sync(&model));
    rig.disk.cut_power(0).unwrap();
    drop(rig);
    set_mark_back(dir.path(), &mark);
    set_back(files(&dir, "log").last().unwrap(), &[0; BLOCK_BYTES]);
    assert_eq!(Rig::open(dir.path(), &small()).1.votes, model.votes);
}

#[test]
fn a_disk_with_no_room_to_mend_starts_without_its_votes() {
    let (mut voted, rig) = Voted::new(&Options::default(), 1, 8);
    rig.disk.cut_power(0).unwrap();
    drop(rig);
    voted.damage(true, 0);
    let disk = FaultDisk::new();
    disk.set_full(true);
    assert_eq!(Rig::open_on(voted.dir.path(), &Options::default(), disk).1.votes, None);
}

/// A disk can fill between any two writes, and then has no room to mend.
#[test]
fn a_disk_that_fills_in_the_middle_of_a_sync_keeps_its_votes() {
    for writes in 0..5 {
        let (mut voted, rig) = Voted::new(&Options::default(), 1, 8);
        rig.disk.set_volatile(false);
        rig.disk.cut_power_after(writes);
        let next = sized(&voted.model, &mut voted.rng, 8);
        rig.apply(&mut voted.model, Step::Record(next));
        rig.sync(&voted.model);
        drop(rig);
        let disk = FaultDisk::new();
        disk.set_full(true);
        let (_rig, recovered) = Rig::open_on(voted.dir.path(), &Options::default(), disk);
        assert_eq!(recovered.votes, voted.model.votes, "after {writes} writes");
    }
}
