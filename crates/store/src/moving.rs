//! Marking a folder for a move, and the file `incarnation`, which holds the folder's [`Tenure`].

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidewater_rules::{Tenure, Votes};

use crate::{
    Disk, Error,
    folder::{Folder, optional, readable},
    mark::{Found, Mark, checked, if_whole},
    recover::Recovery,
};

pub struct TenureFile {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl TenureFile {
    pub fn in_folder(dir: &Path, disk: Arc<dyn Disk>) -> TenureFile {
        TenureFile { disk, path: dir.join("incarnation") }
    }

    /// A folder whose file is missing or damaged goes by the first name, which costs it its votes if it had another.
    pub fn read(&self) -> io::Result<Tenure> {
        Ok(readable(optional(self.disk.read(&self.path)))?.and_then(|bytes| if_whole(&bytes)).unwrap_or_default())
    }

    pub fn write(&self, tenure: &Tenure) -> io::Result<()> {
        self.disk.replace(&self.path, &checked(tenure))
    }
}

impl Folder {
    fn tenure(&self) -> TenureFile {
        TenureFile::in_folder(&self.dir, self.disk.clone())
    }

    /// Makes a copy with a ticket the node's own folder. The name that another has drawn for that ticket goes first, or this one
    /// would pass for that folder's retry.
    pub fn adopt_copy(&self, mark: Mark) -> io::Result<()> {
        optional(self.disk.remove(&self.tenure().path))?;
        self.sync()?;
        self.reset_mark(mark).map(drop)
    }
}

impl Recovery<'_> {
    /// It needs no room on the disk.
    pub fn mark_move(&self) -> Result<(), Error> {
        let folder = self.folder;
        if matches!(folder.read_mark()?, Some(Found::Copy(_))) {
            return Err(Error::Copy);
        }
        if folder.segments()?.is_empty() {
            return Err(Error::NoVotes);
        }
        let ((journal, recovered), tenure) = (self.run()?, folder.tenure().read()?);
        let ticket = match recovered.ticket {
            _ if !recovered.votes.as_ref().is_some_and(Votes::is_record) => return Err(Error::NoVotes),
            Some(untried) if tenure.ticket != Some(untried) => untried,
            _ if tenure.is_pending => return Err(Error::Pending),
            _ => tenure.folder,
        };
        let mark = Mark { synced: journal.state.lock().synced, ticket: Some(ticket), bound: None };
        // A new file, since the gateway will go on elsewhere and so outdate the backups of this one.
        if !folder.reset_mark(mark)? {
            let file = folder.open_mark()?;
            file.write(mark)?;
            file.sync()?;
        }
        Ok(())
    }
}
