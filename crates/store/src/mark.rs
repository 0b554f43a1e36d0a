//! The file `synced`: how far the journal is on disk, and whether the folder is the one that the node last ran on.
//!
//! Every sync changes this file, so any backup that is put back has to replace or overwrite it. The file names its own
//! [`Identity`], and a running node [replaces it](crate::marker) once it may have been copied. So no backup that lacks a vote
//! names the file that it comes back as. [The note of runs](crate::runs) exposes snapshots of the volume.

use std::{io, path::PathBuf, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::Hash;

use crate::{
    DiskFile, Identity, Mode,
    disk::is_lack_of_room,
    folder::{Folder, optional, readable},
    frame::Address,
};

/// The address and its checksum. Releases up to 0.2.0 wrote no more.
const SHORT_BYTES: usize = 12;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// The journal has been synced at least this far.
    pub synced: Address,
    /// See [`tidewater_rules::Recovered::ticket`].
    pub ticket: Option<Hash>,
    /// No frame had been written from here on. So one that is found there shows that the kernel has lost this file's later
    /// contents, as in a power cut, and that all which can still be read is on the disk. It is stored in the ticket's place,
    /// if there is none.
    pub bound: Option<Address>,
}

/// What the file says, and whether it is the very file that was written.
pub enum Found {
    Original(Mark),
    Copy(Mark),
}

impl Found {
    pub fn mark(self) -> Mark {
        let (Found::Original(mark) | Found::Copy(mark)) = self;
        mark
    }
}

pub fn checked<T: BorshSerialize>(value: &T) -> Vec<u8> {
    let mut bytes = tidewater_rules::encode(value);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

pub fn if_whole<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let (value, checksum) = bytes.split_last_chunk()?;
    borsh::from_slice(value).ok().filter(|_| *checksum == crc32fast::hash(value).to_le_bytes())
}

pub struct MarkFile {
    file: Arc<dyn DiskFile>,
    identity: Identity,
}

impl MarkFile {
    fn new(file: Arc<dyn DiskFile>) -> io::Result<MarkFile> {
        Ok(MarkFile { identity: Identity::give(&*file)?, file })
    }

    /// It always has the same length, since it is written in place.
    pub fn write(&self, Mark { synced, ticket, bound }: Mark) -> io::Result<()> {
        let mut padded_bound = Hash::ZERO;
        bound.serialize(&mut &mut padded_bound.0[..])?;
        let rest = (ticket.is_some(), ticket.unwrap_or(padded_bound), self.identity);
        self.file.write_at(0, &[checked(&synced), checked(&rest)].concat())
    }

    /// Turns a file that has been replaced into a copy, since a backup of hard links may still have it.
    pub fn disown(self) {
        // The node's own folder does not depend on it.
        _ = MarkFile { identity: Identity::default(), ..self }.write(Mark::default());
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}

impl Folder {
    /// `None` if the file is missing or damaged.
    pub fn read_mark(&self) -> io::Result<Option<Found>> {
        let bytes = readable(optional(self.disk.read(&self.mark())))?.unwrap_or_default();
        let Some((short, rest)) = bytes.split_at_checked(SHORT_BYTES) else { return Ok(None) };
        let Some(synced) = if_whole(short) else { return Ok(None) };
        if rest.is_empty() {
            return Ok(Some(Found::Original(Mark { synced, ..Mark::default() })));
        }
        let (mark, is_own, written): (_, _, Identity) = match (if_whole(rest), if_whole::<(bool, bool, _)>(rest)) {
            (Some((true, ticket, written)), _) => (Mark { synced, ticket: Some(ticket), bound: None }, true, written),
            (Some((false, Hash(padded), written)), _) => {
                let bound = Option::deserialize(&mut &padded[..]).unwrap_or_default();
                (Mark { synced, ticket: None, bound }, true, written)
            }
            // Release 0.3.0 noted whether the node had stopped, and whether it had started on a copy and not yet judged that.
            (None, Some((_stopped, copied, written))) => (Mark { synced, ..Mark::default() }, !copied, written),
            (None, None) => return Ok(None),
        };
        let is_original = is_own && written.survives_in(&self.disk.open(&self.mark(), Mode::Read)?.identity()?);
        Ok(Some(if is_original { Found::Original(mark) } else { Found::Copy(mark) }))
    }

    /// Whether a release up to 0.2.0 has written the file.
    pub fn has_short_mark(&self) -> io::Result<bool> {
        Ok(readable(optional(self.disk.read(&self.mark())))?.is_some_and(|bytes| bytes.len() == SHORT_BYTES))
    }

    /// A fresh copy is only in the kernel's memory. So this comes before the node relies on it, or makes the mark its own.
    pub fn sync_unless_original(&self) -> io::Result<()> {
        if matches!(self.read_mark()?, Some(Found::Original(_))) && !self.has_short_mark()? {
            return Ok(());
        }
        match self.disk.sync_copy(&self.dir) {
            Err(error) if is_lack_of_room(&error) => Ok(()),
            outcome => outcome,
        }
    }

    pub fn mark_draft(&self) -> PathBuf {
        self.mark().with_added_extension("tmp")
    }

    /// Makes and syncs a new file, which is to be renamed to `synced`.
    pub fn draft_mark(&self, mark: Mark) -> io::Result<MarkFile> {
        // One that a backup has caught could otherwise come back with its own identity.
        optional(self.disk.remove(&self.mark_draft()))?;
        let file = MarkFile::new(self.disk.open(&self.mark_draft(), Mode::Write)?)?;
        file.write(mark)?;
        file.sync()?;
        Ok(file)
    }

    /// Replaces the file atomically. Says whether there was room for it, since a full disk must not keep a node from starting.
    pub fn reset_mark(&self, mark: Mark) -> io::Result<bool> {
        let replace = || {
            self.draft_mark(mark)?;
            let old = self.disk.open(&self.mark(), Mode::Read).and_then(|_| self.open_mark());
            self.disk.rename(&self.mark_draft(), &self.mark())?;
            self.sync()?;
            old.into_iter().for_each(MarkFile::disown);
            Ok(())
        };
        match replace() {
            Err(error) if is_lack_of_room(&error) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Leaves word that the journal may lack votes. The lack of a mark says so too, and needs no room.
    pub fn mark_unknown_votes(&self) -> io::Result<()> {
        if !self.reset_mark(Mark { synced: Address::MAX, ..Mark::default() })? {
            optional(self.disk.remove(&self.mark()))?;
            self.sync()?;
        }
        Ok(())
    }

    pub fn open_mark(&self) -> io::Result<MarkFile> {
        MarkFile::new(self.disk.open(&self.mark(), Mode::Write)?)
    }
}
