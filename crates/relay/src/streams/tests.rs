//! One gateway and a few followers in fixed trees, with a model of the protocol and of the disk.

use std::collections::{BTreeMap, VecDeque};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_rules::{Basis, ChainId, Fragment, Hash, Header, Opening, SecretKey, Slot, Transaction, VoteKind};

use super::{
    cache::{END, MAX_ABOVE_BYTES, next},
    cursors::WINDOW_BYTES,
    wire::{Cursor, Range},
    *,
};
use crate::Output;

const GATEWAY: usize = 0;
const STEP: u64 = 5 * MS;
const SLOT_FRAGMENTS: u32 = 101;

fn chain() -> ChainId {
    ChainId::new(Hash::ZERO)
}

fn genesis() -> Arc<Certificate> {
    Arc::new(Certificate::genesis(&chain()))
}

/// Node `n` relays in stripe `n % 5`.
fn key(n: usize) -> PublicKey {
    PublicKey(std::array::from_fn(|at| if at == 0 { n as u8 } else { 0 }))
}

fn after(parent: &Header, bytes: usize) -> Arc<Fragment> {
    let key = SecretKey::from_seed([1; 32]);
    let entries =
        Vec::from_iter((bytes > 0).then(|| Transaction::sign(&chain(), &key, 0, Slot(9), &vec![0; bytes]).unwrap()));
    let opens = parent.closing || parent.slot == Slot(0);
    let opening = opens.then(|| (parent.slot + 1, Opening::new(Vec::new(), Basis::Closing(*parent))));
    let closing = !opens && parent.sequence + 2 == SLOT_FRAGMENTS;
    Arc::new(Fragment::sign(&chain(), &key, parent, opening, entries.iter().collect(), closing))
}

fn log(fragments: usize, bytes: usize) -> Vec<Arc<Fragment>> {
    let first = after(&genesis().header, bytes);
    std::iter::successors(Some(first), |parent| Some(after(parent.header(), bytes))).take(fragments).collect()
}

fn certify(kind: VoteKind, fragment: &Fragment) -> Arc<Certificate> {
    Arc::new(Certificate { kind, header: *fragment.header(), signatures: Vec::new() })
}

fn saved(fragments: &[Arc<Fragment>]) -> Segment {
    let certificates = Vec::from_iter(fragments.last().map(|last| certify(VoteKind::Receipt, last)));
    Segment { fragments: fragments.to_vec(), certificates }
}

struct Node {
    io: Io,
    streams: Streams,
    family: Option<Family>,
    fragments: BTreeMap<Hash, Arc<Fragment>>,
    waiting: Vec<Arc<Certificate>>,
    log: Vec<Arc<Fragment>>,
    checkpoints: Vec<Arc<Certificate>>,
    /// It reads nothing and sends nothing.
    is_down: bool,
    reads: usize,
    received: usize,
}

impl Node {
    fn new(n: usize, family: Option<Family>) -> Node {
        let (fragments, waiting, log, checkpoints, is_down, reads, received) = Default::default();
        let (io, streams) = (Io::new(key(n), n as u64, 0), Streams::new(genesis(), 0));
        Node { io, streams, family, fragments, waiting, log, checkpoints, is_down, reads, received }
    }

    /// Moves the log to each certificate whose fragments are all here.
    fn give_protocol(&mut self, segment: Segment) {
        self.fragments.extend(segment.fragments.into_iter().map(|fragment| (fragment.id().hash, fragment)));
        self.waiting.extend(segment.certificates);
        self.waiting.sort_by_key(|certificate| (certificate.position(), certificate.is_checkpoint()));
        for certificate in std::mem::take(&mut self.waiting) {
            let (mut tip, mut path) = (certificate.header.hash(), Vec::new());
            let place = |hash| self.log.iter().rposition(|fragment| fragment.id().hash == hash).map(|at| at + 1);
            while let Some(fragment) = self.fragments.get(&tip).filter(|_| place(tip).is_none()) {
                path.push(fragment.clone());
                tip = fragment.header().parent;
            }
            let Some(fork) = place(tip).or((tip == genesis().header.hash()).then_some(0)) else {
                self.waiting.push(certificate);
                continue;
            };
            if !path.is_empty() {
                self.log.truncate(fork);
            }
            for fragment in path.into_iter().rev() {
                self.streams.cache.store(self.io.now, Record::Fragment(fragment.clone()));
                self.log.push(fragment);
            }
            self.checkpoints.extend(certificate.is_checkpoint().then(|| certificate.clone()));
            self.streams.cache.store(self.io.now, Record::Certificate(certificate));
        }
    }

