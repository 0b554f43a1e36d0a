use std::{fs, path::Path};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::{Rpc, keys};
use tidewater_node::{Config, Role, cluster::Ports};

use crate::{doctor::diagnosed, harness::*};

/// An operator's own folder, with a key and a configuration. Returns the flags that give its addresses.
fn set_up(dir: &Path, name: &str, role: &str, ports: &[u16]) -> String {
    fs::create_dir(dir.join(name)).unwrap();
    keys::create(&dir.join(name).join("node.key")).unwrap();
    configure(dir, name, role, ports)
}

fn configure(dir: &Path, name: &str, role: &str, ports: &[u16]) -> String {
    let (address, api) = (format!("localhost:{}", ports[0]), format!("127.0.0.1:{}", ports[1]));
    let network = format!("[network]\nlisten = '127.0.0.1:{}'\n[api]\nlisten = '{api}'", ports[0]);
    let config = format!("role = '{role}'\nname = '{name}'\ngenesis = '../genesis.json'\n{network}");
    fs::write(dir.join(name).join("config.toml"), config).unwrap();
    format!("--config {name}/config.toml --address {address} --api http://{api}")
}

fn launch(dir: &Path, name: &str) -> Process {
    succeeds(&dir.join(name), "init --no-owner --config config.toml");
    Process::start(&dir.join(name), "run --config config.toml")
}

#[tokio::test]
async fn operators_found_a_chain_and_another_joins_moves_and_leaves() {
    let (folder, ports) = (Folder::new(), Ports::claim(2 * (12 + TRIES)).unwrap());
    let (dir, ports): (_, Vec<_>) = (folder.path(), ports.list().chunks(2).collect());
    let founders: Vec<_> = (0..11).map(|n| (format!("n{n}"), if n >= 8 { "ledger" } else { "gateway" })).collect();
    for ((name, role), ports) in founders.iter().zip(&ports) {
        let descriptor =
            succeeds(dir, &format!("describe --no-owner {} --zone z-{name}", set_up(dir, name, role, ports)));
        fs::write(dir.join(format!("{name}.json")), descriptor).unwrap();
    }
    let bank = keys::create(&dir.join("bank.key")).unwrap().public();
    let make = |count| {
        let files: Vec<_> = (0..count).map(|n| format!("n{}.json", 10 - n)).collect();
        format!("genesis --name test --out genesis.json --fund {bank}=5000000000 {}", files.join(" "))
    };
    fails(dir, &make(10), "8 to 256 gateways");
    let made = outcome(dir, &make(11));
    assert!(made.status.success() && String::from_utf8_lossy(&made.stderr).contains("no attesters"), "{made:?}");
    let mut genesis: Value = tidewater_node::read_json(&dir.join("genesis.json")).unwrap();
    for (setting, value) in [("block_ms", 500), ("lookahead_slots", 3), ("epoch_slots", 2), ("claim_blocks", 1)] {
        genesis[setting] = json!(value);
    }
    tidewater_node::write_json(&dir.join("genesis.json"), &genesis).unwrap();
    let _founders: Vec<_> = founders.iter().map(|(name, _)| launch(dir, name)).collect();
    let api = |n: usize| format!("http://127.0.0.1:{}", ports[n][1]);
    ready(&api(0)).await;
    ledger_runs(&dir.join("genesis.json")).await;

    let addresses = set_up(dir, "new", "gateway", ports[11]);
    let register = format!("gateway register --no-owner {addresses} --zone elsewhere");
    fails(dir, &register, "the ledger refused it");
    let key = keys::load(&dir.join("new/node.key")).unwrap().public();
    succeeds(dir, &format!("transfer --genesis genesis.json --key bank.key --to {key} --amount 1000000000"));
    let mut newcomer = Some(launch(dir, "new"));
    let unscheduled = async || get(&api(11), "/readyz").await.filter(|why| why.contains("no published epoch"));
    eventually("the newcomer says why it is not ready", unscheduled).await;
    assert!(succeeds(dir, &register).contains("as gateway 8"));
    let on_duty = async || ready(&api(11)).await.witnesses.contains(&"new".into()).then_some(());
    eventually("the newcomer is a witness", on_duty).await;
    let through_newcomer = client(&dir.join("genesis.json"), [api(11)]);
    assert_settles(&through_newcomer, &[save(&through_newcomer, "hello").await]).await;

    // It moves to other ports, and does its duties from there.
    let order = |verb: &str| succeeds(dir, &format!("gateway {verb} --config new/config.toml"));
    let shows = async |what: &str, test: &dyn Fn(&Value) -> bool| {
        eventually(what, async || serde_json::from_str(&order("show")).ok().filter(test)).await
    };
    let moves = async |number| {
        let place = 12 + number;
        assert!(newcomer.take().unwrap().stop(Signal::TERM).await.success());
        succeeds(dir, &format!("gateway update {}", configure(dir, "new", "gateway", ports[place])));
        newcomer = Some(Process::start(&dir.join("new"), "run --config config.toml"));
        shows("a block has the new address", &|entry| entry["member"]["api"] == api(place)).await;
        leads_its_next_turn(&api(place)).await.then(|| api(place))
    };
    let moved = some_try("the gateway led its first turn after a move", moves).await;
    assert_eq!(save(&client(&dir.join("genesis.json"), [moved]), "moved").await.index, 1);

    fails(
        dir,
        "gateway withdraw --config new/config.toml",
        "error: the ledger refused it: the stake is still locked\n",
    );
    order("leave");
    shows("a block has it leaving", &|entry| entry["standing"] == "leaving").await;
    order("rejoin");
    shows("a block has it back", &|entry| entry["standing"] == "active").await;
    order("leave");
    let unlock =
        shows("its duties have settled", &|entry| entry["unlock_height"].is_u64()).await["unlock_height"].take();
    diagnosed(&dir.join("new/config.toml"), &[], "registration", "you may stop it").await;
    assert!(newcomer.take().unwrap().stop(Signal::TERM).await.success());
    diagnosed(&dir.join("new/config.toml"), &[], "process", "not running").await;
    let balance = || {
        let line = format!("balance --node {} --genesis genesis.json --key new/node.key --json", api(0));
        serde_json::from_str::<Value>(&succeeds(dir, &line)).unwrap()
    };
    eventually("the stake unlocks", async || (balance()["height"].as_u64() >= unlock.as_u64()).then_some(())).await;
    order("withdraw");
    eventually("the stake is back", async || (balance()["balance"] == 1_000_000_000).then_some(())).await;
    fails(dir, "gateway show --config new/config.toml", "does not list this key");
    assert_eq!(save(&client(&dir.join("genesis.json"), [api(0)]), "without it").await.index, 2);
}

