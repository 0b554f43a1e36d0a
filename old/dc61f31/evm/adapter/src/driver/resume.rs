//! Works out what the engine's `safe` block hands on to the next.

use anyhow::{Context, Result, bail, ensure};
use tidewater_client::{Error, Event, FeedOptions, Level};

use super::Driver;
use crate::{
    block::Block,
    carry::{Carry, Deposits, WAITING_BLOCKS, WAITING_RULES, Waiting},
    chain::Draft,
    engine::NO_PARAMS,
};

impl Driver {
    pub(super) async fn carry_of(&self, safe: &Block) -> Result<Carry> {
        let mut waiting = Waiting::default();
        if let Some(closed) = safe.closed()?
            && self.rules(closed.position().slot).await? >= WAITING_RULES
        {
            let parent = safe.number.saturating_sub(WAITING_BLOCKS);
            self.read_again(parent, safe.number, |draft| drop(waiting.advance(draft))).await?;
        }
        Ok(Carry { deposits: self.deposits_of(safe).await?, waiting })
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
            // Bisects for the next block that has messages.
            let mut next = safe.number;
            while parent + 1 < next {
                let middle = parent.midpoint(next);
                match self.engine.block(middle.into()).await?.messages() > deposits.messages {
                    true => next = middle,
                    false => parent = middle,
                }
            }
            ensure!(parent < next, Error::LostCursor);
            let take = |draft: &Draft| {
                draft.messages.iter().for_each(|message| _ = deposits.take(message, draft.rules, self.chain_id));
            };
            self.read_again(parent, next, take).await?;
            self.keep(&deposits).await?;
            parent = next;
        }
        Ok(deposits)
    }

    /// Gives the drafts of the final blocks after the one numbered `parent`, up to `last`.
    pub(super) async fn read_again(&self, parent: u64, last: u64, mut take: impl FnMut(&Draft)) -> Result<()> {
        let after = self.engine.block(parent.into()).await?.closed()?;
        let mut feed = self.client.feed(FeedOptions { after, level: Level::Final, until: None });
        for _ in parent..last {
            let mut draft = Draft::default();
            loop {
                match feed.next().await.context("the feed has ended")?? {
                    (_, Event::SlotClosed { .. }) => break take(&draft),
                    (_, Event::Rewind { .. }) => bail!(Error::LostCursor),
                    (cursor, event) => self.add(&mut draft, cursor, event).await?,
                }
            }
        }
        Ok(())
    }
}
