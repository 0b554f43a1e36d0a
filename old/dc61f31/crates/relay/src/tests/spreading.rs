//! From the leader to the gateways.

use super::*;
use crate::gateways::stripe_of;

/// The leader among so many gateways, and the holders of its slot.
fn leader_among(gateways: u32) -> (Bench, Vec<u32>) {
    let schedule = schedule_of(gateways);
    let duty = *schedule.duty(SLOT).unwrap();
    (Bench::within(duty.leader, schedule), duty.witnesses.into_iter().chain([duty.leader]).collect())
}

fn publish(leader: &mut Bench, bytes: Bytes, holders: &[u32]) -> Seen {
    leader.relay.publish(leader.now, SLOT, bytes, holders).unwrap();
    leader.seen()
}

#[test]
fn each_shard_has_a_spreader_of_its_own_that_reaches_all_who_lack_the_bundle() {
    let (mut leader, holders) = leader_among(64);
    let spreaders = publish(&mut leader, payload(1, 220_000), &holders).spreaders();
    assert_eq!(spreaders.len(), 10);
    for (place, (spreader, to)) in spreaders.iter().enumerate() {
        assert!(spreaders[..place].iter().all(|(other, _)| other != spreader));
        let reached = |id: &u32| to.contains(id) || key(*id).public() == *spreader;
        assert!((0..64).all(|id| reached(&id) != holders.contains(&id)));
    }
}

#[test]
fn a_gateway_that_has_seen_shards_go_missing_spreads_more_but_at_most_twice_the_bundle() {
    let (mut bench, holders) = leader_among(64);
    let earlier = schedule_of(64).duty(SLOT - 1).unwrap().leader;
    for seed in 0..40 {
        let shards = messages(bundle(earlier, SLOT - 1, &payload(seed, 220_000), &[], 64));
        bench.give(key(earlier).public(), &shards[..3]);
        bench.wait(100);
    }
    assert_eq!(publish(&mut bench, payload(1, 220_000), &holders).spreaders().len(), 16);
}

#[test]
fn however_many_gateways_ask_the_leader_it_sends_the_bundle_once_more_at_most() {
    let (mut leader, holders) = leader_among(64);
    let sent = publish(&mut leader, payload(1, 220_000), &holders).sent;
    let (_, Message::Shards { manifest, .. }) = &sent[0] else { panic!("a shard") };
    let want = Message::Want { bundle: manifest.id(), indices: (0..16).collect() };
    let answers = (0..64).cycle().take(200).map(|asker| leader.tell(key(asker).public(), want.clone()));
    let answers = Vec::from_iter(answers.filter(|answer| !answer.sent.is_empty()));
    assert!(answers.iter().all(|answer| answer.spreaders()[0].1.len() >= 52), "each asker spreads its answer");
    let indices = answers.iter().flat_map(Seen::shards).map(|(_, index)| index);
    assert!(indices.eq((8..16).rev()));
}

#[test]
fn publishing_costs_nothing_until_a_holder_has_followers() {
    let (mut bench, holders) = (Bench::new(leader(SLOT)), Vec::from_iter(0..8));
    let publish = |bench: &mut Bench, seed| {
        bench.relay.publish(bench.now, SLOT, payload(seed, 120_000), &holders).unwrap();
        bench.seen()
    };
    assert_eq!(publish(&mut bench, 1), Seen::default());
    let feeder = key((leader(SLOT) + 1) % 8).public();
    bench.tell(feeder, Message::Feeding);
    assert_eq!(publish(&mut bench, 2).spreaders(), vec![(feeder, Vec::new()); 5]);
    bench.wait(3_000);
    assert_eq!(publish(&mut bench, 3), Seen::default());
}

#[test]
fn more_followers_cost_the_leader_nothing() {
    let [few, many] = [100, 400].map(|followers| {
        let mut bench = Bench::new(leader(SLOT));
        for (follower, stripe) in (1_000..1_000 + followers).flat_map(|n| (0..STRIPES).map(move |stripe| (n, stripe))) {
            bench.tell(key(follower).public(), subscribe(stripe));
        }
        let before = bench.relay.stats().bytes_sent;
        bench.relay.publish(bench.now, SLOT, payload(1, 12_000), &[]).unwrap();
        bench.relay.stats().bytes_sent - before
    });
    assert!(few > 0 && many <= few, "{few} then {many}");
}

