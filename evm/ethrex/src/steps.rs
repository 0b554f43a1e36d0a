//! `tw_nextStep`: how the chain goes on from what the adapter has told its subscribers.

use ethrex_common::{H256, types::Receipt};
use ethrex_rpc::{RpcApiContext, RpcErr, utils::RpcRequest};
use serde_json::{Value, json};

use crate::{logs, pending, shown::Shown, view::lost_block};

/// A block that has more ends the subscriptions to logs. Each log takes some kilobytes on its way, and gas allows millions.
const MAX_LOGS: usize = 100_000;
const MAX_DATA_BYTES: usize = 32 << 20;

/// Takes the hash of a closed block, and the id of the open one with the count of its logs that are known. Gives a
/// `Step` of the adapter. With no hash, that is an `added` for the head. With no count, it has no logs.
pub async fn next(
    call: &RpcRequest,
    head: H256,
    shown: Option<&Shown>,
    context: &RpcApiContext,
) -> Result<Value, RpcErr> {
    let (seen, id, known): (Option<H256>, Option<u64>, Option<u64>) = serde_json::from_value(json!(call.params))?;
    if seen == Some(head) {
        let logs = shown.zip(known).map(|(shown, known)| {
            check_size(shown.ran.iter().map(|ran| &ran.receipt))?;
            pending::logs(shown, &Default::default(), if Some(shown.id) == id { known } else { 0 })
        });
        let logs = logs.transpose()?;
        return Ok(json!({ "open": { "id": shown.map(|shown| shown.id), "logs": logs.unwrap_or_default() } }));
    }
    let store = &context.storage;
    let mut block = store.get_block_header_by_hash(seen.unwrap_or(head))?.ok_or_else(lost_block)?;
    let is_undone = !store.is_canonical_sync(block.hash())?;
    if seen.is_some() && !is_undone {
        block = store.get_block_header(block.number + 1)?.ok_or_else(lost_block)?;
    }
    let mut logs = Vec::new();
    if known.is_some() && !block.logs_bloom.is_zero() {
        check_size(store.get_receipts_for_block(&block.hash()).await?.iter())?;
        logs = logs::of_block(&Default::default(), json!({ "blockHash": block.hash() }), context).await?;
    }
    let mut header = json!(block);
    header["hash"] = json!(block.hash());
    Ok(json!({ if is_undone { "undone" } else { "added" }: { "header": header, "logs": logs } }))
}

fn check_size<'a>(receipts: impl Iterator<Item = &'a Receipt>) -> Result<(), RpcErr> {
    let logs = receipts.flat_map(|receipt| &receipt.logs);
    let (count, bytes) = logs.fold((0, 0), |(count, bytes), log| (count + 1, bytes + log.data.len()));
    match count <= MAX_LOGS && bytes <= MAX_DATA_BYTES {
        true => Ok(()),
        false => {
            Err(RpcErr::Internal(format!("a block has {count} logs with {bytes} bytes, too much for subscribers")))
        }
    }
}
