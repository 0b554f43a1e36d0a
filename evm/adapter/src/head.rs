//! Whether the engine is at the log's end. Readiness, reads and sends all go by this.

use std::{
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_rules::Position;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use tracing::warn;

use crate::{block::Block, engine::Progress};

/// How far the driver may trail the log, and how long it may stand still. Even an idle log grows many times a second, but a
/// full block takes the engine up to 4 s.
const MAX_LAG: Duration = Duration::from_secs(10);
/// Between two questions to all gateways, while all is well.
const CHECK_PAUSE: Duration = Duration::from_secs(1);

/// What the driver has had the engine do. An engine that has done less has crashed, and the driver has yet to notice.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Executed {
    pub progress: Progress,
    /// Counts the times that the progress may have gone back.
    pub rewinds: u64,
}

impl Executed {
    /// Whether the open block has only grown in between.
    pub fn is_in_block_of(self, later: Executed) -> bool {
        (self.rewinds, self.progress.head) == (later.rewinds, later.progress.head)
    }
}

#[derive(Clone)]
pub struct Heads {
    shown: watch::Receiver<Option<Block>>,
    executed: watch::Receiver<Executed>,
    batches_read: Arc<AtomicU64>,
    batches_done: watch::Receiver<u64>,
    moved: Arc<Mutex<Option<Instant>>>,
    shown_since: Arc<Mutex<Option<Instant>>>,
}

impl Heads {
    /// For how long there has been a head, with no break.
    pub fn shown_for(&self) -> Duration {
        self.shown_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The engine's head, or `None` while its answers could be stale.
    pub fn current(&mut self) -> Option<Block> {
        // After a pause of this process, a call can wake before the task that withdraws the head.
        let is_recent = is_recent(*self.moved.lock(), Instant::now());
        self.shown.borrow_and_update().clone().filter(|_| is_recent)
    }

    /// Since [`Heads::current`].
    pub fn has_changed(&self) -> bool {
        self.shown.has_changed().unwrap_or(false)
    }

    pub async fn changed(&mut self) {
        if self.shown.changed().await.is_err() {
            pending().await
        }
    }

    /// Waits until the head has at least this number.
    pub async fn reach(&mut self, number: u64) -> Block {
        loop {
            if let Some(head) = self.current().filter(|head| head.number >= number) {
                return head;
            }
            self.changed().await;
        }
    }

    pub fn executed(&mut self) -> Executed {
        *self.executed.borrow_and_update()
    }

    /// Waits for a change of the head or of the open block.
    pub async fn moved(&mut self) {
        tokio::select! {
            Ok(()) = self.executed.changed() => {}
            Ok(()) = self.shown.changed() => {}
            else => pending().await,
        }
    }

    /// Waits until the engine has been offered all that this adapter has read, and so all that it has given a hash.
    pub async fn drained(&self) {
        let read = self.batches_read.load(SeqCst);
        _ = self.batches_done.clone().wait_for(|done| *done >= read).await;
    }
}

fn is_recent(moved: Option<Instant>, now: Instant) -> bool {
    moved.is_some_and(|moved| now < moved + MAX_LAG)
}

#[derive(Default)]
pub struct Head {
    state: Mutex<State>,
    shown: watch::Sender<Option<Block>>,
    executed: watch::Sender<Executed>,
    /// These count the events that bring transactions or close a block.
    pub batches_read: Arc<AtomicU64>,
    batches_done: watch::Sender<u64>,
    position: watch::Sender<Position>,
    /// When the driver was last seen to move. Once that is too long ago, it stays so until the head is withdrawn.
    moved: Arc<Mutex<Option<Instant>>>,
    shown_since: Arc<Mutex<Option<Instant>>>,
}

#[derive(Default)]
struct State {
    executed: Option<Block>,
    keeps_up: bool,
}

impl Head {
    pub fn subscribe(&self) -> Heads {
        Heads {
            shown: self.shown.subscribe(),
            executed: self.executed.subscribe(),
            batches_read: self.batches_read.clone(),
            batches_done: self.batches_done.subscribe(),
            moved: self.moved.clone(),
            shown_since: self.shown_since.clone(),
        }
    }

    pub fn note_progress(&self, progress: Progress) {
        self.executed.send_if_modified(|last| std::mem::replace(&mut last.progress, progress) != progress);
    }

    pub fn note_rewind(&self) {
        self.executed.send_modify(|executed| executed.rewinds += 1);
    }

    pub fn note_done(&self, batch: u64) {
        self.batches_done.send_if_modified(|last| std::mem::replace(last, batch) != batch);
    }

    pub fn set(&self, executed: Option<&Block>) {
        self.change(|state| state.executed = executed.cloned());
    }

    /// The driver is done with an event at `position`.
    pub fn pass(&self, position: Position) {
        self.position.send_if_modified(|last| std::mem::replace(last, position.max(*last)) < position);
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        let head = state.executed.as_ref().filter(|_| state.keeps_up);
        if self.shown.borrow().as_ref() != head {
            let mut since = self.shown_since.lock();
            *since = head.map(|_| since.unwrap_or_else(Instant::now));
            self.shown.send_replace(head.cloned());
        }
    }

