//! The calls that the adapter answers, and those that it passes to the engine.

use std::{sync::Arc, time::Duration};

use alloy_consensus::Transaction;
use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{B256, Bytes, U64, U128, keccak256};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{json, value::to_raw_value};
use tokio::time::{Instant, timeout_at};

use super::{Preconfirmations, Raw};
use crate::{
    block::Block,
    engine::NO_PARAMS,
    error::RpcError,
    pool::{Pending, Pool},
    reader::Reader,
};

/// The engine takes any call from the adapter, so nothing is passed on that is not listed here.
const OF_NO_BLOCK: [&str; 5] =
    ["eth_chainId", "eth_uninstallFilter", "net_peerCount", "net_version", "web3_clientVersion"];
const OF_THE_CHAIN: [&str; 25] = [
    "eth_blobBaseFee",
    "eth_blockNumber",
    "eth_call",
    "eth_config",
    "eth_createAccessList",
    "eth_estimateGas",
    "eth_feeHistory",
    "eth_gasPrice",
    "eth_getBalance",
    "eth_getBlockByHash",
    "eth_getBlockByNumber",
    "eth_getBlockReceipts",
    "eth_getBlockTransactionCountByHash",
    "eth_getBlockTransactionCountByNumber",
    "eth_getCode",
    "eth_getLogs",
    "eth_getProof",
    "eth_getStorageAt",
    "eth_getTransactionByBlockHashAndIndex",
    "eth_getTransactionByBlockNumberAndIndex",
    "eth_getTransactionByHash",
    "eth_getTransactionCount",
    "eth_getTransactionReceipt",
    "eth_maxPriorityFeePerGas",
    "eth_newFilter",
];
const RECEIPT_WAIT_MS: u64 = 30_000;

pub struct Methods {
    pub reader: Arc<Reader>,
    pub pool: Arc<Pool>,
    pub preconfirmations: Preconfirmations,
}

impl Methods {
    pub(super) async fn call(&self, method: &str, params: &[Raw], holds_up_reads: bool) -> Result<Raw, RpcError> {
        match method {
            "eth_sendRawTransaction" => reply(self.send(&param(params, 0)?, holds_up_reads).await?),
            "eth_sendRawTransactionSync" => {
                self.send_for_receipt(param(params, 0)?, param(params, 1)?, holds_up_reads).await
            }
            "eth_getTransactionCount" if param(params, 1) == Ok(BlockId::pending()) => {
                reply(U64::from(self.pool.next_nonce(param(params, 0)?).await?))
            }
            "eth_getTransactionByHash" => self.transaction(param(params, 0)?).await,
            "eth_getFilterChanges" => reply(self.reader.poll(param(params, 0)?).await?),
            "eth_accounts" => reply(NO_PARAMS),
            "eth_syncing" => self.syncing().await,
            "tw_getPreconfirmation" => {
                let hash = param(params, 0)?;
                let found = self.preconfirmations.find(hash, self.pool.get(&hash)).await;
                reply(found.map_err(RpcError::unavailable)?)
            }
            _ => reply(self.pass(method, params).await?),
        }
    }

    async fn pass(&self, method: &str, params: impl Serialize) -> Result<Option<Raw>, RpcError> {
        match method {
            _ if OF_NO_BLOCK.contains(&method) => self.reader.at_any_head(method, params).await,
            _ if OF_THE_CHAIN.contains(&method) => self.reader.read(method, params).await,
            _ => Err(RpcError::no_such_method(method)),
        }
    }

    /// `None` if it has run already, so a wallet that repeats a call gets the same answer. The pool could not count such
    /// a transaction after a rewind, so this waits until its block is safe.
    async fn submit(&self, raw: &Bytes, holds_up_reads: bool) -> Result<Option<Arc<Pending>>, RpcError> {
        let (mut heads, deadline) =
            (self.reader.heads.clone(), Instant::now() + Duration::from_millis(RECEIPT_WAIT_MS));
        loop {
            heads.current();
            let refusal = match self.pool.submit(raw, holds_up_reads).await {
                Err(refusal) if refusal.code == RpcError::REFUSED => refusal,
                submitted => return submitted.map(Some).map_err(|error| self.unless_kept(raw, error)),
            };
            match self.reader.block_of(keccak256(raw)).await? {
                None if !heads.has_changed() => return Err(self.unless_kept(raw, refusal)),
                Some(number) if number <= self.safe_number().await? => return Ok(None),
                _ => {}
            }
            if timeout_at(deadline, heads.changed()).await.is_err() {
                return Err(RpcError::unavailable("the transaction has run, but its block is not yet safe"));
            }
        }
    }

