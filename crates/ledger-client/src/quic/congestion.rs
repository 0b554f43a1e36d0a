//! A congestion controller that bears random loss, and gives way to a full line.
//!
//! A full line shows as a queue, or as loss that falls when less is sent. Loss that stays the same is the path's own.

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
/// After the start, the window grows by this part of itself in each round trip.
const GROWTH_DIVISOR: u64 = 6;
/// A queue counts from this delay plus an eighth of the path's own. No round is shorter.
const QUEUE: Duration = Duration::from_millis(10);
/// The path's own delay is the least in the last two such spans.
const BASE_SPAN: Duration = Duration::from_secs(5);
/// Loss is judged over this much, which measures it to about 4 points in bursts of four.
const SAMPLE_BYTES: u64 = 512 * PACKET_BYTES;
/// Loss that exceeds the path's own by this much is put to the test.
const LOSS_MARGIN: f64 = 0.08;
const MOST_OWN_LOSS: f64 = 0.3;
const LOSS_CUT: f64 = 0.7;
/// A cut has helped if the share that arrives has risen by this factor.
const HELPED: f64 = 1.08;

/// What a connection and its controller tell each other.
#[derive(Default)]
pub struct Flow {
    pub window: AtomicU64,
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
        let flow = Arc::new(Flow { line: self.0.clone(), ..Flow::default() });
        Box::new(Window { flow, ..Window::new(now) })
    }
}

#[derive(Clone)]
pub struct Window {
    pub flow: Arc<Flow>,
    bytes: u64,
    /// It doubles in each round trip until the first sign of a full line.
    is_starting: bool,
    has_given_way: bool,
    /// What was sent before this says nothing about the present window.
    cut_at: Instant,
    round_began: Instant,
    round_bytes: u64,
    /// The shortest round trip in this round, which jitter and late acknowledgements leave alone.
    least: Option<Duration>,
    /// Whether the window has held anything back in this round.
    was_full: bool,
    /// Whether half the window has been free at once in this round. A queue keeps it full, since each packet that leaves
    /// makes room for one more. So the delay was that of a process which waited for a core, and the line was idle.
    has_drained: bool,
    bases: [Duration; 2],
    bases_moved: Instant,
    /// The window when this sample of loss began.
    sample_bytes: u64,
    acked: u64,
    lost: u64,
    own_loss: f64,
    /// The loss that the last cut was for, and the window before it.
    trial: Option<(f64, u64)>,
}

impl Window {
    fn new(now: Instant) -> Window {
        Window {
            flow: Arc::default(),
            bytes: FIRST_WINDOW,
            is_starting: true,
            has_given_way: false,
            cut_at: now,
            round_began: now,
            round_bytes: FIRST_WINDOW,
            least: None,
            was_full: false,
            has_drained: false,
            bases: [Duration::MAX; 2],
            bases_moved: now,
            sample_bytes: FIRST_WINDOW,
            acked: 0,
            lost: 0,
            own_loss: 0.0,
            trial: None,
        }
    }

    fn acknowledge(&mut self, now: Instant, sent: Instant, bytes: u64, is_full: bool) {
        if now >= self.bases_moved + BASE_SPAN {
            (self.bases, self.bases_moved) = ([Duration::MAX, self.bases[0]], now);
        }
        let trip = now.saturating_duration_since(sent);
        self.bases[0] = self.bases[0].min(trip);
        self.flow.line.note_answer(trip);
        if sent < self.cut_at {
            return;
        }
        if self.least.is_none() {
            (self.round_began, self.round_bytes) = (now, self.bytes);
        }
        self.least = Some(self.least.map_or(trip, |least| least.min(trip)));
        if self.acked == 0 {
            self.sample_bytes = self.bytes;
        }
        self.acked += bytes;
        self.was_full |= is_full;
        if is_full && self.trial.is_none() {
            self.bytes = MOST_WINDOW.min(self.bytes + if self.is_starting { bytes } else { bytes / GROWTH_DIVISOR });
        }
    }

