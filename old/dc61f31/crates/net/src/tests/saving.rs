//! A benchmark in virtual time: the peak's traffic on the saving path, in blocks and in streams.
//!
//! ```sh
//! cargo test --release -p tidewater-net saving_path -- --ignored --nocapture
//! ```
//!
//! `ROWS=singly` runs only the rows with that text.

mod traffic;

use std::time::{Duration, Instant};

use self::traffic::{GATEWAYS, LEADER, ON_DUTY, Traffic, ZONES};
use super::{LossUnit, World, address, config};
use crate::{MS, Micros, PROMPT_KIND, SECOND, endpoint::Endpoint, message::Outgoing, output::Output};

const ROUND_TRIPS_MS: [[Micros; ZONES]; ZONES] = [[0, 10, 16, 12], [10, 0, 10, 14], [16, 10, 0, 12], [12, 14, 12, 0]];
const WARM_UP: Micros = 3 * SECOND;
const MEASURED: Micros = 10 * SECOND;

struct Run {
    world: World,
    traffic: Traffic,
    wake_at: [Micros; GATEWAYS],
    /// The real time that each node has spent in the transport.
    spent: [Duration; GATEWAYS],
}

impl Run {
    fn new(has_links: bool) -> Self {
        let mut world = World::new((0..GATEWAYS as u8).map(config));
        (world.delay, world.jitter) = (0, MS);
        world.distance = |from, to| ROUND_TRIPS_MS[from % ZONES][to % ZONES] * MS / 2;
        for node in 0..GATEWAYS {
            has_links.then(|| world.open_links(node));
            (0..GATEWAYS).filter(|peer| node.min(*peer) < ON_DUTY).for_each(|peer| world.introduce(node, peer, true));
        }
        Self { world, traffic: Traffic::new(), wake_at: [0; _], spent: [Duration::ZERO; _] }
    }

    fn timed<T>(&mut self, node: usize, step: impl FnOnce(&Endpoint, Micros, &mut Output) -> T) -> T {
        self.world.step(node, |endpoint, now, out| {
            let (started, result) = (Instant::now(), step(endpoint, now, out));
            self.spent[node] += started.elapsed();
            result
        })
    }

    /// Hands over the next send's datagrams together, as receive offload does. Returns their receiver.
    fn arrive(&mut self) -> usize {
        let ((due, _), (from, to, mut batch)) = self.world.in_flight.pop_first().unwrap();
        let (segment, arrival) = (batch.len(), address(from).into());
        while let Some(next) = self.world.in_flight.first_entry()
            && let (sender, receiver, datagram) = next.get()
            && (next.key().0, *sender, *receiver, datagram.len(), datagram[0]) == (due, from, to, segment, batch[0])
        {
            batch.extend(next.remove().2);
        }
        let mut mesh = self.world.nodes[to].mesh.take();
        self.timed(to, |endpoint, now, out| match mesh.as_mut().filter(|_| batch[0] == PROMPT_KIND) {
            Some(mesh) => mesh.receive(now, &endpoint.shared, arrival, &mut batch, segment, out),
            None => endpoint.receive(now, arrival, &mut batch, segment, out),
        });
        self.world.nodes[to].mesh = mesh;
        for (now, _, message) in self.world.nodes[to].inbox.drain(..) {
            self.traffic.take(now, from, to, &message);
        }
        to
    }

    fn turn(&mut self, node: usize) {
        let (sends, traffic_at) = self.traffic.act(self.world.now, node);
        let sends: Vec<_> = sends
            .into_iter()
            .map(|(to, effort, message)| (Vec::from_iter(to.map(|peer| self.world.key(peer))), effort, message))
            .collect();
        let mut mesh = self.world.nodes[node].mesh.take();
        let transport_at = self.timed(node, |endpoint, now, out| {
            let mut in_blocks = sends;
            if let Some(mesh) = &mut mesh {
                in_blocks
                    .drain(..)
                    .for_each(|(to, effort, message)| mesh.send(now, &endpoint.shared, &to, effort, message));
                mesh.begin_flush(now, &endpoint.shared);
                while mesh.flush_next(now, endpoint, out) {}
                in_blocks.append(&mut mesh.unlinked);
            }
            let mut by_peer = Vec::new();
            for (to, effort, message) in in_blocks {
                let message = std::sync::Arc::new(Outgoing::new(effort.class(), message, 1200).unwrap());
                by_peer.extend(to.into_iter().map(|peer| (peer, message.clone())));
            }
            by_peer.sort_by_key(|(peer, _)| *peer);
            for share in by_peer.chunk_by(|one, next| one.0 == next.0) {
                endpoint.send(now, &share[0].0, &Vec::from_iter(share.iter().map(|(_, message)| message)), out);
            }
            let timer = std::iter::repeat_with(|| endpoint.run_timer(now, now, out)).flatten().next().unwrap();
            mesh.as_ref().map_or(timer, |mesh| mesh.deadline().min(timer))
        });
        self.world.nodes[node].mesh = mesh;
        self.wake_at[node] = traffic_at.min(transport_at).max(self.world.now + 1);
    }

