//! `eth_call`, `eth_estimateGas` and `eth_createAccessList`, which run a call and keep nothing.
//!
//! Ethrex's own refuse a contract as the sender, show a false gas limit of the block, and try more gas than the sender can pay for.

use std::{
    cell::RefCell,
    mem,
    rc::Rc,
    sync::Arc,
    time::{Duration, Instant},
};

use ethrex_common::{
    U256,
    constants::{EMPTY_KECCAK_HASH, POST_OSAKA_GAS_LIMIT_CAP},
    types::{
        AccessListEntry, BlockHeader, EIP1559Transaction, EIP7702Transaction, GenericTransaction, Transaction, TxKind,
    },
};
use ethrex_crypto::NativeCrypto;
use ethrex_levm::{
    EVMConfig, Environment,
    errors::{ContextResult, TxValidationError, VMError},
    hooks::{
        default_hook::{DefaultHook, set_bytecode_and_code_address},
        hook::Hook,
    },
    tracing::LevmCallTracer,
    utils::{code_has_delegation, get_base_fee_per_blob_gas},
    vm::{VM, VMType},
};
use ethrex_rpc::RpcErr;
use ethrex_vm::{Evm, EvmError, ExecutionResult, VmDatabase};
use serde_json::{Value, json};

use crate::{reads::quantity, shown::State};

/// The most that a call gets, which bounds its time and its memory. Geth's is the same.
const MAX_CALL_GAS: u64 = 50_000_000;
const TRANSFER_GAS: u64 = 21_000;
/// An estimate is too high by at most one part in so many.
const ESTIMATE_PARTS: u64 = 64;
/// After so long, it is given as far as it has been narrowed.
const ESTIMATE_TIME: Duration = Duration::from_secs(2);
/// A block is one of Tidewater's slots.
const BLOCK_SECONDS: u64 = 2;
/// Each slot with no leader puts off the next block's time, and a leader can die after an estimate. Gas allows for so many.
const SKIPPED_SLOTS: u64 = 5;

/// The block after `head`, as far as it can be foreseen. It comes later if a slot has no leader.
pub fn next_block(head: &BlockHeader, base_fee: u64) -> BlockHeader {
    BlockHeader {
        number: head.number + 1,
        timestamp: head.timestamp + BLOCK_SECONDS,
        base_fee_per_gas: Some(base_fee),
        ..head.clone()
    }
}

pub struct Trial<'a> {
    pub call: GenericTransaction,
    pub state: &'a State,
    /// The call sees the number, the time and the fees of this block.
    pub block: BlockHeader,
}

