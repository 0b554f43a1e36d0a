//! A note outside the folder, of the first slot that a gateway's latest run has taken part in.
//!
//! Nothing in a stopped gateway's folder can show that the gateway went on to run on another. The note does, if it was not
//! put back too: a run takes part only in later slots than any before it. It never speaks for a folder, since the key may have
//! run on another machine.

use std::{io, path::Path};

use tidewater_rules::{Hash, Record, Slot};

use crate::{
    Disk,
    folder::optional,
    mark::{checked, if_whole},
    view::View,
};

/// How far the present run has come.
#[derive(Clone, Copy, Default)]
pub enum Run {
    #[default]
    Starting,
    /// Its horizon is no higher than this.
    Voting(Slot),
    /// It has given a receipt in this slot, or may vote for a checkpoint there. A run that only waits with the chain never
    /// comes to that, so a start on the wrong folder need not cost the right one its votes.
    TookPart(Slot),
}

impl Run {
    pub fn after(self, record: &Record) -> Run {
        match (self, record) {
            (Run::TookPart(_), _) => self,
            (_, Record::Witnessed(id)) => Run::TookPart(id.position.slot),
            (Run::Starting, Record::Votes(votes)) if votes.is_record() => Run::Voting(votes.wished),
            (Run::Voting(wished), Record::Certificate(new)) if new.header.slot > wished => {
                Run::TookPart(new.header.slot)
            }
            _ => self,
        }
    }
}

pub struct Note<'a> {
    pub disk: &'a dyn Disk,
    pub path: &'a Path,
    pub owner: Hash,
}

impl Note<'_> {
    /// The slot in the note, if the journal has nothing of it.
    pub fn beyond(&self, view: &View) -> Option<Slot> {
        let (owner, slot): (Hash, Slot) = if_whole(&or_warn(optional(self.disk.read(self.path)))?)?;
        let staged = view.staged.values().map(|fresh| fresh.row.header.slot);
        let witnessed = view.witnessed.iter().map(|(_, id)| id.position.slot);
        let reached = staged.chain(witnessed).fold(view.checkpoint.header.slot, Slot::max);
        (owner == self.owner && slot > reached).then_some(slot)
    }

    /// The journal must have synced its record of that slot.
    pub fn write(&self, slot: Slot) {
        or_warn(self.disk.replace(self.path, &checked(&(self.owner, slot))));
    }
}

/// A note that cannot be read or written must not stop the gateway.
fn or_warn<T: Default>(outcome: io::Result<T>) -> T {
    outcome.unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot note this gateway's runs beside its key, so a backup may go unnoticed");
        T::default()
    })
}
