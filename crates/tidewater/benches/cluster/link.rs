//! One connection of any kind, from a loopback address of the caller's choice.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use futures_util::{SinkExt, StreamExt};
use serde::Deserialize;
use serde_json::json;
use tidewater_client::{
    Promise, Transaction,
    stream::{self, Answer},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
};
use tokio_tungstenite::{
    WebSocketStream, client_async_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};

#[derive(Clone, Copy, Debug)]
pub enum Kind {
    Stream,
    WebSocket,
    Http,
}

pub const KINDS: [Kind; 3] = [Kind::Stream, Kind::WebSocket, Kind::Http];

pub enum Link {
    Stream(TcpStream),
    WebSocket(Box<WebSocketStream<TcpStream>>),
    Http(TcpStream),
}

#[derive(Deserialize)]
struct Response {
    result: Promise,
}

async fn read_more(socket: &mut TcpStream, buffer: &mut BytesMut) -> io::Result<()> {
    buffer.reserve(4096);
    if socket.read_buf(buffer).await? == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

/// The head of a response, and what has come behind it.
async fn read_head(socket: &mut TcpStream) -> Result<(String, BytesMut)> {
    let mut buffer = BytesMut::new();
    loop {
        if let Some(at) = buffer.windows(4).position(|four| four == b"\r\n\r\n") {
            return Ok((String::from_utf8(buffer.split_to(at + 4).into())?, buffer));
        }
        read_more(socket, &mut buffer).await?;
    }
}

impl Link {
    pub async fn open(kind: Kind, from: Ipv4Addr, to: SocketAddr) -> Result<Link> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        let mut socket = socket.connect(to).await?;
        socket.set_nodelay(true)?;
        Ok(match kind {
            Kind::Stream => {
                socket.write_all(stream::handshake(&to.to_string(), false).as_bytes()).await?;
                let (head, _) = read_head(&mut socket).await?;
                ensure!(head.starts_with("HTTP/1.1 101"), "{head}");
                Link::Stream(socket)
            }
            Kind::WebSocket => {
                let config = WebSocketConfig::default().read_buffer_size(4096);
                Link::WebSocket(client_async_with_config(format!("ws://{to}/"), socket, Some(config)).await?.0.into())
            }
            Kind::Http => Link::Http(socket),
        })
    }

    /// The saved promise, which is not verified.
    pub async fn submit(&mut self, transaction: &Transaction) -> Result<Promise> {
        let call = || {
            json!({"jsonrpc": "2.0", "id": 1, "method": "tw_submit", "params": [const_hex::encode(transaction.bytes())]})
                .to_string()
        };
        let body = match self {
            Link::Stream(socket) => {
                let mut buffer = BytesMut::new();
                stream::encode_submission(&mut buffer, 0, transaction.bytes());
                socket.write_all_buf(&mut buffer).await?;
                loop {
                    match stream::decode_answer(&mut buffer)? {
                        Some(Answer::Placed(placed)) => {
                            return Ok(placed.promises(|_| Some(transaction.id()))?.remove(0).1);
                        }
                        Some(other) => bail!("{other:?}"),
                        None => read_more(socket, &mut buffer).await?,
                    }
                }
            }
            Link::WebSocket(socket) => {
                socket.send(Message::text(call())).await?;
                socket.next().await.context("it has closed")??.into_data()
            }
            Link::Http(socket) => {
                let call = call();
                let request = format!("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{call}", call.len());
                socket.write_all(request.as_bytes()).await?;
                let (head, mut body) = read_head(socket).await?;
                let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
                let length: usize = length.context("the response has no length")?.parse()?;
                while body.len() < length {
                    read_more(socket, &mut body).await?;
                }
                body.freeze()
            }
        };
        let response = serde_json::from_slice::<Response>(&body);
        Ok(response.with_context(|| String::from_utf8_lossy(&body).into_owned())?.result)
    }
}
