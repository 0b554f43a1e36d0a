//! Frames over TCP.
//!
//! A frame is the length of its head and of its body (4 bytes each, little-endian), then the two. The head is a small
//! message and the body is bulk data, so a receiver can judge the head before it spends memory on the body. A frame
//! with an empty head says that the sender is still working on its answer.

use std::{future::Future, io, pin::Pin, sync::Arc, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use tidewater_names::Names;
use tidewater_rules::PublicKey;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Notify,
    time::{Instant, timeout},
};

/// The longest request. Its head has room for a checkpoint that 256 gateways have signed.
pub const MAX_REQUEST: Lengths = Lengths { head: 32 << 10, body: 8 << 20 };
/// The longest response. Its body is a piece that once came in a request.
pub const MAX_RESPONSE: Lengths = Lengths { head: 8 << 20, body: MAX_REQUEST.body };
/// How often a replica shows that it is still working on an answer.
const KEEP_ALIVE: Duration = Duration::from_millis(300);
/// How long a large frame may stand still. On a lossy line TCP waits for seconds, and a new connection loses what was sent.
pub const BULK_PATIENCE: Duration = Duration::from_secs(8);
const SPLICE_BYTES: usize = 32 << 10;
/// The most that passes a [`Gate`] at once.
const GATED_PIECE_BYTES: usize = 64 << 10;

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
}

/// The lengths of a frame whose head and body have not been read yet.
#[derive(Clone, Copy, Debug)]
pub struct Lengths {
    pub head: usize,
    pub body: usize,
}

pub struct Link {
    stream: TcpStream,
    gate: Option<(Arc<dyn Gate>, Option<PublicKey>)>,
    /// How long the other end may make no progress.
    pub patience: Duration,
    /// How long it may say that it is still working on an answer. One that hangs on its disk says so for ever.
    pub max_busy: Duration,
}

pub fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

