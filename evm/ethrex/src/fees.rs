//! The next base fee, and what wallets are advised to pay.

use ethrex_common::types::{BlockHeader, ELASTICITY_MULTIPLIER, MIN_GAS_TIP, calculate_base_fee_per_gas};
use ethrex_storage::{Store, error::StoreError};

use crate::notes;

/// A tip buys no place here. Ethrex advises what others have paid, so one high tip would be copied for good.
pub const TIP: u64 = MIN_GAS_TIP;

/// The base fee after a block whose load is as of so much `gas`.
pub fn base_fee_after(block: &BlockHeader, gas: u64) -> u64 {
    let fee = block.base_fee_per_gas.unwrap_or(0);
    calculate_base_fee_per_gas(block.gas_limit, block.gas_limit, gas, fee, ELASTICITY_MULTIPLIER).unwrap_or(fee)
}

pub fn next_base_fee(closed: &BlockHeader, store: &Store) -> Result<u64, StoreError> {
    Ok(notes::next_base_fee(closed.hash(), store)?.unwrap_or_else(|| base_fee_after(closed, closed.gas_used)))
}

/// Enough for a call at `head`, and for the block after it.
pub fn gas_price(head: &BlockHeader, store: &Store) -> Result<u64, StoreError> {
    Ok(head.base_fee_per_gas.unwrap_or(0).max(next_base_fee(head, store)?).saturating_add(TIP))
}
