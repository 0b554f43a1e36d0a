//! What wallets are advised to pay.

use ethrex_common::{
    U256,
    constants::POST_OSAKA_GAS_LIMIT_CAP,
    types::{BlockHeader, ELASTICITY_MULTIPLIER, GenericTransaction, MIN_GAS_TIP, calculate_base_fee_per_gas},
};
use ethrex_rpc::RpcErr;
use ethrex_storage::Store;
use serde_json::Value;

use crate::reads::quantity;

/// A tip buys no place here. Ethrex advises what others have paid, so one high tip would be copied for good.
pub const TIP: u64 = MIN_GAS_TIP;
const TRANSFER_GAS: u64 = 21_000;

/// Enough for a trial at `head`, and for the block after it.
pub fn gas_price(head: &BlockHeader) -> u64 {
    let fee = head.base_fee_per_gas.unwrap_or(0);
    let next = calculate_base_fee_per_gas(head.gas_limit, head.gas_limit, head.gas_used, fee, ELASTICITY_MULTIPLIER);
    fee.max(next.unwrap_or(0)).saturating_add(TIP)
}

/// Gives a trial no more gas than its sender can pay for at its fee cap. Ethrex tries the most that any transaction may have.
pub async fn cap_gas(call: &mut Value, block: &BlockHeader, store: &Store) -> Result<(), RpcErr> {
    let GenericTransaction { from, value, gas, gas_price, max_fee_per_gas, .. } = serde_json::from_value(call.clone())?;
    let balance = store.get_account_state(block.number, from).await?.unwrap_or_default().balance;
    let price = gas_price.max(U256::from(max_fee_per_gas.unwrap_or(0)));
    let most = gas.unwrap_or(u64::MAX).min(block.gas_limit).min(POST_OSAKA_GAS_LIMIT_CAP);
    let paid = balance.saturating_sub(value).checked_div(price).and_then(|gas| u64::try_from(gas).ok());
    // With less than a transfer's gas, the error should speak of funds.
    if let Some(paid) = paid.filter(|paid| (TRANSFER_GAS..most).contains(paid)) {
        call["gas"] = quantity(paid);
    }
    Ok(())
}
