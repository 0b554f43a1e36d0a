use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::PathBuf, process::Command, thread};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::{TempDir, tempdir};
use tidewater_faultdisk::{FaultDisk, data_files};
use tidewater_rules::Hash;
use tidewater_store::{BLOCK_BYTES, OsDisk};

use super::*;

fn open(dir: &Path, disk: Arc<dyn Disk>) -> Files {
    Files::open(disk, dir, Arc::new(())).unwrap()
}

fn packing(dir: &Path, disk: Arc<dyn Disk>) -> Files {
    let files = open(dir, disk);
    files.begin_packing();
    files
}

fn piece_at(slot: u64) -> Key {
    Key::Piece(PieceId { first: Position { slot: Slot(slot), sequence: 0 }, digest: Hash::ZERO })
}

/// Of one block, of a few, or of more than a chunk.
fn contents(key: Key) -> Vec<u8> {
    let mut rng = StdRng::from_seed(Hash::of(key.name().as_bytes()).0);
    let most = [3_000, 3_000, 20_000, 20_000, 300_000][rng.random_range(0..5)];
    let mut bytes = vec![0; rng.random_range(1..most)];
    rng.fill(&mut bytes[..]);
    bytes
}

fn has(files: &Files, key: Key) -> bool {
    files.holds(key) && files.read(key).is_some_and(|found| found == contents(key))
}

fn all(files: &Files) -> Vec<Key> {
    files.list(Extent::ALL, None, usize::MAX)
}

/// Eight pieces in one pack, with their places.
fn one_pack() -> (TempDir, PathBuf, Vec<(Key, std::ops::Range<u64>)>) {
    let dir = tempdir().unwrap();
    let (files, path) = (packing(dir.path(), Arc::new(OsDisk)), dir.path().join("pieces/0.pack"));
    let write = |key| {
        files.write(key, &contents(key)).unwrap();
        (key, files.pack(key).unwrap().find(key).unwrap())
    };
    (dir, path, (1..=8).map(piece_at).map(write).collect())
}

#[test]
fn files_of_every_length_around_a_blocks_end_come_back() {
    for length in (0..3).flat_map(|blocks| blocks * BLOCK_BYTES + 4_030..blocks * BLOCK_BYTES + 4_100).chain([0]) {
        let payload = Vec::from_iter((0..length).map(|n| n as u8 | 1));
        let mut blocks = record::lay_out(Key::Block(7), &payload);
        record::place(&mut blocks, 8_192);
        assert_eq!(record::head(&blocks, 8_192), Some((Key::Block(7), 8_192..8_192 + blocks.len() as u64)));
        assert_eq!(record::head(&blocks, 4_096), None);
        assert_eq!(record::payload(blocks.to_vec()).unwrap(), payload);
    }
}

/// The user's bytes are a true head at every alignment, and the scan goes through them since their own head is gone.
#[test]
fn no_contents_pass_for_a_file() {
    for shift in 0..200 {
        let mut forged = record::lay_out(piece_at(2), b"forged");
        record::place(&mut forged, 4_096);
        let blocks = record::lay_out(piece_at(1), &[&vec![0; 3_900 + shift], &forged[..]].concat());
        assert_eq!(record::head(&blocks[4_096..], 4_096), None);
    }
}

