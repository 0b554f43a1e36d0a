//! Transactions that name their predecessors, on real processes.

use std::{fs, time::Duration};

use rustix::process::Signal;
use serde_json::Value;
use tidewater_client::{Client, Level, SecretKey, Sent, Transaction, wire::Hex};
use tidewater_node::Role;
use tokio::time::{sleep, timeout};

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
async fn an_ordered_sender_sends_plain_transactions_on_a_chain_of_earlier_rules() {
    let mut bench = Bench::planned(8, 0, |plan| plan.genesis.version = 4);
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    for node in bench.cluster.with_role(Role::Gateway) {
        ready(&node.api).await;
    }
    assert_eq!(send_through_a_crash(&bench, 40).await, 0);
}

#[tokio::test]
async fn an_ordered_sender_begins_to_name_predecessors_once_its_chain_has_adopted_version_5() {
    let mut bench = Bench::planned(8, 0, |plan| {
        (plan.genesis.version, plan.genesis.epoch_slots, plan.genesis.lookahead_slots) = (4, 2, 6);
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    for node in bench.cluster.with_role(Role::Gateway) {
        ready(&node.api).await;
    }
    let client = gateways(&bench.cluster);
    let mut sender = client.ordered(SecretKey::from_seed([7; 32]));
    let mut all = vec![sender.send(0, b"in order").await.unwrap()];
    ledger_runs(&bench.cluster.genesis).await;
    for node in bench.cluster.with_role(Role::Gateway).take(6) {
        succeeds(bench.folder.path(), &format!("rules adopt --version 5 --config {}", node.config.display()));
    }
    let is_successor = |sent: &&Sent| sent.transaction.fields().after().is_some();
    let send = async {
        while all.iter().filter(is_successor).count() < 100 {
            all.push(sender.send(all.len() as u64, b"in order").await.unwrap());
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(2 * PATIENCE, send).await.expect("the chain adopts version 5");
    let mut promises = Vec::new();
    for sent in all {
        promises.push(sent.promise().await.unwrap());
    }
    assert!(promises[0].fragment.time_ms == 0 && promises[promises.len() - 1].fragment.time_ms > 0);
    assert!(promises.is_sorted_by_key(|promise| promise.index));
    assert_settles(&client, &promises).await;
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
