//! Real relays on the real transport, on a model of rented machines whose tunnel several followers share.
//!
//! `N=100 PLAY=return cargo test -p tidewater-net --lib fleet -- --ignored --nocapture`
#![allow(clippy::all)]

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap, VecDeque},
    net::SocketAddr,
    sync::{Arc, atomic::{AtomicU64, Ordering::Relaxed}},
};

use parking_lot::Mutex;
use tidewater_protocol::{Delivery, Moment, Now};
use tidewater_relay::{Output as Said, Read, Relay};
use tidewater_rules::*;
use tidewater_runtime::Runtime;

use crate::{Class, Config, Entropy, MS, SECOND as S, endpoint::Endpoint, message::Outgoing, output::Output};

const GATEWAYS: usize = 20;
const LOAD_AT: u64 = 2 * S;
const FAULT_AT: u64 = 7 * S;

fn env<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().map_or(default, |value| value.parse().ok().unwrap())
}

fn key(n: usize) -> SecretKey {
    SecretKey::from_seed(Hash::of(&n.to_le_bytes()).0)
}

fn certify(kind: VoteKind, fragment: &Fragment) -> Arc<Certificate> {
    Arc::new(Certificate { kind, header: *fragment.header(), signatures: vec![(0, Signature([0; 64])); 7] })
}

struct Batch {
    from: usize,
    to: usize,
    bytes: Vec<u8>,
    segment: usize,
}

impl Batch {
    fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.segment)
    }
}

enum Event {
    Turn,
    Saved(usize),
    Page(Read),
    /// At a machine.
    Arrives(Batch),
    Carried(bool, Batch),
}

/// Spells in which the host runs other guests.
#[derive(Default)]
struct Theft {
    share: f64,
    spell: (u64, u64),
}

impl Theft {
    fn thaw(&mut self, rng: &mut fastrand::Rng, now: u64) -> u64 {
        while self.share > 0.0 && self.spell.1 <= now {
            let mut draw = |mean: f64| (-mean * (1.0 - rng.f64()).ln()) as u64;
            let start = self.spell.1 + draw(8_000.0 * (1.0 - self.share) / self.share);
            self.spell = (start, start + draw(8_000.0));
        }
        if self.spell.0 <= now { now.max(self.spell.1) } else { now }
    }
}

#[derive(Default)]
struct Machine {
    theft: Theft,
    slowness: f64,
    queues: [VecDeque<Batch>; 2],
    outgoing: usize,
    is_busy: bool,
    sent_last: bool,
    busy: u64,
    dropped: usize,
}

struct Node {
    relay: Relay,
    net: Arc<Endpoint>,
    machine: usize,
    theft: Theft,
    turn_at: u64,
    socket: Vec<(u64, Batch)>,
    has: Vec<bool>,
    held: usize,
    is_hit: bool,
    is_away: bool,
    level_at: Option<u64>,
    sends: usize,
    datagrams: usize,
    small: usize,
    read: usize,
}

struct World {
    now: u64,
    clock: Arc<AtomicU64>,
    rng: fastrand::Rng,
    agenda: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<(usize, Event)>>,
    free: Vec<usize>,
    count: u64,
    nodes: Vec<Node>,
    machines: Vec<Machine>,
    met: HashMap<(usize, usize), u64>,
    numbers: HashMap<PublicKey, usize>,
    keys: Vec<PublicKey>,
    addresses: Vec<SocketAddr>,
    log: Vec<Arc<Fragment>>,
    encoded: HashMap<Vec<u8>, (usize, usize)>,
    out: Output,
    slot_fragments: usize,
    schedule: Schedule,
}

impl World {
    fn clock(&self) -> Now {
        Now { at: Moment::from_micros(self.now), unix_ms: 2_000 + self.now / MS }
    }

    fn at(&mut self, at: u64, node: usize, event: Event) {
        self.count += 1;
        let place = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.agenda.push(Reverse((at, self.count, place)));
        self.events[place] = Some((node, event));
    }