/// Writers, a remover and the move of loose files all run as the power goes, three times over on one folder.
#[test]
fn no_power_cut_loses_a_file_that_was_written_or_shows_half_of_one() {
    let seeds = std::env::var("PACK_SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let mut cut_short = 0;
    for seed in 0..seeds {
        let (dir, mut rng) = (tempdir().unwrap(), StdRng::seed_from_u64(seed));
        let (old, kept) = (open(dir.path(), Arc::new(OsDisk)), Mutex::new(BTreeSet::new()));
        let store = |files: &Files, key| files.write(key, &contents(key)).map(|()| _ = kept.lock().insert(key));
        (0..4).flat_map(|n| [Key::Block(n), piece_at(n)]).try_for_each(|key| store(&old, key)).unwrap();
        for round in 1..=3 {
            let disk = FaultDisk::new();
            disk.set_volatile(true);
            disk.set_garbling(seed % 2 == 0);
            let files = packing(dir.path(), disk.clone());
            disk.cut_power_after(rng.random_range(0..90));
            let mut draw = || Vec::from_iter((0..5).map(|_| piece_at(rng.random_range(0..12) * 50)));
            let (writes, unwanted) = ([draw(), draw(), draw()], [1, 2, 3].map(|n| piece_at(round * 4 + n + 1_020)));
            thread::scope(|scope| {
                for keys in &writes {
                    scope.spawn(|| keys.iter().try_for_each(|key| store(&files, *key)));
                }
                scope.spawn(|| unwanted.map(|key| files.write(key, &contents(key)).and_then(|()| files.remove(key))));
                cut_short += u64::from(files.list_loose().try_for_each(|key| files.repack(key)).is_err());
            });
            disk.cut_power(rng.random()).unwrap();
            let files = open(dir.path(), Arc::new(OsDisk));
            for key in kept.lock().iter().copied().chain(all(&files)) {
                assert!(has(&files, key), "seed {seed}, round {round}: {key:?}");
            }
        }
    }
    assert!(cut_short > seeds / 2);
}

#[test]
fn a_damaged_or_unreadable_block_costs_only_its_own_file() {
    for (victim, is_head, is_unreadable) in (0..32).map(|n| (n / 4, n & 1 == 0, n & 2 == 0)) {
        let ((dir, path, places), disk) = (one_pack(), FaultDisk::new());
        let (lost, place) = places[victim].clone();
        let at = if is_head { place.start + 20 } else { place.end - BLOCK_BYTES as u64 + 1 };
        if is_unreadable {
            disk.set_unreadable(&path, at..at + 1);
        } else {
            let mut bytes = fs::read(&path).unwrap();
            bytes[at as usize] ^= 1;
            fs::write(&path, bytes).unwrap();
        }
        let files = packing(dir.path(), disk.clone());
        assert!(places.iter().all(|(key, _)| has(&files, *key) == (*key != lost)) && !files.holds(lost));
        files.write(lost, &contents(lost)).unwrap();
        for files in [files, open(dir.path(), disk)] {
            assert!(places.iter().all(|(key, _)| has(&files, *key)));
        }
    }
}

#[test]
fn a_pack_that_is_cut_short_or_removed_while_in_use_takes_its_files_again() {
    let (dir, path, places) = one_pack();
    let files = packing(dir.path(), Arc::new(OsDisk));
    let (_, long) = places.iter().find(|(_, place)| place.end - place.start > 8_192).unwrap();
    for size in [Some(long.start + 5_000), None] {
        assert!(places.iter().all(|(key, _)| has(&files, *key)));
        match size {
            Some(size) => fs::File::options().write(true).open(&path).unwrap().set_len(size).unwrap(),
            None => fs::remove_dir_all(dir.path().join("pieces")).unwrap(),
        }
        for (key, place) in &places {
            assert_eq!(files.holds(*key), Some(place.end) <= size);
        }
        // That makes the pack as long as it was.
        files.write(piece_at(9), &contents(piece_at(9))).unwrap();
        let restarted = open(dir.path(), Arc::new(OsDisk));
        assert!(places.iter().all(|(key, _)| restarted.holds(*key) == files.holds(*key)));
        let lacking = Vec::from_iter(places.iter().rev().map(|(key, _)| *key).filter(|key| !files.holds(*key)));
        lacking.into_iter().for_each(|key| files.write(key, &contents(key)).unwrap());
        let restarted = open(dir.path(), Arc::new(OsDisk));
        assert!(places.iter().all(|(key, _)| has(&restarted, *key)));
    }
}

#[test]
fn a_full_disk_gets_the_room_of_each_removed_file_and_then_of_the_pack() {
    let ((dir, path, mut places), disk) = (one_pack(), FaultDisk::new());
    let (files, room) = (packing(dir.path(), disk.clone()), || fs::metadata(&path).unwrap().blocks() * 512);
    disk.set_full(true);
    files.write(piece_at(9), &contents(piece_at(9))).unwrap_err();
    let ((last, place), before) = (places.remove(3), room());
    places.iter().for_each(|(key, _)| files.remove(*key).unwrap());
    assert!(room() < before / 2 + place.end - place.start);
    assert_eq!(all(&open(dir.path(), Arc::new(OsDisk))), [last]);
    files.remove(last).unwrap();
    assert!(!path.exists());
}

#[test]
fn a_pack_stays_while_it_may_hide_a_file() {
    let ((dir, path, places), disk) = (one_pack(), FaultDisk::new());
    disk.set_unreadable(&path, 0..1);
    let files = packing(dir.path(), disk);
    all(&files).into_iter().for_each(|key| files.remove(key).unwrap());
    files.remove_empty_packs(Extent::ALL);
    assert!(has(&open(dir.path(), Arc::new(OsDisk)), places[0].0));
}

fn releases() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../tidewater/tests/releases")
}

