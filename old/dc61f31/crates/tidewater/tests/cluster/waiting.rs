//! What calls cost a node while they wait for a ledger that is down.

use futures_util::future::join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::{Error, Rpc, wire::Cause};

use crate::harness::*;

async fn resident_bytes(api: &str) -> f64 {
    let metrics = eventually("it gives its metrics", async || get(api, "/metrics").await).await;
    metrics.lines().find_map(|line| line.strip_prefix("process_resident_memory_bytes ")?.parse().ok()).unwrap()
}

/// Dead replicas refuse each new connection at once, and each attempt's endpoint lingers for some seconds.
#[tokio::test]
async fn calls_to_a_dead_ledger_take_little_memory() {
    let mut bench = Bench::start(8, 0).await;
    for name in ["ledger-0", "ledger-1", "ledger-2"] {
        bench.stop(name, Signal::KILL).await;
    }
    let api = &bench.node("gateway-0").api;
    let (node, before) = (Rpc::new(api).unwrap(), resident_bytes(api).await);
    for answer in join_all((0..64).map(|_| node.call_within::<Value>("tw_ledger", json!({}), PATIENCE))).await {
        assert!(matches!(answer, Err(Error::Rpc(error)) if error.cause() == Cause::LedgerUnavailable));
    }
    let grown = resident_bytes(api).await - before;
    assert!(grown < 128e6, "{grown} bytes");
}
