//! The only I/O in the crate.

mod port;
mod spares;

use std::{
    io::{self, IoSliceMut, PipeReader, PipeWriter},
    net::{IpAddr, Ipv4Addr, SocketAddr},
    os::fd::{AsFd, BorrowedFd},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use quinn_udp::RecvMeta;
use rustix::event::{PollFd, PollFlags, poll};
use tidewater_runtime::Watch;

pub use self::port::KERNEL_BUFFER_BYTES;
use self::{port::Port, spares::Spares};
use crate::{
    Micros,
    route::{Arrival, Local, Route},
};

/// The first byte of the datagrams that users wait for. The kernel queues them apart, so no other wakes their reader or fills
/// its buffer.
pub const PROMPT_KIND: u8 = 0x16;
/// The most that one UDP send can carry, segmented or not.
const MAX_SEND_BYTES: usize = 65_507;
const RECEIVE_SLOTS: usize = 32;
/// A loop rests between its readings, so one takes all that a busy link brings meanwhile, even without offload.
const PROMPT_READS: usize = 8;
const SLOT_BYTES: usize = 1 << 16;
/// The spare port from which a node that listens on `0.0.0.0` calls IPv6 addresses.
const IPV6_SPARE: u32 = 0;

/// Moves batches of datagrams. A batch is datagrams of `segment` bytes laid end to end; the last may be shorter.
pub trait Socket: Send + Sync {
    /// Sends a batch of any length without blocking. A socket with one port and one address may ignore the local end.
    fn send(&self, route: Route, batch: &[u8], segment: usize) -> io::Result<()>;

    /// Waits for datagrams, then calls `each(arrival, batch, segment)` for those that have come.
    fn receive(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()>;

    /// The same for batches that begin with [`PROMPT_KIND`], which `receive` leaves alone. It never waits. A network card may
    /// merge datagrams of both kinds into one batch.
    fn receive_prompt(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()>;

    /// Has a sleep end once `receive_prompt` would find something.
    fn watch_prompt(&self, watch: &mut Watch);

    /// A count that changes whenever the kernel drops datagrams because the receive buffer is full.
    fn overflows(&self) -> u32 {
        0
    }

    /// For waiting on the listening port among other things: while this can be read, `receive` does not wait.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Makes the current and all later calls of `receive` return without waiting.
    fn close(&self);
}

/// What the reader of a queue keeps.
struct Reading {
    slots: Vec<u8>,
    /// Nothing unread in that queue is older. It bounds what a step of the wall clock can do to a time of arrival.
    emptied_at: Instant,
}

impl Default for Reading {
    fn default() -> Reading {
        Reading { slots: vec![0; RECEIVE_SLOTS * SLOT_BYTES], emptied_at: Instant::now() }
    }
}

/// A listening UDP port and its spare ones, with segmentation and receive offload, and 4 MiB buffers if the system allows.
pub struct UdpSocket {
    listening: Port,
    prompt: Arc<Port>,
    listening_ip: IpAddr,
    spares: Spares,
    /// The most datagrams in one send. The library's own count drops to 1 at the first address that the kernel refuses,
    /// such as port 0, and anybody can make a node answer to one.
    max_segments: AtomicUsize,
    reading: Mutex<Reading>,
    reading_prompt: Mutex<Reading>,
    closed: PipeReader,
    open: Mutex<Option<PipeWriter>>,
}

impl UdpSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let listening = Port::bind(address)?;
        listening.warn_of_small_buffers()?;
        let (closed, open) = io::pipe()?;
        Ok(Self {
            max_segments: AtomicUsize::new(listening.max_segments()),
            prompt: listening.split_off(PROMPT_KIND)?.into(),
            listening,
            listening_ip: address.ip(),
            spares: Spares::new(address.ip())?,
            reading: Mutex::default(),
            reading_prompt: Mutex::default(),
            closed,
            open: Mutex::new(Some(open)),
        })
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listening.local_addr()
    }

    fn send_on(
        &self,
        port: &Port,
        from: Option<IpAddr>,
        to: SocketAddr,
        batch: &[u8],
        segment: usize,
    ) -> io::Result<()> {
        let per_send = (MAX_SEND_BYTES / segment).clamp(1, self.max_segments.load(Relaxed));
        batch.chunks(per_send * segment).try_for_each(|contents| match port.send(from, to, contents, segment) {
            Err(error)
                if contents.len() > segment && matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL)) =>
            {
                // Offload is to blame only if the same datagrams pass one by one.
                contents.chunks(segment).try_for_each(|datagram| port.send(from, to, datagram, segment))?;
                if self.max_segments.swap(1, Relaxed) > 1 {
                    tracing::warn!(%to, %error, "UDP segmentation offload fails, and is now off");
                }
                Ok(())
            }
            sent => sent,
        })
    }

    /// Reads the listening port, or the one with a `spare`'s number. Returns whether it may have more.
    fn read(
        &self,
        reading: &Mutex<Reading>,
        port: &Port,
        spare: Option<u32>,
        each: &mut dyn FnMut(Arrival, &mut [u8], usize),
    ) -> io::Result<bool> {
        let Reading { slots: memory, emptied_at } = &mut *reading.lock();
        let mut chunks = memory.chunks_mut(SLOT_BYTES);
        let mut slots: [_; RECEIVE_SLOTS] = std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let (mut metas, started) = ([RecvMeta::default(); RECEIVE_SLOTS], Instant::now());
        let count = port.receive(&mut slots, &mut metas)?;
        for (slot, meta) in slots.iter_mut().zip(&metas).take(count).filter(|(_, meta)| meta.len > 0) {
            let mut remote = meta.addr;
            remote.set_ip(remote.ip().to_canonical());
            let called = meta.dst_ip.filter(|_| self.listening_ip.is_unspecified()).map(|ip| ip.to_canonical());
            let local = spare.map(Local::Spare).or(called.map(Local::Ip)).unwrap_or(Local::Any);
            let waited = meta.timestamp.map_or(Duration::ZERO, age).min(emptied_at.elapsed()).as_micros() as Micros;
            each(Arrival { route: Route { remote, local }, waited }, &mut slot[..meta.len], meta.stride);
        }
        if spare.is_none() && count < RECEIVE_SLOTS {
            *emptied_at = started;
        }
        Ok(count == RECEIVE_SLOTS)
    }
}

