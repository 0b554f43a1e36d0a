//! Making a folder durable that somebody else has written, as after a move.
//!
//! A replica vouches for every file that it finds, and a fresh copy is only in the kernel's memory. So the file `home` names its own
//! identity, which no copy has, and a start that finds no such file syncs everything first.

use std::{fs::File, io, path::Path};

use tidewater_rules::encode;
use tidewater_store::{Disk, Mode};

/// A folder can have millions of files, too many to sync one by one.
pub fn sync_file_system(dir: &Path) -> io::Result<()> {
    Ok(rustix::fs::syncfs(File::open(dir)?)?)
}

/// Calls `sync` if the folder has files of an archive, and is not known to be the one that they were written to.
pub fn adopt(disk: &dyn Disk, dir: &Path, sync: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    let path = dir.join("home");
    let is_home = || io::Result::Ok(disk.read(&path)? == encode(&disk.open(&path, Mode::Read)?.identity()?));
    if is_home().unwrap_or(false) {
        return Ok(());
    }
    if disk.list(dir)?.iter().any(|name| ["blocks", "pieces"].contains(&name.as_str())) {
        sync(dir)?;
    }
    // It needs no sync, since its loss only repeats this.
    let file = disk.open(&path, Mode::Write)?;
    file.set_size(0)?;
    file.reserve();
    file.write_at(0, &encode(&file.identity()?))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_store::OsDisk;

    use super::*;

    #[test]
    fn a_copy_is_synced_until_that_has_worked_and_a_replicas_own_folder_never() {
        let (own, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let is_synced = |dir: &Path| adopt(&OsDisk, dir, |_| Err(io::ErrorKind::Other.into())).is_err();
        assert!(!is_synced(own.path()));
        [&own, &copy].iter().for_each(|dir| fs::create_dir(dir.path().join("blocks")).unwrap());
        assert!(!is_synced(own.path()));
        fs::copy(own.path().join("home"), copy.path().join("home")).unwrap();
        assert!(is_synced(copy.path()) && is_synced(copy.path()));
        adopt(&OsDisk, copy.path(), sync_file_system).unwrap();
        assert!(!is_synced(copy.path()));

        // A backup that is copied over the folder keeps the file's inode, and frees its reserve.
        let home = own.path().join("home");
        fs::write(&home, fs::read(&home).unwrap()).unwrap();
        assert!(is_synced(own.path()));
    }
}
