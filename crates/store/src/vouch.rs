//! Taking the operator's word for a copy, before or after the node has started on it.
//!
//! A node that doubts a copy gives up its votes, and keeps a full record from then on. So the file `copied.votes` holds what
//! the copy had, and together they are all that the node ever voted, if the copy was complete.

use std::{io, path::PathBuf};

use tidewater_rules::{Record, Votes};

use crate::{
    Error,
    disk::is_lack_of_room,
    folder::{Folder, optional, readable},
    frame::{Address, Item},
    mark::{Found, Mark, checked, if_whole},
    recover::Recovery,
    sync_new_segment,
};

impl Folder {
    fn copied_votes(&self) -> PathBuf {
        self.dir.join("copied.votes")
    }

    /// A full disk must not keep a node from starting, so without room nothing is kept.
    pub fn keep_copied_votes(&self, votes: Option<&Votes>) -> io::Result<()> {
        match votes.map(|votes| self.disk.replace(&self.copied_votes(), &checked(votes))) {
            Some(Err(error)) if is_lack_of_room(&error) => self.drop_copied_votes(),
            Some(outcome) => outcome,
            None => self.drop_copied_votes(),
        }
    }

    pub fn drop_copied_votes(&self) -> io::Result<()> {
        optional(self.disk.remove(&self.copied_votes()))?.map_or(Ok(()), |()| self.sync())
    }

    fn read_copied_votes(&self) -> io::Result<Option<Votes>> {
        Ok(readable(optional(self.disk.read(&self.copied_votes())))?.and_then(|bytes| if_whole(&bytes)))
    }
}

fn joined(copied: Votes, since: Votes) -> Votes {
    let mut armed = [copied.armed, since.armed].concat();
    armed.sort_unstable();
    armed.dedup();
    Votes {
        wished: copied.wished.max(since.wished),
        armed,
        sealed: copied.sealed.max(since.sealed),
        covers_from: copied.covers_from,
        signed_off_below: copied.signed_off_below.max(since.signed_off_below),
    }
}

impl Recovery<'_> {
    /// Says whether that has changed anything.
    pub fn vouch(&self) -> Result<bool, Error> {
        let folder = self.folder;
        match folder.read_mark()? {
            Some(Found::Copy(mark)) if mark.synced != Address::MAX => self.accept(mark),
            Some(Found::Original(mark)) if mark.copied => self.accept(mark),
            Some(Found::Original(_)) if folder.read_copied_votes()?.is_some() => self.give_back(),
            _ => Ok(false),
        }
    }

    /// The node has not yet given up the copy's votes.
    fn accept(&self, mark: Mark) -> Result<bool, Error> {
        self.folder.drop_copied_votes()?;
        let had_room = self.folder.reset_mark(Mark { copied: false, ..mark })?;
        had_room.then_some(true).ok_or(Error::Io(io::ErrorKind::StorageFull.into()))
    }

    fn give_back(&self) -> Result<bool, Error> {
        // First, since it drops the copy's votes if it finds damage.
        let (journal, recovered) = self.run()?;
        let is_given_up =
            |copied: &Votes| recovered.votes.as_ref().is_none_or(|now| now.covers_from > copied.covers_from);
        let Some(copied) = self.folder.read_copied_votes()?.filter(is_given_up) else { return Ok(false) };
        journal.append(Item::Record(Record::Votes(joined(copied, recovered.votes.unwrap_or_default()))));
        sync_new_segment(journal)?;
        self.folder.drop_copied_votes()?;
        Ok(true)
    }
}
