//! Elections on slow disks and far links. Load only makes those slower still.

use std::time::Duration;

use tidewater_ledger::Status;
use tidewater_ledger_client::{
    link::MAX_RESPONSE,
    wire::{Hello, Request, Response},
};
use tidewater_rules::encode;

use crate::{common::*, faults::SEVERAL_ELECTIONS, network::Network};

/// The leader dies, and `slow` of the other two have slow disks until one of them has made a block as leader.
async fn a_leader_is_elected(slow: usize, sync_time: Duration) {
    let mut cluster = Cluster::running(3).await;
    let ranks = cluster.by_rank().await;
    let (leader, others) = (ranks[0], &ranks[1..]);
    let term = cluster.status(leader).term;
    others[..slow].iter().for_each(|&n| cluster.nodes[n].disk.set_sync_time(sync_time));
    cluster.stop(leader).await;
    // On such disks a block takes about as long to make as it counts as current, so it may be overdue when it comes.
    let is_sound = |it: &Status| it.waiting_for.as_ref().is_none_or(|why| why.contains("overdue"));
    let new_leader =
        || others.iter().map(|&n| cluster.status(n)).find(|it| it.is_leader && is_sound(it) && it.term > term);
    let mut first_height = None;
    until(|| new_leader().is_some_and(|it| it.height > *first_height.get_or_insert(it.height))).await;
    others.iter().for_each(|&n| cluster.nodes[n].disk.set_slow(false));
    cluster.settle().await;
    cluster.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_with_one_slow_disk_elects_a_leader() {
    a_leader_is_elected(1, Duration::from_millis(1_200)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_majority_of_slow_disks_elects_a_leader() {
    a_leader_is_elected(2, Duration::from_millis(1_200)).await;
}

/// The winner's first entry commits just before its lease ends, and it falls silent as if it had lost its majority.
#[tokio::test(flavor = "multi_thread")]
async fn a_majority_whose_syncs_take_almost_a_lease_elects_a_leader() {
    a_leader_is_elected(2, Duration::from_millis(750)).await;
}

/// Five such syncs in a row, or a few terms that end each other, would outlast the test's patience.
#[tokio::test(flavor = "multi_thread")]
async fn a_majority_whose_syncs_take_fifteen_seconds_elects_a_leader() {
    let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 200_000).started().await;
    let [leader, a, b] = cluster.by_rank().await[..] else { unreachable!() };
    [a, b].into_iter().for_each(|n| cluster.nodes[n].disk.set_sync_time(Duration::from_secs(15)));
    cluster.stop(leader).await;
    until(|| cluster.status(a).is_leader || cluster.status(b).is_leader).await;
}

/// Raft is told of each vote before its sync, so it is up to the replica to wait.
#[tokio::test(flavor = "multi_thread")]
async fn no_vote_counts_before_it_is_on_the_disk() {
    // The replica that has missed entries cannot win, which settles who stands and who votes.
    let elect = async |candidate_hangs: bool| {
        let mut cluster = Cluster::plan(3, 1, |genesis| genesis.block_ms = 200_000).started().await;
        let voter = cluster.by_rank().await[1];
        cluster.cut(voter, true);
        // A frame that the cut holds is still delivered afterwards, unless its sender has given it up.
        for _ in 0..2 {
            tokio::time::sleep(SEVERAL_ELECTIONS).await;
            let batch = cluster.chain.small(cluster.chain.now());
            cluster.chain.post(&cluster.client, &batch).await;
        }
        let leader = cluster.by_rank().await[0];
        let candidate = 3 - voter - leader;
        let disk = cluster.nodes[if candidate_hangs { candidate } else { voter }].disk.clone();
        cluster.stop(leader).await;
        disk.set_hung(true);
        let term = cluster.status(candidate).term;
        cluster.cut(voter, false);
        let has_won = |it: Status| it.is_leader && it.term > term;
        let won = tokio::time::timeout(2 * SEVERAL_ELECTIONS, until(|| has_won(cluster.status(candidate)))).await;
        disk.set_hung(false);
        until(|| cluster.status(candidate).ready).await;
        won.is_ok()
    };
    // A panic while the other half's disk hangs would keep the runtime from ending.
    let has_won = tokio::join!(elect(false), elect(true));
    assert_eq!(has_won, (false, false), "it leads on a vote that no disk has: the voter's, or its own");
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_400_ms_apart_learn_the_time_settle_and_replace_their_leader() {
    let (_network, mut cluster) = Network::with_far_cluster(3, Duration::from_millis(400)).await;
    let leader = cluster.by_rank().await[0];
    cluster.stop(leader).await;
    cluster.by_rank().await;
    cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn blocks_are_sealed_on_links_that_have_grown_to_a_second_each_way() {
    let (network, cluster) = Network::with_cluster(3).await;
    network.set_delay(Duration::from_secs(1));
    let top = || (0..3).map(|n| cluster.status(n).height).max().unwrap();
    let height = top();
    until(|| top() >= height + 3).await;
}

/// A block with an epoch takes four syncs to apply, which is longer than a disk may otherwise be silent.
#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_disk_is_no_slower_than_the_others_does_not_give_way() {
    let edit = |genesis: &mut tidewater_rules::Genesis| (genesis.epoch_slots, genesis.lookahead_slots) = (1, 4);
    let cluster = Cluster::plan(3, 1, edit).started().await;
    let leader = cluster.by_rank().await[0];
    cluster.nodes.iter().for_each(|node| node.disk.set_sync_time(Duration::from_millis(1_200)));
    until(|| cluster.status(leader).waiting_for.is_some_and(|why| why.contains("disk"))).await;
    assert!(cluster.nodes[leader].replica.as_ref().unwrap().disk_is_stalled());
    let refusal = why_no_poster(&cluster, leader).await;
    cluster.nodes.iter().for_each(|node| node.disk.set_slow(false));
    assert!(refusal.is_none_or(|why| !why.contains("disk")), "it has given way");
}

/// Why this replica takes no poster, if it does not.
async fn why_no_poster(cluster: &Cluster, n: usize) -> Option<String> {
    let wait = Duration::from_secs(60);
    let mut link = cluster.dial(n).link(wait).await.unwrap();
    link.send(&encode(&Hello::new(&cluster.genesis.chain(), None)), &[]).await.unwrap();
    link.send(&encode(&Request::Tip), &[]).await.unwrap();
    match borsh::from_slice(&link.receive(wait, MAX_RESPONSE).await.unwrap().0).unwrap() {
        Response::Unavailable { why, .. } => Some(why),
        _ => None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_pile_of_blocks_is_sealed_while_a_commit_takes_long() {
    let cluster = Cluster::plan(1, 1, |genesis| genesis.block_ms = 2_000).started().await;
    until(|| cluster.status(0).height > 1).await;
    let disk = &cluster.nodes[0].disk;
    disk.set_hung(true);
    let began_ms = tidewater_ledger_client::system_clock()();
    tokio::time::sleep(Duration::from_secs(17)).await;
    disk.set_hung(false);
    let height = cluster.status(0).height;
    until(|| cluster.status(0).height > height + 4).await;
    let mut sealed_meanwhile = 0;
    for height in height + 1..=height + 4 {
        let time_ms = cluster.client.block(height).await.unwrap().unwrap().value.time_ms;
        sealed_meanwhile += u32::from((began_ms..began_ms + 17_000).contains(&time_ms));
    }
    assert!(sealed_meanwhile <= 1, "{sealed_meanwhile}");
}
