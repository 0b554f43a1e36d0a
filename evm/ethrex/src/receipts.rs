//! Receipts of the open block and of the last few, where every sender asks for one.
//!
//! For each receipt, ethrex makes all that come before it in its block.

use std::{collections::VecDeque, sync::Arc};

use ethrex_common::{
    H256,
    types::{BlockHeader, Receipt, Transaction},
};
use ethrex_rpc::{
    RpcApiContext, RpcErr,
    types::receipt::{RpcReceipt, RpcReceiptBlockInfo, RpcReceiptTxInfo},
    utils::RpcRequest,
};
use ethrex_storage::Store;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::{block_logs::Closed, view::lost_block};

const KEPT_BLOCKS: usize = 4;

/// A transaction that has run, with all that its receipt needs but the block's hash.
pub struct Ran {
    pub transaction: Transaction,
    pub receipt: Receipt,
    pub place: u64,
    pub gas_used: u64,
    /// How many logs the block has before its own.
    pub first_log: u64,
    block_number: u64,
    base_fee: Option<u64>,
}

impl Ran {
    pub fn after(last: Option<&Arc<Ran>>, transaction: &Transaction, receipt: &Receipt, block: &BlockHeader) -> Ran {
        Ran {
            transaction: transaction.clone(),
            receipt: receipt.clone(),
            place: last.map_or(0, |last| last.place + 1),
            gas_used: receipt.cumulative_gas_used - last.map_or(0, |last| last.receipt.cumulative_gas_used),
            first_log: last.map_or(0, |last| last.first_log + last.receipt.logs.len() as u64),
            block_number: block.number,
            base_fee: block.base_fee_per_gas,
        }
    }

    async fn load(block: H256, place: usize, store: &Store) -> Result<Ran, RpcErr> {
        let header = store.get_block_header_by_hash(block)?.ok_or_else(lost_block)?;
        let Closed { transactions, receipts, .. } = Closed::load(&header, store).await?;
        let (earlier, [receipt, ..]) = receipts.split_at_checked(place).unwrap_or_default() else {
            return Err(lost_block());
        };
        Ok(Ran {
            place: place as u64,
            gas_used: receipt.cumulative_gas_used - earlier.last().map_or(0, |last| last.cumulative_gas_used),
            first_log: earlier.iter().map(|each| each.logs.len() as u64).sum(),
            ..Ran::after(None, &transactions[place], receipt, &header)
        })
    }

    pub fn in_block(&self, block_hash: H256) -> Result<RpcReceipt, RpcErr> {
        let of =
            RpcReceiptTxInfo::from_transaction(self.transaction.clone(), self.place, self.gas_used, 0, self.base_fee)?;
        let block = RpcReceiptBlockInfo { block_hash, block_number: self.block_number };
        Ok(RpcReceipt::new(self.receipt.clone(), of, block, self.first_log))
    }
}

/// With the hashes of their blocks.
#[derive(Default)]
pub struct Receipts(Mutex<VecDeque<(H256, Vec<Arc<Ran>>)>>);

impl Receipts {
    pub fn keep(&self, block: H256, ran: Vec<Arc<Ran>>) {
        let mut kept = self.0.lock();
        kept.push_front((block, ran));
        let oldest = (kept.len() > KEPT_BLOCKS).then(|| kept.pop_back());
        rayon::spawn(|| drop(oldest));
    }

    /// `eth_getTransactionReceipt`, for closed blocks.
    pub async fn get(&self, call: &RpcRequest, context: &RpcApiContext) -> Result<Value, RpcErr> {
        let [hash]: [H256; 1] = serde_json::from_value(json!(call.params))?;
        let Some((_, block, place)) = context.storage.get_transaction_location(hash).await? else {
            return Ok(Value::Null);
        };
        let kept = self.0.lock().iter().find(|(hash, _)| *hash == block).map(|(_, ran)| ran[place as usize].clone());
        match kept {
            Some(ran) => Ok(json!(ran.in_block(block)?)),
            None => Ok(json!(Ran::load(block, place as usize, &context.storage).await?.in_block(block)?)),
        }
    }
}
