//! `tidewater owner`, with what can go wrong on an order's way.

use std::{fs, io::Read, process::Stdio};

use tidewater_client::{keys, read_genesis};
use tidewater_inbox::{Action, OrderKind, Query, Rejection, Standing};
use tidewater_ledger_client::Client;
use tidewater_node::{Config, Role};
use tidewater_rules::{LATEST_RULES, PublicKey, SecretKey};

use crate::{harness::*, joining::says};

#[tokio::test]
async fn an_owner_signs_an_order_in_a_file_and_the_node_shows_it() {
    let mut bench = Bench::planned(8, 0, |plan| {
        let genesis = &mut plan.genesis;
        (genesis.block_ms, genesis.epoch_slots, genesis.lookahead_slots, genesis.claim_blocks) = (500, 2, 3, 1);
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let (dir, node) = (bench.folder.path(), bench.node("gateway-0"));
    let (genesis, config) = (bench.cluster.genesis.display(), node.config.display());
    ready(&node.api).await;
    let client = bench.client("gateway-0");
    let registration = async || client.status().await.ok()?.registration;
    eventually("a block lists the gateway", registration).await;
    let [owner, _] = ["owner", "other"].map(|name| succeeds(dir, &format!("owner new {name}.key")));
    assert_eq!(succeeds(dir, "owner key owner.key"), owner);

    fs::create_dir(dir.join("new")).unwrap();
    let new = keys::create(&dir.join("new/node.key")).unwrap().public();
    let draft = format!(
        "owner draft --genesis {genesis} --gateway gateway-0 --out order.json \
         replace-key --key {new} --address 127.0.0.1:1 --api http://127.0.0.1:1"
    );
    fails(dir, &draft, "has no owner");
    fails(dir, &format!("gateway name-owner --config {config} --owner {new}"), "tidewater owner new");
    succeeds(dir, &format!("gateway name-owner --config {config} --owner {}", owner.trim()));
    eventually("the owner is in force", async || registration().await?.owner).await;
    let status = succeeds(dir, &format!("status --node {}", node.api));
    assert!(status.contains(&format!(" owner={}", owner.trim())), "{status}");
    fails(dir, &format!("gateway leave --config {config}"), "only the gateway's owner");

    let sign = |key: &str| format!("owner sign --genesis {genesis} --key {key}.key order.json");
    let submit = |file: &str| format!("owner submit --genesis {genesis} {file}.json");
    succeeds(dir, &draft);
    fails(dir, &draft, "exists");
    fails(dir, &submit("order"), "not signed yet");
    fails(dir, &sign("other"), owner.trim());
    let mut session = command(dir, &sign("owner")).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    session.stderr.as_mut().unwrap().read_exact(&mut [0; "Sign it?".len()]).unwrap();
    assert!(!session.wait().unwrap().success(), "input that ends at the question is no consent");
    let (_, unread) = std::io::pipe().unwrap();
    let broken_off = command(dir, &sign("owner")).stdin(Stdio::null()).stderr(unread).status().unwrap();
    assert!(!broken_off.success(), "nor is input that has ended with its session");
    for answer in ["n\n", "\n", "y", "no\nyes\n", "Yes\r\n"] {
        fs::write(dir.join("answer"), answer).unwrap();
        let status =
            command(dir, &sign("owner")).stdin(fs::File::open(dir.join("answer")).unwrap()).output().unwrap().status;
        assert_eq!(status.success(), answer == "Yes\r\n", "{answer:?}");
        if !status.success() {
            fails(dir, &submit("order"), "not signed yet");
        }
    }
    assert!(succeeds(dir, &sign("owner")).contains(&format!("Replace the node's key by {new}")));
    let signed = fs::read_to_string(dir.join("order.json")).unwrap();
    fs::write(dir.join("edited.json"), signed.replace(":1\"", ":2\"")).unwrap();
    fails(dir, &submit("edited"), "changed since it was signed");
    for _ in 0..2 {
        succeeds(dir, &submit("order"));
    }

    let is_replaced = async || registration().await.filter(|own| own.standing == Standing::Leaving);
    let own = eventually("the old node sees the order", is_replaced).await;
    assert_eq!((own.stake, own.last_order.unwrap().kind), (1_000_000_000, OrderKind::ReplaceKey));
    let metrics = get(&node.api, "/metrics").await.unwrap();
    assert!(metrics.contains("tidewater_blocks_since_order{order=\"replace_key\"}"), "{metrics}");
    // A new node under the wrong name is never led to pay a second stake.
    let settings = format!("role = 'gateway'\nname = 'other'\ngenesis = '{genesis}'\napi.listen = '127.0.0.1:1'");
    fs::write(dir.join("new/config.toml"), settings).unwrap();
    let advice = "To take gateway-0 over";
    assert!(crate::doctor::Report::of(&dir.join("new/config.toml")).says("registration", advice));
    fails(dir, "gateway show --config new/config.toml", advice);
    let join = format!("join --genesis {genesis} --dir new --name other --zone z --address 127.0.0.1:1");
    let register = "gateway register --config new/config.toml --zone z --address 127.0.0.1:1 --api http://127.0.0.1:1";
    for line in [&join, register] {
        fails(dir, &format!("{line} --owner {}", owner.trim()), advice);
    }
    let shown = succeeds(dir, &format!("owner show --genesis {genesis} --gateway {new}"));
    assert!(shown.contains(owner.trim()) && shown.contains(&format!("{new}: id 8, active, in no epoch")), "{shown}");
}

const STAKE: u64 = 1_000_000_000;
const NEWCOMER: [u8; 32] = [7; 32];

/// A ledger with no gateway running, on which `owner.key` owns the first six.
struct Office {
    bench: Bench,
    ledger: Client,
}

impl Office {
    async fn open(version: u32) -> Office {
        let mut bench = Bench::planned(8, 0, |plan| {
            let genesis = &mut plan.genesis;
            (genesis.block_ms, genesis.epoch_slots, genesis.lookahead_slots, genesis.claim_blocks) = (300, 1, 1, 1);
            genesis.version = version;
            genesis.balances.push((SecretKey::from_seed(NEWCOMER).public(), STAKE));
        });
        bench.processes = Vec::from_iter(
            bench.cluster.nodes.iter().map(|node| (node.role == Role::Ledger).then(|| Process::of(node))),
        );
        ledger_runs(&bench.cluster.genesis).await;
        let (dir, ledger) = (bench.folder.path(), Client::new(read_genesis(&bench.cluster.genesis).unwrap()));
        let owner = succeeds(dir, "owner new owner.key");
        for node in bench.cluster.with_role(Role::Gateway).take(6) {
            let line = format!("gateway name-owner --config {} --owner {owner}", node.config.display());
            says(&bench, &line, "Accepted").await;
        }
        eventually("the owner is in force", async || ledger.ownership(5).await.ok()?.1.owner).await;
        Office { bench, ledger: ledger.with_timeout(PATIENCE) }
    }

    /// Drafts and signs an order, and gives the command that submits it.
    async fn sign(&self, gateway: u32, order: &str) -> String {
        let file = format!("order-{}.json", rand::random::<u64>());
        let draft = format!("owner draft --genesis genesis.json --gateway gateway-{gateway} --out {file} {order}");
        says(&self.bench, &draft, "Wrote").await;
        succeeds(self.bench.folder.path(), &format!("owner sign --genesis genesis.json --key owner.key {file}"));
        format!("owner submit --genesis genesis.json {file}")
    }

    async fn order(&self, gateway: u32, order: &str) -> String {
        let submit = self.sign(gateway, order).await;
        says(&self.bench, &submit, "Accepted").await;
        submit
    }

    async fn replace(&self, gateway: u32, key: PublicKey) {
        self.order(gateway, &format!("replace-key --key {key} --address 127.0.0.1:1 --api http://127.0.0.1:1")).await;
    }

    async fn until_listed(&self, id: u32) {
        let gateways = async || Some(self.ledger.query(Query::GATEWAYS).await.ok()??.1.gateways);
        eventually("a block lists it", async || gateways().await?.into_iter().find(|entry| entry.member.id == id))
            .await;
    }

    async fn shows(&self, gateway: &str, words: &str) {
        says(&self.bench, &format!("owner show --genesis genesis.json --gateway {gateway}"), words).await;
    }
}

#[tokio::test]
async fn an_owners_vote_from_before_a_change_does_not_undo_it() {
    for version in [5, LATEST_RULES] {
        let office = Office::open(version).await;
        let keep = office.sign(0, "keep").await;
        let (adopt, mut last) = (format!("adopt --stake {}", 2 * STAKE), String::new());
        for gateway in 1..5 {
            last = office.order(gateway, &adopt).await;
        }
        for node in office.bench.cluster.with_role(Role::Gateway).skip(6) {
            says(&office.bench, &format!("rules {adopt} --config {}", node.config.display()), "Voted").await;
        }
        let raised = async || office.ledger.adoption().await.ok().filter(|status| status.terms.stake > STAKE);
        eventually("the stake is raised", raised).await;
        says(&office.bench, &keep, "other terms have been ordered").await;
        says(&office.bench, &last, "Accepted").await;
    }
}

#[tokio::test]
async fn an_owner_is_told_only_what_the_ledger_knows_of_the_gateway_that_it_means() {
    let office = Office::open(5).await;
    let Office { bench, ledger } = &office;
    let cancelled = office.sign(0, "leave").await;
    let first = office.order(0, "rejoin").await;
    says(bench, &cancelled, "refused").await;
    office.replace(0, keys::generate().public()).await;
    says(bench, &first, "cannot tell whether this one was carried out").await;

    office.until_listed(8).await;
    office.replace(0, keys::generate().public()).await;
    office.shows("gateway-0", "owner-").await;
    assert_eq!(ledger.ownership(8).await, Err(Rejection::NotRegistered.into()));

    let name = ledger.genesis().gateways[1].key.to_string();
    let (zone, address, api) = ("z".into(), "127.0.0.1:1".into(), "http://127.0.0.1:1".into());
    let namesake = Action::Register { stake: STAKE, name: name.clone(), zone, address, api };
    ledger.order(&SecretKey::from_seed(NEWCOMER), namesake).await.unwrap();
    office.until_listed(10).await;
    office.shows(&name, &format!("{name}: id 1,")).await;
}

#[tokio::test]
async fn a_node_gives_its_key_only_to_the_gateway_that_it_is_named_after() {
    let office = Office::open(LATEST_RULES).await;
    let node = office.bench.node("gateway-1");
    let config = Config::load(&node.config).unwrap();
    fs::remove_file(&config.key).and_then(|()| fs::remove_dir_all(&config.data_dir)).unwrap();
    let key = keys::create(&config.key).unwrap().public();
    tidewater_node::init(&config).unwrap();
    for gateway in 0..3 {
        office.replace(gateway, key).await;
    }
    office.until_listed(10).await;
    let _node = Process::of(node);
    let gateways = async || Some(office.ledger.query(Query::GATEWAYS).await.ok()??.1.gateways);
    let entry = async || gateways().await?.into_iter().find(|entry| entry.member.key == key);
    assert_eq!(eventually("the node has agreed", entry).await.member.name, "gateway-1");
    office.shows("gateway-0", "no node has run with it").await;
}
