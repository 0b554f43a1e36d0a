//! The API's settings.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use axum::http::HeaderMap;
use serde::{Deserialize, Serialize};

use crate::addresses::{AddressRange, is_listed};

/// Where `deploy/nginx.conf` calls from. A proxy that nobody has set up to name its clients calls from 127.0.0.1, and passes
/// on whatever they claim, so that address is not believed.
const SHIPPED_PROXY: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 74, 1));
const LOOPBACK: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];
/// A request with one of these has come through a proxy.
const PROXY_HEADERS: [&str; 4] = ["x-forwarded-for", "forwarded", "x-real-ip", "via"];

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
    pub trusted: Vec<AddressRange>,
    /// Addresses that are believed when they name a client in `X-Forwarded-For`, and get nothing else for it.
    // This and the next are written only when set, since earlier releases refuse a file that has them.
    #[serde(skip_serializing_if = "is_shipped_proxy")]
    pub proxies: Vec<AddressRange>,
    /// Addresses that may read the metrics, besides the trusted.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub monitors: Vec<AddressRange>,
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

fn is_shipped_proxy(proxies: &[AddressRange]) -> bool {
    proxies == [SHIPPED_PROXY.into()]
}

impl Limits {
    /// For a devnet or a test, where one program on the node's machine stands for many users.
    pub fn trusting_loopback() -> Limits {
        Limits { trusted: LOOPBACK.map(AddressRange::from).into(), ..Limits::default() }
    }

    pub(crate) fn trusts(&self, address: IpAddr) -> bool {
        is_listed(&self.trusted, address)
    }

    /// Whether this address may speak for other clients.
    pub(crate) fn believes(&self, address: IpAddr) -> bool {
        self.trusts(address) || is_listed(&self.proxies, address)
    }

    /// The metrics tell an attacker how near each limit is, so they go only to a listed `caller` that asks for itself.
    pub(crate) fn shows_metrics(&self, caller: IpAddr, headers: &HeaderMap) -> bool {
        (self.trusts(caller) || is_listed(&self.monitors, caller)) && !is_from_proxy(headers)
    }

    /// Says so if it trusts an address that programs on this machine call from unless they are told otherwise. A proxy there
    /// that adds no header cannot be told from an application.
    pub fn warning(&self) -> Option<String> {
        let address = LOOPBACK.into_iter().find(|address| self.trusts(*address))?;
        Some(format!(
            "api.limits.trusted has {address}, so whoever calls through a tunnel or a bare proxy on this machine has no limits, \
             reads the metrics and spends a gateway's balance"
        ))
    }
}

pub(crate) fn is_from_proxy(headers: &HeaderMap) -> bool {
    PROXY_HEADERS.iter().any(|name| headers.contains_key(*name))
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
            trusted: Vec::new(),
            proxies: vec![SHIPPED_PROXY.into()],
            monitors: Vec::new(),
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
