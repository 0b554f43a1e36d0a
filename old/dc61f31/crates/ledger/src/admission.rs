//! What the callers of the port may hold and have done. All of it is shared out by address.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use tidewater_ledger_client::{Direction, Gate, link::Link, wire::Response};
use tidewater_rules::PublicKey;
use tidewater_shares::{Occupant, Room, Seat, Source, Turn, Turns};
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    answer::{Failure, QUEUE_TIMEOUT},
    members::Members,
    unfinished::Unfinished,
};

/// Heads, orders and nearly all proofs are no larger, and so are all answers but pages and those to queries.
pub const SMALL_BYTES: usize = 64 << 10;
/// A request counts in steps of this, as it arrives. A connection makes progress with each such step, in or out.
const STEP_BYTES: usize = 16 << 10;
/// A large transfer that has made no progress for this long gives its room to whoever lacks it.
const STALL_TIME: Duration = Duration::from_secs(2);
/// The first byte of a [`tidewater_inbox::Request::Report`].
const REPORT: u8 = 1;
/// The small submissions of one address that may run at once.
const SUBMISSIONS_EACH: u32 = 32;
/// Orders and claims that fail may have been synced by all replicas. A stranger gets this many a second, and this many bytes.
const VAIN_PER_S: u32 = 100;
const VAIN_BYTES_PER_S: u32 = 1 << 20;

pub struct Limits {
    pub members: Members,
    /// Connections without a link, and links that have not said who they are.
    pub strangers: Room,
    pub clients: Room,
    small_requests: Room,
    large_requests: Room,
    large_answers: Room,
    /// For making a page or the answer to a query.
    pub reads: Turns,
    /// The same for followers' pages, which also wait for their pace.
    pub follower_pages: Turns,
    /// For all that needs an archive, so that one which hangs holds up nothing else.
    pub archived: Turns,
    pub unfinished: Unfinished<Result<(Response, Bytes), Failure>>,
    /// When the next follower's page may go.
    next_follower_page: Mutex<Instant>,
    pub postings: Turns,
    /// Small answers, for which the leader may have to confirm its majority.
    pub lookups: Turns,
    /// A proof that is bound to fail never waits for Raft, so this queue moves however many orders and claims come.
    proofs: Turns,
    small_submissions: Turns,
    large_submissions: Turns,
    /// Submissions whose signatures are being checked. Large ones take two at most: a member's and a stranger's.
    pub checks: Arc<Semaphore>,
}

/// How many connections may have yet to say who they are, beside this many clients.
fn stranger_places(clients: usize) -> usize {
    (clients / 8).clamp(32, 1_024)
}

pub fn busy(limit: &str) -> Failure {
    Failure::Unavailable(format!("it is at its limit of {limit}"))
}

/// Waits a little for a turn. `limit` names the queue in the refusal.
pub async fn turn(turns: &Turns, source: Source, limit: &str) -> Result<Turn, Failure> {
    timeout(QUEUE_TIMEOUT, turns.take(source)).await.map_err(|_| busy(limit))
}

/// How long a submission that has failed keeps its address's place in the queue.
pub fn cost_of_failure(source: Source, body: &[u8]) -> Duration {
    let (second, bytes) = (Duration::from_secs(1), body.len() as u32);
    let time = second / VAIN_PER_S + second * bytes / VAIN_BYTES_PER_S;
    match body {
        _ if source.is_member => Duration::ZERO,
        _ if body.len() > SMALL_BYTES => time,
        [REPORT, ..] => Duration::ZERO,
        _ => time * SUBMISSIONS_EACH,
    }
}

impl Limits {
    pub fn new(clients: usize) -> Limits {
        Limits {
            members: Members::default(),
            strangers: Room::open(stranger_places(clients)),
            clients: Room::open(clients),
            small_requests: Room::open(32 << 20),
            large_requests: Room::patient(64 << 20, STALL_TIME),
            large_answers: Room::patient(192 << 20, STALL_TIME),
            reads: Turns::new(32, 16),
            follower_pages: Turns::new(16, 8),
            archived: Turns::new(24, 12),
            unfinished: Unfinished::default(),
            next_follower_page: Mutex::new(Instant::now()),
            postings: Turns::new(32, 16),
            lookups: Turns::new(512, 256),
            proofs: Turns::new(16, 4),
            small_submissions: Turns::new(128, SUBMISSIONS_EACH as usize),
            large_submissions: Turns::new(1, 1),
            checks: Arc::new(Semaphore::new(4)),
        }
    }

