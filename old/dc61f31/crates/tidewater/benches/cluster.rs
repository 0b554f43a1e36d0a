//! Times each way in and out of a real cluster of eight gateways and a follower.
//!
//! `cargo bench -p tidewater --bench cluster -- RATE` sets the background load, 40,000 tx/s by default. Waits are printed as
//! median/slowest in ms. A wait ends when the saved answer arrives; only the command line's includes verifying it.

#[path = "../tests/cluster/harness.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod harness;

use std::time::{Duration, Instant};

use futures_util::{SinkExt, StreamExt};
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde_json::{Value, json};
use tidewater_client::{
    Client, Level, Promise, Rpc, SecretKey, Transaction, Update, keys,
    stream::{self, Answer},
};
use tidewater_node::Role;
use tidewater_rules::{MAX_EXPIRY_SLOTS, MAX_PAYLOAD_BYTES};
use tokio::{net::TcpStream, task::JoinSet, time::sleep};
use tokio_tungstenite::{client_async, tungstenite::Message};

use crate::harness::{Bench, ready, succeeds};

const GATEWAYS: usize = 8;
const GATEWAY: &str = "gateway-0";
const FOLLOWER: &str = "follower-0";
const CONNECTIONS: usize = 10_000;
/// How long each payload size is timed.
const SPELL: Duration = Duration::from_secs(4);
/// Starting or closing thousands of readers holds up this program's own sending and reading, so the load keeps clear of both.
const SETTLING: Duration = Duration::from_millis(200);
const INTERFACES: [&str; 4] = ["stream", "websocket", "http", "command"];

/// Submits through each interface in turn, with `pause` between transactions.
async fn time_submissions(bench: &Bench, what: &str, payload_bytes: usize, pause: Duration) {
    let (api, client, payload) = (&bench.node(GATEWAY).api, bench.client(GATEWAY), vec![7; payload_bytes]);
    let (dir, rpc, host) = (bench.folder.path(), Rpc::new(api).unwrap(), api.trim_start_matches("http://"));
    let (mut sender, mut receiver) = stream::connect(api, false).await.unwrap();
    let socket = TcpStream::connect(host).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let (mut websocket, _) = client_async(format!("ws://{host}/"), socket).await.unwrap();
    std::fs::write(dir.join("payload"), &payload).unwrap();

    let (mut waits, mut failed, begun) = (INTERFACES.map(|_| Vec::new()), 0, Instant::now());
    while begun.elapsed() < SPELL {
        for (interface, waits) in INTERFACES.into_iter().zip(&mut waits) {
            let transaction = client.sign(&keys::generate(), 0, &payload).await.unwrap();
            let params = [hex::encode(transaction.bytes())];
            let started = Instant::now();
            let saved = match interface {
                "stream" => {
                    sender.push(0, transaction.bytes());
                    sender.flush().await.unwrap();
                    matches!(receiver.next().await.unwrap(), Some(Answer::Placed(_)))
                }
                "websocket" => {
                    let call = json!({"jsonrpc": "2.0", "id": 1, "method": "tw_submit", "params": params});
                    websocket.send(Message::text(call.to_string())).await.unwrap();
                    let answer = websocket.next().await.unwrap().unwrap().into_data();
                    serde_json::from_slice::<Value>(&answer).unwrap().get("result").is_some()
                }
                "http" => rpc.call::<Promise>("tw_submit", params).await.is_ok(),
                _ => {
                    let genesis = bench.cluster.genesis.display();
                    succeeds(dir, &format!("send --node {api} --genesis {genesis} --key user.key --file payload"));
                    true
                }
            };
            failed += usize::from(!saved);
            waits.push(if saved { started.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY });
            sleep(pause).await;
        }
    }
    print!("{what}, {payload_bytes} B:");
    for (interface, waits) in INTERFACES.into_iter().zip(&mut waits) {
        waits.sort_by(f64::total_cmp);
        print!(" {interface} {:.1}/{:.1}", waits[waits.len() / 2], waits[waits.len() - 1]);
    }
    println!(" ({} each, {failed} not saved)", waits[0].len());
}

type Streams = Vec<(stream::Sender, stream::Receiver)>;

async fn open_streams(api: &str, count: usize) -> Streams {
    let mut streams = Vec::new();
    for _ in 0..count {
        streams.push(stream::connect(api, false).await.unwrap());
    }
    streams
}

/// Sends `rate` transactions a second on the streams in turn, and returns their waits in ms, from when each was due.
async fn feed(streams: Streams, transactions: Vec<Transaction>, rate: usize) -> Vec<f64> {
    let (mut senders, receivers): (Vec<_>, Vec<_>) = streams.into_iter().unzip();
    let receive = |mut receiver: stream::Receiver| async move {
        let mut answered = Vec::new();
        while let Some(answer) = receiver.next().await.unwrap() {
            if let Answer::Placed(placed) = answer {
                answered.extend(placed.positions().map(|(tag, _)| (tag, tokio::time::Instant::now())));
            }
        }
        answered
    };
    let receivers: JoinSet<_> = receivers.into_iter().map(receive).collect();
    sleep(SETTLING).await;
    let (count, started) = (transactions.len(), tokio::time::Instant::now());
    let due = |tag: u64| started + Duration::from_secs_f64(tag as f64 / rate as f64);
    for (tag, transaction) in (0..).zip(transactions) {
        if due(tag) > tokio::time::Instant::now() {
            tokio::time::sleep_until(due(tag)).await;
        }
        let (turns, early) = (senders.len(), due(tag + 1) > tokio::time::Instant::now());
        let sender = &mut senders[tag as usize % turns];
        sender.push(tag, transaction.bytes());
        if turns > 1 || early || tag + 1 == count as u64 {
            sender.flush().await.unwrap();
        }
    }
    sleep(SETTLING).await;
    drop(senders);
    let answered = receivers.join_all().await.concat();
    let mut waits: Vec<_> = answered.into_iter().map(|(tag, at)| (at - due(tag)).as_secs_f64() * 1e3).collect();
    waits.resize(count, f64::INFINITY);
    waits
}

