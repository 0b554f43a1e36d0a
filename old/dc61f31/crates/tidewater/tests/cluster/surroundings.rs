//! Nothing outside a node blocks it: not a name server, the reader of its log, or clients that take its descriptors.

use std::{
    fs,
    io::{self, Write},
    net::TcpStream,
    os::unix::net::UnixStream,
    process::Command,
    time::Duration,
};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::{Rpc, read_genesis};
use tidewater_ledger_client::quic::Dial;
use tidewater_node::{cluster::NodeEntry, config::Seed};

use crate::harness::*;

/// Runs the node's command from a shell, after `setup`. Its log goes where the harness puts it.
fn after(setup: &str, node: &NodeEntry) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{setup} && exec \"$@\""), "sh"]).args(&node.command);
    command.stderr(log_in(node.config.parent().unwrap()));
    command
}

fn log_of(node: &NodeEntry) -> String {
    fs::read_to_string(node.config.with_file_name("node.log")).unwrap()
}

async fn metric(api: &str, name: &str) -> Option<f64> {
    get(api, "/metrics").await?.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

/// The GNU resolver reads the file that `HOSTALIASES` names before it asks for a name without a dot. A pipe that nobody
/// writes to blocks it there for ever, as silent name servers do for a while, and no query leaves the machine.
#[cfg(target_env = "gnu")]
#[tokio::test]
async fn names_that_get_no_answer_hold_up_neither_the_start_nor_the_schedule() {
    let mut bench = Bench::planned(9, 1, |plan| {
        plan.genesis.epoch_slots = 2;
        plan.genesis.lookahead_slots = 5;
        plan.genesis.gateways[8].address = "silent-gateway:7400".into();
        let seed = Seed { key: plan.nodes[0].key().public(), address: "silent-seed:7400".into() };
        plan.nodes.last_mut().unwrap().config.network.seeds.push(seed);
    });
    let pipe = bench.folder.path().join("aliases");
    assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    let start = |node| Some(Process::spawn(after("true", node).env("HOSTALIASES", &pipe)));
    bench.processes = bench.cluster.nodes.iter().map(start).collect();

    let (gateway, follower) = (bench.node("gateway-0"), bench.node("follower-0"));
    let first_end = ready(&gateway.api).await.schedule_end;
    let grows = async || (ready(&follower.api).await.schedule_end >= first_end + 4).then_some(());
    eventually("the schedule grows", grows).await;
    // The others cannot find this one, so it has found them.
    let promise = save(&bench.client("gateway-8"), "by name").await;
    assert_settles(&bench.client("follower-0"), &[promise]).await;
    let warns = async || log_of(gateway).contains("cannot look up some host names").then_some(());
    eventually("the gateway warns", warns).await;
    let counts = async || (metric(&follower.api, "tidewater_failing_names").await == Some(2.0)).then_some(());
    eventually("the follower counts the gateway and its seed", counts).await;
}

/// The writing end of a stream that can take no more, and the end that nobody reads.
fn full_stream() -> (std::os::fd::OwnedFd, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    let error = std::iter::repeat_with(|| writer.write(b"\n")).find_map(Result::err).unwrap();
    assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
    writer.set_nonblocking(false).unwrap();
    (writer.into(), reader)
}

#[tokio::test]
async fn nodes_whose_log_is_not_read_work_and_stop_all_the_same() {
    let mut bench = Bench::planned(8, 0, |_| {});
    let (log, _unread) = full_stream();
    let start = |node| Process::spawn(after("true", node).stderr(log.try_clone().unwrap()));
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(start(node))).collect();
    ready(&bench.node("gateway-0").api).await;
    assert_settles(&bench.client("gateway-1"), &[save(&bench.client("gateway-0"), "unlogged").await]).await;

    // A second process finds the folder locked, and cannot even say so.
    assert_eq!(start(bench.node("gateway-0")).exit().await.code(), Some(1));
    assert!(bench.stop("gateway-0", Signal::TERM).await.success());
}

#[tokio::test]
async fn clients_cannot_take_the_descriptors_that_a_node_needs() {
    tidewater_node::allow_many_files().unwrap();
    let mut bench = Bench::planned(8, 0, |_| {});
    let start = |node| Some(Process::spawn(&mut after("ulimit -n 1024", node)));
    bench.processes = bench.cluster.nodes.iter().map(start).collect();
    let (gateway, replica) = (bench.node("gateway-0"), bench.node("ledger-0"));
    ready(&gateway.api).await;

    let ports = [&gateway.api, &replica.api].map(|url| url.trim_start_matches("http://"));
    let _idle: Vec<_> =
        ports.iter().flat_map(|port| (0..1_100).map(move |_| TcpStream::connect(port).unwrap())).collect();
    let genesis = read_genesis(&bench.cluster.genesis).unwrap();
    let (dial, mut _silent) = (Dial::new(&genesis.ledger[0], Default::default(), None), Vec::new());
    for _ in 0..1_100 {
        _silent.push(dial.connect(Duration::from_secs(30)).await.unwrap());
    }
    assert_settles(&bench.client("gateway-1"), &[save(&bench.client("gateway-1"), "crowded").await]).await;
    assert!(get(&gateway.api, "/healthz").await.unwrap().ends_with("ok\n"));
    for node in [gateway, replica] {
        let log = log_of(node);
        assert!(log.contains("taking fewer clients") && !log.contains("Too many open files"), "{log}");
    }
}

fn post(api: &str, body: &str) -> String {
    let mut socket = TcpStream::connect(api.trim_start_matches("http://")).unwrap();
    write!(socket, "POST / HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    io::read_to_string(socket).unwrap()
}

/// The HTTP status of a response, and the id and error code of each answer in it.
fn outline(response: &str) -> (String, Value) {
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    let brief = |answer: &Value| json!([answer["id"], answer["error"]["code"], answer["result"]["ready"].is_boolean()]);
    let answers = match serde_json::from_str(body).unwrap_or_default() {
        Value::Array(answers) => answers.iter().map(brief).collect(),
        Value::Null => Value::Null,
        answer => brief(&answer),
    };
    (head.lines().next().unwrap().into(), answers)
}

#[tokio::test]
async fn a_replica_speaks_json_rpc_as_a_gateway_does_and_both_compare_their_clocks() {
    let bench = Bench::start(8, 1).await;
    let (gateway, replica) = (&bench.node("gateway-0").api, &bench.node("ledger-0").api);
    let status = r#"{"jsonrpc":"2.0","id":"a","method":"tw_status"}"#;
    let notification = r#"{"jsonrpc":"2.0","method":"tw_status"}"#;
    let unknown = r#"{"jsonrpc":"2.0","id":7,"method":"eth_chainId"}"#;
    let batch = format!("[{status},{notification},{unknown},1]");
    for body in [status, notification, unknown, &batch, "[]", "{", r#"{"id":1,"method":"tw_status"}"#] {
        assert_eq!(outline(&post(replica, body)), outline(&post(gateway, body)), "{body}");
    }
    assert_eq!(outline(&post(replica, status)).1, json!(["a", null, true]));

    for api in [gateway, replica, &bench.node("follower-0").api] {
        for name in ["tidewater_clock_ahead_of_ledger_seconds", "tidewater_clock_ahead_of_gateways_seconds"] {
            eventually(name, async || metric(api, name).await.filter(|seconds| seconds.abs() < 1.0)).await;
        }
        let status: Value = Rpc::new(api).unwrap().call("tw_status", [(); 0]).await.unwrap();
        assert_eq!(status.get("clock_warning"), Some(&Value::Null));
    }
}
