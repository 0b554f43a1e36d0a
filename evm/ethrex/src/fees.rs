//! What wallets are advised to pay.

use ethrex_common::types::{BlockHeader, ELASTICITY_MULTIPLIER, MIN_GAS_TIP, calculate_base_fee_per_gas};

/// A tip buys no place here. Ethrex advises what others have paid, so one high tip would be copied for good.
pub const TIP: u64 = MIN_GAS_TIP;

pub fn next_base_fee(head: &BlockHeader) -> u64 {
    let fee = head.base_fee_per_gas.unwrap_or(0);
    calculate_base_fee_per_gas(head.gas_limit, head.gas_limit, head.gas_used, fee, ELASTICITY_MULTIPLIER).unwrap_or(fee)
}

/// Enough for a call at `head`, and for the block after it.
pub fn gas_price(head: &BlockHeader) -> u64 {
    head.base_fee_per_gas.unwrap_or(0).max(next_base_fee(head)).saturating_add(TIP)
}
