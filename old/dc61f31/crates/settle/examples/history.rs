//! Measures what a long history costs: three replicas with a folder as their archive, in one process.
//!
//! `cargo run --release -p tidewater-settle --example history -- MB...` grows the log to each size in turn. There it restarts
//! a replica, replaces one, and reads the first 600 MB from 60 ms away. It needs as much room in the temporary folder.

#[path = "../../ledger/tests/common/mod.rs"]
mod common;
mod path;

use std::{
    fs,
    process::{Command, exit},
    sync::Arc,
    time::{Duration, Instant},
};

use common::*;
use path::Path;
use tidewater_faultdisk::data_files;
use tidewater_ledger::{Config, Location, Replica, Settings};
use tidewater_ledger_client::{Client, Cursor, system_clock};
use tidewater_store::OsDisk;

const KEEP_BYTES: u64 = 48 << 20;
const READ_BYTES: usize = 600_000_000;
const TRIES: usize = 5;

fn settings(dir: &std::path::Path) -> Settings {
    let archives = vec![Location { folder: Some(dir.join("archive")), ..Location::default() }];
    Settings { archives, keep_bytes: KEEP_BYTES, snapshot_entries: 16, ..Settings::default() }
}

/// Runs replica 2 until it is ready, in a process of its own so that the memory is its alone.
async fn start_alone(dir: &std::path::Path) {
    let genesis: tidewater_rules::Genesis = borsh::from_slice(&fs::read(dir.join("genesis")).unwrap()).unwrap();
    let (listen, settings, names) = (genesis.ledger[2].address.parse().unwrap(), settings(dir), Default::default());
    let (dir, clock, began) = (dir.join("2"), system_clock(), Instant::now());
    let config = Config { genesis, key: key(52), dir: dir.clone(), listen, clock, gate: None, names, settings };
    let replica = Replica::start(config, Arc::new(OsDisk)).await.unwrap();
    until(|| replica.status().ready).await;
    let (seconds, status) = (began.elapsed().as_secs_f64(), fs::read_to_string("/proc/self/status").unwrap());
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    let (fetched, held) = (replica.status().healed, data_files(&dir).unwrap().len());
    println!("ready after {seconds:.2} s, {memory}, {fetched} files fetched, {held} held");
    replica.stop().await;
}

#[tokio::main]
async fn main() {
    if let Some(dir) = std::env::var_os("REPLICA_IN") {
        return start_alone(dir.as_ref()).await;
    }
    let mut cluster = Cluster::plan(3, 1, |genesis| (genesis.block_ms, genesis.lookahead_slots) = (500, 3_000));
    let dir = cluster.dir.path().to_owned();
    cluster.nodes.iter_mut().for_each(|node| node.config.settings = settings(&dir));
    fs::create_dir(dir.join("archive")).and_then(|()| fs::write(dir.join("archive/tidewater-archive"), "")).unwrap();
    fs::write(dir.join("genesis"), tidewater_rules::encode(&cluster.genesis)).unwrap();
    let start = async |node: &mut Node| node.replica = Replica::start(node.config.clone(), Arc::new(OsDisk)).await.ok();
    for node in &mut cluster.nodes {
        start(node).await;
    }
    let (entries, mut bytes) = (cluster.chain.entries(320, 75), 0);
    for megabytes in std::env::args().skip(1).map(|word| word.parse::<usize>().unwrap()) {
        cluster.all_ready().await;
        let kept = |cluster: &Cluster| (0..3).map(|n| cluster.status(n).history.unwrap().kept_bytes).max().unwrap();
        while bytes < megabytes * 1_000_000 {
            let batch = cluster.chain.extend(cluster.chain.now(), vec![entries.clone(); 128]);
            cluster.chain.post(&cluster.client, &batch).await;
            bytes += batch.size();
            until(|| kept(&cluster) < 8 * KEEP_BYTES).await;
        }
        cluster.settled().await;
        let height = cluster.status(0).height + 2;
        until(|| cluster.status(0).height > height && kept(&cluster) <= KEEP_BYTES).await;
        println!("{} MB in {} archived files", bytes / 1_000_000, data_files(&dir.join("archive")).unwrap().len());
        cluster.stop(2).await;
        cluster.settle().await;
        for is_replaced in [false, true] {
            println!("{}:", if is_replaced { "on an empty disk" } else { "on its own disk" });
            for _ in 0..TRIES {
                is_replaced.then(|| fs::remove_dir_all(cluster.data(2)).unwrap());
                let mut alone = Command::new(std::env::current_exe().unwrap());
                assert!(tokio::task::block_in_place(|| alone.env("REPLICA_IN", &dir).status()).unwrap().success());
            }
        }
        start(&mut cluster.nodes[2]).await;
        cluster.all_ready().await;
        let path = Arc::new(Path(Default::default(), Duration::from_millis(30)));
        let client = Client::new(cluster.genesis.clone()).with_gate(key(30).public(), Some(path));
        let (mut pages, mut read, began) = (client.pages(Cursor::Index(0)), 0, Instant::now());
        while let Some(page) = pages.next().await.unwrap().filter(|_| read < READ_BYTES) {
            read += page.segment.size();
        }
        println!("a cold reader gets {:.0} MB/s", read as f64 / 1e6 / began.elapsed().as_secs_f64());
    }
    fs::remove_dir_all(dir).ok();
    exit(0);
}
