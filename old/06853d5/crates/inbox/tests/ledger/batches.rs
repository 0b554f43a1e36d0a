use std::sync::Arc;

use tidewater_inbox::{BatchCheck, Command, Outcome, Posting, Rejection, check_batch};
use tidewater_rules::{Fragment, Hash, Invalid, LedgerStatement, Segment, SignedHeader, VoteKind, merkle};

use crate::world::{World, key};

fn segment(fragments: &[Arc<Fragment>]) -> Segment {
    Segment { fragments: fragments.to_vec(), certificates: Vec::new() }
}

/// Six fragments of one entry each, over slots 1 to 3, none of them posted.
fn unposted() -> (World, Vec<Arc<Fragment>>) {
    let mut world = World::new(8);
    for n in 0..6 {
        world.idle(1 - n % 2);
        world.extend(&[world.transaction(100, n)]);
    }
    let log = world.log.clone();
    (world, log)
}

#[test]
fn overlapping_batches_settle_each_fragment_once() {
    let (mut world, log) = unposted();
    let tip = world.state.tip().id();
    assert_eq!(world.post(&log[1..3]), Err(Rejection::Disconnected { tip }));
    assert_eq!(world.post(&log[..3]), Ok(Outcome::Batch { skipped: 0, added: 3 }));
    assert_eq!(world.post(&log[..2]), Err(Rejection::AlreadySettled));
    assert_eq!(world.post(&log[1..]), Ok(Outcome::Batch { skipped: 2, added: 3 }));
    world.idle(3);
    let [first, second, third] = &world.blocks[..] else { panic!("three blocks are due") };
    let hashes: Vec<Hash> = log.iter().map(|fragment| fragment.id().hash).collect();
    assert_eq!((first.block.parent, second.block.parent), (world.chain.hash, first.block.hash()));
    assert_eq!((&second.fragments, second.block.fragments_root), (&hashes, merkle::root(&hashes)));
    assert_eq!((third.block.settled, third.block.tip, third.block.fragment_count), (6, log[5].id(), 0));
}

#[test]
fn a_rival_of_a_settled_fragment_never_settles_even_with_a_checkpoint() {
    let (mut world, log) = unposted();
    world.post(&log[..2]).unwrap();
    let rival = world.fragment(1, log[0].header(), &[]);
    let child = world.fragment(2, rival.header(), &[]);
    assert_eq!(world.post(&[log[0].clone(), rival, child]), Err(Rejection::Disconnected { tip: log[1].id() }));
}

#[test]
fn only_the_leader_of_the_current_slot_may_post() {
    let (mut world, log) = unposted();
    let posting = world.posting(&log[5]);
    let by_another = Posting::sign(&world.chain, &key(world.leader(4)), 3, posting.checkpoint.clone());
    assert_eq!(check_batch(world.schedule(), &by_another, &segment(&log)), Err(Invalid::Signature.into()));

    let summary = check_batch(world.schedule(), &posting, &segment(&log)).unwrap();
    for now in 0..8 {
        world.now = now;
        let outcome = world.clone().apply(Command::Batch(summary.clone())).map(drop);
        assert_eq!(outcome, if (2..=5).contains(&now) { Ok(()) } else { Err(Rejection::OutOfTurn { signed: 3, now }) });
        assert_eq!(world.state.wants(&posting, world.time_ms()), outcome);
    }
    let slow_upload = tidewater_inbox::BatchSummary { bytes: 100_000_000, ..summary };
    assert!(world.apply(Command::Batch(slow_upload)).is_ok());
}

#[test]
fn a_batch_ends_on_a_full_checkpoint() {
    let (world, log) = unposted();
    let (schedule, posting) = (world.schedule(), world.posting(&log[4]));
    assert!(check_batch(schedule, &posting, &segment(&log[..4])).is_err());
    assert!(check_batch(schedule, &posting, &segment(&log)).is_err());
    let mut short = (*posting.checkpoint).clone();
    short.signatures.pop();
    for checkpoint in [Arc::new(short), world.certificate(VoteKind::Receipt, &log[4])] {
        assert!(BatchCheck::new(schedule, &Posting { checkpoint, ..posting.clone() }).is_err());
    }
}

#[test]
fn pieces_give_the_same_summary_and_bad_ones_change_nothing() {
    let (world, log) = unposted();
    let (schedule, posting) = (world.schedule(), world.posting(&log[5]));
    let header = SignedHeader::sign(&world.chain, &key(999), log[3].header().header);
    let forged = Arc::new(Fragment::assemble(header, None, log[3].entries().clone()).unwrap());
    let stale = Segment { certificates: vec![world.certificate(VoteKind::Receipt, &log[0])], ..segment(&log[3..]) };
    let mut check = BatchCheck::new(schedule, &posting).unwrap();
    check.add(schedule, &segment(&log[..3])).unwrap();
    for bad in [segment(&[]), segment(&log[4..]), segment(&log[2..]), segment(&[forged]), stale] {
        assert!(check.add(schedule, &bad).is_err());
    }
    check.add(schedule, &segment(&log[3..])).unwrap();
    assert_eq!(check.finish(), check_batch(schedule, &posting, &segment(&log)));
}

#[test]
fn blocks_and_batches_go_on_after_a_clock_that_jumped_is_corrected() {
    let mut world = World::new(8);
    world.run(4);
    assert_eq!(world.apply(Command::Seal { entropy: Hash::ZERO }), Err(Rejection::NotDue));
    world.now += 1_800;
    world.idle(1);
    world.now = 5;
    let height = world.state.height();
    world.run(5);
    assert_eq!((world.state.height(), world.state.block().unwrap().tip.position.slot), (height + 3, 9));
    assert!(world.blocks.is_sorted_by(|a, b| a.block.time_ms < b.block.time_ms));
}
