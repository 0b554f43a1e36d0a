use std::{fs, path::Path};

use serde_json::{Value, json};
use tidewater_client::keys;
use tidewater_node::cluster::Ports;

use crate::harness::*;

/// An operator's own folder, with a key and a configuration. Returns the flags that give its addresses.
fn set_up(dir: &Path, name: &str, role: &str, ports: &[u16]) -> String {
    let (address, api) = (format!("localhost:{}", ports[0]), format!("127.0.0.1:{}", ports[1]));
    fs::create_dir(dir.join(name)).unwrap();
    keys::create(&dir.join(name).join("node.key")).unwrap();
    let network = format!("[network]\nlisten = '127.0.0.1:{}'\n[api]\nlisten = '{api}'", ports[0]);
    let config = format!("role = '{role}'\nname = '{name}'\ngenesis = '../genesis.json'\n{network}");
    fs::write(dir.join(name).join("config.toml"), config).unwrap();
    format!("--config {name}/config.toml --address {address} --api http://{api}")
}

fn launch(dir: &Path, name: &str) -> Process {
    succeeds(&dir.join(name), "init --config config.toml");
    Process::start(&dir.join(name), "run --config config.toml")
}

#[tokio::test]
async fn operators_found_a_chain_and_another_joins_and_leaves() {
    let (folder, ports) = (Folder::new(), Ports::claim(20).unwrap());
    let (dir, ports): (_, Vec<_>) = (folder.path(), ports.list().chunks(2).collect());
    let founders: Vec<_> = (0..9).map(|n| (format!("n{n}"), if n == 8 { "ledger" } else { "gateway" })).collect();
    for ((name, role), ports) in founders.iter().zip(&ports) {
        let descriptor = succeeds(dir, &format!("describe {} --zone z-{name}", set_up(dir, name, role, ports)));
        fs::write(dir.join(format!("{name}.json")), descriptor).unwrap();
    }
    let bank = keys::create(&dir.join("bank.key")).unwrap().public();
    let make = |count| {
        let files: Vec<_> = (0..count).map(|n| format!("n{}.json", 8 - n)).collect();
        format!("genesis --name test --out genesis.json --fund {bank}=5000000000 {}", files.join(" "))
    };
    fails(dir, &make(8), "8 to 256 gateways");
    succeeds(dir, &make(9));
    let mut genesis: Value = tidewater_node::read_json(&dir.join("genesis.json")).unwrap();
    for (setting, value) in [("block_ms", 500), ("lookahead_slots", 3), ("epoch_slots", 2)] {
        genesis[setting] = json!(value);
    }
    tidewater_node::write_json(&dir.join("genesis.json"), &genesis).unwrap();
    let _founders: Vec<_> = founders.iter().map(|(name, _)| launch(dir, name)).collect();
    let api = |n: usize| format!("http://127.0.0.1:{}", ports[n][1]);
    ready(&api(0)).await;

    let addresses = set_up(dir, "new", "gateway", ports[9]);
    let register = format!("gateway register {addresses} --zone elsewhere");
    fails(dir, &register, "the ledger refused it");
    let key = keys::load(&dir.join("new/node.key")).unwrap().public();
    succeeds(dir, &format!("transfer --genesis genesis.json --key bank.key --to {key} --amount 1000000000"));
    let _newcomer = launch(dir, "new");
    assert!(succeeds(dir, &register).contains("as gateway 8"));
    let on_duty = async || ready(&api(9)).await.witnesses.contains(&"new".into()).then_some(());
    eventually("the newcomer is a witness", on_duty).await;
    let through_newcomer = client(&dir.join("genesis.json"), [api(9)]);
    assert_settles(&through_newcomer, &[save(&through_newcomer, "hello").await]).await;

    succeeds(dir, &format!("gateway update {addresses}/moved"));
    succeeds(dir, "gateway leave --config new/config.toml");
    fails(dir, "gateway withdraw --config new/config.toml", "the ledger refused it");
    let show = || serde_json::from_str::<Value>(&succeeds(dir, "gateway show --config new/config.toml")).unwrap();
    let entry =
        eventually("a block shows it", async || Some(show()).filter(|entry| entry["standing"] == "leaving")).await;
    assert_eq!(entry["member"]["api"], api(9) + "/moved");
}

#[test]
fn the_printed_defaults_are_a_valid_file() {
    let folder = Folder::new();
    fs::write(folder.path().join("config.toml"), succeeds(folder.path(), "config defaults")).unwrap();
    assert!(succeeds(folder.path(), "config check config.toml").contains("datagram_bytes = 1200"));
    fails(folder.path(), "run --config config.toml", "genesis.json");
    fails(folder.path(), "run --config missing.toml", "missing.toml");
}
