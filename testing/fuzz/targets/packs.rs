//! A replica's pack of history, with edits. No file comes back changed, and each can be written again.
//!
//! The modules are private to their crate, so they are compiled in here.
#![no_main]
#![allow(dead_code, unused_imports)]

#[path = "../../../crates/ledger/src/files/mod.rs"]
mod files;
#[path = "../../../crates/ledger/src/frame.rs"]
mod frame;

use std::{
    fs,
    path::Path,
    sync::{Arc, LazyLock},
};

use files::{Extent, Files, Key, PieceId};
use tidewater_fuzz::edits;
use tidewater_rules::{Hash, Position, Slot};
use tidewater_store::{BLOCK_BYTES, OsDisk};

const PACK: &str = "pieces/0.pack";

/// Of one block, of two and of three.
fn contents() -> impl Iterator<Item = (Key, Vec<u8>)> {
    [0, 5_000, 30, 9_000, 3_900].into_iter().zip(1..).map(|(length, slot)| {
        let first = Position { slot: Slot(slot), sequence: 0 };
        (Key::Piece(PieceId { first, digest: Hash::ZERO }), vec![slot as u8; length])
    })
}

fn open(dir: &Path) -> Files {
    let files = Files::open(Arc::new(OsDisk), dir, Arc::new(())).unwrap();
    files.begin_packing();
    files
}

static WHOLE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    let files = open(dir.path());
    contents().for_each(|(key, payload)| files.write(key, &payload).unwrap());
    fs::read(dir.path().join(PACK)).unwrap()
});

/// Gives each block that starts like a head the checksum of one, which a disk would not.
fn mend_heads(pack: &mut [u8]) {
    for block in pack.as_chunks_mut::<BLOCK_BYTES>().0.iter_mut().filter(|block| block.starts_with(b"TWPK")) {
        let checksum = crc32fast::hash(&block[8..]);
        block[4..8].copy_from_slice(&checksum.to_le_bytes());
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [flags, input @ ..] = input else { return };
    let (is_forged, mut pack) = (flags % 2 == 1, WHOLE.clone());
    // Edits count from the start of a block, so that many fall into a head's fields.
    for (block, edit) in edits(input, pack.len() / BLOCK_BYTES).take(1 + usize::from(flags / 2 % 8)) {
        let mut rest = pack.split_off(pack.len().min(block * BLOCK_BYTES));
        edit.apply(&mut rest);
        pack.append(&mut rest);
    }
    if is_forged {
        mend_heads(&mut pack);
    }
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("pieces")).unwrap();
    fs::write(dir.path().join(PACK), &pack).unwrap();

    let files = open(dir.path());
    files.list(Extent::ALL, None, usize::MAX).into_iter().for_each(|key| _ = files.read(key));
    // A forged head can give a file another's name.
    let is_true =
        |found: &[u8], payload: &[u8]| found == payload || is_forged && contents().any(|(_, any)| any == found);
    for (key, payload) in contents() {
        match files.read(key) {
            Some(found) => assert!(is_true(&found, &payload)),
            None => files.write(key, &payload).unwrap(),
        }
    }
    for files in [files, open(dir.path())] {
        assert!(contents().all(|(key, payload)| files.read(key).is_some_and(|found| is_true(&found, &payload))));
    }
});
