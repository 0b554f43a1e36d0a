//! Proofs and claims that outlast their epoch, or outgrow a request.

use std::{sync::Arc, time::Duration};

use serde_json::{Value, json};
use tidewater_client::wire::{Hex, Submit, fits_a_claim};
use tidewater_inbox::Fate;
use tidewater_rules::{Backing, Hash, Header, Level, Promise, Slot, Transaction, VoteKind};

use crate::{
    calls::http,
    damage::call,
    node::{Node, client},
    world::World,
};

#[tokio::test]
async fn a_proof_is_listed_after_the_node_has_forgotten_its_epoch() {
    let (world, sent) = (World::new(), World::new().transactions(2, 0));
    let fragment = *world.fragment(&world.tip(), Slot(1), &sent[..1]).header();
    world.save(&sent[1..]);
    let node = Node::start(&world);
    let client = client(&[&node]);
    let promise = Promise { id: sent[0].id(), index: 0, fragment, path: Vec::new(), backing: Backing::None };
    let offender = client.report(&promise).await.unwrap().unwrap().offender;
    world.leave_genesis_epoch();
    assert_eq!(Vec::from_iter(client.offences().await.unwrap().iter().map(|held| held.offender)), [offender]);
    let names = Vec::from_iter(client.status().await.unwrap().offences.into_iter().map(|held| held.name));
    assert_eq!(names, [format!("gateway-{offender}")]);
}

/// A final promise with so many headers up to its checkpoint, whose index another entry has taken.
fn lost_final_promise(headers: usize) -> (Arc<World>, Promise, Transaction) {
    let (world, sent) = (World::new(), World::new().transactions(2, 0));
    let fragment = *world.fragment(&world.tip(), Slot(1), &sent[..1]).header();
    let next = |parent: &_| Some(*world.fragment(std::ops::Deref::deref(parent), Slot(1), &[]).header());
    let mut later = Vec::from_iter(std::iter::successors(Some(fragment), next).skip(1).take(headers));
    let certificate = world.certify(VoteKind::Checkpoint, &later.pop().unwrap());
    let backing = Backing::Certificate { links: later.iter().map(|link| link.header).collect(), certificate };
    let promise = Promise { id: sent[0].id(), index: 0, fragment, path: Vec::new(), backing };
    assert!(serde_json::to_vec(&promise).unwrap().len() > 1 << 20);
    world.save(&sent[1..]);
    world.save_in(Slot(2), &[]);
    world.settle();
    (world, promise, sent[0].clone())
}

#[tokio::test]
async fn a_wait_for_final_gives_no_promise_that_is_too_long_to_claim() {
    let world = World::new();
    let (node, sent) = (Node::start(&world), world.transactions(2, 0));
    let (client, rpc) = (client(&[&node]).with_timeout(Duration::from_secs(600)), node.rpc());
    let submit = Submit { transaction: Hex(sent[1].bytes().clone()), wait: Level::Final, timeout_ms: Some(120_000) };
    let waits = async {
        let by_the_node = rpc.call_within::<Promise>("tw_submit", submit, Duration::from_secs(120));
        let (one, other) = tokio::join!(client.submit(&sent[0], Level::Final), by_the_node);
        [one, other].map(|promise| promise.unwrap().level())
    };
    let long_wait = async {
        world.log.watch().wait_for(|now| now.saved == 2).await.unwrap();
        let chain = world.clone();
        let idle = move || (0..20_002).for_each(|_| chain.store(&chain.fragment(&chain.tip(), Slot(1), &[])));
        tokio::task::spawn_blocking(idle).await.unwrap();
        world.finalize();
        for _ in 0..2 {
            client.promise_at(0, Level::Final, Duration::from_secs(60)).await.ok();
        }
        world.settle();
    };
    assert_eq!(tokio::join!(waits, long_wait).0, [Level::Settled; 2]);
}

#[tokio::test]
async fn the_longest_promise_that_a_wait_gives_fits_a_claim() {
    let (_, mut promise, _) = lost_final_promise(5_000);
    let Backing::Certificate { links, .. } = &mut promise.backing else { unreachable!() };
    let (slot, first_index) = (Slot(u64::MAX), u64::MAX);
    *links =
        vec![
            Header { slot, first_index, sequence: u32::MAX, count: u32::MAX, opening: Some(Hash::ZERO), ..links[0] };
            20_000
        ];
    assert!(fits_a_claim(&promise) && serde_json::to_vec(&promise).unwrap().len() + (300 << 10) < 8 << 20);
}

/// Witnesses sign for no entry further from a checkpoint. Beyond that come only empty openings and closings, two in a slot.
#[tokio::test]
async fn a_claim_for_a_final_promise_with_the_most_links_and_an_hour_of_handoffs_fits_a_request() {
    let (world, promise, transaction) = lost_final_promise(tidewater_protocol::MAX_UNFINAL_FRAGMENTS + 3_600);
    assert!(fits_a_claim(&promise));
    let node = Node::start(&world);
    let claim = json!({ "promise": promise, "transaction": Hex(transaction.bytes().clone()) });
    let response = http(&node, "POST /claim", call("tw_claim", claim).to_string().as_bytes()).await;
    assert!(!response.starts_with("HTTP/1.1 413"), "the claim does not fit");
}

#[tokio::test]
async fn a_lost_final_promise_that_is_larger_than_a_request_is_paid_as_saved() {
    let (world, promise, transaction) = lost_final_promise(5_000);
    let node = Node::start(&world);
    let client = client(&[&node]);
    let blocks = async {
        while world.claims() == 0 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        world.settle();
        world.save_in(Slot(5), &[]);
        (0..3).for_each(|_| drop(world.settle()));
        std::future::pending().await
    };
    tokio::select! { claimed = client.claim(&promise, &transaction) => assert!(claimed.is_ok(), "{claimed:?}"), () = blocks => {} }
    let saved_rate = world.schedule().genesis().stake / 100;
    let fate = client.fate(&promise).await.unwrap();
    assert!(matches!(fate, Fate::Paid { amount, .. } if amount == saved_rate), "{fate:?}");

    let whole = call("tw_fate", json!([promise])).to_string();
    assert!(http(&node, "POST /claim", whole.as_bytes()).await.contains(r#""fate":"paid""#));
    let other = http(&node, "POST /claim", call("tw_status", json!([])).to_string().as_bytes()).await;
    let other: Value = serde_json::from_str(other.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(other["error"]["data"]["cause"], "invalid_request");
}