/// The data folder of a release's first replica.
pub fn unpack_replica(release: impl AsRef<Path>) -> (TempDir, PathBuf) {
    let (dir, mut tar) = (tempdir().unwrap(), Command::new("tar"));
    tar.current_dir(&dir).arg("-xmJf").arg(releases().join(release)).args(["--wildcards", "*nodes/ledger-0/*"]);
    assert!(tar.status().unwrap().success());
    let data = dir.path().join("nodes/ledger-0/data");
    (dir, data)
}

#[test]
fn the_files_of_every_release_before_packs_move_into_a_few_unchanged() {
    for release in ["0.1.0", "genesis-2", "0.2.0", "0.3.0", "0.4.0", "ledger-orders", "0.5.0"] {
        let (_dir, data) = unpack_replica(format!("{release}.tar.xz"));
        let history = || Kind::ALL.iter().flat_map(|kind| data_files(&data.join(kind.folder())).unwrap_or_default());
        let read = |path: PathBuf| {
            let (key, bytes) =
                (Key::parse(path.strip_prefix(&data).unwrap().to_str().unwrap()), fs::read(&path).unwrap());
            (key.unwrap(), bytes[crate::frame::payload(&bytes).unwrap()].to_vec())
        };
        let (stored, files) = (BTreeMap::from_iter(history().map(read)), packing(&data, Arc::new(OsDisk)));
        let height = files.highest_block();
        files.list_loose().try_for_each(|key| files.repack(key)).unwrap();
        let files = open(&data, Arc::new(OsDisk));
        assert!(stored.len() > 20 && history().count() <= 5, "{release}");
        assert_eq!((all(&files), files.highest_block()), (stored.keys().copied().collect(), height));
        assert!(stored.iter().all(|(key, payload)| files.read(*key).unwrap() == payload));
    }
}

#[tokio::test]
async fn an_error_is_not_taken_for_absence_and_hides_a_file_only_while_it_lasts() {
    let ((dir, path, places), disk) = (one_pack(), FaultDisk::new());
    let (key, aside) = (places[0].0, path.with_extension("aside"));
    disk.set_unreadable(&path, 0..1);
    let files = packing(dir.path(), disk.clone());
    files.try_load(key).await.unwrap_err();
    disk.set_unreadable(&path, 0..0);
    let is_back = async { while files.load(key).await.is_none() {} };
    tokio::time::timeout(std::time::Duration::from_secs(60), is_back).await.unwrap();
    assert!(files.try_load(piece_at(9)).await.unwrap().is_none());

    // A link to itself cannot be opened, like any file once the process is out of descriptors.
    fs::rename(&path, &aside).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
    files.try_load(key).await.unwrap_err();
    assert_ne!(files.remove(key).unwrap_err().kind(), io::ErrorKind::NotFound);
    fs::rename(&aside, &path).unwrap();
    assert!(has(&files, key));
}

#[test]
fn where_no_hole_can_be_punched_each_removed_file_still_frees_its_room() {
    let ((dir, path, places), disk) = (one_pack(), FaultDisk::new());
    disk.set_no_holes(true);
    let files = packing(dir.path(), disk);
    let bytes = || data_files(dir.path()).unwrap().iter().map(|file| file.metadata().unwrap().len()).sum::<u64>();
    (20..30).map(piece_at).for_each(|key| files.write(key, &contents(key)).unwrap());
    places.iter().for_each(|(key, _)| files.remove(*key).unwrap());
    assert!(!path.exists(), "the pack that an earlier release has left");
    for key in (20..30).map(piece_at) {
        let before = bytes();
        files.remove(key).unwrap();
        assert!(before - bytes() >= contents(key).len() as u64);
    }
}

/// The file is cut to each short length, and zeroed from there on, before or while it moves.
#[test]
fn a_block_that_is_damaged_during_its_move_into_a_pack_never_becomes_another() {
    let dir = tempdir().unwrap();
    let (old, files) = (open(dir.path(), Arc::new(OsDisk)), packing(dir.path(), Arc::new(OsDisk)));
    for height in 0..160 {
        let (key, payload) = (Key::Block(height), [7; 100]);
        old.write(key, &payload).unwrap();
        let file = fs::File::options().write(true).open(dir.path().join(key.name())).unwrap();
        let damage =
            || file.set_len(height / 4).and_then(|()| file.set_len(if height & 1 == 0 { height / 4 } else { 4_096 }));
        (height & 2 == 0).then(|| damage().unwrap());
        thread::scope(|scope| {
            scope.spawn(|| damage().unwrap());
            files.repack(key).unwrap();
        });
        for files in [&files, &open(dir.path(), Arc::new(OsDisk))] {
            assert!(files.read(key).is_none_or(|found| found == payload[..]), "{height}");
        }
    }
}
