//! The streams between peers with priority.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::{LossUnit, ONE_WAY, World, config};
use crate::{Config, Effort, MAX_MESSAGE_BYTES, MS, Micros, SECOND, endpoint::Endpoint};

fn linked_of(configs: impl IntoIterator<Item = Config>) -> World {
    let mut world = World::gateways_of(configs);
    (0..world.nodes.len()).for_each(|node| world.open_links(node));
    world.run(SECOND / 2);
    world
}

pub fn linked(count: u8) -> World {
    linked_of((0..count).map(config))
}

/// Sends a message from node 0 to node 1 at intervals, and returns the delays beyond the distance, in order of size.
fn delays(world: &mut World, effort: Effort, bytes: usize, interval: Micros, count: usize) -> Vec<Micros> {
    for _ in 0..count {
        world.post_stamped(0, &[1], effort, bytes);
        world.run(interval);
    }
    world.run(SECOND / 2);
    let mut delays: Vec<_> = world.latencies(1).into_iter().map(|latency| latency - ONE_WAY).collect();
    delays.sort();
    delays
}

#[test]
fn every_size_arrives_whole_and_once_through_every_kind_of_loss() {
    let kinds =
        [(LossUnit::Datagram, 1.0), (LossUnit::Datagram, 4.0), (LossUnit::Send, 1.0), (LossUnit::Millisecond, 4.0)];
    for (datagram_bytes, (unit, burst)) in
        [512, 1200, 60_000].into_iter().flat_map(|size| kinds.map(|kind| (size, kind)))
    {
        let mut world = linked_of([Config { datagram_bytes, ..config(0) }, config(1)]);
        (world.loss_unit, world.jitter) = (unit, 2 * MS);
        world.set_loss(0.2, burst);
        let mut sent = [Vec::new(), Vec::new()];
        for round in 0..600 {
            let most = 1 << world.random.u32(..17);
            let mut message = vec![0; if round == 300 { MAX_MESSAGE_BYTES } else { world.random.usize(1..=most) }];
            world.random.fill(&mut message);
            let (from, message) = (usize::from(round % 3 == 1), Bytes::from(message));
            world.post(from, &[1 - from], [Effort::Sure, Effort::Light][round % 2], message.clone());
            sent[from].push(message);
            let pause = world.random.u64(..8 * MS).saturating_sub(2 * MS);
            (pause > 0).then(|| world.run(pause));
        }
        world.run(2 * SECOND);
        for (from, mut sent) in sent.into_iter().enumerate() {
            let mut got: Vec<_> = world.nodes[1 - from].inbox.drain(..).map(|(.., message)| message).collect();
            sent.sort();
            got.sort();
            assert!(got == sent, "{} of {}, in {datagram_bytes} bytes, lost by {unit:?}", got.len(), sent.len());
        }
        assert_eq!(world.unlinked, 0);
    }
}

#[test]
fn a_clean_link_has_no_delay_no_redundancy_and_few_acknowledgements() {
    let mut world = linked(2);
    let sends = world.sends;
    for _ in 0..1000 {
        for _ in 0..world.random.usize(1..5) {
            let bytes = world.random.usize(8..4000);
            world.post_stamped(0, &[1], Effort::Sure, bytes);
        }
        world.run(4 * MS);
    }
    world.run(SECOND / 2);
    assert!(world.latencies(1).iter().all(|latency| *latency == ONE_WAY));
    let stats = world.stats(0);
    assert_eq!((stats.redundant_bytes, stats.repairs, stats.probes), (0, 0, 0));
    assert_eq!(stats.payload_bytes_sent, world.stats(1).payload_bytes_received);
    assert!(world.sends - sends < 1060, "{}", world.sends - sends);
}

#[test]
fn jitter_alone_brings_hardly_any_repairs() {
    let mut world = linked(2);
    world.jitter = 2 * MS;
    assert_eq!(delays(&mut world, Effort::Sure, 2000, MS / 2, 4000).len(), 4000);
    assert!(world.stats(0).repairs < 40 && world.stats(0).redundant_bytes == 0, "{:?}", world.stats(0));
}