impl Link {
    pub fn new(stream: TcpStream, patience: Duration) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        crate::loss::prepare_for(&stream);
        Ok(Link { stream, gate: None, patience, max_busy: Duration::MAX })
    }

    pub async fn connect(names: &Names, address: &str, patience: Duration) -> io::Result<Link> {
        let overdue = |_| io::Error::new(io::ErrorKind::TimedOut, format!("no name server answers for {address}"));
        let addresses = timeout(patience, names.resolve(address)).await.map_err(overdue)??;
        Link::new(timeout(patience, TcpStream::connect(&addresses[..])).await??, patience)
    }

    pub fn set_gate(&mut self, gate: Option<Arc<dyn Gate>>, peer: Option<PublicKey>) {
        self.gate = gate.map(|gate| (gate, peer));
    }

    /// Whether an idle link can be used again: the other end has neither closed it nor sent anything.
    pub fn is_reusable(&self) -> bool {
        self.stream.try_read(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    async fn pass(&self, direction: Direction) -> io::Result<()> {
        match &self.gate {
            Some((gate, peer)) => Ok(timeout(self.patience, gate.pass(*peer, direction)).await?),
            None => Ok(()),
        }
    }

    fn piece_bytes(&self) -> usize {
        if self.gate.is_some() { GATED_PIECE_BYTES } else { usize::MAX }
    }

    async fn carry(&self, direction: Direction, bytes: usize) {
        if let Some((gate, peer)) = &self.gate {
            gate.carry(*peer, direction, bytes).await;
        }
    }

    pub async fn send(&mut self, head: &[u8], body: &[u8]) -> io::Result<()> {
        let length = |part: &[u8]| u32::try_from(part.len()).map(u32::to_le_bytes).map_err(invalid);
        let lengths = [length(head)?, length(body)?].concat();
        self.pass(Direction::Out).await?;
        let mut frame = Buf::chain(&lengths[..], head).chain(body);
        while frame.has_remaining() {
            let mut piece = (&mut frame).take(self.piece_bytes());
            match timeout(self.patience, self.stream.write_buf(&mut piece)).await?? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => self.carry(Direction::Out, written).await,
            }
        }
        Ok(())
    }

    /// Waits for the next frame that is not a keep-alive. Each may take up to `wait` to start.
    pub async fn next(&mut self, wait: Duration) -> io::Result<Lengths> {
        let started = Instant::now();
        loop {
            let mut bytes = [0; 8];
            timeout(wait, self.stream.read_exact(&mut bytes)).await??;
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

    async fn read_part(&mut self, length: usize, telling: bool) -> io::Result<Bytes> {
        let (mut bytes, mut told_at) = (Vec::with_capacity(length), Instant::now());
        let patience = if telling { BULK_PATIENCE } else { self.patience };
        while bytes.len() < length {
            let piece = self.piece_bytes().min(length - bytes.len());
            match timeout(patience, self.stream.read_buf(&mut (&mut bytes).limit(piece))).await?? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => self.carry(Direction::In, read).await,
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

    /// Like [`Link::receive`] for a request, with keep-alives while it arrives. On a slow line that goes on long after its
    /// sender has written it, and has begun to wait for the answer.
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

    /// Passes bytes both ways between two links, until one closes or both have been silent for `idle`.
    pub async fn splice(mut self, mut other: Link, idle: Duration) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(SPLICE_BYTES);
        loop {
            let readable = async {
                tokio::select! {
                    ready = self.stream.readable() => ready.map(|()| true),
                    ready = other.stream.readable() => ready.map(|()| false),
                }
            };
            let outward = timeout(idle, readable).await??;
            let (from, to) = if outward { (&self, &mut other) } else { (&other, &mut self) };
            buffer.clear();
            match from.stream.try_read_buf(&mut buffer) {
                Ok(0) => return Ok(()),
                Ok(_) => timeout(idle, to.stream.write_all(&buffer)).await??,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Sends keep-alives until `work` is done. That goes on, and frees what it holds, while the other end takes none.
    pub async fn busy<T>(&mut self, work: impl Future<Output = T>) -> io::Result<T> {
        let (mut work, done) = (std::pin::pin!(work), Notify::new());
        let work = async {
            let result = work.as_mut().await;
            done.notify_one();
            Ok(result)
        };
        let tell = async {
            while timeout(KEEP_ALIVE, done.notified()).await.is_err() {
                self.send(&[], &[]).await?;
            }
            io::Result::Ok(())
        };
        Ok(tokio::try_join!(work, tell)?.0)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use tokio::net::TcpListener;

    use super::*;

    #[derive(Default)]
    struct Scales(Mutex<Vec<(Direction, usize)>>);

    impl Gate for Scales {
        fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
            Box::pin(async {})
        }

        fn carry(
            &self,
            _: Option<PublicKey>,
            direction: Direction,
            bytes: usize,
        ) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
            Box::pin(async move { self.0.lock().unwrap().push((direction, bytes)) })
        }
    }

    #[tokio::test]
    async fn a_gate_carries_a_whole_frame_in_pieces() {
        let (listener, scales) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(Scales::default()));
        let patience = Duration::from_secs(20);
        let gated = |stream| {
            let mut link = Link::new(stream, patience).unwrap();
            link.set_gate(Some(scales.clone()), None);
            link
        };
        let mut sender = gated(TcpStream::connect(listener.local_addr().unwrap()).await.unwrap());
        let (mut receiver, body) = (gated(listener.accept().await.unwrap().0), vec![7; 1 << 20]);
        let (sent, received) = tokio::join!(sender.send(b"head", &body), receiver.receive(patience, MAX_REQUEST));
        assert!(sent.is_ok() && received.unwrap().1 == body);
        let pieces = scales.0.lock().unwrap();
        let total = |direction| pieces.iter().filter(|piece| piece.0 == direction).map(|piece| piece.1).sum::<usize>();
        assert_eq!([total(Direction::Out), total(Direction::In)], [8 + 4 + body.len(), 4 + body.len()]);
        assert!(pieces.iter().all(|(_, bytes)| *bytes <= GATED_PIECE_BYTES));
    }
}
