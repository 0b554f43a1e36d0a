//! Has the engine execute the feed.
//!
//! There is one way to recover, from any failure of either program: read on from the cursor in the engine's `safe` block.

mod earlier;
mod resume;

use std::{convert::Infallible, sync::Arc, time::Duration};

use alloy_consensus::Transaction;
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::Bytes;
use anyhow::{Context, Result, bail};
use tidewater_client::{Client, Cursor, Error, Event, FeedOptions, Level};
use tidewater_rules::{Hash, Position, Slot};
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::{
    block::Origin,
    carry::is_waiting,
    chain::{Chain, Draft, Offer},
    engine::Engine,
    head::Head,
    pool::Pool,
    transaction::decode,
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
        let finalized = self.engine.block(BlockNumberOrTag::Finalized).await?;
        let safe = self.engine.block(BlockNumberOrTag::Safe).await?;
        let stored = self.engine.block(BlockNumberOrTag::Latest).await?.number;
        let carry = self.carry_of(&safe).await?;
        let awaited = Some(self.end().await?.slot);
        let mut feed = self.client.feed(FeedOptions { after: safe.closed()?, ..FeedOptions::default() });
        info!("executing from block {}", safe.number + 1);
        let mut run = Run { driver: self, chain: Chain::new(finalized.hash, safe, carry), stored, awaited };
        loop {
            match feed.next().await.context("the feed has ended")? {
                Ok((cursor, event)) => run.apply(cursor, event).await?,
                Err(Error::LostCursor) => bail!(Error::LostCursor),
                Err(error) => warn!("cannot read the log: {error}"),
            }
        }
    }

    async fn rules(&self, slot: Slot) -> Result<u32, Error> {
        self.client.checked(|verifier| verifier.schedule().rules(slot)).await
    }

    /// Adds what an event brings to its slot's draft.
    async fn add(&self, draft: &mut Draft, cursor: Cursor, event: Event) -> Result<()> {
        let offer = |entry: Option<Hash>, waits: bool, payload: &[u8]| {
            let nonce = decode(payload, self.chain_id).ok()?.nonce();
            let raw = Bytes::copy_from_slice(payload);
            Some(Offer { cursor, entry, waits_as: waits.then_some(nonce), raw, has_run: false })
        };
        match event {
            Event::Slot { slot, time_ms, .. } => {
                *draft = Draft { slot, time_ms, rules: self.rules(slot).await?, ..Draft::default() };
            }
            Event::Message(message) => {
                draft.offers.extend(offer(None, false, &message.payload));
                draft.messages.push(message);
            }
            Event::Fragment { entries, .. } => {
                let offers =
                    entries.iter().map(|(id, entry)| offer(Some(*id), is_waiting(entry.nonce()), entry.payload()));
                draft.offers.extend(offers.flatten());
            }
            _ => {}
        }
        Ok(())
    }
}

/// The driver's work between two failures.
struct Run<'a> {
    driver: &'a Driver,
    chain: Chain,
    /// The engine has blocks up to this number from an earlier run. Its head stays there, unless one of them has lost.
    stored: u64,
    /// The slot in which the log ended when this run began, until its block is final. A branch that loses may close it early.
    awaited: Option<Slot>,
}

impl Run<'_> {
    async fn apply(&mut self, cursor: Cursor, event: Event) -> Result<()> {
        let (before, mut made_final) = (self.chain.fork_choice(), Vec::new());
        match event {
            Event::SlotClosed { .. } => self.close(cursor).await?,
            Event::Final { .. } => made_final = self.chain.finalize(cursor),
            Event::Settled { .. } => self.chain.settle(cursor),
            // Only a sign-off replaces what was final. Blocks that were built on it would be no other engine's.
            Event::Rewind { .. } if self.chain.is_before_safe(cursor) => bail!(Error::LostCursor),
            Event::Rewind { .. } => {
                let head = self.chain.head().number;
                self.chain.rewind(cursor);
                warn!(undone_blocks = head - self.chain.head().number, "saved entries have lost");
            }
            content => self.driver.add(&mut self.chain.draft, cursor, content).await?,
        }
        let (fork, head) = (self.chain.fork_choice(), self.chain.head());
        if fork != before && head.number >= self.stored {
            self.stored = 0;
            self.driver.engine.choose(fork).await?;
        }
        if made_final.last().map(|draft| draft.slot) >= self.awaited {
            self.awaited = None;
        }
        self.driver.head.set(self.awaited.is_none().then_some(head));
        self.driver.head.pass(cursor.position());
        made_final.iter().for_each(|draft| self.driver.pool.finalize(draft));
        if made_final.iter().any(|draft| !draft.messages.is_empty()) {
            self.driver.keep(&self.chain.safe_carry.deposits).await?;
        }
        Ok(())
    }

    async fn close(&mut self, closed: Cursor) -> Result<()> {
        let (engine, parent, origin) = (&self.driver.engine, self.chain.head(), Origin::from(closed));
        self.driver.pool.make_room(&self.chain.draft);
        let mut carry = self.chain.carry().clone();
        let (offered, credits) = carry.advance(&self.chain.draft, self.driver.chain_id);
        if parent.number < self.stored {
            let block = engine.block((parent.number + 1).into()).await?;
            if block.origin == origin {
                self.chain.extend(closed, block, carry);
                return Ok(());
            }
            self.stored = 0;
        }
        let Draft { slot, time_ms, .. } = &self.chain.draft;
        let (block, ran) = engine.execute(parent, *time_ms, origin, &offered, &credits).await?;
        debug!(number = block.number, %slot, ran = ran.len(), skipped = offered.len() - ran.len(), "executed a block");
        self.chain.draft.mark(&ran);
        self.chain.extend(closed, block, carry);
        Ok(())
    }
}
