//! A WebSocket whose memory counts against its client's quota.

use std::{io, pin::pin};

use bytes::BytesMut;
use futures_util::FutureExt;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, timeout, timeout_at},
};
use tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use crate::{
    buffer::{Charge, FREE_BYTES, Unfinished},
    frames::{self, Close, Decoder, Event, NOT_UTF8},
    limits::MAX_REQUEST_BYTES,
    listener::Peer,
    quota::{Leased, Resource},
};

const NO_ROOM: Close = Close(CloseCode::Again, "this client or node is at its limit of buffer_bytes");
const TOO_SLOW: Close = Close(CloseCode::Policy, "a message came too slowly");
const DISPLACED: Close = Close(CloseCode::Again, "this client or node is at its limit of connections, calls or bytes");

/// Why no more messages come.
#[derive(Debug)]
pub(crate) enum End {
    /// The client has closed its sending half, and may still be reading.
    Finished,
    /// This is to be told to the client.
    Close(Close),
    Broken(io::Error),
}

pub(crate) enum Incoming {
    Message(Vec<u8>),
    /// A ping or a pong. The next [`WebSocket::send`] answers a ping.
    Control,
}

pub(crate) struct WebSocket {
    peer: Peer,
    socket: TokioIo<Upgraded>,
    input: BytesMut,
    decoder: Decoder,
    message: Unfinished,
    /// When the first byte came of a message or frame that has not ended.
    begun_at: Option<Instant>,
    /// The payload of a ping that is not answered yet.
    ping: Option<Vec<u8>>,
    /// A frame is half written, so no other can follow.
    writing: bool,
}

impl WebSocket {
    pub fn new(upgraded: Upgraded, peer: Peer) -> WebSocket {
        WebSocket {
            socket: TokioIo::new(upgraded),
            input: BytesMut::new(),
            decoder: Decoder::new(MAX_REQUEST_BYTES),
            message: Unfinished::new(&peer.quota),
            begun_at: None,
            ping: None,
            writing: false,
            peer,
        }
    }

    /// Loses nothing if it is cancelled.
    pub async fn receive(&mut self) -> Result<Incoming, End> {
        self.peer.quota.await_hearing().await;
        loop {
            match self.decoder.decode(&mut self.input).map_err(End::Close)? {
                None => self.read().await?,
                Some(Event::Data(bytes)) => {
                    if !self.message.extend(&bytes) {
                        return Err(End::Close(NO_ROOM));
                    }
                }
                Some(Event::End { is_text }) => {
                    let message = self.message.finish();
                    self.begun_at = None;
                    if is_text && str::from_utf8(&message).is_err() {
                        return Err(End::Close(NOT_UTF8));
                    }
                    return Ok(Incoming::Message(message));
                }
                Some(Event::Ping(payload)) => {
                    self.ping = Some(payload.to_vec());
                    self.peer.quota.spend_parsing(0);
                    return Ok(Incoming::Control);
                }
                Some(Event::Pong) => return Ok(Incoming::Control),
            }
        }
    }

    async fn read(&mut self) -> Result<(), End> {
        self.input.reserve(FREE_BYTES - self.input.len());
        let is_midway = !self.input.is_empty() || self.decoder.is_midway();
        self.begun_at = is_midway.then(|| self.begun_at.unwrap_or_else(Instant::now));
        let read = self.socket.read_buf(&mut self.input);
        let length = match self.begun_at.map(|at| at + self.peer.stall) {
            Some(deadline) => timeout_at(deadline, read).await.or(Err(End::Close(TOO_SLOW)))?,
            None => read.await,
        };
        if length.map_err(End::Broken)? == 0 {
            self.message.finish();
            return Err(End::Finished);
        }
        self.peer.connection.touch();
        Ok(())
    }

    /// Sends each as a text. They stay counted until the socket has taken them.
    pub async fn send(&mut self, responses: Vec<Leased>) -> Result<(), End> {
        let mut output = Vec::with_capacity(responses.iter().map(|response| response.bytes.len() + 10).sum());
        if let Some(ping) = self.ping.take() {
            frames::encode(OpCode::Control(Control::Pong), &ping, &mut output);
        }
        let mut leases = Vec::new();
        for Leased { bytes, lease } in responses {
            frames::encode(OpCode::Data(Data::Text), &bytes, &mut output);
            leases.push(lease);
        }
        if output.is_empty() {
            return Ok(());
        }
        self.writing = true;
        let mut write = pin!(self.socket.write_all(&output));
        // Unconstrained, so that only a full socket makes it wait.
        let written = match tokio::task::unconstrained(&mut write).now_or_never() {
            Some(written) => written,
            None => {
                // Errors come without a lease, since a client at its limit must still be told so.
                let leased: usize = leases.iter().map(|lease| lease.held(Resource::BufferBytes)).sum();
                let mut charge = Charge::new(&self.peer.quota);
                if !charge.resize(output.len().saturating_sub(leased)) {
                    return Err(End::Broken(io::Error::other("too many answers are unread")));
                }
                write.await
            }
        };
        written.map_err(End::Broken)?;
        self.writing = false;
        self.peer.connection.touch();
        Ok(())
    }

    /// Fails soon if the client has gone altogether, and not only closed its sending half. A pong needs no answer.
    pub async fn probe(&mut self) -> Result<(), End> {
        self.ping.get_or_insert_default();
        self.send(Vec::new()).await
    }

    pub async fn close(&mut self, close: Close) -> io::Result<()> {
        self.message.finish();
        self.writing = true;
        self.socket.write_all(&close.frame()).await?;
        self.socket.shutdown().await?;
        // Closing over unread input would reset the connection, and the client might never see why.
        timeout(self.peer.stall, tokio::io::copy(&mut self.socket, &mut tokio::io::sink())).await??;
        Ok(())
    }

    /// Tells the client, if that takes no waiting, that another connection has its place.
    pub fn make_way(mut self) {
        if !self.writing {
            self.socket.write_all(&DISPLACED.frame()).now_or_never();
        }
    }
}
