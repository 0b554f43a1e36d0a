//! Telling links that get longer from a line that is full.

use super::{
    Line, ONE_WAY, World, config,
    pacer::{behind_a_line, found_rate, vote},
};
use crate::{Class, MS, Micros, SECOND};

/// 800 KB a second, and the votes take as much again.
fn light(world: &mut World, round: u64) {
    world.send_stamped(0, 1 + round as usize % 7, Class::Urgent, 4_000);
}

fn is_limited(world: &World) -> bool {
    world.nodes[0].endpoint.shared.pacer.lock().limit_bytes_per_s(world.now).is_some()
}

/// Adds the delay that `added` gives for the time since the change. Returns for how long the node limits itself in 12 s.
fn lengthen(loss: f64, mut added: impl FnMut(&mut World, Micros) -> Micros) -> Micros {
    let mut world = behind_a_line(100, config(0));
    vote(&mut world, 2 * SECOND, light);
    world.set_loss(loss, 2.0);
    let mut limited = 0;
    vote(&mut world, 12 * SECOND, |world, round| {
        light(world, round);
        world.delay = ONE_WAY + added(world, round * 5 * MS);
        limited += 5 * MS * u64::from(is_limited(world));
        assert_eq!(found_rate(world), None, "in round {round}");
    });
    assert!(!is_limited(&world));
    limited
}

#[test]
fn links_that_get_longer_gradually_limit_the_node_only_briefly() {
    for one_in in [100, 50, 20] {
        let limited = lengthen(0.0, |_, since| (since / one_in).min(100 * MS));
        assert!(limited < 1_500 * MS, "{limited} at a slope of one in {one_in}");
    }
}

#[test]
fn longer_links_need_be_neither_steady_nor_free_of_loss() {
    for (wander, loss) in [(7 * MS, 0.0), (0, 0.05), (0, 0.2)] {
        let mut extra = 0;
        let limited = lengthen(loss, |world, since| {
            if since % (300 * MS) == 0 {
                extra = world.random.u64(..=wander);
            }
            40 * MS + extra
        });
        assert!(limited < 1_500 * MS, "{limited} with {wander} and a loss of {loss}");
    }
}

#[test]
fn links_that_go_on_getting_longer_limit_the_node_only_briefly() {
    for one_in in [50, 25] {
        let limited = lengthen(0.0, |_, since| (since / one_in).min(200 * MS));
        assert!(limited < 2_500 * MS, "{limited} at a slope of one in {one_in}");
    }
}

#[test]
fn links_that_get_longer_in_several_steps_limit_the_node_only_briefly() {
    let limited = lengthen(0.0, |_, since| (1 + since / (3 * SECOND)).min(3) * 40 * MS);
    assert!(limited < 4 * SECOND, "{limited}");
}

/// As when a gateway begins to lead.
#[test]
fn a_surge_on_longer_links_that_vary_together_cuts_nothing() {
    let limited = lengthen(0.0, |world, since| {
        if since > 2 * SECOND && since % SECOND > 600 * MS {
            (1..8).for_each(|peer| world.send_stamped(0, peer, Class::Urgent, 4_000));
        }
        if since > 2 * SECOND && since % SECOND > 400 * MS { 60 * MS } else { 40 * MS }
    });
    assert!(limited < SECOND, "{limited}");
}

#[test]
fn a_queue_that_other_traffic_keeps_full_is_not_taken_for_distance_for_long() {
    for others_percent in [95, 100, 110] {
        let mut world = behind_a_line(5, config(0));
        world.line = Some(Line { bytes_per_micro: 5, queue: 100 * MS, free_at: 0 });
        for round in 0..24_000 {
            // Each millisecond's datagrams come in a random order, so that the queue drops from all alike.
            let mut senders = [0, 1, 1, 1, 1, 1];
            world.random.shuffle(&mut senders);
            for sender in senders {
                match sender {
                    0 => world.send_stamped(0, 1 + round % 7, Class::Gossip, 2_200),
                    _ => _ = world.line.as_mut().unwrap().wait(world.now, 10 * others_percent),
                }
                world.run(MS / 6);
            }
        }
        // Of the 53 MB that it is given.
        assert!(world.bytes[&0] < 16_000_000, "{} bytes beside {others_percent}%", world.bytes[&0]);
    }
}

/// Such a queue hardly drops, so only its growth answers to the rate.
#[test]
fn a_deep_queue_that_other_traffic_keeps_up_leaves_the_line_known() {
    for own_bytes in [400, 550, 700, 1_000] {
        let mut world = behind_a_line(5, config(0));
        world.line = Some(Line { bytes_per_micro: 5, queue: SECOND, free_at: 0 });
        for round in 0..12_000 {
            world.send_stamped(0, 1 + round % 7, Class::Gossip, 3 * own_bytes + 1_000);
            for _ in 0..4 {
                world.line.as_mut().unwrap().wait(world.now, 4_750);
                world.run(MS);
            }
            assert!(round < 2_500 || found_rate(&world).is_some(), "in round {round} with {own_bytes}");
        }
    }
}

#[test]
fn a_route_that_changes_back_and_forth_costs_no_more_each_time() {
    let limited = lengthen(0.0, |_, since| if since % (4 * SECOND) < 3 * SECOND { 40 * MS } else { 0 });
    assert!(limited < 3 * SECOND, "{limited}");
}
