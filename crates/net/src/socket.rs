//! The only I/O in the crate.

use std::{
    io::{self, IoSliceMut, PipeReader, PipeWriter},
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, poll};

const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// The most that one UDP send can carry, segmented or not.
const MAX_SEND_BYTES: usize = 65_507;
/// One [`Socket::receive`] reads on while there is more, until it has this many batches or bytes. So a receiver that has
/// fallen behind takes larger rounds, which cost less for each message, and catches up.
pub const MAX_RECEIVED_BATCHES: usize = 512;
pub const MAX_RECEIVED_BYTES: usize = 256 << 10;
/// The batches that one system call reads.
const RECEIVE_SLOTS: usize = 32;
const SLOT_BYTES: usize = 1 << 16;

/// Moves batches of datagrams. A batch is datagrams of `segment` bytes laid end to end; the last may be shorter.
pub trait Socket: Send + Sync {
    /// Sends a batch of any length without blocking.
    fn send(&self, to: SocketAddr, batch: &[u8], segment: usize) -> io::Result<()>;

    /// Waits for datagrams, then calls `each(from, batch, segment)` for those that have come.
    fn receive(&self, each: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()>;

    /// A count that changes whenever the kernel drops datagrams because the receive buffer is full.
    fn overflows(&self) -> u32 {
        0
    }

    /// For waiting on it among other things: while this can be read, `receive` does not wait.
    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    /// Makes the current and all later calls of `receive` return without waiting.
    fn close(&self);
}

/// A UDP socket with segmentation and receive offload, and 4 MiB buffers if the system allows them.
pub struct UdpSocket {
    socket: std::net::UdpSocket,
    state: UdpSocketState,
    /// The most datagrams in one send. The library's own count drops to 1 at the first address that the kernel refuses,
    /// such as port 0, and anybody can make a node answer to one.
    max_segments: AtomicUsize,
    slots: Mutex<Vec<u8>>,
    closed: PipeReader,
    open: Mutex<Option<PipeWriter>>,
}

impl UdpSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        let receiving = ("rmem_max", state.recv_buffer_size((&socket).into())?);
        let sending = ("wmem_max", state.send_buffer_size((&socket).into())?);
        for (setting, reported) in [receiving, sending] {
            // Linux reports twice what it granted, to cover its own bookkeeping.
            let granted = reported / 2;
            if granted < KERNEL_BUFFER_BYTES {
                tracing::warn!(granted, "small UDP buffer; raise net.core.{setting} to {KERNEL_BUFFER_BYTES}");
            }
        }
        let (closed, open) = io::pipe()?;
        let slots = Mutex::new(vec![0; RECEIVE_SLOTS * SLOT_BYTES]);
        let max_segments = AtomicUsize::new(state.max_gso_segments());
        Ok(Self { socket, state, max_segments, slots, closed, open: Mutex::new(Some(open)) })
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn transmit(&self, to: SocketAddr, contents: &[u8], segment: usize) -> io::Result<()> {
        let segment_size = (contents.len() > segment).then_some(segment);
        let transmit = Transmit { destination: to, ecn: None, contents, segment_size, src_ip: None };
        self.state.try_send((&self.socket).into(), &transmit)
    }
}

impl Socket for UdpSocket {
    fn send(&self, to: SocketAddr, batch: &[u8], segment: usize) -> io::Result<()> {
        let segment = segment.max(1);
        let per_send = (MAX_SEND_BYTES / segment).clamp(1, self.max_segments.load(Relaxed));
        batch.chunks(per_send * segment).try_for_each(|contents| match self.transmit(to, contents, segment) {
            Err(error)
                if contents.len() > segment && matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL)) =>
            {
                // Offload is to blame only if the same datagrams pass one by one.
                contents.chunks(segment).try_for_each(|datagram| self.transmit(to, datagram, segment))?;
                if self.max_segments.swap(1, Relaxed) > 1 {
                    tracing::warn!(%to, %error, "UDP segmentation offload fails, and is now off");
                }
                Ok(())
            }
            sent => sent,
        })
    }

    fn receive(&self, each: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()> {
        let mut ready = [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(&self.closed, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut ready, None))?;

        let mut memory = self.slots.lock();
        let mut chunks = memory.chunks_mut(SLOT_BYTES);
        let mut slots: [_; RECEIVE_SLOTS] = std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); RECEIVE_SLOTS];
        let mut round_bytes = 0;
        for _ in 0..MAX_RECEIVED_BATCHES / RECEIVE_SLOTS {
            let count = match self.state.recv((&self.socket).into(), &mut slots, &mut metas) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                other => other?,
            };
            for (slot, meta) in slots.iter_mut().zip(&metas).take(count).filter(|(_, meta)| meta.len > 0) {
                let mut from = meta.addr;
                from.set_ip(from.ip().to_canonical());
                round_bytes += meta.len;
                each(from, &mut slot[..meta.len], meta.stride);
            }
            if ({ static K: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("ROUNDS").map_or(0, |v| v.parse().unwrap())); *K }) == 0 || count < RECEIVE_SLOTS || round_bytes >= MAX_RECEIVED_BYTES {
                break;
            }
        }
        Ok(())
    }

    fn overflows(&self) -> u32 {
        let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let (socket, mut bytes) = (self.socket.as_raw_fd(), size_of_val(&counters) as libc::socklen_t);
        // SAFETY: the kernel writes at most `bytes` bytes to `counters`.
        unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, counters.as_mut_ptr().cast(), &mut bytes)
        };
        counters[libc::SK_MEMINFO_DROPS as usize]
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }

    fn close(&self) {
        self.open.lock().take();
    }
}
