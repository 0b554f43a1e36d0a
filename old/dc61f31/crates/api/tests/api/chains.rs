//! A subscription is one chain, whatever its nodes serve.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{SinkExt, StreamExt, future::join_all};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_api::Limits;
use tidewater_client::{
    Client, Error, Subscription, Update,
    wire::{Notice, Notification, Page, PageFragment},
};
use tidewater_rules::{Hash, Level, Record, Slot, VoteKind};
use tidewater_store::{Log, Writer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use tokio_tungstenite::{accept_async, tungstenite::Message};

use crate::{
    node::{Node, client},
    world::{World, genesis, open_store},
};

/// Fails a test that hangs. It is no limit on speed.
const PATIENCE: Duration = Duration::from_secs(90);

/// An honest node with a log of its own.
struct View {
    node: Node,
    writer: Writer,
    _folder: TempDir,
}

impl View {
    /// It has the world's log as it is, none of it final.
    fn of(world: &Arc<World>) -> View {
        let (writer, log, _folder) = open_store(&world.chain);
        for fragment in world.log.read(0, usize::MAX, Level::Saved).unwrap().fragments {
            let receipts = world.certify(VoteKind::Receipt, fragment.header());
            [Record::Fragment(fragment), Record::Certificate(receipts)].into_iter().for_each(|r| writer.append(r));
        }
        View { node: Node::with(world, log, Limits::default()), writer, _folder }
    }

    /// It has saved fragments of these sizes too, which the world never sees.
    fn with_tail(world: &Arc<World>, sizes: &[u64]) -> View {
        let (view, mut tip) = (View::of(world), world.tip());
        for size in sizes {
            let fragment = world.fragment(&tip, tip.slot, &world.transactions(*size, 0));
            let receipts = world.certify(VoteKind::Receipt, fragment.header());
            tip = fragment.header().header;
            [Record::Fragment(fragment), Record::Certificate(receipts)].into_iter().for_each(|r| view.writer.append(r));
        }
        view
    }
}

fn ids(log: &Log) -> Vec<Hash> {
    (0..log.lengths().saved).map(|index| log.promise(index, Level::Saved).unwrap().id).collect()
}

/// A copy of the log as an application would keep it.
struct Reader {
    subscription: Subscription,
    copy: Vec<Hash>,
}

impl Reader {
    /// Reads until it has `log`. Each rewind must go exactly to where its copy parts from that.
    async fn reach(&mut self, log: &[Hash], is_over: impl Fn() -> bool, about: &str) {
        let reading = async {
            while self.copy != log || !is_over() {
                // Most calls are cancelled, which must lose nothing.
                match timeout(Duration::from_millis(1), self.subscription.next()).await {
                    Ok(Ok(Update::Entries(entries))) => {
                        assert_eq!(entries[0].index, self.copy.len() as u64, "{about}");
                        self.copy.extend(entries.iter().map(|entry| entry.transaction.id()));
                    }
                    Ok(Ok(Update::Rewind { index })) => {
                        let parting = (0..self.copy.len()).find(|index| self.copy.get(*index) != log.get(*index));
                        assert_eq!(Some(index as usize), parting, "{about}");
                        self.copy.truncate(index as usize);
                    }
                    Ok(Err(_)) | Err(_) => {}
                }
            }
        };
        timeout(PATIENCE, reading).await.unwrap_or_else(|_| panic!("{about}: it has {:?} for {log:?}", self.copy));
    }
}

/// Nodes that answer from any of several logs, until a number of lies is told.
struct Liars {
    /// The first has the final log.
    views: Vec<(String, Log)>,
    random: Mutex<StdRng>,
    lies: AtomicU32,
}

impl Liars {
    fn draw(&self, below: usize) -> usize {
        self.random.lock().unwrap().random_range(0..below)
    }

    fn are_done(&self) -> bool {
        self.lies.load(Relaxed) == 0
    }

    /// The URL of a node that turns honest once the lies are told, if it `mends`.
    async fn start(self: &Arc<Self>, mends: bool) -> String {
        let (listener, liars) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), self.clone());
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(liars.clone().serve(socket, mends));
            }
        });
        url
    }

    async fn serve(self: Arc<Self>, mut socket: TcpStream, mends: bool) -> Option<()> {
        let (is_honest, mut first) = (mends && self.are_done(), [0]);
        socket.peek(&mut first).await.ok()?;
        if !is_honest && first == *b"G" {
            return self.feed(socket, mends).await;
        }
        let (address, _) = &self.views[if is_honest { 0 } else { self.draw(self.views.len()) }];
        let mut node = TcpStream::connect(address).await.ok()?;
        let relay = copy_bidirectional(&mut socket, &mut node);
        // The next calls come on another connection, and so go to another log.
        timeout(if is_honest { PATIENCE } else { Duration::from_millis(200) }, relay).await.ok().map(drop)
    }

    async fn feed(&self, socket: TcpStream, mends: bool) -> Option<()> {
        let mut socket = accept_async(socket).await.ok()?;
        let call: Value = serde_json::from_str(socket.next().await?.ok()?.to_text().ok()?).ok()?;
        let mut next = call["params"]["index"].as_u64()?;
        while !(mends && self.are_done()) {
            _ = self.lies.fetch_update(Relaxed, Relaxed, |lies| lies.checked_sub(1));
            let (_, log) = &self.views[self.draw(self.views.len())];
            let level = if next < log.lengths().finalized && self.draw(2) == 0 { Level::Final } else { Level::Saved };
            let result = match (self.draw(12), log.promise(next, level)) {
                (0, _) => return None,
                (1, _) => {
                    next = next.saturating_sub(self.draw(3) as u64);
                    Notice::Rewind(next)
                }
                (_, Ok(promise)) => {
                    let transactions = log.fragment_at(next).ok()?.entries().clone();
                    next = promise.fragment.end_index();
                    let fragments = vec![PageFragment { fragment: promise.fragment, transactions }];
                    Notice::Page(Page { fragments, backing: promise.backing })
                }
                (_, Err(_)) => Notice::Idle { ready: true, finalized: next },
            };
            let notification = json!({ "params": Notification { subscription: 1, result } });
            socket.send(Message::text(notification.to_string())).await.ok()?;
            sleep(Duration::from_millis(if self.are_done() { 200 } else { 20 })).await;
        }
        None
    }
}

