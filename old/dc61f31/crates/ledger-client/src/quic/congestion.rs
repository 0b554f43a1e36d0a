//! A congestion controller that bears jitter and random loss, and gives way to a full line.
//!
//! A full line shows as delay or loss that falls when less is sent. What stays the same is the path's own.

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;
use tokio::sync::Notify;

use super::Line;

/// The least that QUIC allows. It fits any path, and loss would mislead a search for more.
pub const PACKET_BYTES: u64 = 1_200;
const LEAST_WINDOW: u64 = 12 * PACKET_BYTES;
const FIRST_WINDOW: u64 = 96 * PACKET_BYTES;
/// 100 MB/s at 150 ms.
const MOST_WINDOW: u64 = 16 << 20;
/// Near the line's limit, the window grows by this part of itself in each round trip.
const GROWTH_DIVISOR: u64 = 6;
/// A queue counts from this delay plus an eighth of the shortest trip. No round is shorter.
const QUEUE: Duration = Duration::from_millis(10);
/// A round takes this many acknowledgements at least, so that it shows the range of a path's jitter.
const ROUND_ACKS: u32 = 8;
/// No more than this passes for jitter, since on a slow line even the first round meets a queue.
const MOST_JITTER: Duration = Duration::from_millis(250);
/// The shortest trip is that of the last two such spans.
const BASE_SPAN: Duration = Duration::from_secs(5);
/// Loss is judged over this much, which measures it to about 4 points in bursts of four.
const SAMPLE_BYTES: u64 = 512 * PACKET_BYTES;
/// Loss that exceeds the path's own by this much is put to the test.
const LOSS_MARGIN: f64 = 0.08;
const MOST_OWN_LOSS: f64 = 0.3;
/// quinn keeps all that follows a lost packet until that is through, which takes three more trips at a loss of a fifth.
const REPAIR_TRIPS_PER_LOSS: f64 = 15.0;
const LOSS_CUT: f64 = 0.7;
/// A cut has helped if the share that arrives has risen by this factor.
const HELPED: f64 = 1.08;

/// What a connection and its controller tell each other.
#[derive(Default)]
pub struct Flow {
    /// What has to be written and not yet acknowledged in order, to keep the window full.
    pub needed_bytes: AtomicU64,
    /// Counts the acknowledgements.
    pub acks: AtomicU64,
    pub is_unacknowledged: AtomicBool,
    /// Nothing is in flight any more.
    pub drained: Notify,
    /// What may be sent beyond the window, until the next acknowledgement.
    pub slack: AtomicU64,
    pub line: Line,
}

pub struct Factory(pub Line);

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        let flow = Arc::new(Flow { line: self.0.or_measured(), ..Flow::default() });
        Box::new(Window { flow, ..Window::new(now) })
    }
}

/// What one acknowledgement has told.
#[derive(Clone)]
struct Ack {
    at: Instant,
    /// When the newest of its packets left.
    sent: Instant,
    bytes: u64,
    /// quinn looks for losses last, so these are known only when the next acknowledgement comes.
    lost: u64,
    /// Whether anything was held back by the window, or by quinn's pace, which follows the window.
    was_full: bool,
    /// Whether half the window was free after it.
    has_drained: bool,
}

/// The acknowledgements of about half a round trip.
#[derive(Clone)]
struct Round {
    began: Instant,
    window: u64,
    acks: u32,
    shortest: Duration,
    longest: Duration,
    was_full: bool,
    /// A queue keeps the window full, since each packet that leaves makes room for one more. So if it has drained, the delay
    /// was that of a process which waited for a core, and the line was idle.
    has_drained: bool,
}

