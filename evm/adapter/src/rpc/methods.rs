//! The calls that the adapter answers, and those that it passes to the engine.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{Address, B256, Bytes, U64, U128, keccak256};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{json, value::to_raw_value};
use tokio::time::{Instant, timeout, timeout_at};

use super::{Preconfirmations, Raw};
use crate::{
    engine::NO_PARAMS,
    error::RpcError,
    pool::{Pool, Ticket},
    query::{Query, block_place, is_for_gas},
    reader::{PATIENCE, Reader},
};

/// The engine takes any call from the adapter, so nothing is passed on that is not listed here.
const OF_NO_BLOCK: [&str; 5] =
    ["eth_chainId", "eth_uninstallFilter", "net_peerCount", "net_version", "web3_clientVersion"];
const OF_THE_CHAIN: [&str; 26] = [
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
    "eth_newBlockFilter",
    "eth_newFilter",
];
const RECEIPT_WAIT_MS: u64 = 30_000;
/// How long a read waits for the engine before it says that it has found nothing. Libraries then ask again only after 4 s.
const DRAIN_TIME: Duration = Duration::from_secs(2);
/// How long it waits for what another adapter may have saved.
const CATCH_UP_TIME: Duration = Duration::from_millis(250);

pub struct Methods {
    pub reader: Arc<Reader>,
    pub pool: Arc<Pool>,
    pub preconfirmations: Preconfirmations,
    /// The highest number that has been given as that of the block `pending`.
    pub last_pending: AtomicU64,
}

#[derive(Deserialize)]
struct Numbered {
    number: U64,
}

impl Methods {
    pub(super) async fn call(&self, method: &str, params: &[Raw], holds_up_reads: bool) -> Result<Raw, RpcError> {
        match method {
            "eth_sendRawTransaction" => reply(self.send(&param(params, 0)?, holds_up_reads).await?),
            "eth_sendRawTransactionSync" => {
                self.send_for_receipt(param(params, 0)?, param(params, 1)?, holds_up_reads).await
            }
            "eth_getTransactionByHash" => self.transaction(param(params, 0)?).await,
            "eth_getTransactionReceipt" => self.poll_receipt(param(params, 0)?).await,
            "eth_getFilterChanges" => reply(self.reader.poll(param(params, 0)?).await?),
            "eth_accounts" => reply(NO_PARAMS),
            "eth_syncing" => self.syncing().await,
            "tw_getPreconfirmation" => {
                let found = self.preconfirmations.find(param(params, 0)?, &self.pool).await;
                reply(found.map_err(RpcError::unavailable)?)
            }
            _ => self.query(method, params).await,
        }
    }

    async fn query(&self, method: &str, given: &[Raw]) -> Result<Raw, RpcError> {
        let params = (0..given.len()).map(|place| param(given, place)).collect::<Result<_, _>>()?;
        let Query { params, blocks } = Query::parse(method, params)?;
        let is_pending = blocks.contains(&BlockNumberOrTag::Pending);
        if method == "eth_getTransactionCount" && is_pending {
            return reply(U64::from(self.pool.next_nonce(param(given, 0)?).await?));
        }
        // A filter's blocks may lie ahead.
        if method != "eth_newFilter" {
            for block in &blocks {
                self.await_block(method, *block).await?;
            }
        }
        let answer = match method {
            "eth_call" | "eth_getBalance" | "eth_getCode" | "eth_getStorageAt" | "eth_getTransactionCount"
                if blocks == [BlockNumberOrTag::Latest] =>
            {
                self.reader.read_latest_state(method, params).await
            }
            "eth_newBlockFilter" | "eth_newFilter" => self.reader.install(method, params).await,
            _ => match self.pass(method, &params).await {
                // The call may need one that another adapter has only just given a hash, as a swap needs its approval.
                Err(error) if is_for_gas(method) && is_pending && !error.is_passing() => {
                    self.drain_all().await;
                    self.pass(method, &params).await
                }
                answer => answer,
            },
        };
        let answer = answer?;
        if let Some(block) = answer.as_ref().filter(|_| is_pending && method == "eth_getBlockByNumber") {
            let Numbered { number } = serde_json::from_str(block.get()).map_err(RpcError::unavailable)?;
            self.last_pending.fetch_max(number.to(), Relaxed);
        }
        reply(answer)
    }

