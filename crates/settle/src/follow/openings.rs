//! Settling without the ledger. Each slot's opening carries the latest signed block, so a node whose final log is current
//! can keep its settled log current too.

use std::time::Duration;

use tidewater_rules::SLOT_MS;
use tokio::{task::spawn_blocking, time::sleep};

use crate::Tasks;

const POLL: Duration = Duration::from_secs(1);
/// Settlement is late once it is this much more than a block's time behind the final log.
const LATE_MS: u64 = 60_000;

impl Tasks<'_> {
    pub async fn watch_settlement(&self) {
        let mut height = 0;
        loop {
            sleep(POLL).await;
            // The ledger comes first, since it also gives the blocks that no opening has.
            if self.shared.status.lock().is_cut_off {
                self.settle_by_openings(&mut height).await;
            }
            self.note_lateness();
        }
    }

    /// Takes the blocks above `height`, and moves that on.
    async fn settle_by_openings(&self, height: &mut u64) {
        loop {
            let (log, above) = (self.log.clone(), *height);
            let Ok(Ok(Some(block))) = spawn_blocking(move || log.opening_block_above(above)).await else { return };
            *height = block.value.height;
            // A lying leader could bring a block of a second ledger.
            if self.has_final(block.value.tip).await && self.record_settled(block.clone()).await.is_ok() {
                self.shared.last.raise(&block);
            }
        }
    }

    fn note_lateness(&self) {
        let behind_ms = self.log.checkpoint().position().slot.since(self.log.settled_position().slot) * SLOT_MS;
        let is_late = behind_ms > self.shared.client.genesis().block_ms + LATE_MS;
        match (std::mem::replace(&mut self.shared.status.lock().is_late, is_late), is_late) {
            (false, true) => tracing::warn!(
                behind_s = behind_ms / 1_000,
                "settlement is far behind this node's final log; `tidewater doctor --config FILE` \
                 says where it is held up"
            ),
            (true, false) => tracing::info!("settlement has caught up"),
            _ => {}
        }
    }
}
