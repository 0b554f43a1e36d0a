//! Transactions that name their predecessors, on real processes.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tidewater_client::{Client, Level, SecretKey, Transaction, wire::Hex};
use tidewater_node::Role;

use crate::harness::*;

/// Sends `count` through an ordered sender, and kills its gateway half way. Gives how many named a predecessor.
async fn send_through_a_crash(bench: &Bench, count: u64) -> usize {
    let nodes = Vec::from_iter(bench.cluster.with_role(Role::Gateway));
    let client: Client = client(&bench.cluster.genesis, nodes.iter().map(|node| &node.api));
    let (mut sender, mut all) = (client.ordered(SecretKey::from_seed([7; 32])), Vec::new());
    for nonce in 0..count {
        if nonce == count / 2 {
            bench.signal(&nodes[0].name, Signal::KILL);
        }
        all.push(sender.send(nonce, b"in order").await.unwrap());
    }
    let (successors, mut indexes) =
        (all.iter().filter(|sent| sent.transaction.fields().after().is_some()).count(), Vec::new());
    for sent in all {
        indexes.push(sent.promise().await.unwrap().index);
    }
    assert!(indexes.is_sorted() && indexes.len() as u64 == count, "{indexes:?}");
    successors
}

#[tokio::test]
async fn an_ordered_sender_keeps_its_order_through_the_crash_of_its_gateway() {
    let bench = Bench::start(8, 0).await;
    assert_eq!(send_through_a_crash(&bench, 600).await, 599);
}

#[tokio::test]
async fn send_names_a_predecessor() {
    let bench = Bench::start(8, 0).await;
    let (dir, send) = (
        bench.folder.path(),
        format!(
            "send --genesis {} --node {} --key user.key --json",
            bench.cluster.genesis.display(),
            bench.node("gateway-1").api
        ),
    );
    succeeds(dir, "key new user.key");
    let sent = |line: String| {
        let printed = succeeds(dir, &line);
        fs::write(dir.join("last.json"), &printed).unwrap();
        let hex = serde_json::from_str::<Value>(&printed).unwrap()["transaction"].as_str().unwrap().parse::<Hex>();
        Transaction::parse(hex.unwrap().0).unwrap()
    };
    let first = sent(format!("{send} one"));
    let second = sent(format!("{send} --after last.json two"));
    let third = sent(format!("{send} --after {}:{} three", second.id(), second.fields().expiry()));
    assert_eq!([&second, &third].map(|next| next.fields().after()), [&first, &second].map(|last| Some(last.into())));

    let unsent = "ab".repeat(32);
    fails(dir, &format!("{send} --timeout 3 --after {unsent}:{} four", third.fields().expiry() + 5), "must follow");
    fails(dir, &format!("{send} --after {unsent}:0 four"), "nothing was sent");
    fails(dir, &format!("{send} --after ab:x four"), "id and expiry");
    assert!(gateways(&bench.cluster).read(3, Level::Saved).await.unwrap().is_none());
}
