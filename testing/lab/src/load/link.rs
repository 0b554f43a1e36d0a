//! One binary stream to a gateway, on a socket that never blocks.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    os::fd::{AsRawFd, OwnedFd},
    sync::atomic::{AtomicU32, Ordering},
    time::Duration,
};

use bytes::{Buf, BytesMut};
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use socket2::{Domain, Socket, Type};
use tidewater_client::stream::{Answer, decode_answer, encode_submission, handshake};

use super::{Dialer, Lane, Outcome, Setting, Stream};
use crate::clock::Clock;

/// With this much waiting for the socket, a link takes nothing more.
const FULL_BYTES: usize = 16 << 20;

static CONNECTIONS: AtomicU32 = AtomicU32::new(0);

pub struct Link {
    number: u32,
    socket: TcpStream,
    /// What is left to write of the request that opens the stream.
    request: BytesMut,
    open: bool,
    /// What the poller was last told.
    writing: Option<bool>,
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
    ///
    /// Gateways trust the lab's address, since it stands for many clients. So a hog, which sits beside its gateway, comes
    /// from a loopback address of its own.
    pub fn dial(address: SocketAddr, signed_notices: bool, hog: Option<u8>) -> io::Result<Link> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if let Some(hog) = hog.filter(|_| address.is_ipv4()) {
            socket.bind(&SocketAddr::from((Ipv4Addr::new(127, 84, 88, 1 + hog), 0)).into())?;
        }
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        // The machine's default may be BBR, which paces a connection and now and then cuts its window to four packets.
        socket.set_tcp_congestion(b"reno")?;
        match socket.connect(&address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => {}
        }
        Ok(Link {
            number: CONNECTIONS.fetch_add(1, Ordering::Relaxed),
            socket: socket.into(),
            request: handshake(&address.to_string(), signed_notices).as_bytes().into(),
            open: false,
            writing: None,
            unsent: BytesMut::new(),
            unread: BytesMut::new(),
        })
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) -> io::Result<()> {
        let bytes = if self.open { &mut self.unsent } else { &mut self.request };
        if !bytes.is_empty() {
            bytes.advance(unless_blocked(self.socket.write(bytes))?.unwrap_or(0));
        }
        Ok(())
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

    /// Tells `poller` whether the link has something to write, if that has changed. It reports the link as `place`.
    pub fn enrol(&mut self, poller: &Poller, place: usize) -> io::Result<()> {
        let writing = !(if self.open { &self.unsent } else { &self.request }).is_empty();
        let (key, events) =
            (EventData::new_u64(place as u64), if writing { EventFlags::OUT } else { EventFlags::empty() });
        match self.writing.replace(writing) {
            None => Ok(epoll::add(&poller.0, &self.socket, key, events | EventFlags::IN)?),
            Some(before) if before != writing => {
                Ok(epoll::modify(&poller.0, &self.socket, key, events | EventFlags::IN)?)
            }
            Some(_) => Ok(()),
        }
    }
}

impl Stream for Link {
    fn number(&self) -> u32 {
        self.number
    }

    fn is_full(&self) -> bool {
        self.unsent.len() > FULL_BYTES
    }

    fn push(&mut self, tag: u64, transaction: &[u8]) {
        encode_submission(&mut self.unsent, tag, transaction);
    }
}

/// A lane's real streams.
pub struct Streams(Poller);

impl Streams {
    pub fn new() -> Streams {
        Streams(Poller::new().expect("the limit on files has been raised"))
    }
}

impl Dialer for Streams {
    type Stream = Link;

    fn dial(&mut self, setting: &Setting, gateway: usize, hog: Option<u8>) -> io::Result<Link> {
        Link::dial(setting.gateways[gateway], setting.signed_notices, hog)
    }

    fn flush(&mut self, link: &mut Link, gateway: usize) -> io::Result<()> {
        link.flush()?;
        link.enrol(&self.0, gateway)
    }
}

/// Returns when every transaction of the lane is saved or given up.
pub fn run(mut lane: Lane<Streams>, clock: Clock) -> Outcome {
    lane.connect();
    let (mut buffer, mut answers) = (vec![0; 64 << 10], Vec::new());
    while !lane.is_done() {
        let due_us = lane.step(|| clock.now_us());
        for gateway in lane.dialer.0.wait(clock.until(due_us)) {
            let Some(link) = lane.stream(gateway) else { continue };
            let received = link.receive(&mut buffer, &mut answers);
            lane.hear(clock.now_us(), gateway, answers.drain(..), received.is_err());
        }
    }
    lane.into_outcome()
}

pub struct Poller(OwnedFd);

impl Poller {
    pub fn new() -> io::Result<Poller> {
        Ok(Poller(epoll::create(CreateFlags::CLOEXEC)?))
    }

    /// Sleeps until a link needs attention or `timeout` is over, to the microsecond, and gives the places of the links
    /// that have something to read.
    pub fn wait(&self, timeout: Duration) -> impl Iterator<Item = usize> + use<> {
        let mut events = [libc::epoll_event { events: 0, u64: 0 }; 64];
        let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos().into() };
        let (poller, no_signals) = (self.0.as_raw_fd(), std::ptr::null::<libc::sigset_t>());
        // SAFETY: the pointers are to live values, and the length is the array's.
        let count = unsafe {
            libc::syscall(libc::SYS_epoll_pwait2, poller, events.as_mut_ptr(), events.len(), &timeout, no_signals, 0)
        };
        assert!(
            count >= 0 || io::Error::last_os_error().kind() == ErrorKind::Interrupted,
            "cannot wait for answers; the lab needs Linux 5.11: {}",
            io::Error::last_os_error()
        );
        let ready = events.into_iter().take(count.max(0) as usize);
        ready.filter(|event| event.events & !(libc::EPOLLOUT as u32) != 0).map(|event| event.u64 as usize)
    }
}
