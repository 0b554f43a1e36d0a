//! Clients that hold memory or connections, and what the others can still do meanwhile.

use std::time::Duration;

use serde_json::json;
use tidewater_api::Limits;
use tidewater_client::stream::{Answer, decode_answer};
use tidewater_rules::Refusal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::{
    calls::{http, submit},
    damage::call,
    limits::{await_metrics, untrusting},
    node::Node,
    raw::{self, TEXT, soon},
    streaming::{exchange, frames, outcomes},
    world::World,
};

const MIB: usize = 1 << 20;

async fn gauge(node: &Node, name: &str) -> usize {
    let metrics = http(node, "GET /metrics", b"").await;
    metrics.lines().find_map(|line| line.strip_prefix(&format!("tidewater_api_{name} "))).unwrap().parse().unwrap()
}

pub async fn await_gauge(node: &Node, name: &str, at_least: usize) {
    soon(async {
        while gauge(node, name).await < at_least {
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await
}

/// Limits under which nothing is given up for being slow.
pub fn patient() -> Limits {
    Limits { stall_ms: 600_000, ..Limits::trusting_loopback() }
}

async fn next_answer(socket: &mut TcpStream) -> Answer {
    let mut input = Default::default();
    loop {
        assert!(soon(socket.read_buf(&mut input)).await.unwrap() > 0);
        if let Some(answer) = decode_answer(&mut input).unwrap() {
            return answer;
        }
    }
}

#[tokio::test]
async fn unfinished_websocket_messages_are_counted_and_leave_room_for_others() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { buffer_bytes: 8 * MIB as u64, ..patient() });
    let unfinished = &raw::frame(TEXT, &vec![b' '; MIB])[..MIB];
    let mut held = Vec::new();
    for count in 1..=4 {
        held.push(raw::websocket(&node, 2).await);
        held[count - 1].write_all(unfinished).await.unwrap();
        await_gauge(&node, "buffer_bytes", count * MIB).await;
    }
    let mut refused = raw::websocket(&node, 2).await;
    refused.write_all(unfinished).await.unwrap();
    assert_eq!(raw::close_code(&mut refused).await, 1013);

    let mut other = raw::websocket(&node, 3).await;
    let largest = submit(&world.transactions(1, 128 * 1024)[0]).to_string();
    other.write_all(&raw::frame(TEXT, largest.as_bytes())).await.unwrap();
    assert_eq!(raw::next_json(&mut other).await["result"]["index"], 0);
    drop(held);
    await_metrics(&node, &["buffer_bytes 0"]).await;
}

#[tokio::test]
async fn unfinished_messages_and_frames_are_given_up_after_the_stall_time() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { stall_ms: 200, ..Limits::trusting_loopback() });
    let mut socket = raw::websocket(&node, 2).await;
    socket.write_all(&raw::frame(TEXT, &[b' '; 100_000])[..90_000]).await.unwrap();
    assert_eq!(raw::close_code(&mut socket).await, 1008);

    let mut socket = raw::stream(&node, 2).await;
    socket.write_all(&raw::submission(7, &[0; 100_000])[..90_000]).await.unwrap();
    assert_eq!(next_answer(&mut socket).await, Answer::Refused { tag: 7, refusal: Refusal::Overloaded });
    await_metrics(&node, &["buffer_bytes 0"]).await;
}

#[tokio::test]
async fn a_stream_frame_without_room_is_refused_and_the_stream_goes_on() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { client_buffer_bytes: 64 << 10, ..patient() });
    let (mut socket, large) = (raw::stream(&node, 2).await, raw::submission(7, &[0; 100_000]));
    socket.write_all(&large[..90_000]).await.unwrap();
    assert_eq!(next_answer(&mut socket).await, Answer::Refused { tag: 7, refusal: Refusal::Overloaded });
    socket.write_all(&[&large[90_000..], &raw::submission(8, &frames(&world, 1, 8)[0])].concat()).await.unwrap();
    assert!(matches!(next_answer(&mut socket).await, Answer::Placed(_)));
}

#[tokio::test]
async fn a_body_counts_for_what_has_arrived_and_not_for_what_it_claims() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), patient());
    let mut socket = raw::connect(&node, 2).await;
    let head = format!("POST / HTTP/1.1\r\nHost: test\r\nContent-Length: {MIB}\r\n\r\n");
    socket.write_all(&[head.as_bytes(), &[b' '; 50_000]].concat()).await.unwrap();
    await_gauge(&node, "buffer_bytes", 50_000).await;
    assert!(gauge(&node, "buffer_bytes").await <= 100_000);
}

#[tokio::test]
async fn unread_refusals_and_errors_are_counted() {
    let world = World::new();
    let batch = raw::frame(TEXT, json!(vec![0; 1000]).to_string().as_bytes());
    for over_websocket in [false, true] {
        let node = Node::with(&world, world.log.clone(), patient());
        let (mut socket, requests) = match over_websocket {
            true => (raw::websocket(&node, 1).await, batch.clone()),
            false => (raw::stream(&node, 1).await, raw::submission(0, &[]).repeat(10_000)),
        };
        let deaf = tokio::spawn(async move { while socket.write_all(&requests).await.is_ok() {} });
        await_gauge(&node, "buffer_bytes", 100_000).await;
        deaf.abort();
        await_metrics(&node, &["buffer_bytes 0"]).await;
    }
}

