//! What the engine tells Prometheus.

use std::time::Instant;

use ethrex_rpc::RpcErr;
use ethrex_storage::Store;
use tidewater_evm::metrics::{self, CALLS};

use crate::view::head;

pub fn timed<T>(method: &'static str, call: impl FnOnce() -> Result<T, RpcErr>) -> Result<T, RpcErr> {
    let (began, result) = (Instant::now(), call());
    let outcome = if result.is_ok() { "result" } else { "error" };
    CALLS.with_label_values(&[method, outcome]).observe(began.elapsed().as_secs_f64());
    result
}

pub async fn page(store: &Store) -> Result<String, RpcErr> {
    let (head, settled) = (head(store).await?, store.get_finalized_block_number().await?.unwrap_or(0));
    let (fullness, base_fee) = (head.gas_used as f64 / head.gas_limit as f64, head.base_fee_per_gas.unwrap_or(0));
    Ok(metrics::page([
        ("tidewater_ethrex_latest_block", "The number of the last closed block.", head.number as f64),
        ("tidewater_ethrex_finalized_block", "The number of the last settled block.", settled as f64),
        ("tidewater_ethrex_gas_used_ratio", "The share of its gas limit that the last block used.", fullness),
        ("tidewater_ethrex_base_fee_wei", "The last block's base fee.", base_fee as f64),
    ]))
}
