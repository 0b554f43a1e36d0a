//! Frames that share datagrams, and redundancy that is spread over sends.

use std::sync::Arc;

use self::Way::{Blocks, Link};
use super::{LossUnit, ONE_WAY, SPREAD, World};
use crate::{Class, Effort, MS, Micros, SECOND, message::Outgoing};

/// What a stream of messages met and cost.
#[derive(Debug)]
struct Outcome {
    missing: usize,
    sends_per_message: f64,
    p99_delay: Micros,
    datagrams_per_message: f64,
    bytes_per_byte: f64,
}

/// In blocks, or on a link.
#[derive(Clone, Copy, Debug)]
enum Way {
    Blocks(Class),
    Link(Effort),
}

/// Sends 5,000 messages, after 1,000 from which the link learns its loss.
fn stream(world: &mut World, way: Way, bytes: usize, interval: Micros) -> Outcome {
    const COUNT: usize = 5000;
    let send = |world: &mut World, count| {
        let (sends, datagrams, wire_bytes) = (world.sends, world.datagrams, world.bytes[&0]);
        for _ in 0..count {
            match way {
                Blocks(class) => world.send_stamped(0, 1, class, bytes),
                Link(effort) => world.post_stamped(0, &[1], effort, bytes),
            }
            world.run(interval);
        }
        world.run(SECOND / 2);
        (world.latencies(1), world.sends - sends, world.datagrams - datagrams, world.bytes[&0] - wire_bytes)
    };
    (0..2).for_each(|node| world.open_links(node));
    world.run(SECOND);
    send(world, 1000);
    let (mut latencies, sends, datagrams, wire_bytes) = send(world, COUNT);
    latencies.sort();
    Outcome {
        sends_per_message: sends as f64 / COUNT as f64,
        missing: COUNT - latencies.len(),
        p99_delay: latencies.get(COUNT * 99 / 100).map_or(Micros::MAX, |latency| latency - ONE_WAY),
        datagrams_per_message: datagrams as f64 / COUNT as f64,
        bytes_per_byte: wire_bytes as f64 / (COUNT * bytes) as f64,
    }
}

fn lossy(loss_unit: LossUnit, rate: f64, burst: f64) -> World {
    let mut world = World::gateways(2);
    world.set_loss(rate, burst);
    world.loss_unit = loss_unit;
    world
}

#[test]
fn small_urgent_messages_pass_every_kind_of_loss_in_few_sends() {
    for (unit, burst, delay_ceiling, sends_ceiling, datagrams_ceiling) in [
        (LossUnit::Datagram, 1.0, 0, 1.1, 4.2),
        (LossUnit::Send, 1.0, SPREAD, 1.3, 1.3),
        (LossUnit::Datagram, 4.0, 20 * MS, 1.1, 10.5),
        (LossUnit::Millisecond, 4.0, 20 * MS, 2.2, 2.2),
    ] {
        let outcome = stream(&mut lossy(unit, 0.2, burst), Blocks(Class::Urgent), 250, 2 * MS);
        let is_cheap = outcome.sends_per_message < sends_ceiling && outcome.datagrams_per_message < datagrams_ceiling;
        let is_prompt = outcome.missing == 0 && outcome.p99_delay <= delay_ceiling;
        assert!(is_cheap && is_prompt, "lost by {unit:?} in runs of {burst}: {outcome:?}");
    }
}

/// Expected to fail: copies that leave together take more datagrams, and a run of losses can take them all.
#[test]
#[should_panic(expected = "lost by Datagram")]
fn small_messages_pass_every_kind_of_loss_in_few_datagrams() {
    for (unit, burst, delay_ceiling, datagrams_ceiling) in [
        (LossUnit::Datagram, 1.0, 2 * MS, 3.2),
        (LossUnit::Send, 1.0, SPREAD, 1.3),
        (LossUnit::Datagram, 4.0, 32 * MS, 2.0),
        (LossUnit::Millisecond, 4.0, 20 * MS, 2.2),
    ] {
        for (way, most_missing) in [(Blocks(Class::Urgent), 0), (Link(Effort::Once), 50)] {
            let outcome = stream(&mut lossy(unit, 0.2, burst), way, 250, 2 * MS);
            let is_cheap = outcome.datagrams_per_message < datagrams_ceiling && outcome.bytes_per_byte < 10.0;
            let is_prompt = outcome.missing <= most_missing && outcome.p99_delay <= delay_ceiling;
            assert!(is_cheap && is_prompt, "{way:?}, lost by {unit:?} in runs of {burst}: {outcome:?}");
        }
    }
}

