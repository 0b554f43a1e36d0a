use std::{cell::Cell, fs, process::Command, time::Duration};

use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    process::Signal,
};
use serde_json::{Value, json};
use tidewater_client::Rpc;
use tidewater_node::Role;

use crate::{doctor::Report, harness::*};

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
    _ = fs::remove_file(dir.join("nodes/gateway-3/node.key.runs"));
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
    let status =
        eventually("the replica is back", async || replica.call("tw_status", json!({})).await.ok().filter(healed))
            .await;
    let slot = status["slot"].as_u64().unwrap();
    let gateway = Rpc::new(&bench.node("gateway-3").api).unwrap();
    let duties: Value = gateway.call("tw_schedule", json!({ "slot": slot, "count": 1 })).await.unwrap();
    assert!(slot >= promises[1].fragment.slot.0 && status["saved"] == 2, "{status}");
    assert_eq!((&status["leader"], &status["witnesses"]), (&duties[0]["leader"], &duties[0]["witnesses"]));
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

#[tokio::test]
async fn two_replicas_that_restart_beside_a_dead_one_go_on_by_command_but_not_from_old_folders() {
    let mut bench = Bench::start(8, 0).await;
    let (dir, left) = (bench.folder.path().to_owned(), ["ledger-1", "ledger-2"]);
    let (client, rejoin) = (gateways(&bench.cluster), |name| format!("rejoin --config nodes/{name}/config.toml"));
    let mut promises = vec![save(&client, "before").await];
    assert_settles(&client, &promises).await;
    fails(&dir, &rejoin("ledger-1"), "waits for no other replica");
    let folders = left.map(|name| bench.node(name).data_dir.clone());
    for (name, folder) in left.iter().zip(&folders) {
        bench.stop(name, Signal::KILL).await;
        assert!(
            Command::new("cp").arg("-a").args([folder, &folder.with_extension("other")]).status().unwrap().success()
        );
    }
    left.iter().for_each(|name| bench.restart(name));
    promises.push(save(&client, "after the copies").await);
    assert_settles(&client, &promises).await;
    let height = client.block(None).await.unwrap().map(|block| block.value.height);
    for gateway in bench.cluster.with_role(Role::Gateway) {
        eventually("it has the block", async || (ready(&gateway.api).await.ledger_height >= height).then_some(()))
            .await;
    }

    bench.stop("ledger-0", Signal::KILL).await;
    // First the old folders, then copies of the newest, and then the newest.
    for (other, refusal) in [("other", Some("would fork")), ("copy", Some("are copies")), ("other", None)] {
        for (name, folder) in left.iter().zip(&folders) {
            bench.stop(name, Signal::KILL).await;
            if other == "copy" {
                let newest_and_copy = ["other", "copy"].map(|name| folder.with_extension(name));
                assert!(Command::new("cp").arg("-a").args(newest_and_copy).status().unwrap().success());
            }
            renameat_with(CWD, folder, CWD, folder.with_extension(other), RenameFlags::EXCHANGE).unwrap();
        }
        left.iter().for_each(|name| bench.restart(name));
        for name in left {
            let why =
                async || get(&bench.node(name).api, "/readyz").await.filter(|why| why.contains("answered: ledger-0\n"));
            eventually("it waits for the dead one", why).await;
        }
        if let Some(why) = refusal {
            fails(&dir, &rejoin("ledger-1"), why);
        }
        if other == "copy" {
            assert!(succeeds(&dir, &format!("{} --restored", rejoin("ledger-1"))).contains("--restored --confirm"));
        }
    }
    assert!(Report::of(&bench.node("ledger-1").config).says("ledger", "`tidewater rejoin --config"));
    fails(&dir, &format!("{} --confirm 0", rejoin("ledger-1")), "another wait");
    for name in left {
        // The first may vouch for the second.
        let text = String::from_utf8(outcome(&dir, &rejoin(name)).stdout).unwrap();
        if let Some((_, id)) = text.split_once("--confirm ") {
            assert!(text.contains("FORK"));
            outcome(&dir, &format!("{} --confirm {id}", rejoin(name)));
        }
    }
    promises.push(save(&client, "after the command").await);
    assert_settles(&client, &promises).await;
}
