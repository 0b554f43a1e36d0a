//! A queue with its own threads, which start when first needed and take work in batches.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tidewater_net::Bucket;
use tidewater_rules::PublicKey;
use tidewater_runtime::{Next, Priority, Runtime, Thread};

use crate::queue::{Bounds, Queue, RoundRobin};

/// A wake-up costs about as much as checking ten signatures, so a further thread joins only for this much work for each
/// thread that is busy already.
const WAKE_BYTES: usize = 2 << 10;
/// A paced lane that has been idle may do this part of a second's work at once.
const BURSTS_PER_S: u64 = 50;

#[derive(Clone, Copy)]
pub struct Spec {
    pub name: &'static str,
    pub threads: usize,
    pub bounds: Bounds,
    pub batch_bytes: usize,
    pub priority: Priority,
}

enum Waiting<T> {
    InOrder(Queue<T>),
    /// With the items that may be taken.
    Paced(RoundRobin<T>, Bucket),
}

impl<T> Waiting<T> {
    fn bytes(&self) -> usize {
        match self {
            Waiting::InOrder(queue) => queue.bytes(),
            Waiting::Paced(queue, _) => queue.bytes(),
        }
    }
}

struct State<T> {
    queue: Waiting<T>,
    threads: Vec<Arc<dyn Thread>>,
    /// The places in `threads` of those that wait for work, the last to finish on top.
    idle: Vec<usize>,
}

impl<T> State<T> {
    fn busy(&self) -> usize {
        self.threads.len() - self.idle.len()
    }
}

type Work<T> = Box<dyn Fn(Vec<(PublicKey, T)>) + Send + Sync>;

pub struct Lane<T> {
    spec: Spec,
    state: Mutex<State<T>>,
    runtime: Runtime,
    work: Work<T>,
}

impl<T: Send + 'static> Lane<T> {
    pub fn new(
        runtime: Runtime,
        spec: Spec,
        work: impl Fn(Vec<(PublicKey, T)>) + Send + Sync + 'static,
    ) -> Arc<Lane<T>> {
        Lane::with(runtime, spec, Waiting::InOrder(Queue::new(spec.bounds)), Box::new(work))
    }

    /// A lane whose senders take turns, and get no more than `items_per_s` done together.
    pub fn paced(
        runtime: Runtime,
        spec: Spec,
        items_per_s: u64,
        work: impl Fn(Vec<(PublicKey, T)>) + Send + Sync + 'static,
    ) -> Arc<Lane<T>> {
        let pace = Bucket::new(items_per_s, items_per_s.div_ceil(BURSTS_PER_S));
        Lane::with(runtime, spec, Waiting::Paced(RoundRobin::new(spec.bounds), pace), Box::new(work))
    }

    fn with(runtime: Runtime, spec: Spec, queue: Waiting<T>, work: Work<T>) -> Arc<Lane<T>> {
        Arc::new(Lane {
            spec,
            state: Mutex::new(State { queue, threads: Vec::new(), idle: Vec::new() }),
            runtime,
            work,
        })
    }

    pub fn name(&self) -> &'static str {
        self.spec.name
    }

    pub fn waiting_bytes(&self) -> usize {
        self.state.lock().queue.bytes()
    }

    /// Never waits. Returns whether there was room.
    #[must_use]
    pub fn push(self: &Arc<Self>, from: PublicKey, item: T, bytes: usize) -> bool {
        self.push_all([(from, bytes, item)]) == 0
    }

    /// Queues items, each after its sender and its size, with one wake-up for all. Returns how many found no room.
    #[must_use]
    pub fn push_all(self: &Arc<Self>, items: impl IntoIterator<Item = (PublicKey, usize, T)>) -> usize {
        let mut state = self.state.lock();
        let mut refused = 0;
        for (from, bytes, item) in items {
            refused += match &mut state.queue {
                Waiting::InOrder(queue) => usize::from(!queue.push(from, item, bytes)),
                Waiting::Paced(queue, _) => queue.push(from, item, bytes),
            };
        }
        self.recruit(state);
        refused
    }

    /// Lets go of the lock before it wakes a thread, which may take this one's core at once.
    fn recruit(self: &Arc<Self>, mut state: MutexGuard<State<T>>) {
        if state.busy() == self.spec.threads || state.queue.bytes() <= state.busy() * WAKE_BYTES {
            return;
        }
        if let Some(place) = state.idle.pop() {
            let thread = state.threads[place].clone();
            drop(state);
            return thread.wake();
        }
        let (lane, place) = (self.clone(), state.threads.len());
        match self.runtime.spawn(self.spec.name, self.spec.priority, move || lane.serve(place)) {
            Ok(thread) => state.threads.push(thread),
            Err(error) => tracing::error!(%error, lane = self.spec.name, "cannot start a thread"),
        }
    }

    /// One step of the thread at `place`.
    fn serve(self: &Arc<Self>, place: usize) -> Next {
        let mut state = self.state.lock();
        // A thread can wake without having been recruited.
        if state.idle.contains(&place) {
            return Next::WhenWoken;
        }
        let batch = match &mut state.queue {
            Waiting::InOrder(queue) => queue.take(self.spec.batch_bytes),
            Waiting::Paced(queue, pace) => {
                if pace.available(self.runtime.micros()) == 0 {
                    return Next::At(pace.refilled_at());
                }
                let batch = queue.take(self.spec.batch_bytes);
                pace.spend(batch.len());
                batch
            }
        };
        if batch.is_empty() {
            state.idle.push(place);
            return Next::WhenWoken;
        }
        self.recruit(state);
        (self.work)(batch);
        Next::Now
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    fn spec(threads: usize) -> Spec {
        Spec {
            name: "test",
            threads,
            bounds: Bounds { bytes: 1 << 30, sender_bytes: 1 << 30 },
            batch_bytes: 4096,
            priority: Priority::Brief,
        }
    }

    #[test]
    fn one_thread_keeps_the_order() {
        let (done, results) = mpsc::channel();
        let lane = Lane::new(Runtime::system(), spec(1), move |batch| {
            batch.into_iter().for_each(|(_, n)| done.send(n).unwrap())
        });
        assert!((0..10_000).all(|n| lane.push(PublicKey([0; 32]), n, 100)));
        assert!(results.iter().take(10_000).eq(0..10_000));
    }

    #[test]
    fn large_items_run_side_by_side() {
        let all_inside = Arc::new(Barrier::new(4));
        let barrier = all_inside.clone();
        let lane = Lane::new(Runtime::system(), spec(3), move |_| _ = barrier.wait());
        for _ in 0..50 {
            assert!((0..3).all(|_| lane.push(PublicKey([0; 32]), (), 100_000)));
            all_inside.wait();
        }
        assert_eq!(lane.state.lock().threads.len(), 3);
    }

    #[test]
    fn a_paced_lane_gets_through_all_and_never_runs_ahead() {
        let (runtime, (done, results)) = (Runtime::system(), mpsc::channel());
        let started = runtime.micros();
        let lane = Lane::paced(runtime, spec(1), 10_000, move |batch| {
            batch.into_iter().for_each(|(_, n)| done.send((n, runtime.micros())).unwrap())
        });
        assert_eq!(lane.push_all((0..1_000u64).map(|n| (PublicKey([0; 32]), 0, n))), 0);
        // A burst is 200 items, and a batch 32.
        assert!(results.iter().take(1_000).all(|(n, at)| n <= 232 + (at - started) / 100));
    }
}
