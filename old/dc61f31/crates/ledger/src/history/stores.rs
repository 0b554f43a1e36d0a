//! All that the jobs do to the replica's disk, to the archives and to the other replicas.

use std::{io, sync::Arc, time::Instant};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::future::join_all;
use tidewater_rules::Slot;

use super::{History, Mark, skip::ANSWER_TIME};
use crate::{
    files::{Extent, Key, Record, blocking},
    heal::Miss,
    peer::Message,
    replica::Shared,
};

/// How far the replica has counted its own files.
#[derive(Clone, Copy)]
pub struct Progress {
    /// It holds all from the floor up to this block.
    pub whole: u64,
    /// The lowest block that it has tried and failed to complete.
    pub stuck_at: Option<u64>,
}

pub trait Stores {
    fn history(&self) -> &History;
    fn newest(&self) -> Option<Arc<Record>>;
    fn progress(&self) -> Progress;
    /// Whether it has stopped following the others, as it does on a full disk.
    fn is_stalled(&self) -> bool;
    /// Ends the counting and fetching of files up to `floor`.
    fn stop_counting(&self, floor: Extent);
    /// The last epoch that ends by `slot` and that no proof or claim can need, and the slot after it.
    async fn last_spent_epoch(&self, slot: Slot) -> Option<(u64, Slot)>;

    /// From the replica's disk. `None` if it is missing or cannot be read.
    async fn load(&self, key: Key) -> Option<Bytes>;
    async fn store(&self, key: Key, payload: Bytes) -> io::Result<()>;
    /// A file that is missing, or known to be damaged, has 0 bytes.
    async fn sizes(&self, keys: Vec<Key>) -> Vec<u64>;
    /// The first `limit` of the disk's files in `extent`, in order.
    async fn list(&self, extent: Extent, after: Option<Key>, limit: usize) -> Vec<Key>;
    /// Only [`ReadBack::delete`](super::release::ReadBack::delete) may call this.
    async fn remove(&self, key: Key) -> io::Result<()>;
    async fn remove_empty_folders(&self, extent: Extent);

    /// From an archive. `None` if it is missing, or is not what a replica has written under that name.
    async fn get(&self, archive: usize, key: Key) -> io::Result<Option<Bytes>>;
    async fn put(&self, archive: usize, key: Key, payload: Bytes) -> io::Result<()>;

    async fn ask_replicas(&self, key: Key) -> Result<Bytes, Miss>;
    /// Those of the other replicas that answer.
    async fn other_floors(&self) -> Vec<Mark>;

    fn newest_height(&self) -> u64 {
        self.newest().map_or(0, |record| record.block().height)
    }

    /// The last block that the jobs deal with. They wait while files are fetched, but not for one that cannot be had.
    fn last_counted(&self) -> u64 {
        let Progress { whole, stuck_at } = self.progress();
        stuck_at.map_or(whole, |_| self.newest_height())
    }
}

impl Stores for Shared {
    fn history(&self) -> &History {
        &self.history
    }

    fn newest(&self) -> Option<Arc<Record>> {
        self.head()
    }

    fn progress(&self) -> Progress {
        let census = self.healing.census.lock();
        Progress { whole: census.whole(), stuck_at: census.stuck_at() }
    }

    fn is_stalled(&self) -> bool {
        !self.takes_part()
    }

    fn stop_counting(&self, floor: Extent) {
        self.healing.census.lock().raise_floor(floor);
    }

    async fn last_spent_epoch(&self, slot: Slot) -> Option<(u64, Slot)> {
        let evidence = self.views.state.borrow().inbox.oldest_evidence_slot();
        let kept = self.epoch_at(slot.min(evidence).max(self.history.floor().epochs_end)).await.ok()??;
        Some((kept.value.number - 1, kept.value.first_slot))
    }

    async fn load(&self, key: Key) -> Option<Bytes> {
        self.files.load(key).await
    }

    async fn store(&self, key: Key, payload: Bytes) -> io::Result<()> {
        self.files.store(key, payload).await
    }

    async fn sizes(&self, keys: Vec<Key>) -> Vec<u64> {
        let files = self.files.clone();
        let size = move |key| if files.doubts(key) { 0 } else { files.size(key).unwrap_or(0) };
        blocking(move || keys.into_iter().map(size).collect()).await
    }

    async fn list(&self, extent: Extent, after: Option<Key>, limit: usize) -> Vec<Key> {
        let files = self.files.clone();
        blocking(move || files.list(extent).filter(|key| Some(*key) > after).take(limit).collect()).await
    }

    async fn remove(&self, key: Key) -> io::Result<()> {
        let files = self.files.clone();
        blocking(move || files.remove(key)).await
    }

    async fn remove_empty_folders(&self, extent: Extent) {
        let files = self.files.clone();
        blocking(move || files.remove_empty_folders(extent)).await;
    }

    async fn get(&self, archive: usize, key: Key) -> io::Result<Option<Bytes>> {
        self.read_object(&self.archives[archive], key).await
    }

    async fn put(&self, archive: usize, key: Key, payload: Bytes) -> io::Result<()> {
        self.write_object(&self.archives[archive], key, payload).await
    }

    async fn ask_replicas(&self, key: Key) -> Result<Bytes, Miss> {
        // A call to a dead replica takes seconds to fail, and a gap can have millions of files.
        let heard = self.contacts.lock().heard(Instant::now());
        self.ask_others(key, |replica| heard.contains(&(replica as u64))).await
    }

    async fn other_floors(&self) -> Vec<Mark> {
        let ask = async |replica| {
            let ((), floor) = self.peers.call_within(ANSWER_TIME, replica, &Message::Floor, &[]).await.ok()?;
            Mark::try_from_slice(&floor).ok()
        };
        join_all(self.peers.others().map(ask)).await.into_iter().flatten().collect()
    }
}
