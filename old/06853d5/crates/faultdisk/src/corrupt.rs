//! Damage to a data folder that no process is using.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};

/// The non-empty files under `dir`, in order of path. Keys and settings are not data, and are left out.
pub fn data_files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        let is_setting =
            path.extension().is_some_and(|extension| ["key", "toml", "json"].iter().any(|e| extension == *e));
        if path.is_dir() {
            files.extend(data_files(&path)?);
        } else if !is_setting && path.metadata()?.len() > 0 {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}

/// The length of a file without the zeros at its end, which may be only padding.
fn used_length(path: &Path) -> io::Result<u64> {
    Ok(fs::read(path)?.iter().rposition(|byte| *byte != 0).map_or(0, |last| last as u64 + 1))
}

/// Cuts between 1 and 4,096 bytes off the data in a file.
pub fn tear(path: &Path, seed: u64) -> io::Result<()> {
    let length = used_length(path)?.saturating_sub(StdRng::seed_from_u64(seed).random_range(1..=4096));
    fs::OpenOptions::new().write(true).open(path)?.set_len(length)
}

/// Flips one bit of the data in a file, if it has any.
pub fn flip_bit(path: &Path, seed: u64) -> io::Result<()> {
    let (mut rng, length) = (StdRng::seed_from_u64(seed), used_length(path)?);
    if length == 0 {
        return Ok(());
    }
    let (file, offset, mut byte) =
        (fs::OpenOptions::new().read(true).write(true).open(path)?, rng.random_range(0..length), [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset)
}

/// Tears the tail of the last `.log` file, or of the last file if there is none, and flips a bit in each of four
/// files drawn at random.
pub fn corrupt(dir: &Path, seed: u64) -> io::Result<()> {
    let (mut rng, files) = (StdRng::seed_from_u64(seed), data_files(dir)?);
    let log = files.iter().rfind(|path| path.extension().is_some_and(|extension| extension == "log"));
    let Some(last) = log.or(files.last()) else { return Ok(()) };
    tear(last, rng.random())?;
    (0..4).try_for_each(|_| flip_bit(&files[rng.random_range(0..files.len())], rng.random()))
}
