//! Frames over a QUIC stream.
//!
//! A frame is the length of its head and of its body (4 bytes each, little-endian), then the two. The head is a small
//! message and the body is bulk data, so a receiver can judge the head before it spends memory on the body. A frame
//! with an empty head says that the sender is still working on its answer.

use std::{
    future::Future,
    io,
    pin::{Pin, pin},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::{Buf, BufMut, Bytes};
use futures_util::FutureExt;
use quinn::{ConnectionError, ReadError, RecvStream, SendStream, VarInt, WriteError};
use tidewater_rules::PublicKey;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::Notify,
    time::{Instant, timeout},
};

use crate::quic::{AsyncUdpSocket, Connection};

/// The longest request. Its head has room for a checkpoint that 256 gateways have signed.
pub const MAX_REQUEST: Lengths = Lengths { head: 32 << 10, body: 8 << 20 };
/// The longest response. Its body is a piece that once came in a request.
pub const MAX_RESPONSE: Lengths = Lengths { head: 8 << 20, body: MAX_REQUEST.body };
/// How often a replica shows that it is still working on an answer.
const KEEP_ALIVE: Duration = Duration::from_millis(300);
/// How long a large frame may stand still. A new link loses what was sent.
pub const BULK_PATIENCE: Duration = Duration::from_secs(8);
/// A link that is dropped after this long a silence casts doubt on its connection.
const SUSPECT_SILENCE: Duration = Duration::from_millis(700);
/// The most that passes a [`Gate`] at once.
const STEP_BYTES: usize = 64 << 10;
/// Longer bodies go one after another, and give way to the other frames of their connection.
pub(crate) const SMALL_BYTES: usize = 2 << 10;
/// A [gentle](Link::is_gentle) body has this much on its way, and what it has so far needed this long for.
const GENTLE_BYTES: u64 = 3 << 10;
const GENTLE_QUEUE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Out,
    In,
}

