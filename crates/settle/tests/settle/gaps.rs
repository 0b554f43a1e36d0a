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
    settings.archives = vec![Location { folder: Some(archive.path().into()), redundant: true, ..Location::default() }];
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

/// Its last batch never had a block, and it holds a fragment of a slot that nobody can look up any more.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_keeps_the_tail_that_it_cannot_compare_before_it_skips_ahead() {
    let (mut cluster, archive) = with_an_archive().await;
    settle_in(&mut cluster, Slot(5)).await;
    let early = follower(&cluster, 20);
    settles(&cluster, &early).await;
    let (log, writer) = (early.log.clone(), early.writer.clone());
    early.stop().await;
    let mut tail = settle_in(&mut cluster, Slot(6)).await;
    tail.fragments.extend(Chain::new(&cluster.genesis).extend(Slot(10), [Default::default()]).fragments.drain(..1));
    append(&writer, &tail);
    settle_in(&mut cluster, Slot(10)).await;
    lose_blocks(&mut cluster, &archive).await;
    for slot in [80, 120] {
        settle_in(&mut cluster, Slot(slot)).await;
    }
    let (hasty, dir) = (Settings { max_catch_up_slots: 50, ..Settings::default() }, folder(&cluster, 20));
    let client = Client::new(cluster.genesis.clone()).with_timeout(Duration::from_secs(1));
    let (settler, (sender, mut updates)) = (settler_on(client, 20, &dir, hasty, Arc::new(OsDisk)), mpsc::channel(1));
    let running = tokio::spawn(settler.clone().run(log, sender));
    within(async { while !matches!(updates.recv().await, Some(Update::StartFrom(_)) | None) {} }).await;
    running.abort();
    assert_eq!(settler.status().unlinked_blocks, 1);
    let files = std::fs::read_dir(dir.join("uncompared")).expect("nothing was set aside");
    let kept = files.flat_map(|file| {
        borsh::from_slice::<Segment>(&std::fs::read(file.unwrap().path()).unwrap()).unwrap().fragments
    });
    let mut kept = Vec::from_iter(kept.map(|fragment| fragment.id()));
    kept.sort_by_key(|id| id.position);
    assert_eq!(kept, Vec::from_iter(tail.fragments.iter().map(|fragment| fragment.id())));
}

/// A full disk takes in no settled log, so the node looks its unfinal fragments up.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_a_full_disk_skips_past_fragments_that_have_settled_and_waits_with_one_that_has_not() {
    let mut cluster = Cluster::plan(1, 120, |_| {}).started().await;
    let rival = Chain::new(&cluster.genesis).extend(Slot(5), [Default::default()]).fragments.remove(0);
    let settled = settle_in(&mut cluster, Slot(5)).await.fragments.remove(0);
    for slot in [80, 120] {
        settle_in(&mut cluster, Slot(slot)).await;
    }
    for (n, fragment, has_settled) in [(20, settled, true), (21, rival, false)] {
        let (disk, dir) = (tidewater_faultdisk::FaultDisk::new(), folder(&cluster, n));
        let owner = Owner { chain: cluster.genesis.chain(), key: key(n).public() };
        Store::init(&dir, &owner, Arc::new(OsDisk)).unwrap();
        let (writer, log, _) = Store::open(&dir, &owner, Options::default(), disk.clone()).unwrap();
        disk.set_full(true);
        writer.append(Record::Fragment(fragment));
        writer.sync(1);
        until(|| log.is_stalled()).await;
        let hasty = Settings { max_catch_up_slots: 50, ..Settings::default() };
        // Only this one gets room again. A journal that works would be given the settled log, which nothing here takes in.
        let (disk, (sender, mut updates)) = (tidewater_faultdisk::FaultDisk::new(), mpsc::channel(1));
        disk.set_full(true);
        let running = tokio::spawn(settler_on(cluster.client.clone(), n, &dir, hasty, disk.clone()).run(log, sender));
        let mut skip = async || while !matches!(updates.recv().await, Some(Update::StartFrom(_)) | None) {};
        if !has_settled {
            tokio::time::timeout(Duration::from_secs(2), skip()).await.expect_err("it has dropped the rival");
            disk.set_full(false);
        }
        within(skip()).await;
        running.abort();
        assert_eq!(std::fs::read_dir(dir.join("uncompared")).map_or(0, Iterator::count), usize::from(!has_settled));
    }
}
