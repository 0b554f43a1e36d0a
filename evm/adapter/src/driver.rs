//! Has the engine execute the feed.
//!
//! There is one way to recover, from any failure of either program: read on from the cursor in the engine's `safe` block.

mod ahead;
mod earlier;
mod forced;
mod open;
mod resume;

use std::{convert::Infallible, sync::Arc, time::Duration};

use alloy_eips::BlockNumberOrTag;
use anyhow::{Result, bail};
use tidewater_client::{Client, Cursor, Error, Event, FeedOptions, Level};
use tidewater_rules::{Position, QueuedMessage, Slot};
use tokio::time::sleep;
use tracing::{info, warn};

use self::{
    ahead::{Ahead, Read},
    open::Open,
};
use crate::{
    chain::{Chain, Draft, Offer},
    engine::{Engine, Progress},
    head::Head,
    pool::Pool,
};

pub const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Driver {
    pub client: Client,
    /// Asked only where the log ends, which a follower learns later than the wallets do.
    pub gateways: Client,
    pub engine: Engine,
    pub chain_id: u64,
    pub pool: Arc<Pool>,
    /// The engine's head, once that has all that was saved before the driver started. Until then nonces would be stale.
    pub head: Head,
}

impl Driver {
    /// Returns only if the engine's blocks are not of this log.
    pub async fn run(&self) -> anyhow::Error {
        let end = || async { self.end().await.unwrap_or_default() };
        tokio::select! {
            error = self.drive() => error,
            never = self.head.watch(end) => match never {},
            never = self.note_earlier_blocks() => match never {},
        }
    }

    async fn end(&self) -> Result<Position, Error> {
        match tokio::join!(self.client.feed_end(Level::Saved), self.gateways.feed_end(Level::Saved)) {
            (Ok(read), Ok(sent)) => Ok(read.max(sent)),
            (read, sent) => read.or(sent),
        }
    }

    async fn drive(&self) -> anyhow::Error {
        loop {
            let Err(error) = self.follow().await;
            if matches!(error.downcast_ref(), Some(Error::LostCursor)) {
                return anyhow::anyhow!("the engine's blocks are not of this chain; give it an empty folder");
            }
            self.head.set(None);
            warn!("cannot execute: {error:#}");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn follow(&self) -> Result<Infallible> {
        self.engine.drop_open().await?;
        self.head.note_rewind();
        let finalized = self.engine.block(BlockNumberOrTag::Finalized).await?;
        let safe = self.engine.block(BlockNumberOrTag::Safe).await?;
        let stored = self.engine.block(BlockNumberOrTag::Latest).await?.number;
        let carry = self.carry_of(&safe).await?;
        self.refill_pool(&safe).await?;
        let awaited = Some(self.end().await?.slot);
        let feed = self.client.feed(FeedOptions { after: safe.closed()?, ..FeedOptions::default() });
        let mut ahead = Ahead::start(feed, self.pool.clone(), self.chain_id, self.head.batches_read.clone());
        info!("executing from block {}", safe.number + 1);
        let chain = Chain::new(finalized.hash, safe, carry);
        let mut run = Run { driver: self, chain, open: None, final_messages: Vec::new(), stored, awaited };
        loop {
            let Read { cursor, event, offers, batches } = ahead.next().await?;
            run.apply(cursor, event, offers).await?;
            // What has piled up goes to the engine in one call.
            if !ahead.has_ready() {
                run.extend().await?;
                run.announce();
                self.head.note_done(batches);
            } else if run.chain.draft.offers.is_empty() {
                self.head.note_done(batches);
            }
        }
    }

    async fn rules(&self, slot: Slot) -> Result<u32, Error> {
        self.client.checked(|verifier| verifier.schedule().rules(slot)).await
    }

    /// Adds what an event brings to its slot's draft.
    async fn add(&self, draft: &mut Draft, cursor: Cursor, event: Event, offers: Vec<Offer>) -> Result<()> {
        match event {
            Event::Slot { slot, time_ms, .. } => {
                *draft = Draft { slot, time_ms, rules: self.rules(slot).await?, ..Draft::default() };
            }
            Event::Message(message) => draft.messages.push(message),
            // Only a sign-off can have a slot go on after its final block.
            Event::Fragment { slot, .. } if slot != draft.slot => bail!(Error::LostCursor),
            Event::Fragment { .. } => {
                draft.fragments = Some((draft.fragments.map_or(cursor, |(first, _)| first), cursor))
            }
            _ => {}
        }
        draft.offers.extend(offers);
        Ok(())
    }
}

/// The driver's work between two failures.
struct Run<'a> {
    driver: &'a Driver,
    chain: Chain,
    open: Option<Open>,
    /// Those of one final block, read again because some were deferred.
    final_messages: Vec<QueuedMessage>,
    /// The engine has blocks up to this number from an earlier run. Its head stays there, unless one of them has lost.
    stored: u64,
    /// The slot in which the log ended when this run began, until its block is final. A branch that loses may close it early.
    awaited: Option<Slot>,
}

impl Run<'_> {
    async fn apply(&mut self, cursor: Cursor, event: Event, offers: Vec<Offer>) -> Result<()> {
        let (before, mut made_final) = (self.chain.fork_choice(), Vec::new());
        match event {
            // The feed has begun at the last fragment of a slot that was taken over.
            Event::SlotClosed { .. } if self.chain.draft.fragments.is_none() => {}
            Event::SlotClosed { .. } => self.close(cursor).await?,
            Event::Final { .. } => made_final = self.chain.finalize(cursor),
            Event::Settled { .. } => self.chain.settle(cursor),
            // Only a sign-off replaces what was final. Blocks that were built on it would be no other engine's.
            Event::Rewind { .. } if self.chain.is_before_safe(cursor) => bail!(Error::LostCursor),
            Event::Rewind { .. } => {
                let head = self.chain.head().number;
                self.open = None;
                self.driver.engine.drop_open().await?;
                self.driver.head.note_rewind();
                self.chain.rewind(cursor);
                warn!(undone_blocks = head - self.chain.head().number, "saved entries have lost");
            }
            content => self.driver.add(&mut self.chain.draft, cursor, content, offers).await?,
        }
        let (fork, head) = (self.chain.fork_choice(), self.chain.head());
        if fork != before && head.number >= self.stored {
            self.stored = 0;
            self.driver.engine.choose(fork).await?;
        }
        if made_final.last().map(|(_, draft)| draft.slot) >= self.awaited {
            self.awaited = None;
        }
        self.announce();
        self.driver.head.pass(cursor.position());
        for (block, draft) in &made_final {
            self.driver.pool.finalize(block, draft).await?;
        }
        if made_final.iter().any(|(_, draft)| !draft.messages.is_empty()) {
            self.driver.keep(&self.chain.safe_carry.deposits).await?;
        }
        Ok(())
    }

    fn announce(&self) {
        let head = self.chain.head();
        self.driver.head.note_progress(Progress { head: head.number, shown: self.shown() });
        self.driver.head.set(self.awaited.is_none().then_some(head));
    }
}
