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
        } else if !is_setting && path.metadata().is_ok_and(|found| found.len() > 0) {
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

/// Cuts a journal's segment off after its last frame, so that a tear hits that and not a copy. Other files stay whole.
fn drop_copies(path: &Path) -> io::Result<()> {
    let (bytes, mut end) = (fs::read(path)?, 0);
    let word = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize);
    while let Some(length) = word(end + 4).filter(|length| *length > 0 && word(end + 8) == Some(end)) {
        end += 16 + length;
    }
    if (1..bytes.len()).contains(&end) {
        fs::OpenOptions::new().write(true).open(path)?.set_len(end as u64)
    } else {
        Ok(())
    }
}

/// Tears the tail of the last `.log` file, or of the last file if there is none, and flips a bit in each of four
/// files drawn at random, and in each mapped file of recent promises.
pub fn corrupt(dir: &Path, seed: u64) -> io::Result<()> {
    crate::drop_unsynced_appends(dir)?;
    let mut rng = StdRng::seed_from_u64(seed);
    let is_mapped = |path: &PathBuf| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("recent-"));
    let (mapped, files): (Vec<_>, Vec<_>) = data_files(dir)?.into_iter().partition(is_mapped);
    mapped.iter().try_for_each(|path| flip_bit(path, seed))?;
    let log = files.iter().rfind(|path| path.extension().is_some_and(|extension| extension == "log"));
    let Some(last) = log.or(files.last()) else { return Ok(()) };
    log.into_iter().try_for_each(|log| drop_copies(log))?;
    tear(last, rng.random())?;
    (0..4).try_for_each(|_| flip_bit(&files[rng.random_range(0..files.len())], rng.random()))
}
