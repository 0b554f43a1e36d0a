//! When a follower looks at the ledger's board.

use super::*;

/// Its final log keeps growing here, so only its start can be the reason.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_reads_the_board_as_it_starts() {
    let mut cluster = Cluster::plan(1, 1, |_| {}).started().await;
    let follower = node(&cluster, 20, Settings::default());
    until(|| {
        append(&follower.writer, &cluster.chain.small(Slot(1)));
        follower.seen.lock().boards > 0
    })
    .await;
}