/// What is still lost, another path makes up for.
#[test]
fn light_redundancy_halves_any_loss_at_least_and_only_light_messages_are_repaired() {
    for (unit, burst, most_lost) in [
        (LossUnit::Datagram, 1.0, 25),
        (LossUnit::Send, 1.0, 25),
        (LossUnit::Datagram, 4.0, 500),
        (LossUnit::Millisecond, 4.0, 150),
    ] {
        for (way, most_missing) in [(Link(Effort::Once), most_lost), (Link(Effort::Light), 0)] {
            let outcome = stream(&mut lossy(unit, 0.2, burst), way, 250, 2 * MS);
            let is_cheap = outcome.sends_per_message < 1.3 && outcome.bytes_per_byte < 6.5;
            assert!(is_cheap && outcome.missing <= most_missing, "{way:?} by {unit:?} in runs of {burst}: {outcome:?}");
        }
    }
}

#[test]
fn the_loss_of_single_datagrams_costs_no_further_sends_even_in_runs() {
    for (burst, most_missing) in [(1.0, 25), (4.0, 500)] {
        for bytes in [250, 2400] {
            let outcome = stream(&mut lossy(LossUnit::Datagram, 0.2, burst), Link(Effort::Once), bytes, 8 * MS);
            assert!(outcome.sends_per_message < 1.3 && outcome.missing < most_missing, "{bytes} bytes: {outcome:?}");
        }
    }
}

#[test]
fn longer_messages_outlast_lost_sends_at_a_bounded_cost() {
    for (bytes, delay_ceiling) in [(1000, SPREAD), (2400, SPREAD), (8000, 25 * MS)] {
        let outcome = stream(&mut lossy(LossUnit::Send, 0.2, 1.0), Blocks(Class::Urgent), bytes, 2 * MS);
        assert!(outcome.missing == 0 && outcome.p99_delay <= delay_ceiling, "{bytes} bytes: {outcome:?}");
        assert!(outcome.bytes_per_byte < 4.4, "{bytes} bytes: {outcome:?}");
    }
}

#[test]
fn messages_that_are_sent_together_share_a_datagram() {
    let mut world = World::gateways(2);
    world.run(SECOND / 2);
    let (before, key) = (world.datagrams, world.key(1));
    let message = |class| Arc::new(Outgoing::new(class, vec![1; 350].into(), 1200).unwrap());
    let messages = [Class::Urgent, Class::Urgent, Class::Gossip].map(message);
    world.step(0, |endpoint, now, out| endpoint.send(now, &key, &messages.each_ref(), out));
    world.run(ONE_WAY);
    assert_eq!((world.datagrams - before, world.nodes[1].inbox.len()), (1, 3));
}

#[test]
fn latest_state_is_never_repaired() {
    let mut world = super::links::linked(2);
    world.post_stamped(0, &[1], Effort::Once, 100);
    world.run(MS);
    world.in_flight.clear();
    world.post_stamped(0, &[1], Effort::Once, 100);
    world.run(3 * SECOND);
    assert_eq!(world.latencies(1), [ONE_WAY]);
}

#[test]
fn the_relays_shards_outlast_lost_sends() {
    let outcome = stream(&mut lossy(LossUnit::Send, 0.2, 1.0), Blocks(Class::Gossip), 12_000, 20 * MS);
    assert!(outcome.missing < 200 && outcome.bytes_per_byte < 2.4, "{outcome:?}");
}