#[test]
fn first_sends_fail_as_seldom_as_the_effort_says_and_later_ones_mend_them_without_a_round_trip() {
    // In runs of losses, long sends share their parity, and one in ten may wait for that, and one in 200 for a repair.
    let (seldom, shared) = ([(50, 4), (140, 4)], [(400, 20), (400, 20)]);
    for (burst, bytes, most_late) in [(1.0, 110, seldom), (1.0, 7000, seldom), (4.0, 110, seldom), (4.0, 7000, shared)]
    {
        for (effort, (most_late, most_repaired)) in [Effort::Sure, Effort::Light].into_iter().zip(most_late) {
            let mut world = linked(2);
            world.set_loss(0.2, burst);
            delays(&mut world, effort, bytes, 3 * MS, 500);
            let delays = delays(&mut world, effort, bytes, 3 * MS, 4000);
            let later_than = |limit| delays.iter().filter(|delay| **delay > limit).count();
            let outcome = (delays.len(), later_than(0), later_than(2 * ONE_WAY));
            let is_good = outcome.0 == 4000 && outcome.1 <= most_late && outcome.2 <= most_repaired;
            assert!(is_good, "{outcome:?} for {effort:?}, {bytes} bytes, runs of {burst}");
        }
    }
}

#[test]
fn steady_sends_share_the_parity_that_outlasts_runs_of_losses() {
    let mut world = linked(2);
    world.set_loss(0.2, 4.0);
    delays(&mut world, Effort::Sure, 8800, 3 * MS, 500);
    let before = world.datagrams;
    let delays = delays(&mut world, Effort::Sure, 8800, 3 * MS, 4000);
    // Each has eight datagrams, and would need 26 to arrive 99 times in 100 by itself.
    let datagrams = (world.datagrams - before) / 4000;
    assert!(datagrams < 20 && delays.len() == 4000 && delays[3960] <= 6 * MS, "{datagrams}, {:?}", delays.get(3960));
}

/// Sends of one datagram cannot show whether whole sends are lost, and echoes of them would each take a send.
#[test]
fn a_thin_link_does_not_take_single_losses_for_lost_sends() {
    for seed in 0..16 {
        let mut world = linked(2);
        world.random.seed(seed);
        delays(&mut world, Effort::Sure, 300, 12 * MS, 2000);
        world.set_loss(0.2, 1.0);
        let before = world.sends;
        delays(&mut world, Effort::Sure, 300, 12 * MS, 1000);
        assert!(world.sends - before < 1500, "{} sends with seed {seed}", world.sends - before);
    }
}

#[test]
fn top_ups_mend_lost_sends_in_a_pause() {
    let mut world = linked(2);
    world.loss_unit = LossUnit::Send;
    world.set_loss(0.2, 1.0);
    delays(&mut world, Effort::Sure, 3000, 4 * MS, 500);
    let delays = delays(&mut world, Effort::Sure, 3000, 50 * MS, 1000);
    assert!(delays.len() == 1000 && delays[980] < 2 * ONE_WAY, "{:?}", &delays[970..]);
}

#[test]
fn a_surprise_loss_is_repaired_when_it_is_reported_or_after_a_timeout() {
    let mut world = linked(2);
    for (is_followed, longest) in [(true, 3 * ONE_WAY + 3 * MS), (false, 80 * MS)] {
        delays(&mut world, Effort::Sure, 5000, 4 * MS, 50);
        world.post_stamped(0, &[1], Effort::Sure, 5000);
        world.run(MS);
        world.in_flight.clear();
        is_followed.then(|| world.post_stamped(0, &[1], Effort::Sure, 100));
        world.run(SECOND / 4);
        let latencies = world.latencies(1);
        assert!(latencies.len() == 1 + usize::from(is_followed) && latencies.last() <= Some(&longest), "{latencies:?}");
    }
}

