//! Times sends from one process: `send_rate GENESIS URL,... [send|final|ordered|paced|http|batch|websocket|stream] [COUNT] [SECONDS] [BYTES]`.
//!
//! The count is how many are kept in flight, or for `paced` how many are sent each millisecond. The last four ways
//! use the first node's interface alone, and verify nothing.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{SinkExt, StreamExt, future::join_all};
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;
use tidewater_client::{
    Client, Level, Promise, Rpc, SecretKey, read_genesis,
    stream::{self, Answer},
};
use tokio::{net::TcpStream, sync::mpsc, task::JoinSet};
use tokio_tungstenite::{client_async, tungstenite::Message};

const FLUSH_EVERY: usize = 64;

async fn send(
    client: Client,
    http: Option<Rpc>,
    level: Level,
    payload: &'static [u8],
    in_flight: usize,
    end: Instant,
) -> Vec<Duration> {
    let keep_sending = |client: Client, http: Option<Rpc>| async move {
        let (key, mut waits) = (SecretKey::from_seed(rand::random()), Vec::new());
        while let Some(began) = Some(Instant::now()).filter(|now| *now < end) {
            let nonce = waits.len() as u64;
            if let Some(http) = &http {
                http.call::<Promise>("tw_submit", call(&client, &key, payload).await).await.unwrap();
            } else {
                client.send(&key, nonce, payload, level).await.unwrap();
            }
            waits.push(began.elapsed());
        }
        waits
    };
    JoinSet::from_iter((0..in_flight).map(|_| keep_sending(client.clone(), http.clone()))).join_all().await.concat()
}

async fn send_in_order(client: Client, payload: &'static [u8], in_flight: usize, end: Instant) -> Vec<Duration> {
    let (open, mut oldest) = mpsc::channel(in_flight);
    tokio::spawn(async move {
        let mut sender = client.ordered(SecretKey::from_seed(rand::random()));
        while let Some(began) = Some(Instant::now()).filter(|now| *now < end) {
            open.send((began, sender.send(0, payload).await.unwrap())).await.unwrap();
        }
    });
    let mut waits = Vec::new();
    while let Some((began, sent)) = oldest.recv().await {
        sent.promise().await.unwrap();
        waits.push(began.elapsed());
    }
    waits
}

async fn send_on_stream(
    client: Client,
    url: &str,
    payload: &'static [u8],
    in_flight: usize,
    end: Instant,
) -> Vec<Duration> {
    let (mut sender, mut receiver) = stream::connect(url, false).await.unwrap();
    let (key, mut sent, mut waits) = (SecretKey::from_seed(rand::random()), Vec::new(), Vec::new());
    loop {
        while sent.len() < waits.len() + in_flight && Instant::now() < end {
            let tag = sent.len() as u64;
            sent.push(Instant::now());
            sender.push(tag, client.sign(&key, tag, payload).await.unwrap().bytes());
            if sent.len() % FLUSH_EVERY == 0 {
                sender.flush().await.unwrap();
            }
        }
        if waits.len() == sent.len() {
            return waits;
        }
        sender.flush().await.unwrap();
        let Some(Answer::Placed(placed)) = receiver.next().await.unwrap() else { panic!("one was not saved") };
        waits.extend(placed.positions().map(|(tag, _)| sent[tag as usize].elapsed()));
    }
}

async fn call(client: &Client, key: &SecretKey, payload: &[u8]) -> [String; 1] {
    [const_hex::encode(client.sign(key, rand::random(), payload).await.unwrap().bytes())]
}

/// Four requests at a time, each with a quarter of those in flight, or as many as fit.
async fn send_in_batches(client: Client, http: Rpc, payload: &[u8], in_flight: usize, end: Instant) -> Vec<Duration> {
    let size = (in_flight / 4).clamp(1, (1 << 20) / (2 * payload.len() + 1_100));
    let keep_sending = async |_| {
        let (key, mut waits) = (SecretKey::from_seed(rand::random()), Vec::new());
        while let Some(began) = Some(Instant::now()).filter(|now| *now < end) {
            let calls = join_all((0..size).map(|_| call(&client, &key, payload))).await;
            let answers = http.call_each::<Promise>("tw_submit", &calls, Duration::from_secs(10)).await.unwrap();
            waits.extend(answers.into_iter().map(|answer| answer.map(|_| began.elapsed()).unwrap()));
        }
        waits
    };
    join_all((0..4).map(keep_sending)).await.concat()
}

async fn send_on_websocket(client: Client, url: &str, payload: &[u8], in_flight: usize, end: Instant) -> Vec<Duration> {
    #[derive(serde::Deserialize)]
    struct Response {
        id: usize,
        #[serde(rename = "result")]
        _promise: Promise,
    }
    let socket = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let (mut socket, _) = client_async(url.replace("http", "ws"), socket).await.unwrap();
    let (key, mut sent, mut waits) = (SecretKey::from_seed(rand::random()), Vec::new(), Vec::new());
    loop {
        while sent.len() < waits.len() + in_flight && Instant::now() < end {
            let params = call(&client, &key, payload).await;
            let call = json!({"jsonrpc": "2.0", "id": sent.len(), "method": "tw_submit", "params": params});
            sent.push(Instant::now());
            socket.send(Message::text(call.to_string())).await.unwrap();
        }
        if waits.len() == sent.len() {
            return waits;
        }
        let answer = socket.next().await.unwrap().unwrap().into_data();
        waits.push(sent[serde_json::from_slice::<Response>(&answer).unwrap().id].elapsed());
    }
}

async fn send_paced(client: Client, payload: &'static [u8], each_ms: usize, end: Instant) -> Vec<Duration> {
    let (key, mut sends) = (Arc::new(SecretKey::from_seed(rand::random())), JoinSet::new());
    let mut ticks = tokio::time::interval(Duration::from_millis(1));
    while ticks.tick().await.into_std() < end {
        for (client, key, began) in vec![(client.clone(), key.clone(), Instant::now()); each_ms] {
            sends.spawn(async move {
                client.send(&key, rand::random(), payload, Level::Saved).await.unwrap();
                began.elapsed()
            });
        }
    }
    sends.join_all().await
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let argument = |place: usize, default: &str| std::env::args().nth(place).unwrap_or(default.into());
    let client =
        Client::new(read_genesis(argument(1, "genesis.json").as_ref())?, argument(2, "").split_terminator(','))?;
    let (in_flight, began) = (argument(4, "2000").parse()?, Instant::now());
    let end = began + Duration::from_secs(argument(5, "10").parse()?);
    let payload = vec![0; argument(6, "110").parse()?].leak();
    let first = argument(2, "").split(',').next().unwrap_or_default().to_owned();
    let mut waits = match &*argument(3, "send") {
        "ordered" => send_in_order(client, payload, in_flight, end).await,
        "paced" => send_paced(client, payload, in_flight, end).await,
        "stream" => send_on_stream(client, &first, payload, in_flight, end).await,
        "websocket" => send_on_websocket(client, &first, payload, in_flight, end).await,
        "batch" => send_in_batches(client, Rpc::new(&first)?, payload, in_flight, end).await,
        "http" => send(client, Some(Rpc::new(&first)?), Level::Saved, payload, in_flight, end).await,
        "final" => send(client, None, Level::Final, payload, in_flight, end).await,
        _ => send(client, None, Level::Saved, payload, in_flight, end).await,
    };
    let rate = waits.len() as f64 / began.elapsed().as_secs_f64();
    let each = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))? / waits.len() as u32;
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("{rate:.0} a second, {each:.1?} each, p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}
