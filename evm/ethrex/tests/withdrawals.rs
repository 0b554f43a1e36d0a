//! Only deposited ether leaves, and the reports say what has left.

mod support;

use alloy_consensus::TxEip1559;
use alloy_eips::eip4895::Withdrawal as Credit;
use alloy_primitives::{Address, B256, Bytes, U256, b256, keccak256};
use serde_json::{Value, json};
use support::{Ethrex, Wallet, payment};
use tidewater_evm::{
    block::Origin,
    genesis::{CHAIN_ID, ETHER_EACH, with_funds},
    withdrawals::{ADDRESS, WITHDRAWAL_RULES, reports},
};
use tidewater_rules::{PublicKey, SecretKey, Withdrawal};
use tokio::io::{AsyncBufReadExt, BufReader, duplex};

const USER: Wallet = Wallet(1);
const GWEI: u128 = 1_000_000_000;

fn key() -> PublicKey {
    SecretKey::from_seed([1; 32]).public()
}

fn credit(address: Address, amount: u64) -> Credit {
    Credit { address, amount, ..Credit::default() }
}

fn calling(signature: &str, argument: &[u8], wei: u128, nonce: u64) -> Bytes {
    let input = [&keccak256(signature)[..4], argument].concat().into();
    USER.sign(TxEip1559 { input, value: U256::from(wei), gas_limit: 200_000, ..payment(ADDRESS, nonce) })
}

/// Makes the call in a block of its own. Gives whether it succeeded.
async fn call(ethrex: &mut Ethrex, signature: &str, argument: &[u8], wei: u128) -> bool {
    let nonce: U256 = ethrex.engine.call("eth_getTransactionCount", (USER.address(), "latest")).await.unwrap();
    let raw = calling(signature, argument, wei, nonce.to());
    assert_eq!(ethrex.execute(std::slice::from_ref(&raw)).await, 1);
    let receipt: Value = ethrex.engine.call("eth_getTransactionReceipt", [keccak256(raw)]).await.unwrap();
    receipt["status"] == "0x1"
}

async fn withdraw(ethrex: &mut Ethrex, to: PublicKey, wei: u128) -> bool {
    call(ethrex, "withdraw(bytes32)", &to.0, wei).await
}

async fn has_contract(ethrex: &Ethrex) -> bool {
    !ethrex.engine.call::<Bytes>("eth_getCode", (ADDRESS, "latest")).await.unwrap().is_empty()
}

#[tokio::test]
async fn an_older_chain_gets_the_contract_with_version_7_and_must_back_its_ether() {
    let mut genesis = with_funds(CHAIN_ID, [USER.address()]);
    genesis["alloc"].as_object_mut().unwrap().remove(&ADDRESS.to_string()).unwrap();
    let mut ethrex = Ethrex::new(&genesis).await;
    (ethrex.rules, ethrex.credits) = (WITHDRAWAL_RULES - 1, vec![credit(USER.address(), 500)]);
    ethrex.execute(&[]).await;
    assert!(!has_contract(&ethrex).await);

    ethrex.rules = WITHDRAWAL_RULES;
    let all = u128::from(ETHER_EACH) * GWEI * GWEI;
    assert!(!withdraw(&mut ethrex, key(), GWEI).await);
    assert!(call(&mut ethrex, "back()", &[], all / 2).await);
    ethrex.credits = vec![credit(ADDRESS, (all / 2 / GWEI) as u64 - 1)];
    ethrex.execute(&[]).await;
    assert!(!withdraw(&mut ethrex, key(), 5 * GWEI).await, "one gwei is unbacked");
    assert!(!call(&mut ethrex, "back()", &[], GWEI + 1).await);
    assert!(call(&mut ethrex, "back()", &[], GWEI).await);

    // A start builds the last blocks again. A kill can lose the newest.
    for _ in 0..4 {
        ethrex.execute(&[]).await;
    }
    ethrex.process.kill().await.unwrap();
    assert!(withdraw(&mut Ethrex::open(ethrex.dir).await, key(), 5 * GWEI).await);
}

#[tokio::test]
async fn ether_that_is_added_to_a_genesis_file_by_hand_cannot_leave() {
    let mut genesis = with_funds(CHAIN_ID, []);
    genesis["alloc"][USER.address().to_string()] = json!({ "balance": U256::from(GWEI * GWEI) });
    for rules in [WITHDRAWAL_RULES - 1, WITHDRAWAL_RULES] {
        let mut ethrex = Ethrex::new(&genesis).await;
        ethrex.rules = rules;
        assert!(!withdraw(&mut ethrex, key(), GWEI).await);
    }
}

