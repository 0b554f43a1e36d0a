//! A ledger begins once, and never goes on from a point that it has passed.

use std::{fs, sync::Arc};

use tidewater_ledger::Replica;
use tidewater_store::OsDisk;

use crate::common::*;

/// Starts every replica, and waits until all refuse for this reason. None may get as far as a term.
async fn all_refuse(cluster: &mut Cluster, why: &str) {
    for n in 0..3 {
        cluster.start(n).await;
    }
    let refuses = |n| {
        let status = cluster.status(n);
        assert_eq!(status.term, 0);
        status.waiting_for.is_some_and(|said| said.contains(why))
    };
    until(|| (0..3).filter(|&n| refuses(n)).count() == 3).await;
    stop_all(cluster).await;
}

async fn stop_all(cluster: &mut Cluster) {
    for n in 0..3 {
        cluster.stop(n).await;
    }
}

fn init(cluster: &Cluster, n: usize) -> std::io::Result<()> {
    Replica::init(&cluster.genesis, cluster.genesis.ledger[n].key, &cluster.data(n), Arc::new(OsDisk))
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_on_empty_folders_found_no_second_ledger() {
    let mut cluster = Cluster::running(3).await;
    cluster.check().await;
    stop_all(&mut cluster).await;
    assert!(init(&cluster, 0).unwrap_err().to_string().contains("already holds a journal"));
    let folders = [0, 1, 2].map(|n| (cluster.data(n), cluster.data(n).with_extension("volume")));
    folders.iter().for_each(|(data, volume)| fs::rename(data, volume).unwrap());
    all_refuse(&mut cluster, "only `init` founds").await;
    init(&cluster, 0).unwrap();
    all_refuse(&mut cluster, "only `init` founds").await;

    for (data, volume) in &folders {
        fs::remove_dir_all(data).unwrap();
        fs::rename(volume, data).unwrap();
    }
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    cluster.check().await;
}

/// Replay does not notice it, since the block lies below the snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn a_folder_with_a_block_of_a_second_ledger_stops_its_replica() {
    let mut cluster = Cluster::running(1).await;
    cluster.stop(0).await;
    let path = cluster.data(0).join("blocks/0/1");
    let foreign = stored_block(&cluster.data(0), 1).frame;
    fs::remove_dir_all(cluster.data(0)).unwrap();
    init(&cluster, 0).unwrap();
    cluster.start(0).await;
    until(|| cluster.status(0).height >= 20).await;
    cluster.stop(0).await;
    fs::create_dir_all(path.with_file_name("")).and_then(|()| fs::write(&path, foreign)).unwrap();
    cluster.start(0).await;
    let mismatch = within(cluster.nodes[0].replica.as_ref().unwrap().mismatch()).await;
    assert_eq!(
        mismatch,
        tidewater_ledger::Mismatch::Replay("the data folder's block 2 does not follow its block 1".into())
    );
    assert!(!cluster.status(0).ready);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_lost_before_the_first_start_does_not_prevent_it() {
    let cluster = Cluster::plan(3, 1, |_| {});
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.started().await.settle().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_journal_beside_two_lost_ones_signs_no_height_again() {
    let mut cluster = Cluster::running(3).await;
    cluster.stop(2).await;
    let height = cluster.status(0).height.max(cluster.status(1).height);
    until(|| (0..2).all(|n| cluster.status(n).height > height + 2)).await;
    for n in 0..2 {
        cluster.stop(n).await;
    }
    let kept = fs::read(cluster.data(1).join("raft")).unwrap();
    fs::write(cluster.data(0).join("raft"), vec![0; kept.len()]).unwrap();
    fs::remove_file(cluster.data(1).join("raft")).unwrap();
    all_refuse(&mut cluster, "would fork the blocks up to").await;

    fs::write(cluster.data(1).join("raft"), kept).unwrap();
    let mut cluster = cluster.started().await;
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pack_that_has_lost_its_last_blocks_does_not_let_an_older_journal_sign_them_again() {
    let mut cluster = Cluster::running(3).await;
    stop_all(&mut cluster).await;
    let files = |cluster: &Cluster| [0, 1, 2].map(|n| ["raft", "blocks/0.pack"].map(|name| cluster.data(n).join(name)));
    let older = files(&cluster).map(|paths| paths.map(|path| (fs::read(&path).unwrap(), path)));
    let mut cluster = cluster.started().await;
    let later = cluster.status(0).height + 20;
    until(|| (0..3).all(|n| cluster.status(n).height > later)).await;
    stop_all(&mut cluster).await;
    for [(journal, journal_path), (pack, pack_path)] in older {
        fs::write(journal_path, journal).unwrap();
        let mut damaged = fs::read(&pack_path).unwrap();
        damaged[pack.len()..].fill(0xff);
        fs::write(pack_path, damaged).unwrap();
    }
    all_refuse(&mut cluster, "would fork the blocks up to").await;
}
