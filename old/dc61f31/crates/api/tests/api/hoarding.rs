//! Calls that make a node hold or do much for little, and clients that stall or leave.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tidewater_api::{Limits, replica};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep,
};

use crate::{
    calls::submit,
    crowding::{await_gauge, patient},
    damage::call,
    limits::await_metrics,
    node::Node,
    raw::{self, TEXT, soon},
    world::{World, open_store},
};

const MIB: usize = 1 << 20;

fn waiting() -> Value {
    call("tw_lengths", json!([1u64 << 40, "final", 120_000]))
}

async fn send(node: &Node, host: u8, message: &Value) -> TcpStream {
    let (mut socket, body) = (raw::connect(node, host).await, message.to_string());
    let head = format!("POST / HTTP/1.1\r\nHost: test\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
    socket.write_all((head + &body).as_bytes()).await.unwrap();
    socket
}

async fn response(mut socket: TcpStream) -> String {
    let mut response = String::new();
    soon(socket.read_to_string(&mut response)).await.unwrap();
    response
}

async fn ask(node: &Node, host: u8, message: &Value) -> Value {
    serde_json::from_str(response(send(node, host, message).await).await.split_once("\r\n\r\n").unwrap().1).unwrap()
}

/// Waits until the node has taken up or refused this many calls. One that is taken up and then fails counts twice.
async fn await_calls(node: &Node, count: usize) {
    let is_counted = |line: &&str| ["calls_total", "errors_total"].iter().any(|name| line.contains(name));
    let value = |line: &str| line.rsplit(' ').next()?.parse::<usize>().ok();
    soon(async {
        while crate::calls::http(node, "GET /metrics", b"")
            .await
            .lines()
            .filter(is_counted)
            .filter_map(value)
            .sum::<usize>()
            < count
        {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await
}

async fn assert_small_requests_pass(node: &Node, world: &World) {
    for host in [1, 250] {
        for message in [submit(&world.transactions(1, 8)[0]), call("tw_status", json!([]))] {
            let answer = ask(node, host, &message).await;
            assert!(answer["result"].is_object(), "{answer}");
        }
    }
}

#[tokio::test]
async fn a_batch_reads_no_more_pages_than_it_has_room_for_and_small_ones_all_pass() {
    let world = World::new();
    world.save(&world.transactions(4, 120_000));
    world.save(&world.transactions(1, 8));
    world.settle();
    let (writer, log, _folder) = open_store(&world.chain);
    writer.start_from(world.finalize()).unwrap();
    let node = Node::with(&world, log, Limits { client_read_bytes_per_s: 1 << 40, ..Limits::default() });
    let served = async |host, index: u64| {
        let answers = ask(&node, host, &json!(vec![call("tw_read", json!([index])); 200])).await;
        let pages = answers.as_array().unwrap().iter().filter(|answer| answer["result"].is_object()).count();
        (pages, std::mem::take(&mut *world.pages_read.lock().unwrap()))
    };
    let (large, read) = served(2, 0).await;
    assert!((10..14).contains(&large) && read == large, "{large} of {read}");
    assert_eq!(served(3, 4).await, (200, 200));
}

#[tokio::test]
async fn an_old_promise_costs_the_piece_that_is_fetched_for_it() {
    let (world, params) = (World::new(), json!([0, "settled"]));
    let (writer, log, _folder) = open_store(&world.chain);
    world.save(&world.transactions(1, 8));
    world.settle();
    writer.start_from(world.finalize()).unwrap();
    let node = Node::with(&world, log, Limits { client_read_bytes_per_s: 300_000, ..Limits::default() });
    for (host, is_cold) in [(2, false), (3, true)] {
        *world.is_cold.lock().unwrap() = is_cold;
        assert!(ask(&node, host, &call("tw_promise", params.clone())).await["result"].is_object());
        let next = ask(&node, host, &call("tw_promise", params.clone())).await;
        assert_eq!(next["error"]["data"]["cause"] == "rate_limited", is_cold, "{next}");
    }
}

#[tokio::test]
async fn waiting_calls_leave_room_for_small_requests() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { in_flight_bytes: 8 * MIB as u64, ..patient() });
    let mut held = Vec::new();
    for host in [1, 1, 1, 2, 3, 4] {
        held.push(send(&node, host, &json!(vec![waiting(); 1_000])).await);
    }
    await_calls(&node, 6_000).await;
    await_gauge(&node, "in_flight_bytes", 4 * MIB - 4096).await;
    assert_small_requests_pass(&node, &world).await;
}

#[tokio::test]
async fn answers_that_a_batch_keeps_leave_room_for_promises() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { buffer_bytes: MIB as u64, ..patient() });
    // Under 8 KiB, so that the request itself needs no room.
    let batch = json!([vec![call("tw_status", json!([])); 99], vec![waiting()]].concat());
    let mut held = Vec::new();
    for _ in 0..60 {
        held.push(send(&node, 1, &batch).await);
    }
    await_metrics(&node, &["in_flight 6000"]).await;
    await_gauge(&node, "buffer_bytes", MIB / 2 - 4096).await;
    // The node is full: it keeps no more answers for that client.
    let brief = call("tw_lengths", json!([1u64 << 40, "final", 1]));
    let answers = ask(&node, 1, &json!([vec![call("tw_status", json!([])); 20], vec![brief]].concat())).await;
    assert!(answers[19]["error"]["message"].as_str().is_some_and(|why| why.ends_with("buffer_bytes")), "{answers}");
    assert_small_requests_pass(&node, &world).await;
}

