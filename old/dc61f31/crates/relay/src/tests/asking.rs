//! Asking for shards, and answering.

use super::*;

/// The stripes that a follower is pushed while all is well, and its standby.
fn stripes() -> (Vec<usize>, usize) {
    let standby = usize::from(standby_stripe(&key(100).public()));
    ((0..5).filter(|stripe| *stripe != standby).collect(), standby)
}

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
fn a_follower_asks_its_standby_for_what_is_missing_and_repairs_within_its_budget() {
    let ((mut bench, parents), (pushed, standby)) = (Bench::follower(), stripes());
    let bytes = payload(1, 100_000);
    let shards = cut(leader(SLOT), SLOT, &bytes);
    assert_eq!(bench.give(key(200).public(), &shards), Seen::default(), "a stranger starts no bundle");
    pushed[..3].iter().for_each(|n| drop(bench.give(parents[*n], [&shards[*n]])));
    assert_eq!(bench.wait(65).wants(), [(parents[standby], vec![standby as u8])]);

    let (early, id) = (key(200).public(), bundle(leader(SLOT), SLOT, &bytes, &[], 8).id);
    let want = Message::Want { bundle: id, indices: vec![pushed[3] as u8] };
    assert_eq!(bench.tell(early, want.clone()), Seen::default());
    let seen = bench.give(parents[standby], [&shards[standby]]);
    assert_eq!((seen.shards(), seen.delivered), (vec![(early, pushed[3] as u8)], vec![bytes]));
    let served: usize = (0..100).map(|_| bench.tell(early, want.clone()).sent.len()).sum();
    assert_eq!(1 + served, 3 * 4, "three times the stream");
}

#[test]
fn the_standby_is_pushed_while_another_parent_is_late_and_only_then() {
    let ((mut bench, parents), (pushed, standby)) = (Bench::follower(), stripes());
    let mut seeds = 0..;
    let mut parts_when_fed_by = |stripes: &[usize]| {
        let mut parts = Vec::new();
        for seed in seeds.by_ref().take(12) {
            let shards = cut(leader(SLOT), SLOT, &payload(seed, 100_000));
            stripes.iter().for_each(|n| drop(bench.give(parents[*n], [&shards[*n]])));
            let asked = bench.wait(25).subscriptions().into_iter();
            parts.extend(asked.filter(|(_, stripe, _)| usize::from(*stripe) == standby).map(|(.., part)| part));
        }
        parts.dedup();
        parts
    };
    assert_eq!(parts_when_fed_by(&pushed), []);
    assert_eq!(parts_when_fed_by(&[&pushed[1..], &[standby]].concat()), [Part::Leaf]);
    assert_eq!(parts_when_fed_by(&[0, 1, 2, 3, 4]), [Part::Standby]);
}

#[test]
fn a_follower_that_is_far_behind_takes_no_stripe_and_asks_for_none() {
    let ((mut bench, parents), (pushed, _)) = (Bench::follower(), stripes());
    bench.relay.set_far_behind(true);
    bench.give(parents[pushed[0]], [&cut(leader(SLOT), SLOT, &payload(1, 100_000))[pushed[0]]]);
    let seen = bench.wait(100);
    assert_eq!(seen.wants(), []);
    assert_eq!(seen.subscriptions(), Vec::from_iter((0..5).map(|n| (parents[n], n as Stripe, Part::Resting))));
}

#[test]
fn a_follower_whose_parents_are_all_slow_stops_asking_and_keeps_them() {
    let ((mut bench, parents), mut asked) = (Bench::follower(), Vec::new());
    for seed in 0..30 {
        let shards = cut(leader(SLOT), SLOT, &payload(seed, 100_000));
        bench.give(parents[0], [&shards[0]]);
        let is_restless = |seen: Seen| {
            !seen.wants().is_empty() || seen.subscriptions().iter().any(|(to, n, _)| *to != parents[usize::from(*n)])
        };
        asked.push(is_restless(bench.wait(75)) | is_restless(bench.wait(75)));
        (1..5).for_each(|n| drop(bench.give(parents[n], [&shards[n]])));
    }
    assert!(asked[0] && !asked[15..].contains(&true), "{asked:?}");
}

