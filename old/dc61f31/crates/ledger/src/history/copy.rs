//! Copying each new block's files to an archive.
//!
//! The replica with the highest mark does the work, and another takes over when that stands still. Two at once waste only bytes.
//!
//! A replica with a new disk fetches nothing below the marks. So a mark passes a file that is lost for good, but never one that
//! the archive has refused or that may still be somewhere.

use std::{io, sync::Arc};

use tokio::time::{Instant, sleep};

use super::{
    Mark, ROUND_BLOCKS, Stores, mark,
    mend::{Failure, Secured, secure_blocks},
    read::record,
    watched::Job,
};

struct Copier {
    archive: usize,
    /// The height of the archive's mark, and when that changed.
    marked: (u64, Instant),
    /// The mark could go up to here. That is above it while those blocks are lost, since a mark is made from its block.
    done: u64,
    /// How far it has gone on copying while the block after `done` fails.
    ahead: u64,
}

pub async fn run(stores: Arc<impl Stores>, archive: usize) {
    let mut copier = Copier { archive, marked: (0, Instant::now()), done: 0, ahead: 0 };
    loop {
        let ahead = copier.ahead;
        let outcome = copier.tend(&*stores).await;
        stores.history().watched(archive).note_fault(Job::Copy, outcome.as_ref().err());
        if !outcome.unwrap_or(copier.ahead > ahead) || copier.ahead >= stores.last_counted() {
            sleep(stores.history().setup.block_time).await;
        }
    }
}

impl Copier {
    /// Says whether it has copied anything.
    async fn tend(&mut self, stores: &impl Stores) -> io::Result<bool> {
        let (setup, top) = (stores.history().setup, stores.last_counted());
        let (copier, mark) = mark::refresh(stores, self.archive).await?;
        if self.marked.0 != mark.height {
            (self.marked, self.done, self.ahead) = ((mark.height, Instant::now()), mark.height, mark.height);
        }
        let has_turn = copier == setup.me || self.marked.1.elapsed() >= setup.block_time * (3 + setup.me as u32);
        if !has_turn || self.done >= top {
            return Ok(false);
        }
        let was_stuck = self.ahead > self.done;
        let last = top.min(self.done + if was_stuck { 1 } else { ROUND_BLOCKS });
        let files = secure_blocks(stores, self.archive, self.done + 1..=last).await?;
        let reached = files.last().map_or(self.done, |file| file.height);
        let Some((height, error)) = self.first_obstacle(stores, files) else {
            self.advance(stores, mark, reached).await?;
            self.ahead = reached;
            return Ok(true);
        };
        self.advance(stores, mark, height - 1).await?;
        self.ahead = self.ahead.max(reached);
        // An archive that takes not even the first block is closed to this replica, or is another ledger's.
        if was_stuck && self.done > 0 && self.ahead < top {
            let files =
                secure_blocks(stores, self.archive, self.ahead + 1..=top.min(self.ahead + ROUND_BLOCKS)).await?;
            self.ahead = files.last().map_or(self.ahead, |file| file.height);
        }
        Err(error)
    }

    /// The first block that the mark must not pass, and why. It notes the files before it that are lost.
    fn first_obstacle(&self, stores: &impl Stores, files: Vec<Secured>) -> Option<(u64, io::Error)> {
        let mut watched = stores.history().watched(self.archive);
        files.into_iter().find_map(|Secured { height, key, outcome }| match outcome.err()? {
            Failure::NoCopy(miss) if miss.is_certain => {
                watched.note_lacking(key);
                None
            }
            Failure::NoCopy(miss) => {
                Some((height, watched.error(format!("it needs {}, but {}", key.name(), miss.error))))
            }
            Failure::Refused(error) => Some((height, error)),
        })
    }

    async fn advance(&mut self, stores: &impl Stores, mark: Mark, height: u64) -> io::Result<()> {
        if height > self.done {
            match record(stores, height).await {
                Ok(record) => {
                    mark::leave(stores, self.archive, mark, mark.next(stores, &record).await).await?;
                    self.marked = (height, Instant::now());
                }
                Err(miss) if miss.is_certain => {}
                Err(miss) => return Err(miss.error),
            }
            self.done = height;
        }
        Ok(())
    }
}
