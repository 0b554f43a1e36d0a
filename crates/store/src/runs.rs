//! Counts the runs in which a gateway has voted, in the folder's file `runs` and in a note outside it.
//!
//! Nothing in a stopped gateway's folder can show that the gateway went on to run on another. The note does, if it was not
//! put back too. It never speaks for a folder, since the key may have run on another machine.

use std::{
    io,
    path::{Path, PathBuf},
};

use tidewater_rules::Hash;

use crate::{
    folder::{Folder, optional, readable},
    mark::{checked, if_whole},
};

pub struct Runs<'a> {
    pub folder: &'a Folder,
    pub note: &'a Path,
    pub owner: Hash,
}

impl Runs<'_> {
    pub fn own_file(&self) -> PathBuf {
        self.folder.dir.join("runs")
    }

    fn read(&self, path: &Path) -> io::Result<u64> {
        let found = readable(optional(self.folder.disk.read(path)))?.and_then(|bytes| if_whole::<(Hash, u64)>(&bytes));
        Ok(found.filter(|(owner, _)| *owner == self.owner).map_or(0, |(_, count)| count))
    }

    fn write(&self, path: &Path, count: u64) -> io::Result<()> {
        self.folder.disk.replace(path, &checked(&(self.owner, count)))
    }

    /// A note that cannot be read or written must not stop the gateway.
    fn or_warn<T: Default>(&self, outcome: io::Result<T>) -> T {
        outcome.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot count this gateway's runs beside its key, so a backup may go unnoticed");
            T::default()
        })
    }

    fn noted(&self) -> u64 {
        self.or_warn(self.read(self.note))
    }

    /// Whether the gateway has voted on another folder since it last did on this one.
    pub fn is_superseded(&self) -> io::Result<bool> {
        Ok(self.read(&self.own_file())? < self.noted())
    }

    /// Lets the folder pass for the last that the gateway has voted on.
    pub fn catch_up(&self) -> io::Result<()> {
        self.write(&self.own_file(), self.noted())
    }

    /// The folder comes first, so that a crash in between does not speak against it.
    pub fn count(&self) -> io::Result<()> {
        let count = self.read(&self.own_file())?.max(self.noted()).saturating_add(1);
        self.write(&self.own_file(), count)?;
        self.or_warn(self.write(self.note, count));
        Ok(())
    }
}
