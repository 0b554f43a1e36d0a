//! What a kill or a failing disk leaves in the engine's folder must not keep it from working.

mod support;

use std::{fs, time::Duration};

use alloy_primitives::{Address, B256, U64, keccak256};
use alloy_rpc_types_engine::ForkchoiceState;
use ethrex_common::{H256, types::BlockHeader};
use ethrex_storage::{
    EngineType, STORE_METADATA_FILENAME, Store,
    api::tables::{HEADERS, MISC_VALUES},
};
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
async fn an_engine_starts_after_a_kill_between_its_first_head_and_that_block() {
    let dir = folder();
    let mut store = Store::new(dir.path().join("data"), EngineType::RocksDB).unwrap();
    let genesis = serde_json::from_slice(&fs::read(dir.path().join("genesis.json")).unwrap()).unwrap();
    store.add_initial_state(genesis).await.unwrap();
    let lost = BlockHeader { number: 1, ..Default::default() };
    store.add_block_header(lost.hash(), lost.clone()).await.unwrap();
    store.forkchoice_update(Vec::new(), 1, lost.hash(), None, None).await.unwrap();
    // The key is the hash in RLP.
    store.delete(HEADERS, [&[0xa0], lost.hash().as_bytes()].concat()).unwrap();
    drop(store);
    pay(&mut Ethrex::open(dir).await).await;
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

/// The engine of 0.4.0 left no note of what it skipped.
#[tokio::test]
async fn what_an_earlier_release_has_skipped_can_be_found() {
    let (mut ethrex, early) = (Ethrex::open(folder()).await, PAYER.sign(payment(Address::ZERO, 1)));
    let offered_to = async |ethrex: &Ethrex| -> Option<U64> {
        ethrex.engine.call("tw_offeredTo", [keccak256(&early)]).await.unwrap()
    };
    ethrex.execute(std::slice::from_ref(&early)).await;
    assert_eq!(offered_to(&ethrex).await, Some(U64::ONE));
    ethrex.process.kill().await.unwrap();
    let store = Store::new(ethrex.dir.path().join("data"), EngineType::RocksDB).unwrap();
    store.delete(MISC_VALUES, [b"tidewater/skips/", &keccak256(&early)[..]].concat()).unwrap();
    store.delete(MISC_VALUES, b"tidewater/unnoted".into()).unwrap();
    drop(store);

    let ethrex = Ethrex::open(ethrex.dir).await;
    let unknown = async |hash: B256| ethrex.engine.call::<Option<U64>>("tw_offeredTo", [hash]).await;
    assert!(unknown(keccak256(&early)).await.unwrap_err().to_string().contains("cannot tell"));
    ethrex.engine.call::<u64>("tw_noteEarlier", (0, [[keccak256(&early)]])).await.unwrap();
    assert_eq!((offered_to(&ethrex).await, unknown(B256::ZERO).await), (Some(U64::ONE), Ok(None)));
}
