//! Transfers a second: through the Engine API alone, and from wallets' calls through a devnet to their blocks.
//!
//! `TIDEWATER=PROGRAM cargo bench --bench transfers [-- TRANSFERS]`

#[path = "../tests/support/mod.rs"]
mod support;

use std::{
    env, fs,
    path::Path,
    time::{Duration, Instant},
};

use alloy_primitives::{B256, Bytes, U64};
use alloy_rpc_types_engine::JwtSecret;
use rayon::prelude::*;
use serde_json::Value;
use support::{Ethrex, Wallet, payment, start};
use tempfile::TempDir;
use tidewater_evm::{
    engine::Engine,
    genesis::{CHAIN_ID, with_funds},
};
use tokio::{process::Command, task::JoinSet, time::sleep};

const ACCOUNTS: usize = 10_000;
/// Each caller has its own accounts, and one batch of calls under way.
const CALLERS: usize = 20;
const BATCH: usize = 100;
const BLOCK_SIZES: [usize; 3] = [8_000, 24_000, 60_000];

#[tokio::main]
async fn main() {
    let count = env::args().find_map(|argument| argument.parse().ok()).unwrap_or(1_200_000);
    let node = fs::canonicalize(env::var("TIDEWATER").expect("TIDEWATER names the node's program")).unwrap();
    let addresses: Vec<_> = (0..ACCOUNTS as u64).into_par_iter().map(|n| Wallet(n).address()).collect();
    let transfer = |n: usize| {
        let (from, nonce) = (n % ACCOUNTS, n / ACCOUNTS);
        Wallet(from as u64).sign(payment(addresses[(from + nonce + 1) % ACCOUNTS], nonce as u64))
    };
    let transfers: Vec<_> = (0..count).into_par_iter().map(transfer).collect();
    let genesis = with_funds(CHAIN_ID, addresses.iter().copied());

    for skipped in [1_000, 10_000, 100_000].map(|skipped: usize| skipped.min(count)) {
        let time = alone(&with_funds(CHAIN_ID, []), &transfers[..skipped], skipped, 0).await;
        println!("skipping {skipped} unfunded transfers: {:.1} us each", time * 1e6 / skipped as f64);
    }
    let mut best = f64::MAX;
    for size in BLOCK_SIZES {
        let time = alone(&genesis, &transfers, size, count).await;
        println!("the engine alone, in blocks of {size}: {:.0} a second", count as f64 / time);
        best = best.min(time);
    }
    let time = through_adapter(&node, &genesis, &transfers).await;
    println!(
        "through the adapter: {:.0} a second, {:.0}% of the engine's best",
        count as f64 / time,
        100. * best / time
    );
}

/// Seconds.
async fn alone(genesis: &Value, transfers: &[Bytes], block_size: usize, valid: usize) -> f64 {
    let mut ethrex = Ethrex::new(genesis).await;
    let (began, mut ran) = (Instant::now(), 0);
    for block in transfers.chunks(block_size) {
        ran += ethrex.execute(block).await;
    }
    let time = began.elapsed().as_secs_f64();
    assert_eq!(ran, valid);
    ethrex.process.kill().await.unwrap();
    ethrex.dir.close().unwrap();
    time
}

/// Seconds from the first call until a block has the last transfer.
async fn through_adapter(node: &Path, genesis: &Value, transfers: &[Bytes]) -> f64 {
    let dir = TempDir::new().unwrap();
    fs::create_dir(dir.path().join("evm")).unwrap();
    fs::write(dir.path().join("evm/genesis.json"), genesis.to_string()).unwrap();
    let mut devnet = Command::new(Path::new(env!("CARGO_BIN_EXE_tidewater-ethrex")).with_file_name("tidewater-evm"));
    devnet.args(["devnet", "--listen", "127.0.0.1:0", "--dir"]).arg(dir.path()).arg("--tidewater").arg(node);
    let (mut devnet, url) = start(devnet.args(["--", "--followers", "1"])).await;
    // The adapter ignores the token.
    let adapter = Engine::new(url.parse().unwrap(), JwtSecret::random()).unwrap();

    let (began, mut callers) = (Instant::now(), JoinSet::new());
    for caller in 0..CALLERS {
        let batches = Vec::from_iter(transfers.chunks(BATCH).skip(caller).step_by(CALLERS).map(<[Bytes]>::to_vec));
        let adapter = adapter.clone();
        callers.spawn(async move {
            for batch in batches {
                let calls = || batch.iter().map(|raw| ("eth_sendRawTransaction", [raw])).collect();
                while let Err(error) = adapter.batch::<B256>(calls()).await {
                    assert_eq!(error.message, "txpool is full");
                }
            }
        });
    }
    callers.join_all().await;
    let (mut number, mut ran, sent) = (0, 0, Instant::now());
    while ran < transfers.len() {
        assert!(sent.elapsed() < Duration::from_secs(120), "only {ran} transfers have run");
        match adapter.call::<Option<U64>>("eth_getBlockTransactionCountByNumber", [U64::from(number)]).await.unwrap() {
            Some(count) => (number, ran) = (number + 1, ran + count.to::<usize>()),
            None => sleep(Duration::from_millis(20)).await,
        }
    }
    let time = began.elapsed().as_secs_f64();
    devnet.kill().await.unwrap();
    time
}