#[test]
fn a_follower_that_reads_late_gives_its_peers_that_much_longer() {
    let ((mut bench, parents), bytes) = (Bench::follower(), payload(1, 100_000));
    let shards = cut(leader(SLOT), SLOT, &bytes);
    let asks = |bench: &mut Bench, tenths| {
        let sent = (0..tenths).flat_map(|_| bench.wait(100).sent);
        sent.filter(|(_, sent)| matches!(sent, Message::Want { .. } | Message::Subscribe { .. })).count()
    };
    bench.relay.set_read_delay(2_000 * MS);
    bench.give(parents[0], [&shards[0]]);
    assert_eq!(asks(&mut bench, 19), 0);
    assert!(bench.relay.deadline() > bench.now.at.micros());
    assert_eq!(bench.give(parents[1], &shards[1..4]).delivered, [bytes]);
    assert!(asks(&mut bench, 19) > 0, "parents that stay silent are still replaced");
}

#[test]
fn a_follower_that_lacks_shards_of_every_bundle_soon_asks_for_few() {
    let ((mut bench, parents), mut asks) = (Bench::follower(), Vec::new());
    for seed in 0..240 {
        let shards = cut(leader(SLOT), SLOT, &payload(seed, 100_000));
        (0..2).for_each(|n| drop(bench.give(parents[n], [&shards[n]])));
        asks.push(bench.wait(25).sent.iter().filter(|(_, sent)| matches!(sent, Message::Want { .. })).count());
    }
    let (first, later) = (asks[..40].iter().sum::<usize>(), asks[40..].iter().sum::<usize>());
    assert!((96..=106).contains(&first) && (48..=52).contains(&later), "{first} then {later}");
}

/// What a gateway sends to 100 followers that ask for every place and every shard, in streams, once 9 MB/s have flowed
/// for two seconds.
fn streams_to_greedy_followers(gateways: u32, on_duty: bool) -> f64 {
    let schedule = schedule_of(gateways);
    let leader = schedule.duty(SLOT).unwrap().leader;
    let (me, followers) = ((leader + 1) % gateways, Vec::from_iter((1_000..1_100).map(|n| key(n).public())));
    let (mut bench, mut before) = (Bench::within(me, schedule), 0);
    for round in 0..30 {
        before = if round == 20 { bench.relay.stats().bytes_sent } else { before };
        let bundle = bundle(leader, SLOT, &payload(round, 900_000), &Vec::from_iter(on_duty.then_some(me)), gateways);
        let want = |stripe| Message::Want { bundle: bundle.id, indices: bundle.on_stripe(stripe).collect() };
        let wants = Vec::from_iter((0..STRIPES).map(want));
        bench.give(key(leader).public(), &messages(bundle));
        for (follower, stripe) in followers.iter().zip((0..STRIPES).cycle()) {
            bench.tell(*follower, subscribe(stripe));
            bench.tell(*follower, wants[usize::from(stripe)].clone());
        }
        bench.wait(100);
    }
    ((bench.relay.stats().bytes_sent - before) as f64 / 9e6 * 20.0).round() / 20.0
}

#[test]
fn followers_cost_a_gateway_a_fixed_share_of_a_fast_stream_and_least_on_duty() {
    for (gateways, on_duty, most) in [(8, true, 1.75), (64, false, 0.75), (64, true, 0.25)] {
        let streams = streams_to_greedy_followers(gateways, on_duty);
        assert!((0.8 * most..=most).contains(&streams), "{streams} among {gateways}, on duty: {on_duty}");
    }
}

#[test]
fn an_overloaded_follower_rests_for_a_while_and_goes_on_feeding_its_share_of_children() {
    let (mut bench, home) = (Bench::follower().0, home_stripe(&key(100).public()));
    followers(home, false).take(8).for_each(|child| drop(bench.tell(child, subscribe(home))));
    bench.wait(100);
    bench.relay.shed_load(bench.now);
    let rests = |seen: Seen| Vec::from_iter(seen.subscriptions().iter().map(|(.., part)| *part == Part::Resting));
    assert_eq!((rests(bench.wait(0)), bench.relay.stats().children), (vec![true; 4], 5));
    assert_eq!(rests(bench.wait(250))[..4], [false; 4]);

    bench.relay.shed_load(bench.now);
    bench.wait(500);
    assert_eq!(bench.relay.stats().children, 5);
    bench.relay.shed_load(bench.now);
    assert_eq!(bench.relay.stats().children, 0, "the third time in a row");
}
