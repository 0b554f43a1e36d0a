//! `eth_getLogs`, in bounded memory and time. Ethrex's own gathers any number of logs from any number of blocks.

use std::ops::RangeInclusive;

use ethrex_rpc::{RpcApiContext, RpcErr, RpcErrorMetadata, map_http_requests, utils::RpcRequest};
use serde_json::{Map, Value, json};

use crate::{
    pending,
    reads::{find, pin, quantity, unknown_block},
    shown::Shown,
    view::lost_block,
};

/// These hold for an answer that has the logs of several blocks. One block cannot be split, and its gas bounds its logs.
const MAX_LOGS: usize = 10_000;
const MAX_DATA_BYTES: usize = 10_000_000;
const MAX_BLOCKS: u64 = 100_000;
const LIMIT_EXCEEDED: i32 = -32005;

/// The addresses and topics.
pub type Criteria = Map<String, Value>;

pub async fn get(call: &RpcRequest, shown: Option<&Shown>, context: &RpcApiContext) -> Result<Value, RpcErrorMetadata> {
    let [mut criteria]: [Criteria; 1] = serde_json::from_value(json!(call.params)).map_err(RpcErr::from)?;
    let store = &context.storage;
    if let Some(hash) = criteria.get("blockHash") {
        find(&json!({ "blockHash": hash }), store).await?.ok_or_else(unknown_block)?;
        return Ok(map_http_requests(call, context.clone()).await?);
    }
    let [mut from, mut to] = ["fromBlock", "toBlock"].map(|field| criteria.remove(field).unwrap_or_default());
    let mut of_open = Vec::new();
    if let Some(shown) = shown.filter(|_| to == "pending") {
        of_open = pending::logs(shown, &serde_json::from_value(json!(criteria)).map_err(RpcErr::from)?, 0)?;
        if from == "pending" {
            return Ok(of_open.into());
        }
        to = quantity(shown.header.number - 1);
        if pending::is_latest(&from) {
            from = to.clone();
        }
    }
    // The head can move between two looks.
    let is_one_block = from == to;
    let first = pin(&mut from, store).await?.number;
    let last = if is_one_block { first } else { pin(&mut to, store).await?.number };
    // In the words of Reth and of Infura, from which indexers read what to ask for.
    let refusal = |message| RpcErrorMetadata { code: LIMIT_EXCEEDED, data: None, message };
    if last.checked_sub(first).ok_or_else(|| RpcErr::BadParams("invalid block range".into()))? >= MAX_BLOCKS {
        return Err(refusal(format!("query exceeds max block range {MAX_BLOCKS}")));
    }
    match page(&criteria, first..=last, context).await? {
        (logs, end) if end == last => Ok(logs.into_iter().chain(of_open).collect()),
        (_, end) => Err(refusal(format!(
            "query returned more than {MAX_LOGS} results, or {MAX_DATA_BYTES} bytes of data. \
             Try with this block range [{first:#x}, {end:#x}]."
        ))),
    }
}

/// The logs of as many of the first `blocks` as the limits allow, and the number of the last of those.
pub async fn page(
    criteria: &Criteria,
    blocks: RangeInclusive<u64>,
    context: &RpcApiContext,
) -> Result<(Vec<Value>, u64), RpcErr> {
    let (first, mut logs, mut bytes) = (*blocks.start(), Vec::new(), 0);
    let last = (*blocks.end()).min(first + MAX_BLOCKS - 1);
    for number in first..=last {
        // The first is read in any case, which has ethrex check the criteria.
        if number > first && context.storage.get_block_header(number)?.ok_or_else(lost_block)?.logs_bloom.is_zero() {
            continue;
        }
        let found =
            of_block(criteria, json!({ "fromBlock": quantity(number), "toBlock": quantity(number) }), context).await?;
        bytes += found.iter().map(|log| log["data"].as_str().map_or(0, |hex| hex.len() / 2)).sum::<usize>();
        let is_too_much = logs.len() + found.len() > MAX_LOGS || bytes > MAX_DATA_BYTES;
        if is_too_much && !logs.is_empty() && !found.is_empty() {
            return Ok((logs, number - 1));
        }
        logs.extend(found);
    }
    Ok((logs, last))
}

/// `block` has the fields that name it.
pub async fn of_block(criteria: &Criteria, mut block: Value, context: &RpcApiContext) -> Result<Vec<Value>, RpcErr> {
    criteria.iter().for_each(|(field, value)| block[field] = value.clone());
    match map_http_requests(&RpcRequest::new("eth_getLogs", Some(vec![block])), context.clone()).await? {
        Value::Array(logs) => Ok(logs),
        _ => Err(RpcErr::Internal("ethrex gave no list of logs".into())),
    }
}
