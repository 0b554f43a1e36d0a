//! Reads of the open block's transactions and logs. As on chains with Flashblocks, its hash is given as zero.
//!
//! Whoever has got a receipt must find its effects in every later read. And `latest` must be a closed block, with its true
//! hash. So a read at `latest` whose answer the open block changes waits for the close, as does one that names its number.

use ethrex_common::{Address, H256, types::BlockBody};
use ethrex_rpc::{
    RpcErr, RpcErrorMetadata,
    types::{
        block::RpcBlock,
        block_identifier::{BlockIdentifier, BlockIdentifierOrHash},
        transaction::RpcTransaction,
    },
    utils::RpcRequest,
};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_evm::{criteria::Criteria, engine::STILL_OPEN, query::block_place};

use crate::{block_logs::of_open, correct, reads::quantity, receipts::Ran, shown::Shown};

const NO_HASH: H256 = H256::zero();

pub fn is_latest(name: &Value) -> bool {
    name.is_null() || name == "latest"
}

/// Fails with [`STILL_OPEN`] if the read must wait.
pub fn check_closed(call: &RpcRequest, shown: &Shown) -> Result<(), RpcErrorMetadata> {
    let (method, params, number) =
        (call.method.as_str(), call.params.as_deref().unwrap_or_default(), shown.header.number);
    let is_by_number = |name: &Value| {
        let name = BlockIdentifierOrHash::parse(name.clone(), 0);
        matches!(name, Ok(BlockIdentifierOrHash::Identifier(BlockIdentifier::Number(named))) if named == number)
    };
    let is_by_tag = |name: &Value| is_latest(name) || name == "pending";
    let again = match (method, params) {
        _ if shown.ran.is_empty() => None,
        ("eth_getLogs", [query @ Value::Object(fields)]) if !fields.contains_key("blockHash") => {
            let has_logs = || {
                Criteria::deserialize(query).is_ok_and(|criteria| of_open(shown).any(|found| found.matches(&criteria)))
            };
            let names_it = is_by_number(&query["fromBlock"]) || is_by_number(&query["toBlock"]);
            (names_it || (is_latest(&query["toBlock"]) && has_logs())).then(|| {
                let mut pinned = query.clone();
                for field in ["fromBlock", "toBlock"].into_iter().filter(|field| is_by_tag(&query[field])) {
                    pinned[field] = quantity(number);
                }
                json!([pinned])
            })
        }
        ("eth_getProof", [address, keys, name @ ..]) if name.iter().all(is_by_tag) => {
            let has_changed = Address::deserialize(address).is_ok_and(|address| shown.accounts.contains_key(&address));
            has_changed.then(|| json!([address, keys, quantity(number)]))
        }
        _ => block_place(method).and_then(|place| params.get(place)).is_some_and(is_by_number).then(|| json!(params)),
    };
    again.map_or(Ok(()), |again| Err(still_open(number, &again)))
}

/// `again` are the parameters to ask with after the close.
pub fn still_open(number: u64, again: &Value) -> RpcErrorMetadata {
    let (data, message) = (Some(json!((number, again)).to_string()), format!("block {number} is still open"));
    RpcErrorMetadata { code: STILL_OPEN, data, message }
}

/// `None` for a call that is not about the open block.
pub fn read(call: &RpcRequest, shown: &Shown) -> Result<Option<Value>, RpcErr> {
    let find = |hash| H256::deserialize(hash).map(|hash| shown.find(&hash));
    let receipt = |ran: &Ran| Ok(json!(ran.in_block(NO_HASH)?));
    match (call.method.as_str(), call.params.as_deref().unwrap_or_default()) {
        ("eth_getTransactionReceipt", [hash]) => find(hash)?.map(receipt).transpose(),
        ("eth_getTransactionByHash", [hash]) => find(hash)?.map(|ran| transaction(ran, shown)).transpose(),
        (_, [name, ..]) if name != "pending" => Ok(None),
        ("eth_getBlockByNumber", [_, Value::Bool(is_full)]) => block(shown, *is_full).map(Some),
        ("eth_getBlockReceipts", [_]) => shown.ran.iter().map(|ran| receipt(ran)).collect::<Result<_, _>>().map(Some),
        ("eth_getBlockTransactionCountByNumber", [_]) => Ok(Some(quantity(shown.ran.len() as u64))),
        ("eth_getTransactionByBlockNumberAndIndex", [_, place]) => {
            let found = shown.ran.get(correct::number(place)? as usize);
            found.map_or(Ok(Value::Null), |ran| transaction(ran, shown)).map(Some)
        }
        _ => Ok(None),
    }
}

fn transaction(ran: &Ran, shown: &Shown) -> Result<Value, RpcErr> {
    let (number, place) = (Some(shown.header.number), Some(ran.place as usize));
    correct::in_block(
        json!(RpcTransaction::build(ran.transaction.clone(), number, Some(NO_HASH), place)?),
        &shown.header,
    )
}

/// What is not known yet is `null` where Ethereum's pending block has that, and else zero.
fn block(shown: &Shown, is_full: bool) -> Result<Value, RpcErr> {
    let transactions = shown.ran.iter().map(|ran| ran.transaction.clone()).collect();
    let body = BlockBody { transactions, ommers: Vec::new(), withdrawals: Some(shown.withdrawals.clone()) };
    let mut block = json!(RpcBlock::build(shown.header.clone(), body, NO_HASH, is_full)?);
    for root in ["parentBeaconBlockRoot", "receiptsRoot", "requestsHash", "stateRoot", "transactionsRoot"] {
        block[root] = json!(NO_HASH);
    }
    (block["hash"], block["logsBloom"], block["extraData"]) = (Value::Null, Value::Null, json!("0x"));
    block["gasUsed"] = quantity(shown.ran.last().map_or(0, |ran| ran.receipt.cumulative_gas_used));
    correct::in_block(block, &shown.header)
}
