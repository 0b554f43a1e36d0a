//! `tidewater join`.

use std::{fs, time::Duration};

use rustix::process::Signal;
use tidewater_client::{keys, read_genesis};
use tidewater_inbox::Query;
use tidewater_ledger_client::Client;
use tidewater_node::{Role, cluster::Ports};
use tidewater_rules::{PublicKey, SecretKey};

use crate::{doctor::diagnosed, harness::*};

const STAKE: u64 = 1_000_000_000;
const BANK: [u8; 32] = [7; 32];

async fn funded_chain() -> Bench {
    chain_with_stake(STAKE).await
}

async fn chain_with_stake(stake: u64) -> Bench {
    let mut bench = Bench::planned(8, 0, |plan| {
        (plan.genesis.epoch_slots, plan.genesis.lookahead_slots, plan.genesis.stake) = (2, 4, stake);
        plan.genesis.balances.push((SecretKey::from_seed(BANK).public(), 5 * STAKE));
    });
    keys::create_from_seed(&bench.folder.path().join("bank.key"), BANK).unwrap();
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    balance(&bench, keys::generate().public()).await;
    bench
}

/// As of a block that is made after the call.
async fn balance(bench: &Bench, key: PublicKey) -> u64 {
    let ledger = Client::new(read_genesis(&bench.cluster.genesis).unwrap());
    let read = async || ledger.query(Query::account(key)).await.ok().flatten();
    let height = eventually("there is a block", async || ledger.latest().await.ok().flatten()).await.block.value.height;
    let later = async || read().await.filter(|(block, _)| block.value.height > height + 1);
    eventually("there is a later block", later).await.1.accounts.iter().map(|account| account.balance).sum()
}

fn join_line(ports: &Ports, dir: &str, name: &str) -> String {
    let addresses = format!("--address 127.0.0.1:{} --api http://127.0.0.1:{}", ports.list()[0], ports.list()[1]);
    format!("join --no-owner --genesis genesis.json --dir {dir} --name {name} --zone north {addresses}")
}

/// Runs the line until the ledger has answered, and gives all that it said last.
async fn last_words(bench: &Bench, line: &str) -> String {
    let run = async || {
        let output = outcome(bench.folder.path(), line);
        String::from_utf8([output.stdout, output.stderr].concat()).ok().filter(|said| !said.contains("is unavailable"))
    };
    eventually("the ledger answers", run).await
}

pub async fn says(bench: &Bench, line: &str, words: &str) {
    let said = last_words(bench, line).await;
    assert!(said.contains(words), "`{line}` said: {said}");
}

#[tokio::test]
async fn a_join_that_fails_is_finished_by_the_next_and_the_gateway_saves() {
    let (bench, ports) = (funded_chain().await, Ports::claim(2).unwrap());
    let (dir, line) = (bench.folder.path(), join_line(&ports, "oslo", "oslo"));
    says(&bench, &join_line(&ports, "oslo", "gateway-1"), "another gateway has the name").await;
    says(&bench, &join_line(&ports, "oslo", "olso"), &format!("lacks {STAKE} of its stake")).await;
    says(&bench, &format!("{line}000"), "port must be from 1 to 65535").await;
    keys::create(&dir.join("poor.key")).unwrap();
    says(&bench, &format!("{line} --key poor.key"), "cannot pay the stake from --key").await;

    let (config, key) = (dir.join("oslo/config.toml"), fs::read(dir.join("oslo/node.key")).unwrap());
    let edited = fs::read_to_string(&config).unwrap().replace("\"data\"", "\"./data\"");
    fs::write(&config, &edited).unwrap();
    says(&bench, &join_line(&ports, "oslo", "bergen"), "has the name oslo").await;
    let line =
        format!("{line} --key bank.key --owner {}", succeeds(dir, "owner new owner.key").lines().next().unwrap());
    let line = line.replace(" --no-owner", "");
    says(&bench, &line, "as gateway 8").await;
    says(&bench, &line, "registered already").await;
    let other_owner = succeeds(dir, "owner new other.key");
    says(
        &bench,
        &format!("{} --owner {other_owner}", join_line(&ports, "oslo", "oslo").replace(" --no-owner", "")),
        "not with that owner",
    )
    .await;
    assert_eq!((fs::read_to_string(&config).unwrap(), fs::read(dir.join("oslo/node.key")).unwrap()), (edited, key));

    let _gateway = Process::start(&dir.join("oslo"), "run --config config.toml");
    diagnosed(&config, &[], "api", "it answers at").await;
    let again = succeeds(dir, &line);
    assert!(again.contains("is running") && !again.contains("tidewater run"), "{again}");
    save(&client(&bench.cluster.genesis, [format!("http://127.0.0.1:{}", ports.list()[1])]), "hello").await;
    assert_eq!(balance(&bench, SecretKey::from_seed(BANK).public()).await, 4 * STAKE);

    // The transfer that it prints runs as it stands, and is not asked for again.
    let transfer =
        again.lines().find_map(|line| line.strip_prefix("  tidewater ").filter(|it| it.starts_with("transfer")));
    succeeds(dir, transfer.unwrap());
    assert!(balance(&bench, keys::load(&dir.join("oslo/node.key")).unwrap().public()).await >= STAKE / 10);
    assert!(!succeeds(dir, &line).contains("free allowance"));
}

