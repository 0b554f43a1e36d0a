//! From an Ethereum hash to Tidewater's promise for the entry that carries it.
//!
//! There is no index. The engine knows the transaction's block, and the block before it says where to read.

use std::{sync::Arc, time::Duration};

use alloy_primitives::{B256, keccak256};
use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Event, FeedOptions, Level, Preconfirmation, Transaction};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    carry::WAITING_BLOCKS,
    pool::{Held, Pool},
    reader::{PATIENCE, Reader},
};

const MAX_SEARCHES: usize = 4;
const SEARCH_TIME: Duration = Duration::from_secs(30);

pub struct Preconfirmations {
    client: Client,
    reader: Arc<Reader>,
    searches: Semaphore,
}

enum Carrier {
    Entry(u64, Transaction),
    /// It was forced in, so nobody has promised it this place.
    Message,
}

impl Preconfirmations {
    pub fn new(client: Client, reader: Arc<Reader>) -> Preconfirmations {
        Preconfirmations { client, reader, searches: Semaphore::new(MAX_SEARCHES) }
    }

    pub async fn find(&self, hash: B256, pool: &Pool) -> Result<Option<Preconfirmation>> {
        let deadline = Instant::now() + PATIENCE;
        let mut found = self.entry(hash, pool).await?;
        if found.is_none() {
            pool.catch_up(deadline).await?;
            let is_on_its_way = pool.look(&hash, Held::has_entry) == Some(true);
            found = self.entry(hash, pool).await?;
            ensure!(found.is_some() || !is_on_its_way, "it has no place yet; ask again");
        }
        let Some((index, entry)) = found else { return Ok(None) };
        let promise = self.client.promise_at(index, Level::Saved, Duration::ZERO).await?;
        let promise = promise.filter(|promise| promise.id == entry.id()).context("its place has changed; ask again")?;
        Ok(Some(self.client.preconfirmation(promise, Some(&entry)).await?))
    }

    async fn entry(&self, hash: B256, pool: &Pool) -> Result<Option<(u64, Transaction)>> {
        match pool.look(&hash, Held::saved_entry).flatten() {
            None => timeout(SEARCH_TIME, self.search(hash)).await.context("the log was not read in time")?,
            unfinal => Ok(unfinal),
        }
    }

    /// The first entry with that payload in the slot in which it ran or was skipped, or else where it began to wait, and its index.
    async fn search(&self, hash: B256) -> Result<Option<(u64, Transaction)>> {
        let Some(number) = self.reader.offered_to(hash).await? else {
            return Ok(None);
        };
        let _turn = self.searches.acquire().await?;
        // A message that was deferred can lie in any earlier slot.
        let parent = self.reader.engine.block(number.saturating_sub(1).into()).await?;
        let mut is_forced = self.reader.engine.deferred_by(parent.hash).await?.is_some();
        for blocks in [1, WAITING_BLOCKS] {
            match self.search_blocks(hash, number.saturating_sub(blocks), number).await? {
                Some(Carrier::Entry(index, entry)) => return Ok(Some((index, entry))),
                Some(Carrier::Message) => is_forced = true,
                None => {}
            }
        }
        ensure!(is_forced, "its place has changed; ask again");
        for skipped in self.reader.at_any_head::<Vec<u64>>("tw_skippedBy", [hash]).await? {
            if let Some(Carrier::Entry(index, entry)) = self.search_blocks(hash, skipped - 1, skipped).await? {
                return Ok(Some((index, entry)));
            }
        }
        Ok(None)
    }

    async fn search_blocks(&self, hash: B256, mut after: u64, last: u64) -> Result<Option<Carrier>> {
        let (mut forced, mut has_begun) = (None, false);
        let parent = self.reader.engine.block(after.into()).await?;
        let mut feed = self.client.feed(FeedOptions { after: parent.closed()?, ..FeedOptions::default() });
        while let Some((_, event)) = feed.next().await.transpose()? {
            match event {
                Event::Fragment { first_index, entries, .. } => {
                    let mut placed = (first_index..).zip(entries.transactions());
                    if let Some((index, entry)) = placed.find(|(_, entry)| keccak256(entry.fields().payload()) == hash)
                    {
                        return Ok(Some(Carrier::Entry(index, entry)));
                    }
                }
                Event::Message(message) if keccak256(&message.payload) == hash => forced = Some(Carrier::Message),
                Event::Slot { .. } => has_begun = true,
                Event::SlotClosed { .. } if !has_begun => {}
                Event::SlotClosed { .. } if after + 1 >= last => break,
                Event::SlotClosed { .. } => after += 1,
                _ => {}
            }
        }
        Ok(forced)
    }
}
