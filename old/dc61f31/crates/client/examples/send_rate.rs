//! Times sends from one process: `send_rate GENESIS URL,... [send|ordered|paced|http|stream] [COUNT] [SECONDS] [BYTES]`.
//!
//! The count is how many are kept in flight, or for `paced` how many are sent each millisecond. `http` and `stream`
//! use the first node's interface alone, and verify nothing.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tidewater_client::{
    Client, Level, Promise, Rpc, SecretKey, read_genesis,
    stream::{self, Answer},
};
use tokio::{sync::mpsc, task::JoinSet};

const FLUSH_EVERY: usize = 64;

async fn send(
    client: Client,
    http: Option<Rpc>,
    payload: &'static [u8],
    in_flight: usize,
    end: Instant,
) -> Vec<Duration> {
    let keep_sending = |client: Client, http: Option<Rpc>| async move {
        let (key, mut waits) = (SecretKey::from_seed(rand::random()), Vec::new());
        while let Some(began) = Some(Instant::now()).filter(|now| *now < end) {
            let nonce = waits.len() as u64;
            if let Some(http) = &http {
                let transaction = client.sign(&key, nonce, payload).await.unwrap();
                http.call::<Promise>("tw_submit", [const_hex::encode(transaction.bytes())]).await.unwrap();
            } else {
                client.send(&key, nonce, payload, Level::Saved).await.unwrap();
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
        "http" => send(client, Some(Rpc::new(&first)?), payload, in_flight, end).await,
        _ => send(client, None, payload, in_flight, end).await,
    };
    let rate = waits.len() as f64 / began.elapsed().as_secs_f64();
    let each = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))? / waits.len() as u32;
    waits.sort();
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("{rate:.0} a second, {each:.1?} each, p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}
