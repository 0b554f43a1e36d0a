//! Log filters, which give each log once, and again as `removed` if a rewind undoes its block.
//!
//! Ethrex's own remember a number, read that block again at each poll, and see no rewind.

mod folder;

use std::{
    collections::HashMap,
    io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use ethrex_common::{H256, U256};
use ethrex_rpc::{
    RpcApiContext, RpcErr, map_http_requests,
    types::block_identifier::{BlockIdentifier, BlockTag},
    utils::RpcRequest,
};
use ethrex_storage::Store;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tokio::sync::Mutex;

use self::folder::Folder;
use crate::{
    reads::quantity,
    view::{View, lost_block},
};

/// A filter that is not polled for so long is dropped, as by geth.
const IDLE_TIME: Duration = Duration::from_secs(300);
/// For all filters. Each counts as its text and [`FILTER_BYTES`].
const ROOM_BYTES: usize = 32 << 20;
const FILTER_BYTES: usize = 2 << 10;
/// A filter that finds no logs is stored once in so many blocks, which it reads again after a restart.
const QUIET_BLOCKS: u64 = 1_000;

pub struct Filters {
    all: Mutex<HashMap<U256, Installed>>,
    folder: Folder,
}

struct Installed {
    filter: Arc<Mutex<Filter>>,
    bytes: usize,
    polled: Instant,
}

#[derive(Clone, Serialize, Deserialize)]
struct Filter {
    /// The addresses and topics.
    criteria: Map<String, Value>,
    first: u64,
    /// A block's number or tag.
    last: Value,
    /// The block up to which the logs have been given.
    seen: (u64, H256),
    /// Until the first poll after a restart. An engine that has crashed can be behind with no rewind.
    #[serde(skip)]
    is_restored: bool,
}

impl Installed {
    fn new(filter: Filter) -> Installed {
        let bytes = json!(filter.criteria).to_string().len() + FILTER_BYTES;
        Installed { filter: Arc::new(Mutex::new(filter)), bytes, polled: Instant::now() }
    }
}

impl Filters {
    pub fn open(path: PathBuf) -> io::Result<Filters> {
        let (folder, stored) = Folder::open(path)?;
        let all = stored.into_iter().map(|(id, filter)| (id, Installed::new(Filter { is_restored: true, ..filter })));
        Ok(Filters { all: Mutex::new(all.collect()), folder })
    }

    pub async fn install(&self, call: &RpcRequest, view: &View, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let [criteria]: [Map<String, Value>; 1] = serde_json::from_value(json!(call.params))?;
        let filter = view.read(|| Filter::new(criteria.clone(), context)).await?;
        let (installed, mut all) = (Installed::new(filter.clone()), self.all.lock().await);
        all.extract_if(|_, each| each.polled.elapsed() >= IDLE_TIME).for_each(|(id, _)| self.folder.remove(id));
        if all.values().map(|each| each.bytes).sum::<usize>() + installed.bytes > ROOM_BYTES {
            return Err(RpcErr::Internal("too many filters are installed".into()));
        }
        let id = U256::from_big_endian(&H256::random()[..16]);
        self.save(id, &filter)?;
        all.insert(id, installed);
        Ok(json!(id))
    }

    pub async fn uninstall(&self, call: &RpcRequest) -> Result<Value, RpcErr> {
        self.folder.remove(id(call)?);
        Ok(json!(self.all.lock().await.remove(&id(call)?).is_some()))
    }

    pub async fn poll(&self, call: &RpcRequest, view: &View, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let filter = self.all.lock().await.get_mut(&id(call)?).map(|installed| {
            installed.polled = Instant::now();
            installed.filter.clone()
        });
        let (mut filter, store) = (filter.ok_or_else(not_found)?.lock_owned().await, &context.storage);
        let (number, hash) = filter.seen;
        if filter.is_restored && view.read(|| store.get_latest_block_number()).await? < number {
            return Ok(json!([]));
        }
        // A crash has lost that block and a rewind has replaced it, so nothing tells which logs were removed.
        if store.get_block_header_by_hash(hash)?.is_none() {
            return self.uninstall(call).await.and(Err(not_found()));
        }
        let (logs, seen) = view.read(|| filter.changes(context)).await?;
        let moved = Filter { seen, is_restored: false, ..filter.clone() };
        if !logs.is_empty() || seen.0 / QUIET_BLOCKS != number / QUIET_BLOCKS {
            self.save(id(call)?, &moved)?;
        }
        *filter = moved;
        Ok(logs.into())
    }

    fn save(&self, id: U256, filter: &Filter) -> Result<(), RpcErr> {
        self.folder.save(id, filter).map_err(|error| RpcErr::Internal(format!("cannot store the filter: {error}")))
    }
}

fn not_found() -> RpcErr {
    RpcErr::BadParams("filter not found".into())
}

fn id(call: &RpcRequest) -> Result<U256, RpcErr> {
    Ok(serde_json::from_value::<[U256; 1]>(json!(call.params))?[0])
}

impl Filter {
    /// From `latest` it gives what changes from now on, at any height. From another block it gives that block's logs too.
    async fn new(mut criteria: Map<String, Value>, context: &RpcApiContext) -> Result<Filter, RpcErr> {
        let mut bound = |field| criteria.remove(field).filter(|name| !name.is_null()).unwrap_or(json!("latest"));
        let (from, last, store) = (BlockIdentifier::parse(bound("fromBlock"), 0)?, bound("toBlock"), &context.storage);
        let (first, seen) = match from {
            BlockIdentifier::Tag(BlockTag::Latest | BlockTag::Pending) => (0, u64::MAX),
            _ => from.resolve_block_number(store).await?.map_or((0, 0), |first| (first, first.saturating_sub(1))),
        };
        let seen = store.get_block_header(seen.min(reached(&last, store).await?))?.ok_or_else(lost_block)?;
        let filter = Filter { criteria, first, last, seen: (seen.number, seen.hash()), is_restored: false };
        // This has ethrex check the criteria.
        filter.logs(json!({ "fromBlock": "0x0", "toBlock": "0x0" }), context).await?;
        Ok(filter)
    }

    /// What was undone, newest first, and then what is new, with the block that this leads to.
    async fn changes(&self, context: &RpcApiContext) -> Result<(Vec<Value>, (u64, H256)), RpcErr> {
        let (store, mut changes) = (&context.storage, Vec::new());
        let mut seen = store.get_block_header_by_hash(self.seen.1)?.ok_or_else(lost_block)?;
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
        Ok((changes, (seen.number, seen.hash())))
    }

    async fn logs(&self, mut blocks: Value, context: &RpcApiContext) -> Result<Vec<Value>, RpcErr> {
        self.criteria.iter().for_each(|(field, value)| blocks[field] = value.clone());
        let call = RpcRequest::new("eth_getLogs", Some(vec![blocks]));
        Ok(serde_json::from_value(map_http_requests(&call, context.clone()).await?)?)
    }
}

/// The number of `block`, or the head's if that is lower.
async fn reached(block: &Value, store: &Store) -> Result<u64, RpcErr> {
    let block = BlockIdentifier::parse(block.clone(), 0)?;
    Ok(block.resolve_block_number(store).await?.unwrap_or(0).min(store.get_latest_block_number().await?))
}
