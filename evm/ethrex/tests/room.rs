//! The adapter's room, with the real engine's trials.

mod support;

use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind, bytes};
use support::{Ethrex, Wallet, payment};
use tidewater_evm::{
    genesis::{CHAIN_ID, GAS_LIMIT, with_funds},
    room::Room,
    transaction::decode,
};
use tokio::time::timeout;

const SENDER: Wallet = Wallet(0);

#[tokio::test]
async fn room_goes_by_the_gas_that_is_used() {
    let ethrex = Ethrex::new(&with_funds(CHAIN_ID, [SENDER.address()])).await;
    let transfer = TxEip1559 { gas_limit: GAS_LIMIT / 125, ..payment(Address::ZERO, 0) };
    let run = |input| TxEip1559 { to: TxKind::Create, input, ..transfer.clone() };
    let (reverting, burning) = (run(bytes!("5f5ffd")), run(bytes!("fe")));
    for (transaction, fitting) in [(transfer, 800), (reverting, 800), (burning, 125)] {
        let (room, mut shares) = (Room::new(ethrex.engine.clone()), Vec::new());
        let transaction = decode(&SENDER.sign(transaction), CHAIN_ID).unwrap();
        let take =
            |seconds| timeout(Duration::from_secs(seconds), room.take(&transaction, SENDER.address(), GAS_LIMIT));
        for _ in 0..fitting {
            shares.push(take(60).await.expect("there is no room"));
        }
        assert!(fitting == 800 || take(1).await.is_err(), "a slot is overfilled");
    }
}
