//! One validator. It sends its clients' transactions to all the others in batches, and Simplex
//! agrees on headers that say how far each node's batches are in the log.

use crate::{Options, wire::*};
use bytes::{Buf, BufMut, Bytes};
use commonware_actor::Feedback;
use commonware_codec::Encode;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Handoff, Relay, Reporter,
    simplex::{self, Engine, Plan, elector::RoundRobin, types::Activity},
    types::{Epoch, Round, TermLength, ViewDelta},
};
use commonware_cryptography::{ChaCha20Poly1305, Sha256, Signer, ed25519::PublicKey};
use commonware_p2p::{Address, AddressableManager, Receiver, Recipients, Sender, authenticated::lookup};
use commonware_parallel::Sequential;
use commonware_runtime::{Clock, Quota, Runner, Spawner, Supervisor, buffer::paged, tokio};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZDuration, NZU32, NZUsize, channel::oneshot, ordered::Map};
use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    fs::File,
    io::{Read, Seek, Write},
    mem::take,
    net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

type Context = simplex::types::Context<Digest, PublicKey>;

const HELLO: u8 = 0;
const BATCH: u8 = 1;
const HEADER: u8 = 2;
/// An idle leader proposes an empty block this often.
const HEARTBEAT: Duration = Duration::from_millis(50);

struct Batch {
    origin: usize,
    number: u64,
    bytes: Bytes,
    txs: Vec<Bytes>,
    ids: Vec<Digest>,
}

impl Batch {
    fn read(origin: usize, bytes: Bytes) -> Self {
        let mut rest = bytes.slice(1..);
        let number = rest.get_u64();
        let txs: Vec<_> = std::iter::from_fn(|| rest.has_remaining().then(|| take_frame(&mut rest))).collect();
        Self { origin, number, bytes, ids: txs.iter().map(|tx| id(tx)).collect(), txs }
    }
}

enum Reply {
    Proposal(oneshot::Sender<Digest>),
    Handoff(oneshot::Sender<Handoff<Digest>>),
}

enum Event {
    Checked(Vec<Batch>),
    Heard(Header),
    Synced(Vec<Digest>),
    Client(TcpStream),
    Propose(Context, Reply),
    Verify(Context, Digest, oneshot::Sender<bool>),
    Certify(Digest, oneshot::Sender<bool>),
    Relay(Digest),
    Finalized(Finalization),
}

/// What the consensus engine sees of the log.
#[derive(Clone)]
struct App(mpsc::Sender<Event>);

impl App {
    fn tell(&self, event: Event) -> Feedback {
        self.0.send(event).unwrap();
        Feedback::Ok
    }

    fn ask<T>(&self, event: impl FnOnce(oneshot::Sender<T>) -> Event) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        self.tell(event(reply));
        answer
    }
}

impl Automaton for App {
    type Context = Context;
    type Digest = Digest;

    async fn propose(&mut self, context: Context) -> oneshot::Receiver<Digest> {
        self.ask(|reply| Event::Propose(context, Reply::Proposal(reply)))
    }

    async fn verify(&mut self, context: Context, block: Digest) -> oneshot::Receiver<bool> {
        self.ask(|reply| Event::Verify(context, block, reply))
    }
}

impl CertifiableAutomaton for App {
    async fn prepare(&mut self, context: Context) -> oneshot::Receiver<Handoff<Digest>> {
        self.ask(|reply| Event::Propose(context, Reply::Handoff(reply)))
    }

    /// Answers once the block is on disk, so each vote to finalize stands for a synced copy.
    async fn certify(&mut self, _: Round, block: Digest) -> oneshot::Receiver<bool> {
        self.ask(|reply| Event::Certify(block, reply))
    }
}

impl Relay for App {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, block: Digest, _: Self::Plan) -> Feedback {
        self.tell(Event::Relay(block))
    }
}

