//! What the API asks of the base ledger on a client's behalf.

use std::sync::Arc;

use async_trait::async_trait;
use tidewater_client::wire::{Cause, LedgerState, Page, RpcError};
use tidewater_inbox::{Outcome, Query, Rejection, Request};
use tidewater_ledger_client::{Client, Cursor, Error};
use tidewater_rules::{Promise, SignedBlock, SignedEpoch, Slot};

use crate::reads::cut;

/// Implemented by the ledger's [`Client`].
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
impl Ledger for Client {
    async fn block(&self, height: Option<u64>) -> Result<Option<Arc<SignedBlock>>, RpcError> {
        match height {
            Some(height) => Client::block(self, height).await.map_err(failed),
            None => Ok(self.latest().await.map_err(failed)?.map(|head| head.block)),
        }
    }

    async fn epoch(&self, slot: Slot) -> Result<Option<Arc<SignedEpoch>>, RpcError> {
        self.epoch_at(slot).await.map_err(failed)
    }

    async fn query(&self, query: Query) -> Result<LedgerState, RpcError> {
        let state = self.answer(query).await.map_err(failed)?.map(|(block, answer)| LedgerState { block, answer });
        state.ok_or_else(|| RpcError::new(Cause::NoBlockYet, "the ledger has not made its first block yet"))
    }

    async fn request(&self, request: Request) -> Result<Outcome, RpcError> {
        self.submit(&request).await.map_err(failed)
    }

    async fn page(&self, index: u64, max_bytes: usize) -> Result<Option<Page>, RpcError> {
        let Some(stored) = self.read(Cursor::Index(index)).await.map_err(failed)? else { return Ok(None) };
        let fragments = cut(stored.segment.fragments.iter(), max_bytes);
        Ok(fragments.map(|fragments| Page { backing: stored.backing(fragments.len() - 1), fragments }))
    }

    async fn promise(&self, index: u64) -> Result<Option<Promise>, RpcError> {
        Client::promise(self, index).await.map_err(failed)
    }
}
