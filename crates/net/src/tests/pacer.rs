//! The budget for a node's line: finding its rate, and who is served first.

use tidewater_rules::PublicKey;

use super::{Line, ONE_WAY, World, config, links::linked};
use crate::{
    Class, Config, Effort, MS, Micros,
    distance::{Delays, DeliverySample},
    pacer::{Evidence, Pacer},
};

/// Node 0 has a line of so many MB a second, with a queue of 50 ms, and seven peers.
pub fn behind_a_line(bytes_per_micro: u64, first: Config) -> World {
    let mut world = World::new([first].into_iter().chain((1..8).map(config)));
    for peer in 1..8 {
        world.introduce(0, peer, true);
        world.introduce(peer, 0, true);
    }
    world.line = Some(Line { bytes_per_micro, queue: 50 * MS, free_at: 0 });
    world.run(500 * MS);
    world
}

pub fn found_rate(world: &World) -> Option<u64> {
    world.nodes[0].endpoint.shared.pacer.lock().line_bytes_per_s()
}

/// Every 5 ms each peer is sent a vote, and `more` happens. Returns the votes' delays in order of size.
pub fn vote(world: &mut World, span: Micros, mut more: impl FnMut(&mut World, u64)) -> Vec<Micros> {
    for round in 0..span / (5 * MS) {
        (1..8).for_each(|peer| world.send_stamped(0, peer, Class::Urgent, 500));
        more(world, round);
        world.run(5 * MS);
    }
    let mut delays = Vec::new();
    for peer in 1..8 {
        world.nodes[peer].inbox.retain(|(_, _, message)| message.len() == 500);
        delays.extend(world.latencies(peer).into_iter().map(|latency| latency - ONE_WAY));
    }
    delays.sort();
    delays
}

/// 10 MB a second.
fn relay(world: &mut World, round: u64) {
    world.send_stamped(0, 1 + round as usize % 7, Class::Gossip, 50_000);
}

#[test]
fn plain_datagrams_wait_behind_redundancy_but_not_for_ever() {
    let mut pacer = Pacer::new(Some(1_000_000));
    assert!(pacer.admits_plain(0, 0, 1_000));
    // By then those bytes are within the assured share.
    let now = 10 * MS;
    pacer.grant(now, crate::pacer::Tier::Redundancy, 0, 100, 1_000);
    assert_eq!([0, 20 * MS, 20 * MS].map(|waited| pacer.admits_plain(now, waited, 1_000)), [false, true, false]);
}

#[test]
fn a_full_line_is_measured_and_then_keeps_votes_ahead_of_the_relay() {
    let cases = [(0.0, 50 * MS), (0.2, 100 * MS)];
    for (seed, (loss, p99_ceiling)) in (0..16).flat_map(|seed| cases.map(|case| (seed, case))) {
        let mut world = behind_a_line(5, config(0));
        world.random.seed(seed);
        world.set_loss(loss, 1.0);
        vote(&mut world, 2_000 * MS, |_, _| {});
        assert_eq!(found_rate(&world), None);
        vote(&mut world, 2_000 * MS, relay);
        let before = world.bytes[&0];
        let delays = vote(&mut world, 4_000 * MS, relay);
        let (rate, sent) = (found_rate(&world).unwrap(), world.bytes[&0] - before);
        assert!((4_000_000..6_000_000).contains(&rate), "{rate}");
        assert!((16_000_000..21_000_000).contains(&sent), "{sent} bytes in 4 s");
        let (p50, p99) = (delays[delays.len() / 2], delays[delays.len() * 99 / 100]);
        assert!(p50 < 15 * MS && p99 < p99_ceiling, "{p50} and {p99} at a loss of {loss}, seed {seed}");
    }
}

