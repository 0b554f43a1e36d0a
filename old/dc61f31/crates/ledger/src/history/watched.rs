//! What a replica knows of one archive: whether it works, what it lacks, and how much of it has been read back.

use std::{collections::BTreeSet, fmt::Display, io, mem, ops::Bound};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_ledger_client::wire::ArchiveStatus;

use super::Mark;
use crate::files::Key;

const MAX_LISTED: usize = 4_096;
const SECOND_LEDGER: &str = "its blocks are of a second ledger with this genesis";

/// The files that an archive should have, and that no copy has replaced yet. The replica's disk keeps this.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Lacking {
    listed: BTreeSet<Key>,
    /// How many more the scrub has found. It keeps going round while there are any, and so tries them again.
    unlisted: u64,
}

#[derive(Clone, PartialEq)]
pub enum Condition {
    /// Its marks have not been held against this ledger's blocks yet.
    Unknown,
    Up,
    Down(String),
    /// A second ledger with this genesis has filled it. Nothing is read from it or written to it.
    Foreign,
}

/// A job that can fail for single files while the archive is up.
#[derive(Clone, Copy)]
pub enum Job {
    Copy,
    Mend,
}

/// The scrub's way round the blocks `1..=top`.
#[derive(Default)]
struct Pass {
    /// The block that it has read last.
    at: u64,
    top: u64,
    /// The blocks that it has yet to read. None are left between passes.
    left: u64,
    /// The blocks read and the unlisted files found, since [`Lacking::unlisted`] was last set from a full count.
    counted: (u64, u64),
}

pub struct Watched {
    pub name: String,
    /// Its highest mark when they were last read.
    pub mark: Mark,
    /// The replica that has left that mark.
    pub copier: usize,
    pub lacking: Lacking,
    condition: Condition,
    /// By [`Job`].
    faults: [Option<String>; 2],
    /// The scrub has read the blocks up to this one, since the start and since a loss was last found.
    checked: u64,
    pass: Pass,
}

impl Watched {
    pub fn new(name: String, mark: Mark, lacking: Lacking) -> Watched {
        let (copier, faults, checked, pass) = Default::default();
        Watched { name, mark, copier, lacking, condition: Condition::Unknown, faults, checked, pass }
    }

    pub fn status(&self) -> ArchiveStatus {
        let lacking_files = self.lacking.listed.len() as u64 + self.lacking.unlisted;
        ArchiveStatus {
            name: self.name.clone(),
            height: if lacking_files == 0 { self.checked } else { 0 },
            copied_height: self.mark.height,
            lacking_files,
            fault: self.fault(),
        }
    }

    pub fn error(&self, why: impl Display) -> io::Error {
        io::Error::other(format!("the archive {}: {why}", self.name))
    }

    fn fault(&self) -> Option<String> {
        match &self.condition {
            Condition::Down(why) => Some(why.clone()),
            Condition::Foreign => Some(self.error(SECOND_LEDGER).to_string()),
            Condition::Unknown | Condition::Up => self.faults.iter().flatten().next().cloned(),
        }
    }

    pub fn is_up(&self) -> bool {
        self.condition == Condition::Up
    }

    pub fn is_stuck(&self) -> bool {
        self.faults[Job::Copy as usize].is_some()
    }

    pub fn is_foreign(&self) -> bool {
        self.condition == Condition::Foreign
    }

    pub fn require_up(&self) -> io::Result<()> {
        if self.is_up() {
            return Ok(());
        }
        Err(self.fault().map_or_else(|| self.error("it has not answered yet"), io::Error::other))
    }

    pub fn note_condition(&mut self, condition: Condition) {
        let had_fault = self.fault().is_some();
        // An outage does not make it this ledger's.
        if !(self.is_foreign() && matches!(condition, Condition::Down(_))) {
            self.condition = condition;
        }
        self.log_change(had_fault);
    }