    fn end_round(&mut self, now: Instant, in_flight: u64) {
        self.has_drained |= 2 * in_flight < self.bytes.min(self.round_bytes);
        let base = self.bases[0].min(self.bases[1]);
        let Some(least) = self.least.take_if(|_| now >= self.round_began + QUEUE.max(base / 2)) else { return };
        let (was_full, has_drained) = (std::mem::take(&mut self.was_full), std::mem::take(&mut self.has_drained));
        if least > base + base / 8 + QUEUE && was_full && !has_drained {
            // Enough to empty the queue, so that the path's own delay shows again.
            self.bytes = self.round_bytes;
            self.cut(now, (0.8 * base.div_duration_f64(least)).max(0.5));
            (self.is_starting, self.trial) = (false, None);
        } else if self.acked + self.lost >= self.sample_size()
            || self.trial.is_none() && self.lost as f64 > self.excess() * SAMPLE_BYTES as f64
        {
            let loss = self.lost as f64 / (self.acked + self.lost) as f64;
            (self.acked, self.lost) = (0, 0);
            self.judge(now, loss);
        }
    }

    /// The window stands still during a trial, so a small one makes do with less.
    fn sample_size(&self) -> u64 {
        if self.trial.is_some() { (3 * self.bytes).clamp(SAMPLE_BYTES / 4, SAMPLE_BYTES) } else { SAMPLE_BYTES }
    }

    fn excess(&self) -> f64 {
        self.own_loss + LOSS_MARGIN
    }

    fn judge(&mut self, now: Instant, loss: f64) {
        if let Some((before, window)) = self.trial.take() {
            if 1.0 - loss < HELPED * (1.0 - before) && loss <= MOST_OWN_LOSS && loss > self.own_loss + LOSS_MARGIN / 2.0
            {
                (self.own_loss, self.bytes) = (loss.min(before), window);
                return;
            }
            // The first may have been one burst.
            self.is_starting &= !std::mem::replace(&mut self.has_given_way, true);
        }
        if loss > self.excess() {
            self.trial = Some((loss, self.bytes));
            // It may have grown by more than the cut since.
            self.bytes = self.bytes.min(self.sample_bytes.midpoint(self.round_bytes));
            self.cut(now, ((1.0 - loss) / (1.0 - self.own_loss)).clamp(0.5, LOSS_CUT));
        } else if loss < self.own_loss {
            self.own_loss -= (self.own_loss - loss) / 8.0;
        }
    }

    fn cut(&mut self, now: Instant, factor: f64) {
        self.bytes = LEAST_WINDOW.max((self.bytes as f64 * factor) as u64);
        (self.cut_at, self.least, self.acked, self.lost) = (now, None, 0, 0);
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, _: &RttEstimator) {
        self.acknowledge(now, sent, bytes, !app_limited);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.end_round(now, in_flight);
        self.flow.window.store(self.bytes, Relaxed);
        self.flow.acks.fetch_add(1, Relaxed);
        self.flow.is_unacknowledged.store(in_flight > 0, Relaxed);
        self.flow.slack.store(0, Relaxed);
        if in_flight == 0 {
            self.flow.drained.notify_waiters();
        }
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        if sent >= self.cut_at {
            self.lost += lost_bytes;
            if is_persistent {
                self.cut(now, LOSS_CUT);
            }
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.bytes + self.flow.slack.load(Relaxed)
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
            window.acknowledge(now, sent, arrived as u64, true);
            window.on_congestion_event(now, sent, false, (bytes - arrived) as u64);
            window.end_round(now + TRIP, bytes as u64);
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
        let mut window = Window::new(now);
        for wait_ms in [0, 40, 25, 80, 30, 60].repeat(20) {
            let sent = now;
            now += Duration::from_millis(wait_ms);
            window.acknowledge(now, sent, window.bytes, true);
            now += QUEUE;
            window.end_round(now, 0);
        }
        assert!(window.bytes >= FIRST_WINDOW, "{}", window.bytes);
    }

    #[test]
    fn it_gives_way_to_a_line_that_drops_without_a_queue() {
        for loss in [0.0, 0.2] {
            let [filled, sent, _] = run(loss, 0.0);
            assert!(filled > 0.8 && sent < 1.1, "{loss}: {filled} {sent}");
        }
    }
}
