//! Full queues, and what only looks like one.

use super::{Line, ONE_WAY, SPREAD, World, config};
use crate::{Class, MS, Micros};

/// A leader whose line has a queue of 50 ms, after two seconds of its stream.
fn leader_on_a_line(loss: f64, bytes_per_micro: u64) -> World {
    let mut world = World::gateways(8);
    world.set_loss(loss, 1.0);
    world.line = Some(Line { bytes_per_micro, queue: 50 * MS, free_at: 0 });
    lead(&mut world, 2);
    world
}

/// Node 0 sends 10.5 MB a second, in 875 messages to seven witnesses. Returns the latencies of what has arrived.
fn lead(world: &mut World, seconds: usize) -> Vec<Micros> {
    for _ in 0..125 * seconds {
        (1..8).for_each(|to| world.send_stamped(0, to, Class::Urgent, 12_000));
        world.run(8 * MS);
    }
    (1..8).flat_map(|node| world.latencies(node)).collect()
}

/// 2 MiB for each witness at once, as after a stall.
fn send_backlog(world: &mut World) {
    (0..7 * 16).for_each(|n| world.send_stamped(0, 1 + n % 7, Class::Urgent, 128 << 10));
}

#[test]
fn a_backlog_does_not_congest_a_clean_line_for_good() {
    let mut world = leader_on_a_line(0.0, 25);
    send_backlog(&mut world);
    lead(&mut world, 3);
    let latencies = lead(&mut world, 1);
    let slowest = latencies.iter().max().unwrap();
    assert!(latencies.len() >= 870 && *slowest < 2 * ONE_WAY, "{} took up to {slowest}", latencies.len());
    assert_eq!(world.stats(0).redundant_bytes, 0, "the queue's drops were taken for loss");
}

#[test]
fn repairs_do_not_flood_a_full_lossy_line() {
    let mut world = leader_on_a_line(0.2, 35);
    let before = world.bytes[&0];
    send_backlog(&mut world);
    lead(&mut world, 3);
    let sent = world.bytes[&0] - before;
    assert!(sent < 2 * 3 * 35_000_000, "{sent} bytes are over twice what the line carries");
    let prompt = lead(&mut world, 1).iter().filter(|latency| **latency < 3 * ONE_WAY).count();
    assert!(prompt >= 865, "only {prompt} came without repair");
}

/// Round trips there are often far above their least, but no queue stands.
#[test]
fn a_jittery_lossy_link_is_not_taken_for_a_full_queue() {
    let mut world = World::gateways(8);
    world.set_loss(0.2, 1.0);
    world.jitter = 50 * MS;
    lead(&mut world, 2);
    let mut latencies = Vec::new();
    for _ in 0..4 {
        send_backlog(&mut world);
        latencies.extend(lead(&mut world, 1));
    }
    let slowest = latencies.iter().max().unwrap();
    assert!(latencies.len() > 4 * 950 && *slowest < 500 * MS, "{} took up to {slowest}", latencies.len());
}

/// A gateway that cannot catch up gives no checkpoint vote, and then nothing settles.
#[test]
fn jitter_does_not_throttle_catching_up() {
    let mut world = World::gateways(2);
    world.set_loss(0.2, 1.0);
    world.jitter = 100 * MS;
    let mut arrived = 0;
    for _ in 0..500 {
        world.send_stamped(0, 1, Class::Bulk, 64 << 10);
        world.run(20 * MS);
        arrived += world.latencies(1).len();
    }
    assert!(arrived > 450, "{arrived} of 500");
}