/// Times submissions of each size while every gateway is fed its rate, by one sender of its own. The first
/// gateway is fed through `streams` connections.
async fn time_under_load(bench: &Bench, what: &str, rates: [usize; GATEWAYS], streams: usize, sizes: &[usize]) {
    let client = bench.client(GATEWAY);
    let expiry = client.status().await.unwrap().slot + MAX_EXPIRY_SLOTS - 1;
    let (chain, seconds) = (client.verifier().chain(), SPELL.as_secs() as usize * sizes.len() + 1);
    let sign = |key: SecretKey, count: usize| -> Vec<_> {
        (0..count as u64).map(|nonce| Transaction::sign(chain, &key, nonce, expiry, &[7; 80]).unwrap()).collect()
    };
    let signed = std::thread::scope(|scope| {
        let signers = rates.map(|rate| scope.spawn(move || sign(keys::generate(), rate * seconds)));
        signers.map(|signer| signer.join().unwrap())
    });
    let mut opened = Vec::new();
    for node in bench.cluster.with_role(Role::Gateway) {
        opened.push(open_streams(&node.api, if node.name == GATEWAY { streams } else { 1 }).await);
    }
    let feeds = opened.into_iter().zip(signed).zip(rates);
    let feeds: Vec<_> = feeds.map(|((streams, signed), rate)| tokio::spawn(feed(streams, signed, rate))).collect();
    sleep(SETTLING).await;
    for &size in sizes {
        time_submissions(bench, what, size, Duration::from_millis(5)).await;
    }
    let mut waits = futures_util::future::try_join_all(feeds).await.unwrap();
    let unsaved = waits.iter().flatten().filter(|wait| wait.is_infinite()).count();
    waits[0].sort_by(f64::total_cmp);
    let [p50, p99] = [50, 99].map(|percent| waits[0][waits[0].len() * percent / 100]);
    println!("{what}: this gateway's load p50 {p50:.1}, p99 {p99:.1}; {unsaved} of all the load not saved");
}

fn print_rate(what: &str, entries: u64, started: Instant) {
    println!("{what}: {:.0} entries a second", entries as f64 / started.elapsed().as_secs_f64());
}

async fn time_reads(client: Client, length: u64) {
    let (started, mut next) = (Instant::now(), 0);
    while next < length {
        next = client.read(next, Level::Saved).await.unwrap().unwrap().end_index();
    }
    print_rate("verified range reads", next, started);
    let (mut subscription, started, mut seen) = (client.subscribe(0, Level::Saved), Instant::now(), 0);
    while seen < length
        && let Update::Entries(entries) = subscription.next().await.unwrap()
    {
        seen += entries.len() as u64;
    }
    print_rate("verified subscription", seen, started);
}

async fn time_restarts(bench: &mut Bench, length: u64) {
    for name in [GATEWAY, FOLLOWER] {
        bench.stop(name, Signal::KILL).await;
        let started = Instant::now();
        bench.restart(name);
        ready(&bench.node(name).api).await;
        println!("{name} ready after a kill: {:.2?}", started.elapsed());
    }
    bench.stop(FOLLOWER, Signal::KILL).await;
    std::fs::remove_dir_all(&bench.node(FOLLOWER).data_dir).unwrap();
    let (rpc, started) = (Rpc::new(&bench.node(FOLLOWER).api).unwrap(), Instant::now());
    bench.restart(FOLLOWER);
    let caught_up = async || rpc.status().await.ok().filter(|status| status.lengths.saved >= length);
    let status = harness::eventually("the follower catches up", caught_up).await;
    print_rate(
        &format!("wiped follower, from {} to {length}", status.first_index),
        length - status.first_index,
        started,
    );
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let rate: usize = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(40_000);
    let files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: files, maximum: files }).unwrap();
    let mut bench = Bench::start(GATEWAYS, 1).await;
    succeeds(bench.folder.path(), "key new user.key");

    let (sizes, even) = ([0, MAX_PAYLOAD_BYTES], [rate / GATEWAYS; GATEWAYS]);
    for size in sizes {
        time_submissions(&bench, "10 tx/s", size, Duration::from_millis(100)).await;
    }
    time_under_load(&bench, &format!("{rate} tx/s"), even, 1, &sizes).await;
    let mut skewed = [rate / 2 / (GATEWAYS - 1); GATEWAYS];
    skewed[0] = rate / 2;
    time_under_load(&bench, "beside a sender of half", skewed, 1, &[0]).await;
    time_under_load(&bench, &format!("beside half through {CONNECTIONS} streams"), skewed, CONNECTIONS, &[0]).await;
    let started = Instant::now();
    let idle = open_streams(&bench.node(GATEWAY).api, CONNECTIONS).await;
    println!("{CONNECTIONS} streams opened in {:.2?}", started.elapsed());
    time_under_load(&bench, "beside those idle streams", even, 1, &[0]).await;
    drop(idle);

    let length = bench.client(GATEWAY).status().await.unwrap().lengths.saved;
    time_reads(bench.client(GATEWAY), length).await;
    time_restarts(&mut bench, length).await;
}