    fn run(&mut self, span: Micros) {
        let end = self.world.now + span;
        while self.world.now < end {
            let (wake_at, sleeper) = self.wake_at.into_iter().zip(0..).min().unwrap();
            let arrival =
                self.world.in_flight.first_key_value().map(|((due, _), _)| *due).filter(|due| *due <= wake_at);
            self.world.now = arrival.unwrap_or(wake_at);
            let node = if arrival.is_some() { self.arrive() } else { sleeper };
            self.turn(node);
        }
    }

    /// Sends, bytes of all nodes, and bytes of the leader.
    fn totals(&self) -> [usize; 3] {
        [self.world.sends, self.world.bytes.values().sum(), self.world.bytes[&LEADER]]
    }
}

fn measure(has_links: bool, (unit, rate, burst): (LossUnit, f64, f64)) -> String {
    let mut run = Run::new(has_links);
    run.world.loss_unit = unit;
    run.world.set_loss(rate, burst);
    run.run(WARM_UP);
    let before = run.totals();
    (run.spent, run.traffic.waits) = ([Duration::ZERO; _], Vec::new());
    run.run(MEASURED);
    let seconds = (MEASURED / SECOND) as f64;
    let [sends, bytes, leaders] = std::array::from_fn(|at| (run.totals()[at] - before[at]) as f64 / seconds);
    let waits = &mut run.traffic.waits;
    waits.sort_unstable();
    assert!(waits.len() as f64 > 39_000.0 * seconds, "only {} transactions were answered", waits.len());
    let [p50, p99, p999] = [500, 990, 999].map(|per_mille| waits[waits.len() * per_mille / 1000] as f64 / MS as f64);
    let [leader, witness] = [LEADER, 1].map(|node| run.spent[node].as_secs_f64() / seconds * 1e3);
    let (sends, [all_mbit, leaders_mbit]) = (sends / 1e3, [bytes, leaders].map(|bytes| bytes * 8e-6));
    format!(
        "{p50:.1} | {p99:.1} | {p999:.1} | {sends:.0} | {all_mbit:.0} | {leaders_mbit:.0} | {leader:.0} | {witness:.0}"
    )
}

#[test]
#[ignore = "a benchmark"]
fn saving_path() {
    println!("| Loss | In | p50, ms | p99 | p99.9 | 1,000 sends/s | Mbit/s | the leader's | its ms/s | a witness's |");
    let kinds = [
        ("None", (LossUnit::Datagram, 0.0, 1.0)),
        ("1% in runs of 4", (LossUnit::Datagram, 0.01, 4.0)),
        ("5% singly", (LossUnit::Datagram, 0.05, 1.0)),
        ("20% singly", (LossUnit::Datagram, 0.2, 1.0)),
        ("20% in runs of 4", (LossUnit::Datagram, 0.2, 4.0)),
        ("1% of sends", (LossUnit::Send, 0.01, 1.0)),
        ("20% of sends", (LossUnit::Send, 0.2, 1.0)),
        ("20% in spells of 4 ms", (LossUnit::Millisecond, 0.2, 4.0)),
    ];
    let only = std::env::var("ROWS").unwrap_or_default();
    for (kind, loss) in kinds {
        for (way, has_links) in [("blocks", false), ("streams", true)] {
            let name = format!("{kind} | {way}");
            if name.contains(&only) {
                println!("| {name} | {} |", measure(has_links, loss));
            }
        }
    }
}
