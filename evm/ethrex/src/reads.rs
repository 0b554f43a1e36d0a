//! Holds each read to the very block that it names.
//!
//! Left alone, ethrex takes an undone block's hash for its number, gives zeros for a block that it lacks, and gives a later
//! block's state for one that is too old.

use std::sync::Arc;

use ethrex_common::{Address, BigEndianHash, H256, serde_utils::u256::deser_hex_or_dec_str, types::BlockHeader};
use ethrex_rpc::{
    RpcApiContext, RpcErr, RpcErrorMetadata, map_http_requests, types::block_identifier::BlockIdentifierOrHash,
    utils::RpcRequest,
};
use ethrex_storage::Store;
use ethrex_vm::VmDatabase;
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_evm::query::{block_place, is_for_gas};

use crate::{
    correct, fees,
    pending::{is_latest, still_open},
    shown::{Shown, State},
    trial::{Trial, next_block},
};

/// Ethrex has the state of its head, and of so many blocks before it.
const STATE_BLOCKS: u64 = 128;

/// `shown` is of the block after `head`.
pub async fn read(
    mut call: RpcRequest,
    head: BlockHeader,
    shown: Option<Arc<Shown>>,
    context: &RpcApiContext,
) -> Result<Value, RpcErrorMetadata> {
    let store = &context.storage;
    Ok(match call.method.as_str() {
        "eth_getTransactionByHash" => correct::transactions(map_http_requests(&call, context.clone()).await?, store)?,
        "eth_maxPriorityFeePerGas" => quantity(fees::TIP),
        "net_peerCount" => quantity(0),
        "eth_gasPrice" => quantity(fees::gas_price(&head, store).map_err(RpcErr::from)?),
        "eth_feeHistory" => {
            pin(param(&mut call, 1)?, store).await?;
            correct::fee_history(call, context).await?
        }
        method => match block_place(method) {
            Some(0) => of_block(call, context).await?,
            Some(place) => of_state(call, place, head, shown, context).await?,
            None => map_http_requests(&call, context.clone()).await?,
        },
    })
}

/// The block is the parameter at `place`.
async fn of_state(
    mut call: RpcRequest,
    place: usize,
    head: BlockHeader,
    shown: Option<Arc<Shown>>,
    context: &RpcApiContext,
) -> Result<Value, RpcErrorMetadata> {
    let store = &context.storage;
    if let Some(params) = call.params.as_mut().filter(|params| params.len() == place) {
        params.push(Value::Null);
    }
    let is_for_gas = is_for_gas(&call.method);
    let name = param(&mut call, place)?;
    let is_newest = is_latest(name) || name == "pending";
    let is_pending = name == "pending" || (is_for_gas && is_newest);
    let block = if is_newest { head } else { pin(name, store).await? };
    *name = quantity(block.number);
    let ask = |shown: Option<Arc<Shown>>, seen: &BlockHeader| {
        let is_open = shown.is_some();
        in_state(&call, &State::new(store, &block, shown)?, seen.clone(), is_pending, is_open)
    };
    let next = || match &shown {
        Some(shown) => Ok::<_, RpcErr>(shown.header.clone()),
        None => Ok(next_block(&block, fees::next_base_fee(&block, store)?)),
    };
    let answer = match shown.clone().filter(|shown| is_newest && !shown.ran.is_empty()) {
        _ if call.method == "eth_getProof" => map_http_requests(&call, context.clone()).await,
        None if is_pending => next().and_then(|next| ask(None, &next)),
        None => ask(None, &block),
        Some(shown) if is_pending => ask(Some(shown.clone()), &shown.header),
        Some(shown) => {
            let (closed, open) = (ask(None, &block), ask(Some(shown), &block));
            if closed.as_ref().map_err(RpcErr::to_string) != open.as_ref().map_err(RpcErr::to_string) {
                *param(&mut call, place)? = quantity(block.number + 1);
                return Err(still_open(block.number + 1, &json!(call.params)));
            }
            closed
        }
    };
    // The state can go during the read. The head moves before that, and the root is dropped after it.
    check_kept(&block, store).await?;
    Ok(answer?)
}