#[derive(Clone)]
pub struct Window {
    pub flow: Arc<Flow>,
    bytes: u64,
    /// The window at which the line last seemed full. Well beyond it the window doubles in each round trip, as at the start,
    /// so that a cut for a false sign costs little.
    full_at: u64,
    /// What was sent before this says nothing about the present window.
    cut_at: Instant,
    /// The send time and the bytes of the acknowledgement that quinn is reading.
    reading: Option<(Instant, u64)>,
    last_ack: Option<Ack>,
    /// When the newest packet left that an earlier one had.
    acked_until: Instant,
    /// As of the last acknowledgement, less what has been lost since.
    in_flight: u64,
    round: Option<Round>,
    /// A trip that the path takes by itself: the longest of the quickest round that has filled the window since the last cut.
    /// The shortest would not do, since jitter lets a lone packet through faster than any of a stream.
    own_trip: Duration,
    bases: [Duration; 2],
    bases_moved: Instant,
    /// The window when this sample of loss began.
    sample_bytes: u64,
    acked: u64,
    lost: u64,
    own_loss: f64,
    /// The loss that the last cut was for, and [`Window::full_at`] before it.
    trial: Option<(f64, u64)>,
}

impl Window {
    fn new(now: Instant) -> Window {
        Window {
            flow: Arc::default(),
            bytes: FIRST_WINDOW,
            full_at: 0,
            cut_at: now,
            reading: None,
            last_ack: None,
            acked_until: now,
            in_flight: 0,
            round: None,
            own_trip: Duration::MAX,
            bases: [Duration::MAX; 2],
            bases_moved: now,
            sample_bytes: FIRST_WINDOW,
            acked: 0,
            lost: 0,
            own_loss: 0.0,
            trial: None,
        }
    }

    fn acknowledge(&mut self, now: Instant, sent: Instant, bytes: u64, in_flight: u64, was_full: bool) {
        if let Some(last) = self.last_ack.take() {
            self.measure(&last);
        }
        if now >= self.bases_moved + BASE_SPAN {
            (self.bases, self.bases_moved) = ([Duration::MAX, self.bases[0]], now);
        }
        self.bases[0] = self.bases[0].min(now - sent);
        self.flow.line.note_answer(now - sent);
        let has_drained = 2 * in_flight < self.round.as_ref().map_or(self.bytes, |round| round.window);
        if was_full && sent >= self.cut_at && self.trial.is_none() {
            let doubles = self.bytes > self.full_at * 5 / 4;
            self.bytes = MOST_WINDOW.min(self.bytes + if doubles { bytes } else { bytes / GROWTH_DIVISOR });
        }
        (self.in_flight, self.last_ack) =
            (in_flight, Some(Ack { at: now, sent, bytes, lost: 0, was_full, has_drained }));
    }

    fn measure(&mut self, ack: &Ack) {
        // The first acknowledgement from after a cut reveals losses from before it.
        let is_fresh = self.acked_until.min(ack.sent) >= self.cut_at;
        self.acked_until = self.acked_until.max(ack.sent);
        if !is_fresh {
            return;
        }
        if self.acked == 0 {
            self.sample_bytes = self.bytes;
        }
        (self.acked, self.lost) = (self.acked + ack.bytes, self.lost + ack.lost);
        let (trip, base) = (ack.at - ack.sent, self.bases[0].min(self.bases[1]));
        let round = self.round.get_or_insert(Round {
            began: ack.at,
            window: self.bytes,
            acks: 0,
            shortest: trip,
            longest: trip,
            was_full: false,
            has_drained: false,
        });
        round.acks += 1;
        (round.shortest, round.longest) = (round.shortest.min(trip), round.longest.max(trip));
        round.was_full |= ack.was_full;
        round.has_drained |= ack.has_drained;
        let is_over =
            |round: &mut Round| round.acks >= ROUND_ACKS && ack.at >= round.began + QUEUE.max(round.shortest / 2);
        if let Some(round) = self.round.take_if(is_over) {
            self.end_round(ack.at, &round, base);
        }
    }

