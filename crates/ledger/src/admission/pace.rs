//! How fast readers get pages: no faster than leaves the replica's line without a queue.
//!
//! Each reader has a connection of its own, and a crowd of those takes nearly all of a line from Raft and from the copies of a
//! batch. The line's rate is unknown, and the processor may be what is short. Either shows in the round trips to the other
//! replicas, so the readers' rate follows those. journal/bugs/crowd-of-readers-holds-up-settlement.md has the figures.

use std::time::Duration;

use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

/// In bytes a second. Readers always get the first, unless the setting is lower, and start at the second.
const LEAST_RATE: f64 = (1 << 20) as f64;
const FIRST_RATE: f64 = (4 << 20) as f64;
/// A round trip shows a queue if it is this much longer than one and a half times the shortest. One connection's controller
/// gives way at half of this, so the replica's own transfers seldom slow its readers.
const QUEUE: Duration = Duration::from_millis(20);
/// The shortest round trip is that of the last two such spans.
const BASE_SPAN: Duration = Duration::from_secs(30);
/// A replica that has not answered for this long says nothing of the line. Each is called four times a second.
const SILENCE: Duration = Duration::from_millis(1_500);
/// The rate is halved no more often than this, which is about how long the round trips take to show it.
const CUT_EVERY: Duration = Duration::from_millis(500);
/// How long the rate must be in use to double: until the first queue, and afterwards.
const DOUBLING_TIMES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(3)];

pub struct Pace(Mutex<State>);

struct State {
    rate: f64,
    next_page_at: Instant,
    cut_at: Option<Instant>,
    ways: Vec<Way>,
    span_began: Instant,
}

/// What is known of the way to another replica.
#[derive(Clone)]
struct Way {
    trip: Duration,
    /// When that was last seen to have moved, as it does with each answer.
    heard_at: Instant,
    /// The shortest in this span and in the one before.
    bases: [Duration; 2],
}

impl Way {
    fn base(&self) -> Duration {
        self.bases[0].min(self.bases[1])
    }

    fn delay(&self) -> Duration {
        self.trip.saturating_sub(self.base())
    }
}

impl Pace {
    pub fn new() -> Pace {
        let now = Instant::now();
        Pace(Mutex::new(State { rate: FIRST_RATE, next_page_at: now, cut_at: None, ways: Vec::new(), span_began: now }))
    }

    /// Waits until a page may go, at `most_bytes_per_s` or less. One whose reader hangs up first costs nothing.
    /// `round_trips` gives the usual one to each other replica, or zero if there has been none.
    pub async fn admit(&self, bytes: usize, most_bytes_per_s: u64, round_trips: impl FnOnce() -> Vec<Duration>) {
        let mut state = self.0.lock().await;
        let start = Instant::now().max(state.next_page_at);
        sleep_until(state.next_page_at).await;
        if state.has_queue(start, &round_trips()) {
            state.cut(start);
        } else {
            state.raise(bytes);
        }
        state.rate = state.rate.max(LEAST_RATE).min(most_bytes_per_s as f64);
        state.next_page_at = start + Duration::from_secs_f64(bytes as f64 / state.rate);
    }
}

impl State {
    /// A queue at this end delays all who answer. One that only some meet is theirs, and slowing the readers would not help.
    fn has_queue(&mut self, now: Instant, round_trips: &[Duration]) -> bool {
        self.ways.resize(round_trips.len(), Way { trip: Duration::ZERO, heard_at: now, bases: [Duration::MAX; 2] });
        if now >= self.span_began + BASE_SPAN {
            self.span_began = now;
            self.ways.iter_mut().for_each(|way| way.bases = [Duration::MAX, way.bases[0]]);
        }
        for (&trip, way) in round_trips.iter().zip(&mut self.ways).filter(|(trip, way)| **trip != way.trip) {
            (way.trip, way.heard_at, way.bases[0]) = (trip, now, way.bases[0].min(trip));
        }
        let heard = || self.ways.iter().filter(|way| !way.trip.is_zero() && now < way.heard_at + SILENCE);
        heard().any(|way| way.delay() > way.base() / 2 + QUEUE) && heard().all(|way| way.delay() > QUEUE / 2)
    }