async fn check_kept(block: &BlockHeader, store: &Store) -> Result<(), RpcErr> {
    if block.number + STATE_BLOCKS < store.get_latest_block_number().await?
        || !store.has_state_root(block.state_root)?
    {
        return Err(RpcErr::BadParams(format!("the historical state of block {} is not available", block.number)));
    }
    Ok(())
}

/// A call sees the number, the time and the fees of `block`. If that is open, gas must suit the next one too: it may close
/// before a transaction reaches it, and a block's first call of a contract often costs more.
fn in_state(
    call: &RpcRequest,
    state: &State,
    block: BlockHeader,
    is_pending: bool,
    is_open: bool,
) -> Result<Value, RpcErr> {
    let account = |address| Ok::<_, RpcErr>(state.account(Address::deserialize(address)?)?);
    let trial = |asked, block| Deserialize::deserialize(asked).map(|call| Trial { call, state, block });
    let following = || next_block(&block, fees::base_fee_after(&block, block.gas_used));
    match (call.method.as_str(), call.params.as_deref().unwrap_or_default()) {
        ("eth_getAccount", [address, _]) => {
            account(address).map(|found| json!({ "nonce": quantity(found.nonce), "balance": found.balance }))
        }
        ("eth_getBalance", [address, _]) => Ok(json!(account(address)?.balance)),
        ("eth_getTransactionCount", [address, _]) => Ok(quantity(account(address)?.nonce)),
        ("eth_getCode", [address, _]) => {
            Ok(json!(format!("0x{:x}", state.get_account_code(account(address)?.code_hash)?.code_bytes())))
        }
        ("eth_getStorageAt", [address, key, _]) => {
            let key = H256::from_uint(&deser_hex_or_dec_str(key)?);
            Ok(json!(H256::from_uint(
                &state.get_storage_slot(Address::deserialize(address)?, key)?.unwrap_or_default()
            )))
        }
        ("eth_call", [asked, _]) => trial(asked, block.clone())?.output(),
        ("eth_createAccessList", [asked, _]) => match trial(asked, block.clone())?.access_list()? {
            passed if is_open && passed.get("error").is_none() => trial(asked, following())?.access_list(),
            answer => Ok(answer),
        },
        ("eth_estimateGas", [asked, _]) => {
            let mut last = trial(asked, block.clone())?;
            let mut gas = last.estimate()?;
            if is_open {
                last = trial(asked, following())?;
                gas = gas.max(last.estimate()?);
            }
            Ok(quantity(if is_pending { last.allow_for_delay(gas) } else { gas }))
        }
        _ => Err(RpcErr::BadParams("too many arguments; overrides are not supported".into())),
    }
}

async fn of_block(mut call: RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
    let is_by_hash = call.method.contains("Hash");
    let name = param(&mut call, 0)?;
    let Some(block) = find(name, &context.storage).await? else { return Ok(Value::Null) };
    if !is_by_hash {
        *name = quantity(block.number);
    }
    correct::transactions(map_http_requests(&call, context.clone()).await?, &context.storage)
}

/// `None` for a block that is unknown, or that a rewind has undone.
pub async fn find(name: &Value, store: &Store) -> Result<Option<BlockHeader>, RpcErr> {
    let name = BlockIdentifierOrHash::parse(name.clone(), 0)?;
    let found = name.resolve_block_header(store).await?;
    Ok(found.filter(|block| !matches!(name, BlockIdentifierOrHash::Hash(hash) if hash != block.hash())))
}

/// Replaces a block's name by its number. No name means `latest`.
pub async fn pin(name: &mut Value, store: &Store) -> Result<BlockHeader, RpcErr> {
    if name.is_null() {
        *name = json!("latest");
    }
    let block = find(name, store).await?.ok_or_else(unknown_block)?;
    *name = quantity(block.number);
    Ok(block)
}

pub fn param(call: &mut RpcRequest, place: usize) -> Result<&mut Value, RpcErr> {
    let found = call.params.as_mut().and_then(|params| params.get_mut(place));
    found.ok_or_else(|| RpcErr::MissingParam(format!("argument {place}")))
}

pub fn quantity(number: u64) -> Value {
    json!(format!("{number:#x}"))
}

/// In geth's words, which libraries know.
pub fn unknown_block() -> RpcErr {
    RpcErr::BadParams("header not found".into())
}