/// How long ago a Unix time was.
fn age(timestamp: Duration) -> Duration {
    (SystemTime::UNIX_EPOCH + timestamp).elapsed().unwrap_or_default()
}

impl Socket for UdpSocket {
    fn send(&self, Route { remote, local }: Route, batch: &[u8], segment: usize) -> io::Result<()> {
        let send = |port: &Port, from| self.send_on(port, from, remote, batch, segment.max(1));
        match local {
            Local::Any if remote.is_ipv6() && self.listening_ip == Ipv4Addr::UNSPECIFIED => {
                send(&*self.spares.for_sending(IPV6_SPARE)?, None)
            }
            Local::Any => send(&self.listening, None),
            Local::Ip(ip) => send(&self.listening, Some(ip)),
            Local::Spare(number) => send(&*self.spares.for_sending(number)?, None),
        }
    }

    fn receive(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        let watched = [self.listening.as_fd(), self.spares.as_fd(), self.closed.as_fd()];
        let mut ready = watched.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut ready, None))?;
        if !ready[1].revents().is_empty() {
            self.spares
                .readable()?
                .iter()
                .try_for_each(|(number, port)| self.read(&self.reading, port, Some(*number), each).map(drop))?;
        }
        self.read(&self.reading, &self.listening, None, each).map(drop)
    }

    fn receive_prompt(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        for _ in 0..PROMPT_READS {
            if !self.read(&self.reading_prompt, &self.prompt, None, each)? {
                break;
            }
        }
        Ok(())
    }

    fn watch_prompt(&self, watch: &mut Watch) {
        watch.until_readable(self.prompt.clone());
    }

    fn overflows(&self) -> u32 {
        self.listening.overflows().wrapping_add(self.prompt.overflows())
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.listening.as_fd())
    }

    fn close(&self) {
        self.open.lock().take();
    }
}
