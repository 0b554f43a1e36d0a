//! The network between nodes: opaque messages over UDP, between peers named by their public keys.
//!
//! A message arrives whole and at most once, from an authenticated sender, in no particular order. Delivery is best
//! effort. Redundancy that follows the measured loss makes repair rare, and a message to a dead peer is dropped.
//!
//! [`Network`] and its driver own the threads and the clock, and [`Socket`] the I/O. Everything from `endpoint` down takes the time
//! and datagrams in and hands datagrams and messages out, so the tests run it in virtual time.

mod arrivals;
mod code;
mod config;
mod driver;
mod endpoint;
mod gate;
mod handshake;
mod inbound;
mod limits;
mod message;
mod network;
mod outbound;
mod output;
mod path;
mod peer;
mod queue;
mod redundancy;
mod session;
mod socket;
mod stats;
#[cfg(test)]
mod tests;
mod wire;

pub use config::{Config, DATAGRAM_BYTES};
pub use message::{Class, MAX_MESSAGE_BYTES};
pub use network::Network;
pub use socket::{Socket, UdpSocket};
pub use stats::{LinkStats, Stats};

/// A span of time, or the time since the network started.
type Micros = u64;
const MS: Micros = 1_000;
const SECOND: Micros = 1_000_000;
const NEVER: Micros = Micros::MAX;

/// Rounds a deadline that need not be exact up to a 10 ms grid, so that all links share their wake-ups.
fn on_tick(time: Micros) -> Micros {
    time.checked_next_multiple_of(10 * MS).unwrap_or(NEVER)
}