async fn read_through_lies(seed: u64) {
    let (world, mut random, mut views) = (World::new(), StdRng::seed_from_u64(seed), Vec::new());
    let mut sizes = |least: usize| {
        let count = random.random_range(least..least + 4);
        Vec::from_iter((0..count).map(|place| random.random_range(u64::from(place < least)..3)))
    };
    sizes(1).into_iter().for_each(|size| drop(world.save(&world.transactions(size, 0))));
    for slot in 2..5 {
        views.extend([View::of(&world), View::with_tail(&world, &sizes(1))]);
        world.save_in(Slot(slot), &[]);
        sizes(0).into_iter().for_each(|size| drop(world.save(&world.transactions(size, 0))));
    }
    world.finalize();
    let (honest, log) = (Node::start(&world), ids(&world.log));
    let from = if random.random_ratio(1, 3) { random.random_range(0..log.len()) } else { 0 };
    let nodes = [&honest].into_iter().chain(views.iter().map(|view| &view.node));
    let views = nodes.map(|node| (node.address().to_owned(), node.log().clone())).collect();
    let liars = Arc::new(Liars { views, random: Mutex::new(random), lies: AtomicU32::new(40) });
    let client = Client::new(genesis(), [liars.start(false).await, liars.start(true).await]).unwrap();
    let mut reader = Reader { subscription: client.subscribe(from as u64, Level::Saved), copy: log[..from].to_vec() };
    reader.reach(&log, || liars.are_done(), &format!("seed {seed}")).await;
}

#[tokio::test]
async fn whatever_mix_of_true_stale_and_lost_pages_the_nodes_serve_a_reader_ends_with_the_final_log() {
    let seeds = std::env::var("SEEDS").map_or(16, |seeds| seeds.parse().unwrap());
    for some in Vec::from_iter(0..seeds).chunks(16) {
        join_all(some.iter().copied().map(read_through_lies)).await;
    }
}

