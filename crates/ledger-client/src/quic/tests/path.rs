//! A network path in memory and in Tokio's virtual time.

use std::{
    collections::BTreeMap,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use parking_lot::Mutex;
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_rules::PublicKey;
use tokio::time::{Instant, Sleep, sleep};

use crate::{Direction, Gate, quic::socket::NeverFull};

/// They hold for each direction by itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub delay_ms: u64,
    /// Each packet takes up to this much longer.
    pub jitter_ms: u64,
    /// Otherwise a late packet holds up those behind it.
    pub reorders: bool,
    pub loss: f64,
    /// The share of packets that arrive twice, each time with a jitter of its own.
    pub duplicates: f64,
    /// Its Mbit/s, and the longest wait in its queue.
    pub bottleneck: Option<(f64, Duration)>,
}

/// One direction.
#[derive(Debug)]
pub struct Way {
    pub conditions: Conditions,
    /// If set, the driver passes only so many packets of each segmented send.
    pub segments_passed: Option<usize>,
    pub sent_bytes: u64,
    /// How long each packet has waited at the bottleneck.
    pub waits: Vec<Duration>,
    random: StdRng,
    /// By when they arrive.
    packets: BTreeMap<(Instant, u64), Vec<u8>>,
    busy_until: Instant,
    timer: Pin<Box<Sleep>>,
    reader: Waker,
}

impl Way {
    fn new(conditions: Conditions, seed: u64) -> Arc<Mutex<Way>> {
        Arc::new(Mutex::new(Way {
            conditions,
            segments_passed: None,
            sent_bytes: 0,
            waits: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            packets: BTreeMap::new(),
            busy_until: Instant::now(),
            timer: Box::pin(sleep(Duration::ZERO)),
            reader: Waker::noop().clone(),
        }))
    }

    pub fn carry(&mut self, packet: &[u8]) {
        let (Conditions { duplicates, bottleneck, .. }, now) = (self.conditions, Instant::now());
        self.sent_bytes += packet.len() as u64;
        self.busy_until = self.busy_until.max(now);
        if let Some((mbit, queue)) = bottleneck {
            if self.busy_until > now + queue {
                return;
            }
            self.waits.push(self.busy_until - now);
            self.busy_until += Duration::from_secs_f64(packet.len() as f64 * 8e-6 / mbit);
        }
        self.deliver(packet, self.sent_bytes);
        if duplicates > 0.0 && self.random.random_bool(duplicates) {
            self.deliver(packet, self.sent_bytes + 1);
        }
    }

    /// `order` decides between packets that arrive at once.
    fn deliver(&mut self, packet: &[u8], order: u64) {
        let Conditions { delay_ms, jitter_ms, reorders, loss, .. } = self.conditions;
        let jitter = Duration::from_micros(self.random.random_range(0..=1_000 * jitter_ms));
        let due = self.busy_until + Duration::from_millis(delay_ms) + jitter;
        let ahead = self.packets.last_key_value().filter(|_| !reorders).map_or(due, |((at, _), _)| *at);
        if !self.random.random_bool(loss) {
            self.packets.insert((due.max(ahead), order), packet.into());
            self.reader.wake_by_ref();
        }
    }
}

/// A socket at one end. It never touches the real one that it stands in for.
#[derive(Clone, Debug)]
pub struct End {
    pub outgoing: Arc<Mutex<Way>>,
    pub incoming: Arc<Mutex<Way>>,
    /// What each end takes for the other's.
    address: SocketAddr,
}

pub fn ends(conditions: Conditions, seed: u64, address: SocketAddr) -> [End; 2] {
    let (there, back) = (Way::new(conditions, seed), Way::new(conditions, !seed));
    [End { outgoing: there.clone(), incoming: back.clone(), address }, End { outgoing: back, incoming: there, address }]
}

impl Gate for End {
    fn pass(&self, _: Option<PublicKey>, _: Direction) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }

    fn wrap(&self, _: PublicKey, _: Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket> {
        Arc::new(self.clone())
    }
}

impl AsyncUdpSocket for End {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(NeverFull)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let packets = transmit.contents.chunks(transmit.segment_size.unwrap_or(transmit.contents.len()));
        let passed = self.outgoing.lock().segments_passed.filter(|_| packets.len() > 1);
        packets.take(passed.unwrap_or(usize::MAX)).for_each(|packet| self.outgoing.lock().carry(packet));
        Ok(())
    }

    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        let way = &mut *self.incoming.lock();
        way.reader.clone_from(cx.waker());
        let Some(first) = way.packets.first_entry() else { return Poll::Pending };
        if first.key().0 > Instant::now() {
            way.timer.as_mut().reset(first.key().0);
            ready!(way.timer.as_mut().poll(cx));
        }
        let packet = first.remove();
        slots[0][..packet.len()].copy_from_slice(&packet);
        metas[0] = RecvMeta { addr: self.address, len: packet.len(), stride: packet.len(), ..RecvMeta::default() };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    fn max_transmit_segments(&self) -> usize {
        10
    }
}
