//! Giving the node back what a start has cut off its journal. That connects once peers or the ledger have filled the gap.

use std::{io, sync::Arc, time::Duration};

use tidewater_rules::MAX_EARLY_SLOTS;
use tidewater_store::Salvage;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Tasks, Update};

const OFFER_EVERY: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_secs(10);
const PAGE_BYTES: usize = 1 << 20;
const PAGE_EVERY: Duration = Duration::from_millis(20);
/// An offer ends after this many pages of which the node has taken nothing. So much always has a certificate.
const MOST_PAGES_AHEAD: u32 = 16;

impl Tasks<'_> {
    pub async fn salvage(&self) {
        while let Err(error) = self.try_salvage().await {
            tracing::warn!(%error, "cannot read or delete what was cut off the journal");
            sleep(RETRY).await;
        }
        std::future::pending().await
    }

    async fn try_salvage(&self) -> io::Result<()> {
        let log = self.log.clone();
        let Some(salvage) = spawn_blocking(move || log.salvage()).await??.map(Arc::new) else { return Ok(()) };
        // The files may hold more than could be read just now. None of it is needed once a later slot has settled.
        let latest = self.shared.client.genesis().slot_at(self.ledger_ms()) + MAX_EARLY_SLOTS;
        while self.log.settled_position().slot <= latest.max(salvage.end().slot) {
            self.offer(&salvage).await?;
            sleep(OFFER_EVERY).await;
        }
        spawn_blocking(move || salvage.delete()).await?
    }

    /// The node forgets what does not connect, so each offer begins at its checkpoint again.
    async fn offer(&self, salvage: &Arc<Salvage>) -> io::Result<()> {
        let (mut offered, mut pages_ahead) = (self.log.checkpoint().position(), 0);
        while offered < salvage.end() && pages_ahead < MOST_PAGES_AHEAD && !self.log.disk_lags() {
            let (source, saved) = (salvage.clone(), self.log.watch_ends().borrow().saved);
            let (segments, end) = spawn_blocking(move || source.read_after(offered, PAGE_BYTES)).await?;
            for segment in segments {
                self.send(Update::Salvaged(segment)).await;
            }
            sleep(PAGE_EVERY).await;
            pages_ahead =
                if self.log.watch_ends().borrow().saved > saved || saved >= end { 0 } else { pages_ahead + 1 };
            offered = end.max(self.log.checkpoint().position());
        }
        Ok(())
    }
}
