//! `tidewater owner`, with what can go wrong on an order's way.

use std::fs;

use tidewater_client::keys;
use tidewater_inbox::{OrderKind, Standing};

use crate::harness::*;

#[tokio::test]
async fn an_owner_signs_an_order_in_a_file_and_the_node_shows_it() {
    let mut bench = Bench::planned(8, 0, |plan| {
        let genesis = &mut plan.genesis;
        (genesis.block_ms, genesis.epoch_slots, genesis.lookahead_slots, genesis.claim_blocks) = (500, 2, 3, 1);
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let (dir, node) = (bench.folder.path(), bench.node("gateway-0"));
    let (genesis, config) = (bench.cluster.genesis.display(), node.config.display());
    ready(&node.api).await;
    let client = bench.client("gateway-0");
    let registration = async || client.status().await.ok()?.registration;
    eventually("a block lists the gateway", registration).await;
    let [owner, _] = ["owner", "other"].map(|name| succeeds(dir, &format!("owner new {name}.key")));
    assert_eq!(succeeds(dir, "owner key owner.key"), owner);

    let new = keys::generate().public();
    let draft = format!(
        "owner draft --genesis {genesis} --gateway gateway-0 --out order.json \
         replace-key --key {new} --address 127.0.0.1:1 --api http://127.0.0.1:1"
    );
    fails(dir, &draft, "has no owner");
    fails(dir, &format!("gateway name-owner --config {config} --owner {new}"), "tidewater owner new");
    succeeds(dir, &format!("gateway name-owner --config {config} --owner {}", owner.trim()));
    eventually("the owner is in force", async || registration().await?.owner).await;
    let status = succeeds(dir, &format!("status --node {}", node.api));
    assert!(status.contains(&format!(" owner={}", owner.trim())), "{status}");
    fails(dir, &format!("gateway leave --config {config}"), "only the gateway's owner");

    let sign = |key: &str| format!("owner sign --genesis {genesis} --key {key}.key order.json");
    let submit = |file: &str| format!("owner submit --genesis {genesis} {file}.json");
    succeeds(dir, &draft);
    fails(dir, &draft, "exists");
    fails(dir, &submit("order"), "not signed yet");
    fails(dir, &sign("other"), owner.trim());
    assert!(succeeds(dir, &sign("owner")).contains(&format!("Replace the node's key by {new}")));
    let signed = fs::read_to_string(dir.join("order.json")).unwrap();
    fs::write(dir.join("edited.json"), signed.replace(":1\"", ":2\"")).unwrap();
    fails(dir, &submit("edited"), "changed since it was signed");
    for _ in 0..2 {
        succeeds(dir, &submit("order"));
    }

    let is_replaced = async || registration().await.filter(|own| own.standing == Standing::Leaving);
    let own = eventually("the old node sees the order", is_replaced).await;
    assert_eq!((own.stake, own.last_order.unwrap().kind), (1_000_000_000, OrderKind::ReplaceKey));
    let metrics = get(&node.api, "/metrics").await.unwrap();
    assert!(metrics.contains("tidewater_blocks_since_order{order=\"replace_key\"}"), "{metrics}");
    let shown = succeeds(dir, &format!("owner show --genesis {genesis} --gateway {new}"));
    assert!(shown.contains(owner.trim()) && shown.contains(&format!("{new}: id 8, active, in no epoch")), "{shown}");
}
