//! The commands for users.

use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_api::Ledger;
use tidewater_client::{Level, Transaction, read_genesis, wire::RpcError};
use tidewater_node::Role;
use tidewater_rules::Refusal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
};

use crate::harness::*;

fn parse(text: &str) -> Value {
    serde_json::from_str(text).unwrap()
}

#[tokio::test]
async fn a_user_sends_verifies_and_reads_back() {
    let bench = Bench::start(8, 1).await;
    let (dir, genesis) = (bench.folder.path(), format!("--genesis {}", bench.cluster.genesis.display()));
    let [ledger, gateway, follower] = [Role::Ledger, Role::Gateway, Role::Follower]
        .map(|role| format!("--node {}", bench.cluster.with_role(role).next().unwrap().api));
    let sender = succeeds(dir, "key new user.key").trim().to_owned();
    fails(dir, "key new user.key", "never overwritten");

    let send = format!("send {gateway} {genesis} --key user.key");
    let saved = succeeds(dir, &format!("{send} hello"));
    let settled = parse(&succeeds(dir, &format!("{send} --wait settled --json --hex 0x00fF")));
    assert_eq!(
        [&parse(&saved)["index"], &settled["index"], &settled["level"]],
        [&json!(0), &json!(1), &json!("settled")]
    );
    fs::write(dir.join("large"), vec![0; 128 * 1024 + 1]).unwrap();
    fails(dir, &format!("{send} --file large"), "larger than 128 KiB");
    fails(dir, &format!("send {follower} {genesis} --key user.key hello"), "not a gateway");

    fs::write(dir.join("saved.json"), &saved).unwrap();
    assert!(succeeds(dir, &format!("verify {genesis} saved.json")).contains("at index 0"));
    assert!(succeeds(dir, &format!("lookup {gateway} {genesis} saved.json")).starts_with("settled"));
    fails(dir, &format!("claim {gateway} {genesis} saved.json"), "nothing to claim");
    let found = succeeds(dir, &format!("lookup {gateway} {genesis} --json {}", settled["id"].as_str().unwrap()));
    assert_eq!(parse(&found), settled);
    let outcome = format!("outcome {follower} {genesis} --json");
    let ordered = parse(&succeeds(dir, &format!("{outcome} 0x{}", settled["transaction"].as_str().unwrap())));
    assert_eq!((&ordered["outcome"], &ordered["preconfirmation"]["index"]), (&json!("ordered"), &json!(1)));
    let unsent = "AB".repeat(32);
    assert_eq!(parse(&succeeds(dir, &format!("{outcome} {unsent} --expiry 1")))["outcome"], "never_ordered");
    fails(dir, &format!("{outcome} {unsent}"), "needs --expiry");
    fails(dir, &format!("lookup {gateway} {genesis} {unsent}"), "cannot tell");
    fails(dir, &format!("lookup {gateway} {genesis} abc"), "neither a transaction's id");

    let log = succeeds(dir, &format!("log {follower} {genesis} --level saved --json"));
    let entries: Vec<Value> = log.lines().map(parse).map(|e| json!([e["index"], e["sender"], e["payload"]])).collect();
    assert_eq!(entries, [json!([0, sender, "68656c6c6f"]), json!([1, sender, "00ff"])]);
    assert_eq!(succeeds(dir, &format!("log {gateway} {genesis} --level settled --from 1")).lines().count(), 1);
    assert!(succeeds(dir, &format!("balance {follower} {genesis} --key user.key")).starts_with("0 as of block"));

    // What a node serves below its own window.
    let from_ledger = tidewater_ledger_client::Client::new(read_genesis(&bench.cluster.genesis).unwrap());
    let page =
        Ledger::page(&tidewater_ledger_client::PageCache::new(from_ledger, 1), 1, 1 << 20).await.unwrap().unwrap();
    page.answers(1, Level::Settled).unwrap();
    gateways(&bench.cluster).verify(&page).await.unwrap();

    let status = parse(&succeeds(dir, &format!("status {gateway} --json")));
    assert_eq!((&status["settled"], status["witnesses"].as_array().unwrap().len()), (&json!(2), 7));
    fails(dir, &format!("log {ledger} {genesis} --level saved"), "it is a ledger replica");
    assert!(succeeds(dir, &format!("status {ledger}")).contains("ready"));
}

