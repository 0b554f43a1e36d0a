//! Redundancy, repair and pacing.

use std::collections::HashSet;

use super::{ONE_WAY, World, config};
use crate::{Class, MAX_MESSAGE_BYTES, MS, SECOND};

/// Sends `count` messages from node 0 to node 1, one each 2 ms. Returns how many needed more than one trip.
fn stream(world: &mut World, class: Class, bytes: usize, count: usize) -> usize {
    for _ in 0..count {
        world.send_stamped(0, 1, class, bytes);
        world.run(2 * MS);
    }
    world.run(SECOND);
    let latencies = world.latencies(1);
    assert_eq!(latencies.len(), count);
    latencies.iter().filter(|latency| **latency > world.delay + world.jitter).count()
}

#[test]
fn a_clean_link_carries_no_redundancy_even_with_jitter() {
    let mut world = World::gateways(2);
    world.jitter = 2500;
    world.run(SECOND);
    assert_eq!(stream(&mut world, Class::Urgent, 16_000, 1000), 0);
    let stats = world.stats(0);
    assert_eq!((stats.redundant_bytes, stats.repairs, stats.probes), (0, 0, 0));
    assert!(world.bytes[&0] < 16_000 * 1000 * 105 / 100);
    assert!(world.stats(0).datagrams_received < 200, "reports are rare");
}

#[test]
fn urgent_messages_rarely_need_repair() {
    for (rate, burst, bytes) in
        [(0.05, 1.0, 16_000), (0.2, 1.0, 16_000), (0.2, 4.0, 16_000), (0.2, 1.0, 150), (0.2, 4.0, 150)]
    {
        let mut world = World::gateways(2);
        world.set_loss(rate, burst);
        stream(&mut world, Class::Urgent, bytes, 500);
        let late = stream(&mut world, Class::Urgent, bytes, 6000);
        assert!(late <= 7, "{late} late at {rate}, bursts of {burst}, {bytes} bytes");
    }
}

#[test]
fn a_quiet_link_is_ready_when_it_turns_hot() {
    for burst in [1.0, 4.0] {
        let mut world = World::gateways(8);
        world.set_loss(0.2, burst);
        for _ in 0..25 {
            (0..64).for_each(|pair| world.send_stamped(pair / 8, pair % 8, Class::Gossip, 200));
            world.run(200 * MS);
        }
        let mut late = 0;
        for node in 0..8 {
            world.latencies(node);
        }
        // Each stream ends before its first report could come back.
        for _ in 0..10 {
            (0..64).for_each(|pair| world.send_stamped(pair / 8, pair % 8, Class::Urgent, 16_000));
        }
        world.run(SECOND);
        for node in 0..8 {
            let latencies = world.latencies(node);
            assert_eq!(latencies.len(), 70);
            late += latencies.iter().filter(|latency| **latency > ONE_WAY).count();
        }
        assert!(late <= 4, "{late} of 560 late with bursts of {burst}");
    }
}

#[test]
fn redundancy_ends_with_the_loss_and_an_outage_does_not_start_it() {
    let mut world = World::gateways(2);
    world.set_loss(0.2, 1.0);
    stream(&mut world, Class::Urgent, 16_000, 500);
    world.set_loss(0.0, 1.0);
    stream(&mut world, Class::Urgent, 16_000, 1500);
    let before = world.stats(0).redundant_bytes;
    for _ in 0..5 {
        world.loss = (1.0, 1.0);
        for _ in 0..50 {
            world.send_stamped(0, 1, Class::Urgent, 16_000);
            world.run(2 * MS);
        }
        world.loss = (0.0, 0.0);
        world.run(300 * MS);
        assert_eq!(world.latencies(1).len(), 50);
    }
    assert_eq!(world.stats(0).redundant_bytes, before);
}

#[test]
fn a_lost_last_message_is_repaired_before_the_protocol_would_retry() {
    for (bytes, limit) in [(150, 55 * MS), (16_000, 65 * MS)] {
        let mut world = World::gateways(2);
        world.run(3 * SECOND + 500 * MS);
        world.send_stamped(0, 1, Class::Urgent, bytes);
        world.in_flight.clear();
        world.run(SECOND);
        let latencies = world.latencies(1);
        assert!(matches!(latencies[..], [latency] if latency <= limit), "{latencies:?}");
    }
}

#[test]
fn the_cap_limits_redundancy_and_repair_makes_up_for_it() {
    let mut capped = config(0);
    capped.link_redundancy_bytes_per_s = 2_000_000;
    let mut world = World::new([capped, config(1)]);
    world.introduce(0, 1, true);
    world.set_loss(0.1, 1.0);
    stream(&mut world, Class::Urgent, 16_000, 1000);
    let stats = world.stats(0);
    assert!(stats.blocks_capped > 0 && stats.repairs > 0);
    assert!(stats.redundant_bytes < 2_000_000 * 22 / 10, "{stats:?}");
}

#[test]
fn bulk_is_paced_and_holds_nothing_up() {
    let mut world = World::gateways(2);
    world.set_loss(0.2, 1.0);
    stream(&mut world, Class::Urgent, 16_000, 200);
    let before = world.bytes[&0];
    (0..4).for_each(|_| world.send_stamped(0, 1, Class::Bulk, MAX_MESSAGE_BYTES));
    assert!(world.bytes[&0] - before < 400_000);
    world.send_stamped(0, 1, Class::Urgent, 16_000);
    world.send_stamped(0, 1, Class::Bulk, 13_000);
    world.run(40 * MS);
    let latencies = world.latencies(1);
    assert_eq!((latencies.len(), latencies[0]), (2, ONE_WAY));
    world.run(SECOND);
    assert_eq!(world.latencies(1).len(), 4);
    assert!(world.bytes[&0] - before < 4 * MAX_MESSAGE_BYTES * 3 / 2);
}

#[test]
fn random_traffic_arrives_intact_and_at_most_once() {
    let mut world = World::gateways(2);
    world.set_loss(0.3, 2.0);
    (world.jitter, world.tape) = (20 * MS, Some(Vec::new()));
    world.run(SECOND);
    let (mut random, mut due, mut optional) = (fastrand::Rng::with_seed(2), HashSet::new(), HashSet::new());
    for _ in 0..1500 {
        let (class, scale) = (Class::ALL[random.usize(..3)], random.u32(4..18));
        let mut message = vec![0; random.usize(8..1 << scale)];
        random.fill(&mut message);
        world.send(0, 1, class, message.clone());
        if class == Class::Gossip { &mut optional } else { &mut due }.insert(message);
        world.run(4 * MS);
    }
    world.run(3 * SECOND);
    for (from, to, datagram) in world.tape.take().unwrap() {
        world.arrive(from, to, datagram);
    }
    for (_, _, message) in &world.nodes[1].inbox {
        assert!(due.remove(&message[..]) || optional.remove(&message[..]), "a message was changed or repeated");
    }
    assert_eq!(due.len(), 0);
    assert!(optional.len() < 100);
}

#[test]
fn a_very_long_link_is_not_taken_for_a_congested_one() {
    let mut world = World::gateways(2);
    world.delay = 300 * MS;
    world.set_loss(0.2, 1.0);
    world.run(3 * SECOND);
    stream(&mut world, Class::Urgent, 3000, 1);
    assert_eq!(stream(&mut world, Class::Urgent, 3000, 300), 0);
}
