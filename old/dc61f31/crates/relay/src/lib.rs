//! Carries the saved log from the leader to every gateway and follower, free of I/O.
//!
//! The leader cuts each bundle into coded shards under one signature, and gives each to a gateway that sends it to the
//! rest. Below the gateways the shards run down five trees, the stripes, and each follower relays in one stripe only.
//! On every link they travel as [`Parcel`]s. `docs/internals/relay.md` explains the design.
//!
//! A driver gives a [`Relay`] its inputs, takes the [`Output`]s from [`Relay::poll`], and calls [`Relay::tick`] at
//! [`Relay::deadline`]. The same seed and inputs give the same outputs. Delivery is best effort and in any order: the
//! protocol checks what a bundle holds and fetches what is missing.

mod asking;
mod audit;
mod bundle;
mod bundles;
mod children;
mod gateways;
mod io;
mod loss;
mod parcel;
mod parents;
mod relay;
mod sample;
mod shards;
mod spreading;
#[cfg(test)]
mod tests;
mod wire;
mod zones;

pub use bundle::MAX_BUNDLE_BYTES;
pub use io::{Config, Output, Stats};
pub use parcel::{Datagrams, Parcel};
pub use relay::Relay;
pub use wire::{CHANNEL, carries_shard};

/// A millisecond, in the microseconds of every timer here.
const MS: u64 = 1_000;
