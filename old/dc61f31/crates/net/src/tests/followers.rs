//! Links without priority, whose far end is slow.

use super::{Line, World, config};
use crate::{Class, MS, SECOND};

/// Node 0 sends node 1, which has no priority, a shard of 15 KB every 100 ms. Returns the percentage that arrived.
fn feed(world: &mut World, seconds: usize) -> usize {
    for _ in 0..10 * seconds {
        world.send_stamped(0, 1, Class::Gossip, 15_000);
        world.run(100 * MS);
    }
    world.latencies(1).len() * 10 / seconds
}

fn followers(loss: f64) -> World {
    let mut world = World::new([0, 1].map(config));
    world.introduce(0, 1, false);
    world.set_loss(loss, 1.0);
    feed(&mut world, 30);
    world
}

#[test]
fn plain_datagrams_are_sent_once_and_never_answered() {
    let mut world = followers(0.2);
    world.run(SECOND);
    world.nodes[1].inbox.clear();
    let (follower, before) = (world.key(1), world.datagrams);
    let contents = Vec::from_iter((0..200).flat_map(|number| [number; 1_000]));
    world.step(0, |endpoint, now, out| endpoint.send_plain(now, &follower, &contents, 1_000, out));
    world.run(SECOND);
    assert_eq!(world.datagrams - before, 200);
    let arrived = &world.nodes[1].inbox;
    assert!((140..180).contains(&arrived.len()), "{}", arrived.len());
    assert!(arrived.iter().all(|(_, _, datagram)| datagram[..] == [datagram[0]; 1_000]));
}

#[test]
fn a_follower_that_answers_late_keeps_its_redundancy() {
    let mut world = followers(0.2);
    world.delay = 300 * MS;
    feed(&mut world, 8);
    let arrived = feed(&mut world, 8);
    assert!(arrived > 90, "{arrived}%");
}

#[test]
fn the_drops_of_a_long_queue_to_a_follower_bring_no_redundancy() {
    let mut world = followers(0.0);
    world.line = Some(Line { bytes_per_micro: 1, queue: 300 * MS, free_at: 0 });
    for _ in 0..2_000 {
        world.send_stamped(0, 1, Class::Gossip, 15_000);
        world.run(10 * MS);
    }
    assert_eq!(world.stats(0).redundant_bytes, 0);
}

#[test]
fn a_silent_follower_is_probed_about_once_a_second() {
    let mut world = followers(0.0);
    world.nodes[1].running = false;
    world.send_stamped(0, 1, Class::Bulk, 100);
    let before = world.stats(0).probes;
    world.run(8 * SECOND);
    let probes = world.stats(0).probes - before;
    assert!((8..16).contains(&probes), "{probes}");
}
