//! The only I/O in the crate.

use std::{
    io::{self, IoSliceMut, PipeReader, PipeWriter},
    net::SocketAddr,
};

use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, poll};

const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// The most that one UDP send can carry, segmented or not.
const MAX_SEND_BYTES: usize = 65_507;
const RECEIVE_SLOTS: usize = 16;
const SLOT_BYTES: usize = 1 << 16;

/// Moves batches of datagrams. A batch is datagrams of `segment` bytes laid end to end; the last may be shorter.
pub trait Socket: Send + Sync {
    /// Sends a batch of any length without blocking.
    fn send(&self, to: SocketAddr, batch: &[u8], segment: usize) -> io::Result<()>;

    /// Waits for datagrams, then calls `each(from, batch, segment)` for those that have come.
    fn receive(&self, each: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()>;

    /// Makes the current and all later calls of `receive` return without waiting.
    fn close(&self);
}

/// A UDP socket with segmentation and receive offload, and 4 MiB buffers if the system allows them.
pub struct UdpSocket {
    socket: std::net::UdpSocket,
    state: UdpSocketState,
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
        let granted = state.recv_buffer_size((&socket).into())?;
        if granted < KERNEL_BUFFER_BYTES {
            tracing::warn!(granted, "small UDP receive buffer; raise net.core.rmem_max to {KERNEL_BUFFER_BYTES}");
        }
        let (closed, open) = io::pipe()?;
        let slots = Mutex::new(vec![0; RECEIVE_SLOTS * SLOT_BYTES]);
        Ok(Self { socket, state, slots, closed, open: Mutex::new(Some(open)) })
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }
}

impl Socket for UdpSocket {
    fn send(&self, to: SocketAddr, batch: &[u8], segment: usize) -> io::Result<()> {
        let segment = segment.max(1);
        let per_send = (MAX_SEND_BYTES / segment).clamp(1, self.state.max_gso_segments());
        batch.chunks(per_send * segment).try_for_each(|contents| {
            let segment_size = (contents.len() > segment).then_some(segment);
            let transmit = Transmit { destination: to, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send((&self.socket).into(), &transmit)
        })
    }

    fn receive(&self, each: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()> {
        let mut ready = [PollFd::new(&self.socket, PollFlags::IN), PollFd::new(&self.closed, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut ready, None))?;

        let mut memory = self.slots.lock();
        let mut chunks = memory.chunks_mut(SLOT_BYTES);
        let mut slots: [_; RECEIVE_SLOTS] = std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); RECEIVE_SLOTS];
        let count = match self.state.recv((&self.socket).into(), &mut slots, &mut metas) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            other => other?,
        };
        for (slot, meta) in slots.iter_mut().zip(&metas).take(count).filter(|(_, meta)| meta.len > 0) {
            let mut from = meta.addr;
            from.set_ip(from.ip().to_canonical());
            each(from, &mut slot[..meta.len], meta.stride);
        }
        Ok(())
    }

    fn close(&self) {
        self.open.lock().take();
    }
}
