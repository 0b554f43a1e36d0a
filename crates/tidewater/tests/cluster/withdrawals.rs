//! `tidewater attest`, `withdraw` and `bridge`, and the votes about attesters.

use std::{fmt::Display, fs, io::Write, process::Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_client::{Withdrawal, WithdrawalList, keys};
use tidewater_node::Role;
use tidewater_rules::{Hash, Level, PublicKey};

use crate::harness::*;

const AMOUNT: u64 = 200_000;

struct Chain {
    bench: Bench,
}

impl Chain {
    fn line(&self, command: &str) -> String {
        format!("{command} --genesis {}", self.bench.cluster.genesis.display())
    }

    /// Runs an attester on one report, and gives whether it succeeded and all that it said.
    fn attest(&self, key: &str, report: &Value) -> (bool, String) {
        self.pipe(report, &format!("attest --key {key}.key"))
    }

    fn pipe(&self, input: impl Display, line: &str) -> (bool, String) {
        let mut command = command(self.bench.folder.path(), &self.line(line));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        writeln!(child.stdin.take().unwrap(), "{input}").unwrap();
        let output = child.wait_with_output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    async fn shows(&self, words: &str) {
        let shown = async || succeeds(self.bench.folder.path(), &self.line("bridge")).contains(words).then_some(());
        eventually(words, shown).await
    }

    fn vote(&self, change: &str) {
        for node in self.bench.cluster.with_role(Role::Gateway).take(6) {
            succeeds(self.bench.folder.path(), &format!("rules adopt {change} --config {}", node.config.display()));
        }
    }
}

fn report(slot: u64, to: PublicKey) -> (Value, WithdrawalList) {
    let (owed, mut list) = ([0, 1].map(|number| Withdrawal { number, to, amount: AMOUNT }), WithdrawalList::default());
    list.extend(&owed).unwrap();
    (json!({ "slot": slot, "state_root": Hash::ZERO, "supply": 0, "count": 2, "withdrawals": owed }), list)
}

#[tokio::test]
async fn a_running_chain_gains_attesters_who_pay_its_deposits_out_and_stop_a_theft() {
    let seed = rand::random();
    let user = tidewater_rules::SecretKey::from_seed(seed);
    let mut bench = Bench::planned(8, 0, |plan| {
        (plan.genesis.version, plan.genesis.block_ms) = (6, 500);
        (plan.genesis.epoch_slots, plan.genesis.lookahead_slots) = (1, 3);
        plan.genesis.balances.push((user.public(), 10_000_000));
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    for node in bench.cluster.with_role(Role::Gateway) {
        ready(&node.api).await;
    }
    let (client, dir) = (gateways(&bench.cluster), bench.folder.path().to_owned());
    let [a, b, c, payee] =
        ["a", "b", "c", "payee"].map(|name| keys::create(&dir.join(format!("{name}.key"))).unwrap().public());
    let mut chain = Chain { bench };
    let ticket = eventually("the first block", async || client.ticket(user.public()).await.ok()).await;
    assert_eq!(client.enqueue(&user, ticket, 2 * AMOUNT, b"").await.unwrap(), 0);
    chain.shows("the deposits are 400000.\nThe chain has no attesters").await;

    let config = chain.bench.node("gateway-0").config.display();
    fails(&dir, &format!("rules adopt --attester {a} --config {config}"), "need version 7");
    fails(&dir, &format!("rules adopt --version 7 --delay-blocks 4 --config {config}"), "name the attesters");
    chain.vote(&format!("--version 7 --attester {a} --attester {b} --attester {c} --delay-blocks 4"));
    chain.shows("delay_blocks 4, attester_round 0.\nNothing is payable").await;

    let slot = client.feed_end(Level::Settled).await.unwrap().slot.0;
    let ((truth, owed), (lie, stolen)) = (report(slot - 1, payee), report(slot, a));
    for (name, proof) in [("0", owed.prove(0, 2)), ("1", owed.prove(1, 2)), ("stolen", stolen.prove(1, 2))] {
        fs::write(dir.join(name), json!(proof).to_string()).unwrap();
    }
    for (key, report, why) in [
        ("payee", &truth, "not one of the chain's attesters"),
        ("a", &report(slot + 1_000, payee).0, "has not settled"),
        ("a", &json!({ "slot": 1 }), "not an engine's report"),
    ] {
        let (succeeded, said) = chain.attest(key, report);
        assert!(!succeeded && said.contains(why), "{said}");
    }
    let signed = (true, format!("Signed slot {}, with 2 withdrawals in all.\n", slot - 1));
    assert_eq!(chain.attest("a", &truth), signed);
    fails(&dir, &chain.line("withdraw 0"), "no result has the signatures of most attesters");
    assert_eq!(chain.attest("c", &truth), signed);
    chain.shows("Payable: slot").await;
    fails(&dir, &chain.line("withdraw stolen"), "does not lead to the result");
    client.withdraw(&owed.prove(0, 2).unwrap()).await.unwrap();

    let (key_file, marked) = (fs::read_to_string(dir.join("a.key")).unwrap(), |json| format!("\u{feff}{json}\r\n "));
    let secret = serde_json::from_str::<Value>(&key_file).unwrap()["seed"].as_str().unwrap().to_owned();
    for (input, line, why) in [
        (key_file, "withdraw -", "not a withdrawal's proof"),
        ("not payable yet".into(), "withdraw -", "proof: \"not payable yet\""),
        (marked(json!(owed.prove(0, 2))), "withdraw -", "paid already"),
        (marked(truth.clone()) + "\n{}", "attest --key b.key", "line 3 is not an engine's report"),
    ] {
        let (succeeded, said) = chain.pipe(input, line);
        assert!(!succeeded && said.contains(why) && !said.contains(&secret), "{said}");
    }

    assert!(chain.attest("a", &lie).1.contains("Objected"), "the liar's engine differs from what is payable");
    fails(&dir, &chain.line("withdraw 1"), "stopped until the operators vote");
    chain.vote(&format!("--attester {c}"));
    chain.shows(&format!("attesters {c}, delay_blocks 4, attester_round 0.\nNothing is payable: no result")).await;
    assert_eq!(chain.attest("c", &truth), signed);
    chain.shows("Payable: slot").await;

    // Money leaves with every gateway down, and the ledger remembers that through a crash of all its replicas.
    let names = |role| Vec::from_iter(chain.bench.cluster.with_role(role).map(|node| node.name.clone()));
    let (gateways, replicas) = (names(Role::Gateway), names(Role::Ledger));
    for name in &gateways {
        chain.bench.stop(name, Signal::KILL).await;
    }
    assert!(succeeds(&dir, &chain.line("withdraw 1")).starts_with(&format!("Paid withdrawal 1: {AMOUNT} to {payee}")));
    for name in &replicas {
        chain.bench.stop(name, Signal::KILL).await;
    }
    replicas.iter().for_each(|name| chain.bench.restart(name));
    ledger_runs(&chain.bench.cluster.genesis).await;
    ["0", "1"].into_iter().for_each(|name| fails(&dir, &chain.line(&format!("withdraw {name}")), "paid already"));
    chain.shows("the deposits are 0.").await;
}
