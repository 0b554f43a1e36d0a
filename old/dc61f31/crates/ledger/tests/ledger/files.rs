//! A replica is ready only while it holds every file.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tidewater_faultdisk::{CountingDisk, data_files};
use tidewater_ledger::Replica;

use crate::common::*;

/// The scrub stops at its first file, as it seems to in a large archive.
async fn with_batches(replicas: u32) -> Cluster {
    let mut cluster = Cluster::plan(replicas, 1, |_| {});
    cluster.nodes.iter_mut().for_each(|node| node.config.settings.scrub_bytes_per_s = 1);
    let mut cluster = cluster.started().await;
    for _ in 0..3 {
        cluster.settle().await;
    }
    let height = (0..replicas as usize).map(|n| cluster.status(n).height).max().unwrap();
    until(|| (0..replicas as usize).all(|n| cluster.status(n).whole_height > height + 2)).await;
    cluster
}

fn pieces(cluster: &Cluster, n: usize) -> Vec<(PathBuf, Vec<u8>)> {
    let files = data_files(&cluster.data(n).join("pieces")).unwrap();
    assert!(files.len() >= 3);
    files.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn are_intact(files: &[(PathBuf, Vec<u8>)]) -> bool {
    files.iter().all(|(path, bytes)| fs::read(path).is_ok_and(|found| found == *bytes))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_replica_can_lose_or_truncate_its_pieces_in_turn() {
    let mut cluster = with_batches(3).await;
    for n in 0..3 {
        cluster.stop(n).await;
        let held = pieces(&cluster, n);
        match n {
            0 => fs::remove_dir_all(cluster.data(n).join("pieces")).unwrap(),
            1 => held.iter().for_each(|(path, bytes)| fs::write(path, &bytes[..100]).unwrap()),
            _ => fs::remove_file(&held[1].0).unwrap(),
        }
        cluster.start(n).await;
        until(|| cluster.status(n).ready).await;
        assert!(are_intact(&held), "replica {n}");
    }
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_that_vanish_under_a_running_replica_come_back_unasked() {
    let cluster = with_batches(3).await;
    let held = pieces(&cluster, 0);
    fs::remove_dir_all(cluster.data(0).join("pieces")).unwrap();
    until(|| are_intact(&held)).await;
    cluster.all_ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_finds_a_piece_damaged_is_unready_until_it_is_back_and_still_seals() {
    let mut cluster = with_batches(1).await;
    let held = pieces(&cluster, 0);
    for (path, bytes) in &held {
        fs::write(path, [&bytes[..100], &[!bytes[100]], &bytes[101..]].concat()).unwrap();
    }
    assert!(cluster.client.clone().with_timeout(Default::default()).promise(0).await.is_err());
    cluster.settle().await;
    for status in [cluster.status(0), cluster.client.status(0).await.unwrap()] {
        assert!(status.waiting_for.unwrap().contains("files") && status.whole_height < status.height);
    }
    held.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    cluster.all_ready().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_nobody_has_keeps_no_other_from_being_fetched() {
    let mut cluster = with_batches(3).await;
    let mut held = pieces(&cluster, 0);
    held.sort();
    let lost = held.remove(0).0.strip_prefix(cluster.data(0)).unwrap().to_owned();
    for n in 0..3 {
        cluster.stop(n).await;
        fs::remove_file(cluster.data(n).join(&lost)).unwrap();
    }
    fs::remove_dir_all(cluster.data(0)).unwrap();
    for n in 0..3 {
        cluster.start(n).await;
    }
    until(|| are_intact(&held)).await;
    cluster.settle().await;
    assert!((0..3).all(|n| !cluster.status(n).ready));
}

/// While `failing`, a piece gets its name, and its folder cannot be synced. Raft's writes work.
#[derive(Default)]
struct Unsynced {
    failing: AtomicBool,
    synced: AtomicBool,
}

impl Unsynced {
    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        if dir.iter().any(|part| part == "pieces") {
            if self.failing.load(Relaxed) {
                return Err(io::Error::other("the folder cannot be synced"));
            }
            self.synced.store(true, Relaxed);
        }
        Ok(())
    }
}

/// With blocks minutes apart the batch stays pending.
async fn an_unsynced_piece_does_not_count(block_ms: u64) {
    let (mut cluster, disk) = (Cluster::plan(3, 1, |genesis| genesis.block_ms = block_ms), Arc::<Unsynced>::default());
    let folders = disk.clone();
    let hooked = Arc::new(CountingDisk::before_dir_sync(move |dir| folders.sync_dir(dir)));
    cluster.nodes[0].replica = Some(Replica::start(cluster.nodes[0].config.clone(), hooked).await.unwrap());
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.all_ready().await;
    disk.failing.store(true, Relaxed);
    let batch = cluster.chain.small(cluster.chain.now());
    cluster.chain.post(&cluster.client, &batch).await;
    until(|| cluster.status(0).waiting_for.is_some_and(|why| why.contains("files"))).await;
    disk.failing.store(false, Relaxed);
    until(|| cluster.status(0).ready && disk.synced.load(Relaxed)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_cannot_keep_new_pieces_is_unready_until_it_has_written_them_again() {
    tokio::join!(an_unsynced_piece_does_not_count(100), an_unsynced_piece_does_not_count(200_000));
}
