//! Evidence about slots whose epochs are only in files.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tidewater_inbox::{Claim, Outcome, Rejection, Request};
use tidewater_ledger_client::Error;
use tidewater_rules::{
    ArmVote, Backing, Basis, Certificate, FinalOpening, Fragment, Genesis, Hash, Header, LostPromise, Offence, Opening,
    Promise, SLOT_MS, Seal, Slot, Vote, VoteKind,
};

use crate::common::*;

const BLOCK_MS: u64 = 600_000;

async fn seal_after(cluster: &mut Cluster, ms: u64) {
    let height = cluster.status(0).height;
    cluster.stop(0).await;
    cluster.nodes[0].skew_ms.fetch_add(ms as i64, Relaxed);
    cluster.start(0).await;
    until(|| cluster.status(0).height > height).await;
}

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
        seal_after(&mut cluster, BLOCK_MS).await;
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

/// A proof against a witness of slot 1 that came back on an old backup, and whose seal made the takeover in `slot` lose a promise.
fn denied_receipt(chain: &Chain, slot: Slot) -> Offence {
    let (schedule, id) = (&chain.schedule, chain.schedule.chain());
    let (floor, witnesses) = (Arc::new(Certificate::genesis(id)), schedule.duty(Slot(1)).unwrap().witnesses);
    let promise = |slot, opening, kind, mut signers: Vec<u32>| {
        let entries = chain.entries(1, signers.len() + usize::from(slot > Slot(1)));
        let fragment = Fragment::sign(id, &chain.leader(slot), &floor.header, Some((slot, opening)), entries, false);
        signers.sort_unstable();
        let vote = |signer| (signer, Vote::sign(id, &key(signer), signer, kind, fragment.id()).signature);
        let (header, signatures) = (*fragment.header(), signers.into_iter().map(vote).collect());
        let backing =
            Backing::Certificate { links: Vec::new(), certificate: Arc::new(Certificate { kind, header, signatures }) };
        Promise { id: fragment.entries().ids()[0], index: 0, fragment: header, path: Vec::new(), backing }
    };
    let first = Opening::new(Vec::new(), Basis::Closing(floor.header.header));
    let saved = promise(Slot(1), first, VoteKind::Receipt, witnesses.to_vec());
    let seal = |signer| {
        let blank = Seal::blank(slot, signer, floor.clone());
        Arc::new(
            Seal { late_below: slot, restarted_below: Slot(2), armed: vec![Slot(1)], ..blank }.sign(id, &key(signer)),
        )
    };
    let votes = (0..GATEWAYS).map(|signer| ArmVote::sign(id, &key(signer), signer, slot, Slot(1))).collect();
    let opening =
        Opening::new(votes, Basis::Takeover { floor: floor.clone(), seals: (0..GATEWAYS).map(seal).collect() });
    let winner = promise(slot, opening.clone(), VoteKind::Checkpoint, (0..GATEWAYS).collect());
    let takeover = FinalOpening { header: winner.fragment, backing: winner.backing.clone(), opening };
    LostPromise { saved, winner }.proofs(schedule, &takeover, &[]).unwrap().swap_remove(0)
}

/// Checking the proof repeats the takeover's walk, which needs every epoch of the wait.
#[tokio::test(flavor = "multi_thread")]
async fn a_proof_is_taken_though_its_takeover_spans_dozens_of_old_epochs() {
    const AGE_SLOTS: u64 = 9_000;
    const TAKEOVER: Slot = Slot(600);
    let edit = |genesis: &mut Genesis| {
        (genesis.block_ms, genesis.lookahead_slots, genesis.epoch_slots, genesis.claim_blocks) = (BLOCK_MS, 320, 8, 1);
    };
    // The first block is sealed on time, and publishes short epochs. The ledger then stands still for hours.
    let (cluster, stall_ms) = (Cluster::plan(1, AGE_SLOTS, edit), AGE_SLOTS * SLOT_MS - BLOCK_MS);
    cluster.nodes[0].skew_ms.store(-(stall_ms as i64), Relaxed);
    let mut cluster = cluster.started().await;
    let client = cluster.client.clone();
    within(client.wait_above(0)).await.unwrap();
    seal_after(&mut cluster, stall_ms).await;
    cluster.settled().await;
    for number in 1.. {
        let Some(epoch) = client.epoch(number).await.unwrap() else { break };
        cluster.chain.schedule.insert(epoch.value.clone());
    }
    assert!(cluster.chain.schedule.epoch(TAKEOVER).unwrap().number > 24);
    let offence = Arc::new(denied_receipt(&cluster.chain, TAKEOVER));
    // Once this has settled, those epochs are only in files.
    let batch = cluster.chain.small(Slot(AGE_SLOTS));
    cluster.chain.post(&client, &batch).await;
    seal_after(&mut cluster, BLOCK_MS).await;
    cluster.settled().await;

    let verdict = client.submit(&Request::Report { offence, reporter: key(0).public() }).await;
    assert!(matches!(verdict, Ok(Outcome::Slashed(_))), "{verdict:?}");
}
