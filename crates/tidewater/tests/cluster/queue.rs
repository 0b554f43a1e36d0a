//! `tidewater enqueue`.

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::{keys, read_genesis};
use tidewater_ledger_client::Client;
use tidewater_node::Role;
use tidewater_rules::QueuedMessage;

use crate::harness::*;

#[tokio::test]
async fn messages_are_queued_with_every_gateway_down_and_outlast_the_replicas_restarts() {
    let keys_folder = Folder::new();
    let (key, stranger) = (keys_folder.path().join("user.key"), keys_folder.path().join("stranger.key"));
    let sender = keys::create(&key).unwrap().public();
    keys::create(&stranger).unwrap();
    let mut bench = Bench::planned(8, 0, |plan| {
        plan.genesis.block_ms = 300;
        plan.genesis.balances.push((sender, 10_000_000));
    });
    let replicas = Vec::from_iter(bench.cluster.with_role(Role::Ledger).map(|node| node.name.clone()));
    bench.processes.resize_with(bench.cluster.nodes.len(), || None);
    replicas.iter().for_each(|name| bench.restart(name));
    let (dir, genesis) = (bench.folder.path().to_owned(), bench.cluster.genesis.clone());
    let ledger = Client::new(read_genesis(&genesis).unwrap()).with_timeout(PATIENCE);
    eventually("the ledger runs", async || ledger.latest().await.ok().flatten()).await;

    let line =
        |key: &std::path::Path, rest| format!("enqueue --genesis {} --key {} {rest}", genesis.display(), key.display());
    for (number, rest) in [(0, "--json --amount 25 deposit"), (1, "--json --hex 00ff")] {
        let output = outcome(&dir, &line(&key, rest));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && said.contains("no attesters") == rest.contains("--amount"), "{said}");
        let printed: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(printed["number"], json!(number));
    }
    fails(&dir, &line(&stranger, "free"), "no account");
    fails(&dir, &line(&key, &"x".repeat(1_025)), "at most 1024 bytes");

    let has_both =
        async || ledger.latest().await.ok()?.filter(|head| head.block.value.queue.is_some_and(|q| q.count == 2));
    let height = eventually("a block commits to both", has_both).await.block.value.height;
    for name in &replicas {
        bench.stop(name, Signal::KILL).await;
    }
    replicas.iter().for_each(|name| bench.restart(name));
    let (mut queue, mut messages) = (None, Vec::new());
    for height in 1..=height {
        let block = ledger.block(height).await.unwrap().unwrap().value;
        messages.extend(ledger.messages(queue, &block).await.unwrap());
        queue = block.queue;
    }
    let message = |number, amount, payload: &[u8]| QueuedMessage { number, sender, amount, payload: payload.into() };
    assert_eq!(messages, [message(0, 25, b"deposit"), message(1, 0, &[0, 255])]);
}
