//! Races the other nodes against one that is slow, so that one that trickles holds no subscription back.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tidewater_rules::Level;
use tokio::time::{Instant, sleep};

use crate::{Client, Rpc, wire::Page};

/// How long a step may take before other nodes are asked as well, unless they rest.
const LEAST_HEAD_START: Duration = Duration::from_secs(2);
const MOST_HEAD_START: Duration = Duration::from_secs(480);
/// A rival rests this many times as long as it has fetched in vain, which bounds what races take of a slow line.
const REST_PER_WASTE: u32 = 64;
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
}

/// In steps that begin before `until`, a rival is asked only after this longer head start.
#[derive(Clone, Copy)]
struct Rest {
    head_start: Duration,
    until: Instant,
}

/// The rival that has fetched a page during a step, and since when. Only one may, or the copies would split a slow line.
type Fetcher = OnceLock<(usize, Instant)>;

pub(crate) struct Rivals {
    /// By the nodes' places.
    rests: HashMap<usize, Rest>,
    /// After each slow step another rival is asked first.
    slow_steps: usize,
    nodes: usize,
    fetcher: Arc<Fetcher>,
}

impl Rivals {
    pub fn new(nodes: usize) -> Rivals {
        Rivals { rests: HashMap::new(), slow_steps: 0, nodes, fetcher: Arc::default() }
    }

    /// Ends once a node other than the one at `slow` has brought what is wanted.
    pub fn race(&mut self, client: Client, slow: usize, wanted: Wanted) -> impl Future<Output = Lead> + use<> {
        let (starts, fetcher) = (self.begin(slow, Instant::now()), self.fetcher.clone());
        async move {
            sleep(LEAST_HEAD_START).await;
            let (round, client, fetcher) = (STAGGER * starts.len() as u32, &client, &*fetcher);
            let mut attempts = FuturesUnordered::new();
            for (place, node) in client.round() {
                let Some(&(_, start)) = starts.iter().find(|(rival, _)| *rival == place) else { continue };
                attempts.push(async move {
                    sleep(start - LEAST_HEAD_START).await;
                    loop {
                        match attempt(client, (place, &node), wanted, fetcher).await {
                            Some(page) => return Lead { place, page },
                            None => sleep(round).await,
                        }
                    }
                });
            }
            let Some(lead) = attempts.next().await else { return std::future::pending().await };
            lead
        }
    }

    /// Begins a step of the node at `slow`. Gives each rival's place, and how far into the step it is asked.
    fn begin(&mut self, slow: usize, now: Instant) -> Vec<(usize, Duration)> {
        self.fetcher = Arc::default();
        self.rests.retain(|_, rest| now < rest.until);
        let places = (0..self.nodes).map(|turn| (slow + self.slow_steps + turn) % self.nodes);
        let head_start = |place| self.rests.get(&place).map_or(LEAST_HEAD_START, |rest| rest.head_start);
        let mut starts = Vec::from_iter(places.filter(|place| *place != slow).map(|place| (place, head_start(place))));
        starts.sort_by_key(|(_, head_start)| *head_start);
        starts.iter_mut().zip(0..).for_each(|((_, start), turn)| *start += STAGGER * turn);
        starts
    }

    /// The node in use has ended a step. A rival that was no faster rests, and says nothing of the others.
    pub fn kept_up(&mut self, took: Duration, now: Instant) {
        self.slow_steps += usize::from(took > LEAST_HEAD_START);
        if let Some(&(place, since)) = self.fetcher.get() {
            self.rest(place, took * 3 / 2, now + (now - since) * REST_PER_WASTE);
        }
    }

    /// Nobody has delivered. The next steps get the line to themselves, if a rival has shared it.
    pub fn failed(&mut self, took: Duration, now: Instant) {
        self.kept_up(took, now);
        if self.fetcher.get().is_some() {
            (0..self.nodes).for_each(|place| self.rest(place, 2 * took, now + 4 * took));
        }
    }

    fn rest(&mut self, place: usize, head_start: Duration, until: Instant) {
        let rest = self.rests.entry(place).or_insert(Rest { head_start: LEAST_HEAD_START, until });
        *rest = Rest { head_start: rest.head_start.max(head_start.min(MOST_HEAD_START)), until: rest.until.max(until) };
    }
}

/// `None` if the node proves nothing new.
async fn attempt(
    client: &Client,
    (place, node): (usize, &Rpc),
    wanted: Wanted,
    fetcher: &Fetcher,
) -> Option<Option<Page>> {
    if client.promise_from(node, wanted.index, wanted.level, Duration::ZERO).await.ok()?.is_none() {
        return client.promise_from(node, wanted.open?, Level::Final, Duration::ZERO).await.ok()?.map(|_| None);
    }
    fetcher.set((place, Instant::now())).ok()?;
    client.page_from(node, wanted.index, wanted.level).await.ok()?.map(Some)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes steps of 5 s from node 0 of eight, and gives the rival that has fetched in vain in each, if any.
    fn fetchers(steps: usize, is_up: impl Fn(usize) -> bool) -> Vec<Option<usize>> {
        let (mut rivals, mut now, took) = (Rivals::new(8), Instant::now(), Duration::from_secs(5));
        let step = |_| {
            let first = rivals.begin(0, now).into_iter().find(|(place, start)| *start < took && is_up(*place));
            if let Some((place, start)) = first {
                rivals.fetcher.set((place, now + start)).unwrap();
            }
            now += took;
            rivals.kept_up(took, now);
            first.map(|(place, _)| place)
        };
        (0..steps).map(step).collect()
    }

    #[test]
    fn every_rival_is_tried_again_and_again_and_most_steps_have_the_line_to_themselves() {
        let fetchers = fetchers(400, |_| true);
        for steps in [&fetchers[..7], &fetchers[350..]] {
            assert!((1..8).all(|place| steps.contains(&Some(place))), "{steps:?}");
        }
        assert!(fetchers.iter().flatten().count() < 80);
    }

    #[test]
    fn nodes_that_are_down_keep_no_rival_from_its_turn() {
        assert!(fetchers(8, |place| place == 7).contains(&Some(7)));
    }

    #[test]
    fn after_a_shared_step_that_fails_all_rivals_rest_for_a_while() {
        let (mut rivals, now, took) = (Rivals::new(3), Instant::now(), Duration::from_secs(15));
        rivals.fetcher.set((1, now)).unwrap();
        rivals.failed(took, now + took);
        assert!(rivals.begin(1, now + took).iter().all(|(_, start)| *start >= 2 * took));
        assert_eq!(rivals.begin(0, now + 5 * took)[0], (2, LEAST_HEAD_START));
    }
}
