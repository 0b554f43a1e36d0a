//! Feeds a slot to the engine's open block as it arrives, and closes that block.

use alloy_primitives::{B256, Bytes};
use anyhow::{Context, Result};
use tidewater_client::Cursor;
use tracing::debug;

use super::Run;
use crate::{
    block::{OPEN_RULES, Origin},
    carry::waiting_in,
    engine::{Offered, Opening},
};

/// What the engine has of the draft.
pub struct Open {
    id: u64,
    offered: usize,
    ran: Vec<B256>,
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
        let Open { id, offered, ran } = self.open.take().context("no block is open")?;
        let block = engine.close(id, &origin).await?;
        debug!(number, slot = %self.chain.draft.slot, offered, ran = ran.len(), "closed a block");
        self.chain.draft.mark(ran);
        self.chain.extend(closed, block, carry);
        Ok(())
    }

    /// Opens the block if need be, and offers it the draft's new transactions and then `last`.
    async fn execute(&mut self, origin: Origin, last: Vec<Bytes>) -> Result<()> {
        let (driver, draft, mut offers) = (self.driver, &self.chain.draft, Vec::new());
        let open = match &mut self.open {
            Some(open) => open,
            none => {
                let (parent, carry) = (self.chain.head(), self.chain.carry());
                let credits = carry.clone().credit(draft, driver.chain_id);
                let opening = Opening::new(parent, draft.time_ms, draft.rules, origin, credits);
                offers.extend(carry.waiting.first(draft).map(|raw| Offered { waits: true, ..raw.clone().into() }));
                none.insert(Open { id: driver.engine.open(&opening).await?, offered: 0, ran: Vec::new() })
            }
        };
        let (new, carried) = (&draft.offers[open.offered..], offers.len());
        let senders = driver.pool.senders(new);
        offers.extend(new.iter().zip(senders).map(|(offer, sender)| Offered { sender, ..offer.raw.clone().into() }));
        for place in waiting_in(draft).filter_map(|(place, _)| place.checked_sub(open.offered)) {
            offers[carried + place].waits = draft.rules >= OPEN_RULES;
        }
        offers.extend(last.into_iter().map(Offered::from));
        open.offered = draft.offers.len();
        if !offers.is_empty() {
            let ran = driver.engine.extend(open.id, &offers).await?;
            driver.pool.note_gas(&ran);
            open.ran.extend(ran.into_iter().map(|(hash, _)| hash));
        }
        Ok(())
    }
}
