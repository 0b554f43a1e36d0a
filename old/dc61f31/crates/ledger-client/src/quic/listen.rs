//! A replica's port.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use aws_lc_rs::hmac;
use quinn::{AsyncUdpSocket, Endpoint, EndpointConfig, ServerConfig, TokioRuntime, VarInt, udp::BATCH_SIZE};
use quinn_proto::HashedConnectionIdGenerator;
use tidewater_rules::SecretKey;
use tokio::time::timeout;

use super::{
    Connection, Line, RANDOM_SEED, STRANGER_STREAMS, STRANGER_WINDOW, reorder::Reordering, socket::Socket, tls,
    transport,
};

/// The first packets that may wait to be looked at.
const BACKLOG: usize = 4_096;
/// How long the news of a stop has to leave.
const CLOSING_TIME: Duration = Duration::from_millis(20);

pub struct Listener {
    endpoint: Endpoint,
    socket: Arc<Socket>,
    ordered: Arc<Reordering>,
}

/// A first packet, whose address may be forged.
pub struct Incoming(quinn::Incoming, Arc<Reordering>);

impl Listener {
    pub fn bind(address: SocketAddr, key: &SecretKey) -> io::Result<Listener> {
        Listener::bind_through(address, key, |socket| socket)
    }

    /// `wrap` gets the socket, as a [`Gate`](crate::Gate) does a caller's.
    pub(super) fn bind_through(
        address: SocketAddr,
        key: &SecretKey,
        wrap: impl FnOnce(Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket>,
    ) -> io::Result<Listener> {
        // With the same secrets after a crash, it can tell those who go on sending that their connections are gone.
        let derive = |purpose: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key.to_pkcs8()), purpose);
        let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, derive(b"resets").as_ref())));
        let ids = u64::from_le_bytes(*derive(b"connection ids").as_ref().first_chunk().expect("a tag has 32 bytes"));
        config.cid_generator(move || Box::new(HashedConnectionIdGenerator::from_key(ids)));
        config.min_reset_interval(Duration::from_micros(200)).rng_seed(RANDOM_SEED);
        let mut server = ServerConfig::with_crypto(tls::server(key));
        // Shares go by address, so a connection keeps its own.
        server.transport_config(transport(STRANGER_WINDOW, STRANGER_STREAMS, Line::default())).migration(false);
        server.max_incoming(BACKLOG).incoming_buffer_size(8 << 10);
        let socket = Socket::bind(address, None, Line::default())?;
        let ordered = Reordering::new(wrap(socket.clone()), BATCH_SIZE);
        let endpoint =
            Endpoint::new_with_abstract_socket(config, Some(server), ordered.clone(), Arc::new(TokioRuntime))?;
        Ok(Listener { endpoint, socket, ordered })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.endpoint.local_addr()
    }

    pub async fn accept(&self) -> Option<Incoming> {
        self.endpoint.accept().await.map(|incoming| Incoming(incoming, self.ordered.clone()))
    }

    /// Tells every caller, and frees the port.
    pub async fn close(self) {
        self.endpoint.close(VarInt::from_u32(0), b"it is stopping");
        _ = timeout(CLOSING_TIME, self.endpoint.wait_idle()).await;
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.endpoint.close(VarInt::from_u32(0), b"");
        self.socket.close();
    }
}

impl Incoming {
    pub fn address(&self) -> IpAddr {
        self.0.remote_address().ip().to_canonical()
    }

    pub fn is_address_proven(&self) -> bool {
        self.0.remote_address_validated()
    }

    /// Has the caller come again with proof of its address. That takes no memory here.
    pub fn ask_for_proof(self) {
        _ = self.0.retry();
    }

    /// Finishes the handshake, which proves the address.
    pub async fn connect(self) -> io::Result<Connection> {
        let quic = self.0.await?;
        let reordering = self.1.register(&quic, STRANGER_WINDOW);
        Ok(Connection::new(quic, reordering))
    }
}
