//! What a client's connections know of the line that they share.
//!
//! On a slow line, calls wait behind the client's own packets. Giving them up brings new handshakes, which lengthen that queue.
//! So timeouts follow the round trip, and handshakes slow down while nothing answers.

use std::{io, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::PACKET_BYTES;

/// A wait lasts for at least this many round trips.
const TRIPS: u32 = 4;
/// A packet that is lost six times in a row is through after about this many.
const REPAIR_TRIPS: u32 = 12;
/// A longer one counts as this long.
const LONGEST_TRIP: Duration = Duration::from_secs(2);
/// After this much with no answer, probes stop, and handshakes' packets leave one at a time, at 20 kbit/s.
const FREE_BYTES: u64 = 12 * PACKET_BYTES;
const PACKET_EVERY: Duration = Duration::from_millis(500);
/// With all its headers.
const PROBE_BYTES: u64 = 75;

/// The default measures nothing, and holds nothing back.
#[derive(Clone, Debug, Default)]
pub struct Line(Option<Arc<Mutex<State>>>);

#[derive(Debug, Default)]
struct State {
    round_trip: Duration,
    /// A moving mean, which jitter does not upset.
    usual_trip: Option<Duration>,
    /// Of probes and handshakes, since the last answer.
    unanswered_bytes: u64,
    /// When a handshake's packet last left.
    sent_at: Option<Instant>,
}

impl Line {
    pub fn measured() -> Line {
        Line(Some(Arc::default()))
    }

    /// For a connection, which measures its own line if it shares none.
    pub(crate) fn or_measured(&self) -> Line {
        Line(Some(self.0.clone().unwrap_or_default()))
    }

    pub(crate) fn note_answer(&self, trip: Duration) {
        if let Some(state) = &self.0 {
            let (mut state, round_trip) = (state.lock(), trip.min(LONGEST_TRIP));
            let usual_trip = Some(state.usual_trip.map_or(round_trip, |usual| (7 * usual + round_trip) / 8));
            *state = State { round_trip, usual_trip, ..State::default() };
        }
    }

    /// The latest on any connection.
    pub(crate) fn round_trip(&self) -> Duration {
        self.0.as_ref().map_or(Duration::ZERO, |state| state.lock().round_trip)
    }

    pub fn usual_trip(&self) -> Duration {
        self.0.as_ref().and_then(|state| state.lock().usual_trip).unwrap_or_default()
    }

    /// How much longer than on a short line a working end may take to be heard, if many packets are lost.
    pub fn repair_time(&self) -> Duration {
        self.usual_trip() * REPAIR_TRIPS
    }

    pub(crate) fn least_wait(&self) -> Duration {
        self.round_trip() * TRIPS
    }

    /// The queue can grow during the wait, so this looks again at its end.
    pub(crate) async fn timeout<T>(&self, mut wait: Duration, work: impl Future<Output = T>) -> io::Result<T> {
        let (mut work, started) = (pin!(work), Instant::now());
        loop {
            let outcome = timeout(wait, work.as_mut()).await;
            wait = self.least_wait().saturating_sub(started.elapsed()).min(self.round_trip());
            if outcome.is_ok() || wait.is_zero() {
                return Ok(outcome?);
            }
        }
    }

    pub(crate) fn admits_probe(&self) -> bool {
        let Some(mut state) = self.0.as_ref().map(|state| state.lock()) else { return true };
        state.unanswered_bytes += PROBE_BYTES;
        state.unanswered_bytes <= FREE_BYTES
    }

    /// How many of these handshake packets may leave now.
    pub(crate) fn admit(&self, packets: usize) -> usize {
        let Some(mut state) = self.0.as_ref().map(|state| state.lock()) else { return packets };
        let is_due = state.sent_at.is_none_or(|at| at.elapsed() >= PACKET_EVERY);
        let free = (FREE_BYTES.saturating_sub(state.unanswered_bytes) / PACKET_BYTES) as usize;
        let admitted = packets.min(free.max(is_due.into()));
        if admitted > 0 {
            state.unanswered_bytes += admitted as u64 * PACKET_BYTES;
            state.sent_at = Some(Instant::now());
        }
        admitted
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const TENTH: Duration = Duration::from_millis(100);

    #[tokio::test(start_paused = true)]
    async fn a_wait_grows_with_the_queue_and_has_an_end() {
        for (trip, expected) in [(1, 8), (5, 20), (600, 80)] {
            let (line, started) = (Line::measured(), Instant::now());
            let work = async {
                sleep(5 * TENTH).await;
                line.note_answer(trip * TENTH);
                std::future::pending::<()>().await
            };
            assert!(line.timeout(8 * TENTH, work).await.is_err());
            assert_eq!(started.elapsed(), expected * TENTH);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_slow_down_until_anything_answers() {
        let (line, mut sent) = (Line::measured(), 0);
        assert_eq!((line.admit(20), line.admits_probe()), (12, false));
        for _ in 0..100 {
            sleep(TENTH).await;
            sent += line.admit(2);
        }
        line.note_answer(TENTH);
        assert_eq!((sent, line.admit(2), line.admits_probe()), (20, 2, true));
    }
}
