//! A node works only with a disk that is its own and is there.

use std::{
    cell::Cell,
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::process::Signal;
use tidewater_client::keys;
use tidewater_node::Role;
use tidewater_rules::Level;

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

/// The segment that has `payload`, open for writing, and where in it that is.
async fn in_journal(dir: &Path, payload: &str) -> (fs::File, u64) {
    let place = |path: PathBuf| {
        let bytes = fs::read(&path).ok().filter(|_| path.extension().is_some_and(|extension| extension == "log"))?;
        let at = bytes.windows(payload.len()).position(|bytes| bytes == payload.as_bytes())?;
        Some((fs::File::options().read(true).write(true).open(path).unwrap(), at as u64))
    };
    let search = async || fs::read_dir(dir).unwrap().find_map(|entry| place(entry.unwrap().path()));
    eventually("the entry is on disk", search).await
}

#[tokio::test]
async fn gateways_that_each_have_another_damaged_fragment_repair_it_and_settle() {
    let mut bench =
        Bench::planned(8, 0, |plan| plan.nodes.iter_mut().for_each(|node| node.config.storage.cache_bytes = 0));
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    for node in bench.cluster.with_role(Role::Gateway) {
        ready(&node.api).await;
    }
    let (replicas, sender, mut promises) = (["ledger-0", "ledger-1", "ledger-2"], gateways(&bench.cluster), Vec::new());
    for name in replicas {
        bench.stop(name, Signal::KILL).await;
    }
    let payload = |number: usize| format!("the entry with number {number}");
    for number in 0..10 {
        promises.push(sender.send(&keys::generate(), 0, payload(number).as_bytes(), Level::Final).await.unwrap().1);
    }
    let mut places = Vec::new();
    for (number, node) in bench.cluster.with_role(Role::Gateway).enumerate() {
        in_journal(&node.data_dir, &payload(9)).await;
        let (file, at) = places.push_mut(in_journal(&node.data_dir, &payload(number)).await);
        file.write_all_at(b"?", *at).and(file.sync_all()).unwrap();
    }
    let (reader, (file, at), mut byte) = (bench.client("gateway-3"), &places[3], [0]);
    let is_repaired = async || {
        reader.read(promises[3].index, Level::Final).await.ok();
        file.read_exact_at(&mut byte, *at).unwrap();
        (byte == *b"t").then_some(())
    };
    eventually("a fragment that a reader has met is repaired, with the ledger down", is_repaired).await;
    replicas.into_iter().for_each(|name| bench.restart(name));
    assert_settles(&sender, &promises).await;
}

#[tokio::test]
async fn final_entries_outlast_a_restart_of_all_gateways_with_damage_before_them() {
    let mut bench = Bench::start(8, 0).await;
    let (sender, mut promises) = (gateways(&bench.cluster), Vec::new());
    let names = |role| Vec::from_iter(bench.cluster.with_role(role).map(|node| node.name.clone()));
    let (replicas, members) = (names(Role::Ledger), names(Role::Gateway));
    for name in &replicas {
        bench.stop(name, Signal::KILL).await;
    }
    let payload = |number: usize| format!("the entry with number {number}");
    for number in 0..10 {
        promises.push(sender.send(&keys::generate(), 0, payload(number).as_bytes(), Level::Final).await.unwrap().1);
    }
    for name in &members {
        in_journal(&bench.node(name).data_dir, &payload(9)).await;
    }
    for (number, name) in members.iter().enumerate() {
        bench.stop(name, Signal::KILL).await;
        let (file, at) = in_journal(&bench.node(name).data_dir, &payload(number)).await;
        // A recent record can have a second copy this far on.
        for at in [at, at + (256 << 10)] {
            let mut found = vec![0; payload(number).len()];
            if file.read_exact_at(&mut found, at).is_ok() && found == payload(number).as_bytes() {
                file.write_all_at(b"?", at).unwrap();
            }
        }
    }
    replicas.iter().chain(&members).for_each(|name| bench.restart(name));
    assert_settles(&sender, &promises).await;
}