#[test]
fn latest_state_is_copied_but_neither_acknowledged_nor_repaired() {
    let mut world = linked(2);
    world.set_loss(0.2, 1.0);
    delays(&mut world, Effort::Sure, 3000, 4 * MS, 500);
    let (sends, repairs) = (world.sends, world.stats(0).repairs);
    for _ in 0..2000 {
        world.post_stamped(0, &[1], Effort::Once, 100);
        world.run(MS);
    }
    world.run(SECOND / 2);
    let distinct: BTreeSet<_> = world.nodes[1].inbox.iter().map(|(.., message)| message).collect();
    assert_eq!(distinct.len(), world.nodes[1].inbox.len());
    assert!((1940..2000).contains(&distinct.len()), "{}", distinct.len());
    assert!(world.sends - sends < 2030 && world.stats(0).repairs == repairs);
}

#[test]
fn a_short_message_passes_the_longest() {
    let mut world = linked(2);
    (0..3).for_each(|_| world.post_stamped(0, &[1], Effort::Sure, MAX_MESSAGE_BYTES));
    for bytes in [100, 8000].repeat(50) {
        world.post_stamped(0, &[1], Effort::Sure, bytes);
        world.run(MS / 4);
    }
    world.run(SECOND);
    let long = world.nodes[1].inbox.extract_if(.., |(.., message)| message.len() == MAX_MESSAGE_BYTES).count();
    assert_eq!((long, world.latencies(1)), (3, vec![ONE_WAY; 100]));
}

#[test]
fn there_is_a_link_only_while_both_ends_want_one() {
    let mut world = World::gateways(2);
    let goes_by_link = |world: &mut World| {
        world.run(1500 * MS);
        let before = world.unlinked;
        assert_eq!(delays(world, Effort::Sure, 100, MS, 1), [0]);
        world.unlinked == before
    };
    world.open_links(0);
    assert!(!goes_by_link(&mut world));
    world.open_links(1);
    assert!(goes_by_link(&mut world));
    for (node, priority) in [(1, false), (1, true), (0, false), (0, true)] {
        world.introduce(node, 1 - node, priority);
        assert_eq!(goes_by_link(&mut world), priority);
    }
    assert_eq!(world.stats(1).datagrams_rejected, 0);
}

#[test]
fn a_link_outlives_a_restart_of_its_peer() {
    let mut world = linked(2);
    delays(&mut world, Effort::Sure, 100, MS, 10);
    world.nodes[1].endpoint = Endpoint::new(config(1));
    world.open_links(1);
    // The first messages bring a reset, and that a handshake.
    assert!(delays(&mut world, Effort::Sure, 100, MS, 100).len() >= 89);
    world.introduce(1, 0, true);
    world.run(50 * MS);
    let before = world.unlinked;
    assert_eq!((delays(&mut world, Effort::Sure, 100, MS, 10), world.unlinked), (vec![0; 10], before));
}

#[test]
fn keys_are_replaced_without_losing_or_delaying_a_message() {
    let mut world = linked(2);
    let handshakes = world.stats(0).handshakes;
    assert_eq!(delays(&mut world, Effort::Sure, 40_000, MS, 4500), [0; 4500]);
    assert_eq!(world.stats(0).handshakes, handshakes + 2);
}

#[test]
fn a_dead_peer_costs_little_and_is_greeted_with_the_newest_messages() {
    let mut world = linked(2);
    world.nodes[1].running = false;
    delays(&mut world, Effort::Sure, 5000, 4 * MS, 300);
    assert_eq!(world.nodes[0].mesh.as_ref().unwrap().is_backed_up(world.now, &world.key(1)), Some(true));
    let before = world.bytes[&0];
    for _ in 0..1000 {
        world.post_stamped(0, &[1], Effort::Sure, 5000);
        world.run(4 * MS);
    }
    assert!(world.bytes[&0] - before < 60_000, "{}", world.bytes[&0] - before);
    world.nodes[1].running = true;
    let delays = delays(&mut world, Effort::Sure, 5000, 4 * MS, 200);
    assert!(delays.len() > 150 && delays[140] == 0 && delays.last() < Some(&(100 * MS)), "{delays:?}");
}

