//! Data that a released version wrote opens whole. The archives in `tests/releases` never change.
//!
//! Each holds a chain's genesis, some of its nodes' folders, and what that version said of them: `log.jsonl` is the log,
//! `state.json` the ledger's state, and `status.json` a node's lengths. In 0.1.0 a gateway registers, another is
//! slashed, and a claim is paid.

use std::{fs, path::Path, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::{Rpc, read_genesis};
use tidewater_inbox::Query;
use tidewater_ledger_client::{Client, Cursor};
use tidewater_node::{Config, cluster::Ports, read_json};
use tidewater_rules::LedgerStatement;

use crate::harness::*;

fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Later versions may add fields.
fn has_all_of(new: &Value, old: &Value) -> bool {
    match old {
        Value::Object(fields) => fields.iter().all(|(name, value)| has_all_of(&new[name], value)),
        _ => new == old,
    }
}

/// With no peer and no ledger, all that it serves comes from its own disk.
async fn node_serves_its_log(dir: &Path, name: &str, log: &[Value]) {
    let folder = dir.join("nodes").join(name);
    let api = format!("http://{}", Config::load(&folder.join("config.toml")).unwrap().api.listen);
    let (rpc, flags) = (Rpc::new(&api).unwrap(), format!("--node {api} --genesis genesis.json --json"));
    let old: Value = read_json(&folder.join("status.json")).unwrap();
    // The second start reads what the first has added.
    for _ in 0..2 {
        let process = Process::start(&folder, "run --config config.toml");
        let status = eventually("the node answers", async || rpc.status().await.ok()).await;
        assert!(has_all_of(&json!(status), &old), "{status:?} was {old}");
        for level in ["saved", "settled"] {
            let served = lines(&succeeds(dir, &format!("log {flags} --level {level}")));
            assert!(old[level] == served.len() && served.iter().zip(log).all(|(new, old)| has_all_of(new, old)));
        }
        for entry in log.iter().step_by(20) {
            let found = lines(&succeeds(dir, &format!("lookup {flags} {}", entry["id"].as_str().unwrap())));
            assert_eq!((&found[0]["index"], &found[0]["level"]), (&entry["index"], &json!("settled")));
        }
        assert!(process.stop(Signal::INT).await.success());
    }
    let said = fs::read_to_string(folder.join("node.log")).unwrap();
    assert!(["empty or damaged", "is cut there"].iter().all(|loss| !said.contains(loss)), "{said}");
}

async fn replica_serves_its_chain(dir: &Path, name: &str, log: &[Value]) {
    let genesis = read_genesis(&dir.join("genesis.json")).unwrap();
    let (mut parent, ledger) = (genesis.chain().hash, Client::new(genesis).with_timeout(PATIENCE));
    let process = Process::start(&dir.join("nodes").join(name), "run --config config.toml");
    let everything = Query { last: Query::CLAIMS.last, ..Query::OVERVIEW };
    let (latest, answer) = ledger.answer(everything).await.unwrap().unwrap();
    let state: Vec<Value> = read_json(&dir.join("state.json")).unwrap();
    assert_eq!(answer.items.len(), state.len());
    for (item, mut old) in answer.items.iter().map(|item| json!(item)).zip(state) {
        // Each new epoch moves it.
        old.get_mut("gateway").and_then(Value::as_object_mut).and_then(|gateway| gateway.remove("end_slot"));
        assert!(has_all_of(&item, &old), "{item} was {old}");
    }
    answer.verify(&everything, &latest.value).unwrap();
    for height in 1..=latest.value.height {
        let block = ledger.block(height).await.unwrap().unwrap();
        assert_eq!(std::mem::replace(&mut parent, block.value.hash()), block.value.parent);
    }
    let (mut pages, mut ids) = (ledger.pages(Cursor::Index(0)), Vec::new());
    while let Some(page) = pages.next().await.unwrap() {
        ids.extend(page.segment.fragments.iter().flat_map(|f| f.entries().ids()).map(ToString::to_string));
    }
    assert_eq!(ids, Vec::from_iter(log.iter().map(|entry| entry["id"].as_str().unwrap())));
    assert!(process.stop(Signal::INT).await.success());
}

#[tokio::test]
async fn the_folders_of_0_1_0_open_whole() {
    let folder = Folder::new();
    let (dir, archive) = (folder.path(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.1.0.tar.xz"));
    assert!(Command::new("tar").current_dir(dir).arg("-xJf").arg(archive).status().unwrap().success());
    // The genesis fixes the ports, and they all lie in one block.
    let port = Config::load(&dir.join("nodes/ledger-0/config.toml")).unwrap().network.listen.port();
    let _ports = eventually("the chain's ports are free", async || Ports::reclaim(vec![port]).ok()).await;

    let log = lines(&fs::read_to_string(dir.join("log.jsonl")).unwrap());
    for name in ["gateway-0", "follower-0"] {
        node_serves_its_log(dir, name, &log).await;
    }
    // The first has every Raft entry to apply again, and the second a snapshot.
    for name in ["ledger-0", "ledger-0-compacted"] {
        replica_serves_its_chain(dir, name, &log).await;
    }
}
