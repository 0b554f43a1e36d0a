//! Keeping the archive whole: whatever file is missing or damaged is fetched from another replica.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_rules::{Position, encode};
use tokio::time::sleep;

use crate::{
    archive::{Key, Record, blocking},
    peer::Message,
    replica::Shared,
};

const PARALLEL_FETCHES: usize = 4;
const RETRY: Duration = Duration::from_millis(500);
const SCRUB_EVERY: Duration = Duration::from_secs(7 * 24 * 3_600);

pub struct Healing {
    whole: AtomicU64,
    healed: AtomicU64,
    /// The replica that gave the last file.
    source: AtomicUsize,
}

impl Healing {
    pub fn new(whole: u64) -> Healing {
        Healing { whole: whole.into(), healed: 0.into(), source: 0.into() }
    }

    pub fn whole(&self) -> u64 {
        self.whole.load(Relaxed)
    }

    pub fn healed(&self) -> u64 {
        self.healed.load(Relaxed)
    }
}

impl Shared {
    /// Fetches a file that should exist, and says how storing it went.
    async fn fetch(&self, key: Key) -> io::Result<(Bytes, io::Result<()>)> {
        let mut sources: Vec<usize> = self.peers.others().collect();
        sources.sort_by_key(|&replica| replica != self.healing.source.load(Relaxed));
        for replica in sources {
            if let Ok(((), bytes)) = self.peers.call(replica, &Message::Fetch(key), &[]).await {
                self.healing.source.store(replica, Relaxed);
                let stored = self.archive.store(key, bytes.clone()).await;
                self.healing.healed.fetch_add(stored.is_ok().into(), Relaxed);
                return Ok((bytes, stored));
            }
        }
        Err(io::Error::other(format!("no replica in reach has {key:?}")))
    }

    /// A file that should exist, from here or from another replica.
    pub async fn file(&self, key: Key) -> io::Result<Bytes> {
        match self.archive.load(key).await {
            Some(bytes) => Ok(bytes),
            None => Ok(self.fetch(key).await?.0),
        }
    }

    pub async fn decoded<T: BorshDeserialize>(&self, key: Key) -> io::Result<T> {
        T::try_from_slice(&self.file(key).await?)
    }

    /// A block's record, its files, and the tip before it.
    async fn contents(&self, height: u64) -> io::Result<(Record, Vec<Key>, Position)> {
        let record: Record = self.decoded(Key::Block(height)).await?;
        let before = if height > 1 { Some(self.decoded::<Record>(Key::Block(height - 1)).await?) } else { None };
        let (epoch, tip) = before.map(|before| (before.head.epoch, before.block().tip.position)).unwrap_or_default();
        let mut keys = vec![Key::Block(height)];
        keys.extend((epoch + 1..=record.head.epoch).map(Key::Epoch));
        keys.extend((!record.pieces.is_empty()).then_some(Key::Leaves(height)));
        keys.extend(record.pieces.iter().map(|piece| Key::Piece(piece.id)));
        Ok((record, keys, tip))
    }

    async fn complete(&self, height: u64) -> io::Result<()> {
        let ((record, mut keys, before), archive) = (self.contents(height).await?, self.archive.clone());
        let missing = blocking(move || {
            keys.retain(|key| !archive.exists(*key));
            archive.sweep(before, &record).map(|()| keys)
        });
        let fetches = stream::iter(missing.await?).map(|key| async move { self.fetch(key).await?.1 });
        fetches.buffer_unordered(PARALLEL_FETCHES).try_collect().await
    }
}

/// Follows the head, and makes sure that each block has all its files.
pub async fn fill(shared: Arc<Shared>) {
    let (mut head, mut failing) = (shared.views.head.subscribe(), false);
    loop {
        let height = shared.healing.whole() + 1;
        head.wait_for(|head| head.as_ref().is_some_and(|head| head.block().height >= height)).await.ok();
        match shared.complete(height).await {
            Ok(()) => {
                shared.healing.whole.store(height, Relaxed);
                failing = false;
                // Only a shortcut for the next start, so a failure does not matter.
                if height == shared.height() || height.is_multiple_of(256) {
                    shared.archive.store(Key::Whole, encode(&height).into()).await.ok();
                }
            }
            Err(error) => {
                if !std::mem::replace(&mut failing, true) {
                    tracing::warn!(%error, height, "a block's data is incomplete on this replica");
                }
                sleep(RETRY).await;
            }
        }
    }
}

/// Reads the archive back from the newest block to the oldest, and replaces what is damaged.
pub async fn scrub(shared: Arc<Shared>) {
    let mut top = shared.standing().height.max(shared.healing.whole());
    loop {
        let mut failed = false;
        for height in (1..=top).rev() {
            if let Err(error) = verify(&shared, height).await
                && !failed
            {
                (top, failed) = (height, true);
                tracing::warn!(%error, height, "damage to the archive cannot be mended yet");
            }
        }
        sleep(if failed { 4 * RETRY } else { SCRUB_EVERY }).await;
        if !failed {
            top = shared.height();
        }
    }
}

async fn verify(shared: &Shared, height: u64) -> io::Result<()> {
    for key in shared.contents(height).await?.1 {
        let bytes = match shared.archive.load(key).await {
            Some(bytes) => bytes.len(),
            None => shared.fetch(key).await.and_then(|(bytes, stored)| stored.map(|()| bytes.len()))?,
        };
        sleep(Duration::from_secs_f64(bytes as f64 / shared.settings.scrub_bytes_per_s as f64)).await;
    }
    Ok(())
}
