//! Times the API alone. The node behind it turns down each checked transaction at once, so what is measured is reading,
//! checking, handing over and answering. It opens two files for each idle stream.

#[path = "../tests/api/node.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod node;
#[path = "../tests/api/world.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod world;

use std::time::Instant;

use tidewater_client::{Update, stream};
use tidewater_rules::{Level, Refusal, Transaction};

use crate::{
    node::{Conduct, Node, client},
    world::World,
};

const IDLE_STREAMS: u64 = 8000;

async fn latency(what: &str, mut once: impl AsyncFnMut()) {
    let mut times = Vec::new();
    for _ in 0..3000 {
        let started = Instant::now();
        once().await;
        times.push(started.elapsed());
    }
    times.sort();
    println!("{what}: p50 {:.0?}, p99 {:.0?}", times[1500], times[2970]);
}

fn rate(what: &str, count: usize, started: Instant) {
    println!("{what}: {:.0} a second", count as f64 / started.elapsed().as_secs_f64());
}

async fn flood(node: &Node, transactions: &[Transaction]) {
    let (mut sender, mut receiver) = stream::connect(&node.url, false).await.unwrap();
    (0..).zip(transactions).for_each(|(tag, transaction)| sender.push(tag, transaction.bytes()));
    let started = Instant::now();
    tokio::spawn(async move { sender.flush().await });
    while receiver.next().await.unwrap().is_some() {}
    rate("transactions on one stream", transactions.len(), started);
}

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB")?.parse().ok()).unwrap()
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let world = World::new();
    let node = Node::start(&world).acting(Conduct::Refusing(Refusal::BacklogFull));
    let (before, mut idle) = (resident_kib(), Vec::new());
    for _ in 0..IDLE_STREAMS {
        idle.push(stream::connect(&node.url, false).await.unwrap());
    }
    println!(
        "memory for each of {IDLE_STREAMS} idle streams, both ends: {} KiB",
        (resident_kib() - before) / IDLE_STREAMS
    );

    let transactions = world.transactions(300_000, 80);
    for size in [1, 2, 4, 16, 64] {
        let check = async || drop(Transaction::check_each(&world.chain, &transactions[..size]));
        latency(&format!("checking {size} alone"), check).await;
    }
    let (sender, receiver) = &mut idle[0];
    for burst in [1, 16] {
        latency(&format!("round trip of {burst} on a stream"), async || {
            transactions[..burst].iter().for_each(|transaction| sender.push(0, transaction.bytes()));
            sender.flush().await.unwrap();
            for _ in 0..burst {
                receiver.next().await.unwrap();
            }
        })
        .await;
    }
    let (rpc, params) = (node.rpc(), [hex::encode(transactions[0].bytes())]);
    latency("round trip over HTTP", async || drop(rpc.call::<()>("tw_submit", &params).await.unwrap_err())).await;
    flood(&node, &transactions).await;

    transactions.chunks(80).for_each(|chunk| drop(world.save(chunk)));
    world.settle();
    let (client, started, mut next) = (client(&[&node]), Instant::now(), 0);
    while let Some(page) = client.read(next, Level::Settled).await.unwrap() {
        next = page.end_index();
    }
    rate("entries read and verified in binary", next as usize, started);
    let (mut subscription, started, mut seen) = (client.subscribe(0, Level::Settled), Instant::now(), 0);
    while seen < transactions.len()
        && let Update::Entries(entries) = subscription.next().await.unwrap()
    {
        seen += entries.len();
    }
    rate("entries read and verified by subscription", seen, started);
}
