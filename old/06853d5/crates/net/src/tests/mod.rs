//! The core in virtual time.

mod delivery;
mod formats;
mod guards;
mod sessions;

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    sync::Arc,
};

use bytes::Bytes;
use tidewater_rules::{ChainId, Hash, PublicKey, SecretKey};

use crate::{Class, Config, MS, Micros, Stats, endpoint::Endpoint, message::Outgoing, output::Output};

const ONE_WAY: Micros = 5 * MS;

fn config(seed: u8) -> Config {
    Config::new(&SecretKey::from_seed([seed; 32]), ChainId::new(Hash([7; 32])))
}

fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], node as u16).into()
}

struct Node {
    endpoint: Endpoint,
    running: bool,
    inbox: Vec<(Micros, PublicKey, Bytes)>,
}

/// Nodes numbered from 0, and the links between them.
struct World {
    now: Micros,
    nodes: Vec<Node>,
    random: fastrand::Rng,
    /// The chance of a loss after an arrival, and after a loss.
    loss: (f64, f64),
    losing: HashMap<(usize, usize), bool>,
    delay: Micros,
    jitter: Micros,
    /// By time of arrival and order of sending: from, to and the datagram.
    in_flight: BTreeMap<(Micros, usize), (usize, usize, Vec<u8>)>,
    datagrams: usize,
    /// What each node has sent.
    bytes: HashMap<usize, usize>,
    /// Copies of all datagrams, if set.
    tape: Option<Vec<(usize, usize, Vec<u8>)>>,
}

impl World {
    fn new(configs: impl IntoIterator<Item = Config>) -> Self {
        let node = |config| Node { endpoint: Endpoint::new(config), running: true, inbox: Vec::new() };
        Self {
            now: 0,
            nodes: configs.into_iter().map(node).collect(),
            random: fastrand::Rng::with_seed(1),
            loss: (0.0, 0.0),
            losing: HashMap::new(),
            delay: ONE_WAY,
            jitter: 0,
            in_flight: BTreeMap::new(),
            datagrams: 0,
            bytes: HashMap::new(),
            tape: None,
        }
    }

    /// Nodes that all give each other priority.
    fn gateways(count: u8) -> Self {
        let mut world = Self::new((0..count).map(config));
        for node in 0..count.into() {
            (0..count.into()).for_each(|peer| world.introduce(node, peer, true));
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
        self.nodes[node].inbox.extend(out.delivered.drain(..).map(|(from, message)| (self.now, from, message)));
        out.drain_batches(|to, batch, segment| {
            assert!(segment <= self.nodes[node].endpoint.shared.config.datagram_bytes);
            let (to, due) = (usize::from(to.port()), self.now + self.delay + self.random.u64(..=self.jitter));
            *self.bytes.entry(node).or_default() += batch.len();
            for datagram in batch.chunks(segment) {
                self.datagrams += 1;
                self.tape.iter_mut().for_each(|tape| tape.push((node, to, datagram.to_vec())));
                let losing = self.losing.entry((node, to)).or_default();
                *losing = self.random.f64() < if *losing { self.loss.1 } else { self.loss.0 };
                if !*losing {
                    self.in_flight.insert((due, self.datagrams), (node, to, datagram.to_vec()));
                }
            }
        });
        result
    }

    fn introduce(&mut self, node: usize, peer: usize, priority: bool) {
        let key = self.key(peer);
        self.step(node, |endpoint, now, out| {
            endpoint.configure(now, key, out, |entry| {
                (entry.address, entry.path.priority) = (Some(address(peer)), priority)
            });
        });
    }

    fn send(&mut self, from: usize, to: usize, class: Class, message: impl Into<Bytes>) {
        let key = self.key(to);
        self.step(from, |endpoint, now, out| {
            let message = Outgoing::new(class, message.into(), endpoint.shared.config.datagram_bytes).unwrap();
            endpoint.send(now, &key, &Arc::new(message), out);
        });
    }

    /// Sends a message of at least 8 bytes that starts with the time.
    fn send_stamped(&mut self, from: usize, to: usize, class: Class, bytes: usize) {
        let mut message = vec![0x5a; bytes];
        message[..8].copy_from_slice(&self.now.to_le_bytes());
        self.send(from, to, class, message);
    }

    /// Empties a node's inbox of stamped messages, and returns how long each took.
    fn latencies(&mut self, node: usize) -> Vec<Micros> {
        let stamp = |message: Bytes| Micros::from_le_bytes(*message.first_chunk().unwrap());
        self.nodes[node].inbox.drain(..).map(|(at, _, message)| at - stamp(message)).collect()
    }

    fn arrive(&mut self, from: usize, to: usize, mut datagram: Vec<u8>) {
        if self.nodes.get(to).is_some_and(|node| node.running) {
            let segment = datagram.len();
            self.step(to, |endpoint, now, out| endpoint.receive(now, address(from), &mut datagram, segment, out));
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
