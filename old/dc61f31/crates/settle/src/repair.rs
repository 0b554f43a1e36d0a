//! Having a gateway fetch what its disk has damaged before it has settled, since the gateway may have to upload it.

use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{Tasks, Update};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// Each goes to another peer, since a peer keeps only one request of each asker waiting.
const REQUESTS_AT_ONCE: usize = 4;

impl Tasks<'_> {
    /// Peers are drawn anew each time, since any may be down, lie, or have the same damage.
    pub async fn repair(&self) {
        loop {
            sleep(ASK_EVERY).await;
            let log = self.log.clone();
            let mut damaged = spawn_blocking(move || log.damaged()).await.unwrap_or_default();
            if damaged.is_empty() {
                continue;
            }
            let (schedule, me) = (self.shared.schedule(), self.shared.config.key.public());
            let Ok(epoch) = schedule.epoch(self.log.checkpoint().position().slot) else { continue };
            let others = Vec::from_iter(epoch.members.iter().map(|member| member.key).filter(|key| *key != me));
            let peers = Vec::from_iter(others.sample(&mut rand::rng(), REQUESTS_AT_ONCE).copied());
            // Without its epoch a copy cannot be verified. Following the ledger brings the epochs of all that is unsettled.
            damaged.retain(|fragment| schedule.epoch(fragment.position.slot).is_ok());
            damaged.shuffle(&mut rand::rng());
            for (fragment, peer) in damaged.into_iter().zip(peers) {
                self.send(Update::Damaged { fragment, peer }).await;
            }
        }
    }
}
