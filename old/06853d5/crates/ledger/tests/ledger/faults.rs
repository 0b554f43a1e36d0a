//! Replicas that die, are cut off, or lose their disks. After each fault every block and page is read again.

use std::{fs, path::Path, sync::atomic::Ordering::Relaxed, time::Duration};

use tidewater_faultdisk::{FaultDisk, corrupt};
use tidewater_ledger_client::system_clock;
use tokio::time::sleep;

use crate::common::*;

fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let to = to.join(entry.file_name());
        if entry.path().is_dir() {
            copy(&entry.path(), &to)
        } else {
            fs::copy(entry.path(), to).unwrap();
        }
    }
}

/// Waits until a replica votes again and holds every file.
async fn mended(cluster: &Cluster, n: usize) {
    let height = (0..cluster.nodes.len()).map(|n| cluster.status(n).height).max().unwrap();
    until(|| cluster.status(n).ready && cluster.status(n).whole_height >= height).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_replicas_outlive_two_leaders() {
    let mut cluster = Cluster::running(5).await;
    let first = cluster.by_rank().await[0];
    cluster.stop(first).await;
    cluster.settle().await;
    let second = cluster.by_rank().await[0];
    cluster.cut(second, true);
    cluster.settle().await;
    cluster.check().await;
    assert!(!cluster.status(second).ready);
    cluster.cut(second, false);
    cluster.start(first).await;
    mended(&cluster, first).await;
    mended(&cluster, second).await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_disk_can_be_lost_in_turn() {
    let mut cluster = Cluster::running(3).await;
    for n in cluster.by_rank().await {
        cluster.stop(n).await;
        fs::remove_dir_all(cluster.data(n)).unwrap();
        cluster.settle().await;
        cluster.start(n).await;
        mended(&cluster, n).await;
        assert!(cluster.status(n).healed > 0);
        cluster.check().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_files_are_replaced_without_being_asked_for() {
    let mut cluster = Cluster::running(3).await;
    let [leader, ..] = cluster.by_rank().await[..] else { unreachable!() };
    mended(&cluster, leader).await;
    cluster.stop(leader).await;
    let piece = fs::read_dir(cluster.data(leader).join("pieces/0/0")).unwrap().next().unwrap().unwrap().path();
    let whole = fs::read(&piece).unwrap();
    corrupt(&cluster.data(leader), 1).unwrap();
    let mut flipped = whole.clone();
    flipped[100] ^= 1;
    fs::write(&piece, flipped).unwrap();
    cluster.start(leader).await;
    until(|| fs::read(&piece).unwrap() == whole).await;
    mended(&cluster, leader).await;
    cluster.settle().await;
    cluster.check().await;
}

/// A batch is on the leader and one follower. That follower forgets it while the leader is down, and so could form a
/// majority with the third replica, which never saw it.
async fn a_forgetful_replica_waits(rolled_back: bool) {
    let mut cluster = Cluster::running(3).await;
    let [_, forgetful, _] = cluster.by_rank().await[..] else { unreachable!() };
    let backup = cluster.dir.path().join("backup");
    cluster.stop(forgetful).await;
    copy(&cluster.data(forgetful), &backup);
    cluster.start(forgetful).await;
    cluster.all_ready().await;
    // The others hear that it has written more since the backup.
    sleep(Duration::from_secs(1)).await;
    let others: Vec<usize> = cluster.by_rank().await.into_iter().filter(|&n| n != forgetful).collect();
    let [knowing, ignorant] = others[..] else { unreachable!() };
    cluster.cut(ignorant, true);
    cluster.settle().await;
    cluster.check().await;
    cluster.stop(knowing).await;
    cluster.stop(forgetful).await;
    fs::remove_dir_all(cluster.data(forgetful)).unwrap();
    if rolled_back {
        copy(&backup, &cluster.data(forgetful));
    }
    cluster.cut(ignorant, false);
    cluster.start(forgetful).await;

    // Longer than the grace period and an election.
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.status(forgetful).waiting_for.unwrap().contains("empty, damaged or old"));
    assert!(!cluster.status(ignorant).ready);
    cluster.start(knowing).await;
    cluster.settle().await;
    mended(&cluster, forgetful).await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_or_rolled_back_replica_does_not_help_to_fork() {
    tokio::join!(a_forgetful_replica_waits(false), a_forgetful_replica_waits(true));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_comes_back_from_a_power_cut_with_all_that_it_accepted() {
    let cluster = Cluster::plan(3, 1, |_| {});
    cluster.nodes.iter().for_each(|node| node.disk.set_volatile(true));
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    cluster.check().await;
    let ranks = cluster.by_rank().await;
    let batch = cluster.chain.small(cluster.chain.tip.slot);
    cluster.chain.post(&cluster.client, &batch).await;
    // From here on nothing more reaches a disk, and what was not synced goes with the old `FaultDisk`.
    cluster.nodes.iter().for_each(|node| node.disk.set_full(true));
    for &n in &ranks {
        cluster.stop(n).await;
        cluster.nodes[n].disk = FaultDisk::new();
    }
    cluster.start(ranks[1]).await;
    cluster.start(ranks[2]).await;
    cluster.settled().await;
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_takes_out_one_replica_until_there_is_room() {
    let mut cluster = Cluster::running(3).await;
    let [leader, slow, _] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.nodes[leader].disk.set_full(true);
    cluster.nodes[slow].disk.set_slow(true);
    until(|| !cluster.status(leader).ready).await;
    cluster.settle().await;
    cluster.nodes[leader].disk.set_full(false);
    cluster.nodes[slow].disk.set_slow(false);
    mended(&cluster, leader).await;
    cluster.stop(slow).await;
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leaders_clock_moves_neither_the_time_nor_the_schedule() {
    let mut cluster = Cluster::running(3).await;
    let [leader, other, _] = cluster.by_rank().await[..] else { unreachable!() };
    for (jump_ms, alone) in [(3_600_000, false), (-3_600_000, false), (3_600_000, true)] {
        if alone {
            cluster.stop(other).await;
        }
        cluster.nodes[leader].skew_ms.store(jump_ms, Relaxed);
        sleep(Duration::from_millis(600)).await;
        cluster.settle().await;
        let head = cluster.client.latest().await.unwrap().unwrap();
        assert!(head.block.value.time_ms.abs_diff(system_clock()()) < 60_000);
        assert_eq!(head.epoch, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_have_all_lost_their_journals_do_not_start_a_second_chain() {
    let mut cluster = Cluster::running(1).await;
    cluster.stop(0).await;
    fs::remove_file(cluster.data(0).join("raft")).unwrap();
    cluster.start(0).await;
    until(|| cluster.status(0).waiting_for.is_some_and(|why| why.contains("would fork"))).await;
    assert!(cluster.client.promise(0).await.unwrap().is_some());
}
