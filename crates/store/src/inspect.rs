//! What a start would make of a folder, found out without changing it.

use std::{path::Path, sync::Arc};

use crate::{Disk, Error, Options, Owner, Store, folder::Folder, frame::Address, mark::Found, recover::Recovery};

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