#[tokio::test]
async fn when_many_addresses_fill_a_limit_those_that_hold_most_are_cut_off() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { in_flight_bytes: 4 * MIB as u64, ..patient() });
    let mut modest = send(&node, 2, &call("tw_lengths", json!([0, "saved", 120_000]))).await;
    let mut greediest = send(&node, 3, &json!(vec![waiting(); 150])).await;
    await_calls(&node, 151).await;
    let mut held = Vec::new();
    for host in 10..70 {
        held.push(send(&node, host, &json!(vec![waiting(); 30])).await);
    }
    assert_eq!(soon(greediest.read(&mut [0])).await.unwrap(), 0);
    assert_small_requests_pass(&node, &world).await;
    assert_eq!(soon(modest.read_u8()).await.unwrap(), b'H');
}

#[tokio::test]
async fn readers_that_fill_the_buffers_wait_their_turn_and_leave_room_for_small_pages() {
    let world = World::new();
    for _ in 0..16 {
        world.save(&world.transactions(4, 120_000));
    }
    world.settle();
    let limits = Limits { buffer_bytes: 16 * MIB as u64, public_read_bytes_per_s: 1 << 40, ..patient() };
    let node = Node::with(&world, world.log.clone(), limits);
    let subscribe = raw::frame(TEXT, call("tw_subscribe", json!([0, "saved"])).to_string().as_bytes());
    let mut readers = Vec::new();
    for host in 10..40 {
        let mut socket = raw::websocket(&node, host).await;
        socket.write_all(&subscribe).await.unwrap();
        readers.push(socket);
    }
    let is_full = |answer: Value| answer["error"]["message"].as_str().is_some_and(|why| why.ends_with("buffer_bytes"));
    soon(async { while !is_full(ask(&node, 2, &call("tw_read", json!([0]))).await) {} }).await;
    world.save(&world.transactions(1, 8));
    // From another address, since those reads may have used up that one's rate.
    let small = ask(&node, 3, &call("tw_read", json!([64]))).await;
    assert!(small["result"].is_object(), "{small}");
    assert!(ask(&node, 10, &call("tw_status", json!([]))).await["result"].is_object());
    let read_all = async |mut socket: TcpStream| {
        let mut bytes = 0;
        while bytes < 64 * 2 * 120_000 {
            let (first_byte, payload) = raw::next_frame(&mut socket).await;
            assert_eq!(first_byte, TEXT);
            bytes += payload.len();
        }
    };
    futures_util::future::join_all(readers.into_iter().map(read_all)).await;
}

