//! Holds each read to the very block that it names.
//!
//! Left alone, ethrex takes an undone block's hash for its number, gives zeros for a block that it lacks, and gives a later
//! block's state for one that is too old.

use ethrex_common::types::BlockHeader;
use ethrex_rpc::{
    RpcApiContext, RpcErr, map_http_requests, types::block_identifier::BlockIdentifierOrHash, utils::RpcRequest,
};
use ethrex_storage::Store;
use serde_json::{Value, json};

use crate::{correct, fees, trial::Trial};

/// Ethrex has the state of its head, and of so many blocks before it.
const STATE_BLOCKS: u64 = 128;

pub async fn read(mut call: RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
    let store = &context.storage;
    match call.method.as_str() {
        "eth_call" | "eth_createAccessList" | "eth_estimateGas" => of_state(call, 1, context).await,
        "eth_getAccount" | "eth_getBalance" | "eth_getCode" | "eth_getTransactionCount" => {
            of_state(call, 1, context).await
        }
        "eth_getProof" | "eth_getStorageAt" => of_state(call, 2, context).await,
        "eth_getBlockByHash"
        | "eth_getBlockByNumber"
        | "eth_getBlockReceipts"
        | "eth_getBlockTransactionCountByHash"
        | "eth_getBlockTransactionCountByNumber"
        | "eth_getTransactionByBlockHashAndIndex"
        | "eth_getTransactionByBlockNumberAndIndex" => of_block(call, context).await,
        "eth_getTransactionByHash" => correct::transactions(map_http_requests(&call, context.clone()).await?, store),
        "eth_getLogs" => {
            let filter = param(&mut call, 0)?;
            if filter.is_object() && filter.get("blockHash").is_none() {
                pin_range(filter, store).await?;
            } else {
                find(&json!({ "blockHash": filter["blockHash"] }), store).await?.ok_or_else(unknown_block)?;
            }
            map_http_requests(&call, context.clone()).await
        }
        "eth_maxPriorityFeePerGas" => Ok(quantity(fees::TIP)),
        "eth_gasPrice" => Ok(quantity(fees::gas_price(&pin(&mut Value::Null, store).await?))),
        "eth_feeHistory" => {
            pin(param(&mut call, 1)?, store).await?;
            correct::fee_history(call, context).await
        }
        _ => map_http_requests(&call, context.clone()).await,
    }
}

/// The block is the parameter at `place`.
async fn of_state(mut call: RpcRequest, place: usize, context: &RpcApiContext) -> Result<Value, RpcErr> {
    let store = &context.storage;
    if let Some(params) = call.params.as_mut().filter(|params| params.len() == place) {
        params.push(Value::Null);
    }
    let block = pin(param(&mut call, place)?, store).await?;
    let trial = |call: &RpcRequest| match call.params.as_deref() {
        Some([asked, _]) => Ok(Trial { call: serde_json::from_value(asked.clone())?, block: &block, context }),
        _ => Err(RpcErr::BadParams("expected a call and a block; overrides are not supported".into())),
    };
    let answer = match call.method.as_str() {
        "eth_getAccount" => account(param(&mut call, 0)?.take(), block.number, store).await,
        "eth_call" => trial(&call)?.output(),
        "eth_createAccessList" => trial(&call)?.access_list().await,
        "eth_estimateGas" => trial(&call)?.estimate().await,
        _ => map_http_requests(&call, context.clone()).await,
    };
    // The state can go during the read. The head moves before that, and the root is dropped after it.
    if block.number + STATE_BLOCKS < store.get_latest_block_number().await?
        || !store.has_state_root(block.state_root)?
    {
        return Err(RpcErr::BadParams(format!("the historical state of block {} is not available", block.number)));
    }
    answer
}

async fn of_block(mut call: RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
    let is_by_hash = call.method.contains("Hash");
    let name = param(&mut call, 0)?;
    let Some(block) = find(name, &context.storage).await? else { return Ok(Value::Null) };
    if !is_by_hash {
        *name = quantity(block.number);
    }
    correct::transactions(map_http_requests(&call, context.clone()).await?, &context.storage)
}

/// The nonce and the balance from one walk of the trie.
async fn account(address: Value, block: u64, store: &Store) -> Result<Value, RpcErr> {
    let state = store.get_account_state(block, serde_json::from_value(address)?).await?.unwrap_or_default();
    Ok(json!({
        "nonce": quantity(state.nonce),
        "balance": state.balance,
        "codeHash": state.code_hash,
        "storageRoot": state.storage_root,
    }))
}

/// `None` for a block that is unknown, or that a rewind has undone.
async fn find(name: &Value, store: &Store) -> Result<Option<BlockHeader>, RpcErr> {
    let name = BlockIdentifierOrHash::parse(name.clone(), 0)?;
    let found = name.resolve_block_header(store).await?;
    Ok(found.filter(|block| !matches!(name, BlockIdentifierOrHash::Hash(hash) if hash != block.hash())))
}

/// Replaces a block's name by its number. No name means `latest`.
async fn pin(name: &mut Value, store: &Store) -> Result<BlockHeader, RpcErr> {
    if name.is_null() {
        *name = json!("latest");
    }
    let block = find(name, store).await?.ok_or_else(unknown_block)?;
    *name = quantity(block.number);
    Ok(block)
}

async fn pin_range(filter: &mut Value, store: &Store) -> Result<(), RpcErr> {
    let is_one_block = filter["fromBlock"] == filter["toBlock"];
    pin(&mut filter["fromBlock"], store).await?;
    if is_one_block {
        filter["toBlock"] = filter["fromBlock"].clone();
    }
    pin(&mut filter["toBlock"], store).await.map(drop)
}

pub fn param(call: &mut RpcRequest, place: usize) -> Result<&mut Value, RpcErr> {
    let found = call.params.as_mut().and_then(|params| params.get_mut(place));
    found.ok_or_else(|| RpcErr::MissingParam(format!("argument {place}")))
}

pub fn quantity(number: u64) -> Value {
    json!(format!("{number:#x}"))
}

/// In geth's words, which libraries know.
fn unknown_block() -> RpcErr {
    RpcErr::BadParams("header not found".into())
}