    fn boot(&mut self, n: usize, stolen: f64) -> (Relay, Arc<Endpoint>) {
        let random = Mutex::new(self.rng.fork());
        let entropy = Entropy::new(move |bytes| random.lock().fill(bytes));
        let mut config = Config::on(Runtime::system(), entropy, &key(n), *self.schedule.chain());
        config.ration_bytes_per_s = (n < GATEWAYS).then_some(48_000_000);
        config.datagram_bytes = env("DATAGRAM", 1200);
        let net = Arc::new(Endpoint::new(config));
        for gateway in (0..GATEWAYS).filter(|_| n >= GATEWAYS) {
            net.configure(self.now, self.keys[gateway], &mut self.out, |it| it.set_addresses(&[self.addresses[gateway]]));
        }
        let mut config = tidewater_relay::Config::new(key(n), self.rng.u64(..));
        config.gateway_fanout = 1;
        let mut relay = Relay::new(config, self.schedule.clone(), self.clock());
        relay.set_callable(true);
        relay.set_read_delay((stolen * 150_000.0) as u64);
        let (endpoint, clock) = (net.clone(), self.clock.clone());
        relay.set_arrival_check(move |peer| endpoint.is_arriving(clock.load(Relaxed), peer));
        (relay, net)
    }

    fn store(&mut self, n: usize, end: usize) {
        let (now, node) = (self.clock(), &mut self.nodes[n]);
        for at in node.held..end {
            let fragment = &self.log[at];
            node.relay.note_stored(now, Record::Fragment(fragment.clone()));
            if at + 1 == end || at % 4 == 3 {
                node.relay.note_stored(now, Record::Certificate(certify(VoteKind::Receipt, fragment)));
            }
            if fragment.header().closing {
                node.relay.note_stored(now, Record::Certificate(certify(VoteKind::Checkpoint, fragment)));
            }
        }
        node.held = node.held.max(end);
    }

    fn carry(&mut self, m: usize) {
        let machine = &mut self.machines[m];
        let first = usize::from(!machine.sent_last);
        let Some(way) = [first, 1 - first].into_iter().find(|way| !machine.queues[*way].is_empty()).filter(|_| !machine.is_busy) else { return };
        let batch = machine.queues[way].pop_front().unwrap();
        let count = batch.datagrams();
        machine.outgoing -= way * count;
        let cost = (machine.slowness * [9.0 + 5.4 * count as f64, 30.0 + 0.7 * count as f64][way]) as u64;
        (machine.is_busy, machine.sent_last, machine.busy) = (true, way == 1, machine.busy + cost);
        let (start, spell) = (machine.theft.thaw(&mut self.rng, self.now), machine.theft.spell);
        let end = start + cost + if (start..start + cost).contains(&spell.0) { spell.1 - spell.0 } else { 0 };
        self.at(end, m, Event::Carried(way == 1, batch));
    }

    fn flush(&mut self, n: usize) {
        let World { out, nodes, machines, rng, .. } = self;
        for hello in std::mem::take(&mut out.hellos) {
            nodes[n].net.greet(self.now, &hello, out);
        }
        let (m, node) = (nodes[n].machine, &mut nodes[n]);
        out.drain_batches(|to, batch, segment| {
            let (machine, mut bytes) = (&mut machines[m], Vec::with_capacity(batch.len()));
            let count = batch.len().div_ceil(segment);
            (node.sends, node.datagrams) = (node.sends + 1, node.datagrams + count);
            node.small += if segment < 600 { count } else { 0 };
            for datagram in batch.chunks(segment).filter(|_| rng.u8(..5) > 0) {
                if machine.outgoing < 2_000 {
                    machine.outgoing += 1;
                    bytes.extend_from_slice(datagram);
                } else {
                    machine.dropped += 1;
                }
            }
            for part in bytes.chunks(segment * 54) {
                machine.queues[1].push_back(Batch { from: n, to: to.remote.port().into(), bytes: part.to_vec(), segment });
            }
        });
        self.carry(m);
    }

    fn wake(&mut self, n: usize, at: u64) {
        if at < self.nodes[n].turn_at {
            self.nodes[n].turn_at = at;
            self.at(at, n, Event::Turn);
        }
    }

