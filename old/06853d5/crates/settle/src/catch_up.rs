//! Reading from the ledger what the node lacks of the settled log.

use std::time::Duration;

use tidewater_ledger_client::{Cursor, Error};
use tidewater_rules::{Position, Segment};
use tokio::time::{Instant, sleep};

use crate::{Tasks, Update, scatter};

/// How long the node has to take in an update.
const PATIENCE: Duration = Duration::from_secs(5);

impl Tasks<'_> {
    fn has(&self, position: Position) -> bool {
        self.log.checkpoint().position() >= position
    }

    /// Waits a while for the final log to reach `position`, and says whether it has.
    pub async fn reach(&self, position: Position) -> bool {
        let deadline = Instant::now() + PATIENCE;
        while !self.has(position) && Instant::now() < deadline {
            sleep(Duration::from_millis(5)).await;
        }
        self.has(position)
    }

    pub async fn catch_up(&self) {
        let mut tips = self.shared.tip.subscribe();
        while let Ok(tip) = tips.wait_for(|tip| !self.has(*tip)).await.map(|tip| *tip) {
            // A node that is only a moment behind gets the rest from its peers.
            scatter(200..400).await;
            if !self.has(tip) {
                self.shared.status.lock().behind = true;
                if let Err(error) = self.stream().await {
                    tracing::warn!(%error, "cannot read the settled log");
                }
            }
            let behind = !self.has(*tips.borrow());
            self.shared.status.lock().behind = behind;
        }
    }

    /// Hands over one batch at a time, and stays at most two batches ahead of the store.
    async fn stream(&self) -> Result<(), Error> {
        let mut sent = self.log.checkpoint().position();
        let (mut pages, mut batch) = (self.shared.client.pages(Cursor::after(sent)), Segment::default());
        while sent < *self.shared.tip.borrow()
            && let Some(page) = pages.next().await?
        {
            let (end, complete) = (page.last().position(), page.checkpoint().is_some());
            if self.has(end) {
                return Ok(());
            }
            self.shared.status.lock().fetched_bytes += page.segment.size() as u64;
            batch.fragments.extend(page.segment.fragments);
            batch.certificates.extend(page.segment.certificates);
            if complete {
                self.send(Update::Segment(std::mem::take(&mut batch))).await;
                if !self.reach(std::mem::replace(&mut sent, end)).await {
                    return Ok(());
                }
            }
        }
        self.reach(sent).await;
        Ok(())
    }
}
