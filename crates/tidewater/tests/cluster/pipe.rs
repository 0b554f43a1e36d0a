//! `send --pipe`, as a program in another language would use it.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Read, Write},
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tidewater_client::{SecretKey, Transaction, read_genesis};
use tidewater_node::Role;
use tidewater_rules::Slot;

use crate::harness::*;

fn start(bench: &Bench, node: &str) -> Child {
    let line =
        format!("send --pipe --node {node} --genesis {} --key user.key --timeout 60", bench.cluster.genesis.display());
    command(bench.folder.path(), &line).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

/// Whether it succeeded, and its answers in the order of their lines, as text too.
fn run(bench: &Bench, node: &str, input: Vec<u8>) -> (bool, Vec<Value>, String) {
    let mut child = start(bench, node);
    let mut stdin = child.stdin.take().unwrap();
    std::thread::spawn(move || stdin.write_all(&input).unwrap());
    let output = child.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let mut answers: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    answers.sort_by_key(|answer| answer["line"].as_u64());
    (output.status.success(), answers, text)
}

#[tokio::test]
async fn every_line_gets_one_answer_and_a_bad_one_spoils_no_other() {
    let bench = Bench::start(8, 0).await;
    let (dir, genesis) = (bench.folder.path(), format!("--genesis {}", bench.cluster.genesis.display()));
    let gateway = &bench.cluster.with_role(Role::Gateway).next().unwrap().api;
    succeeds(dir, "key new user.key");

    // More than may be in flight, with equal payloads.
    let (is_ok, answers, _) = run(&bench, gateway, "{\"payload\": \"pay\"}\n".repeat(1_500).into());
    let indexes = BTreeSet::from_iter(answers.iter().map(|answer| answer["promise"]["index"].as_u64().unwrap()));
    assert!(is_ok && answers.len() == 1_500 && indexes.len() == 1_500);
    fs::write(dir.join("promise.json"), answers[0]["promise"].to_string()).unwrap();
    assert!(succeeds(dir, &format!("verify {genesis} promise.json")).contains("saved"));

    let large = |bytes| json!({ "payload": "\0".repeat(bytes) }).to_string();
    let lines = [
        "\u{feff}{\"payload\": \"ü\", \"tag\": 12345678901234567890123}\r".to_owned(),
        String::new(),
        r#"{"hex": "0x00fF", "sign_only": true}"#.into(),
        large(128 << 10),
        large((128 << 10) + 1),
        large(1 << 20),
        r#"{"payload": 5, "tag": "mine"}"#.into(),
        r#"{"payload": "a", "hex": "00"}"#.into(),
        r#"{"payload": "a", "wait": "final"}"#.into(),
        "pay".into(),
        r#"{"hex": "01"}"#.into(),
    ];
    let (is_ok, answers, text) = run(&bench, gateway, lines.join("\n").into());
    let [first, prepared, largest, bad @ .., last] = &answers[..] else { panic!("{answers:?}") };
    assert!(!is_ok && text.contains("\"tag\":12345678901234567890123,"));
    assert_eq!([first, largest, last].map(|answer| &answer["status"]), [&json!("promised"); 3]);
    assert_eq!(
        (&prepared["status"], &prepared["line"], &bad[2]["tag"]),
        (&json!("prepared"), &json!(3), &json!("mine"))
    );
    let causes = ["128 KiB", "longer than 1 MiB", "expected a string", "exactly one", "`wait`", "not a JSON object"];
    assert_eq!(bad.len(), causes.len());
    for (answer, cause) in bad.iter().zip(causes) {
        assert!(answer["status"] == "not_sent" && answer["error"].as_str().unwrap().contains(cause), "{answer}");
    }

    // Stored bytes are ordered once, however often they are sent.
    let (is_ok, answers, _) =
        run(&bench, gateway, format!("{}\n", json!({ "transaction": prepared["transaction"] })).repeat(2).into());
    assert!(
        is_ok && answers.iter().all(|answer| answer["id"] == prepared["id"] && answer["promise"]["index"] == 1_503)
    );

    // A tag comes back on one line and with its own request, or else nothing is sent.
    let input = b"{\"hex\": \"\", \"sign_only\": true, \"tag\": [1,\r2]}\n[7]\n{\"hex\": \"\", \"tag\": \"\xff\"}";
    let (_, answers, text) = run(&bench, gateway, input.into());
    let told = Vec::from_iter(answers.iter().map(|answer| json!([answer["tag"], answer["status"]])));
    assert_eq!(json!(told), json!([[[1, 2], "prepared"], [null, "not_sent"], [null, "not_sent"]]));
    assert!(!text.contains('\r'));

    // Signals end it although its reader has stopped, in an answer that no pipe has room for.
    let mut child = start(&bench, gateway);
    let request = json!({ "hex": "00".repeat(128 << 10), "sign_only": true });
    writeln!(child.stdin.as_ref().unwrap(), "{request}").unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let end = async || {
        child.try_wait().unwrap().or_else(|| kill_process(Pid::from_child(&child), Signal::TERM).ok().and(None))
    };
    assert!(!eventually("it ends", end).await.success());

    // An interruption leaves what is under way in doubt, and says so.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut child = start(&bench, &format!("http://{}", silent.local_addr().unwrap()));
    writeln!(child.stdin.as_ref().unwrap(), "{}", json!({ "transaction": prepared["transaction"] })).unwrap();
    let _connection = silent.accept().unwrap();
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let answer: Value = serde_json::from_str(&line).unwrap();
    assert_eq!([&answer["status"], &answer["transaction"]], [&json!("unknown"), &prepared["transaction"]]);
    let _input = child.stdin.take();
    assert!(!child.wait().unwrap().success());
}

#[test]
fn the_first_process_of_a_container_answers_what_it_has_sent_before_a_signal_ends_it() {
    let (folder, genesis) =
        (tempfile::tempdir().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/genesis.json"));
    succeeds(folder.path(), "key new user.key");
    let chain = read_genesis(genesis.as_ref()).unwrap().chain();
    let sent = Transaction::sign(&chain, &SecretKey::from_seed([1; 32]), 0, Slot(9), &[0; 128 << 10]).unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("send --pipe --timeout 600 --key user.key --node {} --genesis", silent.local_addr().unwrap());
    let mut container = Command::new("unshare");
    container.args(["--map-root-user", "--pid", "--kill-child", PROGRAM]).args(line.split(' ')).arg(genesis);
    let mut container = container.current_dir(&folder).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = container.stdin.take().unwrap();
    writeln!(input, "{}", json!({ "transaction": hex::encode(sent.bytes()) })).unwrap();
    let _connection = silent.accept().unwrap();
    let first = fs::read_to_string(format!("/proc/{0}/task/{0}/children", container.id())).unwrap();
    kill_process(Pid::from_raw(first.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    let output = container.wait_with_output().unwrap();
    let answer: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        (output.status.code(), &answer["status"], &answer["id"]),
        (Some(1), &json!("unknown"), &json!(sent.id()))
    );
}
