//! What a file system has left.

use std::{io, path::Path};

#[derive(Clone, Copy, Debug)]
pub struct Room {
    pub free_bytes: u64,
    /// `None` if it has no limit on files.
    pub free_inodes: Option<u64>,
}

impl Room {
    pub fn of(dir: &Path) -> io::Result<Room> {
        let room = rustix::fs::statvfs(dir)?;
        let free_inodes = (room.f_files > 0).then_some(room.f_favail);
        Ok(Room { free_bytes: room.f_bavail.saturating_mul(room.f_frsize), free_inodes })
    }
}