#[test]
fn the_printed_defaults_are_a_valid_file() {
    let folder = Folder::new();
    fs::write(folder.path().join("config.toml"), succeeds(folder.path(), "config defaults")).unwrap();
    assert_eq!(Config::load(&folder.path().join("config.toml")).unwrap().network.datagram_bytes, 1200);
    fails(folder.path(), "run --config config.toml", "genesis.json");
    fails(folder.path(), "run --config missing.toml", "missing.toml");
}

#[tokio::test]
async fn a_slot_with_too_few_witnesses_waits_for_a_sign_off() {
    let mut bench = Bench::start(16, 0).await;
    let mut promises = vec![save(&gateways(&bench.cluster), "before").await];
    assert_settles(&bench.client("gateway-0"), &promises).await;

    let running = bench.pause_five_witnesses().await;
    let lost = &running.witnesses[..5];
    for (node, process) in bench.cluster.nodes.iter().zip(&mut bench.processes) {
        process.take_if(|_| lost.contains(&node.name));
    }
    let left: Vec<_> = bench.cluster.with_role(Role::Gateway).filter(|node| !lost.contains(&node.name)).collect();
    let waiting = async || {
        for node in &left {
            let status = Rpc::new(&node.api).unwrap().status().await.unwrap();
            assert_eq!(status.slot, running.slot, "the chain went on without its witnesses");
            if status.idle_ms > 5_000 && status.waiting_for.is_some() {
                return status.waiting_for;
            }
        }
        None
    };
    let reason = eventually("the chain has stood for 5 s and says why", waiting).await;
    assert!(reason.contains(&format!("slot {}", running.slot)), "{reason}");

    for node in &left {
        let line = format!("sign-off --config nodes/{}/config.toml --slot {}", node.name, running.slot);
        succeeds(bench.folder.path(), &line);
    }
    ready(&left[0].api).await;
    promises.push(save(&gateways(&bench.cluster), "after").await);
    assert_settles(&bench.client(&left[1].name), &promises).await;
}
