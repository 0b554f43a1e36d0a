//! Data that a released version wrote opens whole. The archives in `tests/releases` never change.
//!
//! Each holds a chain's genesis, some of its nodes' folders, and what that version said of them: `log.jsonl` is the log,
//! `state.json` the ledger's state, and `status.json` a node's lengths.
//!
//! In `0.1.0` a gateway registers, another is slashed, and a claim is paid. `genesis-2` is a whole cluster, with a
//! takeover by late seals, a sign-off for which five witnesses were slashed, a paid claim, and an entry that is not final.
//! `0.2.0` is a whole cluster of genesis 3, with a takeover, a sign-off and its charge, a paid claim, a lost promise that
//! is still in its gateway's `promises/`, and an entry that is not final.
//! `scripts/keep-folders` made the later ones, which have the same events. Each node there has its own `log.jsonl`, and half
//! of them were killed.
//! `ledger-orders` has only replicas, and the ledger's own tests replay it.

use std::{collections::BTreeMap, fs, net::TcpStream, os::unix::fs::MetadataExt, path::Path, process::Command};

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
    // A cluster's nodes can outlive its claim.
    let has_listener = |port| TcpStream::connect(("127.0.0.1", port)).is_ok();
    let is_vacant = async || (!(port..port.next_multiple_of(64)).any(has_listener)).then_some(());
    within(10 * PATIENCE, "the last cluster's nodes are gone", is_vacant).await;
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

/// What became of one of the archive's preconfirmations, which must verify offline.
fn fate(dir: &Path, name: &str) -> Value {
    let file = format!("--genesis genesis.json --json preconfirmations/{name}.json");
    succeeds(dir, &format!("verify {file}"));
    lines(&succeeds(dir, &format!("lookup --node {} {file}", api(dir, "follower-0")))).remove(0)
}

/// Each has met the fate that it had, or was promised.
fn old_preconfirmations_hold(dir: &Path, kept: &[&str]) {
    for name in kept {
        assert_eq!(fate(dir, name)["fate"], "settled", "{name}");
    }
    let lost = fate(dir, "lost");
    assert!(has_all_of(&lost, &json!({ "fate": "paid", "amount": 10_000_000 })), "{lost}");
}

/// The gateways and the follower.
fn node_names(dir: &Path) -> Vec<String> {
    let gateways = read_genesis(&dir.join("genesis.json")).unwrap().gateways;
    gateways.into_iter().map(|gateway| gateway.name).chain(["follower-0".into()]).collect()
}

fn start_ledger(dir: &Path) -> Vec<Process> {
    read_genesis(&dir.join("genesis.json")).unwrap().ledger.iter().map(|replica| start(dir, &replica.name)).collect()
}

/// Starts these nodes, and checks that new entries settle after the `old_length` saved ones, also past a dead leader.
async fn chain_goes_on(dir: &Path, names: &[String], old_length: usize) -> Vec<Process> {
    let mut nodes: BTreeMap<&str, Process> = names.iter().map(|name| (name.as_str(), start(dir, name))).collect();
    let genesis = read_genesis(&dir.join("genesis.json")).unwrap();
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
    let served = lines(&succeeds(dir, &format!("log {flags} --level settled --from {old_length}")));
    let promised = [before, after].map(|promise| json!({ "index": promise.index, "id": promise.id }));
    assert!(served.len() == 2 && served.iter().zip(&promised).all(|(new, old)| has_all_of(new, old)), "{served:?}");
    nodes.into_values().collect()
}

#[tokio::test]
async fn a_chain_with_a_late_takeover_and_a_slashing_opens_whole_and_goes_on() {
    let (folder, _ports) = unpack("genesis-2").await;
    let dir = folder.path();
    let (log, names) = (old_log(dir), node_names(dir));
    for name in &names {
        node_serves_its_log(dir, name, &log).await;
    }
    let _replicas = start_ledger(dir);
    let (_unfinal, settled) = log.split_last().unwrap();
    ledger_serves_its_chain(dir, settled).await;

    let _nodes = chain_goes_on(dir, &names, log.len()).await;
    let kept = ["before-late-takeover", "after-late-takeover", "final", "after-sign-off", "settled", "unfinal"];
    old_preconfirmations_hold(dir, &kept);
}

