//! Followers that hear of the ledger through a gateway. The tests play the relay.

use super::*;

/// With a gateway, and a follower that is level with the ledger, and whose calls pass `cut`. Blocks take 500 ms, and epochs 2 s.
async fn begin_behind(cut: Arc<Cut>) -> (Cluster, Node, Node) {
    let short = |genesis: &mut Genesis| (genesis.block_ms, genesis.epoch_slots, genesis.lookahead_slots) = (500, 1, 8);
    let cluster = Cluster::plan(1, 1, short).started().await;
    let client = Client::new(cluster.genesis.clone()).with_gate(key(20).public(), Some(cut));
    let follower = node_with(&cluster, 20, |dir| settler_on(client, 20, dir, Settings::default(), Arc::new(OsDisk)));
    let gateway = node(&cluster, 0, Settings::default());
    relay_until(&gateway, &follower, || follower.settler.status().height >= 3).await;
    (cluster, gateway, follower)
}

async fn relay_until(gateway: &Node, follower: &Node, mut condition: impl FnMut() -> bool) {
    until(|| {
        gateway.seen.lock().bulletin.take().into_iter().for_each(|bulletin| follower.settler.hear(bulletin));
        condition()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bulletins_bring_blocks_settlement_epochs_and_slashings_to_a_follower_that_the_ledger_does_not_answer() {
    let cut = Arc::new(Cut::default());
    let (mut cluster, gateway, follower) = begin_behind(cut.clone()).await;
    cut.0.send_replace(true);
    let (batch, end_slot) = (cluster.chain.small(Slot(1)), follower.settler.schedule().end_slot());
    let offence = cluster.chain.offence(Slot(1));
    for node in [&gateway, &follower] {
        append(&node.writer, &batch);
    }
    cluster.chain.post(&cluster.client, &batch).await;
    for node in [&gateway, &follower] {
        node.settler.report(offence.clone());
    }
    let has_all = || {
        let told = follower.seen.lock().schedule.clone();
        told.is_some_and(|schedule| schedule.end_slot() > end_slot + 1 && schedule.slashed().len() == 1)
    };
    relay_until(&gateway, &follower, has_all).await;
    settles(&cluster, &follower).await;
    let height = follower.settler.status().height;
    relay_until(&gateway, &follower, || follower.settler.status().height > height + 1).await;
    assert!(follower.settler.status().connected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_told_nothing_more_learns_of_a_slashing_from_the_ledger() {
    let (cluster, gateway, follower) = begin_behind(Default::default()).await;
    gateway.settler.report(cluster.chain.offence(Slot(1)));
    until(|| follower.settler.schedule().slashed().len() == 1 && !follower.seen.lock().offences.is_empty()).await;
}

/// With a client that reaches no replica.
fn cut_off(cluster: &Cluster, n: u32) -> Node {
    let cut = Arc::new(Cut::default());
    cut.0.send_replace(true);
    let client = Client::new(cluster.genesis.clone()).with_gate(key(n).public(), Some(cut));
    let client = client.with_timeout(Duration::from_millis(200));
    node_with(cluster, n, |dir| settler_on(client, n, dir, Settings::default(), Arc::new(OsDisk)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_restarts_without_the_ledger_goes_on_by_bulletins() {
    let slow = |genesis: &mut Genesis| genesis.block_ms = 2_000;
    let mut cluster = Cluster::plan(1, 1, slow).started().await;
    let (gateway, follower) = (node(&cluster, 0, Settings::default()), node(&cluster, 20, Settings::default()));
    until(|| folder(&cluster, 20).join("ledger.state").exists()).await;
    follower.stop().await;
    let follower = cut_off(&cluster, 20);
    let batch = cluster.chain.small(Slot(1));
    [&gateway, &follower].iter().for_each(|node| append(&node.writer, &batch));
    cluster.chain.post(&cluster.client, &batch).await;
    relay_until(&gateway, &follower, || follower.log.settled_position() == cluster.chain.tip.position()).await;
    settles(&cluster, &follower).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_without_the_ledger_settle_by_the_blocks_in_openings_and_say_when_settlement_is_far_behind() {
    let mut cluster = Cluster::plan(1, 60, |_| {}).started().await;
    let nodes = [0, 20].map(|n| cut_off(&cluster, n));
    let mut add = async |slot, is_posted: bool| {
        let batch = cluster.chain.small(Slot(slot));
        nodes.iter().for_each(|node| append(&node.writer, &batch));
        if is_posted {
            cluster.chain.post(&cluster.client, &batch).await;
            cluster.settled().await;
            cluster.chain.block = Some(cluster.client.latest().await.unwrap().unwrap().block);
        }
        cluster.chain.tip
    };
    add(1, true).await;
    add(2, true).await;
    add(50, true).await;
    until(|| nodes.iter().all(|node| node.log.settled_position().slot == Slot(2) && node.settler.status().is_late))
        .await;
    let settled = add(51, true).await;
    add(52, false).await;
    for node in &nodes {
        until(|| node.log.settled_position() == settled.position() && !node.settler.status().is_late).await;
    }
}

#[test]
fn a_block_that_comes_late_leaves_less_patience_for_the_next() {
    let (genesis, zero) =
        (Cluster::plan(1, 1, |genesis| genesis.block_ms = 12_000).genesis, tidewater_rules::Hash::ZERO);
    let tip = Chain::new(&genesis).tip.id();
    let block = tidewater_rules::Block {
        height: 1,
        time_ms: 50_000,
        parent: zero,
        tip,
        settled: 0,
        fragment_count: 0,
        fragments_root: zero,
        state_root: zero,
        queue: None,
    };
    let patience_s = |ledger_ms| tidewater_settle::bulletin_patience(&genesis, &block, ledger_ms, 0.5).as_secs();
    assert_eq!([0, 50_000, 60_000, 80_000].map(patience_s), [23, 23, 13, 0]);
}
