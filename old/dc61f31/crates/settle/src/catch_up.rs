//! Reading from the ledger what the node lacks of the settled log.

use std::time::Duration;

use tidewater_ledger_client::{Cursor, Error, Page};
use tidewater_rules::{Header, Position};
use tokio::time::{Instant, sleep, timeout};

use crate::{Tasks, Update, scatter};

/// How long the node has to take in an update.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(5);
/// How often in a row a page is asked for again.
const MAX_FAILURES: u32 = 5;
/// Followers are many and replicas few. So one that is within this many slots leaves the work to its peers, for as long
/// as its log grows.
const NEAR_SLOTS: u64 = 16;
/// A page that takes this long shows a slow line.
const SLOW_PAGE: Duration = Duration::from_secs(3);

impl Tasks<'_> {
    fn has(&self, position: Position) -> bool {
        self.log.checkpoint().position() >= position
    }

    /// Waits a while for the final log to reach `position`, and says whether it has.
    pub async fn reach(&self, position: Position) -> bool {
        let deadline = Instant::now() + PATIENCE;
        while !self.has(position) && Instant::now() < deadline {
            sleep(POLL).await;
        }
        self.has(position)
    }

    pub async fn catch_up(&self) {
        let mut tips = self.shared.tip.subscribe();
        while let Ok(tip) = tips.wait_for(|tip| !self.has(*tip)).await.map(|tip| *tip) {
            // A node that is only a moment behind gets the rest from its peers.
            scatter(200..400).await;
            if !self.has(tip) && !self.peers_help(tip).await {
                self.shared.status.lock().behind = true;
                if let Err(error) = self.stream(|| *self.shared.tip.borrow()).await {
                    tracing::warn!(%error, "cannot read the settled log");
                }
            }
            let behind = !self.has(*tips.borrow());
            self.shared.status.lock().behind = behind;
        }
    }

    /// Stops the node unless `page`, which was read from just after its checkpoint `own`, continues that. The ledger's
    /// fragments would never connect, and a skip ahead would delete the evidence.
    pub async fn require_continuation(&self, own: &Header, page: &Page) -> Result<(), Error> {
        if page.first().follows(own) {
            return Ok(());
        }
        self.send(Update::Diverged(page.first().position())).await;
        Err(Error::Unavailable("its log does not continue this node's final log".into()))
    }

    async fn peers_help(&self, tip: Position) -> bool {
        if self.shared.config.gateway || tip.slot > self.log.checkpoint().position().slot + NEAR_SLOTS {
            return false;
        }
        let before = self.log.lengths().saved;
        scatter(1_500..2_500).await;
        self.has(tip) || self.log.lengths().saved > before
    }

    /// Takes in the settled log past the slots in which the node holds anything that is not final. A skip ahead would delete
    /// that unseen, though it may be the only copy of a liar's other fragment, or of a saved one that has lost.
    pub async fn pass_unfinal(&self) -> Result<(), Error> {
        // A disk that is full may need the skip to get room.
        let Some(highest) = self.log.highest_unfinal().filter(|_| !self.log.is_stalled()) else { return Ok(()) };
        let beyond = Position { slot: highest.slot + 1, sequence: 0 };
        self.stream(|| beyond).await?;
        self.has(beyond).then_some(()).ok_or_else(|| Error::Unavailable("the node has not taken its log in".into()))
    }

    /// Claims the line for as long as a slow page goes on arriving. A ledger that gives nothing keeps no peer from being asked.
    async fn claiming_the_line<T>(&self, read: impl Future<Output = T>) -> T {
        let (mut read, client) = (std::pin::pin!(read), &self.shared.client);
        loop {
            let before = client.carried();
            match timeout(SLOW_PAGE, read.as_mut()).await {
                Ok(page) => return page,
                Err(_) if client.carried() > before => {
                    *self.shared.line_until.lock() = Some(Instant::now() + 2 * SLOW_PAGE)
                }
                Err(_) => {}
            }
        }
    }

    /// Hands over a page at a time, since a batch can be of any size. It stays at most two batches ahead of the final log.
    async fn stream(&self, goal: impl Fn() -> Position) -> Result<(), Error> {
        let own = self.log.checkpoint().header.header;
        let (mut sent, mut unchecked) = (own.position(), Some(own));
        let (mut pages, mut failures) = (self.shared.client.pages(Cursor::after(sent)), 0);
        while sent < goal() {
            // To begin again would be to read a large batch from its start.
            let page = match self.claiming_the_line(pages.next()).await {
                Ok(Some(page)) => page,
                Ok(None) => break,
                Err(error) if failures == MAX_FAILURES || error.is_lost() => return Err(error),
                Err(_) => {
                    failures += 1;
                    continue;
                }
            };
            if let Some(own) = unchecked.take() {
                self.require_continuation(&own, &page).await?;
            }
            let (end, complete) = (page.last().position(), page.checkpoint().is_some());
            if self.has(end) {
                return Ok(());
            }
            failures = 0;
            if self.shared.schedule().epoch(end.slot).is_err()
                && let Some(epoch) = self.shared.client.epoch_at(end.slot).await?
            {
                self.learn_epochs(None, epoch.value.number).await?;
            }
            self.shared.status.lock().fetched_bytes += page.segment.size() as u64;
            while self.log.disk_lags() {
                sleep(POLL).await;
            }
            self.send(Update::Segment(page.segment)).await;
            if complete && !self.reach(std::mem::replace(&mut sent, end)).await {
                return Ok(());
            }
        }
        self.reach(sent).await;
        Ok(())
    }
}