/// Lets the embedding program hold up traffic. Every frame waits for [`Gate::pass`].
pub trait Gate: Send + Sync {
    /// `peer` is a replica's key, or the key by which a client has introduced itself, unproven.
    fn pass(&self, peer: Option<PublicKey>, direction: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>>;

    /// Waits after each piece of a frame, so that a gate can limit the rate.
    fn carry(
        &self,
        _peer: Option<PublicKey>,
        _direction: Direction,
        _bytes: usize,
    ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    /// Gets the socket of each connection that this end dials, and so all its packets in both directions.
    fn wrap(&self, _replica: PublicKey, socket: Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket> {
        socket
    }
}

/// The lengths of a frame whose head and body have not been read yet.
#[derive(Clone, Copy, Debug)]
pub struct Lengths {
    pub head: usize,
    pub body: usize,
}

pub struct Link {
    connection: Connection,
    output: SendStream,
    input: RecvStream,
    gate: Option<(Arc<dyn Gate>, Option<PublicKey>)>,
    /// Since when it has waited for the other end.
    waiting_since: Option<Instant>,
    /// It has given that wait up itself.
    has_timed_out: bool,
    /// The other end is about to close it.
    pub is_spent: bool,
    /// How long the other end may make no progress.
    pub patience: Duration,
    /// How long it may say that it is still working on an answer. One that hangs on its disk says so for ever.
    pub max_busy: Duration,
    /// On a slow line its request may leave long after it was written. So it waits for the answer while packets are acknowledged.
    pub has_sent_much: bool,
    /// Its body starts slowly. A first window fills a very slow line for so long that the connection is given up.
    pub is_gentle: bool,
}

pub fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

fn lost(error: ConnectionError) -> io::Error {
    match error {
        ConnectionError::LocallyClosed => io::ErrorKind::ConnectionRefused.into(),
        error => error.into(),
    }
}

/// Waits beyond `patience` while packets still arrive, for as long as it can take to repair a lost one.
async fn while_heard<T>(connection: &Connection, patience: Duration, work: impl Future<Output = T>) -> io::Result<T> {
    let (mut work, line, started) = (pin!(work), connection.line(), Instant::now());
    // Between two tries at a packet, a working end can be silent for over three round trips.
    let silence = || patience.max(line.repair_time() / 2);
    let mut wait = silence();
    loop {
        let packets = connection.packets_received();
        let outcome = line.timeout(wait, work.as_mut()).await;
        wait = patience.saturating_add(line.repair_time()).saturating_sub(started.elapsed()).min(silence());
        if outcome.is_ok() || wait.is_zero() || connection.packets_received() == packets {
            return outcome;
        }
    }
}

/// Gives up on `work` only once no large frame has moved on the whole connection, since its links share one line.
async fn while_moving<T>(connection: &Connection, patience: Duration, work: impl Future<Output = T>) -> io::Result<T> {
    let mut work = pin!(work);
    loop {
        let before = connection.carried().load(Relaxed);
        match while_heard(connection, patience, work.as_mut()).await {
            Err(_) if connection.carried().load(Relaxed) > before => {}
            outcome => return outcome,
        }
    }
}

impl Link {
    pub(crate) fn new(connection: Connection, (output, input): (SendStream, RecvStream), patience: Duration) -> Link {
        Link {
            connection,
            output,
            input,
            gate: None,
            waiting_since: None,
            has_timed_out: false,
            is_spent: false,
            patience,
            max_busy: Duration::MAX,
            has_sent_much: false,
            is_gentle: false,
        }
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn set_gate(&mut self, gate: Option<Arc<dyn Gate>>, peer: Option<PublicKey>) {
        self.gate = gate.map(|gate| (gate, peer));
    }

    /// Whether an idle link can be used again: the other end has neither closed it nor sent anything.
    pub fn is_reusable(&mut self) -> bool {
        !self.is_spent && self.connection.is_usable() && self.input.read(&mut [0]).now_or_never().is_none()
    }

    async fn pass(&self, direction: Direction) -> io::Result<()> {
        match &self.gate {
            Some((gate, peer)) => Ok(timeout(self.patience, gate.pass(*peer, direction)).await?),
            None => Ok(()),
        }
    }

    async fn carry(&self, direction: Direction, bytes: usize, is_large: bool) {
        if is_large {
            self.connection.carried().fetch_add(bytes as u64, Relaxed);
        }
        if let Some((gate, peer)) = &self.gate {
            gate.carry(*peer, direction, bytes).await;
        }
    }

    pub async fn send(&mut self, head: &[u8], body: &[u8]) -> io::Result<()> {
        let length = |part: &[u8]| u32::try_from(part.len()).map(u32::to_le_bytes).map_err(invalid);
        let (start, rest) = body.split_at(if body.len() > SMALL_BYTES { 0 } else { body.len() });
        self.pass(Direction::Out).await?;
        _ = self.output.set_priority(0);
        self.write(&[&length(head)?[..], &length(body)?, head, start].concat(), false).await?;
        if rest.is_empty() {
            return Ok(());
        }
        let connection = self.connection.clone();
        let _turn = connection.bulk_turn().await;
        let _reprieve = self.is_gentle.then(|| connection.reprieve());
        if self.is_gentle && rest.len() > STEP_BYTES {
            self.patience = self.patience.max(BULK_PATIENCE);
        }
        _ = self.output.set_priority(-1);
        self.write(rest, true).await
    }

    async fn write(&mut self, mut bytes: &[u8], is_large: bool) -> io::Result<()> {
        let (length, started, is_gentle) = (bytes.len(), Instant::now(), is_large && self.is_gentle);
        let (mut most_bytes, mut arrived) = (if is_gentle { GENTLE_BYTES } else { u64::MAX }, 0);
        while !bytes.is_empty() {
            self.waiting_since = Some(Instant::now());
            if is_gentle {
                let acknowledged = ((length - bytes.len()) as u64).saturating_sub(most_bytes);
                let share = GENTLE_QUEUE.div_duration_f64(GENTLE_QUEUE + started.elapsed());
                arrived = arrived.max(acknowledged);
                most_bytes = GENTLE_BYTES + (arrived as f64 * share) as u64;
            }
            let step = bytes.len().min(most_bytes.min(STEP_BYTES as u64) as usize);
            let write = write_some(&self.connection, &mut self.output, &bytes[..step], is_large, most_bytes);
            let patience = if is_large { self.patience.max(BULK_PATIENCE / 2) } else { self.patience };
            let written =
                while_moving(&self.connection, patience, write).await.inspect_err(|_| self.has_timed_out = true)??;
            self.waiting_since = None;
            bytes.advance(written);
            self.carry(Direction::Out, written, is_large).await;
        }
        Ok(())
    }

    /// Waits for the next frame that is not a keep-alive. Each may take up to `wait` to start.
    pub async fn next(&mut self, wait: Duration) -> io::Result<Lengths> {
        let (started, connection, max_busy) = (Instant::now(), self.connection.clone(), self.max_busy);
        let has_sent_much = self.has_sent_much;
        loop {
            let mut bytes = Vec::with_capacity(8);
            self.waiting_since = Some(Instant::now());
            let read = async {
                while bytes.len() < 8 {
                    read_some(&mut self.input, &mut bytes, 8).await?;
                }
                io::Result::Ok(())
            };
            {
                let mut read = pin!(read);
                loop {
                    let acks = connection.acks();
                    let is_sending = || has_sent_much && connection.acks() > acks && started.elapsed() < max_busy;
                    match while_heard(&connection, wait, read.as_mut()).await {
                        Err(_) if is_sending() => {}
                        outcome => break outcome.inspect_err(|_| self.has_timed_out = true)??,
                    }
                }
            }
            self.waiting_since = None;
            self.pass(Direction::In).await?;
            let mut bytes = &bytes[..];
            let lengths = Lengths { head: bytes.get_u32_le() as usize, body: bytes.get_u32_le() as usize };
            if lengths.head > 0 || lengths.body > 0 {
                return Ok(lengths);
            }
            if started.elapsed() >= self.max_busy {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "it keeps working and gives no answer"));
            }
        }
    }

    /// Reads a head or a body of `length` bytes, which the caller has found acceptable.
    pub async fn read(&mut self, length: usize) -> io::Result<Bytes> {
        self.read_part(length, false).await
    }

    /// Like [`Link::read`] for a request, with keep-alives while it arrives. On a slow line that goes on long after its
    /// sender has written it, and has begun to wait for the answer.
    pub async fn read_telling(&mut self, length: usize) -> io::Result<Bytes> {
        self.read_part(length, true).await
    }

    async fn read_part(&mut self, length: usize, telling: bool) -> io::Result<Bytes> {
        let (mut bytes, mut told_at) = (Vec::with_capacity(length), Instant::now());
        let patience = if telling { BULK_PATIENCE } else { self.patience };
        let mut moved = (self.connection.carried().load(Relaxed), told_at);
        let mut heard = (0, told_at);
        while bytes.len() < length {
            let end = length.min(bytes.len() + STEP_BYTES);
            self.waiting_since = Some(moved.1);
            let read = timeout(KEEP_ALIVE.min(patience), read_some(&mut self.input, &mut bytes, end)).await.ok();
            if let Some(read) = read.transpose()? {
                self.waiting_since = None;
                self.carry(Direction::In, read, length > SMALL_BYTES).await;
                moved.1 = Instant::now();
            }
            // A body may be waiting behind another.
            let carried = self.connection.carried().load(Relaxed);
            if carried > moved.0 {
                moved = (carried, Instant::now());
            } else if moved.1.elapsed() >= KEEP_ALIVE.min(patience) {
                // Or behind a packet that has been lost again and again.
                let packets = self.connection.packets_received();
                heard = if packets > heard.0 { (packets, Instant::now()) } else { heard };
                let line = self.connection.line();
                if heard.1.max(moved.1).elapsed() >= patience.max(line.least_wait())
                    || moved.1.elapsed() >= patience.max(BULK_PATIENCE).saturating_add(line.repair_time())
                {
                    self.has_timed_out = true;
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
            if telling && told_at.elapsed() >= KEEP_ALIVE {
                self.send(&[], &[]).await?;
                told_at = Instant::now();
            }
        }
        Ok(bytes.into())
    }

    /// Reads past `length` bytes without keeping them.
    pub async fn skip(&mut self, mut length: usize) -> io::Result<()> {
        while length > 0 {
            length -= self.read(length.min(16 << 10)).await?.len();
        }
        Ok(())
    }

    /// Reads the head and the body of the next frame, neither of which may be longer than its limit.
    pub async fn receive(&mut self, wait: Duration, limit: Lengths) -> io::Result<(Bytes, Bytes)> {
        self.receive_frame(wait, limit, false).await
    }

    /// Like [`Link::receive`], with the keep-alives of [`Link::read_telling`].
    pub async fn receive_telling(&mut self, wait: Duration, limit: Lengths) -> io::Result<(Bytes, Bytes)> {
        self.receive_frame(wait, limit, true).await
    }

    async fn receive_frame(&mut self, wait: Duration, limit: Lengths, telling: bool) -> io::Result<(Bytes, Bytes)> {
        let lengths = self.next(wait).await?;
        if lengths.head > limit.head || lengths.body > limit.body {
            return Err(invalid("the frame is too long"));
        }
        Ok((self.read_part(lengths.head, telling).await?, self.read_part(lengths.body, telling).await?))
    }

    /// The link's bytes as they are, to be read and written at once.
    pub fn halves(&mut self) -> (&mut (impl AsyncRead + Unpin + use<>), Output<'_>) {
        (&mut self.input, Output(&self.connection, &mut self.output))
    }

    /// Passes bytes both ways between two links, until the one that answers closes or both have been silent for `idle`.
    pub async fn splice(mut self, mut answering: Link, idle: Duration) -> io::Result<()> {
        let moved = Notify::new();
        let pump = async |input: &mut RecvStream, mut output: Output<'_>| {
            while let Some(chunk) = input.read_chunk(STEP_BYTES, true).await? {
                output.write_all(&chunk.bytes).await?;
                moved.notify_one();
            }
            io::Result::Ok(())
        };
        let outward = async {
            // What the other end has said by then, such as a refusal, still goes back.
            match pump(&mut self.input, Output(&answering.connection, &mut answering.output)).await {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => std::future::pending().await,
                outcome => outcome,
            }
        };
        tokio::select! {
            outcome = outward => outcome,
            outcome = pump(&mut answering.input, Output(&self.connection, &mut self.output)) => outcome,
            () = async { while timeout(idle, moved.notified()).await.is_ok() {} } => Ok(()),
        }
    }

    /// Sends keep-alives until `work` is done. That goes on, and frees what it holds, while the other end takes none.
    pub async fn busy<T>(&mut self, work: impl Future<Output = T>) -> io::Result<T> {
        self.busy_for(1, work).await
    }

    /// The same for a caller with [`slack`](crate::wire::Request::slack) times the usual patience.
    pub async fn busy_for<T>(&mut self, slack: u32, work: impl Future<Output = T>) -> io::Result<T> {
        let (mut work, done) = (pin!(work), Notify::new());
        let work = async {
            let result = work.as_mut().await;
            done.notify_one();
            Ok(result)
        };
        let tell = async {
            while timeout(KEEP_ALIVE * slack, done.notified()).await.is_err() {
                self.send(&[], &[]).await?;
            }
            io::Result::Ok(())
        };
        Ok(tokio::try_join!(work, tell)?.0)
    }
}

/// A replica's last words are still delivered. A caller's request that it has given up is not.
impl Drop for Link {
    fn drop(&mut self) {
        if self.connection.is_dialled() {
            _ = self.output.reset(VarInt::from_u32(0));
            // A caller that loses interest while a packet is being repaired has learnt nothing about the connection.
            let line = self.connection.line();
            let repair_time = if self.has_timed_out { Duration::ZERO } else { line.repair_time() };
            let suspect = (SUSPECT_SILENCE + repair_time).max(line.least_wait());
            if self.waiting_since.is_some_and(|since| since.elapsed() >= suspect) {
                self.connection.retire();
            }
        }
    }
}

pub struct Output<'a>(&'a Connection, &'a mut SendStream);

impl Output<'_> {
    pub async fn write_all(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            bytes.advance(write_some(self.0, self.1, bytes, false, u64::MAX).await?);
        }
        Ok(())
    }
}

/// It fails with `BrokenPipe` if the other end reads no more, which may have said why.
async fn write_some(
    connection: &Connection,
    output: &mut SendStream,
    bytes: &[u8],
    is_large: bool,
    most_bytes: u64,
) -> io::Result<usize> {
    let write = |cx: &mut std::task::Context| {
        connection.prepare_write(is_large, most_bytes);
        Pin::new(&mut *output).poll_write(cx, bytes)
    };
    match std::future::poll_fn(write).await.inspect(|_| connection.note_write()) {
        Ok(written) => Ok(written),
        Err(WriteError::ConnectionLost(error)) => Err(lost(error)),
        Err(_) => Err(io::ErrorKind::BrokenPipe.into()),
    }
}

/// Reads what has come, until `bytes` is `end` long at most.
async fn read_some(input: &mut RecvStream, bytes: &mut Vec<u8>, end: usize) -> io::Result<usize> {
    let room = end - bytes.len();
    match input.read_buf(&mut bytes.limit(room)).await.map_err(io::Error::downcast::<ReadError>) {
        Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
        Ok(read) => Ok(read),
        Err(Ok(ReadError::ConnectionLost(error))) => Err(lost(error)),
        Err(error) => Err(error.map_or_else(|other| other, io::Error::from)),
    }
}

#[cfg(test)]
mod tests;
