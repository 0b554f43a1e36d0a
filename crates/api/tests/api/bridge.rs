//! Deposits and withdrawals through a node that may lie, and their vectors.

use std::sync::Arc;

use serde_json::json;
use tidewater_api::Ledger;
use tidewater_client::{
    Client, Error,
    wire::{Cause, Enqueue, Hex},
};
use tidewater_inbox::{Action, Finding, OrderId, Query, Request};
use tidewater_rules::*;

use crate::{
    node::Node,
    vectors::pin,
    world::{World, attester, genesis, key, user},
};

const LEAST: u64 = 100_000;

pub fn bridged_genesis() -> Genesis {
    let attesters = Attesters { keys: vec![attester().public()], delay_blocks: 1, round: 0 };
    let money = Some(Money { attesters: Some(attesters), fees: None });
    Genesis { money, stake: 10_000 * LEAST, balances: vec![(user().public(), 1 << 60)], ..genesis() }
}

fn bridged() -> Arc<World> {
    bridged_on(bridged_genesis())
}

fn bridged_on(genesis: Genesis) -> Arc<World> {
    let world = World::of(genesis);
    world.leave_genesis_epoch();
    world.settle();
    world
}

fn deposit(amount: u64) -> Action {
    Action::Enqueue { amount, payload: b"deposit".to_vec() }
}

/// Makes five withdrawals payable, the last of which is beyond what a double holds.
fn owing(world: &World) -> (Request, Vec<WithdrawalProof>) {
    let amounts = [LEAST, 2 * LEAST, 3 * LEAST, 4 * LEAST, (1 << 55) + 1];
    let withdrawal = |(amount, number)| Withdrawal { number, to: key(4, number as u32).public(), amount };
    let mut list = WithdrawalList::default();
    list.extend(&Vec::from_iter(amounts.into_iter().zip(0..).map(withdrawal))).unwrap();
    let result = EngineResult {
        slot: Slot(6),
        state_root: Hash::of(b"state"),
        count: 5,
        withdrawals_root: list.root(5).unwrap(),
    };
    let attestation = Request::attest(&world.chain, &attester(), 0, Finding::Result(result));
    world.apply(attestation.clone()).unwrap();
    (0..2).for_each(|_| drop(world.settle()));
    (attestation, (0..5).map(|number| list.prove(number, 5).unwrap()).collect())
}

/// Makes blocks while a call waits for one.
async fn with_blocks<T>(world: &World, call: impl Future<Output = T>) -> T {
    let blocks = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            world.settle();
        }
    };
    tokio::select! {
        answer = call => answer,
        never = blocks => never,
    }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(answer: Result<T, Error>, cause: Cause, why: &str) {
    let Err(Error::Rpc(error)) = answer else { panic!("{answer:?}") };
    assert!(error.cause() == cause && error.message.contains(why), "{error}");
}

#[tokio::test]
async fn a_message_is_queued_once_though_a_node_passes_an_older_one_off_as_it() {
    let world = bridged();
    let node = Node::start(&world);
    let (client, user) = (Client::new(bridged_genesis(), [&node.url]).unwrap(), user());
    let (first, early) = (client.ticket(user.public()).await.unwrap(), client.ticket(user.public()).await.unwrap());
    let enqueue = |ticket, amount| with_blocks(&world, client.enqueue(&user, ticket, amount, b"deposit"));
    assert_eq!(enqueue(first, 5).await.unwrap(), 0);
    assert_eq!(enqueue(first, 5).await.unwrap(), 0);
    world.quirks.lock().unwrap().drops_request = true;
    assert_eq!(enqueue(client.ticket(user.public()).await.unwrap(), 5).await.unwrap(), 1);
    world.quirks.lock().unwrap().drops_request = true;
    assert_eq!(enqueue(early, 6).await.unwrap(), 2, "its nonce has been used meanwhile");

    let ticket = client.ticket(user.public()).await.unwrap();
    assert_refused(enqueue(ticket, 1 << 61).await, Cause::LedgerRejected, "is needed");
    assert_refused(client.ticket(attester().public()).await, Cause::LedgerRejected, "no account");
    assert_eq!(client.bridge().await.unwrap().1.unwrap().deposited, 16);

    let Request::NamedOrder { order, signature } =
        Request::named_order(&world.chain, &user, ticket.id, 3, Action::Leave)
    else {
        panic!()
    };
    for (order, why) in [(encode(&order), "does not queue a message"), (vec![1], "the order is malformed")] {
        let params = Enqueue { order: Hex(order.into()), signature };
        assert_refused(node.rpc().call::<u64>("tw_enqueue", params).await, Cause::InvalidParams, why);
    }
}