/// Passes bytes on to a node, until the sender cuts the connections. Answers come `pace` bytes a quarter second.
async fn relay(to: String, pace: Option<usize>) -> (String, tokio::sync::watch::Sender<()>) {
    let (listener, cut) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), tokio::sync::watch::Sender::new(()));
    let (url, cuts) = (format!("http://{}", listener.local_addr().unwrap()), cut.clone());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (address, mut cut) = (to.clone(), cuts.subscribe());
            tokio::spawn(async move {
                let mut far = TcpStream::connect(address).await.unwrap();
                let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
                let downward = async {
                    let mut bytes = vec![0; pace.unwrap_or(1 << 16)];
                    while let Ok(count @ 1..) = from_far.read(&mut bytes).await
                        && to_near.write_all(&bytes[..count]).await.is_ok()
                    {
                        sleep(Duration::from_millis(if pace.is_some() { 250 } else { 0 })).await;
                    }
                };
                tokio::select! {
                    _ = copy(&mut from_near, &mut to_far) => {}
                    () = downward => {}
                    _ = cut.changed() => {}
                }
            });
        }
    });
    (url, cut)
}

#[tokio::test]
async fn a_rewind_that_comes_after_a_reconnect_takes_back_every_lost_entry() {
    for winners in [3, 0] {
        let world = World::new();
        world.save(&world.transactions(1, 0));
        let cut_off = View::with_tail(&world, &[1, 1, 1]);
        let (url, cut) = relay(cut_off.node.address().into(), None).await;
        let subscription = Client::new(genesis(), [url]).unwrap().subscribe(0, Level::Saved);
        let mut reader = Reader { subscription, copy: Vec::new() };
        reader.reach(&ids(cut_off.node.log()), || true, "before").await;
        cut.send_replace(());
        // It has subscribed again once it has taken one more entry.
        let tip = *cut_off.node.log().fragment_at(3).unwrap().header();
        let last = world.fragment(&tip, Slot(1), &world.transactions(1, 0));
        let receipts = world.certify(VoteKind::Receipt, last.header());
        [Record::Fragment(last), Record::Certificate(receipts)].into_iter().for_each(|r| cut_off.writer.append(r));
        reader.reach(&ids(cut_off.node.log()), || true, "reconnected").await;

        let (winner, _) = world.save_in(Slot(2), &world.transactions(winners, 0));
        let records = [Record::Fragment(winner), Record::Certificate(world.finalize())];
        records.into_iter().for_each(|record| cut_off.writer.append(record));
        reader.reach(&ids(&world.log), || true, "after").await;
    }
}

#[tokio::test]
async fn a_subscription_leaves_a_node_that_is_ready_and_has_nothing_new() {
    let read = async |level| {
        let world = World::new();
        world.save(&world.transactions(1, 0));
        let (stale, sound) = (View::of(&world), Node::start(&world));
        world.save(&world.transactions(1, 0));
        world.settle();
        let mut reader = Reader { subscription: client(&[&stale.node, &sound]).subscribe(0, level), copy: Vec::new() };
        reader.reach(&ids(&world.log), || true, &format!("{level:?}")).await;
    };
    join_all([Level::Saved, Level::Final, Level::Settled].map(read)).await;
}

#[tokio::test]
async fn a_page_that_takes_longer_than_a_call_arrives() {
    let world = World::new();
    world.save(&world.transactions(1, 100_000));
    let node = Node::start(&world);
    // As hex it takes over six seconds.
    let (url, _) = relay(node.address().into(), Some(8_000)).await;
    let update = Client::new(genesis(), [url]).unwrap().subscribe(0, Level::Saved).next().await;
    assert!(matches!(update, Ok(Update::Entries(_))), "{update:?}");
}

async fn read_range(client: &Client, level: Level) -> Result<Vec<Hash>, Error> {
    let (mut range, mut read) = (client.range(0, level).await?, Vec::new());
    while let Some(entries) = range.next().await? {
        read.extend(entries.iter().map(|entry| entry.transaction.id()));
    }
    Ok(read)
}

#[tokio::test]
async fn a_range_is_the_longest_log_and_has_nothing_of_a_branch_that_lost() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    let cut_off = View::with_tail(&world, &[1]);
    world.save_in(Slot(2), &world.transactions(1, 0));
    world.save(&world.transactions(1, 0));
    world.settle();
    let sound = Node::start(&world);
    for level in [Level::Saved, Level::Final, Level::Settled] {
        assert_eq!(read_range(&client(&[&cut_off.node, &sound]), level).await.unwrap(), ids(&world.log));
    }
}

