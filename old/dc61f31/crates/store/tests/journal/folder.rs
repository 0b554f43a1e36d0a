//! A journal opens only for its owner, and stops when its files are taken away.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidewater_faultdisk::{FaultDisk, data_files};
use tidewater_rules::{ChainId, Hash, Record, SecretKey, Votes};
use tidewater_store::{Error, Notice, Options, OsDisk, Owner, Store};

use crate::{
    files, filled, initialised,
    rig::{owner, small},
};

pub fn contents(dir: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    data_files(dir).unwrap().into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

pub fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    // A running store renames these.
    for file in data_files(from).unwrap().into_iter().filter(|file| file.extension().is_none_or(|end| end != "tmp")) {
        fs::copy(&file, to.join(file.file_name().unwrap())).unwrap();
    }
}

#[test]
fn a_locked_or_foreign_folder_is_refused_untouched() {
    let (dir, rig, model, _) = filled(&small(), 200);
    let open = |owner| Store::open(dir.path(), &owner, small(), Arc::new(OsDisk));
    assert!(matches!(open(owner()), Err(Error::Locked(_))));
    drop(rig);
    let before = contents(dir.path());
    let other_chain = Owner { chain: ChainId::new(Hash::ZERO), ..owner() };
    let other_key = Owner { key: SecretKey::from_seed([2; 32]).public(), ..owner() };
    for stranger in [other_chain, other_key] {
        assert!(matches!(open(stranger), Err(Error::Foreign)));
        assert!(matches!(
            Store::adopt(dir.path(), &stranger, &small(), Arc::new(OsDisk), |_, _| true),
            Err(Error::Foreign)
        ));
    }
    assert!(contents(dir.path()) == before);
    assert!(model.matches(&open(owner()).unwrap().2));
}

#[test]
fn a_folder_with_another_journal_copied_into_it_is_refused() {
    let (dir, rig, _, _) = filled(&small(), 200);
    drop(rig);
    copy_files(initialised().path(), dir.path());
    assert!(matches!(Store::open(dir.path(), &owner(), small(), Arc::new(OsDisk)), Err(Error::Mixed)));
}

#[test]
fn a_file_system_without_direct_io_is_refused_and_a_full_one_is_not() {
    let (dir, disk) = (initialised(), FaultDisk::new());
    let open = || Store::open(dir.path(), &owner(), small(), disk.clone());
    disk.set_no_direct_io(true);
    assert!(matches!(open(), Err(Error::NoDirectIo(_))));
    disk.set_no_direct_io(false);
    disk.set_full(true);
    assert!(open().is_ok());
}

/// Does `harm` to the folder of a running store, given its segments and an older copy of it.
fn stops_after(harm: impl FnOnce(&Path, &[PathBuf], &Path)) {
    let (dir, rig, mut model, mut rng) = filled(&Options::default(), 50);
    let older = tempfile::tempdir().unwrap();
    copy_files(dir.path(), older.path());
    rig.grow(&mut model, &mut rng, 50);
    assert!(rig.sync(&model));
    harm(dir.path(), &files(&dir, "log"), older.path());
    assert!(matches!(rig.notice(), Notice::Fatal(_)));
    rig.writer.sync(u64::MAX);
    assert_eq!(rig.close(), []);
}

/// The store can add a file meanwhile.
fn delete(dir: &Path) {
    while let Err(error) = fs::remove_dir_all(dir) {
        assert_eq!(error.kind(), std::io::ErrorKind::DirectoryNotEmpty);
    }
}

#[test]
fn a_store_stops_when_its_folder_is_deleted_or_replaced() {
    stops_after(|dir, _, _| delete(dir));
    stops_after(|dir, _, older| {
        delete(dir);
        copy_files(older, dir);
    });
    stops_after(|dir, _, older| copy_files(older, dir));
}

#[test]
fn a_store_stops_when_a_file_is_deleted_moved_or_emptied() {
    stops_after(|_, segments, _| fs::remove_file(segments.last().unwrap()).unwrap());
    stops_after(|dir, segments, _| fs::rename(&segments[0], dir.join("elsewhere")).unwrap());
    stops_after(|_, segments, _| fs::write(segments.last().unwrap(), []).unwrap());
    stops_after(|dir, _, _| fs::remove_file(dir.join("synced")).unwrap());
}

/// The format in the first frame of the newest segment, which is the one that a start goes by.
fn format_of(dir: &tempfile::TempDir) -> u8 {
    fs::read(files(dir, "log").iter().max().unwrap()).unwrap()[17]
}

#[test]
fn the_format_rises_for_good_with_the_first_record_that_release_0_4_cannot_read() {
    let dir = initialised();
    let benching = Votes { benched: Some(Vec::new()), ..Votes::default() };
    let mut last = Votes::default();
    for (votes, format) in [(Votes::default(), 2), (benching, 3), (Votes::default(), 3), (Votes::default(), 3)] {
        let (writer, _, recovered) = Store::open(dir.path(), &owner(), Options::default(), Arc::new(OsDisk)).unwrap();
        assert_eq!(recovered.votes, Some(std::mem::replace(&mut last, votes.clone())));
        writer.append(Record::Votes(votes));
        drop(writer);
        assert_eq!(format_of(&dir), format);
    }
}

#[test]
fn a_whole_record_of_an_unknown_kind_is_refused_untouched() {
    let dir = initialised();
    let open = || Store::open(dir.path(), &owner(), Options::default(), Arc::new(OsDisk));
    open().unwrap().0.append(Record::Votes(Votes::default()));
    let path = files(&dir, "log").into_iter().max().unwrap();
    let salt = path.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap().1;
    let mut bytes = fs::read(&path).unwrap();
    let end_of = |at: usize| at + 16 + u32::from_le_bytes(*bytes[at + 4..].first_chunk().unwrap()) as usize;
    let second = end_of(0)..end_of(end_of(0));
    let frame = &mut bytes[second];
    frame[16] = 200;
    let checksum = tidewater_store::checksum(u32::from_str_radix(salt, 16).unwrap(), &frame[4..]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, bytes).unwrap();

    let before = contents(dir.path());
    assert!(matches!(open(), Err(Error::UnknownRecord(_))));
    assert!(contents(dir.path()) == before);
}
