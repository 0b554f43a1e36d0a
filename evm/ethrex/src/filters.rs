//! Filters. One for logs gives each once, and again as `removed` if a rewind undoes its block. One for blocks gives the hash of
//! each that becomes part of the chain.
//!
//! A poll does not say what its wallet has seen, so only the engine that made a filter can give each log once.
//!
//! Ethrex's own remember a number, read that block again at each poll, and see no rewind.

mod folder;

use std::{collections::HashMap, io, ops::RangeInclusive, path::PathBuf, sync::Arc, time::Duration};

use ethrex_common::{H256, U256, types::BlockHeader};
use ethrex_rpc::{
    RpcApiContext, RpcErr,
    types::block_identifier::{BlockIdentifier, BlockTag},
    utils::RpcRequest,
};
use ethrex_storage::Store;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{sync::Mutex, time::Instant};

use self::folder::Folder;
use crate::{
    block_logs::{Budget, Closed},
    logs::{self, Fields, Page},
    view::{View, lost_block},
};

/// A filter that is not polled for so long is dropped, as by geth.
const IDLE_TIME: Duration = Duration::from_secs(300);
/// For all filters. Each counts as its text and [`FILTER_BYTES`].
const ROOM_BYTES: usize = 32 << 20;
const FILTER_BYTES: usize = 2 << 10;
/// A filter that finds no logs is stored once in so many blocks, which it reads again after a restart.
const QUIET_BLOCKS: u64 = 1_000;
/// For one poll.
const MAX_HASHES: u64 = 10_000;
/// For so many blocks, other engines tell a filter's wallet to ask again, which takes it to the filter's own engine if a balancer
/// is in between. After that they call the filter lost, since its engine may be gone, and the wallet makes a new one.
const ELSEWHERE_BLOCKS: u32 = 30;

pub struct Filters {
    all: Mutex<HashMap<U256, Installed>>,
    folder: Folder,
    /// An id has these 32 bits, 32 of the number of the head when it was made, and 64 random ones.
    mark: u32,
}

struct Installed {
    filter: Arc<Mutex<Filter>>,
    bytes: usize,
    polled: Instant,
}

#[derive(Clone, Serialize, Deserialize)]
struct Filter {
    /// A filter for blocks has none.
    criteria: Option<Fields>,
    first: u64,
    /// A block's number or tag.
    last: Value,
    /// The block up to which the logs have been given.
    seen: (u64, H256),
    /// If only a part of that block's logs have been given, how many.
    #[serde(default)]
    part: Option<usize>,
    /// Until the first poll after a restart. An engine that has crashed can be behind with no rewind.
    #[serde(skip)]
    is_restored: bool,
}

impl Installed {
    fn new(filter: Filter) -> Installed {
        let bytes = json!(filter.criteria).to_string().len() + FILTER_BYTES;
        Installed { filter: Arc::new(Mutex::new(filter)), bytes, polled: Instant::now() }
    }

    fn is_idle(&self, served: Duration) -> bool {
        self.polled.elapsed().min(served) >= IDLE_TIME
    }
}

impl Filters {
    pub fn open(path: PathBuf, mark: u32) -> io::Result<Filters> {
        let (folder, stored) = Folder::open(path)?;
        let all = stored.into_iter().map(|(id, filter)| (id, Installed::new(Filter { is_restored: true, ..filter })));
        Ok(Filters { all: Mutex::new(all.collect()), folder, mark })
    }

    /// Takes the criteria, and for how many seconds polls have been able to come.
    pub async fn install(&self, call: &RpcRequest, view: &View, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let params = json!(call.params);
        let criteria = (call.method == "eth_newFilter").then(|| Fields::deserialize(&params[0])).transpose()?;
        let served = params[1].as_u64().map_or(Duration::MAX, Duration::from_secs);
        let filter = view.read(|| Filter::new(criteria.clone(), context)).await?;
        let (installed, mut all) = (Installed::new(filter.clone()), self.all.lock().await);
        all.extract_if(|_, each| each.is_idle(served)).for_each(|(id, _)| self.folder.remove(id));
        if all.values().map(|each| each.bytes).sum::<usize>() + installed.bytes > ROOM_BYTES {
            return Err(RpcErr::Internal("too many filters are installed".into()));
        }
        let made = context.storage.get_latest_block_number().await? as u32;
        let id = U256::from_big_endian(&[&self.mark.to_be_bytes(), &made.to_be_bytes(), &H256::random()[..8]].concat());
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
        let store = &context.storage;
        let Some(filter) = filter else { return Err(self.unknown(id(call)?, store.get_latest_block_number().await?)) };
        let mut filter = filter.lock_owned().await;
        let (number, hash) = filter.seen;
        if filter.is_restored && view.read(|| store.get_latest_block_number()).await? < number {
            return Ok(json!([]));
        }
        // A crash has lost that block and a rewind has replaced it, so nothing tells which logs were removed.
        if store.get_block_header_by_hash(hash)?.is_none() {
            return self.uninstall(call).await.and(Err(not_found()));
        }
        let (logs, moved) = view.read(|| filter.changes(store)).await?;
        if !logs.is_empty() || moved.seen.0 / QUIET_BLOCKS != number / QUIET_BLOCKS {
            self.save(id(call)?, &moved)?;
        }
        *filter = moved;
        Ok(logs.into())
    }

