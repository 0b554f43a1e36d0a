//! `testing_buildBlockV1`, which here skips each transaction that is invalid at its place.
//!
//! Ethrex's own handler gives up at the first, and does not say which it was.

use ethrex_blockchain::{
    Blockchain, BlockchainType,
    error::{ChainError, InvalidBlockError},
    payload::{BuildPayloadArgs, HeadTransaction, PayloadBuildContext, create_payload},
};
use ethrex_common::{
    constants::MAX_RLP_BLOCK_SIZE,
    types::{ELASTICITY_MULTIPLIER, MempoolTransaction, Transaction},
    utils::decode_hex,
};
use ethrex_crypto::NativeCrypto;
use ethrex_rpc::{
    RpcApiContext, RpcErr, RpcHandler,
    testing::BuildBlockV1Request,
    types::payload::{ExecutionPayload, ExecutionPayloadResponse},
};
use rayon::prelude::*;
use serde_json::Value;

use crate::notes::note_skipped;

/// More than RLP adds to a transaction in a block, and to the block's two outer lists as they grow.
const TRANSACTION_FRAMING: u64 = 4;
const BLOCK_FRAMING: u64 = 1_024;

pub fn build_block(mut params: Option<Vec<Value>>, context: &RpcApiContext) -> Result<Value, RpcErr> {
    let Some(Value::Array(offered)) = params.as_mut().and_then(|params| params.get_mut(2)).map(Value::take) else {
        return Err(RpcErr::BadParams("expected a list of transactions".into()));
    };
    let request = BuildBlockV1Request::parse(&params)?;
    let offered = offered.par_iter().filter_map(recover).collect();
    let built = build(request, offered, context).map_err(|error| RpcErr::Internal(error.to_string()))?;
    Ok(serde_json::to_value(ExecutionPayloadResponse {
        execution_payload: ExecutionPayload::from_block(built.payload, None),
        block_value: built.block_value,
        blobs_bundle: Some(built.blobs_bundle),
        should_override_builder: Some(false),
        execution_requests: built.requests.map(|all| all.into_iter().filter(|kind| !kind.is_empty()).collect()),
    })?)
}

fn recover(raw: &Value) -> Option<MempoolTransaction> {
    let transaction = Transaction::decode_canonical(&decode_hex(raw.as_str()?).ok()?).ok()?;
    let sender = transaction.sender(&NativeCrypto).ok()?;
    Some(MempoolTransaction::new(transaction, sender))
}

fn build(
    request: BuildBlockV1Request,
    offered: Vec<MempoolTransaction>,
    RpcApiContext { storage, blockchain, .. }: &RpcApiContext,
) -> Result<PayloadBuildContext, ChainError> {
    let parent = storage.get_block_header_by_hash(request.parent_block_hash)?.ok_or(ChainError::ParentNotFound)?;
    let args = BuildPayloadArgs {
        parent: request.parent_block_hash,
        timestamp: request.attributes.timestamp,
        fee_recipient: request.attributes.suggested_fee_recipient,
        random: request.attributes.prev_randao,
        withdrawals: request.attributes.withdrawals,
        beacon_root: request.attributes.parent_beacon_block_root,
        slot_number: None,
        version: 3,
        elasticity_multiplier: ELASTICITY_MULTIPLIER,
        gas_ceil: parent.gas_limit,
    };
    let empty = create_payload(&args, storage, request.extra_data)?;
    let mut block = PayloadBuildContext::new(empty, storage, &BlockchainType::L1)?;
    blockchain.apply_system_operations(&mut block)?;
    let mut skipped = Vec::new();
    for transaction in offered {
        if !run_or_skip(transaction.clone(), &mut block, blockchain)? {
            skipped.push(transaction.hash(&NativeCrypto));
        }
    }
    note_skipped(&skipped, parent.number + 1, storage)?;
    blockchain.extract_requests(&mut block)?;
    blockchain.apply_withdrawals(&mut block)?;
    blockchain.finalize_payload(&mut block)?;
    Ok(block)
}

/// Whether it ran. A failure that another engine might not have, such as the disk's, must fail the block and skip nothing.
fn run_or_skip(
    tx: MempoolTransaction,
    block: &mut PayloadBuildContext,
    blockchain: &Blockchain,
) -> Result<bool, ChainError> {
    let size = block.payload_size + tx.encode_canonical_len() as u64 + TRANSACTION_FRAMING;
    if tx.gas_limit() > block.remaining_gas || size + BLOCK_FRAMING > MAX_RLP_BLOCK_SIZE {
        return Ok(false);
    }
    let tip = tx.effective_gas_tip(block.payload.header.base_fee_per_gas).unwrap_or_default();
    match blockchain.apply_tx_to_payload(HeadTransaction { tx, tip }, block) {
        Ok(()) => block.payload_size = size,
        Err(ChainError::InvalidBlock(InvalidBlockError::InvalidTransaction(_))) => return Ok(false),
        Err(error) => return Err(error),
    }
    Ok(true)
}
