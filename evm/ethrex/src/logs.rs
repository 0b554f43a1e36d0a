//! `eth_getLogs`, in bounded memory and time. Ethrex's own gathers any number of logs from any number of blocks.

use std::ops::RangeInclusive;

use ethrex_common::types::Log;
use ethrex_rpc::{RpcApiContext, RpcErr, RpcErrorMetadata, map_http_requests, utils::RpcRequest};
use ethrex_storage::Store;
use serde_json::{Map, Value, json};
use tidewater_evm::criteria::Criteria;

use crate::{
    block_logs::{Budget, Closed, Found, of_open},
    pending,
    reads::{find, pin, quantity, unknown_block},
    shown::Shown,
    view::lost_block,
};

/// For an answer that has the logs of several blocks.
const SEVERAL_BLOCKS: Budget = Budget { logs: 10_000, bytes: 10_000_000 };
const MAX_BLOCKS: u64 = 100_000;
const LIMIT_EXCEEDED: i32 = -32005;
/// The least that a log costs. A block with less gas than an answer's count of these cannot exceed its bytes either.
const LOG_GAS: u64 = 375;

/// A query's addresses and topics, as they were given.
pub type Fields = Map<String, Value>;

pub fn parse(fields: &Fields) -> Result<Criteria, RpcErr> {
    Ok(serde_json::from_value(json!(fields))?)
}

/// Ethrex says more exactly what is wrong with them. The genesis block has no logs.
pub async fn check(fields: &Fields, context: &RpcApiContext) -> Result<(), RpcErr> {
    let mut query = json!({ "fromBlock": "0x0", "toBlock": "0x0" });
    fields.iter().for_each(|(field, value)| query[field] = value.clone());
    map_http_requests(&RpcRequest::new("eth_getLogs", Some(vec![query])), context.clone()).await.map(drop)
}

fn refusal(message: String) -> RpcErrorMetadata {
    RpcErrorMetadata { code: LIMIT_EXCEEDED, data: None, message }
}

fn too_many_in(block: u64) -> RpcErrorMetadata {
    let Budget { logs, bytes } = Budget::ANSWER;
    refusal(format!(
        "block {block:#x} alone has more than {logs} such logs, or {bytes} bytes of data; \
         ask by address or topic, or use a filter, which gives them in parts"
    ))
}

fn check_size<'a>(block: u64, logs: impl IntoIterator<Item = &'a Log>) -> Result<(), RpcErrorMetadata> {
    { Budget::ANSWER }.take_all(logs).then_some(()).ok_or_else(|| too_many_in(block))
}

/// All of one block's logs that match, or a refusal.
fn whole<'a, I>(block: u64, matching: impl Fn() -> I) -> Result<Vec<Value>, RpcErrorMetadata>
where
    I: Iterator<Item = Found<'a>>,
{
    check_size(block, matching().map(|found| found.log))?;
    Ok(matching().map(|found| found.to_json(false)).collect())
}

/// Refuses `eth_getBlockReceipts` for a block with too many logs.
pub async fn check_receipts(name: &Value, shown: Option<&Shown>, store: &Store) -> Result<(), RpcErrorMetadata> {
    if let Some(shown) = shown.filter(|_| name == "pending") {
        return check_size(shown.header.number, of_open(shown).map(|found| found.log));
    }
    let may_have = Budget::ANSWER.logs as u64 * LOG_GAS;
    let Some(block) = find(name, store).await?.filter(|block| block.gas_used > may_have) else { return Ok(()) };
    let receipts = store.get_receipts_for_block(&block.hash()).await.map_err(RpcErr::from)?;
    check_size(block.number, receipts.iter().flat_map(|receipt| &receipt.logs))
}

pub async fn get(call: &RpcRequest, shown: Option<&Shown>, context: &RpcApiContext) -> Result<Value, RpcErrorMetadata> {
    let [mut fields]: [Fields; 1] = serde_json::from_value(json!(call.params)).map_err(RpcErr::from)?;
    let [mut from, mut to, hash] =
        ["fromBlock", "toBlock", "blockHash"].map(|field| fields.remove(field).unwrap_or_default());
    check(&fields, context).await?;
    let (criteria, store) = (parse(&fields)?, &context.storage);
    if !hash.is_null() {
        if !(from.is_null() && to.is_null()) {
            return Err(RpcErr::BadParams("cannot specify both blockHash and fromBlock or toBlock".into()).into());
        }
        let block = find(&json!({ "blockHash": hash }), store).await?.ok_or_else(unknown_block)?;
        let closed = Closed::load_for(&criteria, &block, store).await?;
        return Ok(whole(block.number, || closed.matching(&criteria))?.into());
    }
    let mut unclosed = Vec::new();
    if let Some(shown) = shown.filter(|_| to == "pending") {
        unclosed = whole(shown.header.number, || of_open(shown).filter(|found| found.matches(&criteria)))?;
        if from == "pending" {
            return Ok(unclosed.into());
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
    if last.checked_sub(first).ok_or_else(|| RpcErr::BadParams("invalid block range".into()))? >= MAX_BLOCKS {
        return Err(refusal(format!("query exceeds max block range {MAX_BLOCKS}")));
    }
    let Budget { logs: most, bytes } = SEVERAL_BLOCKS;
    match page(&criteria, first..=last, 0, store).await? {
        Page { last: end, part: Some(_), .. } => Err(too_many_in(end)),
        Page { items, last: end, .. } if end == last => Ok(items.into_iter().chain(unclosed).collect()),
        Page { last: end, .. } => Err(refusal(format!(
            "query returned more than {most} results, or {bytes} bytes of data. \
             Try with this block range [{first:#x}, {end:#x}]."
        ))),
    }
}

pub struct Page {
    pub items: Vec<Value>,
    /// The last block that it covers.
    pub last: u64,
    /// If it ends within that block: how many of its logs that match have been given, up to there.
    pub part: Option<usize>,
}

/// The logs of as many of the first `blocks` as the limits allow. Those of the very first begin after the `given` ones.
pub async fn page(
    criteria: &Criteria,
    blocks: RangeInclusive<u64>,
    mut given: usize,
    store: &Store,
) -> Result<Page, RpcErr> {
    let (mut items, mut budget, mut is_full) = (Vec::new(), SEVERAL_BLOCKS, false);
    let last = (*blocks.end()).min(blocks.start() + MAX_BLOCKS - 1);
    for number in *blocks.start()..=last {
        let block = Closed::load_for(criteria, &store.get_block_header(number)?.ok_or_else(lost_block)?, store).await?;
        let given = std::mem::take(&mut given);
        let new = || block.matching(criteria).skip(given);
        is_full |= !budget.take_all(new().map(|found| found.log));
        if is_full && !items.is_empty() && new().next().is_some() {
            return Ok(Page { items, last: number - 1, part: None });
        }
        let (mut of_block, before) = (Budget::ANSWER, items.len());
        for found in new() {
            if !of_block.take(found.log) {
                return Ok(Page { part: Some(given + items.len() - before), items, last: number });
            }
            items.push(found.to_json(false));
        }
    }
    Ok(Page { items, last, part: None })
}