impl Reporter for App {
    type Activity = Activity<Scheme, Digest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match activity {
            Activity::Finalization(finalization) => self.tell(Event::Finalized(finalization)),
            _ => Feedback::Ok,
        }
    }
}

struct Block {
    header: Header,
    tree: Tree,
    bodies: Vec<Bytes>,
    /// The serial number and the leaf of each transaction of this node's clients.
    mine: Vec<(u64, usize)>,
    synced: bool,
}

struct Log {
    me: usize,
    block_gap: Duration,
    last_proposal: Instant,
    batches: Vec<BTreeMap<u64, Batch>>,
    held: Vec<u64>,
    heard: Vec<Header>,
    blocks: HashMap<Digest, Block>,
    proposing: Vec<(Context, Reply)>,
    verifying: Vec<(Context, Digest, oneshot::Sender<bool>)>,
    certifying: Vec<(Digest, oneshot::Sender<bool>)>,
    finalized: VecDeque<Finalization>,
    answered_view: u64,
    disk: mpsc::Sender<(Digest, Vec<Bytes>)>,
    client: Option<TcpStream>,
}

fn genesis(nodes: usize) -> Header {
    Header { view: 0, parent: ZERO, first: 0, count: 0, root: ZERO, heights: vec![0; nodes] }
}

impl Log {
    /// Builds a block, if its parent and all its batches are here.
    fn build(&self, view: u64, parent: Digest, heights: &[u64]) -> Option<Block> {
        let below = &self.blocks.get(&parent)?.header;
        let (mut leaves, mut bodies, mut mine) = (Vec::new(), Vec::new(), Vec::new());
        for (origin, batches) in self.batches.iter().enumerate() {
            let (from, to) = (below.heights[origin], *heights.get(origin)?);
            for number in from..to.checked_sub(from)? + from {
                let batch = batches.get(&number)?;
                if origin == self.me {
                    mine.extend(batch.txs.iter().map(|tx| serial(tx)).zip(leaves.len()..));
                }
                leaves.extend_from_slice(&batch.ids);
                bodies.push(batch.bytes.clone());
            }
        }
        let (first, count, tree) = (below.first + below.count, leaves.len() as u64, Tree::new(leaves));
        let header = Header { view, parent, first, count, root: tree.root(), heights: heights.to_vec() };
        Some(Block { header, tree, bodies, mine, synced: false })
    }

    fn keep(&mut self, mut block: Block) -> Digest {
        let digest = block.header.digest();
        if !self.blocks.contains_key(&digest) {
            let mut record = take(&mut block.bodies);
            record.push(block.header.bytes().into());
            self.disk.send((digest, record)).unwrap();
            self.blocks.insert(digest, block);
        }
        digest
    }

    fn proposal(&mut self, context: &Context) -> Option<Digest> {
        let idle = self.blocks.get(&context.parent.1)?.header.heights == self.held;
        if self.last_proposal.elapsed() < if idle { HEARTBEAT } else { self.block_gap } {
            return None;
        }
        let block = self.build(context.round.view().get(), context.parent.1, &self.held)?;
        self.last_proposal = Instant::now();
        Some(self.keep(block))
    }

