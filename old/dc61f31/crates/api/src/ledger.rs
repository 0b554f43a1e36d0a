//! What the API asks of the base ledger on a client's behalf.

use std::sync::Arc;

use async_trait::async_trait;
use tidewater_client::wire::{Cause, LedgerState, Page, RpcError};
use tidewater_inbox::{Outcome, Query, Rejection, Request};
use tidewater_ledger_client::{Cursor, Error, PageCache};
use tidewater_rules::{
    Backing, Block, Fragment, Position, Promise, Queue, QueuedMessage, SignedBlock, SignedEpoch, Slot,
};
use tidewater_store::Stretch;

use crate::reads::{about, cut};

/// Implemented by the ledger client's [`PageCache`].
#[async_trait]
pub trait Ledger: Send + Sync {
    /// The block at `height`, or the latest.
    async fn block(&self, height: Option<u64>) -> Result<Option<Arc<SignedBlock>>, RpcError>;
    async fn epoch(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, RpcError>;
    /// The state after the latest block.
    async fn query(&self, query: Query) -> Result<LedgerState, RpcError>;
    async fn request(&self, request: Request) -> Result<Outcome, RpcError>;
    /// About `max_bytes` of the settled log, starting with the fragment that holds entry `index`.
    async fn page(&self, index: u64, max_bytes: usize) -> Result<Option<Page>, RpcError>;
    async fn promise(&self, index: u64) -> Result<Option<Promise>, RpcError>;
    /// The messages that `block` has added to the queue `before` it.
    async fn messages(&self, before: Option<Queue>, block: &Block) -> Result<Vec<QueuedMessage>, RpcError>;
    /// About `max_bytes` of the settled log, starting with the first fragment at or after `from`.
    async fn stretch(&self, from: Position, max_bytes: usize) -> Result<Option<Stretch>, RpcError>;

    /// Whether a read from `cursor` has to fetch a piece.
    fn must_fetch(&self, cursor: Cursor) -> bool;

    /// The first settled fragment at or after `position`, with its evidence.
    async fn settled_from(&self, position: Position) -> Result<Option<(Arc<Fragment>, Backing)>, RpcError> {
        Ok(self.stretch(position, 0).await?.map(|first| (first.fragments[0].clone(), first.backing)))
    }
}

pub(crate) fn rejected(rejection: Rejection) -> RpcError {
    let mut error = RpcError::new(Cause::LedgerRejected, &rejection);
    let too_early = matches!(rejection, Rejection::NotSettled | Rejection::NobodySlashed);
    error.data.retry_after_ms = too_early.then_some(2_000);
    error
}

fn failed(error: Error) -> RpcError {
    match error {
        Error::Rejected(rejection) => rejected(rejection),
        Error::Unavailable(_) => RpcError::new(Cause::LedgerUnavailable, error),
    }
}

#[async_trait]
impl Ledger for PageCache {
    async fn block(&self, height: Option<u64>) -> Result<Option<Arc<SignedBlock>>, RpcError> {
        match height {
            Some(height) => self.client().block(height).await.map_err(failed),
            None => Ok(self.client().latest().await.map_err(failed)?.map(|head| head.block)),
        }
    }

    async fn epoch(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, RpcError> {
        self.client().epoch_at(slot).await.map_err(failed)
    }

    async fn query(&self, query: Query) -> Result<LedgerState, RpcError> {
        let state =
            self.client().answer(query).await.map_err(failed)?.map(|(block, answer)| LedgerState { block, answer });
        state.ok_or_else(|| RpcError::new(Cause::NoBlockYet, "the ledger has not made its first block yet"))
    }

    async fn request(&self, request: Request) -> Result<Outcome, RpcError> {
        self.client().submit(&request).await.map_err(failed)
    }

    async fn page(&self, index: u64, max_bytes: usize) -> Result<Option<Page>, RpcError> {
        let Some(stored) = self.read_on(Cursor::Index(index)).await.map_err(failed)? else { return Ok(None) };
        let fragments = cut(stored.segment.fragments.iter(), max_bytes);
        Ok(fragments.map(|fragments| Page { backing: stored.backing(fragments.len() - 1), fragments }))
    }

    async fn promise(&self, index: u64) -> Result<Option<Promise>, RpcError> {
        Ok(self.read(Cursor::Index(index)).await.map_err(failed)?.and_then(|page| page.promise(index)))
    }

    async fn messages(&self, before: Option<Queue>, block: &Block) -> Result<Vec<QueuedMessage>, RpcError> {
        self.client().messages(before, block).await.map_err(failed)
    }

    async fn stretch(&self, from: Position, max_bytes: usize) -> Result<Option<Stretch>, RpcError> {
        let cursor = Cursor::At(from);
        let page = if max_bytes > 0 { self.read_on(cursor).await } else { self.read(cursor).await };
        let Some(page) = page.map_err(failed)? else { return Ok(None) };
        let fragments = Vec::from_iter(about(page.segment.fragments.iter(), max_bytes).cloned());
        Ok(Some(Stretch { backing: page.backing(fragments.len() - 1), fragments }))
    }

    fn must_fetch(&self, cursor: Cursor) -> bool {
        !self.has(cursor)
    }
}
