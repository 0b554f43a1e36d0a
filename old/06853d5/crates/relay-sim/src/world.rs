//! The nodes, the queue of events and the faults.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    net::{Ipv6Addr, SocketAddr},
};

use bytes::Bytes;
use rand::{
    RngExt, SeedableRng,
    rngs::Xoshiro256PlusPlus,
    seq::{IndexedRandom, IteratorRandom},
};
use tidewater_protocol::Now;
use tidewater_relay::{Config, Output, Relay};
use tidewater_rules::{
    GatewayId, Genesis, Hash, Member, PublicKey, Purpose, SLOT_MS, Schedule, Scheme, SecretKey, Signature,
    SignatureCheck,
};

use crate::{Case, Fault, Lag, MS, Report, Traffic, links::Links};

const PERIOD: u64 = 25 * MS;
/// The stream runs this long before and after the measured time.
const MARGIN: u64 = 500 * MS;
const SLOWNESS: u64 = 300 * MS;
const NOTICE: u64 = 500 * MS;
/// Only messages with a shard are this long.
const SHARD_BYTES: usize = 600;

/// A hash in place of a signature, which nobody here tries to forge. Ed25519 would take most of a run's time.
struct Stamp;

fn stamp(key: &PublicKey, message: &[u8]) -> Signature {
    let hash = Hash::of(&[&key.0, message].concat()).0;
    Signature(std::array::from_fn(|n| hash[n % 32]))
}

impl Scheme for Stamp {
    fn sign(&self, _: &Hash, _: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
        stamp(&key.public(), message)
    }

    fn verify(&self, _: &Hash, checks: &[SignatureCheck]) -> bool {
        checks.iter().all(|check| check.signature == stamp(&check.key, &check.message))
    }
}

enum Event {
    Tick(usize),
    Arrive { from: usize, to: usize, message: Bytes },
    Publish,
    Fail,
    Notice,
}

struct Node {
    key: PublicKey,
    relay: Relay,
    fault: Fault,
    tick_at: u64,
    peers: Vec<PublicKey>,
    /// The measured bundles that it has been given or held.
    has: HashSet<usize>,
    lags: Vec<u64>,
    sent: u64,
    received: u64,
    messages: u64,
}

/// Gateways come first, and a gateway's id is its place.
pub struct World<'a> {
    case: &'a Case,
    rng: Xoshiro256PlusPlus,
    schedule: Schedule,
    nodes: Vec<Node>,
    places: HashMap<PublicKey, usize>,
    links: Links,
    now: u64,
    /// By time, then by order of making.
    events: BTreeMap<(u64, u64), Event>,
    made: u64,
    /// The measured bundles, each with its time.
    published: Vec<(u64, Bytes)>,
    held: usize,
    leader_sent: u64,
    wrong_deliveries: usize,
}

fn at(micros: u64) -> Now {
    Now { micros, unix_ms: micros / MS }
}

fn address(place: usize) -> SocketAddr {
    (Ipv6Addr::from_bits(0x2001_0db8 << 96 | place as u128), 1).into()
}

