//! Holds what arrives at a socket until it is due and has crossed the node's incoming line.
//!
//! Between processes of one machine it also gives a long delay with one wake-up for a batch instead of two.
//! The sender ends each datagram with the time at which it is due, and sends it at once to a second socket of the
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
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tidewater_net::{Arrival, Socket, UdpSocket};
use tidewater_runtime::Watch;

use crate::{
    delay::{MAX_HELD_BYTES, WAKE_TIME},
    lines::now,
    model::Line,
};

/// The shortest delay that may go this way.
const LEAD: Duration = Duration::from_millis(4);
/// A mailbox has its owner's port on this loopback address.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 84, 87, 1);
const STAMP_BYTES: usize = 8;
const MAX_DATAGRAM_BYTES: usize = 65_507 - STAMP_BYTES;
/// Reads of the socket in a row, after which what is due gets its turn.
const MAX_READS: usize = 64;

fn mailbox_of(owner: SocketAddr) -> Option<SocketAddr> {
    (owner.ip() == Ipv4Addr::LOCALHOST && owner.port() != 0).then(|| (ADDRESS, owner.port()).into())
}

struct Batch {
    from: SocketAddr,
    datagrams: Vec<u8>,
    segment: usize,
}

/// Batches by the time at which they are due, then by order of arrival.
#[derive(Default)]
struct Queue {
    batches: BTreeMap<(Duration, u64), Batch>,
    arrivals: u64,
    bytes: usize,
}

impl Queue {
    fn push(&mut self, due: Duration, batch: Batch) {
        if self.bytes <= MAX_HELD_BYTES && !batch.datagrams.is_empty() {
            self.bytes += batch.datagrams.len();
            self.arrivals += 1;
            self.batches.insert((due, self.arrivals), batch);
        }
    }

    fn push_stamped(&mut self, from: SocketAddr, batch: &[u8], segment: usize) {
        let stamped: Vec<_> = batch.chunks(segment.max(1)).filter_map(<[u8]>::split_last_chunk).collect();
        for run in stamped.chunk_by(|one, next| one.1 == next.1) {
            let datagrams = run.iter().map(|(datagram, _)| *datagram).collect::<Vec<_>>().concat();
            let due = Duration::from_nanos(u64::from_le_bytes(*run[0].1));
            self.push(due, Batch { from, datagrams, segment: run[0].0.len() });
        }
    }

    fn first_due(&self) -> Option<Duration> {
        self.batches.first_key_value().map(|((due, _), _)| *due)
    }

    fn pop_due(&mut self) -> Option<(Duration, Batch)> {
        let first = self.batches.first_entry().filter(|first| first.key().0 <= now() + WAKE_TIME)?;
        let ((due, _), batch) = first.remove_entry();
        self.bytes -= batch.datagrams.len();
        Some((due, batch))
    }
}

/// What is held for one of the socket's two readers.
#[derive(Default)]
struct Held {
    /// Stamped batches that have not reached the node yet.
    on_the_way: Queue,
    /// Batches that wait for the incoming line.
    in_line: Queue,
    /// When the second socket was last found empty.
    emptied_at: Duration,
    /// When the node's own socket was. What is read from it later may have come at any time since.
    direct_emptied_at: Duration,
}

impl Held {
    fn enter_line(&mut self, line: &Mutex<Line>) {
        while let Some((due, mut batch)) = self.on_the_way.pop_due() {
            let carried = line.lock().receive(due, batch.datagrams.len(), batch.segment);
            batch.datagrams.truncate(carried.bytes);
            self.in_line.push(due + carried.wait, batch);
        }
    }

    fn leave_line(&mut self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) {
        while let Some((due, mut batch)) = self.in_line.pop_due() {
            let waited = now().saturating_sub(due).as_micros() as u64;
            each(Arrival { waited, ..batch.from.into() }, &mut batch.datagrams, batch.segment);
        }
    }

    /// When to look at the second socket, if it need not be watched until then.
    fn post_at(&self) -> Option<Duration> {
        self.on_the_way.first_due().map(|due| due.min(self.emptied_at + LEAD))
    }
}

pub struct Mailbox {
    /// The second socket, which only a fixed port of 127.0.0.1 has.
    socket: Option<UdpSocket>,
    held: Mutex<Held>,
    prompt: Mutex<Held>,
    closed: PipeReader,
    open: Mutex<Option<PipeWriter>>,
}

