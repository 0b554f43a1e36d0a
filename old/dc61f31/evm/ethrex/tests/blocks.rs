//! The rule that skips transactions, and the store, in the real engine.

mod support;

use alloy_consensus::{TxEip1559, TxEip4844, TxEip7702, TxLegacy};
use alloy_primitives::{Address, B256, Bytes, TxKind, U256, keccak256};
use serde_json::{Value, json};
use support::{Ethrex, Wallet, payment};
use tidewater_evm::{
    genesis::{CHAIN_ID, with_funds},
    transaction::decode,
};

const RICH: Wallet = Wallet(0);
const POOR: Wallet = Wallet(1);
const PAYEE: Address = Address::repeat_byte(7);

fn genesis() -> Value {
    let mut genesis = with_funds(CHAIN_ID, [RICH.address()]);
    genesis["alloc"][RICH.address().to_string()]["balance"] = json!(U256::ONE << 200);
    genesis
}

/// Makes one block of `entries` as the driver does, and requires just those that are marked to run.
async fn check(ethrex: &mut Ethrex, entries: &[(bool, Bytes)]) {
    let offered = entries.iter().map(|(_, raw)| raw.clone()).filter(|raw| decode(raw, CHAIN_ID).is_ok());
    ethrex.execute(&Vec::from_iter(offered)).await;
    let block: Value = ethrex.engine.call("eth_getBlockByNumber", ("latest", false)).await.unwrap();
    let expected = entries.iter().filter(|(runs, _)| *runs).map(|(_, raw)| keccak256(raw));
    assert_eq!(block["transactions"], json!(Vec::from_iter(expected)));
}

#[tokio::test]
async fn invalid_transactions_are_skipped_and_leave_no_trace() {
    let next = || payment(PAYEE, 1);
    let (gas_limit, max_fee_per_gas, most) = (100_000, next().max_fee_per_gas, u128::from(u64::MAX));
    let legacy = TxLegacy { nonce: 1, gas_limit, gas_price: max_fee_per_gas, to: PAYEE.into(), ..Default::default() };
    let mut high_s = RICH.sign(next()).to_vec();
    high_s.rchunks_mut(32).next().unwrap().fill(0xee);
    let invalid = [
        Bytes::new(),
        high_s.into(),
        [&RICH.sign(next())[..], &[0]].concat().into(),
        [&[0], &RICH.sign(legacy.clone())[..]].concat().into(),
        POOR.sign(payment(PAYEE, 0)),
        RICH.sign(payment(PAYEE, 0)),
        RICH.sign(payment(PAYEE, 2)),
        RICH.sign(payment(PAYEE, u64::MAX)),
        RICH.sign(TxEip1559 { chain_id: 1, ..next() }),
        RICH.sign(TxEip1559 { value: U256::MAX, ..next() }),
        RICH.sign(TxEip1559 { gas_limit: 0, ..next() }),
        RICH.sign(TxEip1559 { gas_limit: 21_039, input: [1].into(), ..next() }),
        RICH.sign(TxEip1559 { gas_limit: (1 << 24) + 1, ..next() }),
        RICH.sign(TxEip1559 { gas_limit: u64::MAX, ..next() }),
        RICH.sign(TxEip1559 { max_fee_per_gas: 0, ..next() }),
        RICH.sign(TxEip1559 { max_priority_fee_per_gas: most, ..next() }),
        RICH.sign(TxEip1559 { max_fee_per_gas: most, max_priority_fee_per_gas: most, ..next() }),
        RICH.sign(TxEip1559 { to: TxKind::Create, gas_limit: 1 << 23, input: vec![0; 49_153].into(), ..next() }),
        RICH.sign(TxLegacy { gas_price: 1, ..legacy.clone() }),
        RICH.sign(TxLegacy { gas_price: u128::MAX, ..legacy.clone() }),
        RICH.sign(TxLegacy { chain_id: Some(0), ..legacy.clone() }),
        RICH.sign(TxEip7702 { chain_id: CHAIN_ID, nonce: 1, gas_limit, max_fee_per_gas, ..Default::default() }),
        RICH.sign(TxEip4844 {
            chain_id: CHAIN_ID,
            nonce: 1,
            gas_limit,
            max_fee_per_gas,
            max_fee_per_blob_gas: max_fee_per_gas,
            blob_versioned_hashes: vec![B256::repeat_byte(1)],
            ..Default::default()
        }),
    ];
    let valid = [RICH.sign(payment(PAYEE, 0)), RICH.sign(legacy)].map(|raw| (true, raw));
    let (mut clean, mut littered) = (Ethrex::new(&genesis()).await, Ethrex::new(&genesis()).await);
    check(&mut clean, &valid).await;
    check(&mut littered, &[&valid[..1], &invalid.map(|raw| (false, raw)), &valid[1..]].concat()).await;
    assert_eq!(littered.head, clean.head);
}

