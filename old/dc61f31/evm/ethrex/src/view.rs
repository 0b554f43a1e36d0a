//! Gives each read one chain to look at.
//!
//! Ethrex changes its head in several steps, and its handlers look a block up by its number more than once.

use ethrex_common::types::BlockHeader;
use ethrex_rpc::{RpcErr, types::block_identifier::BlockIdentifier};
use ethrex_storage::Store;
use tokio::sync::RwLock;

/// Counts the rewinds. It is locked while the head changes.
#[derive(Default)]
pub struct View(RwLock<u64>);

impl View {
    pub async fn change<T>(&self, store: &Store, choose: impl Future<Output = Result<T, RpcErr>>) -> Result<T, RpcErr> {
        let mut rewinds = self.0.write().await;
        let (before, chosen) = (head(store).await?.hash(), choose.await);
        *rewinds += u64::from(!store.is_canonical_sync(before).unwrap_or(false));
        chosen
    }

    /// Reads again if a rewind came in between, so that a slow read need not hold up a block.
    pub async fn read<F: Future>(&self, read: impl Fn() -> F) -> F::Output {
        loop {
            let rewinds = *self.0.read().await;
            let answer = read().await;
            if rewinds == *self.0.read().await {
                return answer;
            }
        }
    }
}

async fn head(store: &Store) -> Result<BlockHeader, RpcErr> {
    BlockIdentifier::default().resolve_block_header(store).await?.ok_or_else(lost_block)
}

pub fn lost_block() -> RpcErr {
    RpcErr::Internal("the engine's store lacks a block".into())
}
