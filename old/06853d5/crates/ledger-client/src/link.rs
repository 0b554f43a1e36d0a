//! Frames over TCP.
//!
//! A frame is the length of its head and of its body (4 bytes each, little-endian), then the two. The head is a small
//! message and the body is bulk data, so a receiver can judge the head before it spends memory on the body. A frame
//! with an empty head says that the sender is still working on its answer.

use std::{future::Future, io, pin::Pin, sync::Arc, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use tidewater_rules::PublicKey;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

/// The longest request. Its head has room for a checkpoint that 256 gateways have signed.
pub const MAX_REQUEST: Lengths = Lengths { head: 32 << 10, body: 8 << 20 };
/// The longest response. Its body is a piece that once came in a request.
pub const MAX_RESPONSE: Lengths = Lengths { head: 8 << 20, body: MAX_REQUEST.body };
/// How often a replica shows that it is still working on an answer.
pub const KEEP_ALIVE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Out,
    In,
}

/// Lets the embedding program hold up traffic. Every frame waits for [`Gate::pass`].
pub trait Gate: Send + Sync {
    /// `peer` is a replica's key, or the key by which a client has introduced itself, unproven.
    fn pass(&self, peer: Option<PublicKey>, direction: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>>;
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
}

pub fn invalid(why: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

impl Link {
    pub fn new(stream: TcpStream, patience: Duration) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        Ok(Link { stream, gate: None, patience })
    }

    pub async fn connect(address: &str, patience: Duration) -> io::Result<Link> {
        Link::new(timeout(patience, TcpStream::connect(address)).await??, patience)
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

    pub async fn send(&mut self, head: &[u8], body: &[u8]) -> io::Result<()> {
        let length = |part: &[u8]| u32::try_from(part.len()).map(u32::to_le_bytes).map_err(invalid);
        let lengths = [length(head)?, length(body)?].concat();
        self.pass(Direction::Out).await?;
        let mut frame = Buf::chain(&lengths[..], head).chain(body);
        while frame.has_remaining() {
            if timeout(self.patience, self.stream.write_buf(&mut frame)).await?? == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
        }
        Ok(())
    }

    /// Waits for the next frame that is not a keep-alive. Each may take up to `wait` to start.
    pub async fn next(&mut self, wait: Duration) -> io::Result<Lengths> {
        loop {
            let mut bytes = [0; 8];
            timeout(wait, self.stream.read_exact(&mut bytes)).await??;
            self.pass(Direction::In).await?;
            let mut bytes = &bytes[..];
            let lengths = Lengths { head: bytes.get_u32_le() as usize, body: bytes.get_u32_le() as usize };
            if lengths.head > 0 || lengths.body > 0 {
                return Ok(lengths);
            }
        }
    }

    /// Reads a head or a body of `length` bytes, which the caller has found acceptable.
    pub async fn read(&mut self, length: usize) -> io::Result<Bytes> {
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let missing = length - bytes.len();
            if timeout(self.patience, self.stream.read_buf(&mut (&mut bytes).limit(missing))).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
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
        let lengths = self.next(wait).await?;
        if lengths.head > limit.head || lengths.body > limit.body {
            return Err(invalid("the frame is too long"));
        }
        Ok((self.read(lengths.head).await?, self.read(lengths.body).await?))
    }

    /// Sends keep-alives until `work` is done.
    pub async fn busy<T>(&mut self, work: impl Future<Output = T>) -> io::Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            match timeout(KEEP_ALIVE, &mut work).await {
                Ok(result) => return Ok(result),
                Err(_) => self.send(&[], &[]).await?,
            }
        }
    }
}
