//! Taking the operator's word for a copy, before or after the node has started on it.
//!
//! A node that doubts a copy gives up its votes, and keeps a full record from then on. So the file `copied.votes` holds what
//! the copy had, and together they are all that the node ever voted, if the copy was complete. A further copy adds its votes.
//!
//! That holds only until the node gives up its votes for another reason. So the start after the verdict removes the file if the
//! copy was believed, and otherwise renames it to `copied.votes.SLOT`, which counts only while the votes cover from that slot.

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

const COPIED_VOTES: &str = "copied.votes";

impl Folder {
    /// With `since`, the file whose votes were given up for those.
    fn copied_votes(&self, since: Option<&Votes>) -> PathBuf {
        let name = since.map_or(COPIED_VOTES.into(), |since| format!("{COPIED_VOTES}.{}", since.covers_from.0));
        self.dir.join(name)
    }

    fn copied_votes_files(&self) -> io::Result<Vec<PathBuf>> {
        let names = self.disk.list(&self.dir)?.into_iter().filter(|name| name.starts_with(COPIED_VOTES));
        Ok(names.map(|name| self.dir.join(name)).collect())
    }

    fn read_copied_votes(&self, since: Option<&Votes>) -> io::Result<Option<Votes>> {
        Ok(readable(optional(self.disk.read(&self.copied_votes(since))))?.and_then(|bytes| if_whole(&bytes)))
    }

    /// What the journal's `votes` lack because a copy was doubted.
    fn given_up_votes(&self, votes: Option<&Votes>) -> io::Result<Option<Votes>> {
        let awaiting_verdict = self.read_copied_votes(None)?;
        if awaiting_verdict.is_some() || votes.is_none() { Ok(awaiting_verdict) } else { self.read_copied_votes(votes) }
    }

    /// Keeps only what belongs to `votes`, which are not those that an earlier copy brought along.
    pub fn review_copied_votes(&self, votes: &Votes) -> io::Result<()> {
        let kept = self.copied_votes(Some(votes));
        if votes.is_record() && self.read_copied_votes(None)?.is_some_and(|old| old.covers_from < votes.covers_from) {
            match self.disk.rename(&self.copied_votes(None), &kept) {
                Err(error) if is_lack_of_room(&error) => {}
                renamed => renamed.and_then(|()| self.sync())?,
            }
        }
        self.drop_copied_votes_but(Some(if votes.is_record() { kept } else { self.copied_votes(None) }))
    }

    /// Keeps the votes of a copy that may be doubted. A full disk must not keep a node from starting, so that takes room.
    pub fn keep_copied_votes(&self, votes: Option<&Votes>) -> io::Result<()> {
        let Some(votes) = votes.filter(|votes| votes.is_record()) else { return Ok(()) };
        let all = self.given_up_votes(Some(votes))?.map_or(votes.clone(), |old| joined(old, votes.clone()));
        match self.disk.replace(&self.copied_votes(None), &checked(&all)) {
            Err(error) if is_lack_of_room(&error) => Ok(()),
            outcome => outcome,
        }
    }

    pub fn drop_copied_votes(&self) -> io::Result<()> {
        self.drop_copied_votes_but(None)
    }

    fn drop_copied_votes_but(&self, kept: Option<PathBuf>) -> io::Result<()> {
        for path in self.copied_votes_files()?.into_iter().filter(|path| Some(path) != kept.as_ref()) {
            self.disk.remove(&path)?;
            self.sync()?;
        }
        Ok(())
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
    /// Says whether that has changed anything. After a failure at any step, it can be done again.
    pub fn vouch(&self) -> Result<bool, Error> {
        let folder = self.folder;
        let was_superseded = self.forget_later_run()?;
        let was_copy = match folder.read_mark()? {
            Some(Found::Copy(mark)) if mark.synced != Address::MAX => self.accept(mark).map(|()| true)?,
            Some(Found::Original(mark)) if mark.copied => self.accept(mark).map(|()| true)?,
            _ => false,
        };
        let has_given_back = !folder.copied_votes_files()?.is_empty() && self.give_back()?;
        Ok(was_superseded || was_copy || has_given_back)
    }

    /// The votes in the journal are believed from now on.
    fn accept(&self, mark: Mark) -> Result<(), Error> {
        let had_room = self.folder.reset_mark(Mark { copied: false, ..mark })?;
        had_room.then_some(()).ok_or(Error::Io(io::ErrorKind::StorageFull.into()))
    }

    fn give_back(&self) -> Result<bool, Error> {
        // First, since it drops the copy's votes if they are out of date, or if it finds damage.
        let (journal, recovered) = self.run()?;
        let since = recovered.votes.filter(Votes::is_record);
        let Some(copied) = self.folder.given_up_votes(since.as_ref())? else { return Ok(false) };
        journal.append(Item::Record(Record::Votes(joined(copied, since.unwrap_or_default()))));
        sync_new_segment(journal)?;
        self.folder.drop_copied_votes()?;
        Ok(true)
    }
}
