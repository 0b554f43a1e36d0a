//! Data that a released version wrote opens whole. The archives in `tests/releases` never change.
//!
//! Each holds a chain's genesis, some of its nodes' folders, and what that version said of them: `log.jsonl` is the log,
//! `state.json` the ledger's state, and `status.json` a node's lengths.
//!
//! In `0.1.0` a gateway registers, another is slashed, and a claim is paid. `genesis-2` is a whole cluster, with a
//! takeover by late seals, a sign-off for which five witnesses were slashed, a paid claim, and an entry that is not final.

use std::{collections::BTreeMap, fs, path::Path, process::Command};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::{Level, Rpc, read_genesis};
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

/// Unpacks an archive, and claims its ports. The genesis fixes them, and they all lie in one block.
async fn unpack(release: &str) -> (Folder, Ports) {
    let folder = Folder::new();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/releases/{release}.tar.xz"));
    assert!(Command::new("tar").current_dir(folder.path()).arg("-xmJf").arg(archive).status().unwrap().success());
    let port = config(folder.path(), "ledger-0").network.listen.port();
    // Other tests can hold them in turn, each for its whole length.
    let ports = within(10 * PATIENCE, "the chain's ports are free", async || Ports::reclaim(vec![port]).ok()).await;
    (folder, ports)
}

fn config(dir: &Path, name: &str) -> Config {
    Config::load(&dir.join("nodes").join(name).join("config.toml")).unwrap()
}

fn api(dir: &Path, name: &str) -> String {
    format!("http://{}", config(dir, name).api.listen)
}

fn start(dir: &Path, name: &str) -> Process {
    Process::start(&dir.join("nodes").join(name), "run --config config.toml")
}

fn old_log(dir: &Path) -> Vec<Value> {
    lines(&fs::read_to_string(dir.join("log.jsonl")).unwrap())
}

/// With no peer and no ledger, all that it serves comes from its own disk.
async fn node_serves_its_log(dir: &Path, name: &str, log: &[Value]) {
    let folder = dir.join("nodes").join(name);
    let api = api(dir, name);
    let (rpc, flags) = (Rpc::new(&api).unwrap(), format!("--node {api} --genesis genesis.json --json"));
    let old: Value = read_json(&folder.join("status.json")).unwrap();
    // The second start reads what the first has added.
    for _ in 0..2 {
        let process = start(dir, name);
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

/// The ledger must be running.
async fn ledger_serves_its_chain(dir: &Path, log: &[Value]) {
    let genesis = read_genesis(&dir.join("genesis.json")).unwrap();
    let (mut parent, ledger) = (genesis.chain().hash, Client::new(genesis).with_timeout(PATIENCE));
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
}

#[tokio::test]
async fn the_folders_of_0_1_0_open_whole() {
    let (folder, _ports) = unpack("0.1.0").await;
    let dir = folder.path();
    let log = old_log(dir);
    for name in ["gateway-0", "follower-0"] {
        node_serves_its_log(dir, name, &log).await;
    }
    // The first has every Raft entry to apply again, and the second a snapshot.
    for name in ["ledger-0", "ledger-0-compacted"] {
        let replica = start(dir, name);
        ledger_serves_its_chain(dir, &log).await;
        assert!(replica.stop(Signal::INT).await.success());
    }
}

/// Each verifies offline, and has met the fate that it had, or was promised.
fn old_preconfirmations_hold(dir: &Path, api: &str) {
    for name in ["before-late-takeover", "after-late-takeover", "final", "lost", "after-sign-off", "settled", "unfinal"]
    {
        let file = format!("--genesis genesis.json --json preconfirmations/{name}.json");
        succeeds(dir, &format!("verify {file}"));
        let fate = lines(&succeeds(dir, &format!("lookup --node {api} {file}"))).remove(0);
        let expected =
            if name == "lost" { json!({ "fate": "paid", "amount": 10_000_000 }) } else { json!({ "fate": "settled" }) };
        assert!(has_all_of(&fate, &expected), "{name} is {fate}");
    }
}

#[tokio::test]
async fn a_chain_with_a_late_takeover_and_a_slashing_opens_whole_and_goes_on() {
    let (folder, _ports) = unpack("genesis-2").await;
    let dir = folder.path();
    let genesis = read_genesis(&dir.join("genesis.json")).unwrap();
    let log = old_log(dir);
    let mut names: Vec<&str> = genesis.gateways.iter().map(|gateway| gateway.name.as_str()).collect();
    names.push("follower-0");
    for name in &names {
        node_serves_its_log(dir, name, &log).await;
    }
    let _replicas: Vec<Process> = genesis.ledger.iter().map(|replica| start(dir, &replica.name)).collect();
    let (_unfinal, settled) = log.split_last().unwrap();
    ledger_serves_its_chain(dir, settled).await;

    let mut nodes: BTreeMap<&str, Process> = names.iter().map(|name| (*name, start(dir, name))).collect();
    let sender = client(&dir.join("genesis.json"), genesis.gateways.iter().map(|gateway| api(dir, &gateway.name)));
    let follower = api(dir, "follower-0");
    let reader = client(&dir.join("genesis.json"), [&follower]);
    ready(&follower).await;
    let before = save(&sender, "after the upgrade").await;
    let killed = ready(&follower).await;
    nodes.remove(killed.leader.unwrap().as_str());
    let after = save(&sender, "after the leader's death").await;
    assert!(after.fragment.slot > killed.slot);

    let flags = format!("--node {follower} --genesis genesis.json --json");
    let has_settled = async || reader.read(after.index, Level::Settled).await.ok().flatten();
    eventually("the last promise settles", has_settled).await;
    let served = lines(&succeeds(dir, &format!("log {flags} --level settled --from {}", log.len())));
    let promised = [before, after].map(|promise| json!({ "index": promise.index, "id": promise.id }));
    assert!(served.len() == 2 && served.iter().zip(&promised).all(|(new, old)| has_all_of(new, old)), "{served:?}");
    old_preconfirmations_hold(dir, &follower);
}

/// These journals name no owner. In their last slot gateway-0 was a witness, and gateway-3 was not.
#[tokio::test]
async fn an_ownerless_journal_with_other_receipts_is_refused() {
    let (folder, _ports) = unpack("genesis-2").await;
    let dir = folder.path();
    let names = ["gateway-0", "gateway-3"];
    let folders = names.map(|name| config(dir, name).data_dir);
    let aside = dir.join("aside");
    let swap = || {
        for (from, to) in [(&folders[0], &aside), (&folders[1], &folders[0]), (&aside, &folders[1])] {
            fs::rename(from, to).unwrap();
        }
    };
    swap();
    for name in names {
        fails(dir, &format!("run --config nodes/{name}/config.toml"), "another node");
    }
    swap();
    for name in names {
        node_serves_its_log(dir, name, &old_log(dir)).await;
    }
}