#[tokio::test]
async fn a_range_ignores_a_saved_tail_that_a_checkpoint_has_outrun() {
    // How many entries the sound log has after the loss, final and then only saved. The lost tail has three.
    for (finalized, saved) in [(0, 0), (1, 0), (0, 1), (0, 4)] {
        let world = World::new();
        world.save(&world.transactions(1, 0));
        let cut_off = View::with_tail(&world, &[1, 1, 1]);
        world.save_in(Slot(2), &world.transactions(finalized, 0));
        world.finalize();
        world.save(&world.transactions(saved, 0));
        let sound = Node::start(&world);
        for nodes in [[&sound, &cut_off.node], [&cut_off.node, &sound]] {
            let read = read_range(&client(&nodes), Level::Saved).await;
            assert_eq!(read.unwrap(), ids(&world.log), "{finalized} final, {saved} saved");
        }
    }
}

#[tokio::test]
async fn a_range_does_not_join_two_branches_before_either_is_final() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    let cut_off = View::with_tail(&world, &[1]);
    world.save_in(Slot(2), &world.transactions(1, 0));
    world.save(&world.transactions(1, 0));
    let sound = Node::start(&world);
    let read = read_range(&client(&[&cut_off.node, &sound]).with_timeout(Duration::from_secs(1)), Level::Saved).await;
    assert!(read.is_err(), "{read:?}");
}

/// A node that answers from `low` about the entries below index 2, and from `high` about all else.
async fn splicer(low: &Node, high: &Node) -> String {
    let (listener, nodes) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), [low, high].map(|n| n.address().to_owned()));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let relay = async move |mut socket: TcpStream, [low, high]: [String; 2]| {
        let mut request = Vec::new();
        while !(request.ends_with(b"}") || request.starts_with(b"GET") && request.ends_with(b"\r\n\r\n")) {
            socket.read_buf(&mut request).await.ok().filter(|read| *read > 0)?;
        }
        let request = String::from_utf8(request).ok()?.replacen("\r\n", "\r\nConnection: close\r\n", 1);
        let is_low = ["index=0", "index=1", "index\":0", "index\":1"].iter().any(|part| request.contains(part));
        let mut node = TcpStream::connect(if is_low { low } else { high }).await.ok()?;
        node.write_all(request.as_bytes()).await.ok()?;
        copy(&mut node, &mut socket).await.ok()
    };
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(relay(socket, nodes.clone()));
        }
    });
    url
}

#[tokio::test]
async fn a_lying_node_cannot_join_two_saved_branches_across_empty_fragments() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    let loser = View::with_tail(&world, &[1]);
    world.save_in(Slot(2), &world.transactions(1, 0));
    world.save(&[]);
    world.save(&world.transactions(1, 0));
    let winner = Node::start(&world);
    let liar = Client::new(genesis(), [splicer(&loser.node, &winner).await]).unwrap();
    let read = read_range(&liar.with_timeout(Duration::from_secs(1)), Level::Saved).await;
    assert!(read.as_ref().is_err_and(|error| error.to_string().contains("another branch")), "{read:?}");
}

#[tokio::test]
async fn empty_fragments_join_saved_pages_and_come_only_to_those_who_ask() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    world.save(&[]);
    world.save_in(Slot(2), &[]);
    world.save(&world.transactions(1, 0));
    let node = Node::start(&world);
    assert_eq!(node.rpc().read(1, Level::Saved).await.unwrap().unwrap().fragments.len(), 1);
    let client = client(&[&node]);
    assert_eq!(read_range(&client, Level::Saved).await.unwrap(), ids(&world.log));
    let mut reader = Reader { subscription: client.subscribe(0, Level::Saved), copy: Vec::new() };
    reader.reach(&ids(&world.log), || true, "above the checkpoint").await;
    world.save(&[]);
    world.finalize();
    world.save(&[]);
    world.save(&world.transactions(1, 0));
    reader.reach(&ids(&world.log), || true, "across the checkpoint").await;
}

#[tokio::test]
async fn a_range_waits_out_the_limit_on_reads() {
    let world = World::new();
    (0..3).for_each(|_| drop(world.save(&world.transactions(9, 120_000))));
    let limits = Limits { trusted: Vec::new(), client_read_bytes_per_s: 1 << 20, ..Limits::default() };
    let node = Node::with(&world, world.log.clone(), limits);
    assert_eq!(read_range(&client(&[&node]), Level::Saved).await.unwrap(), ids(&world.log));
}
