//! Thousands of real relays on a rough model of the transport, the protocol and rented machines.
//!
//! `fleet FOLLOWERS SEED quick|rented steady|return|isolate|cut-off`. It is a hundred times quicker than `tidewater-lab
//! simulate`, so it can show what happens in deep trees. It knows nothing of the transport's windows.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, VecDeque},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_protocol::{Delivery, Moment, Now};
use tidewater_relay::{Config, Output, Read, Relay, is_chunk};
use tidewater_rules::*;

const MS: u64 = 1_000;
const S: u64 = 1_000_000;
const GATEWAYS: usize = 64;
const SLOT_FRAGMENTS: usize = 400;
const FRAGMENT_BYTES: usize = 44_000;
const LOAD_AT: u64 = 2 * S;
const FAULT_AT: u64 = 8 * S;

fn key(n: usize) -> SecretKey {
    SecretKey::from_seed(Hash::of(&n.to_le_bytes()).0)
}

fn certify(kind: VoteKind, fragment: &Fragment) -> Arc<Certificate> {
    Arc::new(Certificate { kind, header: *fragment.header(), signatures: Vec::new() })
}

enum Event {
    Tick,
    Saved(usize),
    Arrives(usize, Bytes),
    /// The machine is free again, having sent or read this.
    Done(Option<(bool, usize, Bytes)>),
    Page(Read),
}

/// Short messages first, and then a chunk of each peer in turn.
#[derive(Default)]
struct Queue {
    short: VecDeque<(usize, Bytes)>,
    long: VecDeque<(usize, VecDeque<(u64, Bytes)>)>,
}

impl Queue {
    fn push(&mut self, now: u64, peer: usize, bytes: Bytes) {
        if bytes.len() < 2_000 {
            self.short.push_back((peer, bytes));
        } else if let Some((_, line)) = self.long.iter_mut().find(|(other, _)| *other == peer) {
            line.push_back((now, bytes));
        } else {
            self.long.push_back((peer, [(now, bytes)].into()));
        }
    }

    fn pop(&mut self, now: u64) -> Option<(usize, Bytes)> {
        self.short.pop_front().or_else(|| {
            loop {
                let (peer, mut line) = self.long.pop_front()?;
                let (since, bytes) = line.pop_front()?;
                self.long.extend((!line.is_empty()).then_some((peer, line)));
                if now < since + 5 * S {
                    return Some((peer, bytes));
                }
            }
        })
    }
}

struct Node {
    relay: Relay,
    class: usize,
    speed: f64,
    stolen: f64,
    frozen: (u64, u64),
    tick_at: u64,
    is_busy: bool,
    sends_next: bool,
    incoming: Queue,
    outgoing: Queue,
    met: BTreeSet<usize>,
    has: Vec<bool>,
    held: usize,
    is_hit: bool,
    is_away: bool,
    level_at: Option<u64>,
    received: usize,
    /// What it sends finds the tunnel's queue full.
    overflows: bool,
    /// The sender of each chunk that has begun to leave, and is unread.
    arriving: Arc<Mutex<Vec<PublicKey>>>,
}

struct World {
    now: u64,
    rng: Xoshiro256PlusPlus,
    agenda: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<(usize, Event)>>,
    free: Vec<usize>,
    count: u64,
    nodes: Vec<Node>,
    numbers: HashMap<PublicKey, usize>,
    keys: Vec<PublicKey>,
    log: Vec<Arc<Fragment>>,
    saved_at: Vec<u64>,
    /// By the first bytes of its encoding: each fragment's number and length.
    encoded: HashMap<Vec<u8>, (usize, usize)>,
    leg: u64,
    /// Six followers share a machine. When its tunnel is free again, and what a byte costs there in microseconds.
    tunnels: Vec<u64>,
    byte_us: f64,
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

    fn watch_arrivals(&mut self, n: usize) {
        let arriving = self.nodes[n].arriving.clone();
        self.nodes[n].relay.set_arrival_check(move |peer| arriving.lock().unwrap().contains(peer));
    }

