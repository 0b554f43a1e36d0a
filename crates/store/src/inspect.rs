//! What a start would make of a folder, found out without changing it.

use std::{path::Path, sync::Arc};

use tidewater_rules::{Hash, Tenure};

use crate::{
    Disk, Error, Options, Owner, Store, TenureFile, folder::Folder, frame::Address, mark::Found, recover::Recovery,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Empty,
    Own,
    /// A copy of a folder that was marked for a move.
    Moved,
    /// Any other copy. A gateway that starts on it gives up its votes.
    Copy,
    /// A journal whose votes are lost already.
    WithoutVotes,
    /// It lacks something that was synced. A gateway that starts on it gives up its votes.
    Incomplete,
    /// The gateway has voted on another folder since, with the same end.
    OutOfDate,
    /// A start has to mend a record or make an index again, and only then shows whether anything is lost.
    NeedsRepair,
}

impl Store {
    /// The tenure that a start on a folder with a record would put to the ledger.
    pub fn tenure_at_start(dir: &Path, disk: Arc<dyn Disk>) -> Result<Tenure, Error> {
        let stored = TenureFile::in_folder(dir, disk.clone()).read()?;
        let ticket = Folder { disk, dir: dir.into() }.read_mark()?.and_then(|found| found.mark().ticket);
        Ok(stored.at_start(true, ticket, Hash(rand::random())))
    }

    /// Fails on another owner's journal. It reads what a start would.
    pub fn inspect(dir: &Path, owner: &Owner, options: &Options, disk: Arc<dyn Disk>) -> Result<Contents, Error> {
        let folder = &Folder { disk, dir: dir.into() };
        if folder.segments()?.is_empty() {
            return Ok(Contents::Empty);
        }
        let recovery = Recovery { folder, owner, options, first_votes: None };
        recovery.is_ownerless()?;
        let (mark, contents) = match folder.read_mark()? {
            Some(Found::Original(mark)) => (mark, Contents::Own),
            Some(Found::Copy(mark)) if mark.ticket.is_some() => (mark, Contents::Moved),
            Some(Found::Copy(mark)) => (mark, Contents::Copy),
            None => return Ok(Contents::Incomplete),
        };
        Ok(match contents {
            _ if mark.synced == Address::MAX => Contents::WithoutVotes,
            Contents::Copy => contents,
            _ => recovery.rehearse(mark.synced)?.unwrap_or(contents),
        })
    }
}
