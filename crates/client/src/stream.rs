//! The pipelined binary stream, for high-rate senders.
//!
//! Nothing here verifies an answer: pass each [`Placed`] to [`crate::Verifier::placed`].

mod codec;

use std::io;

use bytes::{Buf, BytesMut};
pub use codec::{Answer, PROTOCOL, Placed, Run, Submission, SubmissionDecoder};
pub use codec::{decode_answer, encode_answer, encode_submission};
use tidewater_rules::Level;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf},
    runtime::Handle,
    sync::watch,
};

use crate::{
    address::{Address, Socket, dropped_upgrade},
    files::invalid,
    rpc::CALL_TIME,
};

const MAX_HANDSHAKE_BYTES: usize = 16 * 1024;

/// The HTTP request that opens a stream. Frames follow the blank line that ends the `101` response.
pub fn handshake(host: &str, signed_notices: bool) -> String {
    request(host, &format!("/stream?signed={signed_notices}"), None)
}

fn request(host: &str, target: &str, authorization: Option<&str>) -> String {
    let authorization = authorization.map(|value| format!("Authorization: {value}\r\n")).unwrap_or_default();
    format!(
        "GET {target} HTTP/1.1\r\nHost: {host}\r\n{authorization}Connection: Upgrade\r\nUpgrade: {PROTOCOL}\r\n\r\n"
    )
}

/// Opens a stream. With `signed_notices`, the leader's bare promise may come ahead of each saved answer.
///
/// Keep reading while sending: a gateway stops taking transactions from a client that leaves its answers unread.
pub async fn connect(url: &str, signed_notices: bool) -> io::Result<(Sender, Receiver)> {
    open(&Address::parse(url)?, signed_notices).await
}

pub(crate) async fn open(address: &Address, signed_notices: bool) -> io::Result<(Sender, Receiver)> {
    let silent =
        |_| io::Error::new(io::ErrorKind::TimedOut, format!("{address} did not answer the stream's handshake"));
    tokio::time::timeout(2 * CALL_TIME, shake_hands(address, signed_notices)).await.map_err(silent)?
}

async fn shake_hands(address: &Address, signed_notices: bool) -> io::Result<(Sender, Receiver)> {
    let (mut reader, mut writer) = tokio::io::split(address.connect().await?);
    let target = address.with_query(format!("{}/stream?signed={signed_notices}", address.prefix));
    writer.write_all(request(&address.authority, &target, address.authorization.as_deref()).as_bytes()).await?;
    writer.flush().await?;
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
        let why = match head.lines().next().unwrap_or("") {
            line if line.contains(" 426") => dropped_upgrade("stream's"),
            line => format!("{line:?}"),
        };
        return Err(io::Error::other(format!("{address} refused the stream: {why}")));
    }
    buffer.advance(end);
    let ((answered, heard), runtime) = (watch::channel(0), Handle::current());
    let sender =
        Sender { writer: Some(writer), runtime, buffer: BytesMut::new(), pushed: 0, flushed: 0, answered: heard };
    Ok((sender, Receiver { reader, buffer, answered }))
}

/// The sending half. Once it is dropped, the stream ends after the answers to all that it has flushed.
pub struct Sender {
    /// `None` only while it is dropped.
    writer: Option<WriteHalf<Socket>>,
    runtime: Handle,
    buffer: BytesMut,
    /// Counts of transactions.
    pushed: u64,
    flushed: u64,
    answered: watch::Receiver<u64>,
}

impl Sender {
    /// Queues a transaction until the next flush. Its answers carry `tag`.
    pub fn push(&mut self, tag: u64, transaction: &[u8]) {
        encode_submission(&mut self.buffer, tag, transaction);
        self.pushed += 1;
    }

    pub(crate) fn unwritten_bytes(&self) -> usize {
        self.buffer.len()
    }

    pub(crate) fn needs_flush(&self) -> bool {
        self.flushed < self.pushed
    }

    /// Writes all that is queued. If cancelled, the next call carries on where it stopped.
    pub async fn flush(&mut self) -> io::Result<()> {
        let writer = self.writer.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        writer.write_all_buf(&mut self.buffer).await?;
        writer.flush().await?;
        self.flushed = self.pushed;
        Ok(())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let Some(mut writer) = self.writer.take() else { return };
        let (mut answered, flushed) = (self.answered.clone(), self.flushed);
        self.runtime.spawn(async move {
            // An HTTP proxy closes both halves when one ends. The wait is also over once the receiver is dropped.
            answered.wait_for(|answered| *answered >= flushed).await.map(drop).ok();
            // Over TLS the end is a message, which may have to wait for room.
            tokio::time::timeout(CALL_TIME, writer.shutdown()).await
        });
    }
}

/// The receiving half.
pub struct Receiver {
    reader: ReadHalf<Socket>,
    buffer: BytesMut,
    /// How many transactions have had their last answer.
    answered: watch::Sender<u64>,
}

impl Receiver {
    /// The next answer, or `None` once the gateway has closed the stream. Safe to cancel.
    pub async fn next(&mut self) -> io::Result<Option<Answer>> {
        loop {
            if let Some(answer) = decode_answer(&mut self.buffer)? {
                let concluded = match &answer {
                    Answer::Placed(placed) if placed.level() == Level::Signed => 0,
                    Answer::Placed(placed) => placed.runs.iter().map(|run| run.tags.len() as u64).sum(),
                    _ => 1,
                };
                self.answered.send_modify(|answered| *answered += concluded);
                return Ok(Some(answer));
            }
            self.buffer.reserve(8 * 1024);
            if self.reader.read_buf(&mut self.buffer).await? == 0 {
                return if self.buffer.is_empty() { Ok(None) } else { Err(io::ErrorKind::UnexpectedEof.into()) };
            }
        }
    }
}