    /// Gives the time at which the bytes are through.
    fn tunnel(&mut self, n: usize, bytes: usize) -> u64 {
        let free_at = &mut self.tunnels[if n < GATEWAYS { n } else { GATEWAYS + (n - GATEWAYS) / 6 }];
        *free_at = self.now.max(*free_at) + ((bytes + 3_000) as f64 * self.byte_us / (1.0 - self.nodes[n].stolen)) as u64;
        *free_at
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

    fn read(&mut self, n: usize, from: usize, bytes: Bytes) {
        let now = self.clock();
        self.nodes[n].received += bytes.len();
        if bytes.len() > 2_000 {
            self.nodes[n].arriving.lock().unwrap().extract_if(.., |peer| *peer == self.keys[from]).next();
        }
        self.nodes[n].relay.receive(now, self.keys[from], bytes, || {
            Some(([10, 1, (from >> 8) as u8, from as u8], 9).into())
        });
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
    }

    fn turn(&mut self, n: usize) {
        let now = self.clock();
        self.nodes[n].relay.tick(now);
        for read in self.nodes[n].relay.take_reads() {
            self.at(self.now + 2 * MS, n, Event::Page(read));
        }
        while let Some(output) = self.nodes[n].relay.poll() {
            let Output::Send { to, delivery, message } = output else { continue };
            for to in to {
                if delivery != Delivery::Gossip || self.rng.random_bool(0.98) {
                    self.nodes[n].outgoing.push(self.now, self.numbers[&to], message.clone());
                }
            }
        }
        let node = &self.nodes[n];
        self.store(n, node.held + node.has[node.held..].iter().take_while(|has| **has).count());
        let due = self.nodes[n].relay.deadline().max(self.now + MS);
        if due < self.nodes[n].tick_at || self.nodes[n].tick_at <= self.now {
            self.nodes[n].tick_at = due;
            self.at(due, n, Event::Tick);
        }
    }

    fn work(&mut self, n: usize) {
        let (now, node) = (self.now, &mut self.nodes[n]);
        if node.is_busy {
            return;
        }
        node.sends_next = !node.outgoing.short.is_empty() || (!node.sends_next && node.incoming.short.is_empty());
        let Some((sends, peer, bytes)) = [node.sends_next, !node.sends_next].into_iter().find_map(|sends| {
            let (peer, bytes) = if sends { node.outgoing.pop(now) } else { node.incoming.pop(now) }?;
            Some((sends, peer, bytes))
        }) else {
            return;
        };
        let mut end = now + ((30.0 + bytes.len() as f64 * if sends { 0.016 } else { 0.025 }) / node.speed) as u64;
        while node.stolen > 0.0 && node.frozen.0 < end {
            end += node.frozen.1.saturating_sub(node.frozen.0.max(now));
            let mut draw = |mean: f64| (-mean * (1.0 - self.rng.random::<f64>()).ln()) as u64;
            let start = node.frozen.1 + draw(15_000.0 * (1.0 - node.stolen) / node.stolen);
            node.frozen = (start, start + draw(15_000.0));
        }
        node.is_busy = true;
        let through = if sends { self.tunnel(n, bytes.len()) } else { 0 };
        end = end.max(through.saturating_sub(10 * MS));
        self.nodes[n].overflows = through > now + 10 * MS;
        if sends && bytes.len() > 2_000 {
            self.nodes[peer].arriving.lock().unwrap().push(self.keys[n]);
        }
        self.at(end, n, Event::Done(Some((sends, peer, bytes))));
    }

    fn run_until(&mut self, until: u64, is_dead: bool) {
        while let Some(Reverse((at, _, id))) = self.agenda.peek().copied().filter(|next| next.0.0 <= until) {
            self.agenda.pop();
            self.now = at;
            let (n, event) = self.events[id].take().unwrap();
            self.free.push(id);
            let is_away = self.nodes[n].is_away;
            match event {
                Event::Tick if self.nodes[n].tick_at != at || (is_away && is_dead) => continue,
                Event::Tick => self.turn(n),
                Event::Saved(end) => {
                    self.store(n, end);
                    self.turn(n);
                }
                Event::Arrives(..) if is_away => continue,
                Event::Arrives(from, bytes) => self.nodes[n].incoming.push(at, from, bytes),
                Event::Done(done) => {
                    self.nodes[n].is_busy = false;
                    match done.filter(|_| !is_away) {
                        Some((true, to, bytes)) => {
                            let mut delay = self.leg + self.rng.random_range(0..2 * MS);
                            if self.nodes[n].met.insert(to) & self.nodes[to].met.insert(n) {
                                delay += 2 * self.leg + 5 * MS;
                                if self.byte_us > 0.0 && self.rng.random_bool(0.4) {
                                    delay += self.rng.random_range(0..400 * MS);
                                }
                            }
                            if self.rng.random_bool(if is_chunk(&bytes) { 0.15 } else { 0.01 }) {
                                delay += 2 * self.leg + self.rng.random_range(8 * MS..30 * MS);
                            }
                            if self.nodes[n].overflows && self.rng.random_bool(0.3) {
                                self.tunnel(n, bytes.len() / 2);
                                delay += self.rng.random_range(30 * MS..250 * MS);
                            }
                            let through = self.tunnel(to, bytes.len());
                            self.at(through + delay, to, Event::Arrives(n, bytes));
                        }
                        Some((false, from, bytes)) => {
                            self.read(n, from, bytes);
                            self.turn(n);
                        }
                        None => {}
                    }
                }
                Event::Page(read) => {
                    let first = self.log.partition_point(|fragment| fragment.id().position < read.from);
                    let end = self.nodes[n].held / SLOT_FRAGMENTS * SLOT_FRAGMENTS;
                    let wanted = self.log[first.min(end)..end].iter().filter(|it| read.stripes.carry(it.id().position));
                    let fragments = Vec::from_iter(wanted.take(read.bytes / FRAGMENT_BYTES + 1).cloned());
                    let certificates = fragments.iter().map(|it| certify(VoteKind::Receipt, it)).collect();
                    let now = self.clock();
                    self.nodes[n].relay.read_done(now, read, Some(Segment { fragments, certificates }));
                    self.turn(n);
                }
            }
            self.work(n);
        }
        self.now = until;
    }
}

fn quantiles(mut values: Vec<u64>) -> String {
    values.sort_unstable();
    let at = |share: f64| values.get((values.len() as f64 * share) as usize).map_or(0, |value| *value / MS);
    format!("{}/{}/{}", at(0.5), at(0.9), at(0.99))
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let (followers, seed): (usize, u64) = (words[0].parse().unwrap(), words[1].parse().unwrap());
    let (is_rented, play) = (words[2] == "rented", words[3].as_str());
    let (away, after) = match play {
        "steady" => (0, 6 * S),
        "return" => (9 * S, 10 * S),
        "late" => (S, 8 * S),
        "isolate" => (3 * S, 5 * S),
        "surge" => (3 * S, 6 * S),
        _ => (8 * S, 6 * S),
    };
    let is_dead = play == "return" || play == "late";
    let (back_at, end_at) = (FAULT_AT + away, FAULT_AT + away + after);
    let keys = Vec::from_iter((0..GATEWAYS + followers).map(|n| key(n).public()));
    let member = |id: u32| {
        let (name, key, address) = (id.to_string(), keys[id as usize], "127.0.0.1:9".into());
        Member { id, zone: "zone".into(), name, key, address, api: String::new() }
    };
    let schedule = Schedule::new(Genesis::new("test", 0, Vec::new(), (0..GATEWAYS as u32).map(member).collect()));
    let (chain, mut parent) = (schedule.chain(), Certificate::genesis(schedule.chain()).header.header);
    let entry = Transaction::sign(chain, &key(0), 0, Slot(9), &[0; FRAGMENT_BYTES]).unwrap();
    let (mut log, mut saved_at, mut encoded) = (Vec::new(), Vec::new(), HashMap::new());
    for number in 0..((end_at - LOAD_AT + if play == "surge" { 6 * S } else { 0 }) * 200 / S) as usize {
        let opening = (number % SLOT_FRAGMENTS == 0).then(|| (parent.slot + 1, Opening::new(Vec::new(), Basis::Closing(parent))));
        let closing = number % SLOT_FRAGMENTS == SLOT_FRAGMENTS - 1;
        let fragment = Fragment::sign(chain, &key(0), &parent, opening, [&entry].into_iter().collect(), closing);
        let bytes = borsh::to_vec(&fragment).unwrap();
        assert!(encoded.insert(bytes[..96].to_vec(), (number, bytes.len())).is_none());
        parent = fragment.header().header;
        log.push(Arc::new(fragment));
        let at = LOAD_AT + number as u64 * S / 200;
        saved_at.push(if play == "surge" { at - at.saturating_sub(FAULT_AT).min(9 * S) * 2 / 3 } else { at });
    }
    let (agenda, events, nodes) = Default::default();
    let (rng, numbers) = (SeedableRng::seed_from_u64(seed), keys.iter().copied().zip(0..).collect());
    let byte_us = std::env::var("TUNNEL_NS").map_or(0.0, |ns| ns.parse::<f64>().unwrap() / 1e3);
    let leg = if is_rented { MS } else { 6 * MS };
    let mut world = World { now: 0, rng, agenda, events, free: Vec::new(), count: 0, nodes, numbers, keys, log, saved_at, encoded, leg, tunnels: vec![0; GATEWAYS + followers], byte_us };
    // The speed, the share of time that is stolen, and how late the node believes that it reads, by the share of followers.
    let classes = [(0.37, 1.0, 0.03, 10), (0.71, 0.9, 0.1, 15), (0.87, 0.65, 0.2, 30), (0.95, 0.5, 0.32, 60), (1.0, 0.35, 0.45, 100)];
    let start = |world: &mut World, n: usize, class: usize| {
        let mut relay = Relay::new(Config::new(key(n), world.rng.random()), schedule.clone(), world.clock());
        relay.set_callable(true);
        relay.set_read_delay(if is_rented && n >= GATEWAYS { classes[class].3 * MS } else { 0 });
        relay
    };
    let mut draw = 0.0;
    for n in 0..GATEWAYS + followers {
        if byte_us == 0.0 {
            draw = world.rng.random();
        } else if n % 6 == GATEWAYS % 6 {
            draw = (n as f64 * 0.618_034 / 6.0 + seed as f64 * 0.37) % 1.0;
        }
        let class = if is_rented && n >= GATEWAYS { classes.iter().position(|class| draw < class.0).unwrap() } else { 0 };
        let (speed, stolen) = if is_rented && n >= GATEWAYS { (classes[class].1, classes[class].2) } else { (4.0, 0.0) };
        let (relay, has) = (start(&mut world, n, class), vec![false; world.log.len()]);
        let (frozen, is_busy, sends_next, incoming, outgoing, met, held, is_away, level_at, received) = Default::default();
        let is_hit = n >= GATEWAYS && play != "steady" && (!is_dead || world.rng.random_bool(0.3));
        let tick_at = world.rng.random_range(0..S);
        world.nodes.push(Node {
            relay, class, speed, stolen, frozen, tick_at, is_busy, sends_next, incoming, outgoing, met, has, held, is_hit, is_away, level_at, received, overflows: false, arriving: Arc::default(),
        });
        world.watch_arrivals(n);
        world.at(tick_at, n, Event::Tick);
    }
    for end in (1..=world.log.len()).filter(|end| end % 5 == 0) {
        for n in 0..GATEWAYS {
            let delay = world.rng.random_range(5 * MS..25 * MS);
            world.at(world.saved_at[end - 1] + delay, n, Event::Saved(end));
        }
    }
    let (mut lags, mut held_back) = (BTreeMap::<(bool, bool), Vec<u64>>::new(), Vec::new());
    for at in (0..end_at).step_by(50 * MS as usize) {
        world.run_until(at, is_dead);
        if at >= back_at && at % (S / 2) == 0 && std::env::var("TIMELINE").is_ok() {
            let all = Vec::from_iter(world.nodes[GATEWAYS..].iter().map(|node| (node, node.relay.stats())));
            let each = |of: &dyn Fn(&Node, &tidewater_relay::Stats) -> usize| {
                all.iter().map(|(node, stats)| of(node, stats)).sum::<usize>() as f64 / followers as f64
            };
            println!(
                "{:.1} held {} in {:.1} borrowed {:.1} changes {:.1} orphans {:.2} depth {:.1} queued {:.1} busy {:.2} slow tops {:.0} under slow {:.2}",
                (at - back_at) as f64 / 1e6,
                quantiles(all.iter().map(|it| (it.0.held * FRAGMENT_BYTES) as u64 / 1_000).collect()),
                each(&|node, _| node.received) / 1e6,
                each(&|_, stats| stats.bytes_borrowed as usize) / 1e6,
                each(&|_, stats| stats.parent_changes as usize),
                each(&|_, stats| stats.parents_missing),
                each(&|_, stats| stats.depth),
                each(&|node, _| node.outgoing.long.iter().flat_map(|it| &it.1).map(|it| it.1.len()).sum()) / 1e6,
                each(&|node, _| usize::from(node.is_busy)),
                each(&|node, stats| usize::from(node.class >= 3 && stats.home_depth == 1)) * followers as f64,
                each(&|node, stats| if node.class >= 3 { stats.children } else { 0 }),
            );
        }
        for n in GATEWAYS..world.nodes.len() {
            let node = &mut world.nodes[n];
            node.is_away = node.is_hit && play != "surge" && (if play == "late" { 0 } else { FAULT_AT }..back_at).contains(&at);
            if node.is_hit && at == back_at && play != "surge" {
                node.arriving.lock().unwrap().clear();
            }
            if node.is_hit && at == back_at && is_dead {
                let (class, held) = (node.class, std::mem::take(&mut node.held));
                node.has[held..].fill(false);
                (node.incoming, node.outgoing, node.met) = Default::default();
                world.nodes[n].relay = start(&mut world, n, class);
                world.watch_arrivals(n);
                world.store(n, held);
                world.turn(n);
                world.work(n);
            }
            let node = &mut world.nodes[n];
            let lag = world.saved_at.get(node.held).map_or(0, |saved| at.saturating_sub(*saved));
            if at == back_at {
                held_back.push(node.held);
            }
            if node.is_hit && at > back_at && lag <= 250 * MS && node.level_at.is_none() {
                node.level_at = Some(at - back_at);
            }
            if at >= LOAD_AT + if play == "steady" { 7 } else { 3 } * S && node.class <= 2 && ((at < FAULT_AT && !node.is_away) || !node.is_hit || node.level_at.is_some()) {
                lags.entry((at >= FAULT_AT && play != "steady" && play != "late", at >= back_at && play != "steady")).or_default().push(lag);
            }
        }
    }
    let all = &world.nodes[GATEWAYS..];
    let hit = || all.iter().zip(&held_back).filter(|(node, _)| node.is_hit && node.class <= 1);
    let rate = |(node, back): (&Node, &usize)| {
        let (end, time) = node.level_at.map_or((node.held, after), |at| (world.saved_at.partition_point(|saved| *saved < back_at + at - 200 * MS), at));
        (end.saturating_sub(*back) * FRAGMENT_BYTES) as u64 * MS / time
    };
    let mut rates = Vec::from_iter(hit().map(rate));
    rates.sort_unstable();
    let stats = Vec::from_iter(all.iter().map(|node| node.relay.stats()));
    let held = all.iter().map(|node| node.held * FRAGMENT_BYTES).sum::<usize>() as f64;
    println!(
        "{} lag {} | MB/s {:.1} level {} never {}/{} | in {:.2} loans {:.3} changes {:.0} depth {:.1} orphans {} children {:.1?}",
        words.join(" "),
        Vec::from_iter(lags.into_values().map(quantiles)).join(" "),
        rates.get(rates.len() / 2).map_or(0.0, |rate| *rate as f64 / 1e3),
        quantiles(hit().filter_map(|(node, _)| node.level_at).collect()),
        hit().filter(|(node, _)| node.level_at.is_none()).count(),
        hit().count(),
        all.iter().map(|node| node.received).sum::<usize>() as f64 / held,
        stats.iter().map(|it| it.bytes_lent).sum::<u64>() as f64 / held,
        stats.iter().map(|it| it.parent_changes).sum::<u64>() as f64 / followers as f64,
        stats.iter().map(|it| it.depth).sum::<usize>() as f64 / followers as f64,
        stats.iter().map(|it| it.parents_missing).sum::<usize>(),
        Vec::from_iter((0..5).map(|class| {
            let of = Vec::from_iter(all.iter().zip(&stats).filter(|(node, _)| node.class == class).map(|it| it.1.children));
            of.iter().sum::<usize>() as f64 / of.len().max(1) as f64
        })),
    );
}