    fn read(&self, read: Read) -> Segment {
        let end = self.checkpoints.iter().map(|checkpoint| checkpoint.position()).max().unwrap_or_default();
        let is_wanted = |at| (read.from..=end).contains(&at) && read.stripes.carry(at);
        let (wanted, mut bytes) = (self.log.iter().filter(|fragment| is_wanted(fragment.id().position)), 0);
        let fits = |fragment: &&Arc<Fragment>| {
            bytes += fragment.size();
            bytes - fragment.size() < read.bytes
        };
        let fragments = Vec::from_iter(wanted.take_while(fits).take(read.fragments).cloned());
        let receipts = fragments.iter().map(|fragment| certify(VoteKind::Receipt, fragment));
        Segment { certificates: receipts.chain(self.checkpoints.iter().cloned()).collect(), fragments }
    }

    fn receive(&mut self, from: PublicKey, bytes: &Bytes) {
        let (message, tail) = Message::decode(bytes).unwrap();
        self.streams.receive(&mut self.io, from, message, tail);
        for chunk in std::mem::take(&mut self.streams.unchecked) {
            let segment: Segment = borsh::from_slice(&chunk.bytes).unwrap();
            let is_linked = segment.fragments.is_sorted_by(|parent, child| child.header().follows(parent.header()));
            assert!(is_linked, "the sender would be banned");
            self.received += segment.size();
            self.streams.take(self.io.now, &chunk, &segment).expect("the sender would be banned");
            self.give_protocol(segment);
        }
    }

    fn turn(&mut self) -> Vec<(PublicKey, Bytes)> {
        self.streams.tick(&mut self.io, self.family.as_ref());
        for read in std::mem::take(&mut self.streams.sender.unread) {
            let page = self.read(read);
            self.reads += 1;
            self.streams.sender.read_done(&mut self.io, &self.streams.cache, read, Some(page));
        }
        let each = |output| match output {
            Output::Send { to, message, .. } => to.into_iter().map(move |to| (to, message.clone())),
            other => panic!("{other:?}"),
        };
        self.io.outputs.drain(..).flat_map(each).collect()
    }
}

type Filter = Box<dyn FnMut(usize, usize, Bytes) -> Option<Bytes>>;

struct Fleet {
    nodes: Vec<Node>,
    now: u64,
    /// By the time of arrival: from, to, and what.
    flying: BTreeMap<u64, Vec<(usize, usize, Bytes)>>,
    /// The gateway saves one of these in each step.
    unsaved: VecDeque<Arc<Fragment>>,
    filter: Filter,
    jitter: u64,
    rng: Xoshiro256PlusPlus,
    messages: usize,
}

impl Fleet {
    /// Followers 1 to 5 are at the top of their stripes, and feed the other followers there.
    fn new(followers: usize) -> Fleet {
        let follower = |n: usize| {
            let top = |stripe: usize| if stripe == 0 { 5 } else { stripe };
            let parent = |stripe| Some((key(if top(stripe) == n { GATEWAY } else { top(stripe) }), Part::Leaf));
            let sample = (1..=followers).filter(|other| *other != n).map(key).collect();
            Node::new(n, Some(Family { parents: std::array::from_fn(parent), sample, gateways: vec![key(GATEWAY)] }))
        };
        let nodes = [Node::new(GATEWAY, None)].into_iter().chain((1..=followers).map(follower)).collect();
        let (now, flying, unsaved, jitter, messages) = Default::default();
        let (filter, rng) = (Box::new(|_, _, bytes| Some(bytes)), SeedableRng::seed_from_u64(1));
        Fleet { nodes, now, flying, unsaved, filter, jitter, rng, messages }
    }

    fn save(&mut self, fragment: Arc<Fragment>) {
        let mut segment = saved(std::slice::from_ref(&fragment));
        segment.certificates.extend(fragment.header().closing.then(|| certify(VoteKind::Checkpoint, &fragment)));
        self.nodes[GATEWAY].give_protocol(segment);
    }