#[tokio::test]
async fn a_client_that_is_cut_off_for_its_buffers_still_gets_its_promise() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { buffer_bytes: 4 * MIB as u64, ..patient() });
    let mut payment = submit(&world.transactions(1, 8)[0]);
    payment["params"]["wait"] = "settled".into();
    let paying = send(&node, 2, &payment).await;
    let saved = ask(&node, 1, &call("tw_lengths", json!([0, "saved", 20_000]))).await;
    assert_eq!(saved["result"]["saved"], 1);
    let stall = async |host, bytes| {
        let mut socket = raw::websocket(&node, host).await;
        _ = socket.write_all(&raw::frame(TEXT, &vec![b' '; 500_000])[..bytes]).await;
        socket
    };
    let (mut greediest, mut held) = (stall(2, 250_000).await, Vec::new());
    for host in 10..110 {
        held.push(stall(host, 50_000).await);
    }
    _ = soon(greediest.read(&mut [0])).await;
    world.settle();
    assert!(response(paying).await.contains("\"result\""));
}

#[tokio::test]
async fn submissions_that_fill_a_limit_are_answered_or_refused_and_never_cut_off() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { in_flight_bytes: 4 * MIB as u64, ..patient() });
    let mut sockets = Vec::new();
    // Each address stays under 1/256 of the limit until its last call.
    for host in 2..=240 {
        let mut batch: Vec<_> = world.transactions(5, 8).iter().map(submit).collect();
        batch.iter_mut().for_each(|payment| payment["params"]["wait"] = "settled".into());
        let mut socket = raw::websocket(&node, host).await;
        for message in [json!(batch), call("tw_status", json!([]))] {
            socket.write_all(&raw::frame(TEXT, message.to_string().as_bytes())).await.unwrap();
        }
        let mut answers = vec![raw::next_json(&mut socket).await];
        answers.retain(Value::is_array);
        sockets.push((socket, answers.pop()));
    }
    assert_small_requests_pass(&node, &world).await;
    let mut promises = 0;
    for (mut socket, early) in sockets {
        let answers = async {
            match early {
                Some(answers) => answers,
                None => raw::next_json(&mut socket).await,
            }
        };
        let settle = async {
            loop {
                if world.log.lengths().settled < world.log.lengths().saved {
                    world.settle();
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        let answers = tokio::select! { answers = answers => answers, never = settle => never };
        for answer in answers.as_array().unwrap() {
            assert!(answer["result"].is_object() || answer["error"]["data"]["cause"] == "rate_limited", "{answer}");
            promises += usize::from(answer["result"].is_object());
        }
    }
    assert!(promises > 1_000, "{promises}");
}

#[tokio::test]
async fn calls_that_need_no_ledger_pass_those_that_wait_for_it() {
    let world = World::new();
    world.leave_genesis_epoch();
    let header = *world.save(&world.transactions(1, 8)).0.header();
    let node = Node::start(&world);
    let _outage = world.outage.write().await;
    let _balances = send(&node, 2, &json!(vec![call("tw_ledger", json!({})); 8])).await;
    await_calls(&node, 8).await;
    for message in [call("tw_epoch", json!([8])), call("tw_schedule", json!({}))] {
        assert!(!ask(&node, 2, &message).await["result"].is_null());
    }
    let evidence = tidewater_client::wire::Evidence::Header(header.into());
    let answer = ask(&node, 2, &call("tw_report", json!({"evidence": evidence}))).await;
    assert!(answer["error"].is_null(), "{answer}");
}

#[tokio::test]
async fn the_calls_of_a_client_that_has_gone_end_and_those_of_one_that_only_listens_do_not() {
    let world = World::new();
    let node = Node::start(&world);
    let mut listening = send(&node, 2, &call("tw_lengths", json!([0, "saved", 120_000]))).await;
    listening.shutdown().await.unwrap();
    let mut gone = (send(&node, 3, &waiting()).await, raw::websocket(&node, 3).await);
    gone.1.write_all(&raw::frame(TEXT, waiting().to_string().as_bytes())).await.unwrap();
    await_metrics(&node, &["in_flight 3"]).await;
    drop(gone);
    await_metrics(&node, &["in_flight 1"]).await;
    soon(listening.peek(&mut [0])).await.unwrap();
    world.save(&world.transactions(1, 8));
    let response = response(listening).await;
    assert!(response.starts_with("HTTP/1.1 200 OK\r\n") && response.ends_with("}}"), "{response}");
}

#[tokio::test]
async fn a_client_that_draws_errors_without_end_is_heard_slowly() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { client_requests_per_s: 2_500, ..Limits::default() });
    let (batch, started) = (json!(vec![1; 1_000]), Instant::now());
    // The first 2,500 errors come at once, and the fifth batch only after the 1,500 beyond them have been paid for.
    let over_http = async {
        for _ in 0..5 {
            assert_eq!(ask(&node, 2, &batch).await[999]["error"]["data"]["cause"], "invalid_request");
        }
        started.elapsed()
    };
    let over_websocket = async {
        let mut socket = raw::websocket(&node, 3).await;
        for _ in 0..5 {
            socket.write_all(&raw::frame(TEXT, batch.to_string().as_bytes())).await.unwrap();
            raw::next_json(&mut socket).await;
        }
        started.elapsed()
    };
    let times: [Duration; 2] = tokio::join!(over_http, over_websocket).into();
    assert!(times.iter().all(|time| *time >= Duration::from_millis(600)), "{times:?}");
}

