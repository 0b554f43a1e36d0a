//! Posting after the ledger's time has gone back.

use tidewater_inbox::Posting;
use tidewater_rules::SLOT_MS;

use super::*;

/// A day is so long that the ledger, too, has forgotten who leads the slots of the right time.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_wrong_clocks_have_taken_a_day_ahead_goes_on_settling_once_they_are_right() {
    const DAY_MS: u64 = 86_400_000;
    let cluster = Cluster::plan(1, 1, |_| {});
    cluster.nodes[0].skew_ms.store(DAY_MS as i64, Relaxed);
    let mut cluster = cluster.started().await;
    for number in 1..=3 {
        let epoch = cluster.epoch(number).await;
        cluster.chain.schedule.insert(epoch.value.clone());
    }
    let batch = cluster.chain.small(cluster.chain.now() + DAY_MS / SLOT_MS);
    let post_ahead = async || {
        let (chain, slot) = (&cluster.chain, cluster.chain.now() + DAY_MS / SLOT_MS);
        let posting = Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, batch.certificates[0].clone());
        chain.try_post(&cluster.client, &posting, &batch).await.ok();
        cluster.client.tip().await.is_ok_and(|tip| tip == chain.tip)
    };
    within(async { while !post_ahead().await {} }).await;
    cluster.settled().await;

    cluster.stop(0).await;
    cluster.nodes[0].skew_ms.store(0, Relaxed);
    let gateways = Vec::from_iter((0..GATEWAYS).map(|n| node(&cluster, n, Settings::default())));
    let next = cluster.chain.small(cluster.chain.tip.slot);
    gateways.iter().for_each(|gateway| [&batch, &next].into_iter().for_each(|it| append(&gateway.writer, it)));
    cluster.start(0).await;
    settles(&cluster, &gateways[0]).await;
    // Blocks' own times now rise by a millisecond each, and the latest is still written to disk.
    let recorded = || std::fs::read(folder(&cluster, 0).join("ledger.state")).ok();
    for _ in 0..2 {
        let before = recorded();
        until(|| recorded() != before).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_was_offered_before_the_time_went_back_is_taken_by_the_next_posting() {
    let mut cluster = Cluster::plan(1, 30, |_| {}).started().await;
    let batch = cluster.chain.small(Slot(1));
    within(async { while cluster.chain.upload(&cluster.client, &key(0), &batch).await.is_err() {} }).await;
    let (replica, offered) = (cluster.nodes[0].replica.as_ref().unwrap(), cluster.chain.now());
    let ledger_slot = || {
        let behind_ms = replica.clock_offsets().ledger_ms.unwrap() - cluster.nodes[0].skew_ms.load(Relaxed);
        cluster.genesis.slot_at(system_clock()().strict_sub_signed(behind_ms))
    };
    // Ledger time follows steps of under a second at once. It goes on falling, so it never returns to the offer's.
    let go_back = async {
        loop {
            if ledger_slot() + 6 > offered {
                cluster.nodes[0].skew_ms.fetch_sub(800, Relaxed);
            }
            pause().await;
            until(|| replica.clock_offsets().ledger_ms.unwrap().abs() < 100).await;
        }
    };
    let post = async {
        let chain = &cluster.chain;
        while cluster.client.tip().await != Ok(chain.tip) {
            let (slot, checkpoint) = (ledger_slot(), batch.certificates[0].clone());
            if slot + 3 < offered {
                cluster
                    .client
                    .post(&Posting::sign(chain.schedule.chain(), &chain.leader(slot), slot, checkpoint))
                    .await
                    .ok();
            }
            pause().await;
        }
    };
    tokio::select! {
        _ = go_back => {}
        () = within(post) => {}
    }
}
