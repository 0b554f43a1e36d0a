//! Measures three replicas in one process: block times, posting, reading, healing, failover and long polls.
//!
//! `cargo run --release -p tidewater-ledger --example measure` writes about 5 GB under the temporary folder, and needs
//! `ulimit -n 8192`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::{
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use common::*;
use tidewater_ledger_client::{Client, Cursor, system_clock};
use tidewater_rules::Segment;
use tokio::task::JoinSet;

/// The process's CPU time, on Linux.
fn cpu_s() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    stat.split(' ').skip(13).take(2).filter_map(|ticks| ticks.parse::<f64>().ok()).sum::<f64>() / 100.0
}

async fn timed(what: &str, bytes: usize, work: impl Future<Output = ()>) {
    let (start, cpu) = (Instant::now(), cpu_s());
    work.await;
    let (seconds, mb) = (start.elapsed().as_secs_f64(), bytes as f64 / 1e6);
    if bytes == 0 {
        println!("{what}: {seconds:.2} s");
    } else {
        println!("{what}: {:.0} MB/s, {:.1} CPU s for each GB", mb / seconds, (cpu_s() - cpu) / mb * 1e3);
    }
}

/// Syncs 4 KiB every 2 ms, as a witness does, until `done`.
fn witness(file: std::fs::File, done: &AtomicBool) {
    let mut waits = Vec::new();
    while !done.load(Relaxed) {
        let start = Instant::now();
        file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data()).unwrap();
        waits.push(start.elapsed());
        std::thread::sleep(Duration::from_millis(2));
    }
    waits.sort();
    println!(
        "  another program's syncs: p50 {:.2?}, p99 {:.2?}",
        waits[waits.len() / 2],
        waits[waits.len() * 99 / 100]
    );
}

/// Posts `count` batches of `fragments` fragments of 64 KB, one every `period` at most.
async fn post(cluster: &mut Cluster, what: &str, count: usize, fragments: usize, period: Duration) -> usize {
    let (entries, chain) = (cluster.chain.entries(320, 75), &mut cluster.chain);
    let slot = chain.now().max(chain.tip.slot);
    let batches: Vec<Segment> = (0..count).map(|_| chain.extend(slot, vec![entries.clone(); fragments])).collect();
    let (bytes, done) = (batches.iter().map(Segment::size).sum(), Arc::new(AtomicBool::new(false)));
    let (file, stop) = (tempfile::tempfile().unwrap(), done.clone());
    let witness = std::thread::spawn(move || witness(file, &stop));
    let posting = async {
        for batch in &batches {
            tokio::join!(cluster.chain.post(&cluster.client, batch), tokio::time::sleep(period));
        }
    };
    timed(what, bytes, posting).await;
    done.store(true, Relaxed);
    witness.join().unwrap();
    bytes
}

/// How long after its due time the next block reaches the last of `clients`.
async fn lateness_ms(cluster: &Cluster, clients: &[Client]) -> u64 {
    let (height, genesis) = (cluster.client.wait_above(cluster.status(0).height).await.unwrap(), &cluster.genesis);
    let mut polls = JoinSet::new();
    for (client, height) in clients.iter().cloned().zip(std::iter::repeat(height.block.value.height)) {
        polls.spawn(async move { client.wait_above(height).await.unwrap().block.value.time_ms });
    }
    let time_ms = polls.join_all().await[0];
    system_clock()() - (time_ms - (time_ms - genesis.time_ms) % genesis.block_ms)
}

#[tokio::main]
async fn main() {
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 2_000);
    for n in 0..3 {
        cluster.nodes[n].config.settings = Default::default();
        cluster.start(n).await;
    }
    timed("first boot", 0, cluster.all_ready()).await;
    let followers: Vec<Client> = (0..2_000).map(|_| Client::new(cluster.genesis.clone())).collect();
    println!("a block reaches one client after {} ms", lateness_ms(&cluster, &followers[..1]).await);
    println!("a block reaches 2,000 clients after {} ms", lateness_ms(&cluster, &followers).await);
    drop(followers);

    let mut bytes = post(&mut cluster, "posting 8 MB a second", 4, 125, Duration::from_secs(1)).await;
    bytes += post(&mut cluster, "posting 120 MB a second", 4, 1_875, Duration::from_secs(1)).await;
    bytes += post(&mut cluster, "posting a backlog in 16 MB batches", 40, 250, Duration::ZERO).await;
    cluster.settled().await;

    let one_by_one = async {
        let mut cursor = Cursor::Index(0);
        while let Some(page) = cluster.client.read(cursor).await.unwrap() {
            cursor = Cursor::after(page.last().position());
        }
    };
    timed("reading page by page", bytes, one_by_one).await;
    let mut pages = cluster.client.pages(Cursor::Index(0));
    timed("reading one page ahead", bytes, async { while pages.next().await.unwrap().is_some() {} }).await;

    let leader = cluster.by_rank().await[0];
    cluster.cut(leader, true);
    timed("a leader falls silent, until an answer", 0, async { drop(cluster.client.latest().await.unwrap()) }).await;
    cluster.cut(leader, false);
    cluster.all_ready().await;
    let (leader, height) = (cluster.by_rank().await[0], cluster.status(0).height);
    cluster.stop(leader).await;
    timed("a leader stops, until an answer", 0, async { drop(cluster.client.latest().await.unwrap()) }).await;
    timed("a restart", 0, async {
        cluster.start(leader).await;
        cluster.all_ready().await;
    })
    .await;
    cluster.stop(leader).await;
    std::fs::remove_dir_all(cluster.data(leader)).unwrap();
    cluster.start(leader).await;
    timed("healing an empty disk", bytes, until(|| cluster.status(leader).whole_height >= height)).await;
    for n in 0..3 {
        cluster.stop(n).await;
    }
}