#[tokio::test]
async fn a_followed_log_has_each_entry_once_across_a_restart_of_its_node() {
    let mut bench = Bench::start(8, 1).await;
    let (dir, sender) = (bench.folder.path().to_owned(), gateways(&bench.cluster));
    let mut promises = vec![save(&sender, "skipped").await, save(&sender, "before").await];
    let line = format!("log --node {} --genesis genesis.json --follow --from 1 --json", bench.node("follower-0").api);
    let levels = ["saved", "settled"];
    let _readers = levels.map(|level| Process::printing(&dir, &format!("{line} --level {level}"), level));
    let printed = async |level: &str, count: usize| {
        let read = async || fs::read_to_string(dir.join(level)).ok().filter(|text| text.matches('\n').count() >= count);
        Vec::from_iter(eventually("the entries are printed", read).await.lines().map(|line| parse(line)["id"].take()))
    };
    for level in levels {
        printed(level, 1).await;
    }

    bench.signal("follower-0", Signal::HUP);
    let log = dir.join("nodes/follower-0/node.log");
    eventually("SIGHUP is logged", async || fs::read_to_string(&log).unwrap().find("SIGHUP is ignored")).await;
    ready(&bench.node("follower-0").api).await;
    bench.stop("follower-0", Signal::KILL).await;
    promises.push(save(&sender, "meanwhile").await);
    bench.restart("follower-0");
    promises.push(save(&sender, "after").await);
    for level in levels {
        assert_eq!(printed(level, 3).await, Vec::from_iter(promises[1..].iter().map(|promise| json!(promise.id))));
    }
}

/// Passes bytes on to a node, and spoils the signatures of as many answers as `forgeries` says.
async fn forge(mut near: TcpStream, node: String, forgeries: Arc<AtomicUsize>) -> Option<()> {
    let mut far = TcpStream::connect(node).await.ok()?;
    let ((mut from_user, mut to_user), (mut from_node, mut to_node)) = (near.split(), far.split());
    let downward = async {
        let mut bytes = Vec::with_capacity(1 << 16);
        while from_node.read_buf(&mut bytes).await.ok()? > 0 {
            let is_signature = |text: &&mut [u8]| text.len() == 128 && text.iter().all(u8::is_ascii_hexdigit);
            let signatures = Vec::from_iter(bytes.split_mut(|byte| *byte == b'"').filter(is_signature));
            if !signatures.is_empty() && forgeries.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
                signatures.into_iter().for_each(|text| text[0] = if text[0] == b'0' { b'1' } else { b'0' });
            }
            to_user.write_all(&bytes).await.ok()?;
            bytes.clear();
        }
        None
    };
    tokio::select! {
        end = downward => end,
        _ = copy(&mut from_user, &mut to_node) => None,
    }
}

#[tokio::test]
async fn a_followed_log_goes_on_after_a_bad_signature() {
    let bench = Bench::start(8, 0).await;
    let (dir, promise) = (bench.folder.path(), save(&gateways(&bench.cluster), "entry").await);
    let (relay, forgeries) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicUsize::new(3)));
    let line =
        format!("log --node http://{} --genesis genesis.json --level final --follow", relay.local_addr().unwrap());
    let (node, left) = (bench.node("gateway-0").api.replace("http://", ""), forgeries.clone());
    tokio::spawn(async move {
        while let Ok((near, _)) = relay.accept().await {
            tokio::spawn(forge(near, node.clone(), left.clone()));
        }
    });
    let out = fs::File::create(dir.join("said")).unwrap();
    let _reader = Process::spawn(command(dir, &line).stdout(out.try_clone().unwrap()).stderr(out));
    let has_ended =
        |said: &String| said.contains(&promise.id.to_string()) || said.lines().any(|line| line.starts_with("error:"));
    let said = eventually("an entry", async || fs::read_to_string(dir.join("said")).ok().filter(has_ended)).await;
    assert!(said.contains(&promise.id.to_string()) && forgeries.load(Relaxed) == 0, "{said}");
}