#[tokio::test]
async fn joins_that_are_killed_or_overlap_pay_one_stake() {
    let (bench, ports) = (funded_chain().await, Ports::claim(2).unwrap());
    let (dir, paying) = (bench.folder.path(), |folder: &str, name| join_line(&ports, folder, name) + " --key bank.key");
    for ms in 0..40 {
        let _killed = Process::start(dir, &paying("killed", "killed"));
        tokio::time::sleep(Duration::from_millis(3 * ms)).await;
    }
    says(&bench, &paying("killed", "killed"), "as gateway 8").await;

    // Each copy of the folder stands for a run that has ended while its payment is still on its way.
    let mut copies = Vec::new();
    for copy in ["a", "b", "c", "d", "e", "f"] {
        fs::create_dir(dir.join(copy)).unwrap();
        keys::create_from_seed(&dir.join(copy).join("node.key"), [8; 32]).unwrap();
        says(&bench, &join_line(&ports, copy, "twice"), "lacks").await;
        copies.push(paying(copy, "twice"));
    }
    // A ledger that pauses while they start lets them all go at once.
    let signal_ledger =
        |signal| bench.cluster.with_role(Role::Ledger).for_each(|node| bench.signal(&node.name, signal));
    signal_ledger(Signal::STOP);
    let runs = Vec::from_iter(copies.iter().map(|line| Process::start(dir, line)));
    tokio::time::sleep(Duration::from_millis(200)).await;
    signal_ledger(Signal::CONT);
    for run in runs {
        run.exit().await;
    }
    says(&bench, &copies[0], "as gateway 9").await;
    assert_eq!(balance(&bench, SecretKey::from_seed(BANK).public()).await, 3 * STAKE);
}

#[tokio::test]
async fn a_join_can_be_repeated_after_the_stake_has_been_raised() {
    let (bench, ports) = (funded_chain().await, Ports::claim(2).unwrap());
    let line = |name| format!("{} --key bank.key --stake {STAKE}", join_line(&ports, name, name));
    says(&bench, &line("oslo"), "as gateway 8").await;
    for node in bench.cluster.with_role(Role::Gateway) {
        says(&bench, &format!("rules adopt --stake {} --config {}", 2 * STAKE, node.config.display()), "Voted").await;
    }
    let ledger = Client::new(read_genesis(&bench.cluster.genesis).unwrap());
    eventually("the stake is raised", async || ledger.adoption().await.ok().filter(|now| now.terms.stake > STAKE))
        .await;
    says(&bench, &line("oslo"), "registered already").await;
    says(&bench, &line("bergen"), "must be at least").await;
}

#[tokio::test]
async fn a_gateway_joins_a_chain_that_asks_for_no_stake() {
    let (bench, ports) = (chain_with_stake(0).await, Ports::claim(2).unwrap());
    says(&bench, &format!("{} --key bank.key", join_line(&ports, "oslo", "oslo")), "as gateway 8").await;
}
