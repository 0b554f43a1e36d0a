//! The adapter's room, with the real engine's accounts.

mod support;

use std::time::Duration;

use alloy_consensus::TxEip1559;
use alloy_eips::eip4788::BEACON_ROOTS_ADDRESS;
use alloy_primitives::{Address, Bytes, TxKind, bytes};
use support::{Ethrex, Wallet, payment};
use tidewater_evm::{
    genesis::{CHAIN_ID, GAS_LIMIT, with_funds},
    room::Room,
    transaction::decode,
};
use tokio::time::timeout;

const SENDER: Wallet = Wallet(0);
/// It has used a nonce, so no contract can be made there.
const PAYEE: Address = Address::repeat_byte(1);
/// Its code uses all the gas that it gets.
const BURNER: Address = Address::repeat_byte(2);

/// A block has room for what 125 of these declare.
fn call(to: Address) -> TxEip1559 {
    TxEip1559 { gas_limit: GAS_LIMIT / 125, ..payment(to, 0) }
}

fn creation(input: Bytes) -> TxEip1559 {
    TxEip1559 { to: TxKind::Create, input, ..call(Address::ZERO) }
}

/// Takes room for so many of each, and tells whether the last kind then fits once more within a second.
async fn has_room_after(transactions: &[(TxEip1559, usize)]) -> bool {
    let mut genesis = with_funds(CHAIN_ID, [SENDER.address(), PAYEE, BURNER]);
    genesis["alloc"][BURNER.to_string()]["code"] = "0xfe".into();
    genesis["alloc"][PAYEE.to_string()]["nonce"] = "0x1".into();
    let ethrex = Ethrex::new(&genesis).await;
    let (room, mut shares, mut last) = (Room::new(ethrex.engine.clone()), Vec::new(), None);
    for (transaction, count) in transactions {
        let transaction = last.insert(decode(&SENDER.sign(transaction.clone()), CHAIN_ID).unwrap());
        for _ in 0..*count {
            let share = timeout(Duration::from_secs(60), room.take(transaction, 0, GAS_LIMIT)).await;
            shares.push(share.expect("there is no room"));
        }
    }
    timeout(Duration::from_secs(1), room.take(&last.unwrap(), 0, GAS_LIMIT)).await.is_ok()
}

#[tokio::test]
async fn transfers_need_room_only_for_the_gas_that_they_use() {
    has_room_after(&[(call(Address::ZERO), 800)]).await;
}

#[tokio::test]
async fn a_transfer_waits_until_all_that_it_declares_is_left() {
    assert!(!has_room_after(&[(creation(bytes!("fe")), 124), (call(PAYEE), 1)]).await);
}

#[tokio::test]
async fn what_may_run_code_overfills_no_slot() {
    for transaction in [creation(bytes!("fe")), call(BURNER), call(Address::with_last_byte(9))] {
        assert!(!has_room_after(&[(transaction, 125)]).await, "a slot is overfilled");
    }
}

#[tokio::test]
async fn calls_of_a_contract_that_is_not_yet_made_overfill_no_slot() {
    let burner = creation(bytes!("60fe5f5360015ff3"));
    assert!(!has_room_after(&[(burner, 1), (call(SENDER.address().create(0)), 124)]).await, "a slot is overfilled");
}

#[tokio::test]
async fn code_needs_room_only_for_the_gas_that_it_uses() {
    has_room_after(&[(creation(bytes!("5f5ffd")), 800)]).await;
    has_room_after(&[(call(BEACON_ROOTS_ADDRESS), 400), (call(Address::ZERO), 400)]).await;
}

#[tokio::test]
async fn no_trial_counts_after_an_overfilled_block() {
    let ethrex = Ethrex::new(&with_funds(CHAIN_ID, [SENDER.address()])).await;
    let (room, mut shares) = (Room::new(ethrex.engine.clone()), Vec::new());
    let cheap = decode(&SENDER.sign(call(BEACON_ROOTS_ADDRESS)), CHAIN_ID).unwrap();
    room.set_overfilled(true);
    for _ in 0..125 {
        shares.push(room.take(&cheap, 0, GAS_LIMIT).await);
    }
    assert!(timeout(Duration::from_secs(1), room.take(&cheap, 0, GAS_LIMIT)).await.is_err());
}
