//! Times settlement alone: eight gateways bring ready-made batches to three replicas, in one process, with blocks of 12 s.
//!
//! `cargo run --release -p tidewater-settle --example settle -- MB_PER_S TRIP_MS LOSS_PERCENT BURST [GATEWAYS_DOWN]` has a
//! checkpoint made every second. With a rate of 0 it times a backlog of 400 MB instead.

#[path = "../../ledger/tests/common/mod.rs"]
mod common;
mod path;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use common::*;
use path::Path;
use tidewater_ledger_client::{Client, system_clock};
use tidewater_netem::Conditions;
use tidewater_rules::Record;
use tidewater_settle::{Config, Settler};
use tidewater_store::{Options, OsDisk, Owner, Store};
use tokio::{sync::mpsc, time::sleep};

/// Not quite a second, so that checkpoints meet blocks at every phase.
const PERIOD: Duration = Duration::from_millis(980);
const BATCHES: usize = 36;
const BACKLOG_BATCHES: usize = 50;
const GIVE_UP: Duration = Duration::from_secs(65);

/// Of seconds that are not yet sorted.
fn percentile(mut values: Vec<f64>, percent: usize) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() * percent / 100]
}

#[tokio::main]
async fn main() {
    let figure = |n, default| std::env::args().nth(n).map_or(default, |word: String| word.parse::<f64>().unwrap());
    let conditions = Conditions { loss_percent: figure(3, 0.0), loss_burst: figure(4, 1.0), ..Conditions::default() };
    let (mb_s, path) = (figure(1, 8.0), Arc::new(Path(conditions, Duration::from_secs_f64(figure(2, 0.0) / 2e3))));
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 12_000);
    for node in &mut cluster.nodes {
        node.config.gate = Some(path.clone());
        node.config.settings = Default::default();
    }
    let mut cluster = cluster.started().await;
    // All gateways read one log, which spares the disk.
    let (dir, owner) = (cluster.dir.path().join("log"), Owner { chain: cluster.genesis.chain(), key: key(0).public() });
    Store::init(&dir, &owner, Arc::new(OsDisk)).unwrap();
    let (writer, log, _) = Store::open(&dir, &owner, Options::default(), Arc::new(OsDisk)).unwrap();
    let client = |n| Client::new(cluster.genesis.clone()).with_gate(key(n).public(), Some(path.clone()));
    let open = |n| {
        let (dir, disk, clock) = (cluster.dir.path().join(format!("gateway-{n}")), Arc::new(OsDisk), system_clock());
        std::fs::create_dir(&dir).unwrap();
        Settler::open(Config { key: key(n), gateway: true, dir, disk, clock, settings: Default::default() }, client(n))
    };
    let gateways = Vec::from_iter((figure(5, 0.0) as u32..GATEWAYS).map(open));
    let start = || {
        for gateway in &gateways {
            let (sender, mut updates) = mpsc::channel(1);
            tokio::spawn(gateway.clone().run(log.clone(), sender));
            tokio::spawn(async move { while updates.recv().await.is_some() {} });
        }
    };
    let (entries, is_backlog) = (cluster.chain.entries(320, 75), mb_s == 0.0);
    let fragments = (if is_backlog { 8.0 } else { mb_s } * 1e6 * PERIOD.as_secs_f64()) as usize / entries.bytes().len();
    let (mut bytes, mut made) = (0, Vec::new());
    let mut make = |chain: &mut Chain, slot| {
        let batch = chain.extend(slot, vec![entries.clone(); fragments]);
        bytes += batch.size();
        batch.fragments.into_iter().for_each(|fragment| writer.append(Record::Fragment(fragment)));
        writer.append(Record::Certificate(batch.certificates[0].clone()));
        (Instant::now(), chain.tip.end_index())
    };
    if is_backlog {
        made.extend((0..BACKLOG_BATCHES).map(|n| make(&mut cluster.chain, tidewater_rules::Slot(1 + n as u64 / 2))));
        until(|| log.checkpoint().position() == cluster.chain.tip.position()).await;
    }
    start();
    sleep(if is_backlog { Duration::ZERO } else { 2 * PERIOD }).await;
    let (began, count) = (Instant::now(), if is_backlog { BACKLOG_BATCHES } else { BATCHES });
    let (mut posted, mut settled) = (Vec::new(), Vec::new());
    while if is_backlog { posted.len() } else { settled.len() } < count && began.elapsed() < GIVE_UP {
        if made.len() < count && began.elapsed() >= PERIOD * made.len() as u32 {
            let slot = cluster.chain.now();
            made.push(make(&mut cluster.chain, slot));
        }
        let lengths = [(0..3).map(|n| cluster.status(n).posted).max().unwrap(), gateways[0].status().settled];
        for (waits, length) in [&mut posted, &mut settled].into_iter().zip(lengths) {
            let reached = made[waits.len()..].iter().take_while(|(_, end)| *end <= length);
            waits.extend(reached.map(|(at, _)| at.elapsed().as_secs_f64()));
        }
        sleep(Duration::from_millis(10)).await;
    }
    let uploaded = gateways.iter().map(|gateway| gateway.status().posted_bytes).sum::<u64>() as f64 / bytes as f64;
    let share = posted.len() as f64 / count as f64;
    print!("{:.0}% posted, {uploaded:.2} bytes uploaded for each, term {}; ", 100.0 * share, cluster.status(0).term);
    if is_backlog {
        println!("{:.0} MB/s", share * bytes as f64 / 1e6 / began.elapsed().as_secs_f64());
    } else {
        [&mut posted, &mut settled].into_iter().for_each(|waits| waits.resize(count, f64::INFINITY));
        // Transactions come evenly in the period before their checkpoint.
        let waits =
            settled.iter().flat_map(|wait| (0..100).map(move |n| wait + PERIOD.as_secs_f64() * n as f64 / 100.0));
        let [median, most] = [50, 99].map(|percent| percentile(posted.clone(), percent));
        println!(
            "checkpoint to inbox {median:.2} s, at most {most:.2}; settle p99 {:.1} s",
            percentile(waits.collect(), 99)
        );
    }
    std::fs::remove_dir_all(cluster.dir.path()).ok();
    std::process::exit(0);
}
