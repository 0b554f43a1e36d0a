//! A socket that gives quinn each connection's packets in the order in which they were sent.
//!
//! quinn takes a packet for lost once three later ones are acknowledged, and its receiver throws one away that 128 have
//! overtaken. No setting changes the second limit, and at the peak load 20 ms of jitter pass it.

mod buffer;
mod numbers;

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    fmt,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use tokio::time::{Instant, Sleep, sleep};

pub use self::numbers::Tapped;
use self::{buffer::Buffer, numbers::NumberKey};

/// The most that the kernel joins into one read.
const READ_BYTES: usize = 64 << 10;

pub struct Reordering {
    inner: Arc<dyn AsyncUdpSocket>,
    reads: Mutex<Vec<u8>>,
    state: Mutex<State>,
}

struct State {
    /// A connection keeps its address, and callers give each a port of its own.
    peers: HashMap<SocketAddr, Peer>,
    deadlines: BTreeSet<(Instant, SocketAddr)>,
    timer: Pin<Box<Sleep>>,
    /// What quinn gets next. The socket is read only while this is empty.
    ready: VecDeque<(RecvMeta, Vec<u8>)>,
}

struct Peer {
    connection: usize,
    key: NumberKey,
    buffer: Buffer,
    /// Of its latest packet.
    meta: RecvMeta,
}

/// A connection's packets are put in order until this is dropped.
pub struct Registration {
    socket: Arc<Reordering>,
    address: SocketAddr,
    connection: usize,
}

impl Reordering {
    /// It takes up to `reads` from the kernel in one call.
    pub fn new(inner: Arc<dyn AsyncUdpSocket>, reads: usize) -> Arc<Reordering> {
        let (peers, deadlines, ready) = Default::default();
        let state = Mutex::new(State { peers, deadlines, timer: Box::pin(sleep(Duration::ZERO)), ready });
        Arc::new(Reordering { inner, reads: Mutex::new(vec![0; reads * READ_BYTES]), state })
    }

    /// For a connection whose handshake has proved its address.
    pub fn register(self: Arc<Self>, quic: &quinn::Connection, receive_window: u32) -> Registration {
        let (address, connection) = (quic.remote_address(), quic.stable_id());
        let peer = Peer { connection, key: NumberKey::of(quic), buffer: Buffer::default(), meta: RecvMeta::default() };
        self.state.lock().peers.insert(address, peer);
        let registration = Registration { socket: self, address, connection };
        registration.fit(receive_window);
        registration
    }

    fn poll_read(&self, cx: &mut Context, state: &mut State, metas: &mut [RecvMeta]) -> Poll<io::Result<()>> {
        let mut reads = self.reads.lock();
        let mut slots = Vec::from_iter(reads.chunks_mut(READ_BYTES).take(metas.len()).map(IoSliceMut::new));
        let (count, now) = (ready!(self.inner.poll_recv(cx, &mut slots, metas))?, Instant::now());
        for (slot, meta) in slots.iter().zip(&*metas).take(count) {
            slot[..meta.len].chunks(meta.stride.max(1)).for_each(|packet| state.take(now, *meta, packet.into()));
        }
        Poll::Ready(Ok(()))
    }
}

impl State {
    fn take(&mut self, now: Instant, meta: RecvMeta, packet: Vec<u8>) {
        let numbered = |peer: &mut Peer| {
            peer.meta = meta;
            peer.key.number(&packet)
        };
        match self.peers.get_mut(&meta.addr).and_then(numbered) {
            Some(number) => self.advance(meta.addr, |buffer, pass| buffer.push(now, number, packet, pass)),
            None => self.ready.push_back((meta, packet)),
        }
    }

    /// Makes ready what `step` passes on, and notes the buffer's new deadline.
    fn advance(&mut self, address: SocketAddr, step: impl FnOnce(&mut Buffer, &mut dyn FnMut(Vec<u8>))) {
        let Some(Peer { buffer, meta, .. }) = self.peers.get_mut(&address) else { return };
        if let Some(deadline) = buffer.deadline() {
            self.deadlines.remove(&(deadline, address));
        }
        step(buffer, &mut |packet| self.ready.push_back((*meta, packet)));
        self.deadlines.extend(buffer.deadline().map(|deadline| (deadline, address)));
    }

    fn poll_deadline(&mut self, cx: &mut Context) -> Poll<()> {
        let Some(&(deadline, address)) = self.deadlines.first() else { return Poll::Pending };
        if deadline > Instant::now() {
            self.timer.as_mut().reset(deadline);
            ready!(self.timer.as_mut().poll(cx));
        }
        self.deadlines.pop_first();
        self.advance(address, |buffer, pass| buffer.release(deadline, pass));
        Poll::Ready(())
    }
}

impl Registration {
    /// Half of what the other end may send can be held, since the rest is on the line or being acknowledged.
    pub fn fit(&self, receive_window: u32) {
        if let Some(peer) = self.peer(&mut self.socket.state.lock()) {
            peer.buffer.most_bytes = receive_window as usize / 2;
        }
    }

    /// `None` once a later connection has the address.
    fn peer<'a>(&self, state: &'a mut State) -> Option<&'a mut Peer> {
        state.peers.get_mut(&self.address).filter(|peer| peer.connection == self.connection)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let state = &mut *self.socket.state.lock();
        if self.peer(state).is_some() {
            state.peers.remove(&self.address);
        }
    }
}

impl AsyncUdpSocket for Reordering {
    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        let state = &mut *self.state.lock();
        while state.ready.is_empty() {
            let is_drained = self.poll_read(cx, state, metas)?.is_pending();
            while state.poll_deadline(cx).is_ready() {}
            if is_drained && state.ready.is_empty() {
                return Poll::Pending;
            }
        }
        let count = state.ready.len().min(slots.len());
        for ((slot, meta), (source, packet)) in slots.iter_mut().zip(metas).zip(state.ready.drain(..count)) {
            // A packet that is longer than this end allows is cut, as the kernel would cut it.
            let len = packet.len().min(slot.len());
            slot[..len].copy_from_slice(&packet[..len]);
            *meta = RecvMeta { len, stride: len, ..source };
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.inner.try_send(transmit)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.inner.max_transmit_segments()
    }
}

impl fmt::Debug for Reordering {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Reordering({:?})", self.inner)
    }
}