    /// Gives the most fragments that each node has lacked meanwhile.
    fn run(&mut self, ms: u64) -> Vec<usize> {
        let mut lags = vec![0; self.nodes.len()];
        for _ in 0..ms * MS / STEP {
            self.now += STEP;
            self.nodes.iter_mut().for_each(|node| node.io.now = self.now);
            self.unsaved.pop_front().into_iter().for_each(|fragment| self.save(fragment));
            for (from, to, bytes) in self.flying.remove(&self.now).unwrap_or_default() {
                if !self.nodes[to].is_down {
                    self.nodes[to].receive(key(from), &bytes);
                }
            }
            for (from, node) in self.nodes.iter_mut().enumerate().filter(|(_, node)| !node.is_down) {
                for (to, bytes) in node.turn() {
                    let (to, at) = (usize::from(to.0[0]), self.now + STEP * self.rng.random_range(1..=1 + self.jitter));
                    self.messages += 1;
                    self.flying.entry(at).or_default().extend((self.filter)(from, to, bytes).map(|it| (from, to, it)));
                }
            }
            let end = self.nodes[GATEWAY].log.len();
            lags.iter_mut()
                .zip(&self.nodes)
                .for_each(|(lag, node)| *lag = end.saturating_sub(node.log.len()).max(*lag));
        }
        lags
    }

    fn is_level(&self) -> bool {
        let end = |node: &Node| node.log.last().map(|last| last.id());
        self.nodes.iter().all(|node| node.is_down || end(node) == end(&self.nodes[GATEWAY]))
    }

    /// The most that a follower has been sent, as a multiple of the log.
    fn most_received(&self) -> f64 {
        let size: usize = self.nodes[GATEWAY].log.iter().map(|fragment| fragment.size()).sum();
        self.nodes.iter().map(|node| node.received).max().unwrap() as f64 / size as f64
    }
}

#[test]
fn chunks_may_come_in_any_order_and_each_comes_once() {
    let mut fleet = Fleet { jitter: 6, unsaved: log(303, 30_000).into(), ..Fleet::new(7) };
    let lags = fleet.run(1_600);
    assert!(fleet.is_level() && lags.iter().all(|lag| *lag <= 28), "{lags:?}");
    assert_eq!(fleet.most_received(), 1.0);
    fleet.run(100);
    assert!(fleet.nodes.iter().all(|node| node.streams.cache.checkpoint.position().slot == Slot(3)));
}

#[test]
fn a_follower_holds_its_loans_back_when_most_stripes_have_brought_chunks_twice() {
    let log = log(40, 100_000);
    let first_loan_ms = |spoilt_stripes: usize| {
        let mut node = Fleet::new(6).nodes.remove(6);
        node.turn();
        let copies = log.chunks(4).take(spoilt_stripes);
        for run in log.chunks(4).take(5).chain(copies).chain([&log[24..28]]) {
            let parent = node.family.as_ref().unwrap().parents[usize::from(stripe_at(run[0].id().position))];
            node.receive(parent.unwrap().0, &wire::encode_chunk(&saved(run), false));
        }
        let is_loan = |(_, bytes): &(_, Bytes)| matches!(Message::decode(bytes), Some((Message::Borrow { .. }, _)));
        (0..).find(|ms| {
            node.io.now = ms * MS;
            node.turn().iter().any(is_loan)
        })
    };
    let [none, two, three] = [0, 2, 3].map(|stripes| first_loan_ms(stripes).unwrap());
    assert!((none, two) == (70, 70) && (150..250).contains(&three), "{none} {two} {three}");
}

#[test]
fn a_child_that_stops_reading_holds_up_nobody_and_catches_up_from_the_disk() {
    let mut fleet = Fleet { unsaved: log(606, 40_000).into(), ..Fleet::new(7) };
    fleet.run(50);
    fleet.nodes[7].is_down = true;
    let sent = Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let counter = sent.clone();
    fleet.filter = Box::new(move |_, to, bytes| {
        counter.fetch_add(if to == 7 { bytes.len() } else { 0 }, std::sync::atomic::Ordering::Relaxed);
        Some(bytes)
    });
    let lags = fleet.run(3_000);
    assert!(lags[..7].iter().all(|lag| *lag <= 3), "{lags:?}");
    let sent = sent.load(std::sync::atomic::Ordering::Relaxed);
    assert!((4 * WINDOW_BYTES..6 * WINDOW_BYTES).contains(&sent), "{sent}");

    fleet.nodes[7].is_down = false;
    fleet.run(500);
    assert!(fleet.is_level() && fleet.nodes[1].reads > 0 && fleet.nodes[GATEWAY].reads == 0);
}

