//! What is needed later and is in no block. It lies in ethrex's store, so it is written in order with the blocks.

use alloy_primitives::{Bytes, keccak256};
use ethrex_common::H256;
use ethrex_rpc::{RpcErr, utils::RpcRequest};
use ethrex_storage::{Store, api::tables::MISC_VALUES, error::StoreError};
use serde_json::{Value, json};

use crate::{reads::quantity, view::head};

const DEPOSITS_KEY: &[u8] = b"tidewater/deposits";
/// The last block whose skips are not noted. Release 0.4.0 noted none.
const UNNOTED_KEY: &[u8] = b"tidewater/unnoted";
const MARK_KEY: &[u8] = b"tidewater/mark";
/// Junk is free, so only the first of the blocks that skip a transaction are noted, and the last.
const MAX_SKIPS: usize = 16;

fn number_at(key: Vec<u8>, store: &Store) -> Result<Option<u64>, StoreError> {
    Ok(store.read(MISC_VALUES, key)?.and_then(|bytes| bytes.try_into().ok()).map(u64::from_le_bytes))
}

/// A random number that tells this engine from others.
pub fn own_mark(store: &Store) -> Result<u32, StoreError> {
    let mark = number_at(MARK_KEY.into(), store)?.unwrap_or_else(|| H256::random().to_low_u64_be());
    store.write(MISC_VALUES, MARK_KEY.into(), mark.to_le_bytes().into())?;
    Ok(mark as u32)
}

fn skipped_key(transaction: H256) -> Vec<u8> {
    [b"tidewater/skips/", transaction.as_bytes()].concat()
}