/// As when a gateway that has restarted copies its backlog to the witnesses.
#[test]
fn a_flood_of_a_line_with_a_short_queue_is_found_and_its_repairs_hold_up_nothing_for_long() {
    let (mut world, peers) = (linked(8), Vec::from_iter(1..8));
    world.line = Some(Line { bytes_per_micro: 1, queue: 7 * MS, free_at: 0 });
    for round in 0..200 {
        world.post_stamped(0, &[1 + round % 7], Effort::Light, if round < 100 { 100 } else { 50_000 });
        world.run(6 * MS);
    }
    let limit = world.nodes[0].endpoint.shared.pacer.lock().limit_bytes_per_s(world.now);
    assert!(limit.is_some_and(|rate| (500_000..1_500_000).contains(&rate)), "{limit:?}");
    world.run(1_200 * MS);
    peers.iter().for_each(|peer| _ = world.latencies(*peer));
    world.post_stamped(0, &peers, Effort::Sure, 12_000);
    world.run(700 * MS);
    let has_it = |peer: &&usize| world.nodes[**peer].inbox.iter().any(|(.., message)| message.len() == 12_000);
    assert_eq!(peers.iter().filter(has_it).count(), 7);
}

#[test]
fn a_stated_line_is_never_overrun() {
    let mut world = behind_a_line(5, Config { line_bytes_per_s: Some(5_000_000), ..config(0) });
    assert_eq!(found_rate(&world), Some(5_000_000));
    let delays = vote(&mut world, 3_000 * MS, |world, round| {
        relay(world, round);
        world.send_stamped(0, 1, Class::Bulk, 200_000);
    });
    assert!(delays.len() > 4_150 && *delays.last().unwrap() < 8 * MS, "{:?}", delays.last());
}

#[test]
fn a_line_that_has_widened_is_soon_used_again() {
    let mut world = behind_a_line(5, config(0));
    vote(&mut world, 2_000 * MS, relay);
    assert!(found_rate(&world).is_some());
    world.line = None;
    let flood = |world: &mut World, round| (0..3).for_each(|n| relay(world, round + n));
    vote(&mut world, 2_000 * MS, flood);
    assert_eq!(found_rate(&world), None);
}

#[test]
fn peers_that_stutter_do_not_make_the_line_look_full() {
    let mut world = behind_a_line(100, config(0));
    vote(&mut world, 500 * MS, relay);
    vote(&mut world, 5_000 * MS, |world, round| {
        relay(world, round);
        // Five of the seven read nothing for 300 ms of each 400.
        let resume_at = world.now.next_multiple_of(400 * MS) - 100 * MS;
        let held = world.in_flight.extract_if(.., |(due, _), (_, to, _)| *to > 2 && *due < resume_at);
        let held: Vec<_> = held.map(|((_, order), datagram)| ((resume_at, order), datagram)).collect();
        world.in_flight.extend(held);
        assert_eq!(found_rate(world), None);
    });
}

/// As when the nodes share a machine that has too few cores for them.
#[test]
fn peers_that_are_all_short_of_processor_time_do_not_make_the_line_look_full() {
    let mut world = behind_a_line(100, config(0));
    vote(&mut world, 500 * MS, relay);
    let mut sent_before = world.datagrams;
    vote(&mut world, 5_000 * MS, |world, round| {
        relay(world, round);
        // Each peer reads late, by a time of its own.
        let fresh = world.in_flight.extract_if(.., |(_, order), (from, ..)| *from == 0 && *order >= sent_before);
        let late: Vec<_> = fresh.map(|((due, order), sent)| ((due + sent.1 as u64 * 30 * MS, order), sent)).collect();
        world.in_flight.extend(late);
        sent_before = world.datagrams;
        assert_eq!(world.nodes[0].endpoint.shared.pacer.lock().limit_bytes_per_s(world.now), None);
    });
}

#[test]
fn redundancy_does_not_shut_the_relay_out() {
    let mut world = behind_a_line(2, Config { line_bytes_per_s: Some(2_000_000), ..config(0) });
    world.set_loss(0.2, 1.0);
    vote(&mut world, 2_000 * MS, |_, _| {});
    let mut arrived = 0;
    vote(&mut world, 3_000 * MS, |world, round| {
        if round % 20 == 0 {
            world.send_stamped(0, 1, Class::Bulk, 20_000);
        }
        arrived += world.nodes[1].inbox.extract_if(.., |(_, _, message)| message.len() == 20_000).count();
    });
    assert!(arrived >= 27, "{arrived} of 30");
}

