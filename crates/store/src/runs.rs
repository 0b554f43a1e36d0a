//! A note outside the folder, of a slot that a gateway has lately taken part in.
//!
//! Nothing on an old snapshot of a volume can show that the gateway has run since. The note does, if it was not
//! put back too. It never speaks for a folder, since the key may have run on another machine.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use tidewater_rules::{Hash, Record, Slot};

use crate::{
    Disk, Mode, Owner,
    folder::optional,
    health::rest_after,
    journal::Journal,
    mark::{checked, if_whole},
    view::View,
};

/// The pause between two looks for a later slot. It is random, so that gateways that share a disk do not all write at a handoff.
const PAUSE_MILLIS: Range<u64> = 250..750;

/// How far the present run has come.
#[derive(Clone, Copy, Default)]
pub struct Run {
    /// From its first votes, a bound on its horizon.
    wished: Option<Slot>,
    /// It has given a receipt in this slot, or may vote for a checkpoint there. A run that only waits with the chain never
    /// comes to that, so a start on the wrong folder need not cost the right one its votes.
    took_part: Option<Slot>,
}

impl Run {
    pub fn follow(&mut self, record: &Record) {
        match (self.wished, record) {
            (_, Record::Witnessed(id)) => self.took_part = self.took_part.max(Some(id.position.slot)),
            _ if self.took_part.is_some() => {}
            (None, Record::Votes(votes)) if votes.is_record() => self.wished = Some(votes.wished),
            (Some(wished), Record::Certificate(new)) if new.header.slot > wished => {
                self.took_part = Some(new.header.slot)
            }
            _ => {}
        }
    }

    /// The slot to note. From now on the journal will always show that slot or a later one.
    pub fn reached(&self, view: &View) -> Option<Slot> {
        self.took_part.map(|slot| slot.max(view.checkpoint.header.slot))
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
    fn read(&self) -> io::Result<(PathBuf, Option<Slot>)> {
        let further = self.path.with_added_extension(&self.owner.to_string()[..16]);
        let (path, bytes) = match optional(self.disk.read(&further))? {
            Some(bytes) => (further.as_path(), bytes),
            None => (self.path, optional(self.disk.read(self.path))?.unwrap_or_default()),
        };
        // Release 0.3.0 noted an arming vote too.
        let with_arming = || if_whole(&bytes).map(|(owner, slot, _): (Hash, _, Option<[Slot; 2]>)| (owner, slot));
        Ok(match if_whole(&bytes).map(|(owner, slot)| (owner, Some(slot))).or_else(with_arming) {
            Some((owner, took_part)) if owner == self.owner => (path.into(), took_part),
            Some(_) => (further, None),
            None => (path.into(), None),
        })
    }

    /// The slot in the note, if the journal has nothing of it.
    pub fn beyond(&self, view: &View) -> Option<Slot> {
        let (_, took_part) = self.read().inspect_err(warn).ok()?;
        let staged = view.staged.values().map(|fresh| fresh.row.header.slot);
        let witnessed = view.witnessed.iter().map(|(_, id)| id.position.slot);
        let reached = staged.chain(witnessed).fold(view.checkpoint.header.slot, Slot::max);
        took_part.filter(|slot| *slot > reached)
    }

    /// A run's first note replaces the file. Later ones go in place, which spares a disk the commits of its file system.
    fn write(&self, slot: Slot, is_first: bool) -> io::Result<()> {
        let (path, bytes) =
            (self.read().map_or_else(|_| self.path.into(), |(path, _)| path), checked(&(self.owner, slot)));
        if is_first {
            return self.disk.replace(&path, &bytes);
        }
        let file = self.disk.open(&path, Mode::Write)?;
        file.write_at(0, &bytes).and_then(|()| file.sync())
    }
}

/// Writes the notes on a thread of its own, which nobody joins: their volume may hang while the data folder's is sound.
pub struct Noter {
    slot: Arc<AtomicU64>,
    /// Dropping it has the thread write once more, and end.
    running: Option<mpsc::Sender<()>>,
    /// Has a message once the first note has been tried, and closes when the thread ends.
    progress: mpsc::Receiver<()>,
    longest_wait: Duration,
}

impl Noter {
    /// Waits a moment for the first note, so that as a rule it comes before the run's first receipt.
    /// The journal must have synced its records of `slot`.
    pub fn start(journal: &Journal, path: PathBuf, slot: Slot) -> io::Result<Noter> {
        let (disk, owner) = (journal.folder.disk.clone(), journal.state.lock().view.owner);
        let ((running, stop), (tried, progress)) = (mpsc::channel(), mpsc::channel());
        let (slot, longest_wait) = (Arc::new(AtomicU64::new(slot.0)), journal.options.patience / 4);
        let latest = slot.clone();
        let keep = move || keep_noting(&Note { disk: &*disk, path: &path, owner }, &latest, &stop, &tried);
        thread::Builder::new().name("store-note".into()).spawn(keep)?;
        _ = progress.recv_timeout(longest_wait);
        Ok(Noter { slot, running: Some(running), progress, longest_wait })
    }

    /// The journal must have synced its records of `slot`.
    pub fn note(&self, slot: Slot) {
        self.slot.store(slot.0, Relaxed);
    }
}

impl Drop for Noter {
    fn drop(&mut self) {
        self.running = None;
        while self.progress.recv_timeout(self.longest_wait).is_ok() {}
    }
}

fn keep_noting(note: &Note, latest: &AtomicU64, stop: &mpsc::Receiver<()>, tried: &mpsc::Sender<()>) {
    let (mut noted, mut is_failing, mut is_last) = (None, false, false);
    for round in 0u64.. {
        let (slot, began) = (Slot(latest.load(Relaxed)), Instant::now());
        if noted != Some(slot) {
            let outcome = note.write(slot, noted.is_none());
            outcome.as_ref().err().filter(|_| !is_failing).into_iter().for_each(warn);
            (noted, is_failing) = (outcome.is_ok().then_some(slot), outcome.is_err());
        }
        if round == 0 {
            _ = tried.send(());
        }
        if is_last {
            return;
        }
        let pause = Duration::from_millis(rand::random_range(PAUSE_MILLIS)).max(rest_after(began.elapsed()));
        is_last = stop.recv_timeout(pause) != Err(RecvTimeoutError::Timeout);
    }
}

/// The file in which `owner`'s runs are noted, or would be, if [`crate::Options::runs_note`] is `path`.
pub fn runs_note_of(owner: &Owner, path: &Path, disk: &dyn Disk) -> PathBuf {
    Note { disk, path, owner: owner.hash() }.read().map_or_else(|_| path.into(), |(path, _)| path)
}

/// A note that cannot be read or written must not stop the gateway.
pub fn warn(error: &io::Error) {
    tracing::warn!(%error, "cannot note this gateway's runs beside its key, so a snapshot of its volume may go unnoticed");
}
