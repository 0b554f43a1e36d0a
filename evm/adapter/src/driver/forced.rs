//! Transactions that are forced in through the ledger's queue. All adapters must agree on this, so a change to it is a fork.
//!
//! They run before all else, in the queue's order. Once a block is half full, the first valid one that finds no room is deferred
//! to the next block, and so are all behind it, since they may follow its nonce. So a block hands on only one message's number,
//! and the log has the rest.

use alloy_primitives::Bytes;
use anyhow::{Context, Result};
use tidewater_rules::QueuedMessage;

use super::Run;
use crate::transaction::decode;

/// Before these rules, a message ran after the entries that wait, and was skipped for good if it found no room.
pub const FORCED_RULES: u32 = 8;

impl Run<'_> {
    /// Offers the messages that are due to the block that has just opened. Gives the number of the first that it defers.
    pub(super) async fn force(&mut self, id: u64) -> Result<Option<u64>> {
        let first_own = self.chain.draft.messages.first().map(|message| message.number);
        let Some(mut next) = self.chain.carry().deferred.or(first_own) else { return Ok(None) };
        let end = self.chain.draft.messages.last().map_or(self.chain.head().messages(), |last| last.number + 1);
        let chain_id = self.driver.chain_id;
        while next < end {
            let messages = self.messages_from(next).await?;
            next += messages.len() as u64;
            let (numbers, raws): (Vec<u64>, Vec<Bytes>) = transactions_in(messages, chain_id).unzip();
            if raws.is_empty() {
                continue;
            }
            let (ran, tried) = self.driver.engine.force(id, &raws).await?;
            self.note_ran(&ran);
            if let Some(deferred) = numbers.get(tried) {
                return Ok(Some(*deferred));
            }
        }
        Ok(None)
    }

    /// The message with this number, and the later ones of its slot.
    async fn messages_from(&mut self, number: u64) -> Result<&[QueuedMessage]> {
        if number < self.chain.safe().messages() && rest_from(&self.final_messages, number).is_none() {
            let block = self.driver.block_with_message(number, 0, self.chain.safe().number).await?;
            self.driver.read_again(block - 1, block, |draft| self.final_messages.clone_from(&draft.messages)).await?;
        }
        let slots = self.chain.drafts().map(|draft| &draft.messages).chain([&self.final_messages]);
        slots.filter_map(|messages| rest_from(messages, number)).next().context("the log lacks a deferred message")
    }
}

/// The payloads that are Ethereum transactions, with their messages' numbers.
pub(super) fn transactions_in<'a>(
    messages: impl IntoIterator<Item = &'a QueuedMessage>,
    chain_id: u64,
) -> impl Iterator<Item = (u64, Bytes)> {
    let forced = messages.into_iter().filter(move |message| decode(&message.payload, chain_id).is_ok());
    forced.map(|message| (message.number, Bytes::copy_from_slice(&message.payload)))
}

fn rest_from(messages: &[QueuedMessage], number: u64) -> Option<&[QueuedMessage]> {
    messages.iter().position(|message| message.number == number).map(|place| &messages[place..])
}
