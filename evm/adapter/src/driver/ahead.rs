//! Reads the log ahead of the engine, so that the pool knows of each entry at once, even while a block is being executed.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

use anyhow::{Context, Result, bail};
use tidewater_client::{Cursor, Error, Event, Feed};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};
use tracing::warn;

use crate::{
    chain::Offer,
    pool::{Mark, Pool},
};

/// Each is some seconds of a log that the engine can only just keep up with.
const MAX_EVENTS: usize = 4_096;
const MAX_BYTES: usize = 32 << 20;

pub struct Read {
    pub cursor: Cursor,
    pub event: Event,
    pub offers: Vec<Offer>,
    /// How many events have brought offers or closed a block, up to this one.
    pub batches: u64,
}

pub struct Ahead {
    events: mpsc::Receiver<(Read, OwnedSemaphorePermit)>,
    task: JoinSet<Result<()>>,
}

impl Ahead {
    pub fn start(feed: Feed, pool: Arc<Pool>, chain_id: u64, batches: Arc<AtomicU64>) -> Ahead {
        let ((sender, events), mut task) = (mpsc::channel(MAX_EVENTS), JoinSet::new());
        task.spawn(read(feed, pool, chain_id, batches, sender));
        Ahead { events, task }
    }

    pub fn has_ready(&self) -> bool {
        !self.events.is_empty()
    }

    pub async fn next(&mut self) -> Result<Read> {
        if let Some((read, _)) = self.events.recv().await {
            return Ok(read);
        }
        self.task.join_next().await.transpose()?.transpose()?;
        bail!("the feed has ended")
    }
}

async fn read(
    mut feed: Feed,
    pool: Arc<Pool>,
    chain_id: u64,
    batches: Arc<AtomicU64>,
    events: mpsc::Sender<(Read, OwnedSemaphorePermit)>,
) -> Result<()> {
    let room = Arc::new(Semaphore::new(MAX_BYTES));
    while let Some(next) = feed.next().await {
        let (cursor, event) = match next {
            Ok(next) => next,
            Err(Error::LostCursor) => bail!(Error::LostCursor),
            Err(error) => {
                warn!("cannot read the log: {error}");
                continue;
            }
        };
        let (offers, mut bytes) = (Offer::all_in(cursor, &event, chain_id), 0);
        // Before the pool gives their hashes.
        let count = u64::from(!offers.is_empty() || matches!(event, Event::SlotClosed { .. }));
        let batches = batches.fetch_add(count, SeqCst) + count;
        pool.read(&offers).await?;
        match &event {
            Event::Fragment { time_ms, first_index, entries, .. } => {
                let length = first_index + entries.len() as u64;
                pool.recency.pass(Mark { position: cursor.position(), length, time_ms: *time_ms });
                bytes = entries.bytes().len().min(MAX_BYTES);
            }
            Event::Rewind { .. } => pool.rewind(Some(cursor)),
            _ => {}
        }
        let share = room.clone().acquire_many_owned(bytes as u32).await?;
        events.send((Read { cursor, event, offers, batches }, share)).await.ok().context("the driver has stopped")?;
    }
    Ok(())
}
