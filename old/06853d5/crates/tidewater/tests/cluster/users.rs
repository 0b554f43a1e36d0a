//! The commands for users.

use std::{fs, path::Path};

use serde_json::{Value, json};
use tidewater_node::Role;

use crate::harness::{Bench, Folder, fails, succeeds};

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
    let settled = parse(&succeeds(dir, &format!("{send} --wait settled --json --hex 00ff")));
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

    let log = succeeds(dir, &format!("log {follower} {genesis} --level saved --json"));
    let entries: Vec<Value> = log.lines().map(parse).map(|e| json!([e["index"], e["sender"], e["payload"]])).collect();
    assert_eq!(entries, [json!([0, sender, "68656c6c6f"]), json!([1, sender, "00ff"])]);
    assert_eq!(succeeds(dir, &format!("log {gateway} {genesis} --level settled --from 1")).lines().count(), 1);
    assert!(succeeds(dir, &format!("balance {follower} {genesis} --key user.key")).starts_with("0 as of block"));

    let status = parse(&succeeds(dir, &format!("status {gateway} --json")));
    assert_eq!((&status["settled"], status["witnesses"].as_array().unwrap().len()), (&json!(2), 7));
    assert!(succeeds(dir, &format!("status {ledger}")).contains("ready"));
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
