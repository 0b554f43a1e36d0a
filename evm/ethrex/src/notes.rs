//! What the adapter needs that is in no block. It lies in ethrex's store, so it is written in order with the blocks.

use ethrex_common::H256;
use ethrex_rpc::{RpcErr, utils::RpcRequest};
use ethrex_storage::{Store, api::tables::MISC_VALUES, error::StoreError};
use serde_json::{Value, json};

use crate::reads::quantity;

const DEPOSITS_KEY: &[u8] = b"tidewater/deposits";

fn skipped_key(transaction: H256) -> Vec<u8> {
    [b"tidewater/skipped/", transaction.as_bytes()].concat()
}

pub fn note_skipped(transactions: &[H256], block: u64, store: &Store) -> Result<(), StoreError> {
    let block = quantity(block).to_string().into_bytes();
    store.write_batch(MISC_VALUES, transactions.iter().map(|hash| (skipped_key(*hash), block.clone())).collect())
}

/// `tw_offeredTo`: the number of the block that ran a transaction, or else of the last one that skipped it.
pub async fn offered_to(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let [hash]: [H256; 1] = serde_json::from_value(json!(call.params))?;
    match store.get_transaction_location(hash).await? {
        Some((number, ..)) => Ok(quantity(number)),
        None => read(skipped_key(hash), store),
    }
}

/// `tw_keepDeposits`. Only the adapter knows what the value means.
pub fn keep_deposits(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let [deposits]: [Value; 1] = serde_json::from_value(json!(call.params))?;
    store.write(MISC_VALUES, DEPOSITS_KEY.into(), deposits.to_string().into())?;
    Ok(Value::Null)
}

/// `tw_keptDeposits`.
pub fn kept_deposits(store: &Store) -> Result<Value, RpcErr> {
    read(DEPOSITS_KEY.into(), store)
}

fn read(key: Vec<u8>, store: &Store) -> Result<Value, RpcErr> {
    Ok(serde_json::from_slice(store.read(MISC_VALUES, key)?.as_deref().unwrap_or(b"null"))?)
}
