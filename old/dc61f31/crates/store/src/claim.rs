//! Taking a data folder into use.

use std::{io, path::Path};

use crate::{BLOCK_BYTES, Blocks, DirLock, Disk, Error, Mode, disk::is_lack_of_room};

/// Creates a data folder if need be, locks it, and makes sure that its file system has direct I/O.
pub fn claim_folder(disk: &dyn Disk, dir: &Path) -> Result<DirLock, Error> {
    disk.create_dir(dir)?;
    let lock = disk.lock(dir).map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => Error::Locked(dir.into()),
        _ => error.into(),
    })?;
    match write_directly(disk, &dir.join("probe")) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Err(Error::NoDirectIo(dir.into())),
        // A full disk must not keep a node from starting.
        Err(error) if !is_lack_of_room(&error) => Err(error.into()),
        _ => Ok(lock),
    }
}

fn write_directly(disk: &dyn Disk, path: &Path) -> io::Result<()> {
    let mut block = Blocks::default();
    block.resize(BLOCK_BYTES);
    let written = disk.open(path, Mode::WriteDirect).and_then(|file| file.write_at(0, &block));
    // An open that fails may or may not have created the file.
    _ = disk.remove(path);
    written
}
