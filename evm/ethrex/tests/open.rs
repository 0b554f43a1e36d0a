//! What version 7 of the rules changes in blocks, and what it leaves alone.

mod support;

use alloy_consensus::{TxEip1559, TxEip7702};
use alloy_eips::{eip4788::BEACON_ROOTS_ADDRESS, eip7702::Authorization};
use alloy_primitives::{Address, B256, Bytes, TxKind, U64, U256, bytes, keccak256};
use ethrex_blockchain::Blockchain;
use ethrex_rpc::types::block::RpcBlock;
use ethrex_storage::{EngineType, Store};
use serde_json::Value;
use support::{Ethrex, Wallet, payment};
use tidewater_evm::{
    block::{OPEN_RULES, Origin},
    engine::Offered,
    genesis::{CHAIN_ID, with_funds},
};

const FIRST: Wallet = Wallet(0);
const SECOND: Wallet = Wallet(1);
const PAYEE: Address = Address::repeat_byte(7);

fn genesis() -> Value {
    with_funds(CHAIN_ID, [FIRST.address(), SECOND.address()])
}

async fn engine(rules: u32) -> Ethrex {
    let [parent_beacon_block_root, mix_hash] = [1, 2].map(B256::repeat_byte);
    let origin = Origin { extra_data: [3; 29].into(), parent_beacon_block_root, mix_hash };
    Ethrex { rules, origin, ..Ethrex::new(&genesis()).await }
}

fn early(raw: &Bytes) -> Offered {
    Offered { waits: true, ..raw.clone().into() }
}

/// Its state of the last blocks is in memory, so it must build them again.
async fn assert_restarts(mut ethrex: Ethrex) {
    let last = ethrex.head.clone();
    // A kill can lose the newest.
    for _ in 0..4 {
        ethrex.execute(&[]).await;
    }
    ethrex.process.kill().await.unwrap();
    assert_eq!(Ethrex::open(ethrex.dir).await.engine.block(last.number.into()).await.unwrap(), last);
}

#[tokio::test]
async fn an_early_one_with_a_hash_is_not_overtaken() {
    let [zero, one, two] = [0, 1, 2].map(|nonce| FIRST.sign(payment(PAYEE, nonce)));
    let rival = FIRST.sign(payment(Address::ZERO, 1));
    for at_once in [1, 5] {
        let offers = [early(&two), early(&one), early(&rival), zero.clone().into(), rival.clone().into()];
        let ran = engine(OPEN_RULES).await.execute_in_parts(&offers, at_once).await;
        assert_eq!(ran, [&zero, &one, &two].map(keccak256));
    }
}

#[tokio::test]
async fn a_turn_can_come_by_an_authorization_and_to_an_account_that_was_empty() {
    let empty = Wallet(2);
    let authorization = Authorization { chain_id: U256::ZERO, address: PAYEE, nonce: 0 };
    let signature = empty.signature(authorization.signature_hash());
    let sponsor = FIRST.sign(TxEip7702 {
        chain_id: CHAIN_ID,
        gas_limit: 100_000,
        max_fee_per_gas: payment(PAYEE, 0).max_fee_per_gas,
        to: empty.address(),
        value: U256::from(u64::MAX),
        authorization_list: vec![authorization.into_signed(signature)],
        ..Default::default()
    });
    let waiting = empty.sign(payment(PAYEE, 1));
    let offers = [Offered { sender: Some(empty.address()), ..early(&waiting) }, sponsor.clone().into()];
    assert_eq!(engine(OPEN_RULES).await.execute_in_parts(&offers, 2).await, [&sponsor, &waiting].map(keccak256));
}

#[tokio::test]
async fn ordinary_blocks_are_ethereums_under_all_rules_however_they_arrive() {
    // It stores `prevrandao` and its parent's hash, and logs.
    let input = bytes!("44 5f 55 6001 43 03 40 6001 55 5f 5f a0");
    let creation =
        |nonce| TxEip1559 { to: TxKind::Create, input: input.clone(), gas_limit: 200_000, ..payment(PAYEE, nonce) };
    let mut store = Store::new("", EngineType::InMemory).unwrap();
    store.add_initial_state(serde_json::from_value(genesis()).unwrap()).await.unwrap();
    let stock = Blockchain::default_with_store(store);
    let (mut old, mut new) = (engine(OPEN_RULES - 1).await, engine(OPEN_RULES).await);
    for nonce in 0..3 {
        let raws = [FIRST.sign(creation(nonce)), FIRST.sign(payment(PAYEE, 9)), SECOND.sign(payment(PAYEE, nonce))];
        assert_eq!(old.execute(&raws).await, 2);
        new.execute_in_parts(&raws.map(Offered::from), 1).await;
        assert_eq!(old.head, new.head);
        let block: RpcBlock = new.engine.call("eth_getBlockByNumber", ("latest", true)).await.unwrap();
        stock.add_block(block.try_into().unwrap()).unwrap();
    }
}

#[tokio::test]
async fn from_version_7_on_a_block_cannot_read_its_own_root() {
    for (rules, statuses) in [(OPEN_RULES - 1, ["0x1", "0x1"]), (OPEN_RULES, ["0x0", "0x1"])] {
        let mut ethrex = engine(rules).await;
        for (nonce, status) in (0..).zip(statuses) {
            // The first block's time is 1.
            let input = B256::with_last_byte(1).into();
            let raw = FIRST.sign(TxEip1559 { input, gas_limit: 50_000, ..payment(BEACON_ROOTS_ADDRESS, nonce) });
            ethrex.execute(std::slice::from_ref(&raw)).await;
            let receipt: Value = ethrex.engine.call("eth_getTransactionReceipt", [keccak256(raw)]).await.unwrap();
            assert_eq!(receipt["status"], status);
        }
        assert_restarts(ethrex).await;
    }
}

#[tokio::test]
async fn from_version_7_on_a_block_that_is_full_by_size_raises_the_base_fee() {
    let large = |nonce| TxEip1559 { gas_limit: 2_000_000, input: vec![0; 130_000].into(), ..payment(PAYEE, nonce) };
    for (rules, count, rises) in [(6, 60, false), (7, 60, true), (7, 30, false), (8, 60, true), (8, 30, false)] {
        let mut ethrex = engine(rules).await;
        ethrex.execute(&Vec::from_iter((0..count).map(|nonce| FIRST.sign(large(nonce))))).await;
        let full = ethrex.head.clone();
        assert_eq!(ethrex.engine.block(1.into()).await.unwrap(), full);
        let history: Value = ethrex.engine.call("eth_feeHistory", ("0x2", "latest", [50])).await.unwrap();
        ethrex.execute(&[]).await;
        assert_eq!(ethrex.head.base_fee_per_gas, full.next_base_fee());
        assert_eq!(history["baseFeePerGas"][2], serde_json::json!(U64::from(full.next_base_fee())));
        assert_eq!(full.next_base_fee() > full.base_fee_per_gas, rises);
        let receipts: Vec<Value> = ethrex.engine.call("eth_getBlockReceipts", ["0x1"]).await.unwrap();
        let is_true = receipts.last().unwrap()["cumulativeGasUsed"] == serde_json::json!(U64::from(full.gas_used));
        assert_eq!(is_true, rules >= 8 || !rises, "gasUsed under version {rules}");
        assert_restarts(ethrex).await;
    }
}
