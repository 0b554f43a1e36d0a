//! `eth_getTransactionReceipt` for the newest blocks, where every sender asks for one.
//!
//! For each receipt, ethrex makes all that come before it in its block. Here a block's are made once.

use std::collections::BTreeMap;

use ethrex_common::H256;
use ethrex_rpc::{RpcApiContext, RpcErr, map_http_requests, utils::RpcRequest};
use serde_json::{Value, json};
use tokio::sync::Mutex;

const KEPT_BLOCKS: u64 = 4;

/// By a block's number and hash. Text takes less memory than values.
#[derive(Default)]
pub struct Receipts(Mutex<BTreeMap<(u64, H256), Vec<String>>>);

impl Receipts {
    pub async fn get(&self, call: &RpcRequest, context: RpcApiContext) -> Result<Value, RpcErr> {
        let [hash]: [H256; 1] = serde_json::from_value(json!(call.params))?;
        let Some((number, block, place)) = context.storage.get_transaction_location(hash).await? else {
            return Ok(Value::Null);
        };
        if number + KEPT_BLOCKS <= context.storage.get_latest_block_number().await? {
            return map_http_requests(call, context).await;
        }
        let mut kept = self.0.lock().await;
        if !kept.contains_key(&(number, block)) {
            let all = RpcRequest::new("eth_getBlockReceipts", Some(vec![json!(block)]));
            let Value::Array(all) = map_http_requests(&all, context).await? else { return Ok(Value::Null) };
            // Ethrex goes by the block's number, which a rewind may just have given to another.
            if all.first().is_none_or(|first| first["blockHash"] != json!(block)) {
                return Ok(Value::Null);
            }
            kept.retain(|(other, _), _| *other != number && other.abs_diff(number) < KEPT_BLOCKS);
            kept.insert((number, block), all.iter().map(Value::to_string).collect());
        }
        Ok(serde_json::from_str(kept[&(number, block)].get(place as usize).map_or("null", String::as_str))?)
    }
}