#[tokio::test]
async fn a_full_node_still_answers_its_health_checks_and_tells_others_to_retry() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { connections: 4, ..patient() });
    let mut held = Vec::new();
    for _ in 0..4 {
        held.push(raw::stream(&node, 1).await);
    }
    // More than the node has spare places for, and they send nothing.
    for _ in 0..300 {
        held.push(raw::connect(&node, 1).await);
    }
    for path in ["/healthz", "/readyz", "/metrics"] {
        assert!(http(&node, &format!("GET {path}"), b"").await.starts_with("HTTP/1.1 200"), "{path}");
    }
    let refusal = http(&node, "POST /", call("tw_status", json!([])).to_string().as_bytes()).await;
    assert!(refusal.starts_with("HTTP/1.1 429") && refusal.contains("limit of connections"), "{refusal}");
}

#[tokio::test]
async fn a_client_with_many_connections_makes_way_for_one_with_few() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { connections: 4, ..patient() });
    let mut modest = raw::stream(&node, 2).await;
    let mut greedy = [raw::stream(&node, 3).await, raw::websocket(&node, 3).await, raw::stream(&node, 3).await];
    let _newcomer = raw::stream(&node, 4).await;
    assert_eq!(soon(greedy[0].read(&mut [0])).await.unwrap(), 0, "its quietest connection ends");
    modest.write_all(&raw::submission(1, &frames(&world, 1, 8)[0])).await.unwrap();
    assert!(matches!(next_answer(&mut modest).await, Answer::Placed(_)));
}

#[tokio::test]
async fn idle_connections_make_way_even_for_their_own_address() {
    let world = World::new();
    let quick = Limits { stall_ms: 100, ..Limits::trusting_loopback() };
    for (limits, host) in
        [(Limits { connections: 1, ..quick.clone() }, 1), (Limits { client_connections: 1, ..quick }, 2)]
    {
        let node = Node::with(&world, world.log.clone(), limits);
        let mut idle = raw::websocket(&node, host).await;
        sleep(Duration::from_millis(200)).await;
        let _newcomer = raw::stream(&node, host).await;
        assert_eq!(raw::close_code(&mut idle).await, 1013);
    }
}

#[tokio::test]
async fn by_default_a_client_may_submit_megabytes_but_not_without_end() {
    let world = World::new();
    // Frames that fail their first check keep the test quick. They count like any other.
    let frames = vec![vec![0; 100_000]; 2_000];
    let node = Node::with(&world, world.log.clone(), untrusting());
    let verdicts = outcomes(&exchange(&node, false, &frames).await, &frames);
    let over = Err(Refusal::Overloaded);
    assert!(!verdicts[..80].contains(&over) && verdicts.contains(&over));

    let node = Node::start(&world);
    assert!(!outcomes(&exchange(&node, false, &frames).await, &frames).contains(&over), "a trusted one may");
}

#[tokio::test]
async fn a_client_behind_a_trusted_proxy_has_limits_of_its_own() {
    let world = World::new();
    let node =
        Node::with(&world, world.log.clone(), Limits { client_submit_bytes_per_s: 10, ..Limits::trusting_loopback() });
    let body = submit(&world.transactions(1, 10_000)[0]).to_string();
    let post_with = async |header: &str| {
        let mut socket = raw::connect(&node, 1).await;
        let headers = format!("{header}\r\nConnection: close\r\nContent-Length: {}", body.len());
        socket.write_all(format!("POST / HTTP/1.1\r\nHost: test\r\n{headers}\r\n\r\n{body}").as_bytes()).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        response
    };
    let post_for = async |client: &str| post_with(&format!("X-Forwarded-For: {client}")).await;
    assert!(post_for("192.0.2.1").await.contains("\"result\""));
    let refusal = post_for("192.0.2.1").await;
    let expected = ["rate_limited", "client_submit_bytes_per_s", "retry_after_ms"];
    assert!(expected.iter().all(|words| refusal.contains(words)), "{refusal}");
    assert!(post_for("192.0.2.2").await.contains("\"result\""));

    assert!(post_with("X-Real-IP: 192.0.2.3").await.contains("\"result\""));
    for header in ["X-Real-IP: 192.0.2.4", "Forwarded: for=192.0.2.5", "Via: 1.1 proxy", "X-Forwarded-For: unknown"] {
        assert!(
            post_with(header).await.contains("rate_limited"),
            "a proxy that names nobody is one stranger: {header}"
        );
    }
    assert!(post_with("Accept: */*").await.contains("\"result\""));
    assert!(Limits::trusting_loopback().warning().is_some() && Limits::default().warning().is_none());
}

#[tokio::test]
async fn a_client_that_has_closed_its_sending_half_gets_its_answer() {
    let world = World::new();
    let node = Node::start(&world);
    let waiting = call("tw_lengths", json!({ "index": 5, "timeout_ms": 200 })).to_string();
    let mut socket = raw::connect(&node, 1).await;
    let request = format!("POST / HTTP/1.1\r\nHost: test\r\nContent-Length: {}\r\n\r\n{waiting}", waiting.len());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.shutdown().await.unwrap();
    let mut response = String::new();
    soon(socket.read_to_string(&mut response)).await.unwrap();
    assert!(response.contains("\"result\""), "{response}");

    let mut socket = raw::websocket(&node, 1).await;
    socket.write_all(&raw::frame(TEXT, waiting.as_bytes())).await.unwrap();
    socket.shutdown().await.unwrap();
    assert!(raw::next_json(&mut socket).await["result"].is_object());
}
