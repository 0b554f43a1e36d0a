//! The guards of a host with several nodes, and what `cluster run` does with them.

use std::{fs, os::unix::process::CommandExt, path::Path};

use rustix::process::{Pid, Signal, getpgid, kill_process};
use tidewater_node::cluster::{Cluster, NodeEntry, Ports};

use crate::harness::*;

const RUN: &str = "cluster run --cluster cluster.json --host here";

/// Writes a `cluster.json` in which the host `here` has these nodes.
fn list(bench: &Bench, names: &[&str], program: &str) {
    let here = |name: &&str| NodeEntry { host: "here".into(), ..bench.node(name).clone() };
    let mut cluster = Cluster { genesis: bench.cluster.genesis.clone(), nodes: names.iter().map(here).collect() };
    cluster.nodes.iter_mut().for_each(|node| node.command[0] = program.into());
    cluster.write(&bench.folder.path().join(Cluster::FILE)).unwrap();
}

fn files(dir: &Path) -> Vec<std::ffi::OsString> {
    let mut names: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    names.sort();
    names
}

fn log_of(node: &NodeEntry) -> String {
    fs::read_to_string(node.config.with_file_name("node.log")).unwrap_or_default()
}

async fn refused(dir: &Path, line: &str, cause: &str) {
    assert!(!Process::start(dir, line).exit().await.success());
    let said = fs::read_to_string(dir.join("node.log")).unwrap();
    assert!(said.lines().next_back().unwrap().contains(cause), "{said}");
}

#[tokio::test]
async fn a_gateway_and_a_replica_refuse_each_others_folder() {
    let bench = Bench::planned(8, 0, |_| {});
    let (gateway, replica, aside) =
        (bench.node("gateway-0"), bench.node("ledger-0"), bench.folder.path().join("aside"));
    for (from, to) in [(&gateway.data_dir, &aside), (&replica.data_dir, &gateway.data_dir), (&aside, &replica.data_dir)]
    {
        fs::rename(from, to).unwrap();
    }
    for (node, cause) in [(gateway, "belongs to a ledger replica"), (replica, "belongs to a gateway or follower")] {
        let (dir, before) = (node.config.parent().unwrap(), files(&node.data_dir));
        fs::remove_file(dir.join("node.key.chains")).unwrap();
        refused(dir, "init --no-owner --config config.toml", cause).await;
        refused(dir, "run --config config.toml", cause).await;
        assert_eq!(files(&node.data_dir), before);
    }

    // An earlier release has left both journals in the folder.
    fs::copy(gateway.data_dir.join("raft"), replica.data_dir.join("raft")).unwrap();
    let _replica = Process::of(replica);
    eventually("the replica serves", async || get(&replica.api, "/healthz").await).await;
}

#[tokio::test]
async fn a_replaced_host_is_not_initialised_again() {
    let mut bench = Bench::start(8, 1).await;
    let first = ready(&bench.node("gateway-0").api).await.slot;
    let later = async || (ready(&bench.node("gateway-0").api).await.slot > first).then_some(());
    eventually("a slot has passed", later).await;
    assert_settles(&bench.client("gateway-0"), &[save(&gateways(&bench.cluster), "history").await]).await;
    let names = ["follower-0", "gateway-7"];
    for name in names {
        bench.stop(name, Signal::INT).await;
        fs::remove_dir_all(&bench.node(name).data_dir).unwrap();
        fs::remove_file(bench.node(name).config.with_file_name("node.key.chains")).unwrap();
        _ = fs::remove_file(bench.node(name).config.with_file_name("node.key.runs"));
    }
    list(&bench, &names, PROGRAM);
    refused(bench.folder.path(), &format!("{RUN} --init"), "gateway-7: the chain has run with this gateway").await;
    assert!(names.iter().all(|name| !bench.node(name).data_dir.exists()), "a refusal leaves every node as it is");
}

/// Returns once the host's one gateway serves.
async fn run_host(bench: &Bench) -> Process {
    let out = fs::File::create(bench.folder.path().join("out")).unwrap();
    let host = Process::spawn(command(bench.folder.path(), RUN).stdout(out).process_group(0));
    eventually("the gateway serves", async || get(&bench.node("gateway-0").api, "/healthz").await).await;
    host
}