fn descriptor(socket: &dyn Socket) -> io::Result<BorrowedFd<'_>> {
    socket
        .descriptor()
        .ok_or_else(|| io::Error::new(io::ErrorKind::Unsupported, "a mailbox needs a real socket beside it"))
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
    pub fn open(owner: SocketAddr) -> io::Result<Mailbox> {
        let (closed, open) = io::pipe()?;
        Ok(Mailbox {
            socket: mailbox_of(owner).map(UdpSocket::bind).transpose()?,
            held: Mutex::default(),
            prompt: Mutex::default(),
            closed,
            open: Mutex::new(Some(open)),
        })
    }

    pub fn takes_post(&self) -> bool {
        self.socket.is_some()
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
        let stamped = batch.chunks(segment).flat_map(|datagram| [datagram, &stamp[..]]).collect::<Vec<_>>().concat();
        Some(socket.send(mailbox.into(), &stamped, STAMP_BYTES + segment))
    }

    /// Like [`Socket::receive`] on `direct`, and for this mailbox's batches when they are due. All cross `line`.
    pub fn receive(
        &self,
        direct: &dyn Socket,
        line: &Mutex<Line>,
        each: &mut dyn FnMut(Arrival, &mut [u8], usize),
    ) -> io::Result<()> {
        let is_limited = line.lock().is_limited();
        let held = &mut *self.held.lock();
        if !is_limited && !self.takes_post() && held.in_line.first_due().is_none() {
            return direct.receive(each);
        }
        let (arrived, posted) = self.wait(direct, held, is_limited)?;
        self.collect_post(held, posted)?;
        held.enter_line(line);
        if arrived && is_limited {
            direct.receive(&mut |arrival, batch, segment| {
                let (from, now) = (arrival.route.remote, now());
                let carried = line.lock().receive_since(held.direct_emptied_at, now, batch.len(), segment);
                held.in_line
                    .push(now + carried.wait, Batch { from, datagrams: batch[..carried.bytes].to_vec(), segment });
            })?;
        } else if arrived {
            direct.receive(each)?;
        }
        held.leave_line(each);
        Ok(())
    }

    /// The same for [`Socket::receive_prompt`].
    pub fn receive_prompt(
        &self,
        direct: &dyn Socket,
        line: &Mutex<Line>,
        each: &mut dyn FnMut(Arrival, &mut [u8], usize),
    ) -> io::Result<()> {
        let (held, started) = (&mut *self.prompt.lock(), now());
        if let Some(socket) = &self.socket
            && (held.post_at().is_none() || started >= held.emptied_at + LEAD / 2)
        {
            for _ in 0..MAX_READS {
                let before = held.on_the_way.arrivals;
                socket.receive_prompt(&mut |from, batch, segment| {
                    held.on_the_way.push_stamped(from.route.remote, batch, segment)
                })?;
                if held.on_the_way.arrivals == before {
                    held.emptied_at = started;
                    break;
                }
            }
        }
        if line.lock().is_limited() {
            direct.receive_prompt(&mut |Arrival { route, waited }, batch, segment| {
                let came_at = now().saturating_sub(Duration::from_micros(waited));
                held.on_the_way.push(came_at, Batch { from: route.remote, datagrams: batch.to_vec(), segment });
            })?;
        } else {
            direct.receive_prompt(each)?;
        }
        held.enter_line(line);
        held.leave_line(each);
        Ok(())
    }

    pub fn watch_prompt(&self, watch: &mut Watch) {
        let held = self.prompt.lock();
        if held.post_at().is_none() {
            self.socket.iter().for_each(|socket| socket.watch_prompt(watch));
        }
        if let Some(at) = held.post_at().into_iter().chain(held.in_line.first_due()).min() {
            watch.at_most(at.saturating_sub(now() + WAKE_TIME));
        }
    }

    /// Sleeps until there is something to do. Returns whether `direct` can be read, and whether the second socket can.
    fn wait(&self, direct: &dyn Socket, held: &mut Held, is_limited: bool) -> io::Result<(bool, bool)> {
        let second = self.socket.as_ref().map_or(Ok(self.closed.as_fd()), |socket| descriptor(socket))?;
        let started = now();
        let post_at = held.post_at();
        // A limited line must not save up its idle time, so the socket is found empty now and then.
        let look_at = is_limited.then_some(started + LEAD);
        let wake_at = [post_at, held.in_line.first_due(), look_at].into_iter().flatten().min();
        let timeout = wake_at.map(|at| at.saturating_sub(started + WAKE_TIME));
        let watched = if post_at.is_some() { 2 } else { 3 };
        let [arrived, _, posted] = readable([descriptor(direct)?, self.closed.as_fd(), second], watched, timeout)?;
        if !arrived || now() > started + WAKE_TIME {
            held.direct_emptied_at = started;
        }
        Ok((arrived, posted))
    }

    fn collect_post(&self, held: &mut Held, posted: bool) -> io::Result<()> {
        let started = now();
        let Some(socket) = self.socket.as_ref().filter(|_| posted || started >= held.emptied_at + LEAD / 2) else {
            return Ok(());
        };
        for _ in 0..MAX_READS {
            if readable([descriptor(socket)?], 1, Some(Duration::ZERO))? == [false] {
                held.emptied_at = started;
                break;
            }
            socket
                .receive(&mut |from, batch, segment| held.on_the_way.push_stamped(from.route.remote, batch, segment))?;
        }
        Ok(())
    }

    pub fn overflows(&self) -> u32 {
        self.socket.as_ref().map_or(0, Socket::overflows)
    }

    pub fn close(&self) {
        self.open.lock().take();
    }
}