    fn cut(&mut self, now: Instant) {
        if self.cut_at.is_none_or(|at| now >= at + CUT_EVERY) {
            (self.rate, self.cut_at) = (self.rate / 2.0, Some(now));
        }
    }

    /// Only a rate that readers use up grows, so that a crowd never meets one that has not been tried.
    fn raise(&mut self, bytes: usize) {
        if self.next_page_at.elapsed().as_secs_f64() < bytes as f64 / self.rate {
            let doubling_time = DOUBLING_TIMES[usize::from(self.cut_at.is_some())];
            self.rate += bytes as f64 * std::f64::consts::LN_2 / doubling_time.as_secs_f64();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const PAGE_BYTES: usize = 1 << 20;
    const MOST: u64 = 128 << 20;
    const TRIP: Duration = Duration::from_millis(12);

    /// Readers ask without pause for two minutes, on a line with an endless queue, of which the replica's own work takes a
    /// share. Gives the share of the line that they get, and the longest queue in the second minute.
    async fn crowd(line_bytes_per_s: f64, own_share: f64) -> (f64, Duration) {
        let (pace, began, left) = (Pace::new(), Instant::now(), line_bytes_per_s * (1.0 - own_share));
        let (mut empty_at, mut pages, mut longest) = (began, 0, Duration::ZERO);
        while began.elapsed() < Duration::from_secs(120) {
            // One replica has never been heard.
            pace.admit(PAGE_BYTES, MOST, || vec![Duration::ZERO, TRIP + (empty_at - Instant::now())]).await;
            empty_at = empty_at.max(Instant::now()) + Duration::from_secs_f64(PAGE_BYTES as f64 / left);
            pages += 1;
            if began.elapsed() > Duration::from_secs(60) {
                longest = longest.max(empty_at - Instant::now());
            }
        }
        ((pages * PAGE_BYTES) as f64 / 120.0 / line_bytes_per_s, longest)
    }

    #[tokio::test(start_paused = true)]
    async fn readers_get_most_of_what_the_replicas_own_work_leaves_and_keep_the_queue_short() {
        for (line_bytes_per_s, own_share) in [(12.5e6, 0.25), (12.5e6, 0.7), (125e6, 0.3)] {
            let (share, queue) = crowd(line_bytes_per_s, own_share).await;
            assert!((0.6..1.0).contains(&(share / (1.0 - own_share))), "{share} of {line_bytes_per_s}");
            assert!(queue < Duration::from_millis(500), "{queue:?} on {line_bytes_per_s}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_wide_line_readers_soon_get_the_whole_setting() {
        let share = crowd(10.0 * MOST as f64, 0.0).await.0;
        assert!((0.095..=0.1).contains(&share), "{share}");
    }

    /// The readers' rate after ten seconds, in which two replicas' round trips grow by so many milliseconds. A dead one's then
    /// stands still.
    async fn rate_after(delays_ms: [u64; 2], is_second_dead: bool) -> f64 {
        let (pace, began) = (Pace::new(), Instant::now());
        pace.admit(PAGE_BYTES, MOST, || vec![TRIP; 2]).await;
        while began.elapsed() < Duration::from_secs(10) {
            let noise = began.elapsed() / 100_000;
            let [first, second] = delays_ms.map(|ms| TRIP + Duration::from_millis(ms));
            let second = if is_second_dead { second } else { second + noise };
            pace.admit(PAGE_BYTES, MOST, || vec![first + noise, second]).await;
        }
        pace.0.lock().await.rate
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_or_dead_replica_neither_slows_the_readers_nor_hides_a_queue() {
        for is_dead in [false, true] {
            assert_eq!(rate_after([0, 150], is_dead).await, MOST as f64);
        }
        assert_eq!(rate_after([50, 0], true).await, LEAST_RATE);
        assert_eq!(rate_after([50, 50], false).await, LEAST_RATE);
    }

    #[tokio::test]
    async fn a_page_that_is_never_sent_holds_up_no_other() {
        let pace = Pace::new();
        pace.admit(3_600, 1, Vec::new).await;
        let next = pace.0.lock().await.next_page_at;
        assert!(pace.admit(3_600, 1, Vec::new).now_or_never().is_none());
        assert_eq!(pace.0.lock().await.next_page_at, next);
    }
}
