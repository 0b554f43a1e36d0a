//! UDP with GSO and GRO, injected loss, and emulated distance.

use crate::duty::ZONES;
use crate::plan::Run;
use crate::report::Traffic;
use crate::util::{NEVER, Rng, SECOND, ms, now};
use std::net::{SocketAddr, UdpSocket};
use std::{collections::VecDeque, io, mem, os::fd::AsRawFd, ptr};

pub const DATAGRAM: u32 = 1200;
pub const HEADER: u32 = size_of::<Header>() as u32;
const SEGMENTS: usize = 54;
const BATCH: usize = 32;
const BUFFER: usize = 1 << 16;
const ROUND_TRIP_MS: [[f64; ZONES]; ZONES] =
    [[1., 10., 16., 12.], [10., 1., 10., 14.], [16., 10., 1., 12.], [12., 14., 12., 1.]];

/// Goes on the wire as it lies in memory, and has no padding. `link` explains the fields from `seq` on.
#[repr(C)]
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Header {
    /// With `--delay`, when the receiver may look at it.
    pub arrives: u64,
    pub run: u16,
    pub slot: u16,
    pub from: u16,
    /// How many words of outlines follow. The rest of a datagram is filler.
    pub words: u16,
    /// Marks one datagram of each system call, so that receivers can count sends.
    pub first: u8,
    /// For the relay's datagrams, which belong to no link: the legs left, with this one.
    pub relay_legs: u8,
    pub wants_ack: u16,
    pub relay_datagrams: u32,
    pub seq: u32,
    pub end: u32,
    pub symbol: u32,
    pub ack_seq: u32,
    pub ack: u32,
    pub deficit: u32,
    pub receipt: u32,
    pub answer: u32,
}

/// Datagrams of one send that came together.
pub struct Arrival {
    pub header: Header,
    pub words: Vec<u32>,
    pub count: u32,
}

/// A two-state chain that steps once for each datagram.
#[derive(Clone, Copy)]
pub struct Loss {
    pub mean: f64,
    /// The chance of a loss after an arrival, and after a loss.
    pub after: [f64; 2],
}

impl Loss {
    pub fn of(&Run { loss, burst, .. }: &Run) -> Loss {
        Loss {
            mean: loss,
            after: if burst > 1.0 { [loss / burst / (1.0 - loss), 1.0 - 1.0 / burst] } else { [loss; 2] },
        }
    }
}

