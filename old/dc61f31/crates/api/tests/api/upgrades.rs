//! What the standards for WebSockets and for HTTP upgrades ask of a server.

use serde_json::json;
use tidewater_client::stream::PROTOCOL;
use tokio::io::AsyncWriteExt;

use crate::{
    calls::http,
    damage::call,
    node::Node,
    raw::{self, CLOSE, CONTINUATION, PING, PONG, TEXT, TEXT_BEGUN, frame},
    world::World,
};

#[tokio::test]
async fn a_websocket_is_closed_with_the_code_for_what_was_wrong() {
    let node = Node::start(&World::new());
    let over_half = vec![b' '; 600_000];
    let cases = [
        (frame(TEXT, &vec![b' '; 2 << 20]), 1009),
        ([frame(TEXT_BEGUN, &over_half), frame(CONTINUATION, &over_half)].concat(), 1009),
        (frame(TEXT, b"\"\xff\""), 1007),
        (frame(CLOSE, b"\x03\xe8\xff"), 1007),
        (vec![TEXT, 1, b'1'], 1002),
        (frame(TEXT | 0x40, b"1"), 1002),
        (frame(0x83, b"1"), 1002),
        (frame(CONTINUATION, b"1"), 1002),
        ([frame(TEXT_BEGUN, b"1"), frame(TEXT, b"1")].concat(), 1002),
        (frame(PING, &[0; 126]), 1002),
        (frame(PING & 0x7f, b""), 1002),
        (frame(CLOSE, &[3]), 1002),
        (frame(CLOSE, &1005u16.to_be_bytes()), 1002),
        (frame(CLOSE, &1001u16.to_be_bytes()), 1001),
    ];
    for (case, (bytes, code)) in cases.into_iter().enumerate() {
        let mut socket = raw::websocket(&node, 1).await;
        socket.write_all(&bytes).await.unwrap();
        assert_eq!(raw::close_code(&mut socket).await, code, "case {case}");
    }
}

#[tokio::test]
async fn a_message_may_come_in_parts_with_a_ping_between_them() {
    let node = Node::start(&World::new());
    let mut request = call("tw_status", json!([]));
    request["id"] = json!("é");
    let text = request.to_string();
    let (first, second) = text.as_bytes().split_at(text.find('é').unwrap() + 1);
    let mut socket = raw::websocket(&node, 1).await;
    socket.set_nodelay(true).unwrap();
    for byte in [frame(TEXT_BEGUN, first), frame(PING, b"there?"), frame(CONTINUATION, second)].concat() {
        socket.write_u8(byte).await.unwrap();
        tokio::task::yield_now().await;
    }
    assert_eq!(raw::next_frame(&mut socket).await, (PONG, b"there?".to_vec()));
    assert_eq!(raw::next_json(&mut socket).await["id"], "é");
}

#[tokio::test]
async fn the_answer_that_asks_for_an_upgrade_names_the_protocol() {
    let response = http(&Node::start(&World::new()), "GET /stream", b"").await;
    assert!(response.starts_with("HTTP/1.1 426") && response.contains(&format!("\r\nupgrade: {PROTOCOL}\r\n")));
}
