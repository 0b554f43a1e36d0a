//! Strangers that hold all they can of a replica's port.

use std::{
    io,
    time::{Duration, Instant},
};

use borsh::BorshDeserialize;
use futures_util::future::join_all;
use tidewater_inbox::{Action, Outcome, Query};
use tidewater_ledger_client::{
    ClockReport, Cursor,
    link::{Link, MAX_REQUEST, MAX_RESPONSE},
    quic::Dial,
    wire::{Hello, Request, Response},
};
use tidewater_rules::{PublicKey, Slot, encode};

use crate::common::*;

const WAIT: Duration = Duration::from_secs(30);
/// The address that all else in a test calls from.
const OWN: [u8; 4] = [127, 0, 0, 1];

fn address(n: u8) -> [u8; 4] {
    [127, 0, 5, n]
}

async fn with_places(replicas: u32, max_clients: usize) -> Cluster {
    let mut cluster = Cluster::plan(replicas, 1, |_| {});
    cluster.nodes.iter_mut().for_each(|node| node.config.settings.max_clients = max_clients);
    cluster.started().await
}

impl Cluster {
    /// A link on a connection of its own, which takes little that it has not read.
    async fn call(&self, replica: usize, from: [u8; 4]) -> Link {
        Dial { source: Some(from.into()), window: 16 << 10, ..self.dial(replica) }.link(WAIT).await.unwrap()
    }

    async fn greet(&self, replica: usize, from: [u8; 4], key: Option<PublicKey>) -> Link {
        let mut link = self.call(replica, from).await;
        link.send(&encode(&Hello::new(&self.genesis.chain(), key)), &[]).await.unwrap();
        link
    }

    /// A client that has had an answer, and so has its place.
    async fn seated(&self, from: [u8; 4], key: Option<PublicKey>) -> Link {
        let mut link = self.greet(0, from, key).await;
        assert!(is_served(&mut link).await);
        link
    }
}

async fn ask(link: &mut Link, request: &Request) -> io::Result<Response> {
    link.send(&encode(request), &[]).await?;
    Response::try_from_slice(&link.receive(WAIT, MAX_RESPONSE).await?.0)
}

