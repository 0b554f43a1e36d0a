//! No route puts up a stake without an owner, unless it is told to.

use std::{fs, path::Path};

use serde_json::Value;
use tidewater_client::{keys, read_genesis};
use tidewater_node::{Config, read_json, write_json};

use crate::{doctor::Report, harness::*, joining::says};

const NEEDS_OWNER: &str = "a gateway needs an owner";

fn new_owner(dir: &Path) -> String {
    succeeds(dir, "owner new owner.key").trim().into()
}

fn describe(name: &str, port: usize) -> String {
    format!(
        "describe --config net/nodes/{name}/config.toml --address 127.0.0.1:{port} --zone z{port} --api http://a.example"
    )
}

#[test]
fn each_route_asks_for_an_owner_before_it_writes_anything() {
    let folder = Folder::new();
    let (dir, gateway) = (folder.path(), "--config net/nodes/gateway-0/config.toml");
    fs::write(dir.join("hosts"), "127.0.0.1 east ledger*3 gateway*8").unwrap();
    fails(dir, "cluster new --hosts hosts --out net", NEEDS_OWNER);
    assert!(succeeds(dir, "cluster new --hosts hosts --out net --no-owner").contains("no attesters"));
    fails(dir, &describe("gateway-0", 1), NEEDS_OWNER);
    fails(
        dir,
        &format!("gateway register {gateway} --zone z --address a.example:1 --api http://a.example"),
        NEEDS_OWNER,
    );
    fails(dir, "join --genesis net/genesis.json --dir new --name n --zone z --address a.example:1", NEEDS_OWNER);
    assert!(!dir.join("new").exists());
    fails(dir, &format!("init {gateway}"), "gives gateway-0 no owner");
    succeeds(dir, &format!("init {gateway} --no-owner"));
    succeeds(dir, "init --config net/nodes/ledger-0/config.toml");
    fails(dir, "owner new net/nodes/gateway-0/owner.key", "on a machine that runs no node");
}

#[test]
fn a_list_of_hosts_puts_little_on_the_nodes_keys_and_serves_no_more_than_it_names() {
    let folder = Folder::new();
    let dir = folder.path();
    fs::write(dir.join("hosts"), "10.1.2.3 east ledger*3 gateway*4\ngw.example.net west gateway*4").unwrap();
    succeeds(dir, "cluster new --hosts hosts --out net --no-owner");
    let genesis = read_genesis(&dir.join("net/genesis.json")).unwrap();
    for gateway in &genesis.gateways {
        assert!(genesis.balances.contains(&(gateway.key, genesis.stake / 10)));
        let config = Config::load(&dir.join("net/nodes").join(&gateway.name).join("config.toml")).unwrap();
        let expected = if gateway.address.starts_with("10.") { "10.1.2.3" } else { "0.0.0.0" };
        assert_eq!([config.api.listen, config.network.listen].map(|listen| listen.ip().to_string()), [expected; 2]);
        assert!(config.gateway.sponsored_bytes_per_s == 0 && config.api.limits.trusted.is_empty());
    }
}

#[test]
fn a_genesis_has_the_owners_that_its_founders_describe() {
    let folder = Folder::new();
    let (dir, owner) = (folder.path(), new_owner(folder.path()));
    fs::write(dir.join("hosts"), "127.0.0.1 east ledger*3 gateway*8").unwrap();
    succeeds(dir, &format!("cluster new --hosts hosts --out net --owner {owner}"));
    let key = keys::load(&dir.join("owner.key")).unwrap().public();
    let owners = |file| read_genesis(&dir.join(file)).unwrap().owners.unwrap();
    assert_eq!(owners("net/genesis.json"), Vec::from_iter((0..8).map(|id| (id, key))));
    assert!(succeeds(dir, "init --config net/nodes/gateway-0/config.toml").contains(&owner));

    let mut genesis = String::from("genesis --name test --out genesis.json");
    for n in 0..11 {
        let (name, flags) = match n {
            2 | 5 => (format!("gateway-{n}"), format!("--owner {owner}")),
            ..8 => (format!("gateway-{n}"), "--no-owner".into()),
            _ => (format!("ledger-{}", n - 8), String::new()),
        };
        fs::write(dir.join(&name), succeeds(dir, &format!("{} {flags}", describe(&name, n + 1)))).unwrap();
        genesis += &format!(" {name}");
    }
    let described: Value = read_json(&dir.join("gateway-2")).unwrap();
    for (edit, cause) in [(Value::Null, "says nothing of an owner"), (owner[..40].into(), "mistyped or cut short")] {
        let mut edited = described.clone();
        edited["owner"] = edit;
        write_json(&dir.join("gateway-2"), &edited).unwrap();
        fails(dir, &genesis, cause);
    }
    write_json(&dir.join("gateway-2"), &described).unwrap();
    succeeds(dir, &genesis);
    assert_eq!(owners("genesis.json"), [(2, key), (5, key)]);
}

#[tokio::test]
async fn a_founders_node_cannot_touch_the_stake_and_the_doctor_faults_one_that_can() {
    let offline = Folder::new();
    let (owner, owner_file) = (new_owner(offline.path()), offline.path().join("owner.key"));
    let key = keys::load(&owner_file).unwrap().public();
    let mut bench = Bench::planned(8, 0, |plan| plan.genesis.owners = Some(vec![(0, key)]));
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let [owned, unowned] = ["gateway-0", "gateway-1"].map(|name| bench.node(name).config.clone());
    ledger_runs(&bench.cluster.genesis).await;
    for order in ["leave", "withdraw", &format!("name-owner --owner {owner}")] {
        says(&bench, &format!("gateway {order} --config {}", owned.display()), "owner").await;
        fails(bench.folder.path(), &format!("gateway {order} --config {}", owned.display()), "the ledger refused it");
    }
    let finds = async |config: &Path, is_fault: bool, words: &str| {
        let fits = |report: &Report| report.faults().contains(&"owner") == is_fault && report.says("owner", words);
        eventually(words, async || Some(Report::with("", config)).filter(fits)).await
    };
    finds(&unowned, true, "gateway name-owner --owner OWNER --config").await;
    says(&bench, &format!("gateway name-owner --owner {owner} --config {}", unowned.display()), "Accepted").await;
    finds(&unowned, false, "is named").await;
    finds(&owned, false, &owner).await;
    fs::copy(&owner_file, owned.with_file_name("spare.key")).unwrap();
    finds(&owned, true, "spare.key").await;

    let genesis = "--genesis genesis.json";
    says(&bench, &format!("owner draft {genesis} --gateway gateway-0 --out order leave"), "Wrote").await;
    says(&bench, &format!("owner sign {genesis} --key {} order", owner_file.display()), "Signed").await;
    says(&bench, &format!("owner submit {genesis} order"), "Accepted").await;
}
