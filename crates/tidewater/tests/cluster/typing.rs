//! Mistakes in what operators type are named before a chain or a node depends on them.

use std::{fs, path::Path};

use serde_json::{Value, json};
use tidewater_client::{keys, read_genesis};

use crate::harness::*;

fn lay_out(dir: &Path) {
    fs::write(dir.join("hosts.txt"), "Host Zone\n127.0.1.1 East\n127.0.1.2 east\n127.0.1.3 west\n").unwrap();
    succeeds(dir, "cluster new --no-owner --hosts hosts.txt --out .");
}

fn replace_in(path: &Path, old: &str, new: &str) {
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains(old));
    fs::write(path, text.replacen(old, new, 1)).unwrap();
}

#[test]
fn a_new_cluster_has_the_zones_that_were_meant_and_a_key_that_can_pay_stakes() {
    let folder = Folder::new();
    lay_out(folder.path());
    let genesis = read_genesis(&folder.path().join("genesis.json")).unwrap();
    assert!(genesis.gateways.iter().all(|gateway| ["East", "west"].contains(&&*gateway.zone)));
    let funded = keys::load(&folder.path().join("funded.key")).unwrap().public();
    let founders = genesis.gateways.iter().map(|gateway| (gateway.key, genesis.stake / 10));
    assert_eq!(genesis.balances, Vec::from_iter([(funded, 1_000 * genesis.stake)].into_iter().chain(founders)));
}

#[test]
fn a_check_names_all_that_would_stop_a_node() {
    let folder = Folder::new();
    let dir = folder.path();
    lay_out(dir);
    fs::write(dir.join("config.toml"), succeeds(dir, "config defaults")).unwrap();
    fails(dir, "config check config.toml", "node.key");
    succeeds(dir, "key new node.key");
    assert!(succeeds(dir, "config check config.toml").contains("datagram_bytes = 1200"));
    for (config, cause) in [
        ("genesis = 'missing.json'", "missing.json"),
        ("role = 'gateway'\nname = 'Oslo 1'", "a name is 1 to 64 letters"),
        ("role = 'ledger'", "no ledger replica"),
        (
            &format!("network.seeds = [{{ key = '{}', address = '10.0.0.300:1' }}]", keys::generate().public()),
            "0 to 255",
        ),
    ] {
        fs::write(dir.join("config.toml"), config).unwrap();
        fails(dir, "config check config.toml", cause);
    }
    succeeds(dir, "config check nodes/ledger-0/config.toml");
}

#[test]
fn a_genesis_refuses_seconds_and_mistyped_addresses_and_zones() {
    let folder = Folder::new();
    let dir = folder.path();
    lay_out(dir);
    fails(dir, "genesis --name a --out a.json --time-ms 1800000000 b.json", "is in seconds");
    fails(dir, "describe --config nodes/ledger-0/config.toml --address 127.0.1.555:7400", "0 to 255");

    let path = dir.join("genesis.json");
    let (sound, time_ms) = (fs::read(&path).unwrap(), read_genesis(&path).unwrap().time_ms);
    for (old, new, cause) in [
        (&*time_ms.to_string(), &*(time_ms / 1_000).to_string(), "is in seconds"),
        ("127.0.1.1:", "127.0.1.555:", "0 to 255"),
        ("\"East\"", "\"east\"", "differ only in case"),
    ] {
        fs::write(&path, &sound).unwrap();
        replace_in(&path, old, new);
        fails(dir, "init --config nodes/gateway-0/config.toml", cause);
    }
}

#[test]
fn a_genesis_refuses_founders_that_cannot_run() {
    let folder = Folder::new();
    let dir = folder.path();
    let founder = |n: usize| {
        let (role, host) = (if n < 3 { "ledger" } else { "gateway" }, format!("host-{n}.test"));
        json!({
            "version": 1, "role": role, "name": format!("n{n}"), "key": keys::generate().public(),
            "address": format!("{host}:7400"), "zone": format!("z{n}"), "api": format!("http://{host}:7401"),
            "owner": "none",
        })
    };
    let sound: Vec<Value> = (0..11).map(founder).collect();
    let line = |founders: &[Value]| {
        let write = |(n, founder): (usize, &Value)| {
            fs::write(dir.join(format!("{n}.json")), founder.to_string()).unwrap();
            format!(" {n}.json")
        };
        format!("genesis --name a --out genesis.json{}", String::from_iter(founders.iter().enumerate().map(write)))
    };
    let with = |n: usize, field: &str, value: Value| {
        let mut founders = sound.clone();
        founders[n][field] = value;
        line(&founders)
    };
    fails(dir, &line(&sound[1..]), "at least 3 ledger replicas, not 2");
    for (n, field, value, cause) in [
        (0, "address", json!("HOST-1.test.:07400"), "n0 and n1 share the address"),
        (3, "address", sound[4]["address"].clone(), "n3 and n4 share the address"),
        (3, "key", sound[0]["key"].clone(), "n0 and n3 share a key"),
        (0, "address", json!("0.0.0.0:7400"), "nobody can reach n0"),
        (3, "address", json!("[::]:7400"), "only for listening"),
        (3, "address", json!("224.0.0.1:7400"), "not the address of one machine"),
        (3, "api", json!("http://0.0.0.0:7401"), "the API of n3"),
        (3, "api", json!("http://host.test:80100"), "from 1 to 65535"),
        (3, "api", json!("http://user:word@host.test"), "no password"),
    ] {
        fails(dir, &with(n, field, value), cause);
    }
    fs::write(dir.join("hosts.txt"), "127.0.1.1\n0.0.0.0\n").unwrap();
    fails(dir, "cluster new --hosts hosts.txt --out net", "only for listening");

    fails(dir, &with(3, "address", sound[0]["address"].clone()), "share the address");
    succeeds(dir, &with(3, "address", sound[3]["address"].clone()));
    replace_in(&dir.join("genesis.json"), "host-1.test", "host-2.test");
    read_genesis(&dir.join("genesis.json")).expect("a file that exists opens");
}

#[test]
fn a_key_that_could_not_be_written_leaves_nothing_and_can_be_made_again() {
    let folder = Folder::new();
    let dir = folder.path();
    let no_room = ["-c", "trap '' XFSZ; ulimit -f 0; exec \"$0\" key new user.key", PROGRAM];
    assert!(!std::process::Command::new("sh").args(no_room).current_dir(dir).output().unwrap().status.success());
    assert_eq!(fs::read_dir(dir).unwrap().count(), 0);
    succeeds(dir, "key new user.key");
}

#[test]
fn a_machine_without_certificates_prints_no_password() {
    let folder = Folder::new();
    let dir = folder.path();
    lay_out(dir);
    fs::create_dir(dir.join("none")).unwrap();
    let mut log =
        command(dir, "log --level final --genesis genesis.json --node https://ann:hunter2@127.0.1.1:1/?key=sesame");
    let said = log.env("SSL_CERT_FILE", "none/ca.pem").env("SSL_CERT_DIR", "none").output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("certificates") && !said.contains("hunter2") && !said.contains("sesame"), "{said}");
}

#[test]
fn a_gateway_cannot_move_to_addresses_that_a_newcomer_would_be_refused() {
    let folder = Folder::new();
    lay_out(folder.path());
    let update = |address: &str, api: &str, cause: &str| {
        let line = format!("gateway update --config nodes/gateway-0/config.toml --address {address} --api {api}");
        fails(folder.path(), &line, cause);
    };
    update("0.0.0.0:7400", "http://127.0.1.1", "only for listening");
    update("127.0.1.1:7400", "http://user:word@127.0.1.1", "no password");
}