    /// Waits until the engine has what a block's name promises.
    async fn await_block(&self, method: &str, block: BlockNumberOrTag) -> Result<(), RpcError> {
        match block {
            BlockNumberOrTag::Pending => {
                timeout(PATIENCE, self.reader.heads.drained()).await.map_err(|_| RpcError::behind())
            }
            BlockNumberOrTag::Number(number) => {
                let open = async || self.reader.head().await.map(|head| head.number + 1);
                // Indexers ask for block after block until they get `null`, so a block that nobody can know of must give that.
                // The engine itself holds back one that has transactions.
                let must_wait = block_place(method) != Some(0) || number <= self.last_pending.load(Relaxed);
                if number >= open().await? + u64::from(must_wait) {
                    // It may be from a receipt or a head that another adapter has given.
                    self.drain_all().await;
                }
                if must_wait && number == open().await? { self.reader.await_close(number).await } else { Ok(()) }
            }
            _ => Ok(()),
        }
    }

    /// After this, the engine has normally run all that this adapter has given a hash.
    async fn drain(&self) {
        _ = timeout(DRAIN_TIME, self.reader.heads.drained()).await;
    }

    /// The same for all adapters. It takes longer, so it is only for answers that would stall a wallet.
    async fn drain_all(&self) {
        _ = self.pool.catch_up(Instant::now() + CATCH_UP_TIME).await;
        self.drain().await;
    }

    async fn poll_receipt(&self, hash: B256) -> Result<Raw, RpcError> {
        let is_held = self.pool.has(&hash);
        let mut found = self.pass("eth_getTransactionReceipt", [hash]).await?;
        if found.is_none() {
            if is_held {
                self.drain().await
            } else {
                self.drain_all().await
            }
            found = self.pass("eth_getTransactionReceipt", [hash]).await?;
        }
        reply(found)
    }

    async fn pass(&self, method: &str, params: impl Serialize) -> Result<Option<Raw>, RpcError> {
        match method {
            _ if OF_NO_BLOCK.contains(&method) => self.reader.at_any_head(method, params).await,
            _ if OF_THE_CHAIN.contains(&method) => self.reader.read(method, params).await,
            _ => Err(RpcError::no_such_method(method)),
        }
    }

    /// `None` if it has run already, so a wallet that repeats a call gets the same answer.
    async fn submit(&self, raw: &Bytes, holds_up_reads: bool) -> Result<Option<Ticket>, RpcError> {
        let (mut heads, hash) = (self.reader.heads.clone(), keccak256(raw));
        loop {
            heads.current();
            let refusal = match self.pool.submit(raw, holds_up_reads).await {
                Err(refusal) if refusal.code == RpcError::REFUSED => refusal,
                submitted => return submitted.map(Some).map_err(|error| self.unless_pending(hash, error)),
            };
            match self.reader.block_of(hash).await? {
                Some(_) => return Ok(None),
                None if !heads.has_changed() => return Err(self.unless_pending(hash, refusal)),
                // A rewind may have freed its nonce.
                None => {}
            }
        }
    }

    /// A wallet takes a refusal to mean that the transaction will not run.
    fn unless_pending(&self, hash: B256, refusal: RpcError) -> RpcError {
        match self.pool.has(&hash) {
            true => RpcError::unavailable(format_args!("not saved again, but it may run: {refusal}")),
            false => refusal,
        }
    }

    /// Waits until the log shows the entry, since only there can one see that no other adapter's has taken its nonce.
    async fn saved(&self, raw: &Bytes, hash: B256, ticket: Option<Ticket>) -> Result<(), RpcError> {
        let Some(ticket) = ticket else { return Ok(()) };
        let waiting = self.reader.unless_hung(Instant::now() + PATIENCE, async { Ok(self.outcome(raw, ticket).await) });
        let unknown =
            |why| RpcError::unavailable(format_args!("not known as saved, but it may run; send it again: {why}"));
        match waiting.await.map_err(unknown)? {
            Err(taken) if taken.code == RpcError::REFUSED && self.reader.block_of(hash).await?.is_some() => Ok(()),
            outcome => outcome,
        }
    }

    /// Follows a transaction through new entries, as long as only their predecessors fail.
    async fn outcome(&self, raw: &Bytes, mut ticket: Ticket) -> Result<(), RpcError> {
        let mut deadline = None;
        loop {
            let outcome = ticket.wait().await.clone();
            let deadline = *deadline.get_or_insert(Instant::now() + PATIENCE);
            if outcome.as_ref().err().is_none_or(|why| *why != RpcError::predecessor_failed())
                || Instant::now() > deadline
            {
                return outcome;
            }
            ticket = match self.pool.submit_again(raw, deadline).await {
                Ok(ticket) => ticket,
                // The first entry may yet be ordered, so this is no refusal.
                Err(why) => {
                    return self.reader.block_of(keccak256(raw)).await?.map(drop).ok_or(RpcError::not_saved(why));
                }
            };
        }
    }

