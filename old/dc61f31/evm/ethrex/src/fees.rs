//! What wallets are advised to pay.

use ethrex_common::types::{BlockHeader, ELASTICITY_MULTIPLIER, MIN_GAS_TIP, calculate_base_fee_per_gas};

/// A tip buys no place here. Ethrex advises what others have paid, so one high tip would be copied for good.
pub const TIP: u64 = MIN_GAS_TIP;

/// Enough for a trial at `head`, and for the block after it.
pub fn gas_price(head: &BlockHeader) -> u64 {
    let fee = head.base_fee_per_gas.unwrap_or(0);
    let next = calculate_base_fee_per_gas(head.gas_limit, head.gas_limit, head.gas_used, fee, ELASTICITY_MULTIPLIER);
    fee.max(next.unwrap_or(0)).saturating_add(TIP)
}
