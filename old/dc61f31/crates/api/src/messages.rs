//! The ledger's queued messages, of which a node keeps the latest, so that its feed does not stop with the ledger.

mod peers;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::{FutureExt, future::FusedFuture};
use tidewater_client::wire::{Cause, Messages, MessagesFrom, RpcError};
use tidewater_ledger_client::{Search, wire::LOST};
use tidewater_rules::{Block, Hash, Queue};
use tokio::time::{sleep, timeout};

use self::peers::Peers;
use crate::{Backend, Ledger, listener::Peer};

/// Those of so many blocks: 18 MB at most.
const KEPT_BLOCKS: usize = 64;
const RETRY: Duration = Duration::from_secs(1);
/// How long the ledger has before gateways are asked too, and how long they have then. A client waits five seconds.
const HEAD_START: Duration = Duration::from_secs(1);
const PEERS_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct KeptMessages {
    /// By the number of each block's first, and with whether the ledger has shown that no earlier block has them. A gateway
    /// could name a later one.
    kept: Mutex<BTreeMap<u64, (Arc<Messages>, bool)>>,
    /// Locked during a search, so that any number of readers cost the gateways one call at a time.
    peers: Arc<tokio::sync::Mutex<Peers>>,
}

fn count(queue: Option<Queue>) -> u64 {
    queue.map_or(0, |queue| queue.count)
}

fn is_lost(error: &RpcError) -> bool {
    error.message.ends_with(LOST)
}

impl KeptMessages {
    /// The answer, if what is kept tells it.
    fn get(&self, asked: MessagesFrom) -> Option<Option<Arc<Messages>>> {
        let kept = self.kept.lock().unwrap();
        let mut holders =
            kept.range(..=asked.number).filter(|(_, (found, _))| asked.number < count(found.block.value.queue));
        holders.find_map(|(_, (found, is_earliest))| {
            let is_in_time = found.block.value.height <= asked.height;
            (is_in_time || *is_earliest).then(|| is_in_time.then(|| found.clone()))
        })
    }

    fn keep(&self, found: Messages, is_earliest: bool) -> Arc<Messages> {
        let (found, mut kept) = (Arc::new(found), self.kept.lock().unwrap());
        // Room is made first, since a reader of old messages comes back for these if the fetch has outlasted its call.
        if kept.len() >= KEPT_BLOCKS {
            kept.pop_first();
        }
        kept.insert(count(found.block.value.queue) - found.messages.len() as u64, (found.clone(), is_earliest));
        found
    }

    /// Searches the blocks, from `height` back, for the one that has queued the message.
    async fn fetch(&self, ledger: &dyn Ledger, asked: MessagesFrom) -> Result<Option<Arc<Messages>>, RpcError> {
        let block = match ledger.block(Some(asked.height)).await {
            Ok(Some(block)) => Some(block),
            Err(error) if !is_lost(&error) => return Err(error),
            // The ledger may pass that height between the two calls.
            _ => ledger.block(None).await?,
        };
        let Some(mut block) = block.filter(|block| count(block.value.queue) > asked.number) else { return Ok(None) };
        let (mut search, mut before, mut stride, mut loss) = (Search::new(1..block.value.height), None, 1u64, None);
        while let Some(beside_losses) = search.next_to_read() {
            let Range { start, end } = search.numbers;
            // Most searches are for a recent block, and should need no archive.
            let height =
                if loss.is_some() { beside_losses } else { end.saturating_sub(stride).max(end.midpoint(start - 1)) };
            let lacked =
                || RpcError::new(Cause::LedgerUnavailable, format!("the ledger does not give its block {height}"));
            match ledger.block(Some(height)).await.and_then(|tried| tried.ok_or_else(lacked)) {
                Ok(tried) if count(tried.value.queue) > asked.number => {
                    (search.numbers.end, block, stride) = (height, tried, stride.saturating_mul(2));
                }
                Ok(tried) => (search.numbers.start, before) = (height + 1, tried.value.queue),
                Err(error) if is_lost(&error) => {
                    search.lost.insert(height);
                    loss = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
        // If a lost block just before has queued any, these do not extend `before`.
        let loss = loss.filter(|_| !search.numbers.is_empty());
        let messages = ledger.messages(before, &block.value).await.map_err(|error| loss.unwrap_or(error))?;
        let found = Messages { block, before: before.map_or(Hash::ZERO, |queue| queue.hash), messages };
        Ok(Some(self.keep(found, true)).filter(|found| found.block.value.height <= asked.height))
    }

    /// Fetches each block's messages as the node hears of it, which is before any slot brings them into the feed.
    pub async fn follow(&self, backend: &dyn Backend) {
        let (mut next, mut head) = (None, backend.ledger_head());
        loop {
            let has_news = |head: &Option<Block>| head.map(|block| count(block.queue)) > next;
            let Some(block) = head.wait_for(has_news).await.ok().and_then(|head| *head) else { return };
            let number = next.get_or_insert(count(block.queue).saturating_sub(1));
            if *number < count(block.queue) {
                let asked = MessagesFrom { number: *number, height: block.height, direct: true };
                if let Ok(Some(found)) = self.fetch(backend.ledger(), asked).await {
                    *number = count(found.block.value.queue);
                    continue;
                }
                sleep(RETRY).await;
                // A ledger that goes on may have lost those for good. The later ones must be kept all the same.
                next.take_if(|_| head.borrow().is_some_and(|head| head.height > block.height));
            }
        }
    }
}

impl Peer {
    pub async fn queued_messages(&self, asked: MessagesFrom) -> Result<Option<Arc<Messages>>, RpcError> {
        if let Some(answer) = self.messages.get(asked) {
            return Ok(answer);
        }
        let mut from_peers = std::pin::pin!(self.messages_from_peers(asked).fuse());
        tokio::select! {
            Some(found) = &mut from_peers, if !asked.direct => Ok(Some(found)),
            answer = self.remote(self.messages.fetch(self.backend.ledger(), asked)) => match answer {
                Err(error) if !asked.direct && !from_peers.is_terminated() => from_peers.await.map(Some).ok_or(error),
                answer => answer,
            },
        }
    }

    /// The search outlasts its caller, whose next call then finds the messages kept.
    async fn messages_from_peers(&self, asked: MessagesFrom) -> Option<Arc<Messages>> {
        let search = async {
            let mut peers = self.messages.peers.clone().lock_owned().await;
            if let Some(answer) = self.messages.get(asked) {
                return answer;
            }
            let (kept, schedule, urls) = (self.messages.clone(), self.backend.schedule(), self.backend.gateway_apis());
            let fetch = async move { peers.fetch(&schedule, &urls, asked).await.map(|found| kept.keep(found, false)) };
            tokio::spawn(fetch).await.ok()?
        };
        sleep(HEAD_START).await;
        timeout(PEERS_TIME, search).await.ok()?
    }
}
