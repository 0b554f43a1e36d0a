//! Evidence about slots whose epochs are only in the archive.

use std::sync::atomic::Ordering::Relaxed;

use tidewater_inbox::{Claim, Outcome, Rejection, Request};
use tidewater_ledger_client::Error;
use tidewater_rules::{Backing, Fragment, Genesis, Hash, Header, Promise, Slot};

use crate::common::*;

const BLOCK_MS: u64 = 600_000;

/// A chain that began five hours ago. Gives the verdicts on a proof about its first slot, and on a claim for that slot,
/// this many `blocks` of ten minutes after the block that has settled it.
async fn verdicts(version: u32, blocks: u64) -> [Result<Outcome, Error>; 2] {
    let edit = |genesis: &mut Genesis| {
        (genesis.version, genesis.block_ms, genesis.lookahead_slots, genesis.claim_blocks) =
            (version, BLOCK_MS, 320, 1);
    };
    let mut cluster = Cluster::plan(1, 9_000, edit).started().await;
    let client = cluster.client.clone();
    within(client.wait_above(0)).await.unwrap();
    let gap = client.epoch(1).await.unwrap().unwrap().value.clone();
    for epoch in [client.epoch(2).await.unwrap().unwrap().value.clone(), gap.clone()] {
        cluster.chain.schedule.insert(epoch);
    }
    // The first epoch after a stall covers it, so only the genesis epoch is old enough to be forgotten.
    let chain = &mut cluster.chain;
    let parent = Header { slot: Slot(1), parent: Hash::ZERO, ..chain.tip };
    let lost =
        Fragment::sign(chain.schedule.chain(), &chain.leader(Slot(1)), &parent, None, chain.entries(1, 7), false);
    let batch = chain.small(gap.end_slot - 1);
    chain.post(&client, &batch).await;
    for _ in 0..=blocks {
        let height = cluster.status(0).height;
        cluster.stop(0).await;
        cluster.nodes[0].skew_ms.fetch_add(BLOCK_MS as i64, Relaxed);
        cluster.start(0).await;
        until(|| cluster.status(0).height > height).await;
    }
    cluster.settled().await;

    let transaction = lost.entries().transactions().next().unwrap();
    let promise =
        Promise { id: transaction.id(), index: 0, fragment: *lost.header(), path: Vec::new(), backing: Backing::None };
    let claim = Claim { promise, transaction: transaction.bytes().to_vec(), winner: client.promise(0).await.unwrap() };
    let report = Request::Report { offence: cluster.chain.offence(Slot(1)), reporter: key(0).public() };
    [client.submit(&report).await, client.submit(&Request::Claims(vec![claim])).await]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_chain_takes_a_proof_and_a_claim_hours_after_their_slot_and_an_old_one_for_70_minutes_after_it_has_settled()
 {
    let (new, old_in_time, [reported, claimed]) = tokio::join!(verdicts(3, 7), verdicts(2, 6), verdicts(2, 7));
    for verdicts in [new, old_in_time] {
        let [Ok(Outcome::Slashed(liar)), claimed] = verdicts else { panic!("nobody was slashed") };
        assert_eq!(claimed.unwrap(), Outcome::Claims(vec![Ok(liar)]));
    }
    assert!(matches!(reported, Err(Error::Rejected(Rejection::UnknownSlot(Slot(1))))), "{reported:?}");
    assert_eq!(claimed.unwrap(), Outcome::Claims(vec![Err(Rejection::UnknownSlot(Slot(1)))]));
}
