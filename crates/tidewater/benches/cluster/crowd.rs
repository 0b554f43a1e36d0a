//! A crowd that reconnects to one gateway, beside that gateway's regular users. Each has an address of its own, which the
//! default limits apply to.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::Result;
use tidewater_client::{Client, Promise, Transaction};
use tokio::{
    runtime::Handle,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{
    GATEWAY,
    harness::{self, Bench},
    link::{KINDS, Kind, Link},
    sign_many,
};

const CROWD: usize = 15_000;
/// A quarter each on a stream, on a WebSocket, over HTTP, and over HTTP with a new connection for each call.
const REGULARS: usize = 80;
const REGULAR_PAUSE: Duration = Duration::from_millis(80);

/// A transaction, its answer, and how long that took from when it was due.
type Sample = (Transaction, Result<Promise>, Duration);

fn address(group: u8, number: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, group, (number / 250) as u8, 1 + (number % 250) as u8)
}

/// Sends on `link`, which it opens first if need be.
async fn send(
    link: &mut Option<Link>,
    (kind, from, to): (Kind, Ipv4Addr, SocketAddr),
    transaction: Transaction,
    due: Instant,
) -> Sample {
    let answer = async {
        let open = match link.take() {
            Some(open) => open,
            None => Link::open(kind, from, to).await?,
        };
        link.insert(open).submit(&transaction).await
    };
    let answer = answer.await;
    (transaction, answer, due.elapsed())
}

/// Verifies each answer, and prints the waits.
async fn report(what: &str, client: &Client, samples: Vec<Sample>) {
    let (mut waits, mut failures) = (Vec::new(), Vec::new());
    for (transaction, answer, wait) in samples {
        waits.push(answer.as_ref().map_or(f64::INFINITY, |_| wait.as_secs_f64() * 1e3));
        match answer {
            Ok(promise) => {
                assert_eq!(promise.id, transaction.id());
                client.checked(|verifier| verifier.promise(&promise)).await.unwrap();
            }
            Err(error) => failures.push(error),
        }
    }
    waits.sort_by(f64::total_cmp);
    let [p50, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    print!("{what} {p50:.1}/{p99:.1}/{most:.0}, ");
    if let Some(first) = failures.first() {
        print!("{} failed ({first}), ", failures.len());
    }
}

/// How many connections the machine's listen queues have dropped.
fn overflows() -> u64 {
    let table = std::fs::read_to_string("/proc/net/netstat").unwrap();
    let mut rows = table.lines().filter(|line| line.starts_with("TcpExt:")).map(str::split_whitespace);
    let mut pairs = rows.next().unwrap().zip(rows.next().unwrap());
    pairs.find(|(name, _)| *name == "ListenOverflows").unwrap().1.parse().unwrap()
}

async fn resident_mib(api: &str) -> f64 {
    let metrics = harness::get(api, "/metrics").await.unwrap();
    let bytes = metrics.lines().find_map(|line| line.split_once("process_resident_memory_bytes ")?.1.parse().ok());
    bytes.map_or(f64::NAN, |bytes: f64| bytes / f64::from(1 << 20))
}

/// The crowd's connections, whose tasks have threads of their own so as not to hold up the regulars' clocks.
pub struct Crowd {
    threads: Handle,
    links: Vec<Option<Link>>,
}

/// All that a round sends, signed ahead of it.
pub struct Round {
    spread: Duration,
    of_crowd: Vec<Transaction>,
    of_regulars: Vec<Transaction>,
}

impl Round {
    /// The crowd's connections will begin evenly within `spread`, and the regulars send for `length`.
    pub async fn prepare(client: &Client, spread: Duration, length: Duration) -> Round {
        let count = REGULARS * length.div_duration_f64(REGULAR_PAUSE) as usize;
        let [of_crowd, of_regulars] = sign_many(client, [CROWD, count]).await;
        Round { spread, of_crowd, of_regulars }
    }
}

impl Crowd {
    pub fn new(threads: Handle) -> Crowd {
        Crowd { threads, links: Vec::new() }
    }

    /// Closes all connections at once. Each member then connects again, and has one transaction saved. It gives the report,
    /// which takes processor time and so should wait until the load has ended.
    pub async fn reconnect<'a>(&mut self, bench: &'a Bench, round: Round) -> impl Future<Output = ()> + use<'a> {
        let (api, Round { spread, of_crowd, of_regulars }) = (&bench.node(GATEWAY).api, round);
        let (to, began, dropped) = (api.trim_start_matches("http://").parse().unwrap(), Instant::now(), overflows());
        let regular = |(number, transactions): (usize, &[Transaction])| {
            let (transactions, route) = (transactions.to_vec(), (KINDS[(number % 4).min(2)], address(1, number), to));
            async move {
                let (mut link, mut samples) = (None, Vec::new());
                for (turn, transaction) in transactions.into_iter().enumerate() {
                    let due = began + REGULAR_PAUSE * (turn * REGULARS + number) as u32 / REGULARS as u32;
                    sleep_until(due).await;
                    samples.push(send(&mut link, route, transaction, due).await);
                    link.take_if(|_| number % 4 == 3);
                }
                (number % 4, samples)
            }
        };
        let regulars = JoinSet::from_iter(of_regulars.chunks(of_regulars.len() / REGULARS).enumerate().map(regular));
        let old = std::mem::take(&mut self.links);
        let members = self.threads.spawn(async move {
            // The regulars are connected by then.
            sleep_until(began + 2 * REGULAR_PAUSE).await;
            drop(old);
            let closed = Instant::now();
            let member = |(number, transaction): (usize, Transaction)| async move {
                let (mut link, due) = (None, closed + spread * number as u32 / CROWD as u32);
                sleep_until(due).await;
                let sample = send(&mut link, (KINDS[number % 3], address(2, number), to), transaction, due).await;
                (link, sample)
            };
            (JoinSet::from_iter(of_crowd.into_iter().enumerate().map(member)).join_all().await, closed.elapsed())
        });
        let (members, took) = members.await.unwrap();
        let (links, samples) = members.into_iter().unzip();
        self.links = links;
        let mut by_way: [Vec<Sample>; 4] = Default::default();
        regulars.join_all().await.into_iter().for_each(|(way, samples)| by_way[way].extend(samples));
        let (dropped, memory) = (overflows() - dropped, resident_mib(api).await);
        async move {
            let client = bench.client(GATEWAY);
            report(&format!("  all back in {took:.2?}:"), &client, samples).await;
            for (way, samples) in ["stream", "websocket", "http", "new"].into_iter().zip(by_way) {
                report(way, &client, samples).await;
            }
            println!("{dropped} overflows, {memory:.0} MiB");
        }
    }
}
