//! Whether the disk takes records, and who says so.
//!
//! The writer's thread hangs with the disk. So a thread that does no I/O times it, and reports what it cannot.

use std::{
    cell::Cell,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::MutexGuard;

use crate::{
    Notice,
    journal::{Journal, State},
};

/// The time is counted in looks, so that a pause of the whole process is not held against the disk.
const LOOKS_PER_PATIENCE: u32 = 8;
/// A disk that is only slow for a moment must not stop the node, so it gets this many looks.
const HUNG_LOOKS: u32 = 5 * LOOKS_PER_PATIENCE;

/// The pause after work that no vote needs, so that it takes only a hundredth of a slow disk's time.
pub fn rest_after(work: Duration) -> Duration {
    (100 * work).min(Duration::from_secs(60))
}

#[derive(Default)]
pub struct Health {
    /// The file that the writer's thread is waiting for, and how many looks have found it so.
    busy: Option<(Arc<Path>, u32)>,
    stall: Option<String>,
    /// The last attempt to write has ended in an error.
    failing: bool,
    pub fatal: Option<String>,
    /// How many [`WritePause`]s there are.
    pauses: usize,
    told: Told,
}

impl Health {
    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }

    fn take_news(&mut self) -> Option<Notice> {
        let (told, stalled) = (&mut self.told, self.stall.is_some());
        if told.under_way || told.fatal {
            return None;
        }
        let news = if std::mem::replace(&mut told.stalled, stalled) != stalled {
            self.stall.clone().map_or(Notice::Resumed, Notice::Stalled)
        } else {
            Notice::Fatal(self.fatal.clone()?)
        };
        (told.under_way, told.fatal) = (true, matches!(news, Notice::Fatal(_)));
        Some(news)
    }

    /// Whether waiting for the disk can be expected to end.
    pub fn is_working(&self) -> bool {
        !self.failing && self.fatal.is_none() && self.busy.as_ref().is_none_or(|(_, looks)| *looks <= HUNG_LOOKS)
    }
}

/// While this lasts, nothing that is appended from now on reaches the disk.
pub struct WritePause(Arc<Journal>);

impl WritePause {
    pub(crate) fn begin(journal: Arc<Journal>) -> WritePause {
        journal.state.lock().health.pauses += 1;
        WritePause(journal)
    }
}

impl Drop for WritePause {
    fn drop(&mut self) {
        self.0.state.lock().health.pauses -= 1;
        self.0.wake_writer.raise();
    }
}

/// What the listener has heard.
#[derive(Default)]
struct Told {
    stalled: bool,
    fatal: bool,
    /// Some thread is telling it, and will look for more news afterwards. So they come in order, and under no lock.
    under_way: bool,
}

thread_local! {
    static IS_IN_LISTENER: Cell<bool> = const { Cell::new(false) };
}

/// The listener runs on the store's own threads, so what it appends cannot wait for them.
pub fn may_wait() -> bool {
    !IS_IN_LISTENER.get()
}

impl Journal {
    /// The writer's thread begins one bounded step on this file.
    pub fn busy_with(&self, file: Arc<Path>) {
        self.state.lock().health.busy = Some((file, 0));
    }

    /// Holds the writer's thread during a [`WritePause`], which is timed like a write. False if the journal closes first.
    pub fn sit_out_pauses(&self, state: &mut MutexGuard<'_, State>) -> bool {
        if state.health.pauses > 0 {
            state.health.busy = Some((self.folder.dir.as_path().into(), 0));
        }
        while state.health.pauses > 0 && !state.closing {
            self.wake_writer.wait_until(state, Instant::now() + self.options.patience);
            self.take_requests(state);
        }
        state.health.pauses == 0
    }

    /// The writer's thread has done what it had to, or has failed.
    pub fn flushed(&self, failure: Option<String>) {
        let mut state = self.state.lock();
        state.health.failing = failure.is_some();
        (state.health.busy, state.health.stall) = (None, failure);
        drop(state);
        self.report();
    }

    /// Stops the writer's thread, which takes up no further sync.
    pub fn fail(&self, reason: String) {
        self.state.lock().health.fatal.get_or_insert(reason);
        self.wake_writer.raise();
        self.report();
    }

    /// Tells an append that waits, and the listener, what has changed since they last heard.
    pub fn report(&self) {
        self.wake_appender.notify_all();
        while self.listener.get().is_some() {
            let Some(news) = self.state.lock().health.take_news() else { return };
            self.notify(news);
            self.state.lock().health.told.under_way = false;
        }
    }

    pub fn notify(&self, notice: Notice) {
        if let Some(listener) = self.listener.get() {
            let before = IS_IN_LISTENER.replace(true);
            listener(notice);
            IS_IN_LISTENER.set(before);
        }
    }
}

pub fn watch(journal: Arc<Journal>) {
    let patience = journal.options.patience;
    loop {
        let mut state = journal.state.lock();
        journal.wake_watch.wait_while_for(&mut state, |state| !state.closing, patience / LOOKS_PER_PATIENCE);
        if state.closing {
            return;
        }
        // The writer's thread may be hanging.
        journal.take_requests(&mut state);
        let Health { busy: Some((file, looks)), stall, .. } = &mut state.health else { continue };
        *looks = looks.saturating_add(1);
        if *looks > LOOKS_PER_PATIENCE {
            stall.get_or_insert_with(|| format!("{}: the disk has not answered for {patience:?}", file.display()));
            drop(state);
            journal.report();
        }
    }
}
