//! A note outside the folder, of the first slots that a gateway's latest runs have armed and taken part in.
//!
//! Nothing in a stopped gateway's folder can show that the gateway went on to run on another. The note does, if it was not
//! put back too: a run takes part only in later slots than any before it. It never speaks for a folder, since the key may have
//! run on another machine.

use std::{
    io,
    path::{Path, PathBuf},
};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Hash, Record, Slot};

use crate::{
    Disk, Owner,
    folder::optional,
    mark::{checked, if_whole},
    view::View,
};

/// What there is to note of a run.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Firsts {
    /// It has given a receipt in this slot, or may vote for a checkpoint there. A run that only waits with the chain never
    /// comes to that, so a start on the wrong folder need not cost the right one its votes.
    took_part: Option<Slot>,
    armed: Option<Armed>,
}

/// The first arming vote of a run that has yet to take part. A run that waits on the wrong folder casts one too, so this
/// speaks only against a copy of the folder that the run was on.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Armed {
    slot: Slot,
    /// Where the run's record began, which is later on a folder that was empty.
    covers_from: Slot,
}

/// How far the present run has come.
#[derive(Clone, Copy, Default)]
pub struct Run {
    /// From its first votes: a bound on its horizon, and the last slot that earlier runs have armed.
    began: Option<(Slot, Option<Slot>)>,
    pub firsts: Firsts,
}

impl Run {
    pub fn follow(&mut self, record: &Record) {
        let Firsts { took_part, armed } = &mut self.firsts;
        match (self.began, record) {
            _ if took_part.is_some() => {}
            (_, Record::Witnessed(id)) => *took_part = Some(id.position.slot),
            (None, Record::Votes(votes)) if votes.is_record() => {
                self.began = Some((votes.wished, votes.armed.last().copied()));
            }
            (Some((_, before)), Record::Votes(votes)) => {
                let new = votes.armed.last().copied().filter(|last| Some(*last) > before);
                *armed = armed.or(new.map(|slot| Armed { slot, covers_from: votes.covers_from }));
            }
            (Some((wished, _)), Record::Certificate(new)) if new.header.slot > wished => {
                *took_part = Some(new.header.slot);
            }
            _ => {}
        }
    }
}

pub struct Note<'a> {
    pub disk: &'a dyn Disk,
    /// See [`crate::Options::runs_note`].
    pub path: &'a Path,
    pub owner: Hash,
}

impl Note<'_> {
    /// The owner's file, and what it says. If the key has run on another chain first, that one keeps the plain name.
    fn read(&self) -> io::Result<(PathBuf, Firsts)> {
        let further = self.path.with_added_extension(&self.owner.to_string()[..16]);
        let (path, bytes) = match optional(self.disk.read(&further))? {
            Some(bytes) => (further.as_path(), bytes),
            None => (self.path, optional(self.disk.read(self.path))?.unwrap_or_default()),
        };
        let without_arming = || if_whole(&bytes).map(|(owner, slot): (Hash, Slot)| (owner, Some(slot), None));
        Ok(match if_whole(&bytes).or_else(without_arming) {
            Some((owner, took_part, armed)) if owner == self.owner => (path.into(), Firsts { took_part, armed }),
            Some(_) => (further, Firsts::default()),
            None => (path.into(), Firsts::default()),
        })
    }

    /// The highest slot in the note that the journal has nothing of.
    pub fn beyond(&self, view: &View, is_copy: bool) -> Option<Slot> {
        let (_, Firsts { took_part, armed }) = self.read().inspect_err(warn).ok()?;
        let staged = view.staged.values().map(|fresh| fresh.row.header.slot);
        let witnessed = view.witnessed.iter().map(|(_, id)| id.position.slot);
        let reached = staged.chain(witnessed).fold(view.checkpoint.header.slot, Slot::max);
        let lacks = |armed: &Armed| {
            let votes = view.votes.as_ref();
            votes.is_some_and(|votes| armed.covers_from <= votes.covers_from && Some(&armed.slot) > votes.armed.last())
        };
        took_part
            .max(armed.filter(|armed| is_copy && lacks(armed)).map(|armed| armed.slot))
            .filter(|slot| *slot > reached)
    }

    /// The journal must have synced its records of those slots.
    pub fn write(&self, new: Firsts) -> io::Result<()> {
        let (path, old) = self.read().unwrap_or_else(|_| (self.path.into(), Firsts::default()));
        self.disk.replace(&path, &checked(&(self.owner, new.took_part.or(old.took_part), new.armed)))
    }

    pub fn remove(&self) -> io::Result<()> {
        self.disk.remove(&self.read()?.0)
    }
}

/// The file in which `owner`'s runs are noted, or would be, if [`crate::Options::runs_note`] is `path`.
pub fn runs_note_of(owner: &Owner, path: &Path, disk: &dyn Disk) -> PathBuf {
    Note { disk, path, owner: owner.hash() }.read().map_or_else(|_| path.into(), |(path, _)| path)
}

/// A note that cannot be read or written must not stop the gateway.
pub fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot note this gateway's runs beside its key, so a backup may go unnoticed");
}
