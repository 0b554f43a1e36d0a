//! The order in which clients read.

use std::{sync::Arc, time::Duration};

use tokio::sync::{Semaphore, SemaphorePermit};

use super::Rate;

/// Untrusted clients' reads of one tier that may be past the look at their shared rate, and not charged yet. That is enough
/// to keep the reading threads busy, and so few that a burst runs up little debt for those who come after it.
pub(super) const UNCHARGED_READS: usize = 16;

/// Where a read is served. Each has its own turns, so that a disk that hangs or a ledger that is down holds up no other.
#[derive(Clone, Copy)]
pub(crate) enum Tier {
    Memory,
    Disk,
    Ledger,
}

/// So many reads at once in each tier, in the order of their coming.
pub(super) struct Places([Semaphore; 3]);

impl Places {
    pub fn new(each: usize) -> Places {
        Places(std::array::from_fn(|_| Semaphore::new(each)))
    }

    async fn take(&self, tier: Tier) -> Option<SemaphorePermit<'_>> {
        self.0[tier as usize].acquire().await.ok()
    }
}

/// What all trusted clients share, or all others.
pub(super) struct SharedReads {
    pub rate: Rate,
    places: Places,
}

impl SharedReads {
    pub fn new(bytes_per_s: Option<u64>) -> Arc<SharedReads> {
        let places = Places::new(if bytes_per_s.is_some() { UNCHARGED_READS } else { Semaphore::MAX_PERMITS });
        Arc::new(SharedReads { rate: Rate::new(bytes_per_s), places })
    }

    /// Waits for one of a client's `own` places, then for its `own_delay`, then behind the other clients, and only then for the shared
    /// rate. So it holds nothing of the others' while it waits for itself.
    pub async fn turn<'a>(
        &'a self,
        own: &'a Places,
        tier: Tier,
        own_delay: impl FnOnce() -> Option<Duration>,
    ) -> Turn<'a> {
        let own = own.take(tier).await;
        if let Some(delay) = own_delay() {
            tokio::time::sleep(delay).await;
        }
        let turn = Turn { _places: [own, self.places.take(tier).await] };
        if let Some(delay) = self.rate.delay() {
            tokio::time::sleep(delay).await;
        }
        turn
    }
}

/// To be kept until the read has been charged.
pub(crate) struct Turn<'a> {
    _places: [Option<SemaphorePermit<'a>>; 2],
}
