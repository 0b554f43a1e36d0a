//! Making a folder durable that somebody else may have written, as after a move or when a backup is copied in.
//!
//! A replica vouches for every file that it finds, and a fresh copy is only in the kernel's memory. Nothing shows which files
//! are copies, so every start syncs them all.

use std::{fs::File, io, path::Path};

use tidewater_store::Disk;

/// A folder can have millions of files, too many to sync one by one.
pub fn sync_file_system(dir: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(dir)?)?)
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