pub fn tune(socket: &UdpSocket) -> io::Result<()> {
    use libc::{SO_RCVBUF, SO_SNDBUF, SOL_SOCKET, SOL_UDP, UDP_GRO};
    socket.set_nonblocking(true)?;
    for (level, name, value) in
        [(SOL_SOCKET, SO_RCVBUF, 8 << 20), (SOL_SOCKET, SO_SNDBUF, 8 << 20), (SOL_UDP, UDP_GRO, 1i32)]
    {
        // SAFETY: `value` is four bytes long and outlives the call.
        if unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// A control message that holds the length of a batch's datagrams.
#[repr(C)]
struct Segment<T>(libc::cmsghdr, T);

fn send_batch(socket: &UdpSocket, to: SocketAddr, bytes: &[u8], segment: u16) -> bool {
    let SocketAddr::V4(to) = to else { return false };
    // SAFETY: zeroes are valid for these C structures, and all that the message points to outlives the call.
    unsafe {
        let (mut name, mut control, mut message): (libc::sockaddr_in, Segment<u16>, libc::msghdr) = mem::zeroed();
        (name.sin_family, name.sin_port) = (libc::AF_INET as _, to.port().to_be());
        name.sin_addr.s_addr = to.ip().to_bits().to_be();
        (control.0.cmsg_level, control.0.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
        (control.0.cmsg_len, control.1) = (libc::CMSG_LEN(2) as _, segment);
        let mut data = libc::iovec { iov_base: bytes.as_ptr() as _, iov_len: bytes.len() };
        (message.msg_name, message.msg_namelen) = ((&raw mut name).cast(), size_of_val(&name) as _);
        (message.msg_control, message.msg_controllen) = ((&raw mut control).cast(), size_of_val(&control) as _);
        (message.msg_iov, message.msg_iovlen) = (&raw mut data, 1);
        libc::sendmsg(socket.as_raw_fd(), &message, 0) >= 0
    }
}

/// Returns, for each buffer that it filled, its length and that of its datagrams.
fn receive_batches(socket: &UdpSocket, buffers: &mut [Vec<u8>; BATCH]) -> Vec<(usize, usize)> {
    // SAFETY: as in `send_batch`.
    unsafe {
        let (mut controls, mut messages): ([Segment<i32>; BATCH], [libc::mmsghdr; BATCH]) = mem::zeroed();
        let mut data = buffers.each_mut().map(|b| libc::iovec { iov_base: b.as_mut_ptr().cast(), iov_len: b.len() });
        for (i, libc::mmsghdr { msg_hdr: message, .. }) in messages.iter_mut().enumerate() {
            (message.msg_iov, message.msg_iovlen) = (&raw mut data[i], 1);
            (message.msg_control, message.msg_controllen) =
                ((&raw mut controls[i]).cast(), size_of::<Segment<i32>>() as _);
        }
        let filled = libc::recvmmsg(socket.as_raw_fd(), messages.as_mut_ptr(), BATCH as _, 0, ptr::null_mut());
        let segment = |i: usize| if controls[i].1 > 0 { controls[i].1 as usize } else { BUFFER };
        (0..filled.max(0) as usize).map(|i| (messages[i].msg_len as usize, segment(i))).collect()
    }
}

/// The network as one run sees it.
pub struct Net<'a> {
    socket: &'a UdpSocket,
    peers: &'a [SocketAddr],
    me: usize,
    number: u16,
    run: &'a Run,
    rng: Rng,
    lost_last: Vec<bool>,
    buffers: [Vec<u8>; BATCH],
    arrivals: VecDeque<Arrival>,
    pub traffic: Traffic,
}

impl<'a> Net<'a> {
    pub fn new(socket: &'a UdpSocket, peers: &'a [SocketAddr], me: usize, number: u16, run: &'a Run) -> Self {
        let (rng, lost_last) = (Rng::new(&[run.seed, me as u64, number.into(), 0]), vec![false; peers.len()]);
        let buffers = std::array::from_fn(|_| vec![1; BUFFER]);
        Net {
            socket,
            peers,
            me,
            number,
            run,
            rng,
            lost_last,
            buffers,
            arrivals: VecDeque::new(),
            traffic: Traffic::default(),
        }
    }

    /// Sends those of `count` equal datagrams that the injected loss spares.
    pub fn send(&mut self, to: usize, mut header: Header, words: &[u32], length: u32, count: u32) {
        let length = (length as usize).max(HEADER as usize + 4 * words.len());
        self.traffic.sent.add(count.div_ceil(SEGMENTS as u32), count, length);
        let (loss, lost, mut left) = (Loss::of(self.run), &mut self.lost_last[to], 0);
        for _ in 0..count {
            *lost = self.rng.unit() < loss.after[*lost as usize];
            left += !*lost as usize;
        }
        (header.run, header.from, header.words) = (self.number, self.me as u16, words.len() as u16);
        if self.run.delay {
            let jitter = self.rng.unit() * if self.me % ZONES == to % ZONES { 1.0 } else { 2.0 };
            header.arrives = now() + ms((ROUND_TRIP_MS[self.me % ZONES][to % ZONES] + jitter) / 2.0);
        }
        // SAFETY: a header is integers without padding.
        let mut front = unsafe { mem::transmute::<Header, [u8; HEADER as usize]>(header) }.to_vec();
        front.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        while left > 0 {
            let batch = &mut self.buffers[0][..left.min(SEGMENTS) * length];
            batch.chunks_mut(length).for_each(|datagram| datagram[..front.len()].copy_from_slice(&front));
            batch[mem::offset_of!(Header, first)] = 1;
            self.traffic.failed_sends += !send_batch(self.socket, self.peers[to], batch, length as u16) as u64;
            left = left.saturating_sub(SEGMENTS);
        }
    }

    /// Empties the socket, and drops what belongs to other runs.
    pub fn drain(&mut self) {
        loop {
            let filled = receive_batches(self.socket, &mut self.buffers);
            let datagrams =
                filled.iter().zip(&self.buffers).flat_map(|(&(length, segment), b)| b[..length].chunks(segment));
            for (front, rest) in datagrams.filter_map(|datagram| datagram.split_first_chunk()) {
                // SAFETY: any bytes are a valid header.
                let mut header = unsafe { mem::transmute::<[u8; HEADER as usize], Header>(*front) };
                if header.run != self.number || header.from as usize >= self.peers.len() {
                    continue;
                }
                self.traffic.received.add(mem::take(&mut header.first).into(), 1, front.len() + rest.len());
                let place = self.arrivals.partition_point(|other| other.header.arrives <= header.arrives);
                if place > 0 && self.arrivals[place - 1].header == header {
                    self.arrivals[place - 1].count += 1;
                } else {
                    let words =
                        rest.as_chunks().0.iter().take(header.words.into()).map(|w| u32::from_le_bytes(*w)).collect();
                    self.arrivals.insert(place, Arrival { header, words, count: 1 });
                }
            }
            if filled.len() < BATCH {
                return;
            }
        }
    }

    pub fn take(&mut self, now: u64) -> Option<Arrival> {
        if self.arrivals.front()?.header.arrives <= now { self.arrivals.pop_front() } else { None }
    }

    /// Sleeps until the deadline, an arrival or the bell, and returns whether the bell rang.
    pub fn wait(&self, deadline: u64, bell: &impl AsRawFd) -> bool {
        let deadline = deadline.min(self.arrivals.front().map_or(NEVER, |arrival| arrival.header.arrives));
        let left = deadline.saturating_sub(now()).min(self.run.drain_ms.map_or(NEVER, ms));
        let timeout = libc::timespec { tv_sec: (left / SECOND) as _, tv_nsec: (left % SECOND) as _ };
        let mut fds =
            [bell.as_raw_fd(), self.socket.as_raw_fd()].map(|fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 });
        // SAFETY: `fds` and `timeout` outlive the call.
        unsafe {
            libc::ppoll(fds.as_mut_ptr(), if self.run.drain_ms.is_some() { 1 } else { 2 }, &timeout, ptr::null())
        };
        fds[0].revents != 0
    }
}
