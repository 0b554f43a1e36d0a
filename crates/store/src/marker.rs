//! Keeps [the file `synced`](crate::mark) up to date while the node runs, and keeps its copies from passing for it.
//!
//! A backup that is written into the existing files leaves them their identities. So `synced` is replaced by a new file before
//! any sync is reported that a copy of it could lack: at a run's first sync, and whenever a program has opened the file. A backup
//! that is read from a snapshot of the volume opens nothing here, so the file is also replaced every few seconds.

use std::{
    io,
    path::Path,
    sync::{Arc, Once},
    time::{Duration, Instant},
};

use crate::{
    frame::Address,
    health::rest_after,
    journal::Journal,
    mark::{Found, Mark, MarkFile},
    watch::Watch,
};

pub struct Marker {
    journal: Arc<Journal>,
    path: Arc<Path>,
    /// Opened at the first write, since a full disk may not let it be created.
    file: Option<MarkFile>,
    /// What this run has last written there.
    marked: Option<Mark>,
    /// See [`Mark::bound`].
    bound: Option<Address>,
    watch: Option<Watch>,
    /// No sync may be reported until the file has been replaced.
    is_spent: bool,
    replaced_at: Instant,
    lifetime: Duration,
}

impl Marker {
    pub fn new(journal: Arc<Journal>) -> Marker {
        Marker {
            path: journal.folder.mark().into(),
            journal,
            file: None,
            marked: None,
            bound: None,
            watch: None,
            is_spent: true,
            replaced_at: Instant::now(),
            lifetime: Duration::ZERO,
        }
    }

    /// It has to come before any frame below `end` is written.
    pub fn raise_bound(&mut self, end: Address) -> io::Result<()> {
        if self.bound >= Some(end) {
            return Ok(());
        }
        self.journal.busy_with(self.path.clone());
        let mark = match self.marked {
            None => self.journal.folder.read_mark()?.map(Found::mark).filter(|earlier| earlier.bound.is_some()),
            marked => marked,
        };
        mark.map_or(Ok(()), |mark| self.write(Mark { bound: Some(end), ..mark }))?;
        self.bound = Some(end);
        Ok(())
    }

    /// The address only has to be a lower bound, so it is left to the page cache.
    pub fn record(&mut self, synced: Address) -> io::Result<()> {
        let ticket = {
            let view = &self.journal.state.lock().view;
            view.ticket.filter(|_| synced <= view.ticket_until)
        };
        // A ticket has to be gone for good before any sync of newer votes counts. So has the word that records were lost,
        // which only a run's first sync can find.
        self.is_spent |= self.marked.is_some_and(|before| before.ticket != ticket);
        self.journal.busy_with(self.path.clone());
        self.write(Mark { synced, ticket, bound: self.bound })?;
        // A program that opens the file after this look reads the new address, which its copy of the journal then has to reach.
        self.is_spent |= self.watch.as_ref().is_some_and(Watch::was_opened);
        Ok(())
    }

    fn write(&mut self, mark: Mark) -> io::Result<()> {
        let file = self.file.take().map_or_else(|| self.journal.folder.open_mark(), Ok)?;
        self.file.insert(file).write(mark)?;
        self.marked = Some(mark);
        Ok(())
    }

    /// It has to succeed before a sync is reported.
    pub fn replace_if_spent(&mut self) -> io::Result<()> {
        if self.is_spent { self.replace() } else { Ok(()) }
    }

    /// Whether it is time to replace the file unasked, on a disk whose last sync has taken `sync_time`.
    pub fn is_old(&self, sync_time: Duration) -> bool {
        self.replaced_at.elapsed() >= self.lifetime.max(rest_after(sync_time))
    }

    pub fn replace(&mut self) -> io::Result<()> {
        let Some(mark) = self.marked else { return Ok(()) };
        let began = Instant::now();
        let outcome = self.put_new_file(mark);
        // At random, so that a slot's witnesses take turns.
        let usual = self.journal.options.mark_lifetime.mul_f64(rand::random_range(0.5..1.0));
        (self.replaced_at, self.lifetime) = (Instant::now(), usual.max(rest_after(began.elapsed())));
        outcome
    }

    fn put_new_file(&mut self, mark: Mark) -> io::Result<()> {
        let folder = &self.journal.folder;
        self.journal.busy_with(self.path.clone());
        let file = folder.draft_mark(mark)?;
        let watch = Watch::new(&folder.mark_draft()).inspect_err(warn_once).ok();
        folder.disk.rename(&folder.mark_draft(), &self.path)?;
        let old = self.file.replace(file);
        (self.watch, self.is_spent) = (watch, true);
        self.journal.busy_with(self.path.clone());
        folder.sync()?;
        self.is_spent = false;
        old.into_iter().for_each(MarkFile::disown);
        Ok(())
    }
}

fn warn_once(error: &io::Error) {
    static WARNED: Once = Once::new();
    WARNED.call_once(|| {
        tracing::warn!(
            %error,
            "cannot watch the data folder with inotify, so a backup from the last seconds before a crash may go unnoticed"
        );
    });
}
