//! Checking shards, and making bundles of them.

use super::*;

#[test]
fn any_four_shards_give_the_bundle_once_and_the_child_its_shard() {
    let from = key(leader(SLOT)).public();
    for (length, lost) in (98_305..98_310).chain([220_000]).flat_map(|length| (0..5).map(move |lost| (length, lost))) {
        let ((mut bench, child), bytes) = (Bench::gateway(), payload(1, length));
        let mut shards = cut(leader(SLOT), SLOT, &bytes);
        let late = shards.remove(lost);
        let seen = bench.give(from, &shards);
        assert_eq!((seen.shards(), seen.delivered), (vec![(child, 0)], vec![bytes]));
        assert_eq!(bench.give(from, [&late]), Seen::default());
        bench.wait(1_000);
        assert_eq!(bench.give(from, &shards), Seen::default(), "a replay after the shards are dropped");
    }
}

#[test]
fn any_two_of_three_shards_give_a_smaller_bundle_and_three_stripes_a_shard_each() {
    let from = key(leader(SLOT)).public();
    for (length, lost) in [3_001, 3_002, 65_536].into_iter().flat_map(|length| (0..3).map(move |lost| (length, lost))) {
        let ((mut bench, child), bytes) = (Bench::gateway(), payload(1, length));
        (1..STRIPES).for_each(|stripe| drop(bench.tell(child, subscribe(stripe))));
        let mut shards = cut(leader(SLOT), SLOT, &bytes);
        shards.remove(lost);
        let seen = bench.give(from, &shards);
        let mut passed: Vec<_> = seen.shards().into_iter().map(|(_, index)| index).collect();
        passed.sort_unstable();
        assert_eq!((shards.len(), passed, seen.delivered), (2, vec![0, 1, 2], vec![bytes]));
    }
}

#[test]
fn any_eight_of_sixteen_shards_give_the_bundle_and_the_child_its_two() {
    let (schedule, bytes) = (schedule_of(64), payload(1, 220_001));
    let leader = schedule.duty(SLOT).unwrap().leader;
    let (me, child) = ((leader + 1) % 64, key(100).public());
    let stripe = (me % 5) as Stripe;
    for first in 0..16u8 {
        let (mut bench, mut bundle) = (Bench::within(me, schedule.clone()), bundle(leader, SLOT, &bytes, &[], 64));
        bench.tell(child, subscribe(stripe));
        let shard = |step: u8| Message::shards(&mut bundle, vec![(first + 3 * step) % 16], Errand::Push).unwrap();
        let seen = bench.give(key(leader).public(), &Vec::from_iter((0..8).map(shard)));
        assert_eq!(seen.shards(), [(child, 2 * stripe), (child, 2 * stripe + 1)]);
        assert_eq!(seen.delivered, std::slice::from_ref(&bytes));
    }
}

#[test]
fn forged_old_and_future_shards_go_nowhere() {
    let (bytes, other) = (payload(1, 120_000), (leader(SLOT) + 2) % 8);
    let mut altered = cut(leader(SLOT), SLOT, &bytes)[0].to_vec();
    *altered.last_mut().unwrap() ^= 1;
    let cases = [
        (cut(other, SLOT, &bytes), 1),
        (cut(other, SLOT, &payload(1, 700)), 1),
        (vec![altered.into()], 1),
        (cut(leader(SLOT - 5), SLOT - 5, &bytes), 0),
        (cut(leader(SLOT + 9), SLOT + 9, &bytes), 0),
    ];
    for (shards, junk) in cases {
        let mut bench = Bench::gateway().0;
        assert_eq!(bench.give(key(other).public(), &shards), Seen::default());
        assert_eq!(bench.relay.stats().junk, junk);
    }
}

#[test]
fn a_bad_signature_on_a_known_bundle_is_not_relayed() {
    let (mut bench, shards) = (Bench::gateway().0, cut(leader(SLOT), SLOT, &payload(1, 120_000)));
    bench.give(key(leader(SLOT)).public(), &shards[1..2]);
    let Some((Message::Shards { mut manifest, indices, errand }, data)) = Message::decode(&shards[0]) else { panic!() };
    manifest.signature.0[0] ^= 1;
    let forged = Message::Shards { manifest, indices, errand }.encode(&data);
    assert_eq!(bench.give(key(200).public(), [&forged]), Seen::default());
}

#[test]
fn wrong_parity_cannot_make_an_honest_node_send_junk() {
    let shards = cut(leader(SLOT), SLOT, &payload(1, 120_000));
    let Some((Message::Shards { mut manifest, .. }, _)) = Message::decode(&shards[0]) else { panic!() };
    manifest.leaves[0] = [0; 16];
    manifest.signature = key(leader(SLOT)).sign(Purpose::Relay, schedule().chain(), &manifest.id().0);
    let signed = |index: Stripe| {
        let data = Message::decode(&shards[usize::from(index)]).unwrap().1;
        Message::Shards { manifest: manifest.clone(), indices: vec![index], errand: Errand::Push }.encode(&data)
    };
    let seen = Bench::gateway().0.give(key(leader(SLOT)).public(), &Vec::from_iter((1..5).map(signed)));
    assert_eq!((seen.delivered.len(), seen.sent), (1, Vec::new()));
}

#[test]
fn a_wrong_clock_is_overruled_by_the_running_slot() {
    let (mut bench, bytes) = (Bench::gateway().0, payload(1, 700));
    bench.now.unix_ms += 3_600_000;
    bench.relay.set_slot(SLOT);
    assert_eq!(bench.give(key(leader(SLOT)).public(), &cut(leader(SLOT), SLOT, &bytes)).delivered, [bytes]);
}

#[test]
fn a_leader_gets_conflicting_bundles_delivered_up_to_its_rate() {
    let (mut bench, from) = (Bench::gateway().0, key(leader(SLOT)).public());
    let flood: Vec<Bytes> = (0..300).flat_map(|seed| cut(leader(SLOT), SLOT, &payload(seed, 100))).collect();
    assert_eq!(bench.give(from, &flood).delivered.len(), 200);
    let next = cut(leader(SLOT + 1), SLOT + 1, &payload(0, 100));
    assert_eq!(bench.give(from, &next).delivered.len(), 1, "another slot has its own rate");
}
