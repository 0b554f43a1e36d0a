//! Bounds the memory for answers that are not yet written. When it is full, the callers that sit on it are dropped.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::Instant};

/// For all callers together.
pub const ALL_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Memory {
    next_id: AtomicU64,
    holders: Mutex<Holders>,
}

#[derive(Default)]
struct Holders {
    by_id: HashMap<u64, Holder>,
    bytes: usize,
}

/// A caller that has had unwritten answers `since` some time.
struct Holder {
    bytes: usize,
    since: Instant,
    dropped: Arc<SetOnce<()>>,
}

/// One caller's use of the memory.
#[derive(Clone)]
pub struct Tenant {
    id: u64,
    memory: Arc<Memory>,
    dropped: Arc<SetOnce<()>>,
}

/// To be kept until an answer is written.
pub struct Unwritten {
    tenant: Tenant,
    bytes: usize,
}

impl Holders {
    /// Going by bytes times age spares both a small answer that takes long, and a large one that is read at once.
    fn drop_worst(&mut self) {
        let now = Instant::now();
        let burden = |holder: &Holder| holder.bytes as u128 * (now - holder.since).as_nanos();
        let worst = self.by_id.iter().max_by_key(|(_, holder)| burden(holder)).map(|(id, _)| *id);
        if let Some(holder) = worst.and_then(|id| self.by_id.remove(&id)) {
            self.bytes -= holder.bytes;
            _ = holder.dropped.set(());
        }
    }
}

impl Tenant {
    pub fn of(memory: &Arc<Memory>) -> Tenant {
        Tenant { id: memory.next_id.fetch_add(1, Relaxed), memory: memory.clone(), dropped: Arc::default() }
    }

    pub fn hold(&self, bytes: usize) -> Unwritten {
        let mut holders = self.memory.holders.lock();
        if !self.dropped.initialized() {
            let new = || Holder { bytes: 0, since: Instant::now(), dropped: self.dropped.clone() };
            holders.by_id.entry(self.id).or_insert_with(new).bytes += bytes;
            holders.bytes += bytes;
        }
        while holders.bytes > ALL_BYTES && holders.by_id.len() > 1 {
            holders.drop_worst();
        }
        Unwritten { tenant: self.clone(), bytes }
    }

    pub fn bytes(&self) -> usize {
        self.memory.holders.lock().by_id.get(&self.id).map_or(0, |holder| holder.bytes)
    }

    /// Whatever keeps this caller's answers must run in here, so that they are freed if it is dropped.
    pub async fn unless_dropped<F: Future>(&self, work: F) -> Option<F::Output> {
        tokio::select! {
            biased;
            _ = self.dropped.wait() => None,
            output = work => Some(output),
        }
    }
}

impl Drop for Unwritten {
    fn drop(&mut self) {
        let holders = &mut *self.tenant.memory.holders.lock();
        let Some(holder) = holders.by_id.get_mut(&self.tenant.id) else { return };
        holder.bytes -= self.bytes;
        holders.bytes -= self.bytes;
        if holder.bytes == 0 {
            holders.by_id.remove(&self.tenant.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_memory_drops_whoever_has_held_the_most_for_the_longest() {
        let memory = Arc::default();
        let tenants = [(); 4].map(|()| Tenant::of(&memory));
        let mut held = Vec::new();
        for (tenant, bytes) in tenants.iter().zip([1_000, ALL_BYTES / 4, ALL_BYTES / 4, ALL_BYTES / 2]) {
            held.push(tenant.hold(bytes));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let goes_on = |tenant: &Tenant| tenant.unless_dropped(async {}).now_or_never() == Some(Some(()));
        assert_eq!(tenants.each_ref().map(goes_on), [true, false, true, true]);
        held.push(tenants[1].hold(ALL_BYTES));
        assert_eq!(tenants.each_ref().map(goes_on), [true, false, true, true]);
        held.clear();
        let holders = memory.holders.lock();
        assert_eq!((holders.bytes, holders.by_id.len()), (0, 0));
    }
}
