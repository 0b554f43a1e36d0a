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
}

impl Store {
    /// Fails on another owner's journal. It reads no records, so it finds no damage among them.
    pub fn inspect(dir: &Path, owner: &Owner, disk: Arc<dyn Disk>) -> Result<Contents, Error> {
        let folder = &Folder { disk, dir: dir.into() };
        if folder.segments()?.is_empty() {
            return Ok(Contents::Empty);
        }
        Recovery { folder, owner, options: &Options::default(), first_votes: None }.is_ownerless()?;
        Ok(match folder.read_mark()? {
            Some(Found::Original(mark) | Found::Copy(mark)) if mark.synced == Address::MAX => Contents::WithoutVotes,
            Some(Found::Original(_)) => Contents::Own,
            Some(Found::Copy(mark)) if mark.ticket.is_some() => Contents::Moved,
            Some(Found::Copy(_)) => Contents::Copy,
            None => Contents::WithoutVotes,
        })
    }
}