async fn is_served(link: &mut Link) -> bool {
    matches!(ask(link, &Request::Status).await, Ok(Response::Status(_)))
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_connections_keep_nobody_waiting() {
    let (mut cluster, mut silent) = (with_places(1, 64).await, Vec::new());
    for _ in 0..400 {
        silent.push(cluster.call(0, OWN).await);
    }
    cluster.seated(OWN, None).await;
    cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_clients_make_way_and_displace_only_their_own() {
    let (mut cluster, mut idle) = (with_places(1, 16).await, Vec::new());
    let mut modest = cluster.seated(address(1), None).await;
    for _ in 0..48 {
        idle.push(cluster.seated(OWN, None).await);
    }
    let farewell = Response::try_from_slice(&idle[0].receive(WAIT, MAX_RESPONSE).await.unwrap().0).unwrap();
    assert!(matches!(farewell, Response::Unavailable { why, .. } if why.contains("limit of clients")));
    assert!(is_served(&mut modest).await);
    cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_keeps_its_places_by_a_fresh_signature_and_not_by_its_name() {
    let (cluster, name) = (with_places(1, 16).await, Some(key(0).public()));
    let report = Request::Time(Some(ClockReport::sign(&cluster.genesis.chain(), &key(0), 1)));
    let (mut links, mut crowd) = (Vec::new(), Vec::new());
    // The second address plays the first one's report again.
    for from in [address(1), address(2)] {
        for _ in 0..4 {
            let mut link = cluster.seated(from, name).await;
            ask(&mut link, &report).await.unwrap();
            assert!(is_served(&mut link).await);
            links.push(link);
        }
    }
    for n in 10..58 {
        crowd.push(cluster.seated(address(n), name).await);
    }
    for (n, link) in links.iter_mut().enumerate() {
        assert_eq!(is_served(link).await, n < 4, "{n}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarded_clients_count_by_their_own_addresses() {
    let mut cluster = Cluster::plan(3, 1, |_| {});
    cluster.nodes.iter_mut().for_each(|node| node.config.settings.max_clients = 16);
    let cluster = cluster.started().await;
    // Through both followers, so that the leader is the first to be full.
    let forwarded = async |n: usize, from| loop {
        let ranks = cluster.by_rank().await;
        let mut link = cluster.greet(ranks[1 + n % 2], from, None).await;
        if let Ok(Response::Ready) = ask(&mut link, &Request::Forward(ranks[0] as u32)).await {
            assert!(is_served(&mut link).await);
            return (link, ranks[0]);
        }
    };
    let (mut modest, leader) = within(forwarded(0, address(1))).await;
    let (mut greedy, mut direct) = (Vec::new(), Vec::new());
    for n in 0..14 {
        greedy.push(within(forwarded(n, address(2))).await);
    }
    for _ in 0..14 {
        direct.push(cluster.greet(leader, address(3), None).await);
        assert!(is_served(direct.last_mut().unwrap()).await);
    }
    assert!(is_served(&mut modest).await);

    let mut forger = cluster.call(leader, address(2)).await;
    let hello = Hello::new(&cluster.genesis.chain(), Some(cluster.genesis.ledger[(leader + 1) % 3].key));
    forger.send(&encode(&hello), &encode(&std::net::IpAddr::from(address(4)))).await.unwrap();
    assert!(!is_served(&mut forger).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_submissions_keep_out_no_proof_even_from_their_own_address() {
    let (cluster, mut stalled) = (Cluster::running(1).await, Vec::new());
    let hello = encode(&Hello::new(&cluster.genesis.chain(), None));
    let start = [encode(&(hello.len() as u32, 0u32)), hello, encode(&(1u32, MAX_REQUEST.body as u32, Request::Submit))];
    for _ in 0..24 {
        let mut stream = cluster.call(0, OWN).await;
        stream.halves().1.write_all(&start.concat()).await.unwrap();
        stalled.push(stream);
    }
    // Nine send nearly all that they announce, and the rest none of it.
    let body = vec![0; MAX_REQUEST.body - 1];
    within(join_all(stalled[..9].iter_mut().map(async |stream| stream.halves().1.write_all(&body).await))).await;
    let (offence, liar) = (cluster.chain.offence(Slot(1)), cluster.chain.schedule.duty(Slot(1)).unwrap().leader);
    let report = encode(&tidewater_inbox::Request::Report { offence, reporter: key(20).public() });
    assert_eq!(report[0], 1, "proofs have their queue by this byte");
    let mut link = cluster.greet(0, OWN, None).await;
    link.send(&encode(&Request::Submit), &report).await.unwrap();
    let answer = Response::try_from_slice(&link.receive(WAIT, MAX_RESPONSE).await.unwrap().0).unwrap();
    assert!(matches!(answer, Response::Outcome(Outcome::Slashed(id)) if id == liar), "{answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_pages_keep_out_no_query_and_no_other_reader() {
    let (mut cluster, mut stalled) = (Cluster::plan(1, 1, |_| {}).started().await, Vec::new());
    let entries = [(); 10].map(|()| cluster.chain.entries(4, 50_000));
    let large = cluster.chain.extend(cluster.chain.now(), entries);
    cluster.chain.post(&cluster.client, &large).await;
    cluster.settled().await;
    for _ in 0..120 {
        let mut link = cluster.greet(0, address(1), None).await;
        // More than the buffers take.
        for _ in 0..4 {
            _ = link.send(&encode(&Request::Read(Cursor::Index(0))), &[]).await;
        }
        stalled.push(link);
    }
    join_all(stalled.iter_mut().map(|link| link.next(WAIT))).await;
    let mut link = cluster.greet(0, address(2), None).await;
    let query = Request::Query(Query::account(key(0).public()));
    assert!(matches!(ask(&mut link, &query).await, Ok(Response::Answer(..))));
    assert!(matches!(ask(&mut link, &Request::Read(Cursor::Index(0))).await, Ok(Response::Page(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn submissions_that_fail_slow_their_own_address_down() {
    let cluster = Cluster::running(1).await;
    let (mut link, started) = (cluster.greet(0, address(1), None).await, Instant::now());
    let id = tidewater_inbox::OrderId { since: 0, random: 0 };
    let order =
        encode(&tidewater_inbox::Request::named_order(&cluster.genesis.chain(), &key(0), id, 99, Action::Leave));
    let mut fail = async |body: &[u8]| loop {
        link.send(&encode(&Request::Submit), body).await.unwrap();
        match Response::try_from_slice(&link.receive(WAIT, MAX_RESPONSE).await.unwrap().0).unwrap() {
            Response::Unavailable { .. } => {}
            answer => break assert!(matches!(answer, Response::Rejected(_)), "{answer:?}"),
        }
    };
    // 32 come at once, and then 100 a second.
    for _ in 0..3 * 32 + 1 {
        within(fail(&order)).await;
    }
    assert!(started.elapsed() >= Duration::from_millis(3 * 320));
    let started = Instant::now();
    for _ in 0..2 {
        within(fail(&vec![2; 1 << 19])).await;
    }
    assert!(started.elapsed() >= Duration::from_millis(500));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_without_an_id_is_refused() {
    let cluster = Cluster::running(1).await;
    let order = tidewater_inbox::Request::order(&cluster.genesis.chain(), &key(0), 0, Action::Leave);
    let refusal = cluster.client.submit(&order).await.unwrap_err();
    assert!(refusal.to_string().contains("has no id"), "{refusal}");
    assert_eq!(cluster.client.nonce(key(0).public()).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_gateway_cannot_fill_a_replicas_memory_with_requests_that_wait() {
    tokio::join!(fill_connections(|_| 1), fill_connections(|n| 1 + n));
}

/// Each connection brings a clock report with the time that `wall_ms` gives it.
async fn fill_connections(wall_ms: fn(u64) -> u64) {
    let (cluster, mut links) = (Cluster::plan(1, 1, |_| {}).started().await, Vec::new());
    for n in 0..50 {
        let report = Request::Time(Some(ClockReport::sign(&cluster.genesis.chain(), &key(0), wall_ms(n))));
        let mut link = cluster.seated(address(1), None).await;
        ask(&mut link, &report).await.unwrap();
        links.push(link);
    }
    let wait = encode(&Request::BlockAbove(u64::MAX));
    let waits = [encode(&(wait.len() as u32, 0u32)), wait].concat().repeat(2_048);
    let fill = async |link: &mut Link| {
        let mut bytes = 0;
        while let Ok(Ok(())) = tokio::time::timeout(Duration::from_secs(5), link.halves().1.write_all(&waits)).await {
            bytes += waits.len();
        }
        bytes
    };
    let taken: usize = join_all(links.iter_mut().map(fill)).await.into_iter().sum();
    assert!(taken <= 64 << 20, "it has taken {} MiB that it has not read", taken >> 20);
}
