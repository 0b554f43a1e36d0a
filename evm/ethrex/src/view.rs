//! Gives each read one chain to look at.
//!
//! Ethrex changes its head in several steps, and its handlers look a block up by its number more than once.

use alloy_rpc_types_engine::ForkchoiceState;
use ethrex_blockchain::{error::InvalidForkChoice, fork_choice::apply_fork_choice_with_deep_reorg};
use ethrex_common::{H256, types::BlockHeader};
use ethrex_rpc::{RpcApiContext, RpcErr, types::block_identifier::BlockIdentifier, utils::RpcRequest};
use ethrex_storage::Store;
use serde_json::{Value, json};
use tokio::sync::{RwLock, RwLockReadGuard};

/// Counts the rewinds. It is locked while the head changes.
#[derive(Default)]
pub struct View(RwLock<u64>);

impl View {
    /// `tw_chooseHead`. Ethrex's own fork choice reads the whole block back for its mempool, which is empty here.
    pub async fn choose(&self, call: &RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let [fork]: [ForkchoiceState; 1] = serde_json::from_value(json!(call.params))?;
        let [new, safe, finalized] =
            [fork.head_block_hash, fork.safe_block_hash, fork.finalized_block_hash].map(|hash| H256(hash.0));
        let (store, mut rewinds) = (&context.storage, self.0.write().await);
        let before = head(store).await?.hash();
        let chosen = apply_fork_choice_with_deep_reorg(&context.blockchain, new, safe, finalized).await;
        *rewinds += u64::from(!store.is_canonical_sync(before).unwrap_or(false));
        match chosen {
            Ok(_) | Err(InvalidForkChoice::NewHeadAlreadyCanonical) => Ok(Value::Null),
            Err(error) => Err(RpcErr::Internal(format!("cannot make {new:#x} the head: {error}"))),
        }
    }

    /// The head does not change while this is held.
    pub async fn still(&self) -> RwLockReadGuard<'_, u64> {
        self.0.read().await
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

pub async fn head(store: &Store) -> Result<BlockHeader, RpcErr> {
    BlockIdentifier::default().resolve_block_header(store).await?.ok_or_else(lost_block)
}

pub fn lost_block() -> RpcErr {
    RpcErr::Internal("the engine's store lacks a block".into())
}