    async fn send(&self, raw: &Bytes, holds_up_reads: bool) -> Result<B256, RpcError> {
        let hash = keccak256(raw);
        self.saved(raw, hash, self.submit(raw, holds_up_reads).await?).await.map(|()| hash)
    }

    async fn send_for_receipt(&self, raw: Bytes, wait_ms: Option<U64>, holds_up_reads: bool) -> Result<Raw, RpcError> {
        let wait_ms = wait_ms.map(|ms| ms.to()).filter(|ms| (1..RECEIPT_WAIT_MS).contains(ms));
        let deadline = Instant::now() + Duration::from_millis(wait_ms.unwrap_or(RECEIPT_WAIT_MS));
        let (hash, ticket) = (keccak256(&raw), self.submit(&raw, holds_up_reads).await?);
        timeout_at(deadline, self.receipt(&raw, hash, ticket)).await.map_err(|_| RpcError::no_receipt_yet(hash))?
    }

    async fn receipt(&self, raw: &Bytes, hash: B256, ticket: Option<Ticket>) -> Result<Raw, RpcError> {
        self.saved(raw, hash, ticket).await?;
        let mut heads = self.reader.heads.clone();
        heads.drained().await;
        loop {
            heads.current();
            let has_left = !self.pool.has(&hash);
            let found = match has_left {
                true => self.pass("eth_getTransactionReceipt", [hash]).await,
                false => self.reader.new_receipt(hash).await,
            };
            match found {
                Ok(Some(receipt)) => return Ok(receipt),
                Ok(None) if has_left => return Err(RpcError::refused("the transaction was saved, but has not run")),
                _ if has_left => return Err(RpcError::no_receipt_yet(hash)),
                _ => {}
            }
            heads.changed().await;
        }
    }

    /// A wallet takes `null` to mean that the transaction will not run.
    async fn transaction(&self, hash: B256) -> Result<Raw, RpcError> {
        // While the engine is behind, so is the pool.
        self.reader.head().await?;
        // The pool comes first, since a transaction leaves it only when the engine has it.
        let ran = async || self.pass("eth_getTransactionByHash", [hash]).await;
        let mut found = (self.pool.get(&hash), ran().await?);
        if matches!(found, (None, None)) {
            self.pool.catch_up(Instant::now() + PATIENCE).await?;
            let pending = match self.pool.get(&hash) {
                None => self.deferred(hash).await?,
                held => held,
            };
            found = (pending, ran().await?);
        }
        let (Some((transaction, from)), None) = found else { return reply(found.1) };
        let mut fields = json!(transaction);
        fields["from"] = json!(from);
        fields["gasPrice"] = json!(U128::from(transaction.max_fee_per_gas()));
        for place in ["blockHash", "blockNumber", "transactionIndex"] {
            fields[place] = json!(null);
        }
        reply(fields)
    }

    /// A forced transaction that awaits a block with room, and its sender. The pool does not keep it, since it holds no nonce.
    async fn deferred(&self, hash: B256) -> Result<Option<(TxEnvelope, Address)>, RpcError> {
        let raw: Option<Bytes> = self.reader.read("tw_deferredTransaction", [hash]).await?;
        Ok(raw.and_then(|raw| self.pool.recover(&raw).ok()).map(|(transaction, signed)| (transaction, signed.from)))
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

/// A method's name in the metrics.
pub(super) fn label(method: &str) -> &'static str {
    let mut known = ["eth_sendRawTransaction", "eth_sendRawTransactionSync"].into_iter().chain(OF_THE_CHAIN);
    known.find(|known| *known == method).unwrap_or("other")
}

pub(super) fn param<T: DeserializeOwned>(params: &[Raw], place: usize) -> Result<T, RpcError> {
    let parsed = serde_json::from_str(params.get(place).map_or("null", |raw| raw.get()));
    parsed.map_err(|why| RpcError::invalid_params(format_args!("argument {place}: {why}")))
}

pub(super) fn reply(result: impl Serialize) -> Result<Raw, RpcError> {
    to_raw_value(&result).map_err(RpcError::unavailable)
}
