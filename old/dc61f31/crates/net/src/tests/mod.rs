//! The core in virtual time.

mod budget;
mod delivery;
mod distance;
mod followers;
mod formats;
mod guards;
mod handshakes;
mod hiccups;
mod limited;
mod link_guards;
mod links;
mod queues;
mod routes;
mod saving;
mod sessions;
mod sockets;
mod spreading;
mod strangers;

use std::{
    cell::Cell,
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_rules::{ChainId, Hash, PublicKey, SecretKey};
use tidewater_runtime::Runtime;

use crate::{
    Class, Config, Effort, Entropy, MS, Micros, NEVER, PROMPT_KIND, Stats, endpoint::Endpoint, links::mesh::Mesh,
    message::Outgoing, output::Output,
};

const ONE_WAY: Micros = 5 * MS;
/// From a block's first send to its fourth. No repair comes as soon, since that takes a round trip.
const SPREAD: Micros = 8 * MS;

/// The least time between two flushes of a node's links that it asks for.
const TURN: Micros = 20;

thread_local! {
    /// Each test has a thread of its own, so its nodes draw the same numbers in every run.
    static CONFIGS_MADE: Cell<u64> = const { Cell::new(0) };
}

fn config(seed: u8) -> Config {
    // A process that restarts keeps its key, and must not draw the same numbers again.
    let random = Mutex::new(fastrand::Rng::with_seed(CONFIGS_MADE.replace(CONFIGS_MADE.get() + 1)));
    let entropy = Entropy::new(move |bytes| random.lock().fill(bytes));
    Config::on(Runtime::system(), entropy, &SecretKey::from_seed([seed; 32]), ChainId::new(Hash([7; 32])))
}

/// For tests of bursts that no line could carry. A world's lines have no limit unless one is set.
fn config_with_boundless_line(seed: u8) -> Config {
    Config { line_bytes_per_s: Some(u64::MAX), ..config(seed) }
}

/// The one node with another IP address.
const ELSEWHERE: usize = 250;

fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, if node == ELSEWHERE { 2 } else { 1 }], node as u16).into()
}

struct Node {
    endpoint: Endpoint,
    mesh: Option<Mesh>,
    running: bool,
    inbox: Vec<(Micros, PublicKey, Bytes)>,
}

/// It sends at a fixed rate, and drops what would wait longer than `queue`.
struct Line {
    bytes_per_micro: u64,
    queue: Micros,
    /// When it will be idle, in units of the time that a byte takes.
    free_at: u64,
}

impl Line {
    /// How long a datagram takes to leave.
    fn wait(&mut self, now: Micros, bytes: usize) -> Option<Micros> {
        let free_at = self.free_at.max(now * self.bytes_per_micro) + bytes as u64;
        let wait = free_at / self.bytes_per_micro - now;
        if wait > self.queue {
            return None;
        }
        self.free_at = free_at;
        Some(wait)
    }
}

/// What one step of the chain of losses stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
enum LossUnit {
    Datagram,
    Send,
    Millisecond,
}

/// Nodes numbered from 0, and the links between them.
struct World {
    now: Micros,
    nodes: Vec<Node>,
    random: fastrand::Rng,
    /// The chance of a loss after an arrival, and after a loss.
    loss: (f64, f64),
    loss_unit: LossUnit,
    /// Whether a link is in a run of losses, and since when that is known.
    losing: HashMap<(usize, usize), (bool, Micros)>,
    delay: Micros,
    /// Added to the delay, by sender and receiver.
    distance: fn(usize, usize) -> Micros,
    jitter: Micros,
    /// A line that all of node 0's datagrams share, if set.
    line: Option<Line>,
    /// For some nodes a bucket that lets datagrams in at once or drops them, and the time that each takes from it.
    packet_limits: HashMap<usize, (Line, Micros)>,
    /// By time of arrival and order of sending: from, to and the datagram.
    in_flight: BTreeMap<(Micros, usize), (usize, usize, Vec<u8>)>,
    sends: usize,
    datagrams: usize,
    /// Messages that were given to links and went in blocks.
    unlinked: usize,
    /// What each node has sent.
    bytes: HashMap<usize, usize>,
    /// Copies of all datagrams, if set.
    tape: Option<Vec<(usize, usize, Vec<u8>)>>,
}

