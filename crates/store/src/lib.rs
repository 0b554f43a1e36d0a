//! A node's journal, and the readers' view of the log.

mod disk;
mod types;

pub use disk::{BLOCK_BYTES, Blocks, DirLock, Disk, DiskFile, Mode, OsDisk};
pub use types::{Error, Lengths, Notice, Options, ReadError};
