//! Providers that drop the packets beyond a rate, with no queue.

use super::{Line, ONE_WAY, World, links::linked};
use crate::{Class, Effort, MS, Micros, SECOND};

const NODES: usize = 6;
const PAGE_BYTES: usize = 500_000;

#[derive(Debug)]
struct Outcome {
    /// As a share of the datagrams.
    dropped: f64,
    /// The times that a sender gave anything up.
    given_up: u64,
    p90_delay: Micros,
    longest_tick: Micros,
    pages: usize,
}

fn limit(world: &mut World, node: usize, packets_per_s: u64) {
    world
        .packet_limits
        .insert(node, (Line { bytes_per_micro: 1, queue: 100 * MS, free_at: 0 }, SECOND / packets_per_s));
}

/// Every node sends each other one a message in each `tick`.
fn chat(world: &mut World, span: Micros, tick: Micros, bytes: usize) -> Outcome {
    let received = |world: &World| (0..NODES).map(|node| world.stats(node).datagrams_received).sum::<u64>();
    let given_up = |world: &World| -> u64 {
        (0..NODES).map(|node| world.stats(node)).map(|stats| stats.messages_dropped + stats.blocks_abandoned).sum()
    };
    let totals = |world: &World| (world.datagrams, received(world), given_up(world));
    let (before, everyone, mut longest_tick) = (totals(world), Vec::from_iter(0..NODES), 0);
    let (mut delays, mut pages) = (Vec::new(), 0);
    for _ in 0..span / tick {
        for node in 0..NODES {
            world.post_stamped(node, &everyone, Effort::Sure, bytes);
            world.run(tick / NODES as Micros);
            pages += world.nodes[node].inbox.extract_if(.., |(.., message)| message.len() == PAGE_BYTES).count();
            delays.extend(world.latencies(node).into_iter().map(|latency| latency - ONE_WAY));
        }
        longest_tick = longest_tick.max(world.nodes[1].mesh.as_ref().unwrap().shortest_tick);
    }
    delays.sort_unstable();
    let after = totals(world);
    Outcome {
        dropped: 1.0 - (after.1 - before.1) as f64 / (after.0 - before.0) as f64,
        given_up: after.2 - before.2,
        p90_delay: delays.get(delays.len() * 9 / 10).copied().unwrap_or(Micros::MAX),
        longest_tick,
        pages,
    }
}

fn limited(nodes: usize, packets_per_s: u64) -> World {
    let mut world = linked(NODES as u8);
    world.jitter = MS;
    (0..nodes).for_each(|node| limit(&mut world, node, packets_per_s));
    world
}

#[test]
fn drops_end_soon_after_the_surge_that_began_them() {
    for (nodes, surge_bytes) in [(NODES, 2500), (NODES, 5000), (1, 2500)] {
        let mut world = limited(nodes, 2500);
        assert!(chat(&mut world, SECOND, 4 * MS, 500).dropped < 0.01);
        let surge = chat(&mut world, 3 * SECOND, 4 * MS, surge_bytes);
        assert!(surge.dropped > 0.05 * nodes as f64 / NODES as f64, "the surge has met no limit");
        chat(&mut world, 6 * SECOND, 4 * MS, 500);
        let outcome = chat(&mut world, 3 * SECOND, 4 * MS, 500);
        assert!(outcome.dropped < 0.01 && outcome.p90_delay < 4 * MS, "{nodes}, {surge_bytes}: {outcome:?}");
    }
}

#[test]
fn ticks_that_are_too_short_for_the_limit_are_lengthened() {
    let mut world = limited(NODES, 2500);
    chat(&mut world, 3 * SECOND, MS, 150);
    let outcome = chat(&mut world, 10 * SECOND, MS, 150);
    let is_served = outcome.given_up == 0 && outcome.p90_delay < 20 * MS;
    assert!(is_served && outcome.dropped < 0.08 && outcome.longest_tick > 2 * MS, "{outcome:?}");
}

#[test]
fn fetches_and_their_repairs_share_the_limit_and_leave_the_links_most_of_it() {
    let (mut world, mut pages) = (limited(NODES, 2500), 0);
    for second in 0..12 {
        for (from, to) in (0..NODES).flat_map(|from| [1, 2].map(|step| (from, (from + step) % NODES))) {
            world.send(from, to, Class::Bulk, vec![0; PAGE_BYTES]);
        }
        let outcome = chat(&mut world, SECOND, 2 * MS, 150);
        pages += outcome.pages;
        assert!(second < 4 || outcome.dropped < 0.2 && outcome.p90_delay < 50 * MS, "{second}: {outcome:?}");
    }
    assert!(pages >= 12, "{pages}");
}

#[test]
fn loss_that_does_not_depend_on_the_rate_lengthens_no_tick() {
    for (rate, burst) in [(0.2, 1.0), (0.2, 6.0), (0.3, 1.0)] {
        let mut world = limited(0, 1);
        chat(&mut world, SECOND, 8 * MS, 150);
        world.set_loss(rate, burst);
        assert_eq!(chat(&mut world, 8 * SECOND, 8 * MS, 150).longest_tick, 0);
    }
}

#[test]
fn a_spell_of_heavy_loss_or_an_outage_leaves_no_lasting_throttle() {
    for (usual, spell, span) in [(0.2, 0.6, 2 * SECOND), (0.0, 0.6, SECOND), (0.2, 0.999, SECOND / 4)] {
        let mut world = limited(0, 1);
        for (rate, span) in [(usual, SECOND), (spell, span), (usual, 6 * SECOND)] {
            world.set_loss(rate, 3.0);
            chat(&mut world, span, 8 * MS, 150);
        }
        let outcome = chat(&mut world, 6 * SECOND, 8 * MS, 3000);
        assert!(outcome.p90_delay <= MS, "{usual}, {spell}: {outcome:?}");
        chat(&mut world, 54 * SECOND, 100 * MS, 150);
        assert_eq!(chat(&mut world, SECOND, 8 * MS, 150).longest_tick, 0);
    }
}

#[test]
fn a_line_that_loses_half_by_itself_keeps_its_redundancy_between_rare_lulls() {
    let mut world = limited(0, 1);
    world.set_loss(0.5, 1.0);
    chat(&mut world, 20 * SECOND, 20 * MS, 150);
    let outcome = chat(&mut world, 20 * SECOND, 20 * MS, 150);
    assert!(outcome.given_up == 0 && outcome.p90_delay < 4 * MS, "{outcome:?}");
}

/// Expected to fail. The line's own loss is measured from few datagrams, and is set so high that it hides many drops.
#[test]
#[should_panic(expected = "the limit keeps dropping")]
fn ticks_are_lengthened_for_a_limit_on_a_line_that_also_loses_a_fifth() {
    let mut world = limited(NODES, 2500);
    world.set_loss(0.2, 1.0);
    chat(&mut world, 3 * SECOND, MS, 150);
    let outcome = chat(&mut world, 10 * SECOND, MS, 150);
    assert!(outcome.dropped < 0.2 + 0.08, "the limit keeps dropping: {outcome:?}");
}

/// Expected to fail. A sender can tell such loss from a limit only by sending less.
#[test]
#[should_panic(expected = "it was slowed")]
fn a_line_that_loses_half_by_itself_is_never_slowed() {
    let mut world = limited(0, 1);
    world.set_loss(0.5, 1.0);
    chat(&mut world, 20 * SECOND, 20 * MS, 150);
    for second in 0..60 {
        let outcome = chat(&mut world, SECOND, 20 * MS, 150);
        assert!(outcome.p90_delay < 20 * MS, "it was slowed in second {second}: {outcome:?}");
    }
}
