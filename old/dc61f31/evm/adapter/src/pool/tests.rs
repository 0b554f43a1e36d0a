use alloy_consensus::{SignableTransaction, TxEip1559, crypto::secp256k1::sign_message};
use alloy_eips::Encodable2718;
use alloy_rpc_types_engine::JwtSecret;
use axum::{Router, routing};
use tidewater_client::{Cursor, read_genesis};
use tidewater_rules::{Genesis, Position, Slot};
use tokio::{net::TcpListener, time::sleep};

use super::*;
use crate::{carry::WAITING_RULES, genesis::CHAIN_ID, head::Head};

/// It calls every account empty.
async fn engine() -> Engine {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = async || r#"[{"id":0,"result":"0x0"},{"id":1,"result":{"nonce":"0x0","balance":"0x0"}}]"#;
    tokio::spawn(axum::serve(listener, Router::new().route("/", routing::post(answer))).into_future());
    Engine::new(url.parse().unwrap(), JwtSecret::random()).unwrap()
}

/// With a gateway that never answers.
async fn pool(version: u32, head: &Head) -> (Arc<Pool>, TcpListener) {
    let genesis = read_genesis(std::path::Path::new("../../vectors/genesis.json")).unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateways = [format!("http://{}", silent.local_addr().unwrap())];
    let client = Client::new(Genesis { version, grace_ms: 0, ..genesis }, gateways).unwrap();
    (Arc::new(Pool::new(client, SecretKey::from_seed([1; 32]), CHAIN_ID, engine().await, head.subscribe())), silent)
}

fn early() -> TxEnvelope {
    let early =
        TxEip1559 { chain_id: CHAIN_ID, nonce: 1, gas_limit: 21_000, to: Address::ZERO.into(), ..Default::default() };
    let signature = sign_message(B256::repeat_byte(1), early.signature_hash()).unwrap();
    early.into_signed(signature).into()
}

/// Sends an early nonce that holds up reads, while so many bytes wait already.
async fn assert_refused(version: u32, waiting_bytes: usize) {
    let head = Head::default();
    let closed: Cursor = format!("1.0.3.0.0.{0}.{0}", "00".repeat(32)).parse().unwrap();
    head.set(Some(&Block { gas_limit: 30_000, origin: closed.into(), ..Block::default() }));
    let (pool, _gateway) = pool(version, &head).await;
    pool.ahead_room.forget_permits(waiting_bytes);
    let drive = async {
        for slot in 1.. {
            head.pass(Position { slot: Slot(slot), sequence: 0 });
            sleep(Duration::from_millis(20)).await;
        }
    };

    let raw = early().encoded_2718().into();
    tokio::select! {
        sent = pool.submit(&raw, true) => assert_eq!(sent.err().map(|error| error.code), Some(RpcError::NONCE_GAP)),
        never = head.watch(|| async { Position::default() }) => match never {},
        () = drive => unreachable!(),
    }
}

/// A known issue: see docs/known-issues.md.
#[tokio::test]
async fn an_early_nonce_is_refused_before_version_6_and_beyond_1_mib() {
    tokio::join!(assert_refused(WAITING_RULES - 1, 0), assert_refused(WAITING_RULES, WAITING_BYTES));
}

fn keep_early(pool: &Arc<Pool>, nonce: u64) -> Submission {
    let (transaction, from, hash, raw) = (early(), Address::ZERO, B256::with_last_byte(nonce as u8), Bytes::new());
    let entry = Transaction::sign(pool.client.verifier().chain(), &pool.key, 0, Slot(1), b"raw").unwrap();
    let (promise, has_left) = Default::default();
    let pending = Arc::new(Pending { transaction: transaction.clone(), from, entry, promise, has_left });
    let (claim, account) =
        (Claim { nonce, next_nonce: nonce + 1, ..Claim::of(&transaction, from) }, pool.account(from));
    let submission = Submission { raw, transaction, hash, from, claim, account };
    pool.keep_skipped(&submission, &pending);
    submission
}

#[tokio::test]
async fn a_skipped_transaction_outlasts_the_blocks_of_a_catch_up() {
    let (pool, _gateway) = pool(WAITING_RULES, &Head::default()).await;
    let submission = keep_early(&pool, 1);
    (1..100).for_each(|slot| pool.finalize(&Draft { slot: Slot(slot), ..Draft::default() }));
    assert!(!pool.let_go(&submission, at_nonce(0)));
}

#[tokio::test]
async fn a_transaction_is_kept_for_as_long_as_the_nonces_before_it_are_running() {
    let (pool, _gateway) = pool(WAITING_RULES, &Head::default()).await;
    let [_, behind, past_a_gap] = [1, 2, 4].map(|nonce| keep_early(&pool, nonce));
    let dropped_at = |slot: u64, nonce: u64| {
        (1..slot).for_each(|slot| pool.kept.lock().finalize(Slot(slot), true, |_| false));
        [&behind, &past_a_gap].map(|kept| pool.get(&kept.hash).is_none() || pool.let_go(kept, at_nonce(nonce)))
    };
    assert_eq!([dropped_at(1, 0), dropped_at(40, 1), dropped_at(80, 1)], [[false, false], [false, true], [true, true]]);
}

#[test]
fn only_its_own_faults_use_up_a_kept_transactions_blocks() {
    let errors = [
        RpcError::refused("fee"),
        RpcError::nonce_gap(0, 1),
        no_room(),
        RpcError::behind(),
        RpcError::unavailable("down"),
    ];
    assert_eq!(errors.map(|error| kept::is_verdict(&error)), [true, true, false, false, false]);
}

fn at_nonce(nonce: u64) -> Option<State> {
    Some(State { block: 0, nonce, balance: alloy_primitives::U256::MAX })
}
