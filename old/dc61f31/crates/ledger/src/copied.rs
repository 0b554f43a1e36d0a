//! Making a folder durable that somebody else may have written, as after a move or when a backup is copied in.
//!
//! A replica vouches for every file that it finds, and a fresh copy is only in the kernel's memory. Nothing shows which files
//! are copies, so every start syncs them all.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use tidewater_store::Disk;

/// A folder can have millions of files. More than this take too long to sync one by one.
const FEW_FILES: usize = 1_000;

/// A sync of the whole file system waits for all that other programs have written, so a small folder does without.
pub fn sync_file_system(dir: &Path) -> io::Result<()> {
    // Such as `lost+found` and the folder above may be closed to this user.
    let sync = |path: &PathBuf| File::open(path)?.sync_all();
    let paths = few_paths(dir).ok().flatten();
    if paths.is_none_or(|paths| paths.iter().chain([&dir.join("..")]).try_for_each(sync).is_err()) {
        rustix::fs::syncfs(File::open(dir)?)?;
    }
    Ok(())
}

/// The folder and all that is in it, unless those are many.
fn few_paths(dir: &Path) -> io::Result<Option<Vec<PathBuf>>> {
    let (mut paths, mut listed) = (vec![dir.to_owned()], 0);
    while let Some(path) = paths.get(listed).cloned().filter(|_| paths.len() <= FEW_FILES) {
        if path.is_dir() {
            for entry in path.read_dir()?.take(FEW_FILES) {
                paths.push(entry?.path());
            }
        }
        listed += 1;
    }
    Ok((paths.len() <= FEW_FILES).then_some(paths))
}

/// Calls `sync` if the folder has blocks or pieces.
pub fn adopt(disk: &dyn Disk, dir: &Path, sync: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let has_files = disk.list(dir)?.iter().any(|name| ["blocks", "pieces"].contains(&name.as_str()));
    if has_files { sync(dir) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use tidewater_store::OsDisk;

    use super::*;

    #[test]
    fn a_small_folder_is_synced_file_by_file_at_any_depth() {
        let dir = tempfile::tempdir().unwrap();
        let inner = dir.path().join("pieces/0/0");
        std::fs::create_dir_all(&inner).unwrap();
        File::create(inner.join("piece")).unwrap();
        let paths = few_paths(dir.path()).unwrap().unwrap();
        assert!(inner.join("piece").ancestors().take(5).all(|path| paths.contains(&path.to_owned())));
        (0..FEW_FILES).for_each(|name| _ = File::create(inner.join(name.to_string())).unwrap());
        assert_eq!(few_paths(dir.path()).unwrap(), None);
    }

    #[test]
    fn files_that_are_copied_into_a_replicas_own_folder_are_synced_at_every_start() {
        let dir = tempfile::tempdir().unwrap();
        let is_synced = || adopt(&OsDisk, dir.path(), |_| Err(io::ErrorKind::Other.into())).is_err();
        assert!(!is_synced());
        std::fs::create_dir(dir.path().join("pieces")).unwrap();
        assert!(is_synced());
        adopt(&OsDisk, dir.path(), sync_file_system).unwrap();
        assert!(is_synced());
    }
}