    fn end_round(&mut self, now: Instant, round: &Round, base: Duration) {
        if round.was_full {
            self.own_trip = self.own_trip.min(round.longest);
        }
        // One round's longest trip falls a little short of another's.
        let jitter = self.own_trip.saturating_sub(base).min(MOST_JITTER) * 5 / 4;
        let queue_from = base + base / 8 + QUEUE + jitter;
        if round.shortest > queue_from && round.was_full && !round.has_drained {
            // Enough to empty the queue, so that the path's own delay shows again.
            self.full_at = std::mem::replace(&mut self.bytes, round.window);
            self.cut(now, (0.8 * base.div_duration_f64(round.shortest)).max(0.5));
            (self.trial, self.own_trip) = (None, Duration::MAX);
        } else if self.acked + self.lost >= self.sample_size()
            || self.trial.is_none() && self.lost as f64 > self.excess() * SAMPLE_BYTES as f64
        {
            let loss = self.lost as f64 / (self.acked + self.lost) as f64;
            (self.acked, self.lost) = (0, 0);
            self.judge(now, loss, round.window);
        }
    }

    /// The window stands still during a trial, so a small one makes do with less.
    fn sample_size(&self) -> u64 {
        if self.trial.is_some() { (3 * self.bytes).clamp(SAMPLE_BYTES / 4, SAMPLE_BYTES) } else { SAMPLE_BYTES }
    }

    fn excess(&self) -> f64 {
        self.own_loss + LOSS_MARGIN
    }

    fn judge(&mut self, now: Instant, loss: f64, round_window: u64) {
        if let Some((before, full_at)) = self.trial.take()
            && 1.0 - loss < HELPED * (1.0 - before)
            && loss <= MOST_OWN_LOSS
            && loss > self.own_loss + LOSS_MARGIN / 2.0
        {
            (self.own_loss, self.bytes, self.full_at) =
                (loss.midpoint(before).min(MOST_OWN_LOSS), self.full_at, full_at);
            return;
        }
        if loss > self.excess() {
            self.trial = Some((loss, std::mem::replace(&mut self.full_at, self.bytes)));
            // It may have grown by more than the cut since.
            self.bytes = self.bytes.min(self.sample_bytes.midpoint(round_window));
            self.cut(now, ((1.0 - loss) / (1.0 - self.own_loss)).clamp(0.5, LOSS_CUT));
        } else if loss < self.own_loss {
            self.own_loss -= (self.own_loss - loss) / 8.0;
        }
    }

    fn cut(&mut self, now: Instant, factor: f64) {
        self.bytes = LEAST_WINDOW.max((self.bytes as f64 * factor) as u64);
        (self.cut_at, self.round, self.acked, self.lost) = (now, None, 0, 0);
    }
}

