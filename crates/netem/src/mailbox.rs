//! Long delays between processes of one machine, with one wake-up for a batch instead of two.
//!
//! The sender stamps each datagram with the time at which it is due, and sends it at once to a second socket of the
//! receiver. Nothing there is due for [`LEAD`], so a busy receiver need not watch that socket: it empties it when it is
//! awake anyway, and sleeps until the first batch is due.

use std::{
    collections::BTreeMap,
    io::{self, PipeReader, PipeWriter},
    net::{Ipv4Addr, SocketAddr},
    os::fd::{AsFd, BorrowedFd},
    time::Duration,
};

use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    time::{ClockId, clock_gettime},
};
use tidewater_net::{Socket, UdpSocket};

use crate::line::{MAX_HELD_BYTES, WAKE_TIME};

/// The shortest delay that may go this way.
const LEAD: Duration = Duration::from_millis(4);
/// A mailbox has its owner's port on this loopback address.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 84, 87, 1);
const STAMP_BYTES: usize = 8;
const MAX_DATAGRAM_BYTES: usize = 65_507 - STAMP_BYTES;
/// Reads of the socket in a row, after which what is due gets its turn.
const MAX_READS: usize = 64;

/// The same for all processes of a machine.
fn now() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

fn mailbox_of(owner: SocketAddr) -> Option<SocketAddr> {
    (owner.ip() == Ipv4Addr::LOCALHOST && owner.port() != 0).then(|| (ADDRESS, owner.port()).into())
}

struct Batch {
    from: SocketAddr,
    datagrams: Vec<u8>,
    segment: usize,
}

#[derive(Default)]
struct Held {
    /// By time due, then by order of arrival.
    batches: BTreeMap<(Duration, u64), Batch>,
    arrivals: u64,
    bytes: usize,
    emptied_at: Duration,
}

impl Held {
    fn add(&mut self, from: SocketAddr, batch: &[u8], segment: usize) {
        let stamped: Vec<_> = batch.chunks(segment.max(1)).filter_map(<[u8]>::split_first_chunk).collect();
        for run in stamped.chunk_by(|one, next| one.0 == next.0) {
            let datagrams = run.iter().map(|(_, datagram)| *datagram).collect::<Vec<_>>().concat();
            if self.bytes <= MAX_HELD_BYTES && !datagrams.is_empty() {
                (self.bytes, self.arrivals) = (self.bytes + datagrams.len(), self.arrivals + 1);
                let due = Duration::from_nanos(u64::from_le_bytes(*run[0].0));
                self.batches.insert((due, self.arrivals), Batch { from, datagrams, segment: run[0].1.len() });
            }
        }
    }

    fn first_due(&self) -> Option<Duration> {
        self.batches.first_key_value().map(|((due, _), _)| *due)
    }
}

pub struct Mailbox {
    socket: UdpSocket,
    held: Mutex<Held>,
    closed: PipeReader,
    open: Mutex<Option<PipeWriter>>,
}

/// Which of the first `watched` of `sockets` can be read, after waiting up to `timeout` for one.
fn readable<const N: usize>(
    sockets: [BorrowedFd; N],
    watched: usize,
    timeout: Option<Duration>,
) -> io::Result<[bool; N]> {
    let mut sockets = sockets.map(|socket| PollFd::from_borrowed_fd(socket, PollFlags::IN));
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    rustix::io::retry_on_intr(|| poll(&mut sockets[..watched], timeout.as_ref()))?;
    Ok(sockets.map(|socket| !socket.revents().is_empty()))
}

impl Mailbox {
    /// `None` unless `owner` is a fixed port of 127.0.0.1.
    pub fn open(owner: SocketAddr) -> io::Result<Option<Mailbox>> {
        let Some(address) = mailbox_of(owner) else { return Ok(None) };
        let (closed, open) = io::pipe()?;
        Ok(Some(Mailbox {
            socket: UdpSocket::bind(address)?,
            held: Mutex::default(),
            closed,
            open: Mutex::new(Some(open)),
        }))
    }

    /// Sends a batch through `socket` to the mailbox of `to`, or returns `None` if it cannot go this way.
    pub fn post(
        socket: &dyn Socket,
        to: SocketAddr,
        batch: &[u8],
        segment: usize,
        delay: Duration,
    ) -> Option<io::Result<()>> {
        let mailbox = mailbox_of(to).filter(|_| delay >= LEAD && (1..=MAX_DATAGRAM_BYTES).contains(&segment))?;
        let stamp = ((now() + delay).as_nanos() as u64).to_le_bytes();
        let stamped = batch.chunks(segment).flat_map(|datagram| [&stamp[..], datagram]).collect::<Vec<_>>().concat();
        Some(socket.send(mailbox, &stamped, STAMP_BYTES + segment))
    }

    /// Like [`Socket::receive`] on `direct`, and for this mailbox's batches when they are due.
    pub fn receive(&self, direct: &dyn Socket, each: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()> {
        let unwatchable = || io::Error::new(io::ErrorKind::Unsupported, "a mailbox needs a real socket beside it");
        let own = self.socket.descriptor().ok_or_else(unwatchable)?;
        let sockets = [direct.descriptor().ok_or_else(unwatchable)?, self.closed.as_fd(), own];
        let held = &mut *self.held.lock();
        let wake_at = held.first_due().map(|due| due.min(held.emptied_at + LEAD));
        let timeout = wake_at.map(|at| at.saturating_sub(now() + WAKE_TIME));
        let [arrived, _, posted] = readable(sockets, if wake_at.is_some() { 2 } else { 3 }, timeout)?;
        if arrived {
            direct.receive(each)?;
        }
        let started = now();
        if posted || started >= held.emptied_at + LEAD / 2 {
            for _ in 0..MAX_READS {
                if readable([own], 1, Some(Duration::ZERO))? == [false] {
                    held.emptied_at = started;
                    break;
                }
                self.socket.receive(&mut |from, batch, segment| held.add(from, batch, segment))?;
            }
        }
        while held.first_due().is_some_and(|due| due <= now() + WAKE_TIME)
            && let Some((_, mut batch)) = held.batches.pop_first()
        {
            held.bytes -= batch.datagrams.len();
            each(batch.from, &mut batch.datagrams, batch.segment);
        }
        Ok(())
    }

    pub fn overflows(&self) -> u32 {
        self.socket.overflows()
    }

    pub fn close(&self) {
        self.open.lock().take();
    }
}
