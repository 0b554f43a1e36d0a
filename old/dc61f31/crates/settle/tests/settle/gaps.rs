//! Following a ledger whose only archive has lost old files for good.

use tempfile::TempDir;
use tidewater_ledger::Location;

use super::*;

/// With a client of its own, which soon gives up on what is lost.
fn follower(cluster: &Cluster, n: u32) -> Node {
    let client = Client::new(cluster.genesis.clone()).with_timeout(Duration::from_secs(4));
    node_with(cluster, n, |dir| settler_on(client, n, dir, Settings::default(), Arc::new(OsDisk)))
}

async fn settle_in(cluster: &mut Cluster, slot: Slot) -> Segment {
    let batch = cluster.chain.small(slot);
    cluster.chain.post(&cluster.client, &batch).await;
    cluster.settled().await;
    batch
}

async fn with_an_archive() -> (Cluster, TempDir) {
    let mut cluster = Cluster::plan(1, 120, |_| {});
    let archive = tempfile::tempdir().unwrap();
    std::fs::write(archive.path().join("tidewater-archive"), "").unwrap();
    let settings = &mut cluster.nodes[0].config.settings;
    settings.archives = vec![Location { folder: Some(archive.path().into()), ..Location::default() }];
    settings.keep_bytes = 0;
    (cluster.started().await, archive)
}

/// Loses all blocks so far.
async fn lose_blocks(cluster: &mut Cluster, archive: &TempDir) {
    let lost = cluster.status(0).height + 1;
    // A start makes the blocks since the last snapshot anew, and each block takes two entries.
    let compacted = lost + cluster.nodes[0].config.settings.snapshot_entries;
    until(|| cluster.status(0).history.is_some_and(|history| history.pruned_height > compacted)).await;
    cluster.stop(0).await;
    for height in 1..=lost {
        let file = format!("blocks/{}/{height}", height >> 12);
        std::fs::remove_file(archive.path().join(cluster.genesis.chain().hash.to_string()).join(file)).unwrap();
    }
    cluster.start(0).await;
}

/// One node is new, and the other has stopped before the blocks that are lost. Their peers give them the whole log.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_learn_that_their_log_has_settled_though_its_first_blocks_are_lost() {
    let (mut cluster, archive) = with_an_archive().await;
    let returning = follower(&cluster, 21);
    until(|| folder(&cluster, 21).join("ledger.state").exists()).await;
    returning.stop().await;

    let mut log = vec![settle_in(&mut cluster, Slot(5)).await];
    lose_blocks(&mut cluster, &archive).await;
    for slot in [100, 110, 120] {
        log.push(settle_in(&mut cluster, Slot(slot)).await);
    }

    let nodes = [20, 21].map(|n| follower(&cluster, n));
    nodes.iter().for_each(|node| log.iter().for_each(|batch| append(&node.writer, batch)));
    for node in nodes {
        until(|| node.log.settled_position() == cluster.chain.tip.position()).await;
        assert!(node.log.promise(0, Level::Settled).is_err(), "the first block was not lost");
        for index in log[1].fragments[0].header().first_index..cluster.chain.tip.end_index() {
            node.log.promise(index, Level::Settled).unwrap().verify(&cluster.chain.schedule).unwrap();
        }
    }
}

/// It cannot check that the ledger continues its log, and no peer gives it the rest.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_log_ends_in_the_lost_part_skips_ahead() {
    let (mut cluster, archive) = with_an_archive().await;
    settle_in(&mut cluster, Slot(5)).await;
    let early = follower(&cluster, 20);
    settles(&cluster, &early).await;
    let (log, _writer) = (early.log.clone(), early.writer.clone());
    early.stop().await;
    settle_in(&mut cluster, Slot(6)).await;
    lose_blocks(&mut cluster, &archive).await;
    for slot in [80, 120] {
        settle_in(&mut cluster, Slot(slot)).await;
    }
    let (hasty, dir) = (Settings { max_catch_up_slots: 50, ..Settings::default() }, folder(&cluster, 20));
    let (sender, mut updates) = mpsc::channel(1);
    let running = tokio::spawn(settler(&cluster, 20, &dir, hasty).run(log, sender));
    let skips = async { while !matches!(updates.recv().await, Some(Update::StartFrom(_)) | None) {} };
    let outcome = tokio::time::timeout(Duration::from_secs(25), skips).await;
    running.abort();
    outcome.expect("it needs an empty folder");
}