async fn with_deposit() -> Ethrex {
    let mut ethrex = Ethrex::new(&with_funds(CHAIN_ID, [])).await;
    (ethrex.origin, ethrex.credits) = (origin(3, 1), vec![credit(USER.address(), 1_000_000_000_000)]);
    ethrex.execute(&[]).await;
    ethrex
}

fn origin(slot: u64, messages: u64) -> Origin {
    let extra = [&slot.to_le_bytes()[..], &[0, 0, 0, 0, 3], &messages.to_le_bytes(), &[0; 8]].concat();
    Origin { extra_data: extra.into(), ..Origin::default() }
}

#[tokio::test]
async fn what_the_ledger_would_never_pay_is_refused() {
    let mut ethrex = with_deposit().await;
    let of_order_8 = [
        b256!("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
        b256!("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
    ];
    // The coordinates near 0 and near the field's prime, where some have two encodings.
    let low = (0..3).map(|y| B256::right_padding_from(&[y]));
    let high = (0xeb..=0xef).map(|y| B256::from_slice(&[&[y][..], &[0xff; 30], &[0x7f]].concat()));
    let mut weak = 0;
    for y in of_order_8.into_iter().chain(low).chain(high) {
        for to in [y, y | B256::with_last_byte(0x80)].map(|key| PublicKey(key.0)) {
            let is_payable = Withdrawal { number: 0, to, amount: 1 }.check().is_ok();
            assert_eq!(withdraw(&mut ethrex, to, GWEI).await, is_payable, "{to}");
            weak += usize::from(!is_payable);
        }
    }
    assert_eq!(weak, 14);
    for wei in [0, 1, GWEI + 1] {
        assert!(!withdraw(&mut ethrex, key(), wei).await);
    }
    assert!(!call(&mut ethrex, "", &[], GWEI).await);
}

#[tokio::test]
async fn reports_have_each_withdrawal_once_and_only_up_to_their_block() {
    let mut ethrex = with_deposit().await;
    // More than a page of the contract's list.
    let many = Vec::from_iter((0..1_001).map(|nonce| calling("withdraw(bytes32)", &key().0, 2 * GWEI, nonce)));
    ethrex.origin = origin(4, 1);
    assert_eq!(ethrex.execute(&many).await, many.len());

    let (engine, (out, lines)) = (ethrex.engine.clone(), duplex(1 << 10));
    tokio::spawn(async move { reports::write(&engine, out).await });
    let mut lines = BufReader::new(lines).lines();
    // Where it begins depends on when it first looks. Each block has a withdrawal, and each other is the first of five slots.
    let (mut slot, mut roots) = (4, Vec::new());
    let mut add = async || {
        slot += if slot % 5 == 0 { 4 } else { 1 };
        ethrex.origin = origin(slot, 1);
        assert!(withdraw(&mut ethrex, key(), GWEI).await);
        let block: Value = ethrex.engine.call("eth_getBlockByNumber", ("latest", false)).await.unwrap();
        roots.push((slot, block["stateRoot"].as_str().unwrap()[2..].to_owned()));
    };
    let mut reports = Vec::new();
    while reports.len() < 3 {
        add().await;
        let line = tokio::time::timeout(std::time::Duration::from_millis(100), lines.next_line()).await;
        reports.extend(line.ok().map(|line| serde_json::from_str::<Value>(&line.unwrap().unwrap()).unwrap()));
    }
    let (first, mut listed) = (roots.iter().position(|(slot, _)| reports[0]["slot"] == *slot).unwrap(), 0);
    for (place, report) in (first..).step_by(2).zip(reports) {
        let ((slot, root), count) = (&roots[place], 1_002 + place as u64);
        let withdrawal = |number| Withdrawal { number, to: key(), amount: if number < 1_001 { 2 } else { 1 } };
        let (withdrawals, supply) =
            (Vec::from_iter((listed..count).map(withdrawal)), 1_000_000_000_000 - count - 1_001);
        let expected =
            json!({ "slot": slot, "state_root": root, "supply": supply, "count": count, "withdrawals": withdrawals });
        assert_eq!((slot % 5, report), (0, expected));
        listed = count;
    }
}
