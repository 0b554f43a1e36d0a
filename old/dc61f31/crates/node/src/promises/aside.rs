//! The records for which the book has no room. Each file has some of one slot and kind, and never changes.

use std::{collections::BTreeSet, io, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use tidewater_claimant::Book;
use tidewater_rules::Slot;
use tidewater_store::Disk;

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
    /// Those of saved promises first.
    parts: BTreeSet<Part>,
    /// How many records the disk has not taken.
    pub dropped: u64,
}

impl Aside {
    pub fn new(disk: Arc<dyn Disk>, dir: PathBuf) -> Aside {
        Aside { disk, dir, parts: BTreeSet::new(), dropped: 0 }
    }

    /// Takes up a file of an earlier process. False if it is none of these.
    pub fn note(&mut self, name: &str) -> bool {
        Part::parse(name).map(|part| self.parts.insert(part)).is_some()
    }

    pub fn has_signed(&self) -> bool {
        self.parts.last().is_some_and(|part| part.is_signed)
    }

    pub fn take_evicted(&mut self, book: &Mutex<Book>) -> io::Result<()> {
        let (evicted, mut outcome) = (book.lock().take_evicted(), Ok(()));
        for run in evicted.chunk_by(|one, next| (one.slot(), one.is_signed()) == (next.slot(), next.is_signed())) {
            let part = Part { is_signed: run[0].is_signed(), slot: run[0].slot(), salt: rand::random() };
            let arms = book.lock().stored_arms(part.slot);
            let bytes = Vec::from_iter(arms.into_iter().chain(run.iter().map(|given| given.stored())).flatten());
            match self.disk.replace(&self.dir.join(part.name()), &bytes) {
                Ok(()) => _ = self.parts.insert(part),
                Err(error) => (outcome, self.dropped) = (Err(error), self.dropped + run.len() as u64),
            }
        }
        outcome
    }

    /// One for which the book has room.
    pub fn next(&self, book: &Book) -> Option<Part> {
        self.parts.first().copied().filter(|part| book.has_room(!part.is_signed))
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
