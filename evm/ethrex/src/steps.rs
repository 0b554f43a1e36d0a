//! `tw_nextStep`: how the chain goes on from what the adapter has told its subscribers.

use ethrex_common::H256;
use ethrex_rpc::{RpcApiContext, RpcErr, utils::RpcRequest};
use serde_json::{Value, json};

use crate::{logs, pending, shown::Shown, view::lost_block};

/// Takes the hash of a closed block, and the id of the open one with the count of its logs that are known. Gives a
/// `Step` of the adapter. With no hash, that is an `added` for the head.
pub async fn next(
    call: &RpcRequest,
    head: H256,
    shown: Option<&Shown>,
    context: &RpcApiContext,
) -> Result<Value, RpcErr> {
    let (seen, id, known): (Option<H256>, Option<u64>, u64) = serde_json::from_value(json!(call.params))?;
    if seen == Some(head) {
        let first = if shown.map(|shown| shown.id) == id { known } else { 0 };
        let logs = shown.map(|shown| pending::logs(shown, &Default::default(), first)).transpose()?;
        return Ok(json!({ "open": { "id": shown.map(|shown| shown.id), "logs": logs.unwrap_or_default() } }));
    }
    let store = &context.storage;
    let mut block = store.get_block_header_by_hash(seen.unwrap_or(head))?.ok_or_else(lost_block)?;
    let is_undone = !store.is_canonical_sync(block.hash())?;
    if seen.is_some() && !is_undone {
        block = store.get_block_header(block.number + 1)?.ok_or_else(lost_block)?;
    }
    let logs = logs::of_block(&Default::default(), json!({ "blockHash": block.hash() }), context).await?;
    let mut header = json!(block);
    header["hash"] = json!(block.hash());
    Ok(json!({ if is_undone { "undone" } else { "added" }: { "header": header, "logs": logs } }))
}
