//! The pipelined binary stream, for high-rate senders.
//!
//! Nothing here verifies an answer: pass each [`Placed`] to [`crate::Verifier::placed`].

mod codec;

use std::io;

use bytes::{Buf, BytesMut};
pub use codec::{Answer, PROTOCOL, Placed, Run, Submission, SubmissionDecoder};
pub use codec::{decode_answer, encode_answer, encode_submission};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
};

use crate::{address::Address, files::invalid};

const MAX_HANDSHAKE_BYTES: usize = 16 * 1024;

/// The HTTP request that opens a stream. Frames follow the blank line that ends the `101` response.
pub fn handshake(host: &str, signed_notices: bool) -> String {
    request(host, "", signed_notices)
}

fn request(host: &str, prefix: &str, signed_notices: bool) -> String {
    let target = format!("{prefix}/stream?signed={signed_notices}");
    format!("GET {target} HTTP/1.1\r\nHost: {host}\r\nConnection: Upgrade\r\nUpgrade: {PROTOCOL}\r\n\r\n")
}

/// Opens a stream. With `signed_notices`, the leader's bare promise may come ahead of each saved answer.
///
/// Keep reading while sending: a gateway stops taking transactions from a client that leaves its answers unread.
pub async fn connect(url: &str, signed_notices: bool) -> io::Result<(Sender, Receiver)> {
    let address = Address::parse(url)?;
    let (mut reader, mut writer) = address.connect().await?.into_split();
    writer.write_all(request(&address.authority, &address.prefix, signed_notices).as_bytes()).await?;
    let mut buffer = BytesMut::with_capacity(1024);
    let end = loop {
        if let Some(at) = buffer.windows(4).position(|four| four == b"\r\n\r\n") {
            break at + 4;
        }
        if buffer.len() > MAX_HANDSHAKE_BYTES || reader.read_buf(&mut buffer).await? == 0 {
            return Err(invalid(format!("{address} did not answer the stream's handshake")));
        }
    };
    if !buffer.starts_with(b"HTTP/1.1 101") {
        let head = String::from_utf8_lossy(&buffer);
        return Err(io::Error::other(format!("{address} refused the stream: {:?}", head.lines().next().unwrap_or(""))));
    }
    buffer.advance(end);
    Ok((Sender { writer, buffer: BytesMut::new() }, Receiver { reader, buffer }))
}

/// The sending half. Once it is dropped, the gateway answers what is outstanding and closes the stream.
pub struct Sender {
    writer: OwnedWriteHalf,
    buffer: BytesMut,
}

impl Sender {
    /// Queues a transaction until the next flush. Its answers carry `tag`.
    pub fn push(&mut self, tag: u64, transaction: &[u8]) {
        encode_submission(&mut self.buffer, tag, transaction);
    }

    /// Writes all that is queued. If cancelled, the next call carries on where it stopped.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.writer.write_all_buf(&mut self.buffer).await
    }
}

/// The receiving half.
pub struct Receiver {
    reader: OwnedReadHalf,
    buffer: BytesMut,
}

impl Receiver {
    /// The next answer, or `None` once the gateway has closed the stream. Safe to cancel.
    pub async fn next(&mut self) -> io::Result<Option<Answer>> {
        loop {
            if let Some(answer) = decode_answer(&mut self.buffer)? {
                return Ok(Some(answer));
            }
            self.buffer.reserve(8 * 1024);
            if self.reader.read_buf(&mut self.buffer).await? == 0 {
                return if self.buffer.is_empty() { Ok(None) } else { Err(io::ErrorKind::UnexpectedEof.into()) };
            }
        }
    }
}
