//! Troubles of up to a fifth of a second on a fast line. No control may still be reacting once they are over.

use super::{Line, ONE_WAY, World, links::linked};
use crate::{Effort, MS, Micros, SECOND};

const PEERS: [usize; 4] = [1, 2, 3, 4];
const TICK: Micros = 4 * MS;
/// A tick's transactions at a gateway with a fifth of the peak.
const PIECE_BYTES: usize = 6_400;

#[derive(Clone, Copy, Debug)]
enum Hiccup {
    /// This node's machine stands still, with its network stack.
    Stall(usize),
    /// Node 0's stack gets through so many MB a second.
    Slowdown(u64),
    Delay(Micros),
    Drops(f64),
}

/// Node 0 sends each peer a piece in each tick, and is answered. Returns the pieces' delays in order of size.
fn forward(world: &mut World, span: Micros, bytes: usize, stalled: Option<usize>) -> Vec<Micros> {
    let end = world.now + span;
    while world.now < end {
        if world.now.is_multiple_of(TICK) {
            world.post_stamped(0, &PEERS, Effort::Sure, bytes);
            PEERS.into_iter().for_each(|peer| world.post_stamped(peer, &[0], Effort::Sure, 200));
        }
        world.run(MS);
        let is_held = |from, to| stalled.is_some_and(|node| node == from || node == to);
        let held = world.in_flight.extract_if(..(world.now + 2 * MS, 0), |_, (from, to, _)| is_held(*from, *to));
        let held: Vec<_> = held.map(|((due, order), datagram)| ((due.max(end), order), datagram)).collect();
        world.in_flight.extend(held);
    }
    let mut delays: Vec<_> = PEERS.iter().flat_map(|peer| world.latencies(*peer)).map(|time| time - ONE_WAY).collect();
    delays.sort_unstable();
    delays
}

/// What is amiss a moment after the hiccup, when the load doubles.
fn aftermath(hiccup: Hiccup, span: Micros, loss: f64) -> Option<String> {
    let mut world = linked(5);
    world.jitter = MS;
    world.set_loss(loss, 1.0);
    forward(&mut world, SECOND / 2, PIECE_BYTES, None);
    let mut stalled = None;
    match hiccup {
        Hiccup::Stall(node) => stalled = Some(node),
        Hiccup::Slowdown(bytes_per_micro) => world.line = Some(Line { bytes_per_micro, queue: 40 * MS, free_at: 0 }),
        Hiccup::Delay(more) => world.delay += more,
        Hiccup::Drops(rate) => world.set_loss(rate, 1.0),
    }
    forward(&mut world, span, PIECE_BYTES, stalled);
    (world.line, world.delay) = (None, ONE_WAY);
    world.set_loss(loss, 1.0);
    let longest = forward(&mut world, 100 * MS, PIECE_BYTES, None).pop().unwrap_or(Micros::MAX);

    let limit = world.nodes[0].endpoint.shared.budget.lock().limit_bytes_per_s(world.now);
    let delays = forward(&mut world, 100 * TICK, 2 * PIECE_BYTES, None);
    let prompt = delays.partition_point(|delay| *delay <= TICK + MS);
    let tick = world.nodes[0].mesh.as_ref().unwrap().shortest_tick;
    // What was dropped may take three repairs.
    let is_over = longest <= span + 50 * MS && limit.is_none() && prompt >= 390 && tick == 0;
    (!is_over)
        .then(|| format!("{hiccup:?} for {span} at {loss}: {longest} late, {limit:?}, {prompt} prompt, tick {tick}"))
}

fn assert_harmless(hiccups: &[Hiccup]) {
    let conditions = [5, 50, 100, 200].into_iter().flat_map(|ms| [(ms * MS, 0.0), (ms * MS, 0.2)]);
    let cases = conditions.flat_map(|(span, loss)| hiccups.iter().map(move |hiccup| (*hiccup, span, loss)));
    let harms: Vec<_> = cases.filter_map(|(hiccup, span, loss)| aftermath(hiccup, span, loss)).collect();
    assert!(harms.is_empty(), "{harms:#?}");
}

#[test]
fn a_stall_at_either_end_narrows_nothing() {
    assert_harmless(&[Hiccup::Stall(0), Hiccup::Stall(1)]);
}

#[test]
fn a_moment_in_which_the_line_is_slow_narrows_nothing() {
    assert_harmless(&[Hiccup::Slowdown(2), Hiccup::Delay(40 * MS)]);
}

#[test]
fn a_burst_of_drops_narrows_nothing() {
    assert_harmless(&[Hiccup::Drops(0.6), Hiccup::Drops(0.9)]);
}