impl World<'_> {
    pub fn new(case: &Case) -> World<'_> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(case.seed);
        let keys: Vec<_> = (0..case.gateways + case.followers).map(|_| SecretKey::from_seed(rng.random())).collect();
        let members = keys.iter().zip(0..case.gateways).map(|(key, place)| Member {
            id: place as GatewayId,
            name: format!("gateway-{place}"),
            key: key.public(),
            zone: (place % 4).to_string(),
            address: address(place).to_string(),
            api: String::new(),
        });
        let mut genesis = Genesis::new("relay", 0, Vec::new(), members.collect());
        genesis.lookahead_slots += (case.join_ms + case.measured_ms) / SLOT_MS;
        let schedule = Schedule::new(genesis).with_scheme(&Stamp);
        let mut links = Links::new(rng.random(), keys.len(), case.lossy);
        (0..case.gateways).for_each(|a| (0..a).for_each(|b| links.connect(a, b)));
        let places = keys.iter().map(SecretKey::public).zip(0..).collect();
        let nodes = keys.into_iter().map(|key| Node {
            key: key.public(),
            relay: Relay::new(Config::new(key, rng.random()), schedule.clone(), at(0)),
            fault: Fault::None,
            tick_at: rng.random_range(0..2_000 * MS),
            peers: Vec::new(),
            has: HashSet::new(),
            lags: Vec::new(),
            sent: 0,
            received: 0,
            messages: 0,
        });
        World {
            nodes: nodes.collect(),
            case,
            rng,
            schedule,
            places,
            links,
            now: 0,
            events: BTreeMap::new(),
            made: 0,
            published: Vec::new(),
            held: 0,
            leader_sent: 0,
            wrong_deliveries: 0,
        }
    }

    fn measured(&self) -> std::ops::Range<u64> {
        self.case.join_ms * MS..(self.case.join_ms + self.case.measured_ms) * MS
    }

    fn plan(&mut self, at: u64, event: Event) {
        self.made += 1;
        self.events.insert((at, self.made), event);
    }

    pub fn run(mut self) -> Report {
        let measured = self.measured();
        (0..self.nodes.len()).for_each(|place| self.plan(self.nodes[place].tick_at, Event::Tick(place)));
        self.plan(measured.start, Event::Fail);
        self.plan(measured.start + NOTICE, Event::Notice);
        self.plan(measured.start.saturating_sub(MARGIN), Event::Publish);
        while let Some(((now, _), event)) = self.events.pop_first().filter(|((at, _), _)| *at < measured.end + MARGIN) {
            self.now = now;
            match event {
                Event::Tick(place) if self.nodes[place].tick_at == now && self.nodes[place].fault != Fault::Dead => {
                    self.nodes[place].tick_at = u64::MAX;
                    self.nodes[place].relay.tick(at(now));
                    self.drain(place);
                }
                Event::Arrive { from, to, message } if self.nodes[to].fault != Fault::Dead => {
                    let (key, node) = (self.nodes[from].key, &mut self.nodes[to]);
                    if measured.contains(&now) {
                        node.received += message.len() as u64;
                        node.messages += 1;
                    }
                    node.relay.receive(at(now), key, message, || Some(address(from)));
                    self.drain(to);
                }
                Event::Tick(_) | Event::Arrive { .. } => {}
                Event::Publish => self.publish(),
                Event::Fail => self.fail(),
                Event::Notice => {
                    let alive: Vec<_> = self.sound(true).map(|(place, _)| place as GatewayId).collect();
                    self.nodes[..self.case.gateways].iter_mut().for_each(|node| node.relay.set_alive(&alive));
                }
            }
        }
        self.report()
    }

    fn duty_at(&self, micros: u64) -> (u64, tidewater_rules::Duty) {
        let slot = micros / MS / SLOT_MS;
        (slot, *self.schedule.duty(slot).expect("the first epoch covers the run"))
    }

    /// A bundle starts with its number among the measured ones, or with a number above them all.
    fn publish(&mut self) {
        let (slot, duty) = self.duty_at(self.now);
        let (leader, holders) = (duty.leader as usize, [&[duty.leader], &duty.witnesses[..]].concat());
        let mut bytes = vec![0; self.case.bundle_bytes];
        self.rng.fill(&mut bytes[..]);
        let counted = self.measured().contains(&self.now);
        bytes[..4].copy_from_slice(&if counted { self.published.len() as u32 } else { u32::MAX }.to_le_bytes());
        let bytes = Bytes::from(bytes);
        if counted {
            for holder in &holders {
                let node = &mut self.nodes[*holder as usize];
                node.has.insert(self.published.len());
                self.held += usize::from(node.fault == Fault::None);
            }
            self.published.push((self.now, bytes.clone()));
        }
        let before = self.nodes[leader].sent;
        self.nodes[leader].relay.publish(at(self.now), slot, bytes, &holders).expect("the leader publishes");
        self.drain(leader);
        self.leader_sent += std::mem::replace(&mut self.nodes[leader].sent, before) - before;
        self.plan(self.now + PERIOD, Event::Publish);
    }

    fn fail(&mut self) {
        let times = (self.now..self.measured().end + MARGIN).step_by(PERIOD as usize);
        let leaders: HashSet<usize> = times.map(|time| self.duty_at(time).1.leader as usize).collect();
        let others = (0..self.case.gateways).filter(|place| !leaders.contains(place));
        for place in others.sample(&mut self.rng, self.case.dead_gateways) {
            self.nodes[place].fault = Fault::Dead;
        }
        for place in (self.case.gateways..self.nodes.len()).sample(&mut self.rng, self.case.followers / 5) {
            self.nodes[place].fault = match self.case.fault {
                Fault::Mixed => *Fault::ALL[1..5].choose(&mut self.rng).expect("there are four"),
                fault => fault,
            };
        }
    }

    fn drain(&mut self, place: usize) {
        while let Some(output) = self.nodes[place].relay.poll() {
            match output {
                Output::Send { to, delivery, mut message } => {
                    let (fault, shard) = (self.nodes[place].fault, message.len() >= SHARD_BYTES);
                    match fault {
                        Fault::Withhold if shard => continue,
                        Fault::Junk if shard => {
                            message = message.iter().take(message.len() - 8).chain(b"nonsense").copied().collect()
                        }
                        _ => {}
                    }
                    if self.measured().contains(&self.now) {
                        self.nodes[place].sent += (to.len() * message.len()) as u64;
                    }
                    let delay = if fault == Fault::Slow { SLOWNESS } else { 0 };
                    for key in to {
                        let to = self.places[&key];
                        let listed = to < self.case.gateways;
                        if let Some(arrival) =
                            self.links.arrival(self.now, (place, to), listed, delivery, message.len())
                        {
                            self.plan(arrival + delay, Event::Arrive { from: place, to, message: message.clone() });
                        }
                    }
                }
                Output::Deliver(bytes) => self.deliver(place, &bytes),
                Output::Address(key, _) => self.links.learn(place, self.places[&key]),
                Output::Peers(peers) => self.nodes[place].peers = peers,
            }
        }
        let deadline = self.nodes[place].relay.deadline();
        if deadline < self.nodes[place].tick_at {
            self.nodes[place].tick_at = deadline;
            self.plan(deadline, Event::Tick(place));
        }
    }

    fn deliver(&mut self, place: usize, bytes: &Bytes) {
        let number = bytes.first_chunk().map(|number| u32::from_le_bytes(*number));
        let node = &mut self.nodes[place];
        match number.and_then(|number| Some((number as usize, self.published.get(number as usize)?))) {
            Some((number, (at, original))) if original == bytes && node.has.insert(number) => {
                node.lags.push(self.now - at)
            }
            _ => self.wrong_deliveries += usize::from(number != Some(u32::MAX)),
        }
    }

    /// The gateways or the followers that have not failed.
    fn sound(&self, gateways: bool) -> impl Iterator<Item = (usize, &Node)> {
        let all = self.nodes.iter().enumerate();
        all.filter(move |(place, node)| (*place < self.case.gateways) == gateways && node.fault == Fault::None)
    }

    /// Floods from the last sound node. Failed nodes pass nothing on.
    fn flood(&self) -> (usize, usize) {
        let mut unreached: HashSet<usize> = self.sound(true).chain(self.sound(false)).map(|(place, _)| place).collect();
        let mut wave: Vec<usize> = unreached.iter().max().copied().into_iter().collect();
        unreached.retain(|place| !wave.contains(place));
        for hops in 0.. {
            let next = wave.iter().flat_map(|place| &self.nodes[*place].peers).map(|key| self.places[key]);
            wave = next.filter(|place| unreached.remove(place)).collect();
            if wave.is_empty() {
                return (hops, unreached.len());
            }
        }
        unreachable!("every wave but the last reaches a new node")
    }

    fn least_sampled(&self) -> usize {
        let mut counts = vec![0; self.nodes.len()];
        let samples = self.sound(true).chain(self.sound(false)).flat_map(|(_, node)| &node.peers);
        samples.for_each(|key| counts[self.places[key]] += 1);
        self.sound(false).map(|(place, _)| counts[place]).min().unwrap_or(0)
    }

    fn report(&self) -> Report {
        let (bundles, followers) = (self.published.len(), self.sound(false).count());
        let stream = bundles * self.case.bundle_bytes;
        let each = |gateways, of: fn(&Node) -> u64| self.sound(gateways).map(move |(_, node)| of(node));
        let lags = |gateways| self.sound(gateways).flat_map(|(_, node)| node.lags.iter().copied()).collect();
        let (flood_hops, flood_unreached) = self.flood();
        Report {
            case: self.case.clone(),
            follower_lag: Lag::new(lags(false), followers * bundles),
            gateway_lag: Lag::new(lags(true), self.sound(true).count() * bundles - self.held),
            wrong_deliveries: self.wrong_deliveries,
            follower_sent: Traffic::new(each(false, |node| node.sent), stream),
            follower_received: Traffic::new(each(false, |node| node.received), stream),
            follower_messages: Traffic::new(each(false, |node| node.messages), bundles).mean,
            gateway_sent: Traffic::new(each(true, |node| node.sent), stream),
            leader_sent: self.leader_sent as f64 / stream as f64,
            depth: each(false, |node| node.relay.stats().depth as u64).max().unwrap_or(0) as usize,
            least_sampled: self.least_sampled(),
            flood_hops,
            flood_unreached,
        }
    }
}
