//! Transfers a second: through the Engine API alone, and from wallets' calls through a devnet to their blocks.
//! The engine has a quarter of the cores to itself both times.
//!
//! `TIDEWATER=PROGRAM cargo bench --bench transfers [-- TRANSFERS [BLOCK_SIZE...]]`

#[path = "../tests/support/mod.rs"]
mod support;

use std::{
    env, fs,
    path::Path,
    time::{Duration, Instant},
};

use alloy_primitives::{B256, Bytes, U64, keccak256};
use alloy_rpc_types_engine::JwtSecret;
use rayon::prelude::*;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::Value;
use support::{Ethrex, Wallet, payment, start};
use tidewater_evm::{
    engine::{Engine, NO_PARAMS},
    genesis::{CHAIN_ID, with_funds},
};
use tokio::{process::Command, task::JoinSet, time::sleep};

const ACCOUNTS: usize = 10_000;
/// Each caller has its own accounts, and one batch of calls under way.
const CALLERS: usize = 20;
const BATCH: usize = 100;
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);
const BLOCK_SIZES: [usize; 3] = [8_000, 24_000, 60_000];

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let numbers = Vec::from_iter(env::args().filter_map(|argument| argument.parse().ok()));
    let count = numbers.first().copied().unwrap_or(1_200_000);
    let sizes = if numbers.len() > 1 { &numbers[1..] } else { &BLOCK_SIZES };
    let node = fs::canonicalize(env::var("TIDEWATER").expect("TIDEWATER names the node's program")).unwrap();
    let addresses: Vec<_> = (0..ACCOUNTS as u64).into_par_iter().map(|n| Wallet(n).address()).collect();
    let transfer = |n: usize| {
        let (from, nonce) = (n % ACCOUNTS, n / ACCOUNTS);
        Wallet(from as u64).sign(payment(addresses[(from + nonce + 1) % ACCOUNTS], nonce as u64))
    };
    let transfers: Vec<_> = (0..count).into_par_iter().map(transfer).collect();
    let genesis = with_funds(CHAIN_ID, addresses.iter().copied());
    let cores = Cores::split();

    for skipped in [1_000, 10_000, 100_000].map(|skipped: usize| skipped.min(count)) {
        let time = alone(cores.start_engine(&with_funds(CHAIN_ID, [])).await, &transfers[..skipped], skipped, 0).await;
        println!("skipping {skipped} unfunded transfers: {:.1} us each", time * 1e6 / skipped as f64);
    }
    let mut best = f64::MAX;
    for &size in sizes {
        let time = alone(cores.start_engine(&genesis).await, &transfers, size, count).await;
        println!("the engine alone, in blocks of {size}: {:.0} a second", count as f64 / time);
        best = best.min(time);
    }
    let time = through_adapter(cores.start_engine(&genesis).await, &node, &transfers).await;
    println!(
        "through the adapter: {:.0} a second, {:.0}% of the engine's best",
        count as f64 / time,
        100. * best / time
    );
}

struct Cores {
    engine: CpuSet,
    others: CpuSet,
}

impl Cores {
    fn split() -> Cores {
        let allowed = sched_getaffinity(None).unwrap();
        let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)));
        assert!(all.len() >= 4, "this needs four cores");
        let (mut engine, mut others) = (CpuSet::new(), allowed);
        for &core in &all[..all.len() / 4] {
            engine.set(core);
            others.unset(core);
        }
        println!("the engine has {} of {} cores", engine.count(), all.len());
        Cores { engine, others }
    }

    /// Children inherit this thread's cores.
    async fn start_engine(&self, genesis: &Value) -> Ethrex {
        sched_setaffinity(None, &self.engine).unwrap();
        let ethrex = Ethrex::new(genesis).await;
        sched_setaffinity(None, &self.others).unwrap();
        ethrex
    }
}

/// Seconds.
async fn alone(mut ethrex: Ethrex, transfers: &[Bytes], block_size: usize, valid: usize) -> f64 {
    let (began, mut ran) = (Instant::now(), 0);
    for block in transfers.chunks(block_size) {
        ran += ethrex.execute(block).await;
    }
    let time = began.elapsed().as_secs_f64();
    assert_eq!(ran, valid);
    if let Some(last) = transfers[..valid].chunks(block_size).next_back() {
        let (began, sample) = (Instant::now(), Vec::from_iter(last.iter().step_by(100)));
        for raw in &sample {
            let receipt: Value = ethrex.engine.call("eth_getTransactionReceipt", [keccak256(raw)]).await.unwrap();
            assert_eq!(receipt["transactionHash"], keccak256(raw).to_string());
        }
        println!("{} receipts from a block of {}: {:.2?}", sample.len(), last.len(), began.elapsed());
    }
    ethrex.process.kill().await.unwrap();
    time
}

/// Seconds from the first call until a block has the last transfer.
async fn through_adapter(mut ethrex: Ethrex, node: &Path, transfers: &[Bytes]) -> f64 {
    let run = async |program: &Path, args: &str| {
        start(Command::new(program).args(args.split(' ')).current_dir(&ethrex.dir)).await
    };
    let (mut devnet, gateway) = run(node, "devnet --dir net").await;
    let program = Path::new(env!("CARGO_BIN_EXE_tidewater-ethrex")).with_file_name("tidewater-evm");
    let files = "--genesis net/genesis.json --key net/funded.key --jwt-secret jwt.hex";
    let (mut process, url) =
        run(&program, &format!("run {files} --node {gateway} --engine {} --listen 127.0.0.1:0", ethrex.url)).await;
    // The adapter ignores the token.
    let adapter = Engine::new(url.parse().unwrap(), JwtSecret::random()).unwrap();
    let started = Instant::now();
    while adapter.call("eth_syncing", NO_PARAMS).await != Ok(false) {
        assert!(started.elapsed() < PATIENCE, "the adapter is not ready");
        sleep(POLL).await;
    }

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
        assert!(sent.elapsed() < PATIENCE, "only {ran} transfers have run");
        match adapter.call::<Option<U64>>("eth_getBlockTransactionCountByNumber", [U64::from(number)]).await.unwrap() {
            Some(count) => (number, ran) = (number + 1, ran + count.to::<usize>()),
            None => sleep(POLL).await,
        }
    }
    let time = began.elapsed().as_secs_f64();
    for child in [&mut process, &mut devnet, &mut ethrex.process] {
        child.kill().await.unwrap();
    }
    time
}
