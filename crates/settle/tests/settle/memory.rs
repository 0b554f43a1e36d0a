//! What a node keeps of the ledger, and holds the ledger to.

use std::{fs, panic::AssertUnwindSafe, process::Command};

use futures_util::FutureExt;
use tidewater_faultdisk::FaultDisk;
use tidewater_inbox::{Posting, Request};
use tidewater_ledger::{Replica, waive};
use tidewater_rules::Member;
use tidewater_settle::cached_schedule;

use super::*;

fn short(genesis: &mut Genesis) {
    (genesis.epoch_slots, genesis.lookahead_slots) = (2, 8);
}

/// With a client of its own, which remembers nothing.
fn start(cluster: &Cluster, n: u32) -> Node {
    let client = Client::new(cluster.genesis.clone()).with_timeout(Duration::from_millis(200));
    node_with(cluster, n, |dir| settler_on(client, n, dir, Settings::default(), Arc::new(OsDisk)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_a_second_ledger_running_or_restarted_and_goes_on_with_the_first() {
    let mut cluster = Cluster::plan(1, 20, short).started().await;
    let (client, cut) = (Client::new(cluster.genesis.clone()), Arc::<Cut>::default());
    let client = client.with_timeout(Duration::from_millis(200)).with_gate(key(20).public(), Some(cut.clone()));
    let running =
        node_with(&cluster, 20, |dir| settler_on(client.clone(), 20, dir, Settings::default(), Arc::new(OsDisk)));
    let restarted = start(&cluster, 21);
    let reach = cluster.status(0).height + 1;
    until(|| running.settler.status().height > reach && folder(&cluster, 21).join("ledger.state").exists()).await;
    restarted.stop().await;
    cluster.stop(0).await;
    let (data, aside) = (cluster.data(0), cluster.dir.path().join("aside"));
    fs::rename(&data, &aside).unwrap();
    Replica::init(&cluster.genesis, key(50).public(), &data, Arc::new(OsDisk)).unwrap();
    // The node's block would stop the founding.
    cut.0.send_replace(true);
    cluster.start(0).await;
    until(|| cluster.status(0).term > 0).await;
    cut.0.send_replace(false);

    let nodes = [running, start(&cluster, 21)];
    until(|| nodes.iter().all(|node| node.settler.status().contradiction.is_some())).await;
    let heights = || nodes.each_ref().map(|node| node.settler.status().height);
    let (before, held) = (heights(), nodes[0].settler.schedule());
    nodes[0].settler.offer_epochs(vec![cluster.epoch(1).await, cluster.epoch(2).await]);
    until(|| cluster.status(0).height > before[0] + 5).await;
    assert_eq!((heights(), before[1]), (before, 0));
    assert!(nodes[0].settler.schedule().epochs().eq(held.epochs()));
    // Its API asks through the same client.
    assert!(client.latest().await.is_err() && client.query(Query::GATEWAYS).await.is_err());
    assert!(client.block(before[0] + 4).await.is_err() && client.epoch(1).await.is_err());

    cluster.stop(0).await;
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&aside, &data).unwrap();
    cluster.start(0).await;
    let follows =
        |node: &Node| node.settler.status().height > before[0] && node.settler.status().contradiction.is_none();
    until(|| nodes.iter().all(follows)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_last_block_keeps_restored_replicas_from_going_on_with_one_that_is_behind() {
    let mut cluster = Cluster::running(3).await;
    let gateway = node(&cluster, 0, Settings::default());
    let folders = [0, 1].map(|n| ["snapshot", "newest"].map(|name| cluster.data(n).with_extension(name)));
    until(|| cluster.status(2).height > 0).await;
    cluster.stop(2).await;
    until(|| [0, 1].iter().all(|&n| cluster.status(n).voted_out == [2])).await;
    for (n, [snapshot, _]) in folders.iter().enumerate() {
        cluster.stop(n).await;
        assert!(Command::new("cp").arg("-a").arg(cluster.data(n)).arg(snapshot).status().unwrap().success());
        cluster.start(n).await;
        until(|| cluster.status(n).ready).await;
    }
    let later = cluster.status(0).height.max(cluster.status(1).height) + 3;
    until(|| gateway.settler.status().height > later).await;
    for (n, [snapshot, newest]) in folders.iter().enumerate() {
        cluster.stop(n).await;
        fs::rename(cluster.data(n), newest).unwrap();
        fs::rename(snapshot, cluster.data(n)).unwrap();
    }
    let is_warning = |why: String| why.contains("gateways have seen block");
    cluster.start(0).await;
    cluster.start(1).await;
    for tidewater_ledger::Config { genesis, key, listen, .. } in [0, 1].map(|n| cluster.nodes[n].config.clone()) {
        let describe_wait = || waive(genesis.clone(), key.clone(), listen, None);
        within(async {
            while !describe_wait().await.is_err_and(|error| is_warning(error.to_string())) {
                pause().await;
            }
        })
        .await;
    }

    cluster.start(2).await;
    until(|| [0, 1].iter().all(|&n| cluster.status(n).waiting_for.is_some_and(is_warning))).await;

    let held = gateway.settler.status().height;
    cluster.stop(0).await;
    fs::remove_dir_all(cluster.data(0)).unwrap();
    fs::rename(&folders[0][1], cluster.data(0)).unwrap();
    cluster.start(0).await;
    until(|| gateway.settler.status().height > held + 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateways_answer_a_start_with_the_blocks_on_their_disks() {
    let mut cluster = Cluster::running(1).await;
    let [data, backup, newest] = ["", "backup", "newest"].map(|name| cluster.data(0).with_extension(name));
    cluster.stop(0).await;
    assert!(Command::new("cp").arg("-a").arg(&data).arg(&backup).status().unwrap().success());
    cluster.start(0).await;
    cluster.all_ready().await;
    // These blocks settle nothing, so the gateway's journal does not have them.
    let (later, gateway) = (cluster.status(0).height + 3, start(&cluster, 0));
    let kept = || fs::read(folder(&cluster, 0).join("ledger.block")).ok();
    until(|| gateway.settler.status().height > later && kept().is_some()).await;
    gateway.stop().await;
    cluster.stop(0).await;
    fs::rename(&data, &newest).and_then(|()| fs::rename(&backup, &data)).unwrap();

    // Only the answers of all eight end its wait in time, and seven are of empty gateways.
    cluster.nodes[0].config.settings.start_patience = Duration::from_secs(3_600);
    cluster.start(0).await;
    let gateways = Vec::from_iter((0..GATEWAYS).map(|n| start(&cluster, n)));
    until(|| cluster.status(0).waiting_for.unwrap().contains("gateways have seen block")).await;
    cluster.stop(0).await;
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&newest, &data)).unwrap();
    cluster.start(0).await;
    until(|| gateways.iter().all(|gateway| gateway.settler.status().height > later)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_gateways_that_get_their_block_from_a_starting_replica_make_no_quorum_for_it() {
    let mut cluster = Cluster::running(1).await;
    cluster.stop(0).await;
    // Longer than a block is news.
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster.nodes[0].config.settings.start_patience = Duration::from_secs(3_600);
    cluster.start(0).await;
    let echo = |n| folder(&cluster, n).join("ledger.block").exists();
    let gateways = Vec::from_iter((1..GATEWAYS).map(|n| start(&cluster, n)));
    until(|| (1..GATEWAYS).all(echo)).await;
    // It asks anew.
    cluster.stop(0).await;
    cluster.start(0).await;
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert_eq!(cluster.status(0).term, 0);
    let _last = start(&cluster, 0);
    let height = cluster.status(0).height;
    until(|| gateways.iter().all(|gateway| gateway.settler.status().height > height)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_follower_shows_a_waiting_replica_the_last_block_in_its_journal() {
    let mut cluster = Cluster::running(1).await;
    let follower = start(&cluster, 20);
    settles(&cluster, &follower).await;
    until(|| follower.log.last_block().is_ok()).await;
    follower.stop().await;
    fs::remove_file(folder(&cluster, 20).join("ledger.block")).ok();
    cluster.stop(0).await;
    fs::remove_dir_all(cluster.data(0)).unwrap();
    // With no journal it waits for good.
    cluster.start(0).await;
    let _follower = start(&cluster, 20);
    until(|| cluster.data(0).join("seen").exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slashing_is_known_though_its_proof_is_too_old_to_check_and_after_a_restart_without_the_ledger() {
    let mut cluster = Cluster::plan(1, 120, short).started().await;
    for number in 1..=2 {
        let epoch = cluster.epoch(number).await;
        cluster.chain.schedule.insert(epoch.value.clone());
    }
    let batch = cluster.chain.small(Slot(100));
    cluster.chain.post(&cluster.client, &batch).await;
    let first = start(&cluster, 20);
    settles(&cluster, &first).await;
    until(|| first.settler.schedule().epoch(Slot(1)).is_err()).await;
    let (offence, liar) = (cluster.chain.offence(Slot(1)), cluster.chain.schedule.duty(Slot(1)).unwrap().leader);
    cluster.client.submit(&Request::Report { offence, reporter: key(20).public() }).await.unwrap();
    until(|| first.seen.lock().schedule.as_ref().is_some_and(|schedule| schedule.slashed().contains(&liar))).await;
    assert!(first.seen.lock().offences.is_empty());

    cluster.stop(0).await;
    let reopened = || settler(&cluster, 20, &folder(&cluster, 20), Settings::default());
    until(|| reopened().schedule().slashed().iter().eq([&liar])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_with_epochs_and_no_word_on_slashings_awaits_the_ledger_unless_its_epochs_came_from_peers() {
    let mut cluster = Cluster::plan(1, 20, short).started().await;
    let epoch = cluster.epoch(1).await;
    cluster.stop(0).await;
    let (first, dir) = (start(&cluster, 0), folder(&cluster, 0));
    first.settler.offer_epochs(vec![epoch.clone()]);
    until(|| dir.join("epochs").exists() && dir.join("ledger.state").exists()).await;
    first.stop().await;
    let awaits = |cluster: &Cluster| settler(cluster, 0, &dir, Settings::default()).schedule().has_forgotten_slashed();
    assert!(!awaits(&cluster));

    fs::write(dir.join("ledger.state"), "damaged").unwrap();
    assert!(awaits(&cluster));

    // As 0.2.0 has left it.
    fs::remove_file(dir.join("ledger.state")).unwrap();
    let upgraded = start(&cluster, 0);
    upgraded.settler.offer_epochs(vec![epoch]);
    assert!(upgraded.settler.schedule().has_forgotten_slashed());
    cluster.start(0).await;
    until(|| upgraded.seen.lock().schedule.as_ref().is_some_and(|schedule| !schedule.has_forgotten_slashed())).await;
    until(|| !awaits(&cluster)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_ledgers_leader_has_the_word_on_forgotten_slashings() {
    let mut cluster = Cluster::plan(3, 120, short).started().await;
    for number in 1..=2 {
        let epoch = cluster.epoch(number).await;
        cluster.chain.schedule.insert(epoch.value.clone());
    }
    until(|| cluster.status(0).height > 0).await;
    cluster.stop(0).await;
    let batch = cluster.chain.small(Slot(100));
    cluster.chain.post(&cluster.client, &batch).await;
    let (first, dir) = (start(&cluster, 20), folder(&cluster, 20));
    settles(&cluster, &first).await;
    until(|| dir.join("epochs").exists() && dir.join("ledger.state").exists()).await;
    cluster.stop(1).await;
    cluster.stop(2).await;
    first.stop().await;

    fs::remove_file(dir.join("ledger.state")).unwrap();
    cluster.start(0).await;
    let upgraded = start(&cluster, 20);
    until(|| upgraded.settler.status().height > 0).await;
    assert!(upgraded.settler.schedule().has_forgotten_slashed());
    let stale = upgraded.settler.status().height;
    cluster.start(1).await;
    // This block has the node's own tip, and may be old all the same.
    until(|| upgraded.settler.status().height > stale).await;
    assert!(upgraded.settler.schedule().has_forgotten_slashed());
    cluster.start(2).await;
    until(|| !upgraded.settler.schedule().has_forgotten_slashed()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_outlasts_a_restart_while_the_ledger_is_down_and_is_dropped_once_a_block_shows_its_slashing() {
    let mut cluster = Cluster::running(1).await;
    cluster.stop(0).await;
    let (first, offence) = (start(&cluster, 0), cluster.chain.offence(Slot(1)));
    first.settler.report(offence.clone());
    let file = folder(&cluster, 0).join("proofs");
    until(|| file.exists()).await;
    let size = || fs::metadata(&file).unwrap().len();
    let with_proof = size();
    first.stop().await;

    let second = start(&cluster, 0);
    until(|| second.seen.lock().offences == [offence.clone()]).await;
    cluster.start(0).await;
    until(|| size() < with_proof).await;
    let liar = cluster.chain.schedule.duty(Slot(1)).unwrap().leader;
    assert_eq!(cluster.client.latest().await.unwrap().unwrap().slashed, [liar]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_follows_on_while_its_disk_hangs_and_caches_the_schedule_afterwards() {
    let (cluster, disk) = (Cluster::plan(1, 20, short).started().await, FaultDisk::new());
    let node = node_with(&cluster, 20, |dir| {
        let settler = settler_on(cluster.client.clone(), 20, dir, Settings::default(), disk.clone());
        disk.set_hung(true);
        settler
    });
    let end = cluster.epoch(2).await.value.end_slot;
    let follows = until(|| node.seen.lock().schedule.as_ref().is_some_and(|schedule| schedule.end_slot() >= end));
    // A write that still hangs would hold up the runtime's end.
    let outcome = AssertUnwindSafe(follows).catch_unwind().await;
    disk.set_hung(false);
    assert!(outcome.is_ok());
    until(|| cached_schedule(&cluster.genesis, &OsDisk, &folder(&cluster, 20)).end_slot() >= end).await;
}

/// Posts a batch that ends the cluster's chain, and waits until the inbox has it. A posting by the ninth would show its life.
async fn post_without_the_ninth(Cluster { chain, client, .. }: &mut Cluster, batch: &Segment) {
    within(async {
        loop {
            while let Some(epoch) = client.epoch_at(chain.schedule.end_slot()).await.unwrap() {
                chain.schedule.insert(epoch.value.clone());
            }
            let others = |slot: &Slot| chain.schedule.duty(*slot).is_ok_and(|duty| duty.leader != GATEWAYS);
            let Some(slot) = (chain.now() - 1).through(chain.now() + 1).find(others) else { continue };
            let checkpoint = batch.certificates[0].clone();
            let posting = Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, checkpoint);
            chain.try_post(client, &posting, batch).await.ok();
            if client.tip().await.unwrap() == chain.tip {
                return;
            }
            pause().await;
        }
    })
    .await;
}

async fn with_an_absent_ninth() -> Cluster {
    let ninth = |genesis: &mut Genesis| {
        short(genesis);
        let member =
            Member { id: GATEWAYS, name: "ninth".into(), key: key(GATEWAYS).public(), ..genesis.gateways[0].clone() };
        genesis.gateways.push(member);
    };
    let mut cluster = Cluster::plan(1, 80, ninth).started().await;
    let gap = cluster.epoch(1).await;
    cluster.chain.schedule.insert(gap.value.clone());
    let (chain, mut batch) = (&mut cluster.chain, Segment::default());
    for slot in Slot(1).until(Slot(60)) {
        if chain.schedule.duty(slot).unwrap().leader != GATEWAYS {
            let more = chain.extend(slot, [Default::default()]);
            batch.fragments.extend(more.fragments);
            batch.certificates = more.certificates;
        }
    }
    // The set changes only while the log moves.
    within(async {
        loop {
            post_without_the_ninth(&mut cluster, &batch).await;
            let chain = &mut cluster.chain;
            if chain.schedule.epochs().next_back().unwrap().member(GATEWAYS).is_none() {
                return;
            }
            batch = chain.extend(chain.tip.slot, [Default::default()]);
            pause().await;
        }
    })
    .await;
    cluster
}

/// Holds up all traffic while it is locked.
#[derive(Default)]
struct Barrier(tokio::sync::Mutex<()>);

impl Gate for Barrier {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async { drop(self.0.lock().await) })
    }
}

/// Between two of the blocks that the absent gateway sees, peers bring it a checkpoint, and another gateway posts that.
async fn peers_are_faster(cluster: &mut Cluster, absent: &Node, barrier: &Barrier, is_stalled: bool) {
    until(|| absent.log.settled_position() == cluster.chain.tip.position()).await;
    two_blocks(absent).await;
    let _between_blocks = barrier.0.lock().await;
    let batch = cluster.chain.extend(cluster.chain.tip.slot, [Default::default()]);
    post_without_the_ninth(cluster, &batch).await;
    cluster.settled().await;
    append(&absent.writer, &batch);
    until(|| absent.log.checkpoint().position() == cluster.chain.tip.position()).await;
    until(|| absent.log.is_stalled() == is_stalled).await;
}

async fn two_blocks(node: &Node) {
    let height = node.settler.status().height;
    until(|| node.settler.status().height > height + 1).await;
}

fn absent_behind(cluster: &Cluster, barrier: &Arc<Barrier>, disk: Arc<dyn Disk>) -> Node {
    let client = Client::new(cluster.genesis.clone()).with_gate(key(GATEWAYS).public(), Some(barrier.clone()));
    node_on(cluster, GATEWAYS, disk, |dir| settler_on(client, GATEWAYS, dir, Settings::default(), Arc::new(OsDisk)))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_gateway_does_not_rejoin_while_its_disk_takes_nothing() {
    let (mut cluster, barrier, disk) = (with_an_absent_ninth().await, Arc::new(Barrier::default()), FaultDisk::new());
    let absent = absent_behind(&cluster, &barrier, disk.clone());
    disk.set_full(true);
    peers_are_faster(&mut cluster, &absent, &barrier, true).await;
    until(|| absent.log.settled_position() == cluster.chain.tip.position()).await;
    two_blocks(&absent).await;
    assert_eq!(cluster.client.nonce(key(GATEWAYS).public()).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_gateway_rejoins_though_every_block_has_the_newest_checkpoint() {
    let (mut cluster, barrier) = (with_an_absent_ninth().await, Arc::new(Barrier::default()));
    let absent = absent_behind(&cluster, &barrier, Arc::new(OsDisk));
    peers_are_faster(&mut cluster, &absent, &barrier, false).await;
    within(async {
        while cluster.client.nonce(key(GATEWAYS).public()).await.unwrap() == 0 {
            pause().await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_absent_gateway_rejoins_only_once_its_peers_have_brought_it_further_than_the_ledger() {
    let cluster = with_an_absent_ninth().await;
    let absent = start(&cluster, GATEWAYS);
    until(|| absent.log.settled_position() == cluster.chain.tip.position()).await;
    let height = absent.settler.status().height;
    until(|| absent.settler.status().height > height + 5).await;
    let nonce = async || cluster.client.nonce(key(GATEWAYS).public()).await.unwrap();
    assert_eq!(nonce().await, 0);

    let mut peers =
        Chain { schedule: cluster.chain.schedule.clone(), tip: cluster.chain.tip, ..Chain::new(&cluster.genesis) };
    append(&absent.writer, &peers.small(peers.tip.slot));
    within(async {
        // It may have a turn left to post in, which shows its life as well.
        while nonce().await == 0 && cluster.client.tip().await.unwrap() == cluster.chain.tip {
            pause().await;
        }
    })
    .await;
}
