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

/// The delay's p99 in ms, and each chunk's datagrams and sends, with such an `outage` at 20% loss.
fn with_dropped_bursts(outage: Micros) -> (Micros, f64, f64) {
    let mut world = followers(0.2);
    stream(&mut world, 4, 0);
    let before = [world.datagrams, world.sends];
    let delays = stream(&mut world, 20, outage);
    assert_eq!(delays.len(), 1_000);
    (delays[990], (world.datagrams - before[0]) as f64 / 1e3, (world.sends - before[1]) as f64 / 1e3)
}

#[test]
fn a_stream_goes_on_at_once_after_a_burst_of_it_was_dropped() {
    let (p99_ms, ..) = with_dropped_bursts(100 * MS);
    assert!(p99_ms < 200, "{p99_ms}");
}

#[test]
fn a_dropped_burst_is_not_taken_for_a_driver_that_cuts_sends() {
    let (.., sends) = with_dropped_bursts(100 * MS);
    assert!(sends < 2.2, "{sends}");
}

#[test]
fn a_dropped_chunk_costs_its_repair_and_brings_the_others_no_parity() {
    let [(_, calm, _), (_, dropping, _)] = [0, 40 * MS].map(with_dropped_bursts);
    // Two chunks in fifty are sent again, with the parity of a repair.
    assert!(dropping < 1.065 * calm, "{dropping} against {calm}");
}

#[test]
fn a_chunk_that_falls_short_is_repaired_in_one_round_trip_however_that_varies() {
    let mut world = followers(0.2);
    world.jitter = 15 * MS;
    for _ in 0..400 {
        world.send_stamped(0, 1, Class::Bulk, 170_000);
        world.run(100 * MS);
    }
    let late = world.latencies(1).into_iter().skip(50).filter(|delay| *delay > 70 * MS).count();
    assert!(late <= 7, "{late} of 350");
}

#[test]
fn a_stream_passes_a_driver_that_does_cut_sends() {
    for passed in [0, 1] {
        let mut world = followers(0.2);
        world.segments_passed = Some(passed);
        stream(&mut world, 4, 0);
        let delays = stream(&mut world, 10, 0);
        assert!(
            delays.len() == 500 && delays[400] < 50,
            "{} came with {passed} passed: {:?}",
            delays.len(),
            delays.get(400)
        );
    }
}
