//! The files of a data folder.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{BLOCK_BYTES, Disk, Error, Mode, disk::is_damage};

/// Identifies a segment file and its index. The salt seeds their checksums, so that neither what a reused file held
/// before nor a user's payload can pass for a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    pub number: u32,
    pub salt: u32,
}

pub fn checksum(salt: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize()
}

impl Name {
    pub fn checksum(self, bytes: &[u8]) -> [u8; 4] {
        checksum(self.salt, bytes).to_le_bytes()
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

    pub fn mark(&self) -> PathBuf {
        self.dir.join("synced")
    }

    pub fn segments(&self) -> Result<BTreeMap<u32, Name>, Error> {
        let parse = |file: &str| {
            let (number, salt) = file.strip_suffix(".log")?.split_once('-')?;
            let name = Name { number: number.parse().ok()?, salt: u32::from_str_radix(salt, 16).ok()? };
            (self.segment(name) == self.dir.join(file)).then_some((name.number, name))
        };
        let found: Vec<_> = self.disk.list(&self.dir)?.iter().filter_map(|file| parse(file)).collect();
        let segments = BTreeMap::from_iter(found.iter().copied());
        if segments.len() == found.len() { Ok(segments) } else { Err(Error::Mixed) }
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

    /// Frees what lies past the end of a finished segment, such as the rest of a larger file that it has reused.
    pub fn trim(&self, name: Name, length: u32) -> io::Result<()> {
        let (path, needed) = (self.segment(name), u64::from(length).next_multiple_of(BLOCK_BYTES as u64));
        // Opening a deleted file to write would hide that it is gone.
        if self.disk.open(&path, Mode::Read)?.size()? > needed {
            self.disk.open(&path, Mode::Write)?.set_size(needed)?;
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_dir(&self.dir)
    }
}

/// Turns "no such file" into `None`.
pub fn optional<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Turns a sector that cannot be read into `None`, as a wrong checksum gives.
pub fn readable<T>(result: io::Result<Option<T>>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_damage(&error) => {
            tracing::warn!(%error, "part of the journal is unreadable");
            Ok(None)
        }
        result => result,
    }
}