    fn turn(&mut self, n: usize) {
        let (now, net) = (self.clock(), self.nodes[n].net.clone());
        for (at, mut batch) in std::mem::take(&mut self.nodes[n].socket) {
            let arrival = crate::Arrival { waited: self.now - at, ..self.addresses[batch.from].into() };
            net.receive(self.now, arrival, &mut batch.bytes, batch.segment, &mut self.out);
            self.flush(n);
        }
        let is_due = !self.out.delivered.is_empty() || self.nodes[n].relay.deadline() <= self.now;
        for (from, bytes) in std::mem::take(&mut self.out.delivered) {
            self.nodes[n].relay.receive(now, from, bytes, || net.address_of(self.now, &from));
        }
        for chunk in self.nodes[n].relay.take_chunks() {
            let (mut segment, mut at) = (Segment::default(), 4);
            for _ in 0..u32::from_le_bytes(chunk.bytes[..4].try_into().unwrap()) {
                let (number, length) = self.encoded[&chunk.bytes[at..at + 96]];
                segment.fragments.push(self.log[number].clone());
                (self.nodes[n].has[number], at) = (true, at + length);
            }
            segment.certificates = borsh::from_slice(&chunk.bytes[at..]).unwrap();
            self.nodes[n].relay.accept_chunk(now, &chunk, &segment);
        }
        if is_due {
            let node = &self.nodes[n];
            self.store(n, node.held + node.has[node.held..].iter().take_while(|has| **has).count());
            self.nodes[n].relay.tick(now);
            *net.shared.feeders.write() = self.nodes[n].relay.parents().collect();
        }
        for read in self.nodes[n].relay.take_reads() {
            self.at(self.now + 3 * MS, n, Event::Page(read));
        }
        while let Some(said) = self.nodes[n].relay.poll() {
            match said {
                Said::Send { to, delivery, message } => {
                    let class = match delivery {
                        Delivery::Bulk => Class::Bulk,
                        Delivery::Gossip => Class::Gossip,
                        _ => Class::Urgent,
                    };
                    let size = net.shared.datagram_bytes(self.now, message.len());
                    let message = Arc::new(Outgoing::new(class, message, size).unwrap());
                    for to in to {
                        net.send(self.now, &to, &[&message], &mut self.out);
                        self.flush(n);
                    }
                }
                Said::Address(key, address) if self.numbers[&key] >= GATEWAYS => {
                    net.configure(self.now, key, &mut self.out, |peer| peer.set_addresses(&[address]))
                }
                _ => {}
            }
        }
        let next = loop {
            let next = net.run_timer(self.now, self.now, &mut self.out);
            self.flush(n);
            if let Some(next) = next {
                break next;
            }
        };
        self.wake(n, next.min(self.nodes[n].relay.deadline()).max(self.now + 200));
    }

    fn run_until(&mut self, until: u64) {
        while let Some(Reverse((at, _, id))) = self.agenda.peek().copied().filter(|next| next.0.0 <= until) {
            self.agenda.pop();
            self.now = at;
            self.clock.store(at, Relaxed);
            let (n, event) = self.events[id].take().unwrap();
            self.free.push(id);
            match event {
                Event::Turn if self.nodes[n].turn_at != at => {}
                Event::Turn => {
                    self.nodes[n].turn_at = u64::MAX;
                    match self.nodes[n].theft.thaw(&mut self.rng, at) {
                        _ if self.nodes[n].is_away => {}
                        thaw if thaw > at => self.wake(n, thaw),
                        _ => self.turn(n),
                    }
                }
                Event::Saved(end) => {
                    self.store(n, end);
                    self.wake(n, at);
                }
                Event::Arrives(batch) => {
                    self.machines[n].queues[0].push_back(batch);
                    self.carry(n);
                }
                Event::Carried(is_out, batch) => {
                    self.machines[n].is_busy = false;
                    if is_out {
                        let (to, rng) = (self.nodes[batch.to].machine, &mut self.rng);
                        let first = || at + if rng.u8(..10) < 4 { rng.u64(..400 * MS) } else { 0 };
                        let open_at = *self.met.entry((n.min(to), n.max(to))).or_insert_with(first);
                        let arrives_at = at.max(open_at) + 5 * MS + self.rng.u64(..MS);
                        self.at(arrives_at, to, Event::Arrives(batch));
                    } else if !self.nodes[batch.to].is_away {
                        let to = batch.to;
                        self.nodes[to].socket.push((at, batch));
                        self.wake(to, at + 500);
                    }
                    self.carry(n);
                }
                Event::Page(read) => {
                    let first = self.log.partition_point(|fragment| fragment.id().position < read.from);
                    let end = self.nodes[n].held / self.slot_fragments * self.slot_fragments;
                    let wanted = self.log[first.min(end)..end].iter().filter(|it| read.stripes.carry(it.id().position));
                    let fragments = Vec::from_iter(wanted.take(read.bytes / self.log[0].size() + 1).cloned());
                    let certificates = fragments.iter().map(|it| certify(VoteKind::Receipt, it)).collect();
                    let (now, page) = (self.clock(), Segment { fragments, certificates });
                    self.nodes[n].read += page.size();
                    self.nodes[n].relay.read_done(now, read, Some(page));
                    self.wake(n, at);
                }
            }
        }
        self.now = until;
    }

