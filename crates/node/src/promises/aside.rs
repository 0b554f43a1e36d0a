//! The records for which the book has no room. Each file has some of one slot and kind, and never changes.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use tidewater_claimant::Book;
use tidewater_rules::{Slot, encode};
use tidewater_store::{Disk, Mode};

/// A leader can sign any number of promises that nobody pays for, and must not fill the disk with them.
const MAX_SIGNED_BYTES: u64 = 2 << 30;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    is_signed: bool,
    pub slot: Slot,
    salt: u64,
}

impl Part {
    fn name(&self) -> String {
        format!("{}-{}-{}", self.slot, if self.is_signed { "signed" } else { "saved" }, self.salt)
    }

    fn parse(name: &str) -> Option<Part> {
        let [slot, kind, salt] = Vec::from_iter(name.split('-'))[..] else { return None };
        Some(Part { is_signed: kind == "signed", slot: slot.parse().ok()?, salt: salt.parse().ok()? })
    }
}

pub struct Aside {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    /// Each with its size, those of saved promises first.
    parts: BTreeMap<Part, u64>,
    /// How many records have found no room here either.
    pub dropped: u64,
}

impl Aside {
    pub fn new(disk: Arc<dyn Disk>, dir: PathBuf) -> Aside {
        Aside { disk, dir, parts: BTreeMap::new(), dropped: 0 }
    }

    /// Takes up a file of an earlier process. False if it is none of these.
    pub fn note(&mut self, name: &str) -> io::Result<bool> {
        let Some(part) = Part::parse(name) else { return Ok(false) };
        self.parts.insert(part, self.disk.open(&self.dir.join(name), Mode::Read)?.size()?);
        Ok(true)
    }

    pub fn take_evicted(&mut self, book: &Mutex<Book>) -> io::Result<()> {
        let (evicted, mut outcome) = (book.lock().take_evicted(), Ok(()));
        for run in evicted.chunk_by(|one, next| (one.slot(), one.is_saved()) == (next.slot(), next.is_saved())) {
            let part = Part { is_signed: !run[0].is_saved(), slot: run[0].slot(), salt: rand::random() };
            let arms = book.lock().stored_arms(part.slot);
            let bytes = Vec::from_iter(arms.into_iter().chain(run.iter().map(encode)).flatten());
            let signed_bytes: u64 = self.parts.iter().filter(|(part, _)| part.is_signed).map(|(_, size)| size).sum();
            let stored = if part.is_signed && signed_bytes > MAX_SIGNED_BYTES {
                Err(io::Error::other("too many signed promises are in doubt"))
            } else {
                self.disk.replace(&self.dir.join(part.name()), &bytes)
            };
            match stored {
                Ok(()) => _ = self.parts.insert(part, bytes.len() as u64),
                Err(error) => (outcome, self.dropped) = (Err(error), self.dropped + run.len() as u64),
            }
        }
        outcome
    }

    /// One for which the book has room.
    pub fn next(&self, book: &Book) -> Option<Part> {
        self.parts.keys().next().copied().filter(|part| book.has_room(!part.is_signed))
    }

    /// One that cannot be read waits for the next start, so that it holds up no other.
    pub fn read(&mut self, part: &Part) -> io::Result<Vec<u8>> {
        self.disk.read(&self.dir.join(part.name())).inspect_err(|_| _ = self.parts.remove(part))
    }

    pub fn remove(&mut self, part: &Part) -> io::Result<()> {
        self.parts.remove(part);
        self.disk.remove(&self.dir.join(part.name()))
    }
}
