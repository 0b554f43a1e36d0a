//! Works out what the engine's `safe` block hands on to the next, and what it leaves pending.

use std::collections::HashSet;

use alloy_primitives::{B256, U64};
use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tidewater_client::{Error, Event, Feed, FeedOptions, Level};

use super::Driver;
use crate::{
    block::Block,
    carry::{Carry, Deposits, WAITING_BLOCKS, WAITING_RULES, Waiting},
    chain::{Draft, Offer},
    engine::NO_PARAMS,
    pool::PENDING_BLOCKS,
};

#[derive(Deserialize)]
struct Body {
    #[serde(flatten)]
    block: Block,
    transactions: HashSet<B256>,
}

impl Driver {
    pub(super) async fn carry_of(&self, safe: &Block) -> Result<Carry> {
        let mut waiting = Waiting::default();
        if let Some(closed) = safe.closed()?
            && self.rules(closed.position().slot).await? >= WAITING_RULES
        {
            let parent = safe.number.saturating_sub(WAITING_BLOCKS);
            self.read_again(parent, safe.number, |draft| drop(waiting.advance(draft))).await?;
        }
        Ok(Carry {
            deposits: self.deposits_of(safe).await?,
            waiting,
            deferred: self.engine.deferred_by(safe.hash).await?,
        })
    }

    /// Shows the pool the final blocks that it has missed, as far back as anything can be pending.
    pub(super) async fn refill_pool(&self, safe: &Block) -> Result<()> {
        self.pool.rewind(safe.closed()?);
        let parent = safe.number.saturating_sub(PENDING_BLOCKS).max(self.pool.final_block()).min(safe.number);
        let mut drafts = self.final_feed(parent).await?;
        for number in parent + 1..=safe.number {
            let draft = self.next_draft(&mut drafts).await?;
            let ran: Body = self.engine.call("eth_getBlockByNumber", (U64::from(number), false)).await?;
            let skipped = draft.offers.iter().filter(|offer| !ran.transactions.contains(&offer.hash));
            self.pool.read(&Vec::from_iter(skipped.cloned())).await?;
            self.pool.finalize(&ran.block, &draft).await?;
        }
        Ok(())
    }

    /// Has the engine keep the deposits of a final block. That only saves reading all messages again.
    pub(super) async fn keep(&self, deposits: &Deposits) -> Result<()> {
        Ok(self.engine.call("tw_keepDeposits", [deposits]).await?)
    }

    async fn deposits_of(&self, safe: &Block) -> Result<Deposits> {
        let kept: Option<Deposits> = self.engine.call("tw_keptDeposits", NO_PARAMS).await?;
        let mut deposits = kept.filter(|kept| kept.messages <= safe.messages()).unwrap_or_default();
        let mut parent = 0;
        while deposits.messages < safe.messages() {
            let next = self.block_with_message(deposits.messages, parent, safe.number).await?;
            let take = |draft: &Draft| {
                draft.messages.iter().for_each(|message| _ = deposits.take(message, draft.rules, self.chain_id));
            };
            self.read_again(next - 1, next, take).await?;
            self.keep(&deposits).await?;
            parent = next;
        }
        Ok(deposits)
    }

    /// Bisects for the number of the block whose slot has a message. It lies after `before`, and is at most `last`.
    pub(super) async fn block_with_message(&self, message: u64, mut before: u64, mut last: u64) -> Result<u64> {
        while before + 1 < last {
            let middle = before.midpoint(last);
            match self.engine.block(middle.into()).await?.messages() > message {
                true => last = middle,
                false => before = middle,
            }
        }
        ensure!(before < last, Error::LostCursor);
        Ok(last)
    }

    /// Gives the drafts of the final blocks after the one numbered `parent`, up to `last`.
    pub(super) async fn read_again(&self, parent: u64, last: u64, mut take: impl FnMut(&Draft)) -> Result<()> {
        let mut feed = self.final_feed(parent).await?;
        for _ in parent..last {
            take(&self.next_draft(&mut feed).await?);
        }
        Ok(())
    }

    async fn final_feed(&self, parent: u64) -> Result<Feed> {
        let after = self.engine.block(parent.into()).await?.closed()?;
        Ok(self.client.feed(FeedOptions { after, level: Level::Final, until: None }))
    }

    async fn next_draft(&self, feed: &mut Feed) -> Result<Draft> {
        let mut draft = Draft::default();
        loop {
            match feed.next().await.context("the feed has ended")?? {
                (_, Event::SlotClosed { .. }) if draft.fragments.is_some() => return Ok(draft),
                (_, Event::Rewind { .. }) => bail!(Error::LostCursor),
                (cursor, event) => {
                    let offers = Offer::all_in(cursor, &event, self.chain_id);
                    self.add(&mut draft, cursor, event, offers).await?;
                }
            }
        }
    }
}
