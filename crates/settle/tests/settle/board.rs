//! When a follower looks at the ledger's board.

use std::sync::atomic::AtomicBool;

use tidewater_inbox::{Request, StallRequest};
use tidewater_rules::{Anchor, Errand, Post};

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

/// A line on which no large request ever ends. It notes that one has begun.
#[derive(Default)]
struct Clogged(AtomicBool);

impl Gate for Clogged {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn carry(
        &self,
        _: Option<PublicKey>,
        way: Direction,
        bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async move {
            if matches!(way, Direction::Out) && bytes > 2_000 {
                self.0.store(true, Relaxed);
                std::future::pending().await
            }
        })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_reads_the_board_and_gives_notice_while_an_upload_is_under_way() {
    let mut cluster = Cluster::plan(1, 1, |_| {}).started().await;
    let line = Arc::new(Clogged::default());
    let client = Client::new(cluster.genesis.clone()).with_gate(key(20).public(), Some(line.clone()));
    let follower = node_with(&cluster, 20, |dir| settler_on(client, 20, dir, Settings::default(), Arc::new(OsDisk)));
    let Segment { fragments, certificates } = cluster.chain.extend(Slot(1), vec![cluster.chain.entries(1, 50_000)]);
    let anchor = Anchor::Certificate(certificates[0].clone());
    follower.settler.run_errand(Errand::Post(vec![Post::Tail { anchor: anchor.clone(), fragments }]));
    until(|| line.0.load(Relaxed)).await;

    let order = StallRequest::sign_off(&cluster.genesis.chain(), &key(0), Slot(1), 0);
    cluster.client.submit(&Request::Stall(order)).await.unwrap();
    let readings = follower.seen.lock().boards;
    until(|| follower.seen.lock().boards > readings).await;
    within(async {
        while !cluster.client.board().await.is_ok_and(|board| !board.noticed.is_empty()) {
            follower.settler.run_errand(Errand::Post(vec![Post::Notice(anchor.clone())]));
            pause().await;
        }
    })
    .await;
}