    pub fn note_fault(&mut self, job: Job, fault: Option<&io::Error>) {
        let had_fault = self.fault().is_some();
        self.faults[job as usize] = fault.filter(|_| self.is_up()).map(io::Error::to_string);
        self.log_change(had_fault);
    }

    fn log_change(&self, had_fault: bool) {
        match (had_fault, self.fault()) {
            (false, Some(error)) => tracing::warn!(%error, "an archive fails, so what it lacks stays on this disk"),
            (true, None) => tracing::info!(archive = self.name, "the archive works again"),
            _ => {}
        }
    }

    pub fn note_mark(&mut self, copier: usize, mark: Mark) {
        self.copier = copier;
        // A mark goes back when the archive is emptied, or restored from a backup.
        if mem::replace(&mut self.mark, mark).height > mark.height {
            self.doubt();
        }
    }

    pub fn lists(&self, key: Key) -> bool {
        self.lacking.listed.contains(&key)
    }

    /// Whether it is known to have lost the file, or not to have been given it.
    pub fn lacks(&self, key: Key) -> bool {
        self.lists(key) || self.is_up() && !self.mark.has(key)
    }

    /// The listed files in turn, beginning after `last`.
    pub fn listed_after(&self, last: Key) -> impl Iterator<Item = Key> {
        let listed = &self.lacking.listed;
        listed.range((Bound::Excluded(last), Bound::Unbounded)).chain(listed.range(..=last)).copied()
    }

    pub fn note_lacking(&mut self, key: Key) {
        if self.lists(key) {
            return;
        }
        if self.lacking.listed.len() < MAX_LISTED {
            self.lacking.listed.insert(key);
        }
        // Files seldom go alone.
        self.doubt();
    }

    pub fn note_held(&mut self, key: Key) {
        // Without a block, nobody could tell which epochs the next one has added.
        if self.lacking.listed.remove(&key) && matches!(key, Key::Block(_)) {
            self.doubt();
        }
    }

    /// Has all of it read again, before any of it is called whole.
    fn doubt(&mut self) {
        self.checked = 0;
        self.pass.top = self.mark.height;
        // One more, since the scrub may have read the block that it is about to report.
        self.pass.left = if self.mark.height > 0 { self.mark.height + 1 } else { 0 };
    }

    /// Begins a routine pass at the block that `draw` picks, unless one is under way.
    pub fn begin_pass(&mut self, draw: u64) {
        let top = self.mark.height;
        if self.pass.left == 0 && top > 0 {
            self.pass = Pass { at: draw % top, top, left: top, counted: (0, 0) };
        }
    }

    /// Between passes the scrub follows the mark.
    pub fn next_to_check(&self) -> Option<u64> {
        let Pass { at, top, left, .. } = self.pass;
        let next = if left > 0 { at % top + 1 } else { self.checked + 1 };
        (self.is_up() && next <= self.mark.height).then_some(next)
    }

    /// The scrub has read a block, which lacks `unlisted` files beside those in the list.
    pub fn note_checked(&mut self, height: u64, unlisted: u64) {
        if self.next_to_check() != Some(height) {
            return;
        }
        let Pass { at, top, left, counted: (blocks, files) } = &mut self.pass;
        if *left == 0 {
            self.checked = height;
            return;
        }
        (*at, *left, *blocks, *files) = (height, *left - 1, *blocks + 1, *files + unlisted);
        self.lacking.unlisted = self.lacking.unlisted.max(*files);
        if *left == 0 {
            // Each unlisted file would have made the pass longer.
            (self.checked, self.lacking.unlisted, *blocks, *files) = (*top, 0, 0, 0);
        } else if blocks >= top {
            (self.lacking.unlisted, *blocks, *files) = (*files, 0, 0);
        }
    }
}

impl Lacking {
    pub fn first(&self) -> Option<Key> {
        self.listed.first().copied()
    }
}
