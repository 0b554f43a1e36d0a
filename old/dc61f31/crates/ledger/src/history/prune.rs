//! Raising the floor while the blocks above it count for more than `keep_bytes`.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use borsh::BorshDeserialize;
use tidewater_rules::encode;
use tokio::time::sleep;

use super::{
    Mark, ROUND_BLOCKS, ROUND_FILES, Stores,
    read::{find, record},
    release::read_back,
};
use crate::files::{Key, Record};

/// A smaller file counts for this much, which bounds the files that each start has to look for.
const LEAST_FILE_BYTES: u64 = 64 << 10;

/// The size of the blocks above the floor.
#[derive(Default)]
struct Tally {
    floor: u64,
    height: u64,
    bytes: u64,
    /// It has counted past this incomplete block, so it has to count again once files have come.
    stuck_at: Option<u64>,
}

pub async fn run(stores: Arc<impl Stores>) {
    let (stores, mut tally) = (&*stores, Tally::default());
    loop {
        tally.count(stores).await;
        let has_risen = tally.prune(stores).await.is_some();
        stores.history().kept_bytes.store(tally.bytes, Relaxed);
        save_floor(stores).await;
        if !has_risen {
            sleep(stores.history().setup.block_time / 4).await;
        }
    }
}

/// What these files count for.
pub async fn weigh(stores: &impl Stores, keys: Vec<Key>) -> u64 {
    stores.sizes(keys).await.into_iter().map(|bytes| bytes.max(LEAST_FILE_BYTES)).sum()
}

/// A block's files but for its epochs, as far as this disk tells. Any others are found once they are below the floor.
async fn files_of(stores: &impl Stores, height: u64) -> Vec<Key> {
    let record = stores.load(Key::Block(height)).await.and_then(|bytes| Record::try_from_slice(&bytes).ok());
    record.map_or(vec![Key::Block(height)], |record| record.files(record.head.epoch))
}

impl Tally {
    async fn count(&mut self, stores: &impl Stores) {
        let (floor, stuck_at) = (stores.history().floor().height, stores.progress().stuck_at);
        if self.floor != floor || self.stuck_at.is_some() && self.stuck_at != stuck_at {
            (self.floor, self.height, self.bytes) = (floor, floor, 0);
        }
        self.stuck_at = stuck_at;
        for height in self.height + 1..=stores.last_counted() {
            (self.height, self.bytes) = (height, self.bytes + weigh(stores, files_of(stores, height).await).await);
        }
    }

    /// `None` if the floor stays, as it does while any archive is down. The newest block never leaves.
    async fn prune(&mut self, stores: &impl Stores) -> Option<()> {
        let (history, floor) = (stores.history(), stores.history().floor());
        let marks =
            history.archives.iter().map(|watched| watched.lock()).map(|it| it.is_up().then_some(it.mark.height));
        let marked = marks.collect::<Option<Vec<_>>>()?.into_iter().max().filter(|_| self.floor == floor.height)?;
        // It leaves the sending to the copier, unless that is still busy with older blocks, as after a restore, or is stuck.
        let is_stuck = marked > 0 && history.archives.iter().all(|watched| watched.lock().is_stuck());
        let last =
            if marked > floor.height || marked == floor.height && !is_stuck { marked } else { stores.progress().whole };
        let last = last.min(self.height.saturating_sub(1));
        let lost = self.last_lost_block(stores, last).await;
        let (mut bytes, mut keys, mut end) = (self.bytes, Vec::new(), None);
        for height in floor.height + 1..=last {
            let has_room = keys.len() < ROUND_FILES && height <= floor.height + ROUND_BLOCKS;
            let is_due = has_room && (bytes > history.setup.keep_bytes || height <= lost);
            // A floor is made from its block, so a round cannot end at a lost one.
            if !is_due && (keys.is_empty() || end.is_some()) {
                break;
            }
            let files = files_of(stores, height).await;
            bytes = bytes.saturating_sub(weigh(stores, files.clone()).await);
            keys.extend(files);
            end = record(stores, height).await.ok();
        }
        let mark = floor.next(stores, &end?).await;
        keys.extend((floor.epoch + 1..=mark.epoch).map(Key::Epoch));
        let found = read_back(stores, keys).await.ok()?;
        let is_marked = mark.height <= marked;
        if !found.lets_the_floor_pass(history, is_marked) {
            return None;
        }
        raise_floor(stores, mark, is_marked).await;
        found.delete(stores).await;
        (self.floor, self.bytes) = (mark.height, bytes);
        Some(())
    }

    /// The last of the next blocks with a file that is nowhere, or 0. The replica is not ready until its floor has passed them.
    async fn last_lost_block(&self, stores: &impl Stores, last: u64) -> u64 {
        let (Some(first), mut lost) = (self.stuck_at, 0) else { return 0 };
        for height in first..=last.min(first + ROUND_BLOCKS) {
            let keys = files_of(stores, height).await;
            let missing = stores.sizes(keys.clone()).await.iter().position(|bytes| *bytes == 0);
            let Some(missing) = missing else { continue };
            if !find(stores, keys[missing], None).await.is_err_and(|miss| miss.is_certain) {
                break;
            }
            lost = height;
        }
        lost
    }
}

/// It deletes nothing.
pub async fn raise_floor(stores: &impl Stores, mark: Mark, is_marked: bool) {
    {
        let mut floor = stores.history().floor.lock();
        if mark.height > floor.height {
            *floor = mark;
            if is_marked {
                *stores.history().marked_floor.lock() = mark;
            }
            stores.stop_counting(mark.extent());
        }
    }
    save_floor(stores).await;
}

/// A full disk refuses this until files have gone, so each round tries again. After a crash, an old floor costs only fetches.
async fn save_floor(stores: &impl Stores) {
    let (saved_marked, saved) = &mut *stores.history().saved_floors.lock().await;
    let (floor, marked) = (stores.history().floor(), stores.history().marked_floor());
    if *saved_marked < marked.height && stores.store(Key::Floor, encode(&marked).into()).await.is_ok() {
        (*saved_marked, *saved) = (marked.height, marked.height.max(*saved));
    }
    if *saved < floor.height && stores.store(Key::Pruned, encode(&floor).into()).await.is_ok() {
        *saved = floor.height;
    }
}
