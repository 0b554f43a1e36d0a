//! A replica is ready only while it holds every file.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tidewater_faultdisk::CountingDisk;
use tidewater_ledger::Replica;
use tidewater_rules::LATEST_RULES;

use crate::common::*;

/// The last version of the rules under which files are loose.
const LOOSE_RULES: u32 = 6;

/// The scrub stops at its first file, as it seems to in a large archive.
async fn with_batches(replicas: u32, rules: u32) -> Cluster {
    let mut cluster = Cluster::plan(replicas, 1, |genesis| genesis.version = rules);
    cluster.nodes.iter_mut().for_each(|node| node.config.settings.scrub_bytes_per_s = 1);
    let mut cluster = cluster.started().await;
    for _ in 0..3 {
        cluster.settle().await;
    }
    let height = (0..replicas as usize).map(|n| cluster.status(n).height).max().unwrap();
    until(|| (0..replicas as usize).all(|n| cluster.status(n).whole_height > height + 2)).await;
    let is_packed = pieces(&cluster, 0)[0].path.extension().is_some();
    assert_eq!(is_packed, rules > LOOSE_RULES);
    cluster
}

async fn loose_and_packed(replicas: u32, test: impl AsyncFn(Cluster)) {
    let run = async |rules| test(with_batches(replicas, rules).await).await;
    tokio::join!(run(LOOSE_RULES), run(LATEST_RULES));
}

fn pieces(cluster: &Cluster, n: usize) -> Vec<Stored> {
    let files = stored(&cluster.data(n), "pieces");
    assert!(files.len() >= 3);
    files
}

fn truncate(file: &Stored) {
    fs::File::options().write(true).open(&file.path).unwrap().set_len(100).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_replica_can_lose_or_truncate_its_pieces_in_turn() {
    loose_and_packed(3, async |mut cluster| {
        for n in 0..3 {
            cluster.stop(n).await;
            let held = pieces(&cluster, n);
            match n {
                0 => fs::remove_dir_all(cluster.data(n).join("pieces")).unwrap(),
                1 => held.iter().for_each(truncate),
                _ => held[1].remove(),
            }
            cluster.start(n).await;
            until(|| cluster.status(n).ready).await;
            assert!(are_intact(&cluster.data(n), &held), "replica {n}");
        }
        cluster.check().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_note_of_what_was_counted_covers_no_pack_that_is_lost_cut_or_replaced() {
    let mut cluster = with_batches(3, LATEST_RULES).await;
    until(|| (0..3).all(|n| cluster.data(n).join("counted").exists())).await;
    for n in 0..3 {
        cluster.stop(n).await;
        let held = pieces(&cluster, n);
        let (pack, copy) = (&held[0].path, cluster.data(n).join("copy"));
        match n {
            0 => fs::remove_file(pack).unwrap(),
            1 => truncate(&held[0]),
            _ => fs::write(&copy, vec![0; 1 << 20]).and_then(|()| fs::rename(&copy, pack)).unwrap(),
        }
        cluster.start(n).await;
        until(|| cluster.status(n).ready).await;
        assert!(are_intact(&cluster.data(n), &held), "replica {n}");
    }
    until(|| cluster.data(0).join("counted").exists()).await;
    cluster.stop(0).await;
    let held = pieces(&cluster, 0);
    held.iter().for_each(Stored::remove);
    cluster.start(0).await;
    until(|| cluster.status(0).ready).await;
    assert!(are_intact(&cluster.data(0), &held), "it was zeroed in place");
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pieces_that_vanish_under_a_running_replica_come_back_unasked() {
    loose_and_packed(3, async |cluster| {
        let held = pieces(&cluster, 0);
        fs::remove_dir_all(cluster.data(0).join("pieces")).unwrap();
        until(|| are_intact(&cluster.data(0), &held)).await;
        cluster.all_ready().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_finds_a_piece_damaged_is_unready_until_it_is_back_and_still_seals() {
    loose_and_packed(1, async |mut cluster| {
        let held = pieces(&cluster, 0);
        held.iter().for_each(Stored::flip);
        assert!(cluster.client.clone().with_timeout(Default::default()).promise(0).await.is_err());
        cluster.settle().await;
        for status in [cluster.status(0), cluster.client.status(0).await.unwrap()] {
            assert!(status.waiting_for.unwrap().contains("files") && status.whole_height < status.height);
        }
        held.iter().for_each(Stored::flip);
        cluster.all_ready().await;
        cluster.check().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_nobody_has_keeps_no_other_from_being_fetched() {
    loose_and_packed(3, async |mut cluster| {
        let mut held = pieces(&cluster, 0);
        let lost = held.remove(0).name;
        for n in 0..3 {
            cluster.stop(n).await;
            pieces(&cluster, n).iter().find(|piece| piece.name == lost).unwrap().remove();
        }
        fs::remove_dir_all(cluster.data(0)).unwrap();
        for n in 0..3 {
            cluster.start(n).await;
        }
        until(|| are_intact(&cluster.data(0), &held)).await;
        cluster.settle().await;
        assert!((0..3).all(|n| !cluster.status(n).ready));
    })
    .await;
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
async fn an_unsynced_piece_does_not_count(block_ms: u64, rules: u32) {
    let (mut cluster, disk) = (
        Cluster::plan(3, 1, |genesis| (genesis.block_ms, genesis.version) = (block_ms, rules)),
        Arc::<Unsynced>::default(),
    );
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
    for rules in [LOOSE_RULES, LATEST_RULES] {
        tokio::join!(an_unsynced_piece_does_not_count(100, rules), an_unsynced_piece_does_not_count(200_000, rules));
    }
}

/// Restarts replica 0 with one bad bit in an old piece and a scrub that gets nowhere, and waits until it is ready.
async fn restarted_with_a_rotten_piece() -> Cluster {
    let mut cluster = Cluster::plan(3, 1, |_| {}).started().await;
    let batch = cluster.chain.extend(cluster.chain.now(), [cluster.chain.entries(2, 9_000)]);
    cluster.chain.post(&cluster.client, &batch).await;
    cluster.settled().await;
    crate::faults::mended(&cluster, 0).await;
    cluster.stop(0).await;
    // In the record's second block, since a start reads only the first.
    let pack = stored(&cluster.data(0), "pieces").remove(0).path;
    let mut bytes = fs::read(&pack).unwrap();
    bytes[5_000] ^= 1;
    fs::write(&pack, bytes).unwrap();

    cluster.nodes[0].config.settings.scrub_bytes_per_s = 1;
    cluster.start(0).await;
    cluster.all_ready().await;
    cluster
}

/// A known issue: see journal/bugs/a-damaged-pack-lowers-the-height.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "it is ready with a rotten piece"]
async fn a_ready_replica_has_read_its_files_back() {
    let cluster = restarted_with_a_rotten_piece().await;
    assert_eq!(cluster.status(0).unchecked_height, 0, "it is ready with a rotten piece");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_says_that_it_has_files_to_read_back_until_it_has_mended_a_rotten_one() {
    let mut cluster = restarted_with_a_rotten_piece().await;
    assert!(cluster.status(0).unchecked_height > 0);
    cluster.stop(0).await;
    cluster.nodes[0].config.settings.scrub_bytes_per_s = u64::MAX;
    cluster.start(0).await;
    until(|| cluster.status(0).unchecked_height == 0 && cluster.status(0).ready).await;
    cluster.stop_each(&[1, 2]).await;
    within(async { while cluster.client.promise(0).await.is_err() {} }).await;
}
