//! Tells when the adapter has read all that was saved before a call, through any adapter.
//!
//! Two signs must agree, since either can mislead. The fragments' times do if this machine's clock is slow. A gateway's word on
//! where the log ends does if that gateway is behind.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use tidewater_client::{Client, Level, unix_ms};
use tidewater_rules::Position;
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep_until, timeout},
};

/// Between two questions to a gateway. The calls that come meanwhile share the next one.
const ASKING_PAUSE: Duration = Duration::from_millis(25);
/// With no answer by then, the clock alone decides.
const ASKING_TIME: Duration = Duration::from_secs(1);

/// The end of a fragment.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    pub position: Position,
    pub length: u64,
    /// Before version 5 of the rules, fragments have none, and this is 0.
    pub time_ms: u64,
}

pub struct Recency {
    gateways: Client,
    /// `None` after a start or a rewind.
    read: watch::Sender<Option<Mark>>,
    age_ms: AtomicI64,
    /// When a gateway was last asked, and what it showed.
    asked: Mutex<(Instant, Option<Position>)>,
}

impl Recency {
    pub fn new(gateways: Client) -> Recency {
        let (read, age_ms) = Default::default();
        Recency { gateways, read, age_ms, asked: Mutex::new((Instant::now(), None)) }
    }

    /// The backlog has all entries up to `mark`.
    pub fn pass(&self, mark: Mark) {
        self.read.send_replace(Some(mark));
        self.age_ms.store(if mark.time_ms == 0 { 0 } else { unix_ms() as i64 - mark.time_ms as i64 }, Relaxed);
    }

    pub fn rewind(&self) {
        self.read.send_replace(None);
    }

    /// How many seconds old the last fragment was when it came, by this machine's clock.
    pub fn log_age(&self) -> f64 {
        self.age_ms.load(Relaxed) as f64 / 1000.0
    }

    /// Waits for a fragment that was signed after this call. On an idle chain, a follower gets one every 100 ms.
    pub async fn catch_up(&self) {
        let (now_ms, end) = (unix_ms(), self.last_entry().await);
        let is_later = |read: Mark| (read.time_ms == 0 || read.time_ms > now_ms) && Some(read.position) >= end;
        _ = self.read.subscribe().wait_for(|read| read.is_some_and(is_later)).await;
    }

    /// Where the last saved entry lies, by a question that is put after this call. `None` if that is read already, or unknown.
    async fn last_entry(&self) -> Option<Position> {
        let (called, mut asked) = (Instant::now(), self.asked.lock().await);
        if asked.0 <= called {
            sleep_until(asked.0 + ASKING_PAUSE).await;
            *asked = (Instant::now(), timeout(ASKING_TIME, self.ask()).await.ok().flatten());
        }
        asked.1
    }

    /// The entry is proved, so that no lying gateway can have calls wait for what never comes.
    async fn ask(&self) -> Option<Position> {
        let saved = self.gateways.status().await.ok()?.lengths.saved;
        if self.read.borrow().is_some_and(|read| read.length >= saved) {
            return None;
        }
        let promise = self.gateways.promise_at(saved.checked_sub(1)?, Level::Saved, Duration::ZERO).await.ok()??;
        Some(promise.fragment.id().position)
    }
}
