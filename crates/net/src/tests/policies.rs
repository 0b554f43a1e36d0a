//! Rival redundancy policies on one workload: `cargo test -p tidewater-net policies -- --nocapture`.

use std::cell::Cell;

use super::{ONE_WAY, World};
use crate::{
    Class, MS, SECOND,
    redundancy::{Loss, Tally},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    Adaptive,
    RepairOnly,
    Double,
    RateOnly,
    NoPrior,
}

thread_local!(static POLICY: Cell<Policy> = const { Cell::new(Policy::Adaptive) });

pub fn extra(loss: Loss, own: Tally, class: Class, needed: usize) -> Option<usize> {
    match POLICY.get() {
        Policy::Adaptive => None,
        Policy::RepairOnly => Some(0),
        Policy::Double => Some(needed),
        Policy::RateOnly => Some(Loss { stay: loss.rate, ..loss }.shards(class, needed) - needed),
        Policy::NoPrior => Some(Loss::estimate(own, Tally::default()).shards(class, needed) - needed),
    }
}

/// Sixteen nodes gossip; then each link from nodes 0 and 1 in turn is hot for 200 messages.
/// Returns the late per 10,000 in all and among each turn's first 15, p99, p99.9, and the sender's bytes per byte.
fn run(rate: f64, burst: f64, bytes: usize) -> (usize, usize, u64, u64, f64) {
    let mut world = World::gateways(16);
    world.set_loss(rate, burst);
    let gossip = |world: &mut World, senders: usize| {
        (0..senders * 16).for_each(|pair| world.send_stamped(pair / 16, pair % 16, Class::Gossip, 9))
    };
    for _ in 0..25 {
        gossip(&mut world, 16);
        world.run(200 * MS);
    }
    let (mut all, mut early_late, mut wire) = (Vec::new(), 0, 0);
    for (from, to) in (0..2).flat_map(|from| (2..16).map(move |to| (from, to))) {
        let (start, before) = (world.now, world.bytes[&from]);
        for sent in 0..350 {
            if sent < 200 {
                world.send_stamped(from, to, Class::Urgent, bytes);
            }
            if sent % 100 == 99 {
                let own = world.bytes[&from];
                gossip(&mut world, 16);
                world.bytes.insert(from, own);
            }
            world.run(2 * MS);
        }
        wire += world.bytes[&from] - before;
        for (at, _, message) in world.nodes[to].inbox.drain(..).filter(|(_, _, message)| message.len() == bytes) {
            let stamp = u64::from_le_bytes(*message.first_chunk().unwrap());
            early_late += usize::from(stamp < start + 30 * MS && at - stamp > ONE_WAY);
            all.push(at - stamp);
        }
    }
    all.resize(5600, SECOND);
    all.sort();
    let late = all.iter().filter(|latency| **latency > ONE_WAY).count();
    (
        late * 10_000 / 5600,
        early_late * 10_000 / 420,
        all[5544] / MS,
        all[5594] / MS,
        wire as f64 / (5600 * bytes) as f64,
    )
}

#[test]
fn the_adaptive_policy_is_rarely_late() {
    for bytes in [16_000, 150] {
        for (rate, burst) in [(0.0, 1.0), (0.2, 1.0), (0.2, 4.0)] {
            for policy in [Policy::RepairOnly, Policy::Double, Policy::RateOnly, Policy::NoPrior, Policy::Adaptive] {
                POLICY.set(policy);
                let result = run(rate, burst, bytes);
                println!("{bytes} B, loss {rate}, burst {burst}, {policy:?}: {result:.2?}");
                assert!(policy != Policy::Adaptive || result.0 < 100);
            }
        }
    }
}
