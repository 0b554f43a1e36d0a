//! Many waits for one level, over a few calls.
//!
//! Only the waits of the oldest fragments ask a node, since the log becomes final and settles in order. Their evidence serves the
//! others too: a block's path serves the whole fragment, and a checkpoint's links every fragment on the way to it.
//! Once a block is known, the paths of its other fragments are fetched in batches.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, Mutex},
};

use tidewater_rules::{Backing, FragmentId, Header, Level, Promise};
use tokio::sync::{Semaphore, oneshot};

use crate::{Client, rpc::CALL_TIME, wire::At};

/// How many waits may ask at once, each for another fragment.
const TURNS: usize = 4;
/// How many of those may be waits whose last call has failed. Old ones can fail for as long as the ledger is down.
const FAILING_TURNS: usize = TURNS / 2;
/// A node counts each path as 64 KiB of reading, so this is a fifth of what a client may read in a second.
const PATHS_IN_A_BATCH: usize = 128;

enum Wake {
    Backed(Backing),
    Ask(Turn),
}

/// The waits of one fragment.
#[derive(Default)]
struct Group {
    /// That of one of its entries.
    index: u64,
    has_failed: bool,
    waiters: VecDeque<oneshot::Sender<Wake>>,
}

#[derive(Default)]
struct Queue {
    /// By position and not by index, so that a promise that has lost comes before those that replace it.
    waiting: BTreeMap<FragmentId, Group>,
    /// Each with whether its last call has failed.
    asking: BTreeMap<FragmentId, bool>,
}

/// Clones share everything.
#[derive(Clone)]
pub(crate) struct Waits {
    level: Level,
    queue: Arc<Mutex<Queue>>,
    batch_turn: Arc<Semaphore>,
}

/// Passes to the next when it is dropped.
struct Turn(Waits, FragmentId);

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.queue.lock().unwrap().asking.remove(&self.1);
        self.0.give_turns();
    }
}

impl Waits {
    pub fn new(level: Level) -> Waits {
        Waits { level, queue: Arc::default(), batch_turn: Semaphore::new(1).into() }
    }

    pub fn is_busy(&self) -> bool {
        self.queue.lock().unwrap().asking.len() == TURNS
    }

    /// `held` with another wait's evidence, or else what `ask` finds in its turn. Both must be verified.
    pub async fn share(
        &self,
        held: &Promise,
        has_failed: bool,
        ask: impl Future<Output = Option<Promise>>,
    ) -> Option<Promise> {
        let (waiter, wake) = oneshot::channel();
        {
            let mut queue = self.queue.lock().unwrap();
            let group = queue.waiting.entry(held.fragment.id()).or_default();
            (group.index, group.has_failed) = (held.index, group.has_failed || has_failed);
            group.waiters.push_back(waiter);
        }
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
            let may_have_failed = asking.values().filter(|has_failed| **has_failed).count() < FAILING_TURNS;
            let may_ask =
                |key: &FragmentId, group: &Group| !asking.contains_key(key) && (may_have_failed || !group.has_failed);
            let (&key, group) = waiting.iter_mut().find(|(key, group)| may_ask(key, group))?;
            match group.waiters.pop_front() {
                Some(waiter) if waiter.is_closed() => {}
                Some(waiter) => {
                    asking.insert(key, group.has_failed);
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
        let group = self.queue.lock().unwrap().waiting.remove(&fragment.id());
        group.into_iter().flat_map(|group| group.waiters).for_each(|waiter| _ = waiter.send(Wake::Backed(backing())));
    }
}

impl Client {
    /// If a block backs `found`, starts to fetch the paths for the later fragments of that block that have waits.
    pub(crate) fn fetch_paths_after(&self, found: &Promise) {
        let Backing::Block { block, .. } = &found.backing else { return };
        let Ok(turn) = self.settled_waits.batch_turn.clone().try_acquire_owned() else { return };
        let (client, mut indexes) = (self.clone(), found.fragment.end_index()..block.value.settled);
        tokio::spawn(async move {
            while let Some(last) = client.fetch_paths(&indexes).await {
                indexes.start = last + 1;
            }
            drop(turn);
        });
    }

    /// One batch. Gives its last index, unless it was empty or has failed. Each wait can still ask for itself.
    async fn fetch_paths(&self, indexes: &Range<u64>) -> Option<u64> {
        let wanted: Vec<At> = {
            let queue = self.settled_waits.queue.lock().unwrap();
            let groups =
                queue.waiting.values().filter(|group| indexes.contains(&group.index) && !group.waiters.is_empty());
            groups
                .take(PATHS_IN_A_BATCH)
                .map(|group| At { index: group.index, level: Level::Settled, timeout_ms: 0 })
                .collect()
        };
        let (last, (_, node)) = (wanted.last()?.index, self.round().next()?);
        for found in node.call_each::<Promise>("tw_promise", &wanted, CALL_TIME).await.ok()? {
            let found = found.ok()?;
            self.verify_promise(&found, Level::Settled).await.ok()?;
            self.settled_waits.spread(&found);
        }
        Some(last)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::{FutureExt, future::join_all};
    use tidewater_rules::{ChainId, Fragment, Hash, SecretKey, Slot};

    use super::*;

    #[tokio::test]
    async fn old_waits_that_have_failed_leave_turns_for_a_new_one() {
        let (chain, key, waits) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]), Waits::new(Level::Final));
        let promise = |slot| {
            let parent = Header { slot: Slot(slot), closing: false, ..Header::genesis(&chain) };
            let fragment = *Fragment::sign(&chain, &key, &parent, None, [].into_iter().collect(), false).header();
            Promise { id: Hash::ZERO, index: 0, fragment, path: Vec::new(), backing: Backing::None }
        };
        let (old, new) = (Vec::from_iter((1..9).map(promise)), promise(9));
        let mut failing =
            std::pin::pin!(join_all(old.iter().map(|held| waits.share(held, true, std::future::pending()))));
        assert!(failing.as_mut().now_or_never().is_none());
        assert!(waits.share(&new, false, async { None }).now_or_never().is_some());
    }
}
