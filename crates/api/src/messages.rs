//! The ledger's queued messages, of which a node keeps the latest, so that its feed does not stop with the ledger.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use tidewater_client::wire::{Cause, Messages, MessagesFrom, RpcError};
use tidewater_rules::{Block, Hash, Queue};

use crate::{Backend, Ledger, listener::Peer};

/// Those of so many blocks: 18 MB at most.
const KEPT_BLOCKS: usize = 64;
const RETRY: Duration = Duration::from_secs(1);

/// By the number of each block's first.
#[derive(Default)]
pub(crate) struct KeptMessages(Mutex<BTreeMap<u64, Arc<Messages>>>);

fn count(queue: Option<Queue>) -> u64 {
    queue.map_or(0, |queue| queue.count)
}

impl KeptMessages {
    fn get(&self, number: u64) -> Option<Arc<Messages>> {
        let kept = self.0.lock().unwrap();
        kept.range(..=number).next_back().map(|(_, found)| found.clone()).filter(|found| found.from(number).is_some())
    }

    /// Searches the blocks, from `height` back, for the one that has queued the message.
    async fn fetch(&self, ledger: &dyn Ledger, asked: MessagesFrom) -> Result<Option<Arc<Messages>>, RpcError> {
        let block = match ledger.block(Some(asked.height)).await? {
            None => ledger.block(None).await?.filter(|latest| latest.value.height <= asked.height),
            block => block,
        };
        let Some(mut block) = block.filter(|block| count(block.value.queue) > asked.number) else { return Ok(None) };
        let (mut below, mut before, mut stride) = (0, None, 1u64);
        while below + 1 < block.value.height {
            let height = block.value.height.saturating_sub(stride).max(block.value.height.midpoint(below));
            let lacked =
                || RpcError::new(Cause::LedgerUnavailable, format!("the ledger does not give its block {height}"));
            let tried = ledger.block(Some(height)).await?.ok_or_else(lacked)?;
            match count(tried.value.queue) > asked.number {
                true => (block, stride) = (tried, stride.saturating_mul(2)),
                false => (below, before) = (height, tried.value.queue),
            }
        }
        let messages = ledger.messages(before, &block.value).await?;
        let found = Arc::new(Messages { block, before: before.map_or(Hash::ZERO, |queue| queue.hash), messages });
        let mut kept = self.0.lock().unwrap();
        kept.insert(count(before), found.clone());
        if kept.len() > KEPT_BLOCKS {
            kept.pop_first();
        }
        Ok(Some(found))
    }

    /// Fetches each block's messages as the node hears of it, which is before any slot brings them into the feed.
    pub async fn follow(&self, backend: &dyn Backend) {
        let (mut next, mut head) = (None, backend.ledger_head());
        loop {
            let has_news = |head: &Option<Block>| head.map(|block| count(block.queue)) > next;
            let Some(block) = head.wait_for(has_news).await.ok().and_then(|head| *head) else { return };
            let number = next.get_or_insert(count(block.queue).saturating_sub(1));
            if *number < count(block.queue) {
                match self.fetch(backend.ledger(), MessagesFrom { number: *number, height: block.height }).await {
                    Ok(Some(found)) => *number = count(found.block.value.queue),
                    _ => tokio::time::sleep(RETRY).await,
                }
            }
        }
    }
}

impl Peer {
    pub async fn queued_messages(&self, asked: MessagesFrom) -> Result<Option<Arc<Messages>>, RpcError> {
        if let Some(kept) = self.messages.get(asked.number) {
            return Ok(Some(kept).filter(|kept| kept.block.value.height <= asked.height));
        }
        self.remote(self.messages.fetch(self.backend.ledger(), asked)).await
    }
}
