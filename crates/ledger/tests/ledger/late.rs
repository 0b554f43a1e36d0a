//! Evidence about slots whose epochs are only in the archive.

use tidewater_inbox::{Claim, Outcome, Rejection, Request};
use tidewater_ledger_client::Error;
use tidewater_rules::{Backing, Fragment, Hash, Header, Promise, Slot};

use crate::common::*;

/// A chain that began five hours ago. Gives the verdicts on a proof about its first slot, and on a claim for that slot.
async fn verdicts(version: u32) -> [Result<Outcome, Error>; 2] {
    let mut cluster = Cluster::plan(1, 9_000, |genesis| genesis.version = version).started().await;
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
    cluster.settled().await;

    let transaction = lost.entries().transactions().next().unwrap();
    let promise =
        Promise { id: transaction.id(), index: 0, fragment: *lost.header(), path: Vec::new(), backing: Backing::None };
    let claim = Claim { promise, transaction: transaction.bytes().to_vec(), winner: client.promise(0).await.unwrap() };
    let report = Request::Report { offence: cluster.chain.offence(Slot(1)), reporter: key(0).public() };
    [client.submit(&report).await, client.submit(&Request::Claims(vec![claim])).await]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_chain_takes_a_proof_and_a_claim_hours_after_their_slot_and_an_old_one_does_not() {
    let [Ok(Outcome::Slashed(liar)), claimed] = verdicts(3).await else { panic!("nobody was slashed") };
    assert_eq!(claimed.unwrap(), Outcome::Claims(vec![Ok(liar)]));

    let [reported, claimed] = verdicts(2).await;
    assert!(matches!(reported, Err(Error::Rejected(Rejection::UnknownSlot(Slot(1))))), "{reported:?}");
    assert_eq!(claimed.unwrap(), Outcome::Claims(vec![Err(Rejection::UnknownSlot(Slot(1)))]));
}