impl Controller for Window {
    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.reading = Some(self.reading.map_or((sent, bytes), |(newest, sum)| (sent.max(newest), sum + bytes)));
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, _: Option<u64>) {
        if let Some((sent, bytes)) = self.reading.take() {
            self.acknowledge(now, sent, bytes, in_flight, !app_limited);
        }
        let windows = 2.0 + REPAIR_TRIPS_PER_LOSS * self.own_loss;
        self.flow.needed_bytes.store((2 * MOST_WINDOW).min((self.bytes as f64 * windows) as u64), Relaxed);
        self.flow.acks.fetch_add(1, Relaxed);
        self.flow.is_unacknowledged.store(in_flight > 0, Relaxed);
        self.flow.slack.store(0, Relaxed);
        if in_flight == 0 {
            self.flow.drained.notify_waiters();
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        self.in_flight = self.in_flight.saturating_sub(lost_bytes);
        if let Some(ack) = self.last_ack.as_mut().filter(|_| sent >= self.cut_at) {
            ack.lost += lost_bytes;
            if is_persistent {
                self.cut(now, LOSS_CUT);
            }
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        match self.flow.slack.load(Relaxed) {
            0 => self.bytes,
            // Probes obey the window, and after a cut far more than that can be in flight.
            slack => self.bytes.max(self.in_flight) + slack,
        }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FIRST_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: Duration = Duration::from_millis(100);
    /// What the line carries in one such trip.
    const CAPACITY: f64 = 1e6;

    /// A sender that always has more, on a line with a queue of this many trips. Gives the means, after the start, of the
    /// share of the line that it fills, of what it sends for each byte that the line can carry, and of the queue in trips.
    fn run(random_loss: f64, queue_trips: f64) -> [f64; 3] {
        let mut now = Instant::now();
        let (mut window, mut means) = (Window::new(now), [0.0; 3]);
        for round in 0..600 {
            let (sent, bytes) = (now, window.bytes as f64);
            let taken = bytes.min(CAPACITY * (1.0 + queue_trips));
            let trips = (taken / CAPACITY).max(1.0);
            now += TRIP.mul_f64(trips);
            let arrived = taken * (1.0 - random_loss);
            for step in (0..ROUND_ACKS).map(|ack| TRIP.mul_f64(trips / 2.0) * ack / (ROUND_ACKS - 2)) {
                let part = |bytes: f64| bytes as u64 / u64::from(ROUND_ACKS);
                window.acknowledge(now + step, sent + step, part(arrived), bytes as u64, true);
                window.on_congestion_event(now + step, sent + step, false, part(bytes - arrived));
            }
            let last = window.last_ack.take().unwrap();
            window.measure(&last);
            window.acked_until = now;
            window.cut_at = window.cut_at.min(now);
            if round >= 100 {
                let figures = [taken / CAPACITY / trips, bytes / CAPACITY / trips, trips - 1.0];
                means.iter_mut().zip(figures).for_each(|(mean, figure)| *mean += figure / 500.0);
            }
        }
        means
    }

    #[test]
    fn it_fills_a_line_whatever_its_own_loss_and_keeps_the_queue_short() {
        for loss in [0.0, 0.05, 0.2] {
            let [filled, _, queue] = run(loss, 4.0);
            assert!(filled > 0.85 && queue < 0.2, "{loss}: {filled} {queue}");
        }
    }

    #[test]
    fn a_wait_for_a_core_is_not_taken_for_a_queue() {
        let mut now = Instant::now();
        let (began, mut window) = (now, Window::new(now));
        for wait_ms in [0, 40, 25, 80, 30, 60].map(|ms| [ms; ROUND_ACKS as usize]).concat().repeat(20) {
            let sent = now;
            now += Duration::from_millis(wait_ms);
            window.acknowledge(now, sent, window.bytes, 0, true);
            now += QUEUE;
        }
        assert!(window.bytes >= FIRST_WINDOW, "{}", window.bytes);
        assert_eq!(window.cut_at, began, "it has cut its window");
    }

    #[test]
    fn a_probe_leaves_though_a_cut_has_left_far_more_than_the_window_in_flight() {
        let (now, in_flight) = (Instant::now(), 4 * FIRST_WINDOW);
        let mut window = Window::new(now);
        window.acknowledge(now + TRIP, now, PACKET_BYTES, in_flight, true);
        assert!(window.window() < in_flight);
        window.flow.slack.store(2 * PACKET_BYTES, Relaxed);
        assert_eq!(window.window(), in_flight + 2 * PACKET_BYTES);
    }

    /// quinn reports the losses of one acknowledgement together, with the send time of the newest.
    #[test]
    fn losses_from_before_a_cut_do_not_count_after_it() {
        let now = Instant::now();
        let mut window = Window::new(now);
        window.cut(now + TRIP, LOSS_CUT);
        for lost in [FIRST_WINDOW, PACKET_BYTES, 0] {
            window.acknowledge(now + 3 * TRIP, now + 2 * TRIP, PACKET_BYTES, FIRST_WINDOW, true);
            window.on_congestion_event(now + 3 * TRIP, now + 2 * TRIP, false, lost);
        }
        assert_eq!((window.acked, window.lost), (PACKET_BYTES, PACKET_BYTES));
    }

    #[test]
    fn it_gives_way_to_a_line_that_drops_without_a_queue() {
        for loss in [0.0, 0.2] {
            let [filled, sent, _] = run(loss, 0.0);
            assert!(filled > 0.8 && sent < 1.1, "{loss}: {filled} {sent}");
        }
    }
}
