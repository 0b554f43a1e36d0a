//! Takes the appender's requests without waiting for the state's lock, whose holder may be a reader that has lost its core.
//!
//! A request is queued, and as a rule carried out at once. If the lock is taken, the writer's thread or the next reader does that.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_rules::Record;

use crate::{
    frame::Item,
    journal::{Journal, State, WRITE_OUT_BYTES},
};

pub enum Request {
    Append(Record),
    Sync(u64),
    Write,
}

/// Wakes one thread. Unlike with a condition variable, the waker needs no lock on what it has changed.
#[derive(Default)]
pub struct Signal {
    is_raised: Mutex<bool>,
    raised: Condvar,
}

impl Signal {
    pub fn raise(&self) {
        *self.is_raised.lock() = true;
        self.raised.notify_one();
    }

    /// Unlocks `state` meanwhile. It returns at once if the signal has been raised since the last wait.
    pub fn wait_until(&self, state: &mut MutexGuard<'_, State>, deadline: Instant) {
        MutexGuard::unlocked(state, || {
            let mut is_raised = self.is_raised.lock();
            self.raised.wait_while_until(&mut is_raised, |is_raised| !*is_raised, deadline);
            *is_raised = false;
        });
    }
}

impl Journal {
    pub fn request(&self, request: Request) {
        self.requests.send(request).expect("the state has the receiver");
        let Some(mut state) = self.state.try_lock() else { return self.wake_writer.raise() };
        self.take_requests(&mut state);
        self.follow_up(state);
    }

    /// For a thread that may wait for the lock.
    pub fn append(&self, item: Item) {
        let mut state = self.current();
        self.append_to(&mut state, item);
        self.follow_up(state);
    }

    fn follow_up(&self, state: MutexGuard<'_, State>) {
        let has_work = state.wanted.is_some()
            || state.is_write_wanted
            || (state.unwritten_bytes >= WRITE_OUT_BYTES && !state.writer_pausing);
        let has_failed = state.health.fatal.is_some();
        drop(state);
        if has_work || has_failed {
            self.wake_writer.raise();
        }
        if has_failed {
            self.report();
        }
    }

    /// The state, with all that has been requested so far.
    pub fn current(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        self.take_requests(&mut state);
        state
    }

    pub fn take_requests(&self, state: &mut State) {
        while let Ok(request) = state.requests.try_recv() {
            match request {
                Request::Append(record) => self.append_to(state, Item::Record(record)),
                Request::Sync(number) => state.wanted = Some(number),
                Request::Write => state.is_write_wanted = true,
            }
        }
    }

    /// [`Journal::is_outrun`], or its last answer if the lock is taken.
    pub fn was_outrun(&self) -> bool {
        if let Some(state) = self.state.try_lock() {
            self.outrun.store(self.is_outrun(&state), Relaxed);
        }
        self.outrun.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use tidewater_rules::{ChainId, Hash, SecretKey, Votes};

    use super::*;
    use crate::{Notice, Options, OsDisk, Owner, Store};

    #[test]
    fn the_appender_goes_on_while_a_reader_has_the_lock() {
        let (dir, (told, notices)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let owner = Owner { chain: ChainId::new(Hash::ZERO), key: SecretKey::from_seed([1; 32]).public() };
        let open = || Store::open(dir.path(), &owner, Options::default(), Arc::new(OsDisk)).unwrap();
        let (writer, log, _) = open();
        writer.on_notice(move |notice| _ = told.send(notice));
        let reader = log.journal.state.lock();
        writer.append_at_once(Record::Votes(Votes::default()));
        writer.sync(1);
        assert!(!log.is_outrun() && log.recent_backlog_bytes() == 0);
        drop(reader);
        assert_eq!(notices.recv(), Ok(Notice::Synced(1)));
        assert_eq!(log.journal.current().unsynced_bytes, 0);
        drop(writer);
        assert_eq!(open().2.votes, Some(Votes::default()));
    }
}
