//! `testing_buildBlockV1`, which here skips each transaction that is invalid at its place.
//!
//! Ethrex's own handler gives up at the first, and does not say which it was. This one also takes a fifth parameter: the senders
//! of the first transactions, as far as the adapter knows them. They only spare the engine the signatures of empty accounts.

use ethrex_blockchain::{
    Blockchain, BlockchainType,
    error::{ChainError, InvalidBlockError},
    payload::{BuildPayloadArgs, HeadTransaction, PayloadBuildContext, create_payload},
};
use ethrex_common::{
    Address,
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
use ethrex_vm::EvmError;
use rayon::prelude::*;
use serde_json::Value;

use crate::notes::note_skipped;

/// More than RLP adds to a transaction in a block, and to the block's two outer lists as they grow.
const TRANSACTION_FRAMING: u64 = 4;
const BLOCK_FRAMING: u64 = 1_024;

struct Offered {
    transaction: Transaction,
    /// On the adapter's word.
    sender: Option<Address>,
}

pub fn build_block(mut params: Option<Vec<Value>>, context: &RpcApiContext) -> Result<Value, RpcErr> {
    let Some(Value::Array(offered)) = params.as_mut().and_then(|params| params.get_mut(2)).map(Value::take) else {
        return Err(RpcErr::BadParams("expected a list of transactions".into()));
    };
    let senders: Vec<Option<Address>> = match params.as_mut().filter(|params| params.len() == 5).and_then(Vec::pop) {
        Some(senders) => serde_json::from_value(senders)?,
        None => Vec::new(),
    };
    let request = BuildBlockV1Request::parse(&params)?;
    let decode = |(place, raw): (usize, &Value)| {
        let transaction = Transaction::decode_canonical(&decode_hex(raw.as_str()?).ok()?).ok()?;
        Some(Offered { transaction, sender: senders.get(place).copied().flatten() })
    };
    let offered = offered.par_iter().enumerate().filter_map(decode).collect();
    let built = build(request, offered, context).map_err(|error| RpcErr::Internal(error.to_string()))?;
    Ok(serde_json::to_value(ExecutionPayloadResponse {
        execution_payload: ExecutionPayload::from_block(built.payload, None),
        block_value: built.block_value,
        blobs_bundle: Some(built.blobs_bundle),
        should_override_builder: Some(false),
        execution_requests: built.requests.map(|all| all.into_iter().filter(|kind| !kind.is_empty()).collect()),
    })?)
}

/// Whether its sender has nothing at this point of the block, and it costs something.
fn is_unfunded(offered: &Offered, block: &mut PayloadBuildContext) -> Result<bool, ChainError> {
    let Some(sender) = offered.sender.filter(|_| block.payload.header.base_fee_per_gas > Some(0)) else {
        return Ok(false);
    };
    Ok(block.vm.db.get_account(sender).map_err(EvmError::from)?.info.balance.is_zero())
}

fn build(
    request: BuildBlockV1Request,
    offered: Vec<Offered>,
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
    // Signatures are checked on all cores, except those that are needed only if this block funds their sender.
    let unfunded: Vec<bool> = offered.iter().map(|each| is_unfunded(each, &mut block)).collect::<Result<_, _>>()?;
    let recover = |offered: &Offered| offered.transaction.sender(&NativeCrypto).ok();
    let senders: Vec<_> =
        offered.par_iter().zip(unfunded).map(|(each, waits)| (!waits).then(|| recover(each))).collect();
    let mut skipped = Vec::new();
    for (offered, sender) in offered.into_iter().zip(senders) {
        let hash = offered.transaction.hash(&NativeCrypto);
        if sender.is_none() && is_unfunded(&offered, &mut block)? {
            skipped.push(hash);
        } else if let Some(sender) = sender.unwrap_or_else(|| recover(&offered))
            && !run_or_skip(MempoolTransaction::new(offered.transaction, sender), &mut block, blockchain)?
        {
            skipped.push(hash);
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