#[tokio::test]
async fn a_send_that_is_refused_or_interrupted_says_how_to_learn_its_outcome() {
    let bench = Bench::start(8, 0).await;
    let (dir, status) = (bench.folder.path(), ready(&bench.node("gateway-0").api).await);
    succeeds(dir, "key new user.key");
    for interrupt in [None, Some(Signal::INT), Some(Signal::TERM)] {
        let gateway = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = gateway.local_addr().unwrap();
        let line = format!("send --node http://{node} --genesis genesis.json --key user.key --timeout 600 pay");
        let send = Process::spawn(command(dir, &line).stderr(fs::File::create(dir.join("said")).unwrap()));
        let (mut socket, call) = loop {
            let (mut socket, call) = next_call(&gateway).await;
            if call["method"] == "tw_submit" {
                break (socket, call);
            }
            respond(&mut socket, json!({ "result": status })).await;
        };
        if let Some(signal) = interrupt {
            send.signal(signal);
        } else {
            respond(&mut socket, json!({ "error": RpcError::from(Refusal::BadSignature) })).await;
        }
        assert!(!send.exit().await.success());
        let bytes = hex::decode(call["params"]["transaction"].as_str().unwrap()).unwrap();
        let (sent, said) = (Transaction::parse(bytes.into()).unwrap(), fs::read_to_string(dir.join("said")).unwrap());
        let advice = format!("tidewater outcome {} --expiry {}", sent.id(), sent.fields().expiry());
        let advice = format!("`{advice} --node http://{node} --genesis genesis.json`");
        assert!(said.contains(&advice), "after {interrupt:?}: {said}");
    }
}

/// The next connection, with the JSON-RPC call that came on it.
async fn next_call(listener: &TcpListener) -> (TcpStream, Value) {
    let (mut socket, mut request) = (listener.accept().await.unwrap().0, Vec::new());
    loop {
        assert!(socket.read_buf(&mut request).await.unwrap() > 0, "the request is cut short");
        let text = String::from_utf8_lossy(&request);
        if let Some(Ok(call)) = text.split_once("\r\n\r\n").map(|(_, body)| serde_json::from_str(body)) {
            return (socket, call);
        }
    }
}

async fn respond(socket: &mut TcpStream, response: Value) {
    let body = response.to_string();
    let head = format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
    socket.write_all((head + &body).as_bytes()).await.unwrap();
}

#[test]
fn evidence_is_judged_offline() {
    let (folder, vectors) = (Folder::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors"));
    let (dir, read) = (folder.path(), |name| parse(&fs::read_to_string(vectors.join(name)).unwrap()));
    let write = |name, value: &Value| fs::write(dir.join(name), value.to_string()).unwrap();
    write("genesis.json", &read("genesis.json"));
    let promises = read("promises.json");
    for case in promises["valid"].as_array().unwrap() {
        write("case.json", &case["preconfirmation"]);
        succeeds(dir, "verify --genesis genesis.json case.json");
    }
    for case in promises["invalid"].as_array().unwrap() {
        write("case.json", &case["preconfirmation"]);
        fails(dir, "verify --genesis genesis.json case.json", "does not verify");
    }
    let mut conviction = read("ledger.json")["conviction"].take();
    write("proof.json", &conviction);
    assert!(succeeds(dir, "verify-offence --genesis genesis.json proof.json").contains("conflicting_headers"));
    conviction["offence"]["conflicting_headers"][1] = conviction["offence"]["conflicting_headers"][0].clone();
    write("proof.json", &conviction);
    fails(dir, "verify-offence --genesis genesis.json proof.json", "do not contradict");
}
