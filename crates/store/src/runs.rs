//! A note outside the folder, of the first slot that a gateway's latest run has taken part in.
//!
//! Nothing on an old snapshot of a volume can show that the gateway has run since. The note does, if it was not
//! put back too: a run takes part only in later slots than any before it. It never speaks for a folder, since the key may have
//! run on another machine.
//!
//! A second file beside it says how far that run's folder was synced. A backup from the same run that is written into the existing
//! files changes nothing else that a start could see.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidewater_rules::{Hash, Record, Slot};

use crate::{
    Disk, DiskFile, Identity, Mode, Owner,
    folder::optional,
    frame::Address,
    mark::{checked, if_whole},
    view::View,
};

/// How far the present run has come.
#[derive(Clone, Copy, Default)]
pub struct Run {
    /// From its first votes, a bound on its horizon.
    wished: Option<Slot>,
    /// It has given a receipt in this slot, or may vote for a checkpoint there. A run that only waits with the chain never
    /// comes to that, so a start on the wrong folder need not cost the right one its votes.
    pub took_part: Option<Slot>,
}

impl Run {
    pub fn follow(&mut self, record: &Record) {
        match (self.wished, record) {
            _ if self.took_part.is_some() => {}
            (_, Record::Witnessed(id)) => self.took_part = Some(id.position.slot),
            (None, Record::Votes(votes)) if votes.is_record() => self.wished = Some(votes.wished),
            (Some(wished), Record::Certificate(new)) if new.header.slot > wished => {
                self.took_part = Some(new.header.slot)
            }
            _ => {}
        }
    }
}

pub struct Note<'a> {
    pub disk: &'a dyn Disk,
    /// See [`crate::Options::runs_note`].
    pub path: &'a Path,
    pub owner: Hash,
}

impl Note<'_> {
    /// The owner's file, and what it says. If the key has run on another chain first, that one keeps the plain name.
    fn read(&self) -> io::Result<(PathBuf, Option<Slot>)> {
        let further = self.path.with_added_extension(&self.owner.to_string()[..16]);
        let (path, bytes) = match optional(self.disk.read(&further))? {
            Some(bytes) => (further.as_path(), bytes),
            None => (self.path, optional(self.disk.read(self.path))?.unwrap_or_default()),
        };
        // Release 0.3.0 noted an arming vote too.
        let with_arming = || if_whole(&bytes).map(|(owner, slot, _): (Hash, _, Option<[Slot; 2]>)| (owner, slot));
        Ok(match if_whole(&bytes).map(|(owner, slot)| (owner, Some(slot))).or_else(with_arming) {
            Some((owner, took_part)) if owner == self.owner => (path.into(), took_part),
            Some(_) => (further, None),
            None => (path.into(), None),
        })
    }

    /// The slot in the note, if the journal has nothing of it.
    pub fn beyond(&self, view: &View) -> Option<Slot> {
        let (_, took_part) = self.read().inspect_err(warn).ok()?;
        let staged = view.staged.values().map(|fresh| fresh.row.header.slot);
        let witnessed = view.witnessed.iter().map(|(_, id)| id.position.slot);
        let reached = staged.chain(witnessed).fold(view.checkpoint.header.slot, Slot::max);
        took_part.filter(|slot| *slot > reached)
    }

    /// The journal must have synced its records of that slot.
    pub fn write(&self, took_part: Slot) -> io::Result<()> {
        let path = self.read().map_or_else(|_| self.path.into(), |(path, _)| path);
        self.disk.replace(&path, &checked(&(self.owner, took_part)))
    }

    fn progress_path(&self) -> io::Result<PathBuf> {
        Ok(self.read()?.0.with_added_extension("synced"))
    }

    pub fn open_progress(&self) -> io::Result<Progress> {
        Ok(Progress { file: self.disk.open(&self.progress_path()?, Mode::Write)?, owner: self.owner })
    }

    /// Whether the folder whose file `synced` is `mark` was once synced beyond `end`. The note says nothing of another folder.
    pub fn was_synced_beyond(&self, mark: &Identity, end: Address) -> bool {
        let bytes = self.progress_path().and_then(|path| optional(self.disk.read(&path))).inspect_err(warn);
        let noted = bytes.ok().flatten().and_then(|bytes| if_whole::<(Hash, Identity, Address)>(&bytes));
        noted.is_some_and(|(owner, noted, synced)| owner == self.owner && noted.survives_in(mark) && synced > end)
    }
}

/// The second file. It is only a lower bound, so it is written in place and left to the page cache.
pub struct Progress {
    file: Arc<dyn DiskFile>,
    owner: Hash,
}

impl Progress {
    pub fn write(&self, mark: Identity, synced: Address) -> io::Result<()> {
        self.file.write_at(0, &checked(&(self.owner, mark, synced)))
    }
}

/// The file in which `owner`'s runs are noted, or would be, if [`crate::Options::runs_note`] is `path`.
pub fn runs_note_of(owner: &Owner, path: &Path, disk: &dyn Disk) -> PathBuf {
    Note { disk, path, owner: owner.hash() }.read().map_or_else(|_| path.into(), |(path, _)| path)
}

/// A note that cannot be read or written must not stop the gateway.
pub fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot note this gateway's runs beside its key, so a backup may go unnoticed");
}