    fn totals(&self, n: usize) -> [f64; 16] {
        let node = &self.nodes[n];
        let (relay, net) = (node.relay.stats(), node.net.shared.counters.read());
        let machine = &self.machines[node.machine];
        [
            (node.held * self.log[0].size()) as f64 / 1e6,
            relay.bytes_sent as f64 / 1e6,
            relay.bytes_repeated as f64 / 1e6,
            relay.bytes_lent as f64 / 1e6,
            node.read as f64 / 1e6,
            net.bytes_sent as f64 / 1e6 + node.datagrams as f64 / 1e3,
            node.small as f64 / 1e3,
            node.sends as f64,
            net.redundant_bytes as f64 / 1e6,
            net.repairs as f64,
            net.chokes as f64,
            net.probes as f64,
            net.handshakes as f64,
            relay.parent_changes as f64,
            machine.dropped as f64,
            machine.busy as f64 / 1e6,
        ]
    }
}

const NAMES: [&str; 16] =
    ["log", "out", "twice", "lent", "disk", "kdg", "small", "sends", "parity", "repair", "choke", "probe", "shake", "change", "drop", "tunnel"];

fn quantiles(mut values: Vec<u64>) -> String {
    values.sort_unstable();
    let at = |share: f64| values.get((values.len() as f64 * share) as usize).map_or(0, |value| *value / MS);
    format!("{}/{}/{}", at(0.5), at(0.9), at(0.99))
}