    /// Does all that has become possible.
    fn advance(&mut self) {
        self.heard.sort_by_key(|header| header.view);
        for header in take(&mut self.heard) {
            match self.build(header.view, header.parent, &header.heights) {
                Some(block) if block.header == header => drop(self.keep(block)),
                None if header.view > self.answered_view => self.heard.push(header),
                _ => {}
            }
        }
        for (context, digest, reply) in take(&mut self.verifying) {
            if let Some(Block { header, .. }) = self.blocks.get(&digest) {
                let _ = reply.send(header.view == context.round.view().get() && header.parent == context.parent.1);
            } else if !reply.is_closed() {
                self.verifying.push((context, digest, reply));
            }
        }
        for (digest, reply) in take(&mut self.certifying) {
            if self.blocks.get(&digest).is_some_and(|block| block.synced) {
                let _ = reply.send(true);
            } else if !reply.is_closed() {
                self.certifying.push((digest, reply));
            }
        }
        for (context, reply) in take(&mut self.proposing) {
            match reply {
                Reply::Proposal(reply) if reply.is_closed() => {}
                Reply::Handoff(reply) if reply.is_closed() => {}
                reply => match (self.proposal(&context), reply) {
                    (Some(digest), Reply::Proposal(reply)) => drop(reply.send(digest)),
                    (Some(digest), Reply::Handoff(reply)) => drop(reply.send(Handoff::Vote(digest))),
                    (None, reply) => self.proposing.push((context, reply)),
                },
            }
        }
        while let Some(finalization) = self.finalized.pop_front() {
            if finalization.proposal.round.view().get() > self.answered_view && self.answer(&finalization).is_none() {
                self.finalized.push_front(finalization);
                break;
            }
        }
    }

    /// Sends the certificate, then the new blocks from it downwards, each with its Merkle paths.
    fn answer(&mut self, finalization: &Finalization) -> Option<()> {
        let top = self.blocks.get(&finalization.proposal.payload)?;
        let (mut out, mut block, mut promises) = (Vec::new(), top, 0);
        put_frame(&mut out, &finalization.encode());
        while block.header.view > self.answered_view {
            put_frame(&mut out, &block.header.bytes());
            out.put_u32(block.mine.len() as u32);
            for &(serial, leaf) in &block.mine {
                out.put_u64(serial);
                out.put_u32(leaf as u32);
                block.tree.put_path(leaf, &mut out);
            }
            promises += block.mine.len();
            block = &self.blocks[&block.header.parent];
        }
        if let Some(client) = self.client.as_mut().filter(|_| promises > 0) {
            let mut frame = Vec::new();
            put_frame(&mut frame, &out);
            let _ = client.write_all(&frame);
        }
        self.answered_view = top.header.view;
        for (batches, height) in self.batches.iter_mut().zip(&top.header.heights) {
            *batches = batches.split_off(height);
        }
        self.blocks.retain(|_, block| block.header.view + 64 >= self.answered_view);
        Some(())
    }

    fn run(mut self, events: mpsc::Receiver<Event>, mut peers: impl Sender) {
        loop {
            let until_due = self.block_gap.checked_sub(self.last_proposal.elapsed());
            let wait = until_due.filter(|_| !self.proposing.is_empty()).unwrap_or(HEARTBEAT / 10);
            for event in events.recv_timeout(wait).into_iter().chain(events.try_iter()) {
                match event {
                    Event::Checked(batches) => {
                        for batch in batches {
                            assert_eq!(
                                batch.number, self.held[batch.origin],
                                "a batch was lost, and nothing fetches it"
                            );
                            self.held[batch.origin] += 1;
                            self.batches[batch.origin].insert(batch.number, batch);
                        }
                    }
                    Event::Heard(header) => self.heard.push(header),
                    Event::Synced(digests) => {
                        for digest in digests {
                            self.blocks.entry(digest).and_modify(|block| block.synced = true);
                        }
                    }
                    Event::Client(client) => self.client = Some(client),
                    Event::Propose(context, reply) => self.proposing.push((context, reply)),
                    Event::Verify(context, digest, reply) => self.verifying.push((context, digest, reply)),
                    Event::Certify(digest, reply) => self.certifying.push((digest, reply)),
                    Event::Relay(digest) => {
                        if let Some(block) = self.blocks.get(&digest) {
                            peers.send(Recipients::All, [vec![HEADER], block.header.bytes()].concat(), true);
                        }
                    }
                    Event::Finalized(finalization) => self.finalized.push_back(finalization),
                }
            }
            self.advance();
        }
    }
}

