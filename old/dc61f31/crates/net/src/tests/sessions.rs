//! Handshakes, restarts, twins and dead peers.

use tidewater_rules::{ChainId, Hash, SecretKey};

use super::{ONE_WAY, World, address, config};
use crate::{Class, Config, MS, SECOND, endpoint::Endpoint};

#[test]
fn handshakes_finish_quickly_at_a_fifth_lost() {
    for burst in [1.0, 4.0] {
        let mut world = World::new((0..101).map(config));
        world.set_loss(0.2, burst);
        for node in 1..101 {
            world.introduce(0, node, false);
            world.send_stamped(0, node, Class::Urgent, 150);
        }
        world.run(2 * SECOND);
        let mut latencies: Vec<_> = (1..101).flat_map(|node| world.latencies(node)).collect();
        latencies.sort();
        assert_eq!(latencies.len(), 100);
        assert!(latencies[50] == 3 * ONE_WAY && latencies[94] < 200 * MS, "{latencies:?}");
    }
}

#[test]
fn a_restarted_peer_is_reached_within_two_round_trips() {
    // The sender knows the address, or only learnt it when the other dialled in.
    for dialler in [0, 1] {
        let mut world = World::new([config(0), config(1)]);
        world.introduce(dialler, 1 - dialler, false);
        world.send_stamped(dialler, 1 - dialler, Class::Urgent, 8);
        world.run(SECOND);
        world.nodes[1].endpoint = Endpoint::new(config(1));
        world.latencies(1);
        for _ in 0..=(4 * ONE_WAY + ONE_WAY) / MS {
            world.send_stamped(0, 1, Class::Urgent, 150);
            world.run(MS);
        }
        assert!(world.latencies(1).len() >= 10);
    }
}

#[test]
fn a_dead_peer_costs_little_and_is_greeted_when_it_returns() {
    let mut world = World::gateways(2);
    world.run(SECOND);
    world.nodes[1].running = false;
    let flood = |world: &mut World, seconds| {
        let before = world.bytes[&0];
        for _ in 0..seconds * 500 {
            for class in [Class::Urgent, Class::Bulk, Class::Gossip] {
                world.send_stamped(0, 1, class, 16_000);
            }
            world.run(2 * MS);
        }
        world.bytes[&0] - before
    };
    assert!(flood(&mut world, 3) < 16 << 20);
    assert!(flood(&mut world, 20) < 100_000);

    world.nodes[1].endpoint = Endpoint::new(config(1));
    world.nodes[1].running = true;
    world.introduce(1, 0, true);
    world.run(5 * ONE_WAY);
    let latencies = world.latencies(1);
    assert!((1..=12).contains(&latencies.len()) && latencies.iter().all(|latency| *latency < 50 * MS), "{latencies:?}");
}

#[test]
fn two_processes_with_one_key_are_both_heard() {
    let mut world = World::new([config(0), config(1), config(1)]);
    world.introduce(0, 1, true);
    world.introduce(1, 0, true);
    world.run(SECOND);
    world.introduce(2, 0, true);
    for _ in 0..100 {
        [(1, 0), (2, 0), (0, 1)].into_iter().for_each(|(from, to)| world.send_stamped(from, to, Class::Urgent, 5000));
        world.run(200 * MS);
    }
    assert_eq!([0, 1, 2].map(|node| world.latencies(node).len()), [200, 100, 0]);
    assert!(world.stats(0).handshakes <= 3);

    world.nodes[1].running = false;
    world.run(3 * SECOND);
    world.send_stamped(0, 1, Class::Urgent, 8);
    world.run(SECOND);
    assert_eq!(world.latencies(2), [ONE_WAY]);
}

#[test]
fn priority_keeps_a_session_warm_and_strangers_are_forgotten() {
    let mut world = World::new([config(0), config(1), config(2)]);
    world.introduce(0, 1, true);
    world.introduce(2, 0, false);
    world.send_stamped(2, 0, Class::Urgent, 8);
    world.run(SECOND);
    let stranger = world.key(2);
    assert_eq!(world.nodes[0].endpoint.address_of(world.now, &stranger), Some(address(2)));
    world.run(300 * SECOND);
    assert_eq!(world.nodes[0].endpoint.address_of(world.now, &stranger), None);
    assert!(world.datagrams < 1500);

    world.send_stamped(0, 1, Class::Urgent, 8);
    world.send_stamped(2, 0, Class::Urgent, 8);
    world.run(SECOND);
    assert_eq!((world.latencies(1), world.latencies(0)), (vec![ONE_WAY], vec![3 * ONE_WAY; 2]));
}

#[test]
fn keys_are_replaced_without_losing_a_message() {
    let mut world = World::gateways(2);
    world.set_loss(0.1, 1.0);
    world.run(2 * SECOND);
    let before = world.stats(0).handshakes;
    for _ in 0..4 {
        world.send_stamped(0, 1, Class::Bulk, 4 << 20);
        for _ in 0..250 {
            (0..10).for_each(|_| world.send_stamped(0, 1, Class::Urgent, 9000));
            world.run(2 * MS);
        }
    }
    world.run(SECOND);
    assert!(world.stats(0).handshakes > before);
    assert_eq!(world.latencies(1).len(), 10_004);
}

#[test]
fn a_new_address_is_followed() {
    let mut world = World::new([config(0), config(1), config(1)]);
    for node in [1, 2] {
        world.introduce(0, node, true);
        world.run(100 * MS);
        world.send_stamped(0, node, Class::Urgent, 8);
        world.run(100 * MS);
        assert_eq!(world.latencies(node), [ONE_WAY]);
    }
}

#[test]
fn the_wrong_key_or_chain_gets_nothing() {
    let other_chain = Config::new(&SecretKey::from_seed([1; 32]), ChainId::new(Hash([8; 32])));
    let mut impostor = config(2);
    impostor.identity.key = config(1).identity.key;
    for (second, actual) in [(other_chain, config(1)), (config(2), config(1)), (impostor, config(1))] {
        let mut world = World::new([config(0), second, actual]);
        let expected = world.key(2);
        world.step(0, |endpoint, now, out| {
            endpoint.configure(now, expected, out, |peer| peer.set_addresses(&[address(1)]))
        });
        world.send(0, 2, Class::Urgent, "secret");
        world.run(15 * SECOND);
        assert_eq!((world.stats(0).handshakes, world.stats(1).handshakes, world.stats(0).messages_dropped), (0, 0, 1));
    }
}