#[test]
fn the_usual_round_trip_is_the_distance_whatever_the_queues() {
    let mut world = linked(4);
    let usual = |world: &World| world.nodes[0].mesh.as_ref().unwrap().usual_round_trip.unwrap();
    assert_eq!(usual(&world), 2 * ONE_WAY);
    for round in 0..500 {
        world.delay = if round < 50 { ONE_WAY } else { 30 * MS };
        world.post_stamped(0, &[1, 2, 3], Effort::Sure, 100);
        world.run(4 * MS);
    }
    assert!(usual(&world).abs_diff(2 * ONE_WAY) < 100);
}

#[test]
fn the_round_trip_soon_follows_a_delay_of_a_second_and_its_end() {
    let mut world = linked(4);
    for (delay, seconds) in [(SECOND, 6), (ONE_WAY, 3)] {
        world.delay = delay;
        for node in [0, 1, 2, 3].repeat(10 * seconds) {
            world.post_stamped(node, &[1, 2, 3].map(|step| (node + step) % 4), Effort::Once, 100);
            world.run(25 * MS);
        }
        let usual = world.nodes[0].mesh.as_ref().unwrap().usual_round_trip;
        assert!(usual.is_some_and(|trip| trip.abs_diff(2 * delay) <= delay / 10), "{usual:?} at {delay}");
    }
}

#[test]
fn a_node_whose_links_get_longer_is_unheard_only_once_its_peers_stop() {
    let mut world = linked(4);
    let unheard_for = |world: &mut World, ms: u64, delay: fn(Micros) -> Micros| {
        let step = |step: &u64| {
            world.delay = ONE_WAY + delay(step * 10 * MS);
            world.post_stamped(0, &[1, 2, 3], Effort::Sure, 100);
            world.run(10 * MS);
            world.nodes[0].mesh.as_ref().unwrap().is_unheard
        };
        10 * (0..ms / 10).filter(step).count()
    };
    assert_eq!(unheard_for(&mut world, 1_000, |_| 0), 0);
    assert_eq!(unheard_for(&mut world, 10_000, |since| since.min(SECOND) * 18 / 100), 0);
    world.nodes[1..].iter_mut().for_each(|node| node.running = false);
    assert!(unheard_for(&mut world, 1_000, |_| 180 * MS) > 0);
}

#[test]
fn a_link_that_has_got_longer_is_not_backed_up() {
    let mut world = linked(2);
    let mut backed_up_ms = |ms: usize, delay| {
        let step = |_: &usize| {
            world.delay = delay;
            world.post_stamped(0, &[1], Effort::Sure, 100);
            world.run(10 * MS);
            world.nodes[0].mesh.as_ref().unwrap().is_backed_up(world.now, &world.key(1)) == Some(true)
        };
        10 * (0..ms / 10).filter(step).count()
    };
    let [before, _, after] = [ONE_WAY, 185 * MS, 185 * MS].map(|delay| backed_up_ms(1_000, delay));
    assert_eq!([before, after], [0, 0]);
}

#[test]
fn a_link_that_works_both_ways_spares_the_pings_and_hides_no_silence() {
    let mut world = linked(2);
    let exchange = |world: &mut World, rounds| {
        for node in [0, 1].repeat(rounds) {
            world.post_stamped(node, &[1 - node], Effort::Once, 100);
            world.run(SECOND / 8);
        }
        world.nodes[0].endpoint.link_stats(world.now, &world.key(1)).unwrap().up
    };
    let sends = world.sends;
    assert!(exchange(&mut world, 400));
    assert_eq!(world.sends - sends, 800);
    assert!(world.now - world.nodes[0].endpoint.shared.reach.heard_at() <= SECOND);
    world.nodes[1].running = false;
    assert!(!exchange(&mut world, 9));
}
