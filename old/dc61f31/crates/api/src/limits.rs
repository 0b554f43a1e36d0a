//! The API's settings.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};

/// The largest HTTP body or WebSocket message. The largest transaction takes a quarter of it as hex.
pub(crate) const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The largest claim that comes by itself. Its promise can have the links that [`tidewater_client::wire::fits_a_claim`] allows.
pub(crate) const MAX_CLAIM_BYTES: usize = 8 << 20;

/// A client is one IPv4 address or one IPv6 /64.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub connections: u64,
    /// Transactions and calls that are not answered yet.
    pub in_flight: u64,
    pub in_flight_bytes: u64,
    /// Requests being read and responses being written.
    pub buffer_bytes: u64,
    /// How long a client may leave a response unread, take to send a request, or idle while the node is full.
    pub stall_ms: u64,
    /// Addresses that only the totals above apply to. A proxy among them names its client in `X-Forwarded-For`.
    pub trusted: Vec<IpAddr>,
    /// What all other clients may read together.
    pub public_read_bytes_per_s: u64,
    pub client_connections: u64,
    pub client_in_flight: u64,
    pub client_in_flight_bytes: u64,
    pub client_buffer_bytes: u64,
    /// Transactions and calls a second.
    pub client_requests_per_s: u64,
    /// The size of the transactions that it submits. The ledger keeps every settled byte for good.
    pub client_submit_bytes_per_s: u64,
    pub client_read_bytes_per_s: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 16_384,
            // Over three seconds of 150,000 transactions a second, which outlasts a slow takeover.
            in_flight: 500_000,
            in_flight_bytes: 128 << 20,
            buffer_bytes: 128 << 20,
            stall_ms: 10_000,
            public_read_bytes_per_s: 100 << 20,
            trusted: vec![Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()],
            client_connections: 100,
            client_in_flight: 50_000,
            client_in_flight_bytes: 16 << 20,
            client_buffer_bytes: 16 << 20,
            client_requests_per_s: 25_000,
            // Enough for all of those requests to be transactions of 400 bytes.
            client_submit_bytes_per_s: 10 << 20,
            // Twice the log's growth at peak, as hex.
            client_read_bytes_per_s: 40 << 20,
        }
    }
}
