//! Drivers that cut segmented sends short, and report success.

use super::{LossUnit, ONE_WAY, World, links::linked};
use crate::{Class, Effort, MS, Micros, SECOND};

/// Node 0 sends node 1 a message of five datagrams every 4 ms. Returns the share that came in one leg, and the sends for each.
fn stream(world: &mut World, span: Micros, on_link: bool) -> (f64, f64) {
    let (count, sends) = (span / (4 * MS), world.sends);
    for _ in 0..count {
        match on_link {
            true => world.post_stamped(0, &[1], Effort::Sure, 5000),
            false => world.send_stamped(0, 1, Class::Urgent, 5000),
        }
        world.run(4 * MS);
    }
    let prompt = world.latencies(1).into_iter().filter(|latency| *latency == ONE_WAY).count();
    (prompt as f64 / count as f64, (world.sends - sends) as f64 / count as f64)
}

#[test]
fn datagrams_leave_one_by_one_for_as_long_as_segmented_sends_are_cut() {
    for (passed, on_link, loss) in [(1, true, 0.0), (0, true, 0.0), (1, false, 0.0), (0, false, 0.0), (1, true, 0.2)] {
        let mut world = linked(2);
        world.set_loss(loss, 1.0);
        stream(&mut world, SECOND, on_link);
        world.segments_passed = Some(passed);
        stream(&mut world, 2 * SECOND, on_link);
        let (prompt, _) = stream(&mut world, 60 * SECOND, on_link);
        assert!(prompt > 0.98, "{prompt} with {passed} passed, {on_link}, {loss}");

        world.segments_passed = None;
        stream(&mut world, 120 * SECOND, on_link);
        let (_, sends) = stream(&mut world, SECOND, on_link);
        assert!(sends < 1.3, "{sends} with {passed} passed, {on_link}, {loss}");
    }
}

#[test]
fn peers_meet_though_no_segmented_send_has_ever_arrived() {
    let mut world = World::new([0, 1].map(super::config));
    world.segments_passed = Some(0);
    for node in [0, 1] {
        world.open_links(node);
        world.introduce(node, 1 - node, true);
    }
    stream(&mut world, 2 * SECOND, true);
    assert!(stream(&mut world, 2 * SECOND, true).0 > 0.98);
}

#[test]
fn no_other_loss_is_taken_for_such_a_driver() {
    for (unit, burst) in [(LossUnit::Datagram, 1.0), (LossUnit::Datagram, 4.0), (LossUnit::Send, 1.0)] {
        let mut world = linked(2);
        world.loss_unit = unit;
        for (loss, span) in [(0.2, 10 * SECOND), (0.999, SECOND / 2), (0.2, SECOND)] {
            world.set_loss(loss, burst);
            let (_, sends) = stream(&mut world, span, true);
            assert!(sends < 1.5, "{sends} at {loss} by {unit:?} in runs of {burst}");
        }
    }
}
