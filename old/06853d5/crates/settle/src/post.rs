//! Posting batches. A gateway does it all through each slot that the schedule gives it by the wall clock.

use std::time::Duration;

use tidewater_inbox::Posting;
use tidewater_rules::{Header, SLOT_MS, Segment, Slot};
use tokio::{task::spawn_blocking, time::sleep};

use crate::Tasks;

/// How often the leader looks for a new checkpoint.
const POLL: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_millis(100);

type Failure = Box<dyn std::error::Error + Send + Sync>;

impl Tasks<'_> {
    fn slot(&self) -> Slot {
        self.shared.client.genesis().slot_at((self.shared.config.clock)())
    }

    fn leads(&self, slot: Slot) -> bool {
        let schedule = &self.shared.epochs.lock().schedule;
        schedule.duty(slot).and_then(|duty| schedule.key(duty.leader)) == Ok(self.shared.config.key.public())
    }

    pub async fn post(&self) {
        let mut warned = None;
        loop {
            let slot = self.slot();
            if !self.leads(slot) {
                let next = self.shared.client.genesis().slot_start_ms(slot + 1);
                sleep(Duration::from_millis(next.saturating_sub((self.shared.config.clock)()).min(SLOT_MS))).await;
            } else if let Err(error) = self.post_during(slot).await {
                self.shared.status.lock().failed_posts += 1;
                if warned.replace(slot) != Some(slot) {
                    tracing::warn!(%error, slot, "a batch could not be posted");
                }
                sleep(RETRY).await;
            }
        }
    }

    /// Each batch is read from the store while the one before it is on its way.
    async fn post_during(&self, slot: Slot) -> Result<(), Failure> {
        let client = self.shared.client.clone().with_timeout(Duration::from_millis(SLOT_MS));
        let (mut tip, mut batch) = (client.tip().await?, Segment::default());
        while self.slot() == slot {
            let Some(checkpoint) = batch.certificates.pop() else {
                batch = self.batch_after(tip).await?;
                if batch.fragments.is_empty() {
                    sleep(POLL).await;
                }
                continue;
            };
            tip = checkpoint.header.header;
            let chain = *self.shared.epochs.lock().schedule.chain();
            let posting = Posting::sign(&chain, &self.shared.config.key, slot, checkpoint);
            let (posted, next) = tokio::join!(client.post(&posting, &batch.fragments), self.batch_after(tip));
            posted?;
            let mut status = self.shared.status.lock();
            status.posted_batches += 1;
            status.posted_bytes += batch.size() as u64;
            batch = next?;
        }
        Ok(())
    }

    /// Empty if nothing above `tip` is final here.
    async fn batch_after(&self, tip: Header) -> Result<Segment, Failure> {
        if self.log.checkpoint().position() <= tip.position() {
            return Ok(Segment::default());
        }
        let (log, bytes) = (self.log.clone(), self.shared.config.settings.batch_bytes);
        let batch = spawn_blocking(move || log.batch_after(tip.position(), bytes)).await??;
        match batch.fragments.first() {
            Some(first) if !first.header().follows(&tip) => Err("the final log does not continue the ledger's".into()),
            _ => Ok(batch),
        }
    }
}