#[tokio::test]
async fn a_transaction_is_judged_at_its_place() {
    let funding = RICH.sign(TxEip1559 { value: U256::from(u64::MAX), ..payment(POOR.address(), 0) });
    let spending = POOR.sign(payment(PAYEE, 0));
    let mut ethrex = Ethrex::new(&genesis()).await;
    check(&mut ethrex, &[(false, spending.clone()), (true, funding), (true, spending.clone())]).await;
    check(&mut ethrex, &[(false, spending)]).await;
}

#[tokio::test]
async fn only_gas_that_is_used_fills_a_block() {
    let mut genesis = genesis();
    genesis["gasLimit"] = json!(U256::from(100_000));
    let entries = [(true, 0, 100_000), (true, 1, 79_000), (false, 2, 58_001), (true, 2, 58_000)];
    let entries =
        entries.map(|(runs, nonce, gas_limit)| (runs, RICH.sign(TxEip1559 { gas_limit, ..payment(PAYEE, nonce) })));
    check(&mut Ethrex::new(&genesis).await, &entries).await;
}

#[tokio::test]
async fn a_slot_with_more_bytes_than_a_block_holds_still_makes_one() {
    let large = |nonce| TxEip1559 { gas_limit: 2_000_000, input: vec![0; 130_000].into(), ..payment(PAYEE, nonce) };
    let mut entries = Vec::from_iter((0..70).map(|nonce| (nonce < 64, RICH.sign(large(nonce)))));
    entries.push((true, RICH.sign(payment(PAYEE, 64))));
    check(&mut Ethrex::new(&genesis()).await, &entries).await;
}

/// Beyond 128 blocks, part of the state is on disk and the rest must be made again.
#[tokio::test]
async fn a_killed_engine_has_its_state_and_all_receipts() {
    let pair = |block: u64| [0, 1].map(|place| RICH.sign(payment(PAYEE, 2 * block + place)));
    let mut ethrex = Ethrex::new(&genesis()).await;
    for height in [20, 150, 300] {
        for block in ethrex.head.number..height {
            assert_eq!(ethrex.execute(&pair(block)).await, 2);
        }
        ethrex.process.kill().await.unwrap();
        ethrex = Ethrex::open(ethrex.dir).await;
        let paid: U256 = ethrex.engine.call("eth_getBalance", (PAYEE, "safe")).await.unwrap();
        assert_eq!(paid, U256::from(2 * ethrex.head.number));
    }
    let receipts: Vec<Value> = ethrex.engine.call("eth_getBlockReceipts", ["0x1"]).await.unwrap();
    assert_eq!(receipts.len(), 2);
}

#[tokio::test]
async fn a_block_keeps_no_copies_of_what_it_gives_to_precompiles() {
    let mut ethrex = Ethrex::new(&with_funds(CHAIN_ID, [Wallet(0).address()])).await;
    // Adds two points 4,096 times. Each input has 256 KiB of padding, which is free, with a counter in it.
    let input = alloy_primitives::bytes!("611000 5b 80 6080 52 5f 5f 62040000 5f 6006 5a fa 50 6001 90 03 80 6003 57");
    let call =
        TxEip1559 { to: alloy_primitives::TxKind::Create, input, gas_limit: 5_000_000, ..payment(Address::ZERO, 0) };
    ethrex.execute(&[Wallet(0).sign(call)]).await;
    assert!((1_000_000..5_000_000).contains(&ethrex.head.gas_used));
    let status = std::fs::read_to_string(format!("/proc/{}/status", ethrex.process.id().unwrap())).unwrap();
    let peak_kib = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    assert!(peak_kib.parse::<u64>().unwrap() < 1 << 20, "it took {peak_kib} KiB");
}