    /// Runs beside the driver, which may hang on a silent node or engine. `end` asks where the log ends now.
    pub async fn watch<F: Future<Output = Position>>(&self, end: impl Fn() -> F) -> Infallible {
        loop {
            *self.moved.lock() = Some(Instant::now());
            tokio::select! {
                () = self.until_still() => {}
                () = self.until_behind(&end) => {}
            }
            warn!("the engine is not at the log's end, so reads and sends fail");
            self.change(|state| state.keeps_up = false);
        }
    }

    async fn until_still(&self) {
        while self.gets_beyond(Position::default(), MAX_LAG).await {
            let (mut moved, now) = (self.moved.lock(), Instant::now());
            if !is_recent(*moved, now) {
                return;
            }
            *moved = Some(now);
        }
    }

    async fn until_behind<F: Future<Output = Position>>(&self, end: impl Fn() -> F) {
        // By the time that a driver which was behind reaches the first end, that may be almost `MAX_LAG` old.
        if !self.gets_beyond(end().await, MAX_LAG).await {
            return;
        }
        // The questions keep their pace, though the driver trails or a node is silent.
        let asked = stream::unfold(Duration::ZERO, async |pause| {
            sleep(pause).await;
            Some((Instant::now(), CHECK_PAUSE))
        });
        let check = async |asked: Instant| {
            // What this end is the first to show can be a pause old already.
            let (due, end) = (asked + MAX_LAG - CHECK_PAUSE, end().await);
            self.gets_beyond(end, due.duration_since(Instant::now())).await || *self.position.borrow() >= end
        };
        let mut checks = pin!(asked.map(check).buffered(MAX_LAG.div_duration_f32(CHECK_PAUSE) as usize));
        while checks.next().await == Some(true) {
            self.change(|state| state.keeps_up = true);
        }
    }

    /// Whether the driver moves on, and passes `end`, in time.
    async fn gets_beyond(&self, end: Position, time: Duration) -> bool {
        let mut positions = self.position.subscribe();
        let end = end.max(*positions.borrow());
        tokio::select! {
            // After a pause of this process both are ready, and the position is an old one.
            biased;
            () = sleep(time) => false,
            _ = positions.wait_for(|position| *position > end) => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::Slot;

    use super::*;

    /// The log grows by one each second. Gives the seconds at which the head came and went, if the driver is at `driver`.
    async fn changes(driver: impl Fn(u64) -> u64) -> Vec<u64> {
        let (head, began, at) = (Head::default(), Instant::now(), |slot| Position { slot: Slot(slot), sequence: 0 });
        let (mut heads, mut changes) = (head.subscribe(), Vec::new());
        head.set(Some(&Block::default()));
        let drive = async {
            for second in 0..100 {
                sleep(Duration::from_millis(500)).await;
                head.pass(at(driver(second)));
                sleep(Duration::from_millis(500)).await;
                if heads.shown.borrow_and_update().has_changed() {
                    changes.push(second);
                }
            }
        };
        tokio::select! {
            () = drive => changes,
            never = head.watch(|| async { at(began.elapsed().as_secs()) }) => match never {},
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_wakes_first_after_a_pause_gets_no_head() {
        let (head, at) = (Head::default(), |slot| Position { slot: Slot(slot), sequence: 0 });
        let (mut heads, mut watching) = (head.subscribe(), Box::pin(head.watch(|| async { at(0) })));
        head.set(Some(&Block::default()));
        for slot in 1..4 {
            head.pass(at(slot));
            _ = futures_util::poll!(&mut watching);
        }
        assert!(heads.current().is_some());
        tokio::time::advance(3 * MAX_LAG).await;
        // The driver had read this event before the pause.
        head.pass(at(4));
        assert!(heads.current().is_none());
        _ = futures_util::poll!(&mut watching);
        assert!(heads.current().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_driver_that_falls_behind_steadily_loses_its_head_within_the_lag() {
        for (start, slowness) in (10..20).flat_map(|start| [2, 3, 5].map(|slowness| (start, slowness))) {
            let driver = |second: u64| second.min(start + second.saturating_sub(start) / slowness);
            let lost = changes(driver).await[1];
            assert!(lost - driver(lost) <= MAX_LAG.as_secs(), "from {start}, {slowness} times as slow: {lost}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_head_is_shown_only_while_the_driver_keeps_up() {
        assert_eq!(changes(|second| second).await, [2]);
        let silent = changes(|second| if (20..60).contains(&second) { 20 } else { second }).await;
        assert!(matches!(silent[..], [2, 30, 61 | 62]), "{silent:?}");
        let trickling = changes(|second| second.min(10 + second / 2)).await;
        assert!(matches!(trickling[..], [2, 30..=54]), "{trickling:?}");
        let replaying = changes(|second| if second < 70 { second / 5 } else { second }).await;
        assert!(matches!(replaying[..], [70..=72]), "{replaying:?}");
    }
}
