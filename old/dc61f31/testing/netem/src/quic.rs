//! Loss and delay for one of the ledger's connections. The end that dials applies them to both directions.

use std::{
    collections::BTreeMap,
    fmt,
    future::poll_fn,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::model::{Conditions, Link};

/// The batches on their way in one direction, by when they arrive.
struct Way {
    link: Link,
    batches: BTreeMap<(Instant, u64), Batch>,
    count: u64,
    timer: Pin<Box<Sleep>>,
    waker: Option<Waker>,
}

struct Batch {
    remote: SocketAddr,
    bytes: Vec<u8>,
    segment: usize,
}

impl Way {
    fn new(seed: u64) -> Mutex<Way> {
        let timer = Box::pin(sleep_until(Instant::now()));
        Mutex::new(Way { link: Link::new(seed), batches: BTreeMap::new(), count: 0, timer, waker: None })
    }

    fn poll_due(&mut self, cx: &mut Context) -> Poll<Batch> {
        while let Some(first) = self.batches.first_entry() {
            if first.key().0 <= Instant::now() {
                return Poll::Ready(first.remove());
            }
            self.timer.as_mut().reset(first.key().0);
            if self.timer.as_mut().poll(cx).is_pending() {
                break;
            }
        }
        self.waker = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Way {
    fn drop(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

pub struct Impaired {
    inner: Arc<dyn AsyncUdpSocket>,
    conditions: Conditions,
    one_way: Duration,
    began: Instant,
    outgoing: Mutex<Way>,
    incoming: Mutex<Way>,
}

impl Impaired {
    /// It must be called on Tokio. Give each connection a seed of its own, or all handshakes meet the same fate.
    pub fn wrap(inner: Arc<dyn AsyncUdpSocket>, conditions: Conditions, one_way: Duration) -> Arc<dyn AsyncUdpSocket> {
        if conditions.is_harmless() && one_way.is_zero() {
            return inner;
        }
        let (outgoing, incoming) = (Way::new(conditions.seed), Way::new(!conditions.seed));
        let socket = Arc::new(Impaired { inner, conditions, one_way, began: Instant::now(), outgoing, incoming });
        tokio::spawn(deliver(Arc::downgrade(&socket)));
        socket
    }

    fn enter(&self, way: &mut Way, remote: SocketAddr, batch: &[u8], segment: usize) {
        let now = Instant::now();
        for (extra, bytes) in way.link.carry(now - self.began, &self.conditions, batch, segment) {
            way.count += 1;
            way.batches.insert((now + self.one_way + extra, way.count), Batch { remote, bytes, segment });
        }
    }
}

async fn deliver(socket: Weak<Impaired>) {
    poll_fn(|cx| {
        let Some(socket) = socket.upgrade() else { return Poll::Ready(()) };
        while let Poll::Ready(Batch { remote, bytes, segment }) = { socket.outgoing.lock().poll_due(cx) } {
            let segment_size = (bytes.len() > segment).then_some(segment);
            let transmit = Transmit { destination: remote, ecn: None, contents: &bytes, segment_size, src_ip: None };
            _ = socket.inner.try_send(&transmit);
        }
        Poll::Pending
    })
    .await
}

impl AsyncUdpSocket for Impaired {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let (way, segment) = (&mut *self.outgoing.lock(), transmit.segment_size.unwrap_or(transmit.contents.len()));
        self.enter(way, transmit.destination, transmit.contents, segment);
        way.waker.take().into_iter().for_each(Waker::wake);
        Ok(())
    }

    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        let way = &mut *self.incoming.lock();
        while let Poll::Ready(count) = self.inner.poll_recv(cx, slots, metas)? {
            for (slot, meta) in slots.iter().zip(&*metas).take(count) {
                self.enter(way, meta.addr, &slot[..meta.len], meta.stride);
            }
        }
        way.poll_due(cx).map(|Batch { remote, bytes, segment }| {
            slots[0][..bytes.len()].copy_from_slice(&bytes);
            metas[0] = RecvMeta { addr: remote, len: bytes.len(), stride: segment, ..RecvMeta::default() };
            Ok(1)
        })
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.inner.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.inner.max_receive_segments()
    }
}

impl fmt::Debug for Impaired {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Impaired({:?})", self.inner)
    }
}
