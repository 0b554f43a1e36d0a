//! Carries the saved log from the leader to every gateway and follower, free of I/O.
//!
//! The leader cuts each bundle into four data shards and one parity shard under one signature. Gateways pass the
//! shards to each other in small groups. Below the gateways each shard runs down a tree of its own, its stripe, and
//! each follower relays in one stripe only. `docs/relay.md` gives the rules.
//!
//! A driver gives a [`Relay`] its inputs, takes the [`Output`]s from [`Relay::poll`], and calls [`Relay::tick`] at
//! [`Relay::deadline`]. The same seed and inputs give the same outputs. Delivery is best effort and in any order: the
//! protocol checks what a bundle holds and fetches what is missing.

mod bundle;
mod bundles;
mod children;
mod gateways;
mod io;
mod parents;
mod relay;
mod sample;
mod shards;
#[cfg(test)]
mod tests;
mod wire;

pub use bundle::MAX_BUNDLE_BYTES;
pub use io::{Config, Output, Stats};
pub use relay::Relay;
pub use wire::CHANNEL;

/// A millisecond, in the microseconds of every timer here.
const MS: u64 = 1_000;