#[test]
#[ignore = "a benchmark"]
fn fleet() {
    let (followers, seed, play, each) = (env("N", 100), env("SEED", 1), env("PLAY", "steady".to_owned()), env("EACH", 5));
    let (per_s, slowness) = (env("FRAGMENTS", 200), env("SLOW", 1.2));
    let back_at = FAULT_AT + match &play[..] { "steady" => 0, "return" => 5 * S, _ => 3 * S };
    let end_at = back_at + env("AFTER", 6) * S;
    let keys = Vec::from_iter((0..GATEWAYS + followers).map(|n| key(n).public()));
    let machine_of = |n: usize| if n < GATEWAYS { n } else { GATEWAYS + (n - GATEWAYS) / each };
    let addresses = Vec::from_iter((0..keys.len()).map(|n| SocketAddr::from(([10, machine_of(n) as u8, 0, 1], n as u16))));
    let member = |id: u32| {
        let (name, key, address) = (id.to_string(), keys[id as usize], "127.0.0.1:9".into());
        Member { id, zone: "zone".into(), name, key, address, api: String::new() }
    };
    let schedule = Schedule::new(Genesis::new("test", 0, Vec::new(), (0..GATEWAYS as u32).map(member).collect()));
    let (chain, mut parent) = (schedule.chain(), Certificate::genesis(schedule.chain()).header.header);
    let entry = Transaction::sign(chain, &key(0), 0, Slot(9), &vec![0; 8_800_000 / per_s - 400]).unwrap();
    let (mut log, mut saved_at, mut encoded, slot_fragments) = (Vec::new(), Vec::new(), HashMap::new(), 2 * per_s);
    let surge = if play == "surge" { 4_500 * MS } else { 0 };
    for number in 0..((end_at - LOAD_AT + surge) * per_s as u64 / S) as usize {
        let opening = (number % slot_fragments == 0).then(|| (parent.slot + 1, Opening::new(Vec::new(), Basis::Closing(parent))));
        let closing = number % slot_fragments == slot_fragments - 1;
        let fragment = Fragment::sign(chain, &key(0), &parent, opening, [&entry].into_iter().collect(), closing);
        let bytes = borsh::to_vec(&fragment).unwrap();
        assert!(encoded.insert(bytes[..96].to_vec(), (number, bytes.len())).is_none());
        parent = fragment.header().header;
        log.push(Arc::new(fragment));
        let at = LOAD_AT + number as u64 * S / per_s as u64;
        saved_at.push(if surge > 0 { at - at.saturating_sub(FAULT_AT).min(7_500 * MS) * 3 / 5 } else { at });
    }
    let (agenda, events, nodes, machines, met, out, clock, free) = Default::default();
    let (rng, numbers) = (fastrand::Rng::with_seed(seed), keys.iter().copied().zip(0..).collect());
    let mut world = World { now: 0, clock, rng, agenda, events, free, count: 0, nodes, machines, met, numbers, keys, addresses, log, encoded, out, slot_fragments, schedule };
    let stolen = [0.02, 0.1, 0.05, 0.2, 0.04, 0.08, 0.35, 0.12, 0.07, 0.15];
    let stolen_of = |m: usize| if m < GATEWAYS { 0.0 } else { stolen[m % 10] };
    for m in 0..=machine_of(GATEWAYS + followers - 1) {
        world.machines.push(Machine { theft: Theft { share: stolen_of(m), spell: (0, 0) }, slowness, ..Machine::default() });
    }
    for n in 0..GATEWAYS + followers {
        let (machine, has) = (machine_of(n), vec![false; world.log.len()]);
        let (relay, net) = world.boot(n, stolen_of(machine));
        let is_hit = n >= GATEWAYS && (play == "surge" || (play == "return" && world.rng.f64() < 0.3));
        let (socket, held, is_away, level_at, sends, datagrams, small, read) = Default::default();
        let theft = Theft { share: stolen_of(machine), spell: (0, 0) };
        world.nodes.push(Node { relay, net, machine, theft, turn_at: u64::MAX, socket, has, held, is_hit, is_away, level_at, sends, datagrams, small, read });
        let at = world.rng.u64(..S / 2);
        world.wake(n, at);
    }
    let mut last = 0;
    for end in 1..=world.log.len() {
        if saved_at[end - 1] >= last + 25 * MS {
            last = saved_at[end - 1];
            for n in 0..GATEWAYS {
                let at = last + world.rng.u64(5 * MS..20 * MS);
                world.at(at, n, Event::Saved(end));
            }
        }
    }
    let all = GATEWAYS + followers;
    let (mut lags, mut before) = ([const { Vec::new() }; 2], vec![[0.0; 16]; all]);
    for at in (0..=end_at).step_by(50 * MS as usize) {
        world.run_until(at);
        for n in GATEWAYS..all {
            let node = &mut world.nodes[n];
            node.is_away = node.is_hit && play == "return" && (FAULT_AT..back_at).contains(&at);
            if node.is_hit && at == back_at && play == "return" {
                let (machine, held) = (node.machine, std::mem::take(&mut node.held));
                node.has[held..].fill(false);
                node.socket.clear();
                (world.nodes[n].relay, world.nodes[n].net) = world.boot(n, stolen_of(machine));
                world.store(n, held);
                world.wake(n, at);
            }
            let node = &mut world.nodes[n];
            let lag = saved_at.get(node.held).map_or(0, |saved| at.saturating_sub(*saved));
            if node.is_hit && at > back_at && lag <= 250 * MS && node.level_at.is_none() {
                node.level_at = Some(at - back_at);
            }
            if at >= LOAD_AT + 2 * S && (at < FAULT_AT || !node.is_hit || (play == "surge" && at == end_at)) {
                lags[usize::from(at >= back_at)].push(lag);
            }
        }
        if at == back_at {
            before = Vec::from_iter((0..all).map(|n| world.totals(n)));
        }
    }
    let seconds = (end_at - back_at) as f64 / 1e6;
    let mean = |nodes: &[usize], at: usize| {
        nodes.iter().map(|n| world.totals(*n)[at] - before[*n][at]).sum::<f64>() / nodes.len().max(1) as f64 / seconds
    };
    let (gateways, others) = (Vec::from_iter(0..GATEWAYS), Vec::from_iter(GATEWAYS..all));
    let hit = Vec::from_iter(others.iter().copied().filter(|n| world.nodes[*n].is_hit));
    let show = |nodes: &[usize], places: &[usize]| {
        let each = |at: &usize| format!("{} {:.*}", NAMES[*at], if mean(nodes, *at) < 20.0 { 2 } else { 0 }, mean(nodes, *at));
        Vec::from_iter(places.iter().map(each)).join(" ")
    };
    println!(
        "RESULT lag {} | hit {:.1} MB/s level {} never {}/{} | {} | gateways {}",
        lags.map(quantiles).join(" "),
        mean(&hit, 0),
        quantiles(hit.iter().filter_map(|n| world.nodes[*n].level_at).collect()),
        hit.iter().filter(|n| world.nodes[**n].level_at.is_none()).count(),
        hit.len(),
        show(&others, &Vec::from_iter(0..16)),
        show(&gateways, &[1, 3, 4]),
    );
}
