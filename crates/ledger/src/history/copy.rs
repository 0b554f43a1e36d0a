//! Copying each new block's files to an archive, and sending again what it has lost.
//!
//! The replica with the highest mark does the work, and another takes over when that stands still. Two at once waste only bytes.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use rand::seq::IteratorRandom;
use tidewater_rules::encode;
use tokio::time::{Instant, sleep};

use super::{Mark, ROUND_BLOCKS, ROUND_FILES, Task, Watched};
use crate::{
    files::{Extent, Key, Record},
    replica::Shared,
};

/// How many of an archive's lacking files are tried in one round.
const MENDED_FILES: usize = 16;

pub async fn run(shared: Arc<Shared>, archive: usize) {
    let (watched, mut moved_at) = (&shared.history.archives[archive], Instant::now());
    loop {
        if watched.note(Task::Copy, shared.tend(watched, &mut moved_at).await) != Some(true) {
            sleep(shared.block_time()).await;
        }
    }
}

impl Shared {
    /// Says whether there is more to copy.
    async fn tend(&self, watched: &Watched, moved_at: &mut Instant) -> io::Result<bool> {
        let (copier, mark) = self.highest_mark(watched).await?;
        if watched.height.swap(mark.height, Relaxed) != mark.height {
            *moved_at = Instant::now();
        }
        let lacking = watched.lacking.lock().iter().copied().sample(&mut rand::rng(), MENDED_FILES);
        for key in lacking {
            if self.make_sure_of(watched, vec![key]).await.is_ok() {
                watched.lacking.lock().remove(&key);
            }
        }
        let has_turn = copier == self.me || moved_at.elapsed() >= self.block_time() * (3 + self.me as u32);
        let whole = self.healing.whole();
        if !has_turn || mark.height >= whole {
            return Ok(false);
        }
        let height = self.copy_after(watched, mark, whole.min(mark.height + ROUND_BLOCKS)).await?;
        watched.height.store(height, Relaxed);
        *moved_at = Instant::now();
        Ok(height < whole)
    }

    /// Gives the height that it has reached.
    async fn copy_after(&self, watched: &Watched, mark: Mark, last: u64) -> io::Result<u64> {
        if self.decoded::<Record>(Key::Block(mark.height + 1)).await?.block().parent != mark.hash {
            return Err(watched.error("its blocks are of a second ledger with this genesis"));
        }
        let (mut height, mut keys) = (mark.height, Vec::new());
        while height < last && keys.len() < ROUND_FILES {
            height += 1;
            keys.extend(self.files_of(height).await?);
        }
        self.make_sure_of(watched, keys).await?;
        let next = self.mark_at(height).await?;
        let places = match self.highest_mark(watched).await?.1.height {
            found if found < mark.height => return Err(watched.error("its files have gone")),
            0 => 0..=self.base.genesis().ledger.len(),
            _ => self.me..=self.me,
        };
        for place in places {
            self.write_object(watched, Key::Mark(place), encode(&next).into()).await?;
        }
        Ok(height)
    }

    /// The files that the block at `height` has added.
    pub(super) async fn files_of(&self, height: u64) -> io::Result<Vec<Key>> {
        let record = async |height| self.decoded::<Record>(Key::Block(height)).await;
        let before = if height > 1 { Extent::of(&record(height - 1).await?) } else { Extent::default() };
        Ok(record(height).await?.files(before.epoch))
    }
}
