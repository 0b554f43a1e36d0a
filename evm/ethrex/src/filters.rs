//! Log filters, which give each log once, and again as `removed` if a rewind undoes its block.
//!
//! Ethrex's own remember a number, read that block again at each poll, and see no rewind.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use ethrex_common::{H256, U256, types::BlockHeader};
use ethrex_rpc::{
    RpcApiContext, RpcErr, map_http_requests,
    types::block_identifier::{BlockIdentifier, BlockTag},
    utils::RpcRequest,
};
use ethrex_storage::Store;
use serde_json::{Map, Value, json};
use tokio::sync::Mutex;

use crate::{
    reads::quantity,
    view::{View, lost_block},
};

/// A filter that is not polled for so long is dropped, as by geth.
const IDLE_TIME: Duration = Duration::from_secs(300);
/// For all filters. Each counts as its text and [`FILTER_BYTES`].
const ROOM_BYTES: usize = 32 << 20;
const FILTER_BYTES: usize = 2 << 10;

#[derive(Default)]
pub struct Filters(Mutex<HashMap<U256, Installed>>);

struct Installed {
    filter: Arc<Mutex<Filter>>,
    bytes: usize,
    polled: Instant,
}

struct Filter {
    /// The addresses and topics.
    criteria: Map<String, Value>,
    first: u64,
    last: BlockIdentifier,
    /// The block up to which the logs have been given.
    seen: BlockHeader,
}

impl Filters {
    pub async fn install(&self, call: &RpcRequest, view: &View, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let [criteria]: [Map<String, Value>; 1] = serde_json::from_value(json!(call.params))?;
        let bytes = json!(criteria).to_string().len() + FILTER_BYTES;
        let filter = Arc::new(Mutex::new(view.read(|| Filter::new(criteria.clone(), context)).await?));
        let mut all = self.0.lock().await;
        all.retain(|_, each| each.polled.elapsed() < IDLE_TIME);
        if all.values().map(|each| each.bytes).sum::<usize>() + bytes > ROOM_BYTES {
            return Err(RpcErr::Internal("too many filters are installed".into()));
        }
        let id = U256::from_big_endian(&H256::random()[..16]);
        all.insert(id, Installed { filter, bytes, polled: Instant::now() });
        Ok(json!(id))
    }

    pub async fn uninstall(&self, call: &RpcRequest) -> Result<Value, RpcErr> {
        Ok(json!(self.0.lock().await.remove(&id(call)?).is_some()))
    }

    pub async fn poll(&self, call: &RpcRequest, view: &View, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let filter = self.0.lock().await.get_mut(&id(call)?).map(|installed| {
            installed.polled = Instant::now();
            installed.filter.clone()
        });
        let mut filter = filter.ok_or_else(|| RpcErr::BadParams("filter not found".into()))?.lock_owned().await;
        let (logs, seen) = view.read(|| filter.changes(context)).await?;
        filter.seen = seen;
        Ok(logs.into())
    }
}

fn id(call: &RpcRequest) -> Result<U256, RpcErr> {
    Ok(serde_json::from_value::<[U256; 1]>(json!(call.params))?[0])
}

impl Filter {
    /// From `latest` it gives what changes from now on, at any height. From another block it gives that block's logs too.
    async fn new(mut criteria: Map<String, Value>, context: &RpcApiContext) -> Result<Filter, RpcErr> {
        let mut bound = |field| match criteria.remove(field) {
            None | Some(Value::Null) => Ok(BlockIdentifier::default()),
            Some(name) => BlockIdentifier::parse(name, 0),
        };
        let (from, last, store) = (bound("fromBlock")?, bound("toBlock")?, &context.storage);
        let (first, seen) = match from {
            BlockIdentifier::Tag(BlockTag::Latest | BlockTag::Pending) => (0, u64::MAX),
            _ => from.resolve_block_number(store).await?.map_or((0, 0), |first| (first, first.saturating_sub(1))),
        };
        let seen = store.get_block_header(seen.min(reached(&last, store).await?))?.ok_or_else(lost_block)?;
        let filter = Filter { criteria, first, last, seen };
        // This has ethrex check the criteria.
        filter.logs(json!({ "fromBlock": "0x0", "toBlock": "0x0" }), context).await?;
        Ok(filter)
    }

    /// What was undone, newest first, and then what is new, with the block that this leads to.
    async fn changes(&self, context: &RpcApiContext) -> Result<(Vec<Value>, BlockHeader), RpcErr> {
        let (store, mut seen, mut changes) = (&context.storage, self.seen.clone(), Vec::new());
        while !store.is_canonical_sync(seen.hash())? {
            if seen.number >= self.first {
                for mut log in self.logs(json!({ "blockHash": seen.hash() }), context).await?.into_iter().rev() {
                    log["removed"] = json!(true);
                    changes.push(log);
                }
            }
            seen = store.get_block_header_by_hash(seen.parent_hash)?.ok_or_else(lost_block)?;
        }
        let (from, to) = (self.first.max(seen.number + 1), reached(&self.last, store).await?);
        if from <= to {
            changes.extend(self.logs(json!({ "fromBlock": quantity(from), "toBlock": quantity(to) }), context).await?);
            seen = store.get_block_header(to)?.ok_or_else(lost_block)?;
        }
        Ok((changes, seen))
    }

    async fn logs(&self, mut blocks: Value, context: &RpcApiContext) -> Result<Vec<Value>, RpcErr> {
        self.criteria.iter().for_each(|(field, value)| blocks[field] = value.clone());
        let call = RpcRequest::new("eth_getLogs", Some(vec![blocks]));
        Ok(serde_json::from_value(map_http_requests(&call, context.clone()).await?)?)
    }
}

/// The number of `block`, or the head's if that is lower.
async fn reached(block: &BlockIdentifier, store: &Store) -> Result<u64, RpcErr> {
    Ok(block.resolve_block_number(store).await?.unwrap_or(0).min(store.get_latest_block_number().await?))
}
