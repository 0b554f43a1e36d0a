//! A node works only with a disk that is its own and is there.

use std::{cell::Cell, fs, time::Duration};

use rustix::process::Signal;

use crate::harness::*;

async fn until_ready(api: &str) {
    let is_ok = |response: &String| response.ends_with("\r\nready\n");
    eventually(&format!("{api} is ready"), async || get(api, "/readyz").await.filter(is_ok)).await;
}

#[tokio::test]
async fn replacing_eight_disks_in_turn_never_stops_the_chain() {
    let mut bench = Bench::start(8, 1).await;
    let (sender, reader) = (gateways(&bench.cluster), bench.client("follower-0"));
    let done = Cell::new(false);
    let load = async {
        let mut promises = Vec::new();
        while !done.get() {
            promises.push(save(&sender, "steady").await);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        promises.push(save(&sender, "on eight new disks").await);
        promises
    };
    let replace = async {
        for name in (0..8).map(|number| format!("gateway-{number}")) {
            bench.stop(&name, Signal::KILL).await;
            fs::remove_dir_all(&bench.node(&name).data_dir).unwrap();
            bench.restart(&name);
            until_ready(&bench.node(&name).api).await;
        }
        done.set(true);
    };
    let (promises, ()) = tokio::join!(load, replace);
    assert_settles(&reader, &promises).await;
}

#[tokio::test]
async fn a_node_refuses_another_nodes_folder() {
    let mut bench = Bench::start(8, 1).await;
    for name in ["gateway-0", "gateway-1", "follower-0", "ledger-0", "ledger-1"] {
        bench.stop(name, Signal::KILL).await;
    }
    for (name, other) in [("gateway-0", "gateway-1"), ("gateway-0", "follower-0"), ("ledger-0", "ledger-1")] {
        fs::remove_dir_all(&bench.node(name).data_dir).unwrap();
        fs::rename(&bench.node(other).data_dir, &bench.node(name).data_dir).unwrap();
        fails(bench.folder.path(), &format!("run --config nodes/{name}/config.toml"), "another chain or another");
    }
}

#[tokio::test]
async fn a_node_stops_when_its_folder_is_taken_away_and_recovers_at_its_next_start() {
    let mut bench = Bench::start(10, 1).await;
    let mut promises = vec![save(&gateways(&bench.cluster), "before").await];
    let names = ["gateway-0", "gateway-1", "follower-0", "ledger-0"];
    for name in names {
        let dir = &bench.node(name).data_dir;
        fs::rename(dir, dir.with_extension("moved")).unwrap();
    }
    fs::create_dir(&bench.node("gateway-1").data_dir).unwrap();
    for name in names {
        assert!(!bench.exit_of(name).await.success());
        bench.restart(name);
    }
    for name in names {
        until_ready(&bench.node(name).api).await;
    }
    promises.push(save(&bench.client("gateway-0"), "after").await);
    assert_settles(&bench.client("follower-0"), &promises).await;
}
