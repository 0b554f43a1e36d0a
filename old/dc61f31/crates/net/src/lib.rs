//! The network between nodes: opaque messages over UDP, between peers named by their public keys.
//!
//! A message arrives whole and at most once, from an authenticated sender, in no particular order. Delivery is best
//! effort. Redundancy follows the measured loss and is spread over time, which makes repair rare. Everything is paid from
//! one budget for the node's line. A message to a dead peer is dropped.
//!
//! [`Network`] and its driver take threads and time from a runtime, and [`Socket`] does the I/O. Everything from
//! `endpoint` down takes the time and datagrams in and hands datagrams and messages out, and draws on the [`Entropy`]
//! that it is given.

mod arrivals;
mod assembly;
mod budget;
mod cipher;
mod config;
mod dialler;
mod distance;
mod driver;
mod endpoint;
mod gate;
mod gauge;
mod handshake;
mod inbound;
mod limits;
mod links;
mod message;
mod network;
mod outbound;
mod output;
mod packer;
mod path;
mod peer;
mod plan;
mod queue;
mod reach;
mod redundancy;
mod reporter;
mod route;
mod session;
mod socket;
mod spacer;
mod stats;
#[cfg(test)]
mod tests;
mod throttle;
mod transit;
mod transmissions;
mod version;
mod wire;

pub use config::{Config, DATAGRAM_BYTES};
pub use handshake::{Entropy, is_hello};
pub use limits::Bucket;
pub use links::{Effort, Links};
pub use message::{Class, MAX_MESSAGE_BYTES};
pub use network::Network;
pub use route::{Arrival, Local, Route};
pub use socket::{KERNEL_BUFFER_BYTES, PROMPT_KIND, Socket, UdpSocket};
pub use stats::{LinkStats, Stats, UsualLoss};
use tidewater_erasure as code;
pub use wire::PLAIN_OVERHEAD_BYTES;

/// A span of time, or the time since the network started.
type Micros = u64;
const MS: Micros = 1_000;
const SECOND: Micros = 1_000_000;
const NEVER: Micros = Micros::MAX;

/// Rounds a deadline that need not be exact up to a 10 ms grid, so that all links share their wake-ups.
fn on_tick(time: Micros) -> Micros {
    time.checked_next_multiple_of(10 * MS).unwrap_or(NEVER)
}
