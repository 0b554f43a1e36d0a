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
    let answer =
        async || r#"[{"id":0,"result":{"head":0,"shown":0}},{"id":1,"result":{"nonce":"0x0","balance":"0x0"}}]"#;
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

#[tokio::test]
async fn an_early_nonce_is_refused_before_version_6_and_when_the_adapter_has_no_room() {
    tokio::join!(assert_refused(WAITING_RULES - 1, 0), assert_refused(WAITING_RULES, AHEAD_BYTES));
}