#[test]
fn bursts_on_a_line_that_mostly_idles_are_not_taken_for_its_rate() {
    let mut world = behind_a_line(2, config(0));
    for _ in 0..100 {
        // Each datagram waits behind 25 KB that the budget does not see, such as answers to clients.
        world.line.as_mut().unwrap().wait(world.now, 25_000);
        (1..8).for_each(|peer| world.send_stamped(0, peer, Class::Urgent, 2_500));
        world.run(50 * MS);
        assert_eq!(found_rate(&world), None);
    }
}

/// The limit of a line that was full at 2.5 MB/s, after three periods in which so much is `sent` and only 7,000 bytes are reported.
fn limit_after(sent: [usize; 3], queue: Micros, missing_bytes: usize) -> u64 {
    let (mut pacer, mut now) = (Pacer::new(None), 0);
    let mut period = |sent_bytes: usize, carried_bytes: usize, missing_bytes: usize, queueing: Micros| {
        pacer.settle(now, sent_bytes, sent_bytes, true);
        for peer in (1..=5).map(|n| PublicKey([n; 32])) {
            let (delays, carried_bytes) =
                (Delays { added: queueing, queueing, round_trip: 10 * MS }, carried_bytes / 5);
            let sample = DeliverySample { arrived_bytes: carried_bytes, missing_bytes: missing_bytes / 5 };
            pacer.hear(now, Evidence { peer, delays, sample, carried_bytes });
        }
        now += 50 * MS;
        pacer.limit_bytes_per_s(now)
    };
    (0..5).for_each(|_| _ = period(250_000, 125_000, 0, 40 * MS));
    (0..5).for_each(|_| _ = period(7_000, 7_000, 0, 0));
    for sent_bytes in sent {
        period(sent_bytes, 7_000, missing_bytes, queue);
    }
    period(7_000, 40_000, 0, 0).unwrap()
}

#[test]
fn a_measured_line_is_found_to_have_slowed_down_only_by_drops_or_a_long_queue() {
    // The reports have yet to cover the burst, as when a gateway that has stepped aside passes on a parcel.
    let (burst, flood) = ([7_000, 7_000, 40_000], [40_000; 3]);
    assert!(limit_after(burst, 14 * MS, 0) > 1_500_000 && limit_after(burst, 14 * MS, 7_000) > 1_500_000);
    assert!(limit_after(flood, 14 * MS, 33_000) < 200_000 && limit_after(flood, 60 * MS, 0) < 200_000);
}

#[test]
fn links_that_get_longer_are_not_taken_for_a_full_line_and_hide_none() {
    for (step, jitter, loss) in [(40 * MS, 0, 0.0), (150 * MS, 0, 0.0), (60 * MS, 4 * MS, 0.0), (60 * MS, MS, 0.1)] {
        let mut world = behind_a_line(5, config(0));
        world.jitter = jitter;
        world.set_loss(loss, 1.0);
        let light = |world: &mut World, round: u64| world.send_stamped(0, 1 + round as usize % 7, Class::Urgent, 4_000);
        vote(&mut world, 2_000 * MS, light);
        world.delay += step;
        vote(&mut world, 2_000 * MS, light);
        let delays = vote(&mut world, 3_000 * MS, |world, round| {
            light(world, round);
            let limit = world.nodes[0].endpoint.shared.pacer.lock().limit_bytes_per_s(world.now);
            assert_eq!(limit, None, "at {} after a step of {step}", world.now);
        });
        assert!(delays[delays.len() / 2] < step + 10 * MS);
        // The figure is rough on long links.
        let mut is_found = false;
        vote(&mut world, 3_000 * MS, |world, round| {
            relay(world, round);
            is_found |= found_rate(world).is_some_and(|rate| (3_000_000..6_000_000).contains(&rate));
        });
        assert!(is_found, "{step}");
    }
}