    /// Reads a head or a body, which takes room only as it arrives. `None` if it has been read past for lack of room.
    pub async fn read(
        &self,
        link: &mut Link,
        (source, occupant): (Source, &Arc<Occupant>),
        length: usize,
    ) -> io::Result<Option<(Bytes, Seat)>> {
        let room = if length <= SMALL_BYTES { &self.small_requests } else { &self.large_requests };
        let (seat, mut bytes) = (room.seat(source, occupant), Vec::new());
        while bytes.len() < length {
            let step = link.read(STEP_BYTES.min(length - bytes.len())).await?;
            if !seat.grow(step.len()) {
                let rest = length - bytes.len() - step.len();
                drop((seat, bytes));
                return link.skip(rest).await.map(|()| None);
            }
            bytes.extend_from_slice(&step);
        }
        Ok(Some((bytes.into(), seat)))
    }

    pub async fn turn_to_submit(&self, source: Source, body: &[u8]) -> Result<Turn, Failure> {
        match body {
            _ if body.len() > SMALL_BYTES => turn(&self.large_submissions, source, "large submissions").await,
            [REPORT, ..] => turn(&self.proofs, source, "proofs").await,
            _ => turn(&self.small_submissions, source, "submissions").await,
        }
    }

    /// Waits a little for room to hold an answer until it has been sent.
    pub async fn hold_answer(&self, source: Source, occupant: &Arc<Occupant>, bytes: usize) -> Result<Seat, Failure> {
        let (seat, deadline) = (self.large_answers.seat(source, occupant), Instant::now() + QUEUE_TIMEOUT);
        loop {
            occupant.touch();
            if bytes <= SMALL_BYTES || seat.grow(bytes) {
                return Ok(seat);
            }
            if Instant::now() >= deadline {
                return Err(busy("large answers"));
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Waits until a follower's page that takes `time` may go. One whose follower hangs up first takes none.
    pub async fn pace(&self, time: Duration) {
        let mut next = self.next_follower_page.lock().await;
        let start = Instant::now().max(*next);
        sleep_until(*next).await;
        *next = start + time;
    }
}

/// Sees all bytes of a link, so that a slow transfer is told from a stalled one.
pub struct Progress {
    occupant: Arc<Occupant>,
    carried: AtomicUsize,
    inner: Option<Arc<dyn Gate>>,
}

impl Progress {
    pub fn gate(occupant: Arc<Occupant>, inner: Option<Arc<dyn Gate>>) -> Arc<dyn Gate> {
        Arc::new(Progress { occupant, carried: 0.into(), inner })
    }
}

type Wait<'a> = Pin<Box<dyn Future<Output = ()> + Send + 'a>>;

impl Gate for Progress {
    fn pass(&self, peer: Option<PublicKey>, direction: Direction) -> Wait<'_> {
        self.inner.as_ref().map_or_else(|| Box::pin(async {}) as Wait, |gate| gate.pass(peer, direction))
    }

    fn carry(&self, peer: Option<PublicKey>, direction: Direction, bytes: usize) -> Wait<'_> {
        if self.carried.fetch_add(bytes, Relaxed) + bytes >= STEP_BYTES {
            self.carried.store(0, Relaxed);
            self.occupant.touch();
        }
        self.inner.as_ref().map_or_else(|| Box::pin(async {}) as Wait, |gate| gate.carry(peer, direction, bytes))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_page_that_is_never_sent_holds_up_no_other() {
        let (limits, hour) = (Limits::new(1), Duration::from_secs(3_600));
        limits.pace(hour).await;
        let next = *limits.next_follower_page.lock().await;
        assert!(limits.pace(hour).now_or_never().is_none());
        assert_eq!(*limits.next_follower_page.lock().await, next);
    }
}
