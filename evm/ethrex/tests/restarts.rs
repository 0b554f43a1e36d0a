//! What a kill or a failing disk leaves in the engine's folder must not keep it from working.

mod support;

use std::{fs, time::Duration};

use alloy_primitives::Address;
use alloy_rpc_types_engine::ForkchoiceState;
use ethrex_common::H256;
use ethrex_storage::{EngineType, STORE_METADATA_FILENAME, Store};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use support::{Ethrex, Wallet, payment};
use tempfile::TempDir;
use tidewater_evm::genesis::{CHAIN_ID, with_funds};
use tokio::time::timeout;

const PAYER: Wallet = Wallet(0);

fn folder() -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("genesis.json"), with_funds(CHAIN_ID, [PAYER.address()]).to_string()).unwrap();
    fs::create_dir(dir.path().join("data")).unwrap();
    dir
}

async fn pay(ethrex: &mut Ethrex) {
    assert_eq!(ethrex.execute(&[PAYER.sign(payment(Address::ZERO, ethrex.head.number))]).await, 1);
}

#[tokio::test]
async fn an_engine_starts_beside_files_that_a_kill_left_empty() {
    for name in ["jwt.hex", &format!("data/{STORE_METADATA_FILENAME}")] {
        let dir = folder();
        fs::write(dir.path().join(name), "").unwrap();
        pay(&mut Ethrex::open(dir).await).await;
    }
}

#[tokio::test]
async fn a_block_that_once_failed_is_executed_again() {
    let mut sound = Ethrex::new(&with_funds(CHAIN_ID, [PAYER.address()])).await;
    let (dir, parent) = (folder(), H256(sound.head.hash.0));
    pay(&mut sound).await;
    // This is what ethrex writes after any error in a block's execution, such as a failed read.
    let store = Store::new(dir.path().join("data"), EngineType::RocksDB).unwrap();
    store.set_latest_valid_ancestor(H256(sound.head.hash.0), parent).await.unwrap();
    drop(store);

    let mut marked = Ethrex::open(dir).await;
    pay(&mut marked).await;
    assert_eq!(marked.head, sound.head);
}

#[tokio::test]
async fn an_engine_that_cannot_write_ends_and_resumes() {
    let mut ethrex = Ethrex::logging_to(tempfile::tempfile().unwrap().into(), folder()).await;
    pay(&mut ethrex).await;
    let engine = Pid::from_raw(ethrex.process.id().unwrap() as i32);
    prlimit(Some(engine.unwrap()), Resource::Fsize, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    _ = ethrex.engine.choose(ForkchoiceState::same_hash(ethrex.head.hash)).await;
    let ended = timeout(Duration::from_secs(60), ethrex.process.wait()).await.expect("the engine stays");
    assert_eq!(ended.unwrap().code(), Some(1));
    pay(&mut Ethrex::open(ethrex.dir).await).await;
}
