//! `tw_nextStep`: how the chain goes on from what the adapter has told its subscribers.

use std::collections::{BTreeSet, HashMap};

use ethrex_common::{Address, H256};
use ethrex_rpc::{RpcApiContext, RpcErr, utils::RpcRequest};
use serde_json::{Value, json};
use tidewater_evm::criteria::Criteria;

use crate::{
    block_logs::{Budget, Closed, Found, of_open},
    shown::Shown,
    view::lost_block,
};

/// What each address may still log once a block has more than one answer holds. So one contract's flood hides no other's logs.
const ADDRESS_RESERVE: Budget = Budget { logs: 1_000, bytes: 256 << 10 };
/// With more addresses whose logs are left out, all subscriptions to logs end.
const MAX_OMITTED: usize = 10_000;

/// Takes the hash of a closed block, and the id of the open one with the count of its logs that are known. Gives a
/// `Step` of the adapter, and the addresses of the block's logs that are left out. With no hash, the step is an `added` for the
/// head. With no count, it has no logs.
pub async fn next(
    call: &RpcRequest,
    head: H256,
    shown: Option<&Shown>,
    context: &RpcApiContext,
) -> Result<Value, RpcErr> {
    let (seen, id, known): (Option<H256>, Option<u64>, Option<usize>) = serde_json::from_value(json!(call.params))?;
    if seen == Some(head) {
        let new = |(shown, known): (&Shown, _)| choose(of_open(shown), if Some(shown.id) == id { known } else { 0 });
        let (logs, omitted) = shown.zip(known).map(new).transpose()?.unwrap_or_default();
        return Ok(json!([{ "open": { "id": shown.map(|shown| shown.id), "logs": logs } }, omitted]));
    }
    let store = &context.storage;
    let mut block = store.get_block_header_by_hash(seen.unwrap_or(head))?.ok_or_else(lost_block)?;
    let is_undone = !store.is_canonical_sync(block.hash())?;
    if seen.is_some() && !is_undone {
        block = store.get_block_header(block.number + 1)?.ok_or_else(lost_block)?;
    }
    let (logs, omitted) = match known {
        Some(_) => choose(Closed::load_for(&Criteria::default(), &block, store).await?.logs(), 0)?,
        None => Default::default(),
    };
    let mut header = json!(block);
    header["hash"] = json!(block.hash());
    Ok(json!([{ if is_undone { "undone" } else { "added" }: { "header": header, "logs": logs } }, omitted]))
}

/// The logs that subscribers get, but for the first `known`, and the addresses of the rest. Each log's fate follows from those
/// before it, so it is the same while the block is open and once it has closed.
fn choose<'a>(all: impl Iterator<Item = Found<'a>>, known: usize) -> Result<(Vec<Value>, BTreeSet<Address>), RpcErr> {
    let (mut common, mut reserve, mut reserves, mut omitted) =
        (Budget::ANSWER, Budget::ANSWER, HashMap::new(), BTreeSet::new());
    let is_told = |Found { log, .. }: &Found| {
        let is_told = common.take(log)
            || (reserve.logs > 0
                && reserves.entry(log.address).or_insert(ADDRESS_RESERVE).take(log)
                && reserve.take(log));
        omitted.extend((!is_told).then_some(log.address));
        is_told
    };
    let logs = all.filter(is_told).skip(known).map(|found| found.to_json(false)).collect();
    match omitted.len() <= MAX_OMITTED {
        true => Ok((logs, omitted)),
        false => Err(RpcErr::Internal("a block has too many logs for subscribers".into())),
    }
}