fn skips(transaction: H256, store: &Store) -> Result<Vec<u64>, StoreError> {
    let noted = store.read(MISC_VALUES, skipped_key(transaction))?.unwrap_or_default();
    Ok(noted.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
}

pub fn note_skipped(transactions: &[H256], block: u64, store: &Store) -> Result<(), StoreError> {
    let note = |&hash: &H256| {
        let earlier = skips(hash, store)?.into_iter().filter(|other| *other != block).take(MAX_SKIPS - 1);
        Ok((skipped_key(hash), earlier.chain([block]).flat_map(u64::to_le_bytes).collect()))
    };
    store.write_batch(MISC_VALUES, transactions.iter().map(note).collect::<Result<_, StoreError>>()?)
}

fn rules_key(block: H256) -> Vec<u8> {
    [b"tidewater/rules/", block.as_bytes()].concat()
}

pub fn note_rules(block: H256, rules: u32, store: &Store) -> Result<(), StoreError> {
    store.write(MISC_VALUES, rules_key(block), rules.to_le_bytes().into())
}

/// The version by which a block was built. Release 0.5.0 noted none, and built all blocks alike.
pub fn rules_of(block: H256, store: &Store) -> Result<u32, StoreError> {
    let noted = store.read(MISC_VALUES, rules_key(block))?;
    Ok(noted.and_then(|bytes| bytes.try_into().ok()).map_or(0, u32::from_le_bytes))
}

fn fee_key(block: H256) -> Vec<u8> {
    [b"tidewater/fee/", block.as_bytes()].concat()
}

pub fn note_next_base_fee(block: H256, fee: u64, store: &Store) -> Result<(), StoreError> {
    store.write(MISC_VALUES, fee_key(block), fee.to_le_bytes().into())
}

/// The base fee after a block, if that does not follow from its header.
pub fn next_base_fee(block: H256, store: &Store) -> Result<Option<u64>, StoreError> {
    number_at(fee_key(block), store)
}

fn forced_key(transaction: &[u8]) -> Vec<u8> {
    [b"tidewater/forced/", transaction].concat()
}

fn deferred_key(block: H256) -> Vec<u8> {
    [b"tidewater/deferred/", block.as_bytes()].concat()
}

/// `tw_noteDeferred`: takes a block's hash, the number of the first message that it has had no room for, and the numbers and
/// transactions of its own messages from there on.
pub fn note_deferred(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let (block, first, new): (H256, u64, Vec<(u64, Bytes)>) = serde_json::from_value(json!(call.params))?;
    let note =
        |(number, raw): &(u64, Bytes)| (forced_key(&keccak256(raw).0), [&number.to_le_bytes(), &raw[..]].concat());
    let notes = new.iter().map(note).chain([(deferred_key(block), first.to_le_bytes().into())]);
    store.write_batch(MISC_VALUES, notes.collect())?;
    Ok(Value::Null)
}

/// `tw_deferredBy`.
pub fn deferred_by(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let [block]: [H256; 1] = serde_json::from_value(json!(call.params))?;
    Ok(json!(number_at(deferred_key(block), store)?))
}

/// `tw_deferredTransaction`: the bytes of a forced transaction that no block up to the head has had room for.
pub async fn deferred_transaction(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let [hash]: [H256; 1] = serde_json::from_value(json!(call.params))?;
    let Some(first) = number_at(deferred_key(head(store).await?.hash()), store)? else { return Ok(Value::Null) };
    let noted = store.read(MISC_VALUES, forced_key(hash.as_bytes()))?.unwrap_or_default();
    let waiting = noted.split_first_chunk().filter(|(number, _)| u64::from_le_bytes(**number) >= first);
    Ok(json!(waiting.map(|(_, raw)| Bytes::copy_from_slice(raw))))
}

/// `tw_skippedBy`: the numbers of the blocks that skipped a transaction. A rewind may have replaced some.
pub fn skipped_by(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let [hash]: [H256; 1] = serde_json::from_value(json!(call.params))?;
    Ok(json!(skips(hash, store)?))
}

/// `tw_offeredTo`: the number of the block that ran a transaction, or else of the last one that skipped it.
pub async fn offered_to(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let [hash]: [H256; 1] = serde_json::from_value(json!(call.params))?;
    match store.get_transaction_location(hash).await? {
        Some((number, ..)) => Ok(quantity(number)),
        None => match (skips(hash, store)?.pop(), unnoted_through(store)?) {
            (None, Some(1..)) => Err(RpcErr::Internal("cannot tell until earlier blocks have been read again".into())),
            (last, _) => Ok(last.map_or(Value::Null, quantity)),
        },
    }
}

/// `tw_unnotedThrough`.
pub fn unnoted_through(store: &Store) -> Result<Option<u64>, StoreError> {
    number_at(UNNOTED_KEY.into(), store)
}

pub fn set_unnoted_through(block: u64, store: &Store) -> Result<(), StoreError> {
    store.write(MISC_VALUES, UNNOTED_KEY.into(), block.to_le_bytes().into())
}

/// `tw_noteEarlier`: takes what was offered to each of the unnoted blocks after `parent`, and gives `parent`.
pub async fn note_earlier(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let (parent, offered): (u64, Vec<Vec<H256>>) = serde_json::from_value(json!(call.params))?;
    for (block, hashes) in Vec::from_iter((parent + 1..).zip(offered)).into_iter().rev() {
        for hash in hashes {
            let ran = store.get_transaction_location(hash).await?.is_some_and(|(number, ..)| number <= block);
            let later = skips(hash, store)?;
            if !ran && later.len() < MAX_SKIPS && !later.contains(&block) {
                let note = [block].into_iter().chain(later).flat_map(u64::to_le_bytes).collect();
                store.write(MISC_VALUES, skipped_key(hash), note)?;
            }
        }
    }
    set_unnoted_through(parent, store)?;
    Ok(json!(parent))
}

/// `tw_keepDeposits`. Only the adapter knows what the value means.
pub fn keep_deposits(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let [deposits]: [Value; 1] = serde_json::from_value(json!(call.params))?;
    store.write(MISC_VALUES, DEPOSITS_KEY.into(), deposits.to_string().into())?;
    Ok(Value::Null)
}

/// `tw_keptDeposits`.
pub fn kept_deposits(store: &Store) -> Result<Value, RpcErr> {
    Ok(serde_json::from_slice(store.read(MISC_VALUES, DEPOSITS_KEY.into())?.as_deref().unwrap_or(b"null"))?)
}
