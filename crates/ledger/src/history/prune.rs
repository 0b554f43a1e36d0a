//! Raising the floor, below which a replica's disk has no files.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use borsh::BorshDeserialize;
use futures_util::future::join_all;
use tidewater_rules::{LedgerStatement, encode};
use tokio::time::{sleep, timeout};

use super::{Mark, ROUND_BLOCKS, ROUND_FILES, Task};
use crate::{
    files::{Key, Record, blocking},
    peer::Message,
    replica::Shared,
};

/// A smaller file counts for this much, which bounds the files that each start has to look for.
const LEAST_FILE_BYTES: u64 = 64 << 10;
/// A replica that lacks fewer blocks fetches them, and so keeps those that it has.
const FAR_BLOCKS: u64 = 300;
/// How long the fetching of files waits for an archive's marks.
const MARK_TIME: Duration = Duration::from_secs(3);

/// The size of the blocks above the floor.
#[derive(Default)]
struct Tally {
    floor: u64,
    height: u64,
    bytes: u64,
}

pub async fn run(shared: Arc<Shared>) {
    // The last run may have ended between noting a floor and removing its files.
    shared.clear_below(shared.history.floor()).await;
    let mut tally = Tally::default();
    loop {
        // The replica's own files and disk are the census's to complain of.
        let has_pruned = shared.prune(&mut tally).await.unwrap_or(false);
        shared.history.kept_bytes.store(tally.bytes, Relaxed);
        if !has_pruned {
            sleep(shared.block_time() / 4).await;
        }
    }
}

impl Shared {
    /// A block's files but for its epochs, and what they count for.
    async fn weigh(&self, height: u64) -> io::Result<(Vec<Key>, u64)> {
        let (record, files) = (self.decoded::<Record>(Key::Block(height)).await?, self.files.clone());
        let weigh = move || {
            let keys = record.files(record.head.epoch);
            let bytes = keys.iter().map(|key| files.size(*key).unwrap_or(0).max(LEAST_FILE_BYTES)).sum();
            (keys, bytes)
        };
        Ok(blocking(weigh).await)
    }

    /// Says whether anything has left the disk. The newest block never does.
    async fn prune(&self, tally: &mut Tally) -> io::Result<bool> {
        let (archives, floor) = (&self.history.archives, self.history.floor());
        if tally.floor != floor.height {
            *tally = Tally { floor: floor.height, height: floor.height, bytes: 0 };
        }
        for height in tally.height + 1..=self.healing.whole() {
            (tally.height, tally.bytes) = (height, tally.bytes + self.weigh(height).await?.1);
        }
        let last = tally.height.saturating_sub(1).min(floor.height + ROUND_BLOCKS);
        let last = archives.iter().fold(last, |last, watched| last.min(watched.height.load(Relaxed)));
        let (mut height, mut bytes, mut keys) = (floor.height, tally.bytes, Vec::new());
        while height < last && bytes > self.settings.keep_bytes && keys.len() < ROUND_FILES {
            let (more, weight) = self.weigh(height + 1).await?;
            keys.extend(more);
            (height, bytes) = (height + 1, bytes.saturating_sub(weight));
        }
        if keys.is_empty() {
            return Ok(false);
        }
        let mark = self.mark_at(height).await?;
        keys.extend((floor.epoch + 1..=mark.epoch).map(Key::Epoch));
        for watched in archives {
            if watched.note(Task::Prune, self.make_sure_of(watched, keys.clone()).await).is_none() {
                return Ok(false);
            }
        }
        self.raise_floor(mark).await?;
        (tally.floor, tally.bytes) = (height, bytes);
        Ok(true)
    }

    async fn raise_floor(&self, mark: Mark) -> io::Result<()> {
        let _turn = self.history.rising.lock().await;
        if mark.height > self.history.floor().height {
            self.files.store(Key::Floor, encode(&mark).into()).await?;
            {
                let mut census = self.healing.census.lock();
                *self.history.floor.lock() = mark;
                census.raise_floor(mark.extent());
            }
            self.clear_below(mark).await;
        }
        Ok(())
    }

    async fn clear_below(&self, floor: Mark) {
        let files = self.files.clone();
        if let Err(error) = blocking(move || files.remove_all(floor.extent())).await {
            tracing::warn!(%error, "cannot remove an archived file");
        }
    }

    /// Whether it lacks all history, or so much that it had better go on from an archive's end.
    pub async fn may_skip(&self) -> bool {
        let (whole, files) = (self.healing.whole(), self.files.clone());
        let gap = [whole + 1, if whole == 0 { 1 } else { whole + FAR_BLOCKS }];
        !self.history.archives.is_empty()
            && gap[1] < self.height()
            && blocking(move || !gap.into_iter().any(|height| files.holds(Key::Block(height)))).await
    }

    /// The lowest floor among the replicas in reach. What lies below that, only an archive can give.
    async fn floor_of_others(&self) -> Option<Mark> {
        let ask = async |replica| {
            let ((), floor) = self.peers.call_within(MARK_TIME, replica, &Message::Floor, &[]).await.ok()?;
            Mark::try_from_slice(&floor).ok()
        };
        join_all(self.peers.others().map(ask)).await.into_iter().flatten().min_by_key(|mark| mark.height)
    }

    /// Takes the highest mark for its floor, or the others' floor while the archives are down. A replica has read back all that
    /// lies below either.
    pub async fn skip_archived(&self) -> io::Result<()> {
        let look = |watched| timeout(MARK_TIME, self.highest_mark(watched));
        let marks = join_all(self.history.archives.iter().map(look)).await;
        let floor = self.floor_of_others().await;
        let mark =
            marks.into_iter().flatten().flatten().map(|(_, mark)| mark).chain(floor).max_by_key(|mark| mark.height);
        let Some(mark) = mark.filter(|mark| mark.height > self.healing.whole()) else { return Ok(()) };
        let mut heads = self.views.head.subscribe();
        let is_reached = heads.wait_for(|head| head.as_ref().is_some_and(|head| head.block().height >= mark.height));
        drop(timeout(MARK_TIME, is_reached).await?);
        // A mark of a second ledger with this genesis is signed too.
        let hash = match self.block(mark.height + 1).await? {
            Some(next) => Some(next.block().parent),
            None => self.block(mark.height).await?.map(|record| record.block().hash()),
        };
        if hash == Some(mark.hash) { self.raise_floor(mark).await } else { Ok(()) }
    }
}
