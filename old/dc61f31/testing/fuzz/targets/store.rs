//! Recovery from a data folder with edits in any of its files. What it recovers must have been written.
#![no_main]

use std::{ffi::OsString, fs, sync::Arc, sync::LazyLock};

use tidewater_fuzz::{TAPE, edits, segments};
use tidewater_rules::{Level, Record, Slot, Votes, encode};
use tidewater_store::{Options, OsDisk, Store};

fn options() -> Options {
    Options { segment_bytes: 16 << 10, ..Options::default() }
}

/// The saved fragments that follow from the genesis, and their receipts.
static RECORDS: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let (mut records, mut tip) = (Vec::new(), tidewater_rules::Header::genesis(TAPE.schedule.chain()));
    for segment in segments() {
        for fragment in &segment.fragments {
            if fragment.header().follows(&tip) {
                tip = fragment.header().header;
                let own = segment.certificates.iter().filter(|certificate| certificate.header.header == tip);
                records.extend([Record::Fragment(fragment.clone()), Record::Witnessed(fragment.id())]);
                records.extend(own.cloned().map(Record::Certificate));
            }
        }
    }
    assert!(records.len() > 20);
    records.into_iter().chain([Record::Votes(Votes { wished: Slot(2), ..Votes::default() })]).collect()
});

fn owner() -> tidewater_store::Owner {
    tidewater_store::Owner { chain: *TAPE.schedule.chain(), key: TAPE.config.key.public() }
}

static FILES: LazyLock<Vec<(OsString, Vec<u8>)>> = LazyLock::new(|| {
    let dir = tempfile::tempdir().unwrap();
    let (writer, ..) = Store::open(dir.path(), &owner(), options(), Arc::new(OsDisk)).unwrap();
    RECORDS.iter().cloned().for_each(|record| writer.append(record));
    drop(writer);
    let files = fs::read_dir(dir.path()).unwrap().map(Result::unwrap);
    let mut files: Vec<_> = files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect();
    files.sort();
    // Space that is only reserved would take most of the edits.
    files.iter_mut().for_each(|(_, bytes)| bytes.truncate(bytes.iter().rposition(|b| *b != 0).map_or(0, |at| at + 64)));
    files
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (dir, mut files) = (tempfile::tempdir().unwrap(), FILES.clone());
    edits(input, FILES.len()).for_each(|(file, edit)| edit.apply(&mut files[file].1));
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    let Ok((_writer, log, recovered)) = Store::open(dir.path(), &owner(), options(), Arc::new(OsDisk)) else {
        return;
    };
    let written: Vec<_> = RECORDS.iter().map(encode).collect();
    assert!(recovered.records.iter().all(|record| written.contains(&encode(record))));
    for fragment in log.read(0, 1 << 20, Level::Saved).unwrap_or_default().fragments {
        assert!(written.contains(&encode(&Record::Fragment(fragment))));
    }
});