#[tokio::test]
async fn a_host_passes_on_the_signal_that_it_gets() {
    let bench =
        Bench::planned(8, 0, |plan| plan.nodes.iter_mut().for_each(|node| node.config.gateway.drain_timeout_ms = 500));
    list(&bench, &["gateway-0"], PROGRAM);
    for (signal, name) in [(Signal::TERM, "SIGTERM"), (Signal::INT, "SIGINT")] {
        let host = run_host(&bench).await;
        let said = async || fs::read_to_string(bench.folder.path().join("out")).ok().filter(|out| out.ends_with('\n'));
        let out = eventually("it names the process", said).await;
        let node = out.split([' ', ',']).find_map(|word| Pid::from_raw(word.parse().ok()?)).unwrap();
        let group = getpgid(Some(node)).unwrap();
        assert!(host.stop(signal).await.success());
        let log = log_of(bench.node("gateway-0"));
        assert!(log.lines().rfind(|line| line.contains("asked to stop")).unwrap().contains(name), "{log}");
        assert!(log.trim_end().ends_with("stopped"), "{log}");
        assert_eq!(group, node, "a signal to the host's process group must not reach the node a second time");
    }
}

#[tokio::test]
async fn a_host_runs_its_nodes_with_its_own_program_and_only_once() {
    let bench = Bench::planned(8, 0, |_| {});
    list(&bench, &["gateway-0"], "false");
    let _host = run_host(&bench).await;
    refused(bench.folder.path(), RUN, "is running gateway-0").await;
}

/// Without the other gateways, neither of the two is ever ready.
#[tokio::test]
async fn a_host_that_is_not_ready_outlives_all_but_the_last_of_its_nodes() {
    let bench = Bench::planned(8, 0, |_| {});
    list(&bench, &["gateway-0", "gateway-1"], PROGRAM);
    let (dir, api) = (bench.folder.path(), &bench.node("gateway-1").api);
    let out = fs::File::create(dir.join("out")).unwrap();
    let host = Process::spawn(command(dir, RUN).stdout(out.try_clone().unwrap()).stderr(out));
    let said = || fs::read_to_string(dir.join("out")).unwrap();
    let kill = async |name: &str| {
        let pid = async || said().split_once(&format!("{name} as process "))?.1.split_once(',')?.0.parse().ok();
        let pid = Pid::from_raw(eventually("it names the process", pid).await).unwrap();
        kill_process(pid, Signal::KILL).unwrap();
        eventually("it reports the end", async || said().find(&format!("{name} has ended"))).await;
    };
    eventually("the second serves", async || get(api, "/healthz").await).await;
    kill("gateway-0").await;
    assert!(get(api, "/healthz").await.is_some());
    kill("gateway-1").await;
    assert!(!host.exit().await.success());
}

#[tokio::test]
async fn gateways_that_have_both_moved_find_each_other_before_the_next_epoch() {
    let mut bench = Bench::planned(8, 0, |plan| plan.genesis.epoch_slots = 10_000);
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let (ports, dir) = (Ports::claim(2).unwrap(), bench.folder.path().to_owned());
    ledger_runs(&bench.cluster.genesis).await;
    for (name, port) in ["gateway-0", "gateway-1"].into_iter().zip(ports.list()) {
        let (node, address) = (bench.node(name).clone(), format!("127.0.0.1:{port}"));
        ready(&node.api).await;
        bench.stop(name, Signal::TERM).await;
        fs::write(&node.config, fs::read_to_string(&node.config).unwrap().replace(&node.address, &address)).unwrap();
        let config = format!("--config nodes/{name}/config.toml");
        succeeds(&dir, &format!("gateway update {config} --address {address} --api {}", node.api));
        bench.restart(name);
    }
    let api = &bench.node("gateway-1").api;
    let hears = async || {
        ready(api).await;
        let status = succeeds(&dir, &format!("status --node {api}"));
        let is_heard =
            |line: &str| line.starts_with("peer") && line.contains("gateway-0") && line.contains("up, heard");
        status.lines().any(is_heard).then_some(())
    };
    eventually("the second hears the first", hears).await;
}

#[tokio::test]
async fn a_host_whose_output_has_closed_runs_its_nodes_and_ends_with_its_own_status() {
    let bench = Bench::planned(8, 0, |_| {});
    list(&bench, &["gateway-0"], PROGRAM);
    let start = || {
        let (_, closed) = std::io::pipe().unwrap();
        Process::spawn(command(bench.folder.path(), RUN).stdout(closed.try_clone().unwrap()).stderr(closed))
    };
    let host = start();
    eventually("the gateway serves", async || get(&bench.node("gateway-0").api, "/healthz").await).await;
    assert_eq!(start().exit().await.code(), Some(1), "a second one is refused");
    assert!(host.stop(Signal::INT).await.success());
}