#[test]
fn a_weak_gateway_gets_its_shards_and_spreads_none() {
    let (mut bench, weak) = (Bench::new(leader(SLOT)), (leader(SLOT) + 1) % 8);
    bench.relay.set_weak(vec![weak]);
    let spreaders =
        Vec::from_iter((0..8).flat_map(|seed| publish(&mut bench, payload(seed, 120_000), &[]).spreaders()));
    assert_eq!(spreaders.len(), 8 * 6);
    assert!(spreaders.iter().all(|(spreader, to)| *spreader != key(weak).public() && to.contains(&weak)));
}

#[test]
fn only_the_leader_can_make_a_gateway_spread_and_then_each_shard_once() {
    let [me, asker, third] = [1, 2, 3].map(|n| (leader(SLOT) + n) % 8);
    let spread = |from: u32, to: Vec<u32>| {
        // No shard is a spare one, which would be held back.
        let cut = Cut { slot: SLOT, data_shards: 4, spread_shards: 4, holders: &[] };
        let mut bundle = Bundle::cut(&key(leader(SLOT)), schedule().chain(), &payload(1, 120_000), cut);
        let ask = |index: u8| Message::shards(&mut bundle, vec![index % 5], Errand::Spread { to: to.clone() }).unwrap();
        Bench::new(me).give(key(from).public(), &Vec::from_iter((0..10).map(ask))).sent.len()
    };
    assert_eq!(spread(leader(SLOT), vec![third]), 5);
    assert_eq!(spread(leader(SLOT), [third, asker].repeat(20)), 10);
    assert_eq!(spread(asker, vec![third]), 0);
    assert_eq!(spread(100, vec![third]), 0);
}

#[test]
fn publishing_is_refused_out_of_turn_and_out_of_bounds() {
    let Bench { mut relay, now } = Bench::new(leader(SLOT));
    for (slot, length) in [(SLOT + 1, 10), (Slot::MAX, 10), (SLOT, 0), (SLOT, MAX_BUNDLE_BYTES + 1)] {
        assert!(relay.publish(now, slot, vec![0; length].into(), &[]).is_err());
    }
    assert_eq!(relay.poll(), None);
}

#[test]
fn among_many_a_witness_gets_only_the_shards_that_it_feeds_and_asks_for_no_more() {
    let (mut leader, holders) = leader_among(64);
    let (witness, from, child) = (holders[0], holders[holders.len() - 1], key(100).public());
    let (stripe, bytes) = (witness % 5, payload(1, 220_000));
    leader.tell(key(witness).public(), Message::Feeding);
    let named =
        publish(&mut leader, bytes.clone(), &holders).spreaders().into_iter().map(|(_, to)| to.contains(&witness));
    assert!(named.eq((0..10).map(|index| index / 2 == stripe)));

    let shards = messages(bundle(from, SLOT, &bytes, &holders, 64));
    let mut bench = Bench::within(witness, schedule_of(64));
    bench.tell(child, subscribe(stripe as Stripe));
    bench.give(key(from).public(), [&shards[2 * stripe as usize]]);
    let [(_, wanted)] = &bench.wait(50).wants()[..] else { panic!("one request") };
    assert_eq!(*wanted, [2 * stripe as u8 + 1]);
    assert_eq!(bench.give(key(from).public(), [&shards[2 * stripe as usize + 1]]).shards().len(), 2);
    assert!((0..12).all(|_| bench.wait(100).wants().is_empty()) && bench.relay.stats().incomplete == 0);
}

#[test]
fn among_many_a_spreader_serves_first_those_whose_followers_wait_for_its_shard() {
    let leader = schedule_of(20).duty(SLOT).unwrap().leader;
    let mut others = Vec::from_iter((0..20).filter(|id| *id != leader));
    let mut spreader = Bench::within(others.remove(0), schedule_of(20));
    let last_of = |stripe| *others.iter().rfind(|id| stripe_of(**id) == stripe).unwrap();
    for feeder in [last_of(2), last_of(3)] {
        spreader.tell(key(feeder).public(), Message::Feeding);
    }
    let mut bundle = bundle(leader, SLOT, &payload(1, 200_000), &[], 20);
    let index = bundle.on_stripe(3).start;
    let errand = Message::shards(&mut bundle, vec![index], Errand::Spread { to: others.clone() }).unwrap();
    let seen = spreader.give(key(leader).public(), [&errand]);

    let first = last_of(3);
    others.sort_by_key(|id| *id != first);
    assert_eq!(seen.shards(), Vec::from_iter(others.iter().map(|id| (key(*id).public(), index))));
}

