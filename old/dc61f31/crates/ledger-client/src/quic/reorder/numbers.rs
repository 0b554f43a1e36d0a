//! Reading a packet's number before quinn has seen the packet.
//!
//! QUIC hides the number under a key that lasts for the whole connection (RFC 9001, 5.4), and sends only its low bytes.
//! quinn gives out neither that key nor the highest number so far, so [`Tapped`] stands between it and TLS, and notes both.

use std::{any::Any, sync::Arc};

use bytes::BytesMut;
use parking_lot::Mutex;
use quinn::{
    ConnectError, ConnectionId, Side,
    crypto::{
        ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig,
        Session, UnsupportedVersion,
    },
};
use quinn_proto::{TransportError, transport_parameters::TransportParameters};

use crate::quic::socket::LONG_HEADER;

/// A byte of flags and the receiver's id of the connection come first. Both ends keep quinn's ids of 8 bytes.
const NUMBER_AT: usize = 9;
/// Up to the end of the sample from which the number's mask is made.
const PROTECTED_BYTES: usize = NUMBER_AT + 4 + 16;
/// More than the largest window holds.
const MOST_PACKETS_AHEAD: u64 = 1 << 14;

/// The key that hides the numbers of the other end's packets.
#[derive(Clone)]
pub struct NumberKey {
    header: Arc<dyn HeaderKey>,
    proven: Arc<Mutex<Proven>>,
}

/// The highest packet that quinn has decrypted. To go by packets that were only read would keep a misreading for good.
#[derive(Clone, Copy, Default)]
struct Proven {
    /// One above its number.
    expected: u64,
    connection_id: [u8; NUMBER_AT - 1],
}

impl NumberKey {
    /// For a connection that has finished its handshake on a [`Tapped`] configuration.
    pub fn of(connection: &quinn::Connection) -> NumberKey {
        *connection.handshake_data().and_then(|key| key.downcast().ok()).expect("the session is tapped")
    }

    /// `None` for a handshake's packet. Likewise for one without the connection's id, such as a stateless reset or a forgery,
    /// since its random number would make all true packets seem late.
    pub fn number(&self, packet: &[u8]) -> Option<u64> {
        let Proven { expected, connection_id } = *self.proven.lock();
        let mut start = *packet.first_chunk::<PROTECTED_BYTES>()?;
        if start[0] & LONG_HEADER != 0 || start[1..NUMBER_AT] != connection_id {
            return None;
        }
        self.header.decrypt(NUMBER_AT, &mut start);
        let stated = &start[NUMBER_AT..][..usize::from(start[0] & 3) + 1];
        let (low, span) = (stated.iter().fold(0, |low, byte| low << 8 | u64::from(*byte)), 1 << (8 * stated.len()));
        // A packet has only the low bytes, which stand for the nearest number that ends in them.
        let least = expected.saturating_sub(span / 2 - 1);
        Some(least + low.wrapping_sub(least) % span).filter(|number| *number < expected + MOST_PACKETS_AHEAD)
    }
}

impl HeaderKey for NumberKey {
    fn decrypt(&self, number_at: usize, packet: &mut [u8]) {
        self.header.decrypt(number_at, packet);
    }

    fn encrypt(&self, number_at: usize, packet: &mut [u8]) {
        self.header.encrypt(number_at, packet);
    }

    fn sample_size(&self) -> usize {
        self.header.sample_size()
    }
}

/// Keeps [`NumberKey::proven`].
struct CountingKey {
    key: Box<dyn PacketKey>,
    proven: Arc<Mutex<Proven>>,
}

impl PacketKey for CountingKey {
    fn decrypt(&self, number: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        self.key.decrypt(number, header, payload)?;
        let mut proven = self.proven.lock();
        if let Some(&[_, connection_id @ ..]) = header.first_chunk::<NUMBER_AT>().filter(|_| number >= proven.expected)
        {
            *proven = Proven { expected: number + 1, connection_id };
        }
        Ok(())
    }

    fn encrypt(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        self.key.encrypt(number, packet, header_bytes);
    }

    fn tag_len(&self) -> usize {
        self.key.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.key.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.key.integrity_limit()
    }
}

/// A TLS configuration whose sessions give their [`NumberKey`] as the handshake's data.
pub struct Tapped<T>(pub Arc<T>);

impl<T: ClientConfig> ClientConfig for Tapped<T> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(TappedSession::around(self.0.clone().start_session(version, name, parameters)?))
    }
}

impl<T: ServerConfig> ServerConfig for Tapped<T> {
    fn start_session(self: Arc<Self>, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        TappedSession::around(self.0.clone().start_session(version, parameters))
    }

    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }
}

struct TappedSession {
    tls: Box<dyn Session>,
    /// The latest. TLS gives the handshake's keys first, and then those for data.
    key: Option<NumberKey>,
}

impl TappedSession {
    fn around(tls: Box<dyn Session>) -> Box<dyn Session> {
        Box::new(TappedSession { tls, key: None })
    }
}

impl Session for TappedSession {
    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let mut keys = self.tls.write_handshake(buffer)?;
        let key = self.key.insert(NumberKey { header: keys.header.remote.into(), proven: Arc::default() });
        keys.header.remote = Box::new(key.clone());
        keys.packet.remote = Box::new(CountingKey { key: keys.packet.remote, proven: key.proven.clone() });
        Some(keys)
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let (KeyPair { local, remote }, proven) = (self.tls.next_1rtt_keys()?, self.key.as_ref()?.proven.clone());
        Some(KeyPair { local, remote: Box::new(CountingKey { key: remote, proven }) })
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        Some(Box::new(self.key.clone()?))
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.tls.initial_keys(id, side)
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.tls.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.tls.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.tls.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.tls.read_handshake(bytes)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.tls.transport_parameters()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.tls.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.tls.export_keying_material(output, label, context)
    }
}
