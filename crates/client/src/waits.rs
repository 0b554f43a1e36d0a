//! Many waits for one level, over a few calls.
//!
//! Only the waits of the oldest fragments ask a node, since the log becomes final and settles in order. Their evidence serves the
//! others too: a block's path serves the whole fragment, and a checkpoint's links every fragment on the way to it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
};

use tidewater_rules::{Backing, FragmentId, Header, Level, Promise};
use tokio::sync::oneshot;

/// How many waits may ask at once, each for another fragment.
const TURNS: usize = 4;

enum Wake {
    Backed(Backing),
    Ask(Turn),
}

#[derive(Default)]
struct Queue {
    /// By position and not by index, so that a promise that has lost comes before those that replace it.
    waiting: BTreeMap<FragmentId, VecDeque<oneshot::Sender<Wake>>>,
    asking: Vec<FragmentId>,
}

/// Clones share everything.
#[derive(Clone)]
pub(crate) struct Waits {
    level: Level,
    queue: Arc<Mutex<Queue>>,
}

/// Passes to the next when it is dropped.
struct Turn(Waits, FragmentId);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.queue.lock().unwrap().asking.retain(|key| *key != self.1);
        self.0.give_turns();
    }
}

impl Waits {
    pub fn new(level: Level) -> Waits {
        Waits { level, queue: Arc::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.queue.lock().unwrap().asking.len() == TURNS
    }

    /// `held` with another wait's evidence, or else what `ask` finds in its turn. Both must be verified.
    pub async fn share(&self, held: &Promise, ask: impl Future<Output = Option<Promise>>) -> Option<Promise> {
        let (waiter, wake) = oneshot::channel();
        self.queue.lock().unwrap().waiting.entry(held.fragment.id()).or_default().push_back(waiter);
        self.give_turns();
        match wake.await.expect("each waiter is woken or stays in the queue") {
            Wake::Backed(backing) => Some(Promise { backing, ..held.clone() }),
            Wake::Ask(_turn) => ask.await.inspect(|found| self.spread(found)),
        }
    }

    fn give_turns(&self) {
        // The queue is not locked meanwhile, since a turn that nobody takes is dropped.
        while let Some((key, waiter)) = self.next_to_ask() {
            _ = waiter.send(Wake::Ask(Turn(self.clone(), key)));
        }
    }

    fn next_to_ask(&self) -> Option<(FragmentId, oneshot::Sender<Wake>)> {
        let Queue { waiting, asking } = &mut *self.queue.lock().unwrap();
        while asking.len() < TURNS {
            let (&key, waiters) = waiting.iter_mut().find(|(key, _)| !asking.contains(key))?;
            match waiters.pop_front() {
                Some(waiter) if waiter.is_closed() => {}
                Some(waiter) => {
                    asking.push(key);
                    return Some((key, waiter));
                }
                None => _ = waiting.remove(&key),
            }
        }
        None
    }

    fn spread(&self, found: &Promise) {
        if found.level() < self.level {
            return;
        }
        self.wake(&found.fragment, || found.backing.clone());
        if let Backing::Certificate { links, certificate } = &found.backing {
            for (place, header) in links.iter().chain([&certificate.header.header]).enumerate() {
                let rest = links.get(place + 1..).unwrap_or_default();
                self.wake(header, || Backing::Certificate { links: rest.to_vec(), certificate: certificate.clone() });
            }
        }
    }

    fn wake(&self, fragment: &Header, backing: impl Fn() -> Backing) {
        let waiters = self.queue.lock().unwrap().waiting.remove(&fragment.id());
        waiters.into_iter().flatten().for_each(|waiter| _ = waiter.send(Wake::Backed(backing())));
    }
}
