//! Unsynced appends that reach the real disk at once, and are cut off again before the folder is next used.
//!
//! Holding them in memory would turn a node's steady writing into one burst at each sync, which no power cut does.

use std::{fs::File, io, path::Path};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};

use crate::data_files;

/// The extended attribute that holds a file's length before its unsynced appends. It outlives a killed process.
const SYNCED_LENGTH: &str = "user.tidewater.synced";

pub(crate) fn mark(file: &File, length: u64) -> io::Result<()> {
    Ok(fsetxattr(file, SYNCED_LENGTH, &length.to_le_bytes(), XattrFlags::empty())?)
}

pub(crate) fn unmark(file: &File) -> io::Result<()> {
    Ok(fremovexattr(file, SYNCED_LENGTH)?)
}

/// Completes the power loss of a killed process that used [`crate::FaultDisk::with_early_appends`] under `dir`.
pub fn drop_unsynced_appends(dir: &Path) -> io::Result<()> {
    for path in data_files(dir)? {
        let mut length = [0; 8];
        if getxattr(&path, SYNCED_LENGTH, &mut length).is_ok() {
            let file = File::options().write(true).open(path)?;
            file.set_len(u64::from_le_bytes(length))?;
            unmark(&file)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewater_store::{Disk, Mode};

    use super::*;
    use crate::FaultDisk;

    #[test]
    fn a_killed_process_loses_exactly_what_it_had_not_synced() {
        for write_through in [false, true] {
            let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::with_early_appends());
            disk.set_volatile(true);
            let path = dir.path().join("data");
            let file = disk.open(&path, Mode::Write).unwrap();
            file.write_at(0, &[1; 5_000]).unwrap();
            file.sync().unwrap();
            file.write_at(4_000, &[2; 6_000]).unwrap();
            file.write_at(9_000, &[3; 3_000]).unwrap();
            let written = [&[1; 4_000][..], &[2; 5_000], &[3; 3_000]].concat();
            assert_eq!(disk.read(&path).unwrap(), written);
            assert_eq!(path.metadata().unwrap().len(), 12_000);
            disk.set_volatile(!write_through);
            drop((file, disk));
            drop_unsynced_appends(dir.path()).unwrap();
            assert_eq!(std::fs::read(&path).unwrap(), if write_through { written } else { vec![1; 5_000] });
        }
    }
}
