//! A replica's files as they lie on its disk, loose or in packs, read by the manual's description.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const BLOCK: usize = 4096;

#[derive(Clone)]
pub struct Stored {
    pub name: String,
    /// Its own, or its pack's.
    pub path: PathBuf,
    pub frame: Vec<u8>,
    /// In its pack.
    place: Option<Range<usize>>,
}

/// The whole frame at the start of `bytes`, sound or not.
fn frame(mut bytes: impl Iterator<Item = u8>) -> Option<Vec<u8>> {
    let mut frame = Vec::from_iter(bytes.by_ref().take(16));
    let length = u32::from_le_bytes(frame.get(12..16)?.try_into().unwrap()) as usize;
    frame.extend(bytes.take(length));
    (frame.len() == 16 + length).then_some(frame)
}

fn in_pack(path: &Path, bytes: &[u8]) -> Vec<Stored> {
    let blocks = bytes.as_chunks::<BLOCK>().0;
    let read = |first: usize| {
        let (name, start) = blocks[first][17..].split_at(blocks[first][16].into());
        let frame = frame(start.iter().chain(blocks[first + 1..].iter().flat_map(|block| &block[1..])).copied())?;
        let end = first + 1 + frame.len().saturating_sub(start.len()).div_ceil(BLOCK - 1);
        let name = String::from_utf8_lossy(name).into();
        Some(Stored { name, path: path.into(), frame, place: Some(first * BLOCK..end * BLOCK) })
    };
    (0..blocks.len()).filter(|first| blocks[*first].starts_with(b"TWPK")).filter_map(read).collect()
}

/// Those in the folder `kind`, by name. The replica may be running.
pub fn stored(dir: &Path, kind: &str) -> Vec<Stored> {
    let mut found = Vec::new();
    for path in tidewater_faultdisk::data_files(&dir.join(kind)).unwrap_or_default() {
        let (name, bytes) =
            (path.strip_prefix(dir).unwrap().display().to_string(), fs::read(&path).unwrap_or_default());
        match name.ends_with(".pack") {
            true => found.extend(in_pack(&path, &bytes)),
            false => found.extend(frame(bytes.into_iter()).map(|frame| Stored { name, path, frame, place: None })),
        }
    }
    BTreeMap::from_iter(found.into_iter().map(|file| (file.name.clone(), file))).into_values().collect()
}

pub fn stored_block(dir: &Path, height: u64) -> Stored {
    let name = format!("blocks/{}/{height}", height >> 12);
    stored(dir, "blocks").into_iter().find(|file| file.name == name).expect("it lacks that block")
}

/// Whether `dir` has each of these with the same contents.
pub fn are_intact(dir: &Path, files: &[Stored]) -> bool {
    let now = stored(dir, files[0].name.split('/').next().unwrap());
    files.iter().all(|file| now.iter().any(|found| (&found.name, &found.frame) == (&file.name, &file.frame)))
}

impl Stored {
    fn open(&self) -> fs::File {
        fs::File::options().read(true).write(true).open(&self.path).unwrap()
    }

    pub fn remove(&self) {
        match &self.place {
            Some(place) => self.open().write_all_at(&vec![0; place.len()], place.start as u64).unwrap(),
            None => fs::remove_file(&self.path).unwrap(),
        }
    }

    /// Flips a bit of its payload. A second call mends it.
    pub fn flip(&self) {
        let at = 100 + self.place.as_ref().map_or(0, |place| place.start + 17 + self.name.len()) as u64;
        let (file, mut byte) = (self.open(), [0]);
        file.read_exact_at(&mut byte, at).and_then(|()| file.write_all_at(&[byte[0] ^ 1], at)).unwrap();
    }
}