    /// A wallet takes a refusal to mean that the transaction will not run.
    fn unless_kept(&self, raw: &Bytes, refusal: RpcError) -> RpcError {
        match self.pool.get(&keccak256(raw)) {
            Some(_) => RpcError::unavailable(format_args!("not saved again, but it may run: {refusal}")),
            None => refusal,
        }
    }

    async fn safe_number(&self) -> Result<u64, RpcError> {
        let safe: Block = self.reader.at_any_head("eth_getBlockByNumber", (BlockNumberOrTag::Safe, false)).await?;
        Ok(safe.number)
    }

    async fn send(&self, raw: &Bytes, holds_up_reads: bool) -> Result<B256, RpcError> {
        if let Some(pending) = self.submit(raw, holds_up_reads).await? {
            pending.saved().await?;
        }
        Ok(keccak256(raw))
    }

    async fn send_for_receipt(&self, raw: Bytes, wait_ms: Option<U64>, holds_up_reads: bool) -> Result<Raw, RpcError> {
        let wait_ms = wait_ms.map(|ms| ms.to()).filter(|ms| (1..RECEIPT_WAIT_MS).contains(ms));
        let deadline = Instant::now() + Duration::from_millis(wait_ms.unwrap_or(RECEIPT_WAIT_MS));
        let (hash, pending) = (keccak256(&raw), self.submit(&raw, holds_up_reads).await?);
        timeout_at(deadline, self.receipt(hash, pending)).await.map_err(|_| RpcError::no_receipt_yet(hash))?
    }

    async fn receipt(&self, hash: B256, pending: Option<Arc<Pending>>) -> Result<Raw, RpcError> {
        let look = || self.pass("eth_getTransactionReceipt", [hash]);
        let Some(pending) = pending else { return look().await?.ok_or_else(|| RpcError::no_receipt_yet(hash)) };
        pending.saved().await?;
        let mut heads = self.reader.heads.clone();
        loop {
            heads.current();
            let has_left = self.pool.get(&hash).is_none();
            match look().await {
                Ok(Some(receipt)) => return Ok(receipt),
                Ok(None) if has_left => return Err(RpcError::refused("the transaction was saved, but has not run")),
                _ if has_left => return Err(RpcError::no_receipt_yet(hash)),
                _ => {}
            }
            heads.changed().await;
        }
    }

    async fn transaction(&self, hash: B256) -> Result<Raw, RpcError> {
        let (pending, executed) = (self.pool.get(&hash), self.pass("eth_getTransactionByHash", [hash]).await?);
        let (Some(pending), None) = (pending, &executed) else { return reply(executed) };
        let mut fields = json!(pending.transaction);
        fields["from"] = json!(pending.from);
        fields["gasPrice"] = json!(U128::from(pending.transaction.max_fee_per_gas()));
        for place in ["blockHash", "blockNumber", "transactionIndex"] {
            fields[place] = json!(null);
        }
        reply(fields)
    }

    /// Nobody knows how many of the slots ahead are blocks, so the highest is only said to be beyond the current one.
    async fn syncing(&self) -> Result<Raw, RpcError> {
        if self.reader.heads.clone().current().is_some() {
            return reply(false);
        }
        let current: U64 = self.reader.at_any_head("eth_blockNumber", NO_PARAMS).await?;
        reply(json!({ "startingBlock": U64::ZERO, "currentBlock": current, "highestBlock": current + U64::ONE }))
    }
}

fn param<T: DeserializeOwned>(params: &[Raw], place: usize) -> Result<T, RpcError> {
    let parsed = serde_json::from_str(params.get(place).map_or("null", |raw| raw.get()));
    parsed.map_err(|why| RpcError::invalid_params(format_args!("argument {place}: {why}")))
}

fn reply(result: impl Serialize) -> Result<Raw, RpcError> {
    to_raw_value(&result).map_err(RpcError::unavailable)
}