#[tokio::test]
async fn a_withdrawal_counts_as_paid_only_on_a_blocks_word() {
    let world = bridged();
    world.apply(Request::order(&world.chain, &user(), 0, deposit(10 * LEAST))).unwrap();
    let ((_, proofs), node) = (owing(&world), Node::start(&world));
    let client = Client::new(bridged_genesis(), [&node.url]).unwrap();
    let withdraw = |proof| with_blocks(&world, client.withdraw(proof));
    world.quirks.lock().unwrap().drops_request = true;
    withdraw(&proofs[1]).await.unwrap();
    assert_eq!(client.balance(proofs[1].withdrawal.to).await.unwrap().1, 2 * LEAST);
    assert_refused(withdraw(&proofs[1]).await, Cause::LedgerRejected, "paid already");
    assert_refused(withdraw(&proofs[4]).await, Cause::LedgerRejected, "deposits are only");

    // The true withdrawal with its number is paid in the next block.
    world.apply(Request::Withdraw(proofs[0].clone())).unwrap();
    let forged =
        WithdrawalProof { withdrawal: Withdrawal { amount: 9 * LEAST, ..proofs[0].withdrawal }, ..proofs[0].clone() };
    assert_refused(withdraw(&forged).await, Cause::LedgerRejected, "does not lead to the result");
}

#[tokio::test]
async fn vectors() {
    let world = bridged_on(Genesis { version: tidewater_rules::MONEY_RULES, ..bridged_genesis() });
    let (id, nonce) = (OrderId { since: 0, random: u64::MAX - 1 }, 0);
    let request = Request::named_order(&world.chain, &user(), id, nonce, deposit(1 << 56));
    world.apply(request.clone()).unwrap();
    let Request::NamedOrder { order, signature } = request else { panic!() };
    let (attestation, proofs) = owing(&world);
    [1, 4].into_iter().for_each(|number| drop(world.apply(Request::Withdraw(proofs[number].clone())).unwrap()));
    world.apply(Request::attest(&world.chain, &attester(), 0, Finding::Hold(Slot(7)))).unwrap();
    world.settle();
    let query = Query { last: Query::paid(0).last, ..Query::BRIDGE };
    let genesis = world.schedule().genesis().clone();
    let owned = Genesis { owners: Some(vec![(0, user().public())]), ..genesis.clone() };
    for genesis in [&genesis, &owned] {
        assert_eq!(borsh::from_slice::<Genesis>(&encode(genesis)).unwrap(), *genesis);
    }
    pin(
        "withdrawals.json",
        json!({
            "genesis": genesis,
            "chain": world.chain.hash,
            "extension": hex::encode(genesis.terms().extension),
            "owned": { "genesis": owned, "chain": owned.chain().hash },
            "enqueue": {
                "seed": Hash::tagged("test key", &(2u8, 0u32)), "since": id.since, "random": id.random, "nonce": nonce,
                "amount": 1u64 << 56, "payload": hex::encode(b"deposit"),
                "params": Enqueue { order: Hex(encode(&order).into()), signature },
            },
            "attestation": attestation,
            "proofs": proofs,
            "query": query,
            "state": world.query(query).await.unwrap(),
            "paid": [1, 4],
        }),
    );
}