#[test]
fn a_stripe_with_no_source_stalls_nobody() {
    let mut fleet = Fleet { unsaved: log(808, 40_000).into(), ..Fleet::new(9) };
    fleet.nodes[3].is_down = true;
    let mut lags = fleet.run(6_000);
    lags.remove(3);
    assert!(fleet.is_level() && lags.iter().all(|lag| *lag < 200), "{lags:?}");
}

#[test]
fn a_follower_with_no_parent_borrows_everything() {
    let mut fleet = Fleet { unsaved: log(404, 40_000).into(), ..Fleet::new(6) };
    fleet.nodes[6].family.as_mut().unwrap().parents = Default::default();
    fleet.run(2_500);
    assert!(fleet.is_level() && fleet.most_received() < 1.1, "{}", fleet.most_received());
}

#[test]
fn what_a_parent_skips_is_borrowed_and_then_passed_on() {
    let mut fleet = Fleet { unsaved: log(303, 10_000).into(), ..Fleet::new(7) };
    let mut chunks = 0;
    fleet.filter = Box::new(move |from, to, bytes| {
        chunks += usize::from((from, to) == (GATEWAY, 2) && is_chunk(&bytes));
        // The others cannot borrow, so they depend on the one that has.
        let is_loan = matches!(Message::decode(&bytes), Some((Message::Borrow { .. }, _)));
        let is_skipped = (from, to) == (GATEWAY, 2) && is_chunk(&bytes) && chunks == 9;
        (!is_skipped && (from == 2 || !is_loan)).then_some(bytes)
    });
    let lags = fleet.run(2_000);
    assert!(fleet.is_level() && lags[7] > 20, "{lags:?}");
}

#[test]
fn followers_that_are_all_behind_get_each_chunk_about_once() {
    let mut fleet = Fleet::new(9);
    log(707, 40_000).into_iter().for_each(|fragment| fleet.save(fragment));
    fleet.run(450);
    assert!(fleet.is_level() && fleet.most_received() < 1.05, "{}", fleet.most_received());
    let sent = fleet.nodes[GATEWAY].io.stats.bytes_sent;
    assert!(fleet.nodes[GATEWAY].reads > 0 && sent < 707 * 42_000, "{sent}");
}

#[test]
fn a_follower_passes_its_stripe_on_far_beyond_one_that_it_cannot_get() {
    let mut fleet = Fleet { unsaved: log(606, 40_000).into(), ..Fleet::new(6) };
    fleet.nodes[1].family.as_mut().unwrap().parents = [None, Some((key(GATEWAY), Part::Feeder)), None, None, None];
    fleet.filter = Box::new(|_, _, bytes| match Message::decode(&bytes) {
        Some((Message::Borrow { .. }, _)) => None,
        _ => Some(bytes),
    });
    let lags = fleet.run(3_100);
    assert!(lags[1] > 500 && lags[6] <= 3, "{lags:?}");
}

#[test]
fn a_lying_leaders_rival_fragment_gives_way_to_the_saved_one() {
    let log = log(80, 1_000);
    let mut fleet = Fleet { unsaved: log.clone().into(), ..Fleet::new(7) };
    fleet.run(20);
    // The top of a stripe is given a rival for a place that the log has yet to reach, and passes it on.
    let rival = after(log[23].header(), 7);
    let top = usize::from(stripe_at(rival.id().position));
    let chunk = Segment { fragments: vec![rival.clone()], certificates: Vec::new() };
    fleet.nodes[top].receive(key(GATEWAY), &wire::encode_chunk(&chunk, false));
    fleet.run(1_000);
    assert!(fleet.is_level());
    for node in &fleet.nodes[1..] {
        assert_eq!(node.streams.taken(), log[79].id().position);
        assert!(node.fragments.contains_key(&rival.id().hash), "the protocol needs both for a proof");
    }
}

