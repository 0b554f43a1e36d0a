//! A queue with its own threads, which start when first needed and take work in batches.

use std::{sync::Arc, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewater_rules::PublicKey;

use crate::queue::{Bounds, Queue};

/// A wake-up costs about as much as checking ten signatures, so a further thread joins only for this much work for each
/// thread that is busy already.
const WAKE_BYTES: usize = 2 << 10;

#[derive(Clone, Copy)]
pub struct Spec {
    pub name: &'static str,
    pub threads: usize,
    pub bounds: Bounds,
    pub batch_bytes: usize,
}

struct State<T> {
    queue: Queue<T>,
    started: usize,
    /// Threads that are not waiting for work, or have been told to stop waiting.
    busy: usize,
}

type Work<T> = Box<dyn Fn(Vec<(PublicKey, T)>) + Send + Sync>;

pub struct Lane<T> {
    spec: Spec,
    state: Mutex<State<T>>,
    wanted: Condvar,
    work: Work<T>,
}

impl<T: Send + 'static> Lane<T> {
    pub fn new(spec: Spec, work: impl Fn(Vec<(PublicKey, T)>) + Send + Sync + 'static) -> Arc<Lane<T>> {
        let state = Mutex::new(State { queue: Queue::new(spec.bounds), started: 0, busy: 0 });
        Arc::new(Lane { spec, state, wanted: Condvar::new(), work: Box::new(work) })
    }

    pub fn name(&self) -> &'static str {
        self.spec.name
    }

    /// Never waits. Returns whether there was room.
    #[must_use]
    pub fn push(self: &Arc<Self>, from: PublicKey, item: T, bytes: usize) -> bool {
        let mut state = self.state.lock();
        let queued = state.queue.push(from, item, bytes);
        self.recruit(&mut state);
        queued
    }

    fn recruit(self: &Arc<Self>, state: &mut State<T>) {
        if state.busy == self.spec.threads || state.queue.bytes() <= state.busy * WAKE_BYTES {
            return;
        }
        if state.busy < state.started {
            self.wanted.notify_one();
        } else {
            let lane = self.clone();
            match thread::Builder::new().name(self.spec.name.into()).spawn(move || lane.serve()) {
                Ok(_) => state.started += 1,
                Err(error) => return tracing::error!(%error, lane = self.spec.name, "cannot start a thread"),
            }
        }
        state.busy += 1;
    }

    fn serve(self: &Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            let batch = state.queue.take(self.spec.batch_bytes);
            if batch.is_empty() {
                state.busy -= 1;
                // This condition variable never wakes a thread unasked, and `recruit` counts the one that it wakes.
                self.wanted.wait(&mut state);
            } else {
                self.recruit(&mut state);
                MutexGuard::unlocked(&mut state, || (self.work)(batch));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    fn spec(threads: usize) -> Spec {
        Spec { name: "test", threads, bounds: Bounds { bytes: 1 << 30, sender_bytes: 1 << 30 }, batch_bytes: 4096 }
    }

    #[test]
    fn one_thread_keeps_the_order() {
        let (done, results) = mpsc::channel();
        let lane = Lane::new(spec(1), move |batch| batch.into_iter().for_each(|(_, n)| done.send(n).unwrap()));
        assert!((0..10_000).all(|n| lane.push(PublicKey([0; 32]), n, 100)));
        assert!(results.iter().take(10_000).eq(0..10_000));
    }

    #[test]
    fn large_items_run_side_by_side() {
        let all_inside = Arc::new(Barrier::new(4));
        let barrier = all_inside.clone();
        let lane = Lane::new(spec(3), move |_| _ = barrier.wait());
        for _ in 0..50 {
            assert!((0..3).all(|_| lane.push(PublicKey([0; 32]), (), 100_000)));
            all_inside.wait();
        }
        assert_eq!(lane.state.lock().started, 3);
    }
}