impl World {
    fn new(configs: impl IntoIterator<Item = Config>) -> Self {
        let node = |config| Node { endpoint: Endpoint::new(config), mesh: None, running: true, inbox: Vec::new() };
        Self {
            now: 0,
            nodes: configs.into_iter().map(node).collect(),
            random: fastrand::Rng::with_seed(1),
            loss: (0.0, 0.0),
            loss_unit: LossUnit::Datagram,
            losing: HashMap::new(),
            delay: ONE_WAY,
            distance: |_, _| 0,
            jitter: 0,
            line: None,
            packet_limits: HashMap::new(),
            in_flight: BTreeMap::new(),
            sends: 0,
            datagrams: 0,
            unlinked: 0,
            bytes: HashMap::new(),
            tape: None,
        }
    }

    /// Nodes that all give each other priority.
    fn gateways(count: u8) -> Self {
        Self::gateways_of((0..count).map(config))
    }

    fn gateways_of(configs: impl IntoIterator<Item = Config>) -> Self {
        let mut world = Self::new(configs);
        let count = world.nodes.len();
        for node in 0..count {
            (0..count).for_each(|peer| world.introduce(node, peer, true));
        }
        world
    }

    fn set_loss(&mut self, rate: f64, burst: f64) {
        let stay = (1.0 - 1.0 / burst).max(rate);
        self.loss = (rate * (1.0 - stay) / (1.0 - rate), stay);
    }

    fn key(&self, node: usize) -> PublicKey {
        self.nodes[node].endpoint.shared.config.identity.key
    }

    fn stats(&self, node: usize) -> Stats {
        self.nodes[node].endpoint.shared.counters.read()
    }

    fn step<T>(&mut self, node: usize, step: impl FnOnce(&Endpoint, Micros, &mut Output) -> T) -> T {
        let mut out = Output::default();
        let result = step(&self.nodes[node].endpoint, self.now, &mut out);
        for hello in std::mem::take(&mut out.hellos) {
            self.nodes[node].endpoint.greet(self.now, &hello, &mut out);
        }
        self.nodes[node].inbox.extend(out.delivered.drain(..).map(|(from, message)| (self.now, from, message)));
        out.drain_batches(|to, batch, segment| {
            assert!(segment <= self.nodes[node].endpoint.shared.config.datagram_bytes);
            let to = usize::from(to.remote.port());
            let due = self.now + self.delay + (self.distance)(node, to) + self.random.u64(..=self.jitter);
            self.sends += 1;
            *self.bytes.entry(node).or_default() += batch.len();
            for (at, datagram) in batch.chunks(segment).enumerate() {
                self.datagrams += 1;
                self.tape.iter_mut().for_each(|tape| tape.push((node, to, datagram.to_vec())));
                let (losing, known_at) = self.losing.entry((node, to)).or_default();
                let steps = match self.loss_unit {
                    LossUnit::Datagram => 1,
                    LossUnit::Send => u64::from(at == 0),
                    LossUnit::Millisecond => self.now / MS - std::mem::replace(known_at, self.now) / MS,
                };
                for _ in 0..steps {
                    *losing = self.random.f64() < if *losing { self.loss.1 } else { self.loss.0 };
                }
                let line = self.line.as_mut().filter(|_| node == 0);
                if let Some(wait) = line.map_or(Some(0), |line| line.wait(self.now, datagram.len()))
                    && !*losing
                {
                    self.in_flight.insert((due + wait, self.datagrams), (node, to, datagram.to_vec()));
                }
            }
        });
        result
    }

    fn introduce(&mut self, node: usize, peer: usize, priority: bool) {
        let key = self.key(peer);
        self.step(node, |endpoint, now, out| {
            endpoint.configure(now, key, out, |entry| {
                entry.set_addresses(&[address(peer)]);
                entry.path.priority = priority;
            });
        });
    }