#[test]
fn followers_leave_a_tail_that_the_next_slot_passes_over() {
    let mut log = log(30, 1_000);
    let mut fleet = Fleet { unsaved: log.clone().into(), ..Fleet::new(7) };
    fleet.run(200);
    log.truncate(21);
    let (parent, key) = (log[20].header().header, SecretKey::from_seed([2; 32]));
    let opening = Some((Slot(2), Opening::new(Vec::new(), Basis::Closing(parent))));
    log.push(Fragment::sign(&chain(), &key, &parent, opening, Default::default(), false).into());
    (0..18).for_each(|_| log.push(after(log.last().unwrap().header(), 2_000)));
    fleet.unsaved.extend(log[21..].iter().cloned());
    fleet.run(120);
    assert!(
        fleet.is_level() && fleet.nodes[7].log.len() == 40 && fleet.nodes[7].streams.taken() == log[39].id().position
    );
}

#[test]
fn a_follower_that_has_fetched_another_branch_goes_on_from_there() {
    let mut log = log(30, 1_000);
    let mut fleet = Fleet { unsaved: log.clone().into(), ..Fleet::new(7) };
    fleet.run(200);
    log.truncate(21);
    (0..59).for_each(|_| log.push(after(log.last().unwrap().header(), 2_000)));
    fleet.nodes[GATEWAY].give_protocol(saved(&log[..40]));
    fleet.run(1_000);
    assert!(!fleet.is_level(), "the streams cannot find the fork");
    fleet.nodes[1..].iter_mut().for_each(|node| node.give_protocol(saved(&log[..31])));
    fleet.unsaved.extend(log[40..].iter().cloned());
    fleet.run(250);
    assert!(fleet.is_level() && fleet.nodes[7].streams.taken() == log[79].id().position);
}

#[test]
fn an_idle_chain_costs_a_follower_about_ten_messages_a_second() {
    let mut fleet = Fleet::new(10);
    for fragment in log(200, 0) {
        fleet.save(fragment);
        assert!(fleet.run(75).iter().all(|lag| *lag <= 4));
    }
    let each_per_s = fleet.messages / 10 / 15;
    assert!(each_per_s <= 12, "{each_per_s}");
}

#[test]
fn the_cache_is_bounded_whatever_a_parent_sends() {
    let (log, mut node) = (log(500, 100_000), Node::new(1, Some(Family::default())));
    let held = |node: &Node| {
        let (mut range, mut bytes) = (Range { stripes: Stripes::ALL, from: Position::default(), before: END }, 0);
        while let Some((chunk, _)) = node.streams.cache.shelf.chunk(range, 0) {
            (range.from, bytes) = (next(chunk.fragments.last().unwrap().id().position), bytes + chunk.size());
        }
        bytes
    };
    let unproved = Segment { fragments: log.clone(), certificates: Vec::new() };
    node.streams.cache.add(0, &unproved, false);
    assert_eq!(held(&node), 0, "no certificate shows that these slots run");
    node.streams.cache.add(0, &saved(&log[1..]), false);
    assert!((MAX_ABOVE_BYTES - 200_000..=MAX_ABOVE_BYTES).contains(&held(&node)));
    // The protocol takes nothing in, so the cursors stop.
    node.streams.cache.add(0, &saved(&log[..1]), false);
    assert!(node.streams.cache.is_full() && node.streams.taken() < log[170].id().position);
    node.give_protocol(Segment { certificates: vec![certify(VoteKind::Checkpoint, &log[499])], ..saved(&log) });
    assert!(!node.streams.cache.is_full() && held(&node) <= 8 << 20);
}

/// The megabytes that a node with a long log sends in a second to a peer that says `ask(step)` in each step.
fn served_mb([is_gateway, is_busy]: [bool; 2], ask: impl Fn(u32) -> Message) -> usize {
    let (log, mut node) = (log(100, 100_000), Node::new(1, (!is_gateway).then(Family::default)));
    node.give_protocol(saved(&log));
    node.streams.sender.is_busy = is_busy;
    let sent = |step| {
        node.io.now = 1_000 * MS + u64::from(step) * STEP;
        node.receive(key(2), &ask(step).encode());
        node.turn().iter().map(|(_, bytes)| bytes.len()).sum::<usize>()
    };
    (0..200).map(sent).sum::<usize>() / 1_000_000
}