impl Trial<'_> {
    pub fn output(&self) -> Result<Value, RpcErr> {
        let gas = self.call.gas.unwrap_or(POST_OSAKA_GAS_LIMIT_CAP).min(MAX_CALL_GAS);
        Ok(json!(format!("0x{:x}", self.succeed(gas)?.output())))
    }

    pub fn estimate(&self) -> Result<u64, RpcErr> {
        let (began, mut enough) = (Instant::now(), self.most_gas()?);
        let mut too_little = self.succeed(enough)?.gas_used() - 1;
        let mut next = too_little + 1;
        while enough - too_little > enough / ESTIMATE_PARTS && began.elapsed() < ESTIMATE_TIME {
            match self.run(next) {
                Ok((result, _)) if result.is_success() => enough = next,
                Ok(_) | Err(EvmError::Transaction(_)) => too_little = next,
                Err(error) => return Err(error.into()),
            }
            next = too_little.midpoint(enough).min(2 * too_little);
        }
        Ok(enough)
    }

    /// What is enough even if the block comes late, where `gas` is enough on time. A call that would then fail anyway, as for
    /// a deadline, gets no more.
    pub fn allow_for_delay(mut self, gas: u64) -> u64 {
        self.block.timestamp += SKIPPED_SLOTS * BLOCK_SECONDS;
        if self.succeed(gas).is_ok() { gas } else { self.estimate().map_or(gas, |late| late.max(gas)) }
    }

    pub fn access_list(mut self) -> Result<Value, RpcErr> {
        let gas = self.most_gas()?;
        (_, self.call.access_list) = self.run(gas)?;
        let (result, _) = self.run(gas)?;
        let mut answer = json!({ "accessList": self.call.access_list, "gasUsed": quantity(result.gas_used()) });
        match result {
            ExecutionResult::Success { .. } => {}
            ExecutionResult::Revert { .. } => answer["error"] = json!("Transaction Reverted"),
            ExecutionResult::Halt { reason, .. } => answer["error"] = json!(reason),
        }
        Ok(answer)
    }

    /// What a transaction may have, and its sender can pay for at its fee cap.
    fn most_gas(&self) -> Result<u64, RpcErr> {
        let GenericTransaction { from, value, gas, gas_price, max_fee_per_gas, .. } = self.call;
        let account = self.state.account(from)?;
        let price = gas_price.max(U256::from(max_fee_per_gas.unwrap_or(0)));
        let most = gas.unwrap_or(u64::MAX).min(self.block.gas_limit).min(POST_OSAKA_GAS_LIMIT_CAP);
        let paid = account.balance.saturating_sub(value).checked_div(price).and_then(|gas| u64::try_from(gas).ok());
        // With less than a transfer's gas, the error should speak of funds.
        Ok(paid.filter(|paid| (TRANSFER_GAS..most).contains(paid)).unwrap_or(most))
    }

    fn succeed(&self, gas: u64) -> Result<ExecutionResult, RpcErr> {
        match self.run(gas)?.0 {
            ExecutionResult::Revert { output, .. } => Err(RpcErr::Revert { data: format!("0x{output:x}") }),
            ExecutionResult::Halt { reason, gas_used } => Err(RpcErr::Halt { reason, gas_used }),
            success => Ok(success),
        }
    }

    /// Also gives the storage that it has touched.
    fn run(&self, gas: u64) -> Result<(ExecutionResult, Vec<AccessListEntry>), EvmError> {
        let (mut evm, transaction) = (Evm::new_for_l1(self.state.clone(), Arc::new(NativeCrypto)), self.transaction()?);
        let tracer = LevmCallTracer::disabled();
        let mut vm = VM::new(self.environment(gas)?, &mut evm.db, &transaction, tracer, VMType::L1, &NativeCrypto)?;
        vm.hooks = vec![Rc::new(RefCell::new(Lenient))];
        Ok((vm.execute().map_err(in_known_words)?.into(), vm.substate.make_access_list()))
    }

    /// The machine takes the sender, the gas and the fees from its environment.
    fn transaction(&self) -> Result<Transaction, EvmError> {
        let GenericTransaction { to, value, input: data, access_list, authorization_list, .. } = self.call.clone();
        let access_list = access_list.into_iter().map(|entry| (entry.address, entry.storage_keys)).collect();
        match (authorization_list, to) {
            (None, to) => Ok(Transaction::EIP1559Transaction(EIP1559Transaction {
                to,
                value,
                data,
                access_list,
                ..Default::default()
            })),
            (Some(list), TxKind::Call(to)) => {
                let authorization_list = list.into_iter().map(Into::into).collect();
                let fields =
                    EIP7702Transaction { to, value, data, access_list, authorization_list, ..Default::default() };
                Ok(Transaction::EIP7702Transaction(fields))
            }
            (Some(_), TxKind::Create) => {
                Err(EvmError::Transaction("a call with authorizations needs a recipient".into()))
            }
        }
    }

    fn environment(&self, gas_limit: u64) -> Result<Environment, EvmError> {
        let (Trial { call, block, .. }, chain) = (self, self.state.get_chain_config()?);
        let (config, base_fee) = (EVMConfig::new_from_chain_config(&chain, block), block.base_fee_per_gas.unwrap_or(0));
        let offered = base_fee.saturating_add(call.max_priority_fee_per_gas.unwrap_or(0));
        let capped = offered.min(call.max_fee_per_gas.unwrap_or(0));
        let gas_price = if call.gas_price.is_zero() { capped.into() } else { call.gas_price };
        Ok(Environment {
            origin: call.from,
            gas_limit,
            gas_price,
            // A call that names no price pays nothing.
            base_fee_per_gas: if gas_price.is_zero() { U256::zero() } else { base_fee.into() },
            tx_max_fee_per_gas: call.max_fee_per_gas.map(U256::from),
            tx_max_priority_fee_per_gas: call.max_priority_fee_per_gas.map(U256::from),
            tx_max_fee_per_blob_gas: call.max_fee_per_blob_gas,
            tx_blob_hashes: call.blob_versioned_hashes.clone(),
            disable_nonce_check: true,
            config,
            chain_id: chain.chain_id.into(),
            block_number: block.number,
            block_gas_limit: block.gas_limit,
            coinbase: block.coinbase,
            timestamp: block.timestamp,
            difficulty: block.difficulty,
            prev_randao: Some(block.prev_randao),
            base_blob_fee_per_gas: get_base_fee_per_blob_gas(block.excess_blob_gas, &config)?,
            block_excess_blob_gas: block.excess_blob_gas,
            block_blob_gas_used: block.blob_gas_used,
            ..Environment::default()
        })
    }
}

/// Wallets go by geth's words, and take any others for a revert.
fn in_known_words(error: VMError) -> EvmError {
    use TxValidationError::*;
    let words = match error {
        VMError::TxValidation(InsufficientAccountFunds) => "insufficient funds for gas * price + value",
        VMError::TxValidation(IntrinsicGasTooLow | IntrinsicGasBelowFloorGasCost) => "intrinsic gas too low",
        VMError::TxValidation(InsufficientMaxFeePerGas) => "max fee per gas less than block base fee",
        VMError::TxValidation(PriorityGreaterThanMaxFeePerGas { .. }) => {
            "max priority fee per gas higher than max fee per gas"
        }
        other => return other.into(),
    };
    EvmError::Transaction(words.into())
}

/// Checks a call as a transaction, but lets a contract send it, and lets it have more gas than a block.
struct Lenient;

impl Hook for Lenient {
    fn prepare_execution(&mut self, vm: &mut VM<'_>) -> Result<(), VMError> {
        let (sender, block_gas) = (vm.env.origin, mem::replace(&mut vm.env.block_gas_limit, u64::MAX));
        let code_hash = vm.db.get_account(sender)?.info.code_hash;
        if code_hash == *EMPTY_KECCAK_HASH || code_has_delegation(vm.db.get_code(code_hash)?.code())? {
            DefaultHook.prepare_execution(vm)?;
        } else {
            vm.db.get_account_mut(sender)?.info.code_hash = *EMPTY_KECCAK_HASH;
            DefaultHook.prepare_execution(vm)?;
            vm.db.get_account_mut(sender)?.info.code_hash = code_hash;
            if vm.tx.to() == TxKind::Call(sender) {
                set_bytecode_and_code_address(vm)?;
            }
        }
        vm.env.block_gas_limit = block_gas;
        Ok(())
    }

    fn finalize_execution(&mut self, vm: &mut VM<'_>, report: &mut ContextResult) -> Result<(), VMError> {
        DefaultHook.finalize_execution(vm, report)
    }
}
