//! Corrects the fields in which ethrex departs from Ethereum's specification.

use ethrex_common::types::BlockHeader;
use ethrex_rpc::{
    RpcApiContext, RpcErr, map_http_requests,
    utils::{RpcRequest, parse_json_hex},
};
use ethrex_storage::Store;
use serde_json::{Value, json};

use crate::{
    fees::next_base_fee,
    notes,
    reads::{param, quantity},
    view::lost_block,
};

/// Takes a transaction or a block. The `gasPrice` of one that has run is what it paid, and ethrex gives its cap. One
/// that names no chain has no `chainId`, and ethrex gives 0.
pub fn transactions(mut answer: Value, store: &Store) -> Result<Value, RpcErr> {
    let Some(hash) = answer.get("blockHash").or(answer.get("hash")) else { return Ok(answer) };
    let block = store.get_block_header_by_hash(serde_json::from_value(hash.clone())?)?.ok_or_else(lost_block)?;
    if answer.get("blockHash").is_none() {
        add_next_base_fee(&mut answer, &block, store)?;
    }
    in_block(answer, &block)
}

/// Adds a field to a block whose gas does not tell the next one's base fee.
pub fn add_next_base_fee(answer: &mut Value, block: &BlockHeader, store: &Store) -> Result<(), RpcErr> {
    if let Some(fee) = notes::next_base_fee(block.hash(), store)? {
        answer["nextBaseFeePerGas"] = quantity(fee);
    }
    Ok(())
}

pub fn in_block(mut answer: Value, block: &BlockHeader) -> Result<Value, RpcErr> {
    let transactions = match answer.get_mut("transactions") {
        Some(Value::Array(transactions)) => transactions.as_mut_slice(),
        _ => std::slice::from_mut(&mut answer),
    };
    for transaction in transactions.iter_mut().filter_map(Value::as_object_mut) {
        transaction.retain(|field, value| field != "chainId" || value != "0x0");
        if !transaction.contains_key("maxFeePerGas") {
            continue;
        }
        let (cap, tip) = (number(&transaction["maxFeePerGas"])?, number(&transaction["maxPriorityFeePerGas"])?);
        transaction["gasPrice"] = quantity(cap.min(tip.saturating_add(block.base_fee_per_gas.unwrap_or(0))));
    }
    Ok(answer)
}

/// `eth_feeHistory`, whose percentiles go by the gas used. Ethrex counts transactions, and takes a legacy one's tip for 0.
pub async fn fee_history(mut call: RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
    let mut history = map_http_requests(&call, context.clone()).await?;
    let percentiles: Vec<f64> = serde_json::from_value(param(&mut call, 2)?.take())?;
    // For a count of zero.
    if history["oldestBlock"] == "" {
        history["oldestBlock"] = quantity(0);
    }
    let oldest = history["oldestBlock"].clone();
    if let Some([fees @ .., _, next]) = history["baseFeePerGas"].as_array_mut().map(Vec::as_mut_slice) {
        let newest = context.storage.get_block_header(number(&oldest)? + fees.len() as u64)?.ok_or_else(lost_block)?;
        *next = quantity(next_base_fee(&newest, &context.storage)?);
    }
    for (later, reward) in (0..).zip(history["reward"].as_array_mut().into_iter().flatten()) {
        *reward = rewards(number(&oldest)? + later, &percentiles, &context.storage).await?;
    }
    Ok(history)
}

async fn rewards(number: u64, percentiles: &[f64], store: &Store) -> Result<Value, RpcErr> {
    let block = store.get_block_by_number(number).await?.ok_or_else(lost_block)?;
    let (mut tips, mut total) = (Vec::new(), 0);
    for (transaction, receipt) in block.body.transactions.iter().zip(store.get_receipts_for_block(&block.hash()).await?)
    {
        let tip = transaction.effective_gas_tip(block.header.base_fee_per_gas).unwrap_or_default();
        tips.push((tip, receipt.cumulative_gas_used - total));
        total = receipt.cumulative_gas_used;
    }
    tips.sort();
    let at = |percentile: &f64| {
        let mut gas = 0;
        let reached = tips.iter().find(|(_, used)| {
            gas += used;
            gas as f64 >= total as f64 * percentile / 100.0
        });
        json!(reached.or(tips.last()).map(|(tip, _)| *tip).unwrap_or_default())
    };
    Ok(percentiles.iter().map(at).collect())
}

pub fn number(quantity: &Value) -> Result<u64, RpcErr> {
    parse_json_hex(quantity).map_err(RpcErr::Internal)
}