    /// Viem repeats a call at once after an internal error, and makes a new filter after "not found".
    fn unknown(&self, id: U256, head: u64) -> RpcErr {
        let [mark, made] = [96, 64].map(|shift| (id >> shift).low_u32());
        match mark != self.mark && mark != 0 && made.abs_diff(head as u32) < ELSEWHERE_BLOCKS {
            true => RpcErr::Internal("another adapter has this filter; ask again".into()),
            false => not_found(),
        }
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
    async fn new(mut criteria: Option<Fields>, context: &RpcApiContext) -> Result<Filter, RpcErr> {
        let mut bound = |field| {
            let given = criteria.as_mut().and_then(|criteria| criteria.remove(field));
            given.filter(|name| !name.is_null()).unwrap_or(json!("latest"))
        };
        let (from, last, store) = (BlockIdentifier::parse(bound("fromBlock"), 0)?, bound("toBlock"), &context.storage);
        let (first, seen) = match from {
            BlockIdentifier::Tag(BlockTag::Latest | BlockTag::Pending) => (0, u64::MAX),
            _ => from.resolve_block_number(store).await?.map_or((0, 0), |first| (first, first.saturating_sub(1))),
        };
        let seen = store.get_block_header(seen.min(reached(&last, store).await?))?.ok_or_else(lost_block)?;
        if let Some(criteria) = &criteria {
            logs::check(criteria, context).await?;
            logs::parse(criteria)?;
        }
        Ok(Filter { criteria, first, last, seen: (seen.number, seen.hash()), part: None, is_restored: false })
    }

    /// A page of what was undone, newest first, and then one of what is new. Also gives the filter after those.
    async fn changes(&self, store: &Store) -> Result<(Vec<Value>, Filter), RpcErr> {
        let (criteria, mut changes) = (self.criteria.as_ref().map(logs::parse).transpose()?, Vec::new());
        let mut seen = store.get_block_header_by_hash(self.seen.1)?.ok_or_else(lost_block)?;
        let (mut part, mut budget) = (self.part, Budget::ANSWER);
        let at = |seen: &BlockHeader, part| Filter {
            seen: (seen.number, seen.hash()),
            part,
            is_restored: false,
            ..self.clone()
        };
        while !store.is_canonical_sync(seen.hash())? {
            if let Some(criteria) = criteria.as_ref().filter(|_| seen.number >= self.first) {
                let block = Closed::load_for(criteria, &seen, store).await?;
                let mut given = Vec::from_iter(block.matching(criteria).take(part.take().unwrap_or(usize::MAX)));
                while let Some(found) = given.pop_if(|found| budget.take(found.log)) {
                    changes.push(found.to_json(true));
                }
                if !given.is_empty() {
                    return Ok((changes, at(&seen, Some(given.len()))));
                }
            }
            seen = store.get_block_header_by_hash(seen.parent_hash)?.ok_or_else(lost_block)?;
        }
        let (from, to) = (self.first.max(seen.number + u64::from(part.is_none())), reached(&self.last, store).await?);
        if from <= to {
            let page = match &criteria {
                Some(criteria) => logs::page(criteria, from..=to, part.unwrap_or(0), store).await?,
                None => hashes(from..=to.min(from + MAX_HASHES - 1), store)?,
            };
            changes.extend(page.items);
            (seen, part) = (store.get_block_header(page.last)?.ok_or_else(lost_block)?, page.part);
        }
        Ok((changes, at(&seen, part)))
    }
}

fn hashes(blocks: RangeInclusive<u64>, store: &Store) -> Result<Page, RpcErr> {
    let hash = |number| Ok(json!(store.get_canonical_block_hash_sync(number)?.ok_or_else(lost_block)?));
    Ok(Page { last: *blocks.end(), items: blocks.map(hash).collect::<Result<_, RpcErr>>()?, part: None })
}

/// The number of `block`, or the head's if that is lower.
async fn reached(block: &Value, store: &Store) -> Result<u64, RpcErr> {
    let block = BlockIdentifier::parse(block.clone(), 0)?;
    Ok(block.resolve_block_number(store).await?.unwrap_or(0).min(store.get_latest_block_number().await?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_filter_is_idle_only_while_its_polls_could_come() {
        let seen = Default::default();
        let filter = Installed::new(Filter {
            criteria: None,
            first: 0,
            last: Value::Null,
            seen,
            part: None,
            is_restored: false,
        });
        assert!(!filter.is_idle(IDLE_TIME));
        tokio::time::advance(2 * IDLE_TIME).await;
        assert_eq!([IDLE_TIME / 2, IDLE_TIME].map(|served| filter.is_idle(served)), [false, true]);
    }
}
