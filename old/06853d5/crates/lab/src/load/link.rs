//! One binary stream to a gateway, on a socket that never blocks.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{SocketAddr, TcpStream},
    os::fd::AsRawFd,
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use socket2::{Domain, Socket, Type};
use tidewater_client::stream::{Answer, decode_answer, encode_submission, handshake};

/// A gateway that leaves this much unread has failed.
const MAX_UNSENT_BYTES: usize = 64 << 20;

static CONNECTIONS: AtomicU32 = AtomicU32::new(0);

pub struct Link {
    /// No two links of this process have the same.
    pub number: u32,
    socket: TcpStream,
    /// What is left to write of the request that opens the stream.
    request: BytesMut,
    open: bool,
    unsent: BytesMut,
    unread: BytesMut,
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        other => other.map(Some),
    }
}

impl Link {
    /// Starts to connect. Transactions can be queued at once.
    pub fn dial(address: SocketAddr, signed_notices: bool) -> io::Result<Link> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        Ok(Link {
            number: CONNECTIONS.fetch_add(1, Ordering::Relaxed),
            socket: socket.into(),
            request: handshake(&address.to_string(), signed_notices).as_bytes().into(),
            open: false,
            unsent: BytesMut::new(),
            unread: BytesMut::new(),
        })
    }

    pub fn push(&mut self, tag: u64, transaction: &[u8]) {
        encode_submission(&mut self.unsent, tag, transaction);
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) -> io::Result<()> {
        let bytes = if self.open { &mut self.unsent } else { &mut self.request };
        if !bytes.is_empty() {
            bytes.advance(unless_blocked(self.socket.write(bytes))?.unwrap_or(0));
        }
        if self.unsent.len() > MAX_UNSENT_BYTES { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }

    /// Reads once, by way of `buffer`, and adds the answers that are whole to `answers`.
    pub fn receive(&mut self, buffer: &mut [u8], answers: &mut Vec<Answer>) -> io::Result<()> {
        let Some(length) = unless_blocked(self.socket.read(buffer))? else { return Ok(()) };
        self.unread.extend_from_slice(&buffer[..length]);
        if !self.open {
            let Some(end) = self.unread.windows(4).position(|four| four == b"\r\n\r\n") else { return Ok(()) };
            if !self.unread.starts_with(b"HTTP/1.1 101") {
                return Err(ErrorKind::ConnectionRefused.into());
            }
            self.unread.advance(end + 4);
            self.open = true;
        }
        while let Some(answer) = decode_answer(&mut self.unread)? {
            answers.push(answer);
        }
        Ok(())
    }

    fn interest(&self) -> libc::pollfd {
        let writing = !(if self.open { &self.unsent } else { &self.request }).is_empty();
        let events = libc::POLLIN | if writing { libc::POLLOUT } else { 0 };
        libc::pollfd { fd: self.socket.as_raw_fd(), events, revents: 0 }
    }
}

/// Sleeps until a link needs attention or `timeout` is over, to the microsecond, and gives the places of the links that
/// have something to read.
pub fn wait<'a>(links: impl Iterator<Item = (usize, &'a Link)>, timeout: Duration) -> Vec<usize> {
    let (places, mut interests): (Vec<usize>, Vec<_>) = links.map(|(place, link)| (place, link.interest())).unzip();
    let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
    // SAFETY: the pointers are to live values, and the length is the array's. A failed call leaves no event set.
    unsafe { libc::ppoll(interests.as_mut_ptr(), interests.len() as _, &timeout, std::ptr::null()) };
    let readable = |(place, interest): (usize, libc::pollfd)| (interest.revents & !libc::POLLOUT != 0).then_some(place);
    places.into_iter().zip(interests).filter_map(readable).collect()
}
