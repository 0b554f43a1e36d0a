use std::{cell::Cell, fs, time::Duration};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::Rpc;

use crate::harness::*;

#[tokio::test]
async fn a_rolling_restart_under_load_loses_nothing() {
    let mut bench = Bench::start(10, 1).await;
    let (sender, reader, done) = (gateways(&bench.cluster), bench.client("follower-0"), Cell::new(false));
    let load = async {
        let mut promises = Vec::new();
        while !done.get() {
            promises.push(save(&sender, "steady").await);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        promises
    };
    let roll = async {
        let leader = ready(&bench.node("follower-0").api).await.leader.unwrap();
        for name in [&leader, "gateway-0"] {
            assert!(bench.stop(name, Signal::TERM).await.success());
            bench.restart(name);
            ready(&bench.node(name).api).await;
        }
        done.set(true);
    };
    let (promises, ()) = tokio::join!(load, roll);
    assert!(promises.len() > 1 && promises.is_sorted_by_key(|promise| promise.index));
    assert_settles(&reader, &promises).await;
}

#[tokio::test]
async fn nodes_come_back_from_empty_disks() {
    let mut bench = Bench::start(10, 1).await;
    let mut promises = vec![save(&gateways(&bench.cluster), "before").await];
    assert_settles(&bench.client("follower-0"), &promises).await;
    for name in ["gateway-3", "follower-0", "ledger-1"] {
        bench.stop(name, Signal::KILL).await;
        fs::remove_dir_all(&bench.node(name).data_dir).unwrap();
    }

    let (dir, init) = (bench.folder.path(), "init --config nodes/gateway-3/config.toml");
    fs::remove_file(dir.join("nodes/gateway-3/node.key.chains")).unwrap();
    fails(dir, init, "run it without init");
    fails(dir, "init --config nodes/follower-0/config.toml", "has had its first boot");
    fails(dir, "run --config nodes/gateway-4/config.toml", "another process is using");

    ["gateway-3", "follower-0", "ledger-1"].into_iter().for_each(|name| bench.restart(name));
    ready(&bench.node("gateway-3").api).await;
    promises.push(save(&bench.client("gateway-3"), "after").await);
    for name in ["gateway-3", "follower-0"] {
        assert_settles(&bench.client(name), &promises).await;
    }
    let replica = Rpc::new(&bench.node("ledger-1").api).unwrap();
    let healed =
        |status: &Value| status["ready"] == true && status["settled"] == 2 && status["leader_name"].is_string();
    eventually("the replica is back", async || replica.call("tw_status", json!({})).await.ok().filter(healed)).await;
}

#[tokio::test]
async fn every_node_is_killed_at_once() {
    let mut bench = Bench::start(8, 0).await;
    let mut promises = vec![save(&gateways(&bench.cluster), "before").await];
    bench.processes.fill_with(|| None);
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    ready(&bench.node("gateway-0").api).await;
    promises.push(save(&gateways(&bench.cluster), "after").await);
    assert_settles(&bench.client("gateway-5"), &promises).await;
}
