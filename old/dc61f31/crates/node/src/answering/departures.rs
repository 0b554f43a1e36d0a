//! Answers on their way out, in order. Each leaves once the records before it have been written, unless the disk hangs.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_protocol::Output;

/// A write with no sync only copies into the kernel's memory. One that takes this long waits for a disk that hangs.
pub const WRITE_PATIENCE: Duration = Duration::from_millis(50);
const MAX_UNWRITTEN_BYTES: usize = 4 << 20;

pub struct Departures {
    /// Never held across I/O.
    state: Mutex<State>,
    has_writes: Condvar,
    deliver: Box<dyn Fn(Output) + Send + Sync>,
}

#[derive(Default)]
struct State {
    writes: Vec<Box<dyn FnOnce() + Send>>,
    unwritten_bytes: usize,
    /// How many writes have been queued, and how many of those are over.
    queued: u64,
    written: u64,
    writing_since: Option<Instant>,
    /// Answers wait for no write, until one has been quick again.
    is_slow: bool,
    /// Each after the number of writes that it waits for.
    answers: VecDeque<(u64, Output)>,
    /// One thread gives answers out at a time, so that none overtakes another.
    is_giving: bool,
}

impl Departures {
    pub fn new(deliver: impl Fn(Output) + Send + Sync + 'static) -> Departures {
        Departures { state: Mutex::default(), has_writes: Condvar::new(), deliver: Box::new(deliver) }
    }

    pub fn queue_write(&self, bytes: usize, write: impl FnOnce() + Send + 'static) {
        let state = &mut *self.state.lock();
        if state.unwritten_bytes < MAX_UNWRITTEN_BYTES {
            (state.queued, state.unwritten_bytes) = (state.queued + 1, state.unwritten_bytes + bytes);
            state.writes.push(Box::new(write));
            self.has_writes.notify_one();
        }
    }

    /// [`Departures::give_due`] must follow.
    pub fn queue_answers(&self, answers: impl Iterator<Item = Output>) {
        let State { queued, answers: waiting, .. } = &mut *self.state.lock();
        waiting.extend(answers.map(|answer| (*queued, answer)));
    }

    pub fn give_due(&self) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_giving, true) {
            return;
        }
        loop {
            let due = if state.is_slow { state.queued } else { state.written };
            let Some((_, answer)) = state.answers.pop_front_if(|(writes, _)| *writes <= due) else { break };
            MutexGuard::unlocked(&mut state, || (self.deliver)(answer));
        }
        state.is_giving = false;
    }

    pub fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.answers.is_empty() && !state.is_giving
    }

    /// Waits up to `pause` for records, writes them, and gives their answers out.
    pub fn write(&self, pause: Duration) {
        let mut state = self.state.lock();
        self.has_writes.wait_while_for(&mut state, |state| state.writes.is_empty(), pause);
        let (writes, queued, began) = (std::mem::take(&mut state.writes), state.queued, Instant::now());
        if writes.is_empty() {
            return;
        }
        (state.unwritten_bytes, state.writing_since) = (0, Some(began));
        MutexGuard::unlocked(&mut state, || writes.into_iter().for_each(|write| write()));
        (state.written, state.writing_since, state.is_slow) = (queued, None, began.elapsed() >= WRITE_PATIENCE);
        drop(state);
        self.give_due();
    }

    /// Lets the answers go if a write hangs.
    pub fn watch_write(&self, now: Instant) {
        let mut state = self.state.lock();
        state.is_slow |= state.writing_since.is_some_and(|since| now >= since + WRITE_PATIENCE);
        drop(state);
        self.give_due();
    }
}