#[tokio::test]
async fn a_head_or_a_small_message_that_stalls_is_told_so() {
    let world = World::new();
    let node = Node::with(&world, world.log.clone(), Limits { stall_ms: 200, ..Limits::default() });
    let mut socket = raw::connect(&node, 2).await;
    socket.write_all(b"POST / HTTP/1.1\r\nHost").await.unwrap();
    assert!(response(socket).await.starts_with("HTTP/1.1 408"));
    for length in [1, 50] {
        let mut socket = raw::websocket(&node, 2).await;
        socket.write_all(&raw::frame(TEXT, &[b' '; 100])[..length]).await.unwrap();
        assert_eq!(raw::close_code(&mut socket).await, 1008);
    }
}

#[tokio::test]
async fn a_head_may_have_32_kib_and_no_more() {
    let world = World::new();
    let node = Node::start(&world);
    for (bytes, status) in [(32_768, "HTTP/1.1 200"), (32_769, "HTTP/1.1 431")] {
        let (start, mut socket) =
            ("GET /healthz HTTP/1.1\r\nConnection: close\r\nFill: ", raw::connect(&node, 2).await);
        socket.write_all(format!("{start:x<0$}\r\n\r\n", bytes - 4).as_bytes()).await.unwrap();
        let mut answer = [0; 12];
        soon(socket.read_exact(&mut answer)).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&answer), status);
    }
}

#[tokio::test]
async fn a_client_that_sends_all_of_too_large_a_body_is_told_so() {
    let world = World::new();
    let node = Node::start(&world);
    let socket = send(&node, 2, &json!(" ".repeat(8 * MIB))).await;
    assert!(response(socket).await.starts_with("HTTP/1.1 413"));
}

struct Ready;

impl replica::Monitor for Ready {
    fn status(&self) -> Value {
        Value::Null
    }

    fn why_not_ready(&self) -> Option<String> {
        None
    }

    fn metrics(&self) -> String {
        String::new()
    }
}

#[tokio::test]
async fn silent_connections_keep_no_health_check_of_a_replica_waiting() {
    let listener = tidewater_api::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, mut silent) = (listener.local_addr().unwrap(), Vec::new());
    tokio::spawn(replica::serve(listener, Arc::new(Ready)));
    for _ in 0..6 * replica::MAX_CONNECTIONS {
        silent.push(TcpStream::connect(address).await.unwrap());
    }
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(b"GET /readyz HTTP/1.1\r\nHost: test\r\n\r\n").await.unwrap();
    assert!(response(socket).await.starts_with("HTTP/1.1 200"));
}
