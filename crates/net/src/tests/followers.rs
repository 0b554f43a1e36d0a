//! Links without priority, whose far end is slow.

use super::{Line, World, config};
use crate::{Class, MS, Micros, SECOND};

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
fn a_silent_follower_is_probed_about_five_times_a_second() {
    let mut world = followers(0.0);
    world.nodes[1].running = false;
    world.send_stamped(0, 1, Class::Bulk, 100);
    let before = world.stats(0).probes;
    world.run(8 * SECOND);
    let probes = world.stats(0).probes - before;
    assert!((35..45).contains(&probes), "{probes}");
}

/// Node 0 sends a stripe at the peak, and all that it sends is dropped for `outage` in each second. Gives the chunks' delays in ms.
fn stream(world: &mut World, seconds: u64, outage: Micros) -> Vec<Micros> {
    for _ in 0..50 * seconds {
        world.line = (world.now % SECOND < outage).then_some(Line { bytes_per_micro: 1, queue: 0, free_at: 0 });
        world.send_stamped(0, 1, Class::Bulk, 36_000);
        world.run(20 * MS);
    }
    world.line = None;
    world.run(SECOND);
    let mut delays = Vec::from_iter(world.latencies(1).iter().map(|delay| delay / MS));
    delays.sort_unstable();
    delays
}

#[test]
fn a_stream_goes_on_at_once_after_a_burst_of_it_was_dropped() {
    let mut world = followers(0.2);
    stream(&mut world, 4, 0);
    let delays = stream(&mut world, 20, 100 * MS);
    assert!(delays.len() == 1_000 && delays[990] < 200, "{} came, and 1% took {:?} ms", delays.len(), delays.get(990));
}

#[test]
#[ignore = "a benchmark"]
fn a_stream_with_dropped_bursts() {
    for outage_ms in [0, 20, 40, 60, 100, 160, 240] {
        let mut world = followers(0.2);
        stream(&mut world, 4, 0);
        let before = [world.datagrams, world.sends, world.stats(0).chokes as usize];
        let delays = stream(&mut world, 40, outage_ms * MS);
        let [p50, p90, p99] = [50, 90, 99].map(|percent| delays[delays.len() * percent / 100]);
        let [datagrams, sends] = [world.datagrams - before[0], world.sends - before[1]].map(|all| all as f64 / 2e3);
        let chokes = world.stats(0).chokes as usize - before[2];
        println!(
            "{outage_ms} ms: {} came, {p50} / {p90} / {p99} ms, {datagrams:.1} datagrams, {sends:.2} sends, {chokes} chokes",
            delays.len()
        );
    }
}
