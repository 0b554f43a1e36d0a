//! A queue for work in which no address has more than a few places.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Source;

type Queues = Arc<Mutex<HashMap<Source, Arc<Semaphore>>>>;

/// Members never wait for strangers: each kind has its own turns.
pub struct Turns {
    by_kind: [Arc<Semaphore>; 2],
    /// What an address asks beyond its places waits here, where it holds up nobody else.
    own: Queues,
    places_each: usize,
}

/// Ends when dropped.
pub struct Turn {
    shared: Option<OwnedSemaphorePermit>,
    _place: OwnedSemaphorePermit,
    _queue: OwnQueue,
}

impl Turn {
    /// Lets other addresses go on. Its own has one place fewer until it is dropped.
    pub fn yield_to_others(&mut self) {
        self.shared = None;
    }
}

/// An address's queue, which is forgotten with its last user.
struct OwnQueue(Queues, Source);

impl Drop for OwnQueue {
    fn drop(&mut self) {
        let mut queues = self.0.lock();
        if queues.get(&self.1).is_some_and(|queue| Arc::strong_count(queue) == 1) {
            queues.remove(&self.1);
        }
    }
}

impl Turns {
    pub fn new(at_once: usize, places_each: usize) -> Turns {
        Turns { by_kind: [(); 2].map(|()| Arc::new(Semaphore::new(at_once))), own: Queues::default(), places_each }
    }

    pub async fn take(&self, source: Source) -> Turn {
        let _queue = OwnQueue(self.own.clone(), source);
        let own = self.own.lock().entry(source).or_insert_with(|| Arc::new(Semaphore::new(self.places_each))).clone();
        let place = own.acquire_owned().await.expect("it is never closed");
        let shared = self.by_kind[usize::from(source.is_member)].clone();
        Turn { shared: Some(shared.acquire_owned().await.expect("it is never closed")), _place: place, _queue }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_long_queue_of_one_address_holds_up_another_for_one_turn_and_a_member_not_at_all() {
        let turns = Turns::new(1, 1);
        let [greedy, modest] = [1, 2].map(|n| Source::stranger([192, 0, 2, n].into()));
        let first = turns.take(greedy).now_or_never().unwrap();
        let mut waiting: Vec<_> = [greedy; 100].into_iter().chain([modest]).map(|s| Box::pin(turns.take(s))).collect();
        assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
        assert!(turns.take(Source::member([192, 0, 2, 3].into())).now_or_never().is_some());
        drop(first);
        assert_eq!(waiting.iter_mut().position(|turn| turn.now_or_never().is_some()), Some(100));
        drop(waiting);
        assert!(turns.own.lock().is_empty());
    }
}
