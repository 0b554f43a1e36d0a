//! The `links` benchmark over QUIC datagrams, for comparison. It takes the same settings, but for `class`.
//!
//! Congestion control is replaced by a fixed window, and each message is sent as `shards` datagrams of which any
//! `bytes / 1152` count as delivery. Nothing is coded or repaired, so this is a lower bound on QUIC's cost.

mod common;

use std::{
    any::Any,
    collections::HashMap,
    error::Error,
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use bytes::Bytes;
use common::{Latencies, measure, setting};
use quinn::{
    AsyncUdpSocket, ClientConfig, Endpoint, EndpointConfig, Runtime, ServerConfig, TokioRuntime, TransportConfig,
    UdpPoller,
    congestion::{Controller, ControllerFactory},
    rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer},
    udp::{RecvMeta, Transmit},
};
use tidewater_net::Socket;
use tidewater_netem::{Conditions, Netem};

const SHARD_BYTES: usize = 1152;

#[derive(Clone)]
struct FixedWindow;

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        self.initial_window()
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }
    fn initial_window(&self) -> u64 {
        8 << 20
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

/// The sending half of quinn's socket, for `Netem` to wrap.
struct SendHalf(Arc<dyn AsyncUdpSocket>);

impl Socket for SendHalf {
    fn send(&self, destination: SocketAddr, contents: &[u8], segment: usize) -> io::Result<()> {
        self.0.try_send(&Transmit { destination, ecn: None, contents, segment_size: Some(segment), src_ip: None })
    }
    fn receive(&self, _: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    fn close(&self) {}
}

struct Degraded(Arc<dyn AsyncUdpSocket>, Netem);

impl std::fmt::Debug for Degraded {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl AsyncUdpSocket for Degraded {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.1.send(transmit.destination, transmit.contents, transmit.segment_size.unwrap_or(transmit.contents.len()))
    }
    fn poll_recv(
        &self,
        cx: &mut Context,
        buffers: &mut [IoSliceMut],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_recv(cx, buffers, meta)
    }
    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
    fn max_transmit_segments(&self) -> usize {
        self.0.max_transmit_segments()
    }
    fn max_receive_segments(&self) -> usize {
        self.0.max_receive_segments()
    }
}

/// Each node has its own runtime, as it would in its own process.
fn node(seed: u64, threads: usize, server: Option<ServerConfig>) -> io::Result<(tokio::runtime::Runtime, Endpoint)> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let entered = runtime.enter();
    let socket = std::net::UdpSocket::bind("127.0.0.1:0")?;
    quinn::udp::UdpSocketState::new((&socket).into())?.set_recv_buffer_size((&socket).into(), 4 << 20)?;
    let socket = TokioRuntime.wrap_udp_socket(socket)?;
    let (loss_percent, loss_burst) = (setting("loss", 0.0), setting("burst", 1.0));
    let delay = Duration::from_secs_f64(setting("delay_ms", 0.0) / 1e3);
    let conditions = Conditions { loss_percent, loss_burst, seed, ..Conditions::default() };
    let netem = Netem::new(Arc::new(SendHalf(socket.clone())), conditions, move |_| delay)?;
    let socket = Arc::new(Degraded(socket, netem));
    let endpoint =
        Endpoint::new_with_abstract_socket(EndpointConfig::default(), server, socket, Arc::new(TokioRuntime))?;
    drop(entered);
    Ok((runtime, endpoint))
}

fn main() -> Result<(), Box<dyn Error>> {
    let bytes = setting("bytes", 16_000_usize);
    let needed = bytes.div_ceil(SHARD_BYTES);
    let shards = setting("shards", needed);
    let mut transport = TransportConfig::default();
    transport.congestion_controller_factory(Arc::new(FixedWindow)).initial_rtt(Duration::from_millis(20));
    transport.mtu_discovery_config(None).datagram_send_buffer_size(8 << 20).datagram_receive_buffer_size(Some(8 << 20));
    let transport = Arc::new(transport);
    let identity = rcgen::generate_simple_self_signed(["node".to_owned()])?;
    let secret = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let mut server = ServerConfig::with_single_cert(vec![identity.cert.der().clone()], secret.into())?;
    server.transport_config(transport.clone());
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone())?;
    let mut client = ClientConfig::with_root_certificates(Arc::new(roots))?;
    client.transport_config(transport);

    let (runtime, sender) = node(0, 4, None)?;
    let (latencies, mut runtimes, mut connections) = (Latencies::default(), Vec::new(), Vec::new());
    let mut handshakes = Vec::new();
    for seed in 1..=setting("receivers", 8) {
        let (own, endpoint) = node(seed, 1, Some(server.clone()))?;
        let (address, latencies, started) = (endpoint.local_addr()?, latencies.clone(), Instant::now());
        own.spawn(async move {
            let connection = endpoint.accept().await?.await.ok()?;
            let mut arrived = HashMap::<[u8; 8], usize>::new();
            while let Ok(shard) = connection.read_datagram().await {
                let count = arrived.entry(*shard.first_chunk()?).or_default();
                *count += 1;
                if *count == needed {
                    latencies.record(&shard);
                }
            }
            Some(())
        });
        connections.push(runtime.block_on(async {
            Ok::<_, Box<dyn Error>>(sender.connect_with(client.clone(), address, "node")?.await?)
        })?);
        handshakes.push(started.elapsed());
        runtimes.push(own);
    }
    let send = |message: Bytes| {
        let shard = message.slice(..bytes.div_ceil(needed));
        for connection in &connections {
            (0..shards).for_each(|_| connection.send_datagram(shard.clone()).expect("the connection is open"));
        }
    };
    let wire_bytes = || connections.iter().map(|link| link.stats().udp_tx.bytes + link.stats().udp_rx.bytes).sum();
    measure(connections.len(), &latencies, send, wire_bytes);
    println!("slowest handshake {:?}", handshakes.iter().max());
    Ok(())
}
