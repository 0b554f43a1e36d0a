//! QUIC, set up for lines that lose a fifth of their packets. Each [`Link`] is a stream, and those to one replica share a connection.

mod congestion;
mod dial;
mod line;
mod listen;
mod reorder;
mod socket;
#[cfg(test)]
mod tests;
mod tls;

use std::{
    io,
    net::IpAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
pub use dial::{Dial, Dialer};
pub use line::Line;
pub use listen::{Incoming, Listener};
pub use quinn::AsyncUdpSocket;
use quinn::{AckFrequencyConfig, TransportConfig, VarInt};
use tidewater_rules::PublicKey;
use tokio::{
    sync::{Mutex, MutexGuard, Notify, OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use self::{
    congestion::{Flow, PACKET_BYTES, Window},
    reorder::Registration,
};
use crate::link::Link;

/// A connection ends after this long without a packet, which is how a caller that has died is noticed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// The latest round trip sets the first timeouts of a handshake, within these limits.
const LEAST_FIRST_TRIP: Duration = Duration::from_millis(40);
const MOST_FIRST_TRIP: Duration = Duration::from_secs(1);
const ACK_DELAY: Duration = Duration::from_millis(2);
/// quinn ends a connection at 1,024 gaps in a stream, and random loss leaves about 700 in so many packets at worst.
const STREAM_WINDOW: u32 = 3 << 20;
/// What a replica takes from a stranger before it has read it, and what any end holds beyond what the line needs.
const STRANGER_WINDOW: u32 = 128 << 10;
const STRANGER_STREAMS: u32 = 128;
/// The same between ends that know each other.
const WIDE_WINDOW: u32 = 32 << 20;
const WIDE_STREAMS: u32 = 1_024;
/// How often an end asks again when acknowledgements stay out, at most, and how many times.
const PROBE_EVERY: Duration = Duration::from_millis(10);
const MAX_PROBES: u32 = 40;
/// quinn skips packet numbers and changes keys at random. A test in virtual time has to run the same way each time.
const RANDOM_SEED: Option<[u8; 32]> = if cfg!(test) { Some([0; 32]) } else { None };

fn transport(receive_window: u32, streams: u32, line: Line) -> Arc<TransportConfig> {
    let (mut config, mut acks) = (TransportConfig::default(), AckFrequencyConfig::default());
    acks.max_ack_delay(Some(ACK_DELAY));
    config
        .initial_rtt(line.round_trip().clamp(LEAST_FIRST_TRIP, MOST_FIRST_TRIP))
        .congestion_controller_factory(Arc::new(congestion::Factory(line)))
        .ack_frequency_config(Some(acks))
        .mtu_discovery_config(None)
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .max_concurrent_bidi_streams(streams.into())
        .max_concurrent_uni_streams(VarInt::from_u32(0))
        .stream_receive_window(STREAM_WINDOW.into())
        .receive_window(receive_window.into())
        .datagram_receive_buffer_size(Some(PACKET_BYTES as usize));
    Arc::new(config)
}

/// Cheap to clone. It closes when the last clone and link are dropped.
#[derive(Clone)]
pub struct Connection(Arc<Shared>);

struct Shared {
    quic: quinn::Connection,
    flow: Arc<Flow>,
    reordering: Registration,
    written: Arc<Notify>,
    /// The bytes of large frames that its links have read or written.
    carried: AtomicU64,
    bulk: Mutex<()>,
    /// A link has waited on it in vain, so it gets no new ones.
    is_retired: AtomicBool,
    /// While anyone holds a clone of this, it is not retired.
    reprieve: Arc<()>,
    /// Set once the other end is trusted with this one's memory. QUIC cannot take a window back, so it is paid for to the end.
    width: OnceLock<Option<OwnedSemaphorePermit>>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.quic.close(VarInt::from_u32(0), b"");
    }
}

impl Connection {
    fn new(quic: quinn::Connection, reordering: Registration) -> Connection {
        let window = quic.congestion_state().into_any().downcast::<Window>();
        let (flow, written) = (window.map(|window| window.flow).unwrap_or_default(), Arc::<Notify>::default());
        let (probed, probes) = (quic.clone(), probe(quic.clone(), flow.clone(), written.clone()));
        tokio::spawn(async move {
            tokio::select! {
                () = probes => {}
                () = async { while probed.read_datagram().await.is_ok() {} } => {}
            }
        });
        let (carried, bulk, is_retired, reprieve, width) = Default::default();
        Connection(Arc::new(Shared { quic, flow, reordering, written, carried, bulk, is_retired, reprieve, width }))
    }

    /// The other end learns of the link with its first frame.
    pub async fn open(&self, patience: Duration) -> io::Result<Link> {
        let streams = timeout(patience, self.0.quic.open_bi()).await.inspect_err(|_| self.retire())??;
        Ok(Link::new(self.clone(), streams, patience))
    }

    pub async fn accept(&self, patience: Duration) -> io::Result<Link> {
        Ok(Link::new(self.clone(), self.0.quic.accept_bi().await?, patience))
    }

    pub fn address(&self) -> IpAddr {
        self.0.quic.remote_address().ip().to_canonical()
    }

    /// The key that the other end has proved in the handshake.
    pub fn proven_key(&self) -> Option<PublicKey> {
        tls::proven_key(&self.0.quic)
    }

    /// Lets a replica have as much on its way as a long line holds.
    pub fn widen(&self) {
        self.widen_to(WIDE_WINDOW, None);
    }

    /// Lets the other end have `bytes` on its way, if `allowance` has that many left.
    pub fn widen_within(&self, allowance: Arc<Semaphore>, bytes: u32) {
        if self.0.width.get().is_none()
            && let Ok(permit) = allowance.try_acquire_many_owned(bytes)
        {
            self.widen_to(bytes, Some(permit));
        }
    }

    fn widen_to(&self, bytes: u32, permit: Option<OwnedSemaphorePermit>) {
        if self.0.width.set(permit).is_ok() {
            self.0.quic.set_receive_window(bytes.into());
            self.0.reordering.fit(bytes);
            self.0.quic.set_max_concurrent_bi_streams(WIDE_STREAMS.into());
        }
    }

    pub fn close(&self, why: &str) {
        self.0.quic.close(VarInt::from_u32(0), why.as_bytes());
    }

    pub(crate) fn is_usable(&self) -> bool {
        !self.0.is_retired.load(Relaxed) && self.0.quic.close_reason().is_none()
    }

    pub(crate) fn is_dialled(&self) -> bool {
        self.0.quic.side().is_client()
    }

    pub(crate) fn retire(&self) {
        self.0.is_retired.fetch_or(Arc::strong_count(&self.0.reprieve) == 1, Relaxed);
    }

    /// Calls time out behind a body on a slow line, and the handshakes of new connections would leave that body no room.
    pub(crate) fn reprieve(&self) -> Arc<()> {
        self.0.reprieve.clone()
    }

    /// Only what the line takes may wait here, which bounds what a stranger can have held for it. Small frames pass large ones.
    pub(crate) fn prepare_write(&self, is_large: bool, most_bytes: u64) {
        let spare = u64::from(STRANGER_WINDOW) / if is_large { 2 } else { 1 };
        self.0.quic.set_send_window(most_bytes.min(self.0.flow.needed_bytes.load(Relaxed) + spare));
    }

    /// Large bodies are written one after another, so that the first is through as soon as it can be.
    pub(crate) async fn bulk_turn(&self) -> MutexGuard<'_, ()> {
        self.0.bulk.lock().await
    }

    pub(crate) fn packets_received(&self) -> u64 {
        self.0.quic.stats().udp_rx.datagrams
    }

    pub(crate) fn note_write(&self) {
        self.0.flow.is_unacknowledged.store(true, Relaxed);
        self.0.written.notify_one();
    }

    /// Counts the other end's acknowledgements.
    pub(crate) fn acks(&self) -> u64 {
        self.0.flow.acks.load(Relaxed)
    }

    pub fn line(&self) -> &Line {
        &self.0.flow.line
    }

    pub(crate) fn carried(&self) -> &AtomicU64 {
        &self.0.carried
    }
}

/// Asks for acknowledgements at a steady pace while they stay out. QUIC's own timeout doubles with each try, and a burst of
/// eight lost packets would cost seconds.
async fn probe(quic: quinn::Connection, flow: Arc<Flow>, written: Arc<Notify>) {
    loop {
        written.notified().await;
        let mut probes = 0;
        while flow.is_unacknowledged.load(Relaxed) && probes < MAX_PROBES {
            let (acks, trip) = (flow.acks.load(Relaxed), quic.rtt().max(flow.line.round_trip()));
            let wait = if probes == 0 { trip + trip / 4 + PROBE_EVERY } else { PROBE_EVERY.max(trip / 4) };
            _ = timeout(wait, flow.drained.notified()).await;
            probes = if flow.acks.load(Relaxed) == acks { probes + 1 } else { 0 };
            if probes > 0 && flow.line.admits_probe() {
                flow.slack.fetch_add(PACKET_BYTES, Relaxed);
                _ = quic.send_datagram(Bytes::from_static(&[0]));
            }
        }
    }
}