#[test]
fn a_greedy_child_or_borrower_gets_a_ration() {
    let range = Range { stripes: Stripes::ALL, from: next(Position::default()), before: END };
    let borrow = |_| Message::Borrow { range, bytes: u32::MAX, checkpoint: Position::default() };
    let begin_again = |generation| {
        let cursor = Cursor { stripe: 1, generation, taken: Position::default(), window: u32::MAX };
        Message::Cursor { cursor, part: Part::Leaf }
    };
    let [follower, gateway, busy_gateway] = [[false, false], [true, false], [true, true]];
    let served = [served_mb(gateway, borrow), served_mb(follower, borrow), served_mb(follower, begin_again)];
    // The rates, and one burst.
    assert!(served.iter().zip([6, 24, 16]).all(|(mb, rate)| (rate..=rate + 4).contains(mb)), "{served:?}");
    assert_eq!([served_mb(busy_gateway, borrow), served_mb(busy_gateway, begin_again)], [0, 6]);
}

#[test]
fn a_peer_that_sends_valid_chunks_again_and_again_is_banned() {
    let log = log(200, 100_000);
    let accepted = |nth: &dyn Fn(usize) -> Segment| {
        let mut streams = Streams::new(genesis(), 0);
        let chunk = Chunk { from: key(2), bytes: Bytes::new(), is_old: false };
        (0..200).take_while(|n| streams.take(*n as u64 * MS, &chunk, &nth(*n)).is_some()).count()
    };
    let signatures = vec![(0, tidewater_rules::Signature([0; 64])); 1_000];
    let certificates = vec![Arc::new(Certificate { signatures, ..(*certify(VoteKind::Receipt, &log[0])).clone() })];
    assert_eq!(accepted(&|n| saved(&log[n..=n])), 200);
    assert!(accepted(&|_| saved(&log[..1])) < 90);
    assert!(accepted(&|n| saved(&log[..=n])) < 20, "a new fragment in each does not pay for the old ones");
    assert!(accepted(&|_| Segment { fragments: Vec::new(), certificates: certificates.clone() }) < 10);
}

#[test]
fn a_request_for_no_stripe_is_malformed() {
    let range = Range { stripes: Stripes::ALL, from: Position::default(), before: END };
    let mut request = Message::Borrow { range, bytes: 1, checkpoint: Position::default() }.encode().to_vec();
    let is_taken = [0, 1, 31, 32, 224].map(|stripes| {
        request[3] = stripes;
        Message::decode(&request.clone().into()).is_some()
    });
    assert_eq!(is_taken, [false, true, true, false, false]);
}

#[test]
fn a_borrower_that_takes_little_of_each_page_pays_for_all_that_is_read() {
    let (log, mut node) = (log(101, 100_000), Node::new(GATEWAY, None));
    node.give_protocol(Segment { certificates: vec![certify(VoteKind::Checkpoint, &log[100])], ..saved(&log) });
    let range = Range { stripes: Stripes::ALL, from: Position::default(), before: next(Position::default()) };
    for step in 0..1_000 {
        node.io.now = step * MS;
        node.receive(key(2), &Message::Borrow { range, bytes: u32::MAX, checkpoint: END }.encode());
        node.turn();
    }
    // Pages of 600 kB, at 6 MB/s and one burst.
    assert!((10..=13).contains(&node.reads), "{}", node.reads);
}

#[test]
fn no_message_makes_a_node_panic() {
    let (mut node, mut rng) = (Node::new(1, Some(Family::default())), Xoshiro256PlusPlus::seed_from_u64(1));
    node.give_protocol(saved(&log(20, 100)));
    for _ in 0..20_000 {
        let mut bytes = vec![crate::CHANNEL, 4, rng.random_range(0..3)];
        let length = [22, 41, 3][usize::from(bytes[2])];
        bytes.extend((0..length).map(|_| [0, 0, 0, 1, 2, 255][rng.random_range(0..6)]));
        if Message::decode(&bytes.clone().into()).is_some() {
            node.io.now += MS;
            node.receive(key(2), &bytes.into());
            node.turn();
        }
    }
    assert!(node.io.stats.bytes_lent > 0 && node.streams.sender.has_children());
}
