//! Elections in which a vote takes longer to sync than Raft's election timeout. Load only makes the syncs slower still.

use std::time::Duration;

use crate::common::*;

/// The leader dies, and `slow` of the other two have slow disks until one of them has committed an entry as leader.
async fn a_leader_is_elected(slow: usize, sync_time: Duration) {
    let mut cluster = Cluster::running(3).await;
    let ranks = cluster.by_rank().await;
    let (leader, others) = (ranks[0], &ranks[1..]);
    let term = cluster.status(leader).term;
    others[..slow].iter().for_each(|&n| cluster.nodes[n].disk.set_sync_time(sync_time));
    cluster.stop(leader).await;
    until(|| others.iter().map(|&n| cluster.status(n)).any(|it| it.is_leader && it.ready && it.term > term)).await;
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