/// Writes whole blocks, with one sync for all that are waiting.
fn store(mut file: File, records: mpsc::Receiver<(Digest, Vec<Bytes>)>, app: App) {
    while let Ok(first) = records.recv() {
        let (digests, parts): (Vec<_>, Vec<_>) = [first].into_iter().chain(records.try_iter()).unzip();
        file.write_all(&parts.concat().concat()).unwrap();
        file.sync_data().unwrap();
        app.tell(Event::Synced(digests));
    }
}

/// Checks the other nodes' batches, all that are waiting at once.
fn check(arrivals: mpsc::Receiver<(usize, Bytes)>, app: App) {
    while let Ok(first) = arrivals.recv() {
        let waiting = [first].into_iter().chain(arrivals.try_iter().take(64));
        let batches: Vec<_> = waiting.map(|(origin, bytes)| Batch::read(origin, bytes)).collect();
        assert!(all_signed(batches.iter().flat_map(|batch| &batch.txs)), "a node sent a forged transaction");
        app.tell(Event::Checked(batches));
    }
}

/// Reads one client's transactions, checks them, and sends them to all the other nodes.
fn admit(options: &Options, mut peers: impl Sender, app: App) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    println!("{}", listener.local_addr().unwrap().port());
    let (mut client, _) = listener.accept().unwrap();
    client.set_nodelay(true).unwrap();
    app.tell(Event::Client(client.try_clone().unwrap()));
    let (mut unread, mut chunk, mut number) = (Vec::new(), vec![0; 1 << 17], 0u64);
    while let Ok(length @ 1..) = client.read(&mut chunk) {
        let began = Instant::now();
        unread.extend_from_slice(&chunk[..length]);
        let mut whole = 0;
        while let Some(size) = unread.get(whole..whole + 4).map(|mut head| 4 + head.get_u32() as usize) {
            if whole + size > unread.len() {
                break;
            }
            whole += size;
        }
        if whole > 0 {
            let batch =
                Batch::read(options.index, [&[BATCH][..], &number.to_be_bytes(), &unread[..whole]].concat().into());
            unread.drain(..whole);
            if all_signed(batch.txs.iter()) {
                peers.send(Recipients::All, batch.bytes.clone(), false);
                app.tell(Event::Checked(vec![batch]));
                number += 1;
            }
        }
        thread::sleep(Duration::from_micros(options.batch_us).saturating_sub(began.elapsed()));
    }
}

/// The log's file, written out in advance so that a sync need not also record a new length.
fn log_file(options: &Options) -> File {
    let mut file = File::create(options.data.join(format!("log-{}", options.index))).unwrap();
    let bytes = options.rate * (options.warmup + options.seconds) * 220.0 + 4e6;
    let zeros = vec![0; 1 << 12];
    (0..bytes as usize >> 12).for_each(|_| file.write_all(&zeros).unwrap());
    file.sync_all().unwrap();
    file.rewind().unwrap();
    file
}