#[tokio::test]
async fn a_chain_of_0_2_0_opens_whole_goes_on_and_claims_for_a_stored_promise() {
    /// It has been down since it gave out the promise `unclaimed`, so its log ends on the branch that lost.
    const AWAY: &str = "gateway-12";
    let (folder, _ports) = unpack("0.2.0").await;
    let dir = folder.path();
    let (log, mut names) = (old_log(dir), node_names(dir));
    names.retain(|name| name != AWAY);
    for name in &names {
        node_serves_its_log(dir, name, &log).await;
    }
    node_serves_its_log(dir, AWAY, &old_log(&dir.join("nodes").join(AWAY))).await;
    let _replicas = start_ledger(dir);
    let (_unfinal, settled) = log.split_last().unwrap();
    ledger_serves_its_chain(dir, settled).await;

    let _nodes = chain_goes_on(dir, &names, log.len()).await;
    let kept = ["settled", "before-takeover", "after-takeover", "final", "after-sign-off", "unfinal"];
    old_preconfirmations_hold(dir, &kept);

    stored_promise_is_claimed(dir, AWAY).await;
}

async fn stored_promise_is_claimed(dir: &Path, holder: &str) {
    assert_eq!(fate(dir, "unclaimed")["fate"], "claimable");
    let _back = start(dir, holder);
    eventually("its gateway has claimed", async || (fate(dir, "unclaimed")["fate"] == "claimed").then_some(())).await;
}

/// An unpacked folder is a copy, which has no votes. Its file `synced` tells by its end: an inode, a time of birth, a flag and
/// a checksum. This puts the file's own inode there, as an upgrade in place would find it.
fn pass_for_the_original(data: &Path) {
    let file = data.join("synced");
    let (bytes, inode) = (fs::read(&file).unwrap(), fs::metadata(&file).unwrap().ino());
    let (address, rest) = bytes.split_at(12);
    let rest = [&rest[..rest.len() - 29], &inode.to_le_bytes(), &[0; 17]].concat();
    fs::write(file, [address, &rest, &crc32fast::hash(&rest).to_le_bytes()].concat()).unwrap();
}

/// For an archive of `scripts/keep-folders`, which names the gateway that is `away`. Gives all other nodes, running.
async fn opens_whole_and_goes_on(dir: &Path, away: &str) -> [Vec<Process>; 2] {
    let (log, mut names) = (old_log(dir), node_names(dir));
    for name in &names {
        pass_for_the_original(&config(dir, name).data_dir);
        node_serves_its_log(dir, name, &old_log(&dir.join("nodes").join(name))).await;
    }
    let replicas = start_ledger(dir);
    let (_unsettled, settled) = log.split_last().unwrap();
    ledger_serves_its_chain(dir, settled).await;

    names.retain(|name| name != away);
    let nodes = chain_goes_on(dir, &names, log.len()).await;
    let kept = ["settled", "before-takeover", "after-takeover", "final", "after-sign-off", "unsettled"];
    old_preconfirmations_hold(dir, &kept);
    [nodes, replicas]
}

#[tokio::test]
async fn a_chain_of_0_3_0_opens_whole_goes_on_and_claims_for_a_stored_promise() {
    const AWAY: &str = "gateway-4";
    let (folder, _ports) = unpack("0.3.0").await;
    let _running = opens_whole_and_goes_on(folder.path(), AWAY).await;
    stored_promise_is_claimed(folder.path(), AWAY).await;
}

/// Its ledger also has a queued message, a named owner and a change of the lookahead.
#[tokio::test]
async fn a_chain_of_0_4_0_opens_whole_and_goes_on() {
    let (folder, _ports) = unpack("0.4.0").await;
    let dir = folder.path();
    let _running = opens_whole_and_goes_on(dir, "gateway-0").await;
    assert_eq!(fate(dir, "successor")["fate"], "settled");
    // The fragment's other holders had claimed for it.
    assert_eq!(fate(dir, "unclaimed")["fate"], "paid");
    let feed = lines(&succeeds(dir, &format!("feed --node {} --genesis genesis.json --json", api(dir, "follower-0"))));
    let messages = Vec::from_iter(feed.iter().filter(|line| line["event"] == "message"));
    assert!(messages.len() == 1 && messages[0]["payload"] == hex::encode("deposit"), "{messages:?}");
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

/// These two gave the same receipts in their last slots, so only earlier ones tell whose journal it is.
#[tokio::test]
async fn an_ownerless_journal_with_the_same_receipts_is_refused() {
    let (folder, _ports) = unpack("genesis-2").await;
    let dir = folder.path();
    let [own, other] = ["gateway-0", "gateway-1"].map(|name| config(dir, name).data_dir);
    fs::remove_dir_all(&own).unwrap();
    fs::rename(other, own).unwrap();
    let (mut process, rpc) = (start(dir, "gateway-0"), Rpc::new(&api(dir, "gateway-0")).unwrap());
    let verdict = async || if process.has_ended() { Some(true) } else { rpc.status().await.ok().map(|_| false) };
    let is_refused = eventually("it ends or answers", verdict).await;
    // A folder is kept if it is dropped in a panic.
    drop((process, folder));
    assert!(is_refused, "it has adopted another's journal");
}
