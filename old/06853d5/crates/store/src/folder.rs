//! The files of a data folder.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{Disk, DiskFile, Mode, frame::Address};

/// Identifies a segment file and its index. The salt seeds their checksums, so that neither what a reused file held
/// before nor a user's payload can pass for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    pub number: u32,
    pub salt: u32,
}

impl Name {
    pub fn checksum(self, bytes: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.salt);
        hasher.update(bytes);
        hasher.finalize().to_le_bytes()
    }
}

#[derive(Clone)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub dir: PathBuf,
}

impl Folder {
    pub fn segment(&self, name: Name) -> PathBuf {
        self.dir.join(format!("{:010}-{:08x}.log", name.number, name.salt))
    }

    pub fn index(&self, name: Name) -> PathBuf {
        self.segment(name).with_extension("idx")
    }

    /// A pruned segment file that waits to be used again.
    pub fn spare(&self) -> PathBuf {
        self.dir.join("spare")
    }

    fn mark(&self) -> PathBuf {
        self.dir.join("synced")
    }

    pub fn segments(&self) -> io::Result<BTreeMap<u32, Name>> {
        let parse = |file: &str| {
            let (number, salt) = file.strip_suffix(".log")?.split_once('-')?;
            let name = Name { number: number.parse().ok()?, salt: u32::from_str_radix(salt, 16).ok()? };
            (self.segment(name) == self.dir.join(file)).then_some((name.number, name))
        };
        Ok(self.disk.list(&self.dir)?.iter().filter_map(|file| parse(file)).collect())
    }

    /// Says whether there was such a file.
    fn remove(&self, path: &Path) -> io::Result<bool> {
        Ok(optional(self.disk.remove(path))?.is_some())
    }

    pub fn remove_index(&self, name: Name) -> io::Result<bool> {
        self.remove(&self.index(name).with_added_extension("tmp"))?;
        self.remove(&self.index(name))
    }

    pub fn remove_segment(&self, name: Name) -> io::Result<()> {
        self.remove_index(name)?;
        self.remove(&self.segment(name)).map(drop)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_dir(&self.dir)
    }

    /// An address up to which the journal is known to have been synced. `None` if that file is missing or damaged.
    pub fn read_mark(&self) -> io::Result<Option<Address>> {
        let bytes = optional(self.disk.read(&self.mark()))?.unwrap_or_default();
        let mark: Option<(Address, u32)> = borsh::from_slice(&bytes).ok();
        Ok(mark.filter(|(_, checksum)| *checksum == crc32fast::hash(&bytes[..8])).map(|(address, _)| address))
    }

    pub fn reset_mark(&self, synced: Address) -> io::Result<()> {
        self.disk.replace(&self.mark(), &encode_mark(synced))
    }

    pub fn open_mark(&self) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open(&self.mark(), Mode::Write)
    }
}

pub fn encode_mark(synced: Address) -> Vec<u8> {
    let mut bytes = tidewater_rules::encode(&synced);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Turns "no such file" into `None`.
pub fn optional<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
