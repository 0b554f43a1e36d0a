//! Races the other nodes against one that is slow, so that one that trickles holds no subscription back.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tidewater_rules::Level;
use tokio::time::{Instant, sleep};

use crate::{Client, Rpc, wire::Page};

/// How long a step may take before other nodes are asked as well. On a slow line, which they would share, that grows.
const LEAST_HEAD_START: Duration = Duration::from_secs(2);
const MOST_HEAD_START: Duration = Duration::from_secs(480);
/// The time from asking one rival to asking the next.
const STAGGER: Duration = Duration::from_secs(1);

/// What a reader waits for: the entry at `index`, and the final log's verdict on the one at `open`.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub index: u64,
    pub level: Level,
    pub open: Option<u64>,
}

/// A node that has proved more, with its verified page if it has one.
pub(crate) struct Lead {
    pub place: usize,
    pub page: Option<Page>,
    took: Duration,
}

pub(crate) struct Rivals {
    head_start: Duration,
    /// Whether a rival has fetched a page during the last step. Only one may, or the copies would split a slow line.
    has_shared: Arc<AtomicBool>,
}

impl Rivals {
    pub fn new() -> Rivals {
        Rivals { head_start: LEAST_HEAD_START, has_shared: Arc::default() }
    }

    /// Ends once a node other than the one at `slow` has brought what is wanted.
    pub fn race(&self, client: Client, slow: usize, wanted: Wanted) -> impl Future<Output = Lead> + use<> {
        let (head_start, has_shared) = (self.head_start, self.has_shared.clone());
        has_shared.store(false, Relaxed);
        async move {
            sleep(head_start).await;
            let others = Vec::from_iter(client.round().filter(|(place, _)| *place != slow));
            let (round, client, has_shared) = (STAGGER * others.len() as u32, &client, &*has_shared);
            let mut attempts = FuturesUnordered::new();
            for (turn, (place, node)) in others.into_iter().enumerate() {
                attempts.push(async move {
                    sleep(STAGGER * turn as u32).await;
                    loop {
                        let began = Instant::now();
                        match attempt(client, &node, wanted, has_shared).await {
                            Some(page) => return Lead { place, page, took: began.elapsed() },
                            None => sleep(round).await,
                        }
                    }
                });
            }
            let Some(lead) = attempts.next().await else { return std::future::pending().await };
            lead
        }
    }

    /// The node in use has ended a step. If a rival was no faster, the line is slow and not the node.
    pub fn kept_up(&mut self, took: Duration) {
        // Most steps wait for nothing, and say nothing of the line.
        if took < STAGGER / 2 {
            return;
        }
        let eased = self.head_start.min((2 * took).max(self.head_start * 31 / 32));
        self.set(if self.has_shared.load(Relaxed) { took * 3 / 2 } else { eased });
    }

    /// Nobody has delivered. The next node gets the line to itself, if a rival has shared it.
    pub fn failed(&mut self, took: Duration) {
        if self.has_shared.load(Relaxed) {
            self.set(2 * took);
        }
    }

    pub fn overtaken(&mut self, lead: &Lead) {
        self.set(lead.took);
    }

    fn set(&mut self, head_start: Duration) {
        self.head_start = head_start.clamp(LEAST_HEAD_START, MOST_HEAD_START);
    }
}

/// `None` if the node proves nothing new.
async fn attempt(client: &Client, node: &Rpc, wanted: Wanted, has_shared: &AtomicBool) -> Option<Option<Page>> {
    if client.promise_from(node, wanted.index, wanted.level, Duration::ZERO).await.ok()?.is_none() {
        return client.promise_from(node, wanted.open?, Level::Final, Duration::ZERO).await.ok()?.map(|_| None);
    }
    if has_shared.swap(true, Relaxed) {
        return None;
    }
    client.page_from(node, wanted.index, wanted.level).await.ok()?.map(Some)
}