/// Makes a relay believe that its links lose nothing.
fn on_clean_links(mut bench: Bench) -> Bench {
    bench.relay.inbox.loss.add(4_000, 0, 0);
    bench
}

#[test]
fn on_clean_and_wide_lines_each_shard_fills_one_send() {
    let (leader, holders) = leader_among(64);
    let mut leader = on_clean_links(leader);
    leader.relay.publish(leader.now, SLOT, payload(1, 236 << 10), &holders).unwrap();
    let sends = std::iter::from_fn(|| leader.relay.poll()).flat_map(|output| match output {
        Output::Parcel(parcel) => parcel.code(),
        _ => Vec::new(),
    });
    assert_eq!(Vec::from_iter(sends.map(|send| send.contents.len() / send.each_bytes)), [54; 5]);
    leader.relay.set_line(Some(30_000_000));
    assert_eq!(publish(&mut leader, payload(2, 236 << 10), &holders).spreaders().len(), 10);
}

/// Gives a gateway the spare shard of a bundle to spread to `to`. Returns whom it sends that at once, and the data shards.
fn give_spare(bench: &mut Bench, seed: u64, to: &[u32]) -> (Vec<(PublicKey, u8)>, Vec<Bytes>) {
    let mut bundle = bundle(leader(SLOT), SLOT, &payload(seed, 120_000), &[], 8);
    let errand = Message::shards(&mut bundle, vec![4], Errand::Spread { to: to.to_vec() }).unwrap();
    (bench.give(key(leader(SLOT)).public(), [&errand]).shards(), messages(bundle)[..4].to_vec())
}

#[test]
fn a_spare_shard_goes_only_to_feeders_until_another_is_late() {
    let [me, feeder, plain] = [1, 2, 3].map(|n| (leader(SLOT) + n) % 8);
    let [to_feeder, to_plain] = [feeder, plain].map(|id| (key(id).public(), 4));
    let mut bench = on_clean_links(Bench::new(me));
    bench.tell(to_feeder.0, Message::Feeding);

    let (sent, data) = give_spare(&mut bench, 1, &[feeder, plain]);
    assert_eq!((sent, bench.give(to_plain.0, &data).delivered.len()), (vec![to_feeder], 1));
    assert_eq!(bench.wait(200).shards(), []);

    let (sent, data) = give_spare(&mut bench, 2, &[feeder, plain]);
    assert_eq!((sent, bench.give(to_plain.0, &data[1..]).delivered.len()), (vec![to_feeder], 1));
    assert!(bench.relay.deadline() < bench.now.at.micros() + 35 * MS);
    assert_eq!(bench.wait(35).shards(), [to_plain]);

    assert_eq!(give_spare(&mut bench, 3, &[feeder, plain]).0, [to_feeder, to_plain]);
}

#[test]
fn on_lossy_links_only_a_small_bundles_spare_shard_goes_to_all_at_once() {
    let [me, plain] = [1, 2].map(|n| (leader(SLOT) + n) % 8);
    let (mut bench, mut small) = (Bench::new(me), bundle(leader(SLOT), SLOT, &payload(2, 9_000), &[], 8));
    assert_eq!(give_spare(&mut bench, 1, &[plain]).0, []);
    assert_eq!(bench.wait(45).shards(), [(key(plain).public(), 4)]);
    let errand = Message::shards(&mut small, vec![2], Errand::Spread { to: vec![plain] });
    assert_eq!(bench.give(key(leader(SLOT)).public(), &errand).shards(), [(key(plain).public(), 2)]);
}

#[test]
fn a_leader_among_many_leaves_all_but_a_few_of_its_tiny_bundles_to_spreaders() {
    let (mut leader, holders) = leader_among(64);
    let sends = [0, 1, 2, 3, 4, 5].map(|seed| {
        leader.wait(20);
        publish(&mut leader, payload(seed, 1_000), &holders).sent.len()
    });
    assert_eq!(sends, [53, 6, 6, 6, 6, 53]);
}
