//! A client past its limits is told so, and what it held comes back.

use std::time::Duration;

use serde_json::json;
use tidewater_api::Limits;
use tidewater_client::{
    Error,
    stream::{self, Answer},
    wire::Cause,
};
use tidewater_rules::{Level, Refusal};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{
    calls::{Socket, http},
    damage::call,
    node::{Conduct, Node},
    streaming::{exchange, frames, outcomes},
    world::World,
};

pub fn untrusting() -> Limits {
    Limits { trusted: Vec::new(), ..Limits::default() }
}

/// Waits until the metrics have all of these lines.
pub async fn await_metrics(node: &Node, lines: &[&str]) {
    let shown = async {
        loop {
            let metrics = http(node, "GET /metrics", b"").await;
            if lines.iter().all(|line| metrics.contains(&format!("\ntidewater_api_{line}\n"))) {
                break;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), shown).await.unwrap_or_else(|_| panic!("never saw {lines:?}"));
}

async fn first_line(socket: &mut TcpStream) -> String {
    let mut line = [0; 12];
    socket.read_exact(&mut line).await.unwrap();
    String::from_utf8_lossy(&line).into()
}

#[tokio::test]
async fn upgraded_connections_stay_counted() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { client_connections: 2, ..untrusting() });
    let _held = (Socket::open(&node).await, stream::connect(&node.url, false).await.unwrap());
    assert_eq!(first_line(&mut TcpStream::connect(node.address()).await.unwrap()).await, "HTTP/1.1 429");
}

#[tokio::test]
async fn submissions_past_the_limit_are_refused_at_once() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { client_in_flight: 10, ..untrusting() });
    let node = node.acting(Conduct::Ignoring);
    let (mut sender, mut receiver) = stream::connect(&node.url, false).await.unwrap();
    (0..).zip(frames(&world, 12, 0)).for_each(|(tag, frame)| sender.push(tag, &frame));
    sender.flush().await.unwrap();
    for tag in 10..12 {
        assert_eq!(receiver.next().await.unwrap(), Some(Answer::Refused { tag, refusal: Refusal::Overloaded }));
    }
    assert!(matches!(node.rpc().status().await, Err(Error::Rpc(error)) if error.cause() == Cause::RateLimited));
}

#[tokio::test]
async fn rates_are_limited_and_say_when_to_retry() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { client_requests_per_s: 10, ..untrusting() });
    let frames = frames(&world, 500, 0);
    let outcomes = outcomes(&exchange(&node, false, &frames).await, &frames);
    assert!(outcomes[..10].iter().all(Result::is_ok) && outcomes.contains(&Err(Refusal::Overloaded)));
    await_metrics(&node, &["in_flight 0", "in_flight_bytes 0"]).await;

    world.save(&world.transactions(4, 100_000));
    let node = Node::with(&world, world.log.clone(), Limits { client_read_bytes_per_s: 10_000, ..untrusting() });
    assert!(node.rpc().read(0, Level::Saved).await.unwrap().is_some());
    assert!(node.rpc().read(0, Level::Saved).await.unwrap_err().retry_after_ms() > Some(20_000));
    assert!(node.rpc().status().await.is_ok(), "a reader at its limit cannot sign a transaction");
}

#[tokio::test]
async fn slow_and_oversized_clients_are_dropped() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { stall_ms: 200, ..Limits::trusting_loopback() });
    for (length, status) in [(100, "HTTP/1.1 408"), (2 << 20, "HTTP/1.1 413")] {
        let mut socket = TcpStream::connect(node.address()).await.unwrap();
        let head = format!("POST / HTTP/1.1\r\nHost: test\r\nContent-Length: {length}\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        assert_eq!(first_line(&mut socket).await, status);
    }
    (0..40).for_each(|_| drop(world.save(&world.transactions(4, 120_000))));
    let mut deaf = Socket::open(&node).await;
    deaf.send(&call("tw_subscribe", json!([0]))).await;
    await_metrics(&node, &["calls_total{method=\"tw_subscribe\"} 1", "connections 1", "buffer_bytes 0"]).await;
}

#[tokio::test]
async fn a_node_without_room_refuses_before_it_checks_signatures() {
    let world = World::new();
    let node = Node::start(&world).acting(Conduct::Refusing(Refusal::BacklogFull));
    let first = frames(&world, 1, 0);
    assert_eq!(outcomes(&exchange(&node, false, &first).await, &first), [Err(Refusal::BacklogFull)]);
    let transactions = world.transactions(40, 8);
    let mut forged: Vec<_> = transactions.iter().map(|transaction| transaction.bytes().to_vec()).collect();
    forged.iter_mut().for_each(|frame| frame[62] ^= 1);
    let verdict = |nonce| Err(if nonce % 2 == 1 { Refusal::Overloaded } else { Refusal::BadSignature });
    let expected: Vec<_> = transactions.iter().map(|transaction| verdict(transaction.fields().nonce())).collect();
    assert_eq!(outcomes(&exchange(&node, false, &forged).await, &forged), expected);
    await_metrics(&node, &["in_flight 0", "in_flight_bytes 0"]).await;
}

#[tokio::test]
async fn a_node_without_room_asks_its_service_about_as_much_as_may_be_urgent() {
    let admit = async |body: axum::body::Bytes| {
        let asked =
            serde_json::from_slice::<serde_json::Value>(&body).unwrap()["transactions"].as_array().unwrap().len();
        json!({ "verdicts": vec![true; asked] }).to_string()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (world, url) = (World::new(), format!("http://{}/", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, axum::Router::new().route("/", axum::routing::post(admit))).into_future());
    let node = Node::asking(&world, url).acting(Conduct::Refusing(Refusal::BacklogFull));
    // The screen refuses an odd nonce as overloaded, and what passes it meets a full backlog.
    let answer = async |bytes| {
        let odd = tidewater_rules::Transaction::sign(
            &world.chain,
            &crate::world::user(),
            1,
            tidewater_rules::Slot(9),
            &vec![0; bytes],
        );
        let frames = [odd.unwrap().bytes().to_vec()];
        outcomes(&exchange(&node, false, &frames).await, &frames)[0]
    };
    while answer(0).await != Err(Refusal::BacklogFull) {}
    assert_eq!([answer(2_500).await, answer(1 << 17).await], [Refusal::BacklogFull, Refusal::Overloaded].map(Err));
}

#[tokio::test]
async fn a_stream_that_is_refused_without_end_is_read_slowly() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { client_requests_per_s: 10_000, ..untrusting() });
    let started = std::time::Instant::now();
    // 40,000 are refused at once, a read may bring 22,000 more, and the rest take a second at least.
    assert_eq!(exchange(&node, false, &vec![Vec::new(); 102_000]).await.len(), 102_000);
    assert!(started.elapsed() >= Duration::from_secs(1));
}
