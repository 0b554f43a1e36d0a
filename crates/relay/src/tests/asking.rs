//! Asking for shards, and answering.

use super::*;

#[test]
fn a_gateway_that_lacks_shards_asks_others_that_are_off_duty_and_not_the_leader() {
    let schedule = schedule_of(64);
    let duty = *schedule.duty(SLOT).unwrap();
    let holders = Vec::from_iter(duty.witnesses.into_iter().chain([duty.leader]));
    let free = Vec::from_iter((0..64).filter(|id| !holders.contains(id)));
    let shards = messages(bundle(duty.leader, SLOT, &payload(1, 220_000), &holders, 64));
    let mut bench = Bench::within(free[0], schedule);
    bench.give(key(free[1]).public(), &shards[..5]);
    let wants = bench.wait(40).wants();
    assert!((3..=4).contains(&wants.len()), "{wants:?}");
    for (helper, indices) in wants {
        assert!(free.iter().any(|id| key(*id).public() == helper) && matches!(indices[..], [5..16]));
    }
}

#[test]
fn a_gateway_repairs_other_gateways_within_its_budget_and_takes_no_shard_or_request_from_a_stranger() {
    let [me, asker] = [1, 2].map(|n| (leader(SLOT) + n) % 8);
    let (mut bench, bytes, stranger) = (Bench::new(me), payload(1, 100_000), key(200).public());
    let shards = cut(leader(SLOT), SLOT, &bytes);
    assert_eq!(bench.give(stranger, &shards), Seen::default());
    assert_eq!(bench.give(key(asker).public(), &shards).delivered.len(), 1);
    let want = Message::Want { bundle: bundle(leader(SLOT), SLOT, &bytes, &[], 8).id, indices: vec![0] };
    assert_eq!(bench.tell(stranger, want.clone()), Seen::default());
    let served: usize = (0..100).map(|_| bench.tell(key(asker).public(), want.clone()).sent.len()).sum();
    assert_eq!(served, 2 * 4, "twice the stream");
}
