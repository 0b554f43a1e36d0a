//! Replicas that die, are cut off, or lose their disks. After each fault every block and page is read again.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewater_faultdisk::{FaultDisk, corrupt};
use tidewater_ledger::Replica;
use tidewater_ledger_client::system_clock;
use tidewater_store::{DirLock, Disk, DiskFile, Mode};
use tokio::time::sleep;

use crate::common::*;

pub const SEVERAL_ELECTIONS: Duration = Duration::from_secs(5);

pub fn copy(from: &Path, to: &Path) {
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
pub async fn mended(cluster: &Cluster, n: usize) {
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
async fn a_replica_on_a_new_disk_is_not_ready_until_it_has_the_batches() {
    let mut cluster = Cluster::running(3).await;
    let [leader, wiped, _] = cluster.by_rank().await[..] else { unreachable!() };
    until(|| cluster.status(leader).height >= 10).await;
    cluster.stop(wiped).await;
    fs::remove_dir_all(cluster.data(wiped)).unwrap();
    cluster.nodes[wiped].disk.set_slow(true);
    cluster.start(wiped).await;
    until(|| {
        let status = cluster.status(wiped);
        assert!(!status.ready || status.whole_height >= 10);
        status.whole_height >= 10
    })
    .await;
    // Blocks come four times as fast as that disk takes them, so it would never hold them all.
    cluster.nodes[wiped].disk.set_slow(false);
    until(|| cluster.status(wiped).ready).await;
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

    sleep(SEVERAL_ELECTIONS).await;
    assert!(cluster.status(forgetful).waiting_for.unwrap().contains("have not answered"));
    assert!(!cluster.status(ignorant).ready);

    // With a full disk the third replica says where it stands and does nothing else, so only its log prevents a fork.
    cluster.cut(knowing, true);
    cluster.start(knowing).await;
    cluster.nodes[knowing].disk.set_full(true);
    cluster.cut(knowing, false);
    until(|| cluster.status(forgetful).ready && cluster.status(ignorant).ready).await;
    assert!(!cluster.status(knowing).ready);
    cluster.settle().await;
    cluster.check().await;

    cluster.nodes[knowing].disk.set_full(false);
    cluster.settle().await;
    mended(&cluster, forgetful).await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_or_rolled_back_replica_does_not_help_to_fork() {
    tokio::join!(a_forgetful_replica_waits(false), a_forgetful_replica_waits(true));
}

/// Nothing that the two can see tells this from a plain restart while the third is down.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_that_nobody_in_reach_can_expose_undoes_no_block() {
    let mut cluster = Cluster::running(3).await;
    let [knowing, restored, ignorant] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.cut(ignorant, true);
    cluster.settle().await;
    let journal = cluster.data(restored).join("raft");
    let old_journal = fs::read(&journal).unwrap();
    cluster.settle().await;
    cluster.check().await;
    cluster.stop(knowing).await;
    cluster.stop(restored).await;
    // It drops what was on its way to it, too.
    cluster.stop(ignorant).await;
    fs::remove_dir_all(cluster.data(restored)).unwrap();
    fs::create_dir(cluster.data(restored)).unwrap();
    fs::write(&journal, old_journal).unwrap();
    cluster.cut(ignorant, false);
    cluster.start(ignorant).await;
    cluster.start(restored).await;
    sleep(SEVERAL_ELECTIONS).await;
    assert_eq!([restored, ignorant].map(|n| cluster.status(n).leader), [None, None]);
    assert!(cluster.status(restored).waiting_for.unwrap().ends_with(&cluster.genesis.ledger[knowing].name));

    cluster.start(knowing).await;
    cluster.settle().await;
    mended(&cluster, restored).await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_fails_for_a_while_needs_no_word_from_a_replica_that_is_down() {
    let mut cluster = Cluster::running(3).await;
    let [leader, down, _] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(down).await;
    cluster.nodes[leader].disk.set_full(true);
    until(|| cluster.status(leader).waiting_for.is_some_and(|why| why.starts_with("Raft"))).await;
    let is_stalled = |cluster: &Cluster| cluster.nodes[leader].replica.as_ref().unwrap().disk_is_stalled();
    until(|| is_stalled(&cluster)).await;
    cluster.nodes[leader].disk.set_full(false);
    cluster.settle().await;
    cluster.check().await;
    until(|| !is_stalled(&cluster)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_dies_with_its_only_holder_stalls_no_election() {
    let mut cluster = Cluster::running(3).await;
    let [holder, first, second] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(first).await;
    cluster.stop(second).await;
    // Meanwhile it proposes a block.
    until(|| !cluster.status(holder).ready).await;
    cluster.stop(holder).await;
    // With full disks they say where they stand, and can neither lead nor follow.
    for n in [holder, second] {
        cluster.start(n).await;
        cluster.nodes[n].disk.set_full(true);
    }
    cluster.start(first).await;
    until(|| cluster.status(first).waiting_for.is_some_and(|why| why.contains("no leader"))).await;
    until(|| cluster.status(second).waiting_for.is_some_and(|why| why.starts_with("Raft"))).await;
    cluster.stop(holder).await;
    cluster.nodes[second].disk.set_full(false);
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_that_a_failed_disk_never_took_stalls_no_election() {
    let mut cluster = Cluster::running(3).await;
    let [failed, first, second] = cluster.by_rank().await[..] else { unreachable!() };
    // Its next proposal stays in its memory alone.
    cluster.nodes[failed].disk.set_full(true);
    for n in [first, second] {
        cluster.stop(n).await;
    }
    until(|| !cluster.status(failed).ready).await;
    for n in [first, second] {
        cluster.start(n).await;
    }
    cluster.settle().await;
    cluster.check().await;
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
    // The leader's disk does not come back, so the other two must have it all.
    fs::remove_dir_all(cluster.data(ranks[0])).unwrap();
    for &n in &ranks {
        cluster.start(n).await;
    }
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

/// Once `armed`, the next block's file takes until `released`.
struct Stalling {
    disk: Arc<FaultDisk>,
    armed: AtomicBool,
    released: AtomicBool,
}

impl Disk for Stalling {
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        if to.iter().any(|part| part == "blocks") && self.armed.swap(false, Relaxed) {
            while !self.released.load(Relaxed) {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        self.disk.rename(from, to)
    }

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open(path, mode)
    }

    fn create_dir(&self, dir: &Path) -> io::Result<()> {
        self.disk.create_dir(dir)
    }

    fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        self.disk.list(dir)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk.remove(path)
    }

    fn sync_dir(&self, dir: &Path) -> io::Result<()> {
        self.disk.sync_dir(dir)
    }

    fn lock(&self, dir: &Path) -> io::Result<DirLock> {
        self.disk.lock(dir)
    }
}

/// A disk error stops Raft while committed entries still wait to be applied. They must not reach the next run's state.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_outlasts_a_restart_of_raft_applies_nothing_twice() {
    let mut cluster = Cluster::running(3).await;
    let [leader, stalled, _] = cluster.by_rank().await[..] else { unreachable!() };
    cluster.stop(stalled).await;
    let node = &mut cluster.nodes[stalled];
    let disk = Arc::new(Stalling { disk: node.disk.clone(), armed: false.into(), released: false.into() });
    node.replica = Some(Replica::start(node.config.clone(), disk.clone()).await.unwrap());
    mended(&cluster, stalled).await;
    let more_blocks = async |count| {
        let height = cluster.status(leader).height + count;
        until(|| (0..3).any(|n| cluster.status(n).height >= height)).await;
        height
    };
    disk.armed.store(true, Relaxed);
    more_blocks(4).await;
    disk.disk.set_full(true);
    until(|| cluster.status(stalled).waiting_for.is_some_and(|why| why.starts_with("Raft"))).await;
    disk.disk.set_full(false);
    more_blocks(20).await;
    disk.released.store(true, Relaxed);
    let height = more_blocks(10).await;
    until(|| [leader, stalled].iter().all(|&n| cluster.status(n).whole_height >= height)).await;
    for height in 1..=height {
        let file = |n| fs::read(cluster.data(n).join(format!("blocks/0/{height}"))).unwrap();
        assert!(file(stalled) == file(leader), "block {height} differs");
    }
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

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_disk_hangs_in_an_append_says_so() {
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 3_000).started().await;
    cluster.settle().await;
    // The disks hang between two blocks. During one, a replica may have synced the last entry that it will be sent.
    let height = (0..3).map(|n| cluster.status(n).height).max().unwrap();
    until(|| (0..3).all(|n| cluster.status(n).height > height)).await;
    let says_so = |n: usize| {
        let is_stalled = cluster.nodes[n].replica.as_ref().unwrap().disk_is_stalled();
        is_stalled && cluster.status(n).waiting_for.is_some_and(|why| why.contains("disk"))
    };
    cluster.nodes.iter().for_each(|node| node.disk.set_hung(true));
    until(|| (0..3).all(says_so)).await;
    cluster.nodes.iter().for_each(|node| node.disk.set_hung(false));
    until(|| !(0..3).any(says_so)).await;
}