    fn send(&mut self, from: usize, to: usize, class: Class, message: impl Into<Bytes>) {
        let key = self.key(to);
        self.step(from, |endpoint, now, out| {
            let bytes = message.into();
            let datagram_bytes = endpoint.shared.datagram_bytes(now, bytes.len());
            let message = Outgoing::new(class, bytes, datagram_bytes).unwrap();
            endpoint.send(now, &key, &[&Arc::new(message)], out);
        });
    }

    /// A message of at least 8 bytes that starts with the time.
    fn stamped(&self, bytes: usize) -> Bytes {
        let mut message = vec![0x5a; bytes];
        message[..8].copy_from_slice(&self.now.to_le_bytes());
        message.into()
    }

    fn send_stamped(&mut self, from: usize, to: usize, class: Class, bytes: usize) {
        self.send(from, to, class, self.stamped(bytes));
    }

    fn open_links(&mut self, node: usize) {
        self.nodes[node].mesh = Some(Mesh::new());
        self.step(node, |endpoint, now, out| endpoint.open_links(now, out));
    }

    /// Gives a message to a node's links, which send it when the world next runs.
    fn post(&mut self, from: usize, to: &[usize], effort: Effort, message: Bytes) {
        let to: Vec<_> = to.iter().map(|node| self.key(*node)).collect();
        let Node { endpoint, mesh, .. } = &mut self.nodes[from];
        mesh.as_mut().unwrap().send(self.now, &endpoint.shared, &to, effort, message);
    }

    fn post_stamped(&mut self, from: usize, to: &[usize], effort: Effort, bytes: usize) {
        self.post(from, to, effort, self.stamped(bytes));
    }

    /// Returns when to flush again.
    fn flush_links(&mut self, node: usize) -> Micros {
        let Some(mut mesh) = self.nodes[node].mesh.take() else { return NEVER };
        self.step(node, |endpoint, now, out| {
            mesh.begin_flush(now, &endpoint.shared);
            while mesh.flush_next(now, endpoint, out) {}
        });
        for (to, effort, message) in mesh.unlinked.drain(..) {
            for key in to {
                let peer = (0..self.nodes.len()).find(|peer| self.key(*peer) == key).unwrap();
                self.send(node, peer, effort.class(), message.clone());
                self.unlinked += 1;
            }
        }
        self.nodes[node].mesh.insert(mesh).deadline().max(self.now + TURN)
    }

    /// Empties a node's inbox of stamped messages, and returns how long each took.
    fn latencies(&mut self, node: usize) -> Vec<Micros> {
        let stamp = |message: Bytes| Micros::from_le_bytes(*message.first_chunk().unwrap());
        self.nodes[node].inbox.drain(..).map(|(at, _, message)| at - stamp(message)).collect()
    }

    fn arrive(&mut self, from: usize, to: usize, mut datagram: Vec<u8>) {
        let limit = self.packet_limits.get_mut(&to);
        let is_let_in = limit.is_none_or(|(bucket, each)| bucket.wait(self.now, *each as usize).is_some());
        if is_let_in && self.nodes.get(to).is_some_and(|node| node.running) {
            let segment = datagram.len();
            let (arrival, mut mesh) = (address(from).into(), self.nodes[to].mesh.take());
            self.step(to, |endpoint, now, out| {
                match mesh.as_mut().filter(|_| datagram.first() == Some(&PROMPT_KIND)) {
                    Some(mesh) => mesh.receive(now, &endpoint.shared, arrival, &mut datagram, segment, out),
                    None => endpoint.receive(now, arrival, &mut datagram, segment, out),
                }
            });
            self.nodes[to].mesh = mesh;
        }
    }

    fn run(&mut self, span: Micros) {
        let end = self.now + span;
        loop {
            while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (from, to, datagram) = entry.remove();
                self.arrive(from, to, datagram);
            }
            let mut next = end;
            for node in 0..self.nodes.len() {
                if self.nodes[node].running {
                    next = next.min(self.flush_links(node));
                    let timer = (0..10_000)
                        .find_map(|_| self.step(node, |endpoint, now, out| endpoint.run_timer(now, now, out)));
                    next = next.min(timer.expect("a timer spins"));
                }
            }
            if self.now == end {
                return;
            }
            self.now = self.in_flight.first_key_value().map_or(next, |((due, _), _)| next.min(*due));
        }
    }
}
