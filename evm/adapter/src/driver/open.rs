//! Feeds a slot to the engine's open block as it arrives, and closes that block.

use std::mem;

use alloy_primitives::{B256, Bytes};
use anyhow::{Context, Result};
use tidewater_client::Cursor;
use tracing::debug;

use super::{
    Run,
    forced::{FORCED_RULES, transactions_in},
};
use crate::{
    block::{OPEN_RULES, Origin},
    carry::waiting_in,
    engine::{Offered, Opening, Ran},
};

/// What the engine has of the draft.
pub struct Open {
    id: u64,
    offered: usize,
    ran: Vec<B256>,
    /// The first message that it has had no room for.
    deferred: Option<u64>,
}

impl Run<'_> {
    /// How many transactions of the open block wallets can see.
    pub(super) fn shown(&self) -> usize {
        self.open.as_ref().filter(|_| self.chain.draft.rules >= OPEN_RULES).map_or(0, |open| open.ran.len())
    }

    /// Has the engine execute what the draft has gained.
    pub(super) async fn extend(&mut self) -> Result<()> {
        let Some((first, _)) = self.chain.draft.fragments else { return Ok(()) };
        if self.chain.head().number < self.stored {
            return Ok(());
        }
        self.execute(first.into(), Vec::new()).await
    }

    pub(super) async fn close(&mut self, closed: Cursor) -> Result<()> {
        let (engine, draft, number) = (&self.driver.engine, &self.chain.draft, self.chain.head().number + 1);
        let (origin, mut carry) = (draft.origin(closed), self.chain.carry().clone());
        self.driver.pool.make_room(draft.slot);
        carry.credit(draft, self.driver.chain_id);
        let last = carry.waiting.advance(draft);
        if number <= self.stored {
            let block = engine.block(number.into()).await?;
            if block.origin == origin {
                carry.deferred = engine.deferred_by(block.hash).await?;
                self.chain.extend(closed, block, carry);
                return Ok(());
            }
            self.stored = 0;
        }
        if draft.rules < OPEN_RULES {
            // Its transactions may read the origin. The first pass has only told how much room they need.
            self.open = None;
        }
        self.execute(origin.clone(), last).await?;
        let Open { id, offered, ran, deferred } = self.open.take().context("no block is open")?;
        let block = engine.close(id, &origin).await?;
        if let Some(first) = deferred {
            let own = self.chain.draft.messages.iter().filter(|message| message.number >= first);
            let new = Vec::from_iter(transactions_in(own, self.driver.chain_id));
            // Before the block becomes the head, which a restart goes on from.
            engine.note_deferred(block.hash, first, &new).await?;
        }
        carry.deferred = deferred;
        debug!(number, slot = %self.chain.draft.slot, offered, ran = ran.len(), "closed a block");
        self.chain.draft.mark(ran);
        self.chain.extend(closed, block, carry);
        Ok(())
    }

    /// Opens the block if need be, and offers it the draft's new transactions and then `last`.
    async fn execute(&mut self, origin: Origin, last: Vec<Bytes>) -> Result<()> {
        let mut offers = if self.open.is_none() { self.begin(origin).await? } else { Vec::new() };
        let (driver, draft, open) = (self.driver, &self.chain.draft, self.open.as_mut().context("no block is open")?);
        let (new, carried) = (&draft.offers[open.offered..], offers.len());
        let senders = driver.pool.senders(new);
        offers.extend(new.iter().zip(senders).map(|(offer, sender)| Offered { sender, ..offer.raw.clone().into() }));
        for place in waiting_in(draft).filter_map(|(place, _)| place.checked_sub(open.offered)) {
            offers[carried + place].waits = draft.rules >= OPEN_RULES;
        }
        offers.extend(last.into_iter().map(Offered::from));
        let first_new = mem::replace(&mut open.offered, draft.offers.len());
        if !offers.is_empty() {
            let ran = driver.engine.extend(open.id, &offers).await?;
            self.note_ran(&ran);
            driver.pool.note_skipped(&self.chain.draft.offers[first_new..], ran.iter().map(|(hash, _)| hash));
        }
        Ok(())
    }

    /// Opens the block, and runs the forced transactions. Gives the entries of earlier blocks that wait.
    async fn begin(&mut self, origin: Origin) -> Result<Vec<Offered>> {
        let (parent, carry, draft) = (self.chain.head(), self.chain.carry(), &self.chain.draft);
        let credits = carry.clone().credit(draft, self.driver.chain_id);
        let waiting = carry.waiting.first(draft).map(|raw| Offered { waits: true, ..raw.clone().into() }).collect();
        let id = self.driver.engine.open(&Opening::new(parent, draft.time_ms, draft.rules, origin, credits)).await?;
        self.open = Some(Open { id, offered: 0, ran: Vec::new(), deferred: None });
        if draft.rules >= FORCED_RULES {
            let messages = draft.offers.iter().take_while(|offer| offer.entry.is_none()).count();
            let deferred = self.force(id).await?;
            let open = self.open.as_mut().context("no block is open")?;
            (open.offered, open.deferred) = (messages, deferred);
            self.driver.pool.note_skipped(&self.chain.draft.offers[..messages], open.ran.iter());
        }
        Ok(waiting)
    }

    pub(super) fn note_ran(&mut self, ran: &Ran) {
        self.driver.pool.note_ran(ran);
        self.open.iter_mut().for_each(|open| open.ran.extend(ran.iter().map(|(hash, _)| hash)));
    }
}
