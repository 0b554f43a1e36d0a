//! Fees on real processes, from the vote to the pay.

use serde_json::Value;
use tidewater_client::{
    Error, Event, FeedOptions, Level, Promise, Rpc, keys,
    wire::{Hex, Submit},
};
use tidewater_node::{Config, Role};
use tidewater_rules::Refusal;

use crate::{doctor::Report, harness::*};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_chain_gains_fees_and_each_gateway_pays_for_its_own_bytes() {
    let mut bench = Bench::planned(8, 0, |plan| {
        (plan.genesis.version, plan.genesis.block_ms) = (6, 500);
        (plan.genesis.epoch_slots, plan.genesis.lookahead_slots) = (1, 3);
        plan.genesis.balances.push((plan.genesis.gateways[0].key, 1_000_000));
        plan.genesis.balances.push((plan.genesis.gateways[2].key, 1_000 * plan.genesis.stake));
    });
    bench.processes = bench.cluster.nodes.iter().map(|node| Some(Process::of(node))).collect();
    let (dir, all) = (bench.folder.path(), gateways(&bench.cluster));
    let fees = format!("fees --genesis {}", bench.cluster.genesis.display());
    for node in bench.cluster.with_role(Role::Gateway) {
        ready(&node.api).await;
    }
    for node in bench.cluster.with_role(Role::Gateway) {
        let terms = "--version 7 --free-bytes-per-s 1000 --least-price 10000";
        succeeds(dir, &format!("rules adopt {terms} --config {}", node.config.display()));
    }

    // The first gateway has a balance, and the second has none. The allowance holds none of these.
    let (key, payload) = (keys::generate(), [0; 100_000]);
    let (funded, poor) = (&bench.node("gateway-0").api, Rpc::new(&bench.node("gateway-1").api).unwrap());
    let mut nonces = 0..;
    eventually("the poor gateway refuses", async || {
        let transaction = Hex(all.sign(&key, nonces.next()?, &payload).await.ok()?.bytes().clone());
        let answer = poor.call::<Promise>("tw_submit", Submit { transaction, wait: Level::Saved, timeout_ms: None });
        matches!(answer.await, Err(Error::Refused(Refusal::AllowanceSpent))).then_some(())
    })
    .await;
    save(&bench.client("gateway-1"), "within the allowance").await;
    // A gateway meters from the slot before the fees begin, since what it takes then may be ordered under them.
    let refused_in = poor.status().await.unwrap().slot;
    eventually("the fees have begun", async || (ready(funded).await.slot > refused_in).then_some(())).await;
    let (sent, promise) = bench.client("gateway-0").send(&key, 0, &payload[1..], Level::Saved).await.unwrap();

    let shown = eventually("its slot is charged", async || {
        let shown: Value = serde_json::from_str(&succeeds(dir, &format!("{fees} --json"))).unwrap();
        (shown["open_from"].as_u64()? > promise.fragment.slot.0).then_some(shown)
    })
    .await;
    let (rows, bytes) = (shown["gateways"].as_array().unwrap(), sent.bytes().len() as u64);
    let (brought, paid) = (rows[0]["brought_bytes"].as_u64().unwrap(), rows[0]["paid"].as_u64().unwrap());
    assert!(brought == bytes && (500..=954).contains(&paid), "{shown}");
    assert!(rows[1..].iter().all(|row| row["earned"].as_u64() > Some(0)), "{shown}");
    assert!(succeeds(dir, &fees).contains("a MiB costs 10000"));
    let diagnosis = |name| Report::of(&bench.node(name).config);
    assert!(diagnosis("gateway-0").says("fees", "its balance buys"));
    assert!(diagnosis("gateway-1").says("fees", "no money for fees, so all its users share 1000 bytes"));
    assert!(diagnosis("gateway-2").says("fees", "over a stake"));
    let (mut config, thrifty) = (Config::load(&bench.node("gateway-0").config).unwrap(), dir.join("thrifty.toml"));
    (config.gateway.sponsored_bytes_per_s, config.api.limits.trusted) = (0, Vec::new());
    std::fs::write(&thrifty, config.to_toml().unwrap()).unwrap();
    assert!(Report::of(&thrifty).says("fees", "it pays for nobody"));
    let metric = format!("tidewater_fee_brought_bytes{{gateway=\"gateway-0\",gateway_id=\"0\"}} {bytes}\n");
    eventually("the metric shows it", async || get(funded, "/metrics").await.filter(|page| page.contains(&metric)))
        .await;

    let mut feed = all.feed(FeedOptions::default());
    loop {
        if let Some(Ok((_, Event::Slot { slot, leader, .. }))) = feed.next().await
            && slot == promise.fragment.slot
        {
            let schedule = all.verifier().schedule();
            break assert_eq!(Ok(leader), schedule.key(schedule.duty(slot).unwrap().leader));
        }
    }
}
