//! A benchmark in virtual time: what one link spends under 20% loss, and how late its messages are.
//!
//! ```sh
//! cargo test -p tidewater-net one_link -- --ignored --nocapture
//! ```

use super::{World, links::linked};
use crate::{Class, Effort, MS, Micros, SECOND};

const MESSAGES: usize = 10_000;

/// Datagrams and sends for each message, and the p99 and p99.9 of the delay beyond one leg in ms.
fn measure(burst: f64, one_way: Micros, interval: Micros, send: impl Fn(&mut World)) -> String {
    let mut world = linked(2);
    world.delay = one_way;
    world.set_loss(0.2, burst);
    let mut run = |count| {
        let before = [world.datagrams, world.sends];
        for _ in 0..count {
            send(&mut world);
            world.run(interval);
        }
        let spent = [world.datagrams - before[0], world.sends - before[1]].map(|all| all as f64 / count as f64);
        world.run(SECOND / 2);
        (spent, world.latencies(1))
    };
    run(MESSAGES / 5);
    let ([datagrams, sends], mut latencies) = run(MESSAGES);
    assert_eq!(latencies.len(), MESSAGES);
    latencies.sort_unstable();
    let [p99, p999] = [990, 999].map(|per_mille| (latencies[MESSAGES * per_mille / 1000] - one_way) as f64 / MS as f64);
    format!("{datagrams:.1}, {sends:.2}; {p99:.0}, {p999:.0}")
}

#[test]
#[ignore = "a benchmark"]
fn one_link() {
    println!("| Traffic | Singly, 2 ms away | 14 ms | In runs of 4, 2 ms | 14 ms |");
    for (name, bytes, every_ms) in [
        ("Link", 800, 3),
        ("Link", 800, 12),
        ("Link", 8_800, 3),
        ("Link", 8_800, 12),
        ("Bulk", 33_000, 20),
        ("Bulk", 100_000, 20),
    ] {
        let send = |world: &mut World| match name {
            "Link" => world.post_stamped(0, &[1], Effort::Sure, bytes),
            _ => world.send_stamped(0, 1, Class::Bulk, bytes),
        };
        let paths = [(1.0, MS), (1.0, 7 * MS), (4.0, MS), (4.0, 7 * MS)];
        let cells = paths.map(|(burst, one_way)| measure(burst, one_way, every_ms * MS, send));
        println!("| {name}, {bytes} bytes every {every_ms} ms | {} |", cells.join(" | "));
    }
}
