//! Reads the log ahead of the engine, so that the pool knows of each entry at once, even while a block is being executed.

use std::{convert::Infallible, sync::Arc};

use anyhow::{Context, Result, bail};
use tidewater_client::{Cursor, Error, Event, Feed};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};
use tracing::warn;

use crate::{chain::Offer, pool::Pool};

/// Each is some seconds of a log that the engine can only just keep up with.
const MAX_EVENTS: usize = 4_096;
const MAX_BYTES: usize = 32 << 20;

type Read = (Cursor, Event, Vec<Offer>);

pub struct Ahead {
    events: mpsc::Receiver<(Read, OwnedSemaphorePermit)>,
    task: JoinSet<Result<Infallible>>,
}

impl Ahead {
    pub fn start(feed: Feed, pool: Arc<Pool>, chain_id: u64) -> Ahead {
        let ((sender, events), mut task) = (mpsc::channel(MAX_EVENTS), JoinSet::new());
        task.spawn(read(feed, pool, chain_id, sender));
        Ahead { events, task }
    }

    pub async fn next(&mut self) -> Result<Read> {
        if let Some((read, _)) = self.events.recv().await {
            return Ok(read);
        }
        match self.task.join_next().await.context("the feed has ended")??? {}
    }
}

async fn read(
    mut feed: Feed,
    pool: Arc<Pool>,
    chain_id: u64,
    events: mpsc::Sender<(Read, OwnedSemaphorePermit)>,
) -> Result<Infallible> {
    let room = Arc::new(Semaphore::new(MAX_BYTES));
    loop {
        let batch = next_batch(&mut feed, chain_id).await?;
        let mut recovered = pool.recover(batch.iter().flat_map(|(.., offers)| offers)).await?.into_iter();
        for (cursor, event, offers) in batch {
            pool.read(&offers, &mut recovered);
            let mut bytes = 0;
            match &event {
                Event::Fragment { time_ms, entries, .. } => {
                    pool.pass_time(*time_ms);
                    bytes = entries.bytes().len().min(MAX_BYTES);
                }
                Event::Rewind { .. } => pool.rewind(Some(cursor)),
                _ => {}
            }
            let share = room.clone().acquire_many_owned(bytes as u32).await?;
            events.send(((cursor, event, offers), share)).await.ok().context("the driver has stopped")?;
        }
    }
}

/// All events that came together. One fragment has too few signatures to keep several cores busy.
async fn next_batch(feed: &mut Feed, chain_id: u64) -> Result<Vec<Read>> {
    let mut batch = Vec::new();
    while batch.is_empty() || feed.has_ready() {
        match feed.next().await.context("the feed has ended")? {
            Ok((cursor, event)) => {
                let offers = Offer::all_in(cursor, &event, chain_id);
                batch.push((cursor, event, offers));
            }
            Err(Error::LostCursor) => bail!(Error::LostCursor),
            Err(error) => warn!("cannot read the log: {error}"),
        }
    }
    Ok(batch)
}