pub fn run(options: Options) {
    // A node ends with the driver, which holds the other end of its input.
    thread::spawn(|| {
        let _ = std::io::stdin().read(&mut [0]);
        std::process::exit(0)
    });
    let (me, nodes, file) = (options.index, options.nodes, log_file(&options));
    let keys: Vec<_> = (0..nodes).map(|i| node_key(i).public_key()).collect();
    let addresses: Vec<_> = options.ports.iter().map(|&port| SocketAddr::from((Ipv4Addr::LOCALHOST, port))).collect();
    let runtime = tokio::Config::new()
        .with_worker_threads(options.workers)
        .with_tcp_nodelay(Some(true))
        .with_storage_directory(options.data.join(format!("votes-{me}")));

    tokio::Runner::new(runtime).start(|context| async move {
        let second = Duration::from_secs(1);
        let handshake = Sake {
            signer: node_key(me),
            synchrony_bound: 5 * second,
            max_handshake_age: 10 * second,
            version: sake::Version::V1,
        };
        let streams = Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
        let mut config =
            lookup::Config::local(streams, NAMESPACE, addresses[me], NZUsize!(nodes), 1 << 20, NZUsize!(1 << 14));
        config.dial_frequency = second / 20;
        config.send_batch_size = NZUsize!(64);
        let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
        let directory: Vec<(PublicKey, Address)> =
            keys.iter().cloned().zip(addresses.iter().map(|&a| a.into())).collect();
        oracle.track(0, Map::try_from(directory).unwrap());
        let quota = Quota::per_second(NZU32!(100_000)).allow_burst(NZU32!(2048));
        let [votes, certificates, repairs, (mut peers, mut inbox)] =
            [0, 1, 2, 3].map(|channel| network.register(channel, quota));
        network.start();

        let ((app, events), (disk, records), (unchecked, arrivals)) =
            (mpsc::channel(), mpsc::channel(), mpsc::channel());
        let app = App(app);
        let (for_inbox, for_store, for_check, for_admit) = (app.clone(), app.clone(), app.clone(), app.clone());
        context.child("inbox").spawn(move |_| async move {
            while let Ok((from, message)) = inbox.recv().await {
                let message = Bytes::from(message);
                match message[0] {
                    BATCH => unchecked.send((keys.iter().position(|key| *key == from).unwrap(), message)).unwrap(),
                    HEADER => drop(for_inbox.tell(Event::Heard(Header::read(message.slice(1..))))),
                    _ => {}
                }
            }
        });
        while peers.send(Recipients::All, vec![HELLO], false).len() < nodes - 1 {
            context.sleep(second / 20).await;
        }

        let root = Block {
            header: genesis(nodes),
            tree: Tree::new(Vec::new()),
            bodies: Vec::new(),
            mine: Vec::new(),
            synced: true,
        };
        let floor = root.header.digest();
        let log = Log {
            me,
            block_gap: Duration::from_micros(options.block_us),
            last_proposal: Instant::now(),
            batches: (0..nodes).map(|_| BTreeMap::new()).collect(),
            held: vec![0; nodes],
            heard: Vec::new(),
            blocks: HashMap::from([(floor, root)]),
            proposing: Vec::new(),
            verifying: Vec::new(),
            certifying: Vec::new(),
            finalized: VecDeque::new(),
            answered_view: 0,
            disk,
            client: None,
        };
        let mut elector = RoundRobin::<Sha256>::default();
        if options.term > 1 {
            elector =
                elector.with_term(TermLength::new(NZU32!(options.term)), 4 * second, ViewDelta::new(options.ahead));
        }
        let (relay_peers, retention) = (peers.clone(), ViewDelta::new(options.retain));
        thread::spawn(move || log.run(events, relay_peers));
        thread::spawn(move || store(file, records, for_store));
        thread::spawn(move || check(arrivals, for_check));
        thread::spawn(move || admit(&options, peers, for_admit));

        let config = simplex::Config {
            scheme: Scheme::signer(NAMESPACE, committee(nodes), node_key(me)).unwrap(),
            elector,
            blocker: oracle,
            automaton: app.clone(),
            relay: app.clone(),
            reporter: app,
            track_historical_votes: false,
            strategy: Sequential,
            partition: "votes".into(),
            mailbox_size: NZUsize!(1024),
            epoch: Epoch::zero(),
            floor: simplex::Floor::Genesis(floor),
            replay_buffer: NZUsize!(1 << 16),
            write_buffer: NZUsize!(1 << 14),
            page_cache: paged::CacheRef::new(paged::page_size(4096), NZUsize!(1024)),
            leader_timeout: second,
            certification_timeout: 2 * second,
            timeout_retry: second,
            view_retention: retention,
            skip: simplex::SkipPolicy::Enabled { timeout: 3 * second, budget: Default::default() },
            fetch_timeout: NZDuration!(second),
            fetch_retry_delay: second / 10,
            forward: simplex::ForwardPolicy::Disabled,
        };
        let _ = Engine::new(context.child("simplex"), config).start(votes, certificates, repairs).await;
    });
}