/// The line carries a fifth of the stream.
#[test]
fn a_line_far_slower_than_the_stream_is_neither_flooded_nor_taken_for_lossy() {
    let mut world = leader_on_a_line(0.0, 25);
    world.line = Some(Line { bytes_per_micro: 2, queue: 50 * MS, free_at: 0 });
    lead(&mut world, 1);
    let (before, redundant) = (world.bytes[&0], world.stats(0).redundant_bytes);
    let arrived = lead(&mut world, 4).len() * 12_000;
    let (sent, carried) = (world.bytes[&0] - before, 4 * 2_000_000);
    assert!(sent < 2 * carried && arrived > carried * 3 / 4, "{sent} bytes sent and {arrived} arrived");
    assert_eq!(world.stats(0).redundant_bytes, redundant);

    world.line = None;
    lead(&mut world, 2);
    let latencies = lead(&mut world, 1);
    assert!(latencies.len() >= 870 && latencies.iter().all(|latency| *latency == ONE_WAY));
}

#[test]
fn loss_that_begins_under_load_is_not_taken_for_a_full_line() {
    for burst in [1.0, 4.0] {
        let mut world = World::gateways(8);
        lead(&mut world, 1);
        world.set_loss(0.2, burst);
        lead(&mut world, 1);
        let prompt = lead(&mut world, 1).iter().filter(|latency| **latency <= ONE_WAY + SPREAD).count();
        assert!(prompt >= 860, "only {prompt} came without repair, in bursts of {burst}");
    }
}

#[test]
fn a_link_is_backed_up_while_a_long_message_is_overdue() {
    let mut world = World::gateways(2);
    world.run(500 * MS);
    let is_backed_up = |world: &World, class| world.nodes[0].endpoint.is_backed_up(world.now, &world.key(1), class);
    world.line = Some(Line { bytes_per_micro: 1, queue: 500 * MS, free_at: 0 });
    world.send_stamped(0, 1, Class::Urgent, 200_000);
    assert!(!is_backed_up(&world, Class::Urgent));
    world.run(150 * MS);
    assert!(is_backed_up(&world, Class::Urgent) && !is_backed_up(&world, Class::Bulk));
    world.run(150 * MS);
    assert!(world.latencies(1).len() == 1 && !is_backed_up(&world, Class::Urgent));
}

/// The page may wait long to be checked, and its request must not be repeated meanwhile.
#[test]
fn a_page_that_is_whole_still_counts_as_sent_since_its_request() {
    let mut world = World::gateways(2);
    world.run(500 * MS);
    let has_sent_since = |world: &World, time| world.nodes[1].endpoint.has_sent_since(&world.key(0), time);
    let asked_at = world.now;
    world.send_stamped(0, 1, Class::Bulk, 200_000);
    assert!(!has_sent_since(&world, asked_at));
    world.run(2_000 * MS);
    assert!(world.latencies(1).len() == 1 && has_sent_since(&world, asked_at) && !has_sent_since(&world, world.now));
}

#[test]
fn jitter_seldom_makes_a_link_look_backed_up() {
    let mut world = World::gateways(2);
    world.set_loss(0.2, 1.0);
    world.jitter = 50 * MS;
    let mut send = |_: &usize| {
        world.send_stamped(0, 1, Class::Urgent, 12_000);
        world.run(8 * MS);
        world.nodes[0].endpoint.is_backed_up(world.now, &world.key(1), Class::Urgent)
    };
    let [_, backed_up] = [250, 500].map(|count| (0..count).filter(&mut send).count());
    assert!(backed_up < 50, "{backed_up} times of 500");
}

/// One link cannot show that a line is full, so the budget does not help.
#[test]
fn a_page_crosses_a_line_on_which_it_takes_many_seconds() {
    for (priority, bytes) in [(false, 600_000), (true, 2_000_000)] {
        let mut world = World::new([config(0), config(1)]);
        world.introduce(0, 1, priority);
        world.introduce(1, 0, priority);
        world.run(500 * MS);
        // Its queue holds 40 KB, and each report brings that much more.
        (world.line, world.delay) = (Some(Line { bytes_per_micro: 1, queue: 40 * MS, free_at: 0 }), 100 * MS);
        world.send_stamped(0, 1, Class::Bulk, bytes);
        world.run(bytes as Micros * 25);
        assert_eq!(world.latencies(1).len(), 1, "{bytes}");
        assert!(world.bytes[&0] < 4 * bytes, "{} for {bytes}", world.bytes[&0]);
    }
}
