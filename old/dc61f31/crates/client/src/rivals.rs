//! Races the other nodes against one that is slow, so that one that trickles holds no subscription back.

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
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
/// While so many rest, the line is taken to be the cause, and the others wait too. So that bound holds for any number of nodes.
const MAX_RESTING: usize = 7;
/// The time from asking one rival to asking the next.
const STAGGER: Duration = Duration::from_secs(1);
/// How often a rival's download is compared with that of the node in use, once that has sent so much beside it.
const TRIAL: Duration = Duration::from_millis(1_500);
const SENDING_BYTES: usize = 16 << 10;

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
#[derive(Default)]
struct Fetcher {
    began: OnceLock<(usize, Instant)>,
    ended: OnceLock<Instant>,
}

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
    pub fn race(
        &mut self,
        client: Client,
        (slow, in_use): (usize, Rpc),
        wanted: Wanted,
    ) -> impl Future<Output = Lead> + use<> {
        let (starts, fetcher) = (self.begin(slow, Instant::now()), self.fetcher.clone());
        async move {
            sleep(LEAST_HEAD_START).await;
            let (round, client, fetcher, in_use) = (STAGGER * starts.len() as u32, &client, &*fetcher, &in_use);
            let mut attempts = FuturesUnordered::new();
            for (place, node) in client.round() {
                let Some(&(_, start)) = starts.iter().find(|(rival, _)| *rival == place) else { continue };
                attempts.push(async move {
                    sleep(start - LEAST_HEAD_START).await;
                    loop {
                        match attempt(client, (place, &node), in_use, wanted, fetcher).await {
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
        let shortest =
            self.rests.values().map(|rest| rest.head_start).min().filter(|_| self.rests.len() >= MAX_RESTING);
        let usual = shortest.unwrap_or(LEAST_HEAD_START);
        let head_start = |place| self.rests.get(&place).map_or(usual, |rest| rest.head_start);
        let mut starts = Vec::from_iter(places.filter(|place| *place != slow).map(|place| (place, head_start(place))));
        starts.sort_by_key(|(_, head_start)| *head_start);
        starts.iter_mut().zip(0..).for_each(|((_, start), turn)| *start += STAGGER * turn);
        starts
    }

    /// The node in use has ended a step. A rival that was no faster rests, and says nothing of the others.
    pub fn kept_up(&mut self, took: Duration, now: Instant) {
        self.slow_steps += usize::from(took > LEAST_HEAD_START && self.rests.len() < MAX_RESTING);
        if let Some(&(place, since)) = self.fetcher.began.get() {
            let waste = *self.fetcher.ended.get().unwrap_or(&now) - since;
            self.rest(place, took * 3 / 2, now + waste * REST_PER_WASTE);
        }
    }

    /// Nobody has delivered. The next steps get the line to themselves, if a rival has shared it.
    pub fn failed(&mut self, took: Duration, now: Instant) {
        self.kept_up(took, now);
        if self.fetcher.began.get().is_some() {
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
    in_use: &Rpc,
    wanted: Wanted,
    fetcher: &Fetcher,
) -> Option<Option<Page>> {
    if client.promise_from(node, wanted.index, wanted.level, Duration::ZERO).await.ok()?.is_none() {
        return client.promise_from(node, wanted.open?, Level::Final, Duration::ZERO).await.ok()?.map(|_| None);
    }
    fetcher.began.set((place, Instant::now())).ok()?;
    let page = tokio::select! {
        page = client.page_from(node, wanted.index, wanted.level) => page.ok().flatten(),
        () = is_no_faster(&node.received, &in_use.received) => None,
    };
    fetcher.ended.get_or_init(Instant::now);
    page.map(Some)
}

/// Ends once the node in use is sending, and the rival has not sent twice as much meanwhile, as on a line that they share.
async fn is_no_faster(rival: &AtomicUsize, in_use: &AtomicUsize) {
    let before = [rival, in_use].map(|bytes| bytes.load(Relaxed));
    loop {
        sleep(TRIAL).await;
        let (rival, in_use) =
            (rival.load(Relaxed).wrapping_sub(before[0]), in_use.load(Relaxed).wrapping_sub(before[1]));
        if in_use >= SENDING_BYTES && rival / 2 < in_use {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes steps of 5 s from node 0, and gives the rival that has fetched in vain in each, if any.
    fn fetchers(nodes: usize, steps: usize, is_up: impl Fn(usize) -> bool) -> Vec<Option<usize>> {
        let (mut rivals, mut now, took) = (Rivals::new(nodes), Instant::now(), Duration::from_secs(5));
        let step = |_| {
            let first = rivals.begin(0, now).into_iter().find(|(place, start)| *start < took && is_up(*place));
            if let Some((place, start)) = first {
                rivals.fetcher.began.set((place, now + start)).unwrap();
            }
            now += took;
            rivals.kept_up(took, now);
            first.map(|(place, _)| place)
        };
        (0..steps).map(step).collect()
    }

    #[test]
    fn every_rival_is_tried_again_and_again_and_most_steps_have_the_line_to_themselves() {
        let fetchers = fetchers(8, 400, |_| true);
        for steps in [&fetchers[..7], &fetchers[350..]] {
            assert!((1..8).all(|place| steps.contains(&Some(place))), "{steps:?}");
        }
        assert!(fetchers.iter().flatten().count() < 80);
    }

    #[test]
    fn many_nodes_share_no_more_steps_than_eight_do_and_all_get_a_turn() {
        let fetchers = fetchers(64, 4_000, |_| true);
        assert!(fetchers[..400].iter().flatten().count() < 80);
        assert!((1..64).all(|place| fetchers.contains(&Some(place))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_rival_goes_on_only_if_it_is_twice_as_fast_or_the_node_in_use_trickles() {
        for (rates, is_dropped) in
            [([90_000, 90_000], true), ([0, 90_000], true), ([300_000, 90_000], false), ([0, 10], false)]
        {
            let bytes = [0, 0].map(AtomicUsize::new);
            let ten_seconds = async {
                for _ in 0..10 {
                    bytes.iter().zip(rates).for_each(|(bytes, rate)| _ = bytes.fetch_add(rate, Relaxed));
                    sleep(Duration::from_secs(1)).await;
                }
            };
            let dropped =
                tokio::select! { biased; () = is_no_faster(&bytes[0], &bytes[1]) => true, () = ten_seconds => false };
            assert_eq!(dropped, is_dropped, "{rates:?}");
        }
    }

    #[test]
    fn a_rival_rests_only_for_the_time_that_it_has_fetched() {
        let (mut rivals, now, second) = (Rivals::new(2), Instant::now(), Duration::from_secs(1));
        rivals.fetcher.began.set((1, now)).unwrap();
        rivals.fetcher.ended.set(now + second / 10).unwrap();
        rivals.kept_up(12 * second, now + 10 * second);
        assert_eq!(rivals.begin(0, now + 20 * second), [(1, LEAST_HEAD_START)]);
    }

    #[test]
    fn nodes_that_are_down_keep_no_rival_from_its_turn() {
        assert!(fetchers(8, 8, |place| place == 7).contains(&Some(7)));
    }

    #[test]
    fn after_a_shared_step_that_fails_all_rivals_rest_for_a_while() {
        let (mut rivals, now, took) = (Rivals::new(3), Instant::now(), Duration::from_secs(15));
        rivals.fetcher.began.set((1, now)).unwrap();
        rivals.failed(took, now + took);
        assert!(rivals.begin(1, now + took).iter().all(|(_, start)| *start >= 2 * took));
        assert_eq!(rivals.begin(0, now + 5 * took)[0], (2, LEAST_HEAD_START));
    }
}
