//! Carries the saved log from the leader to every gateway and follower, free of I/O.
//!
//! The leader cuts each bundle into coded shards under one signature, and gives each to a gateway that sends it to the
//! rest. They travel as [`Parcel`]s. Below the gateways the log runs down five trees, the stripes, as streams, and each
//! follower relays in one stripe only. `docs/internals/relay.md` explains the design.
//!
//! A driver gives a [`Relay`] its inputs, takes the [`Output`]s from [`Relay::poll`], and calls [`Relay::tick`] at
//! [`Relay::deadline`]. The same seed and inputs give the same outputs. Delivery is best effort and in any order: the
//! protocol checks what a bundle holds and fetches what is missing.

mod asking;
mod bulletin;
mod bundle;
mod bundles;
mod children;
mod gateways;
mod io;
mod legacy;
mod loss;
mod parcel;
mod parents;
mod places;
mod relay;
mod sample;
mod shards;
mod spreading;
mod streams;
#[cfg(test)]
mod tests;
mod wire;
mod zones;

pub use bulletin::Bulletin;
pub use bundle::MAX_BUNDLE_BYTES;
pub use io::{Config, Output, Stats};
pub use parcel::{Datagrams, Parcel};
pub use relay::Relay;
pub use streams::{Chunk, Read, Stripes, is_chunk, is_cursor};
pub use wire::{CHANNEL, carries_shard, false_complaint, is_leave};

/// A millisecond, in the microseconds of every timer here.
const MS: u64 = 1_000;

pub(crate) fn tw(bit: u32) -> bool {
    static V: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("TW").map_or(0, |v| v.parse().unwrap()));
    *V & bit != 0
}
