//! Connections that send exactly the bytes that a test chooses, from a loopback address that it chooses.

use std::time::Duration;

use serde_json::Value;
use tidewater_client::stream::PROTOCOL;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};

use crate::node::Node;

/// First bytes of WebSocket frames. All but `TEXT_BEGUN` are final.
pub const TEXT: u8 = 0x81;
pub const TEXT_BEGUN: u8 = 0x01;
pub const CONTINUATION: u8 = 0x80;
pub const CLOSE: u8 = 0x88;
pub const PING: u8 = 0x89;
pub const PONG: u8 = 0x8a;

/// Fails a test that would otherwise hang.
pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(20), work).await.expect("it never happened")
}

/// Connects from `127.0.0.host`. Only host 1 is trusted by default.
pub async fn connect(node: &Node, host: u8) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(node.address().to_string().parse().unwrap()).await.unwrap()
}

async fn upgrade(node: &Node, host: u8, path: &str, headers: &str) -> TcpStream {
    let mut socket = connect(node, host).await;
    let request = format!("GET {path} HTTP/1.1\r\nHost: test\r\nConnection: upgrade\r\n{headers}\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(socket.read_u8().await.unwrap().into());
    }
    assert!(head.starts_with("HTTP/1.1 101"), "{head}");
    socket
}

pub async fn stream(node: &Node, host: u8) -> TcpStream {
    upgrade(node, host, "/stream", &format!("Upgrade: {PROTOCOL}")).await
}

pub async fn websocket(node: &Node, host: u8) -> TcpStream {
    let headers = "Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==";
    upgrade(node, host, "/", headers).await
}

/// A frame of the binary stream.
pub fn submission(tag: u64, transaction: &[u8]) -> Vec<u8> {
    [&(transaction.len() as u32).to_le_bytes()[..], &tag.to_le_bytes(), transaction].concat()
}

/// A masked WebSocket frame.
pub fn frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
    const MASK: [u8; 4] = [1, 2, 3, 4];
    let mut frame = match payload.len() {
        length @ ..126 => vec![first_byte, 0x80 | length as u8],
        length @ ..65_536 => [&[first_byte, 0x80 | 126][..], &(length as u16).to_be_bytes()].concat(),
        length => [&[first_byte, 0x80 | 127][..], &(length as u64).to_be_bytes()].concat(),
    };
    frame.extend(MASK);
    frame.extend(payload.iter().zip(MASK.iter().cycle()).map(|(byte, mask)| byte ^ mask));
    frame
}

/// The first byte and the payload of the node's next WebSocket frame.
pub async fn next_frame(socket: &mut TcpStream) -> (u8, Vec<u8>) {
    let first_byte = soon(socket.read_u8()).await.unwrap();
    let length = match socket.read_u8().await.unwrap() {
        126 => socket.read_u16().await.unwrap().into(),
        127 => socket.read_u64().await.unwrap() as usize,
        length => length.into(),
    };
    let mut payload = vec![0; length];
    socket.read_exact(&mut payload).await.unwrap();
    (first_byte, payload)
}

pub async fn next_json(socket: &mut TcpStream) -> Value {
    serde_json::from_slice(&next_frame(socket).await.1).unwrap()
}

pub async fn close_code(socket: &mut TcpStream) -> u16 {
    let (first_byte, payload) = next_frame(socket).await;
    assert_eq!(first_byte, CLOSE);
    u16::from_be_bytes([payload[0], payload[1]])
}
