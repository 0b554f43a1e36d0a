//! A Tidewater client that trusts the genesis file and no node.
//!
//! ```no_run
//! # async fn example() -> Result<(), tidewater_client::Error> {
//! use tidewater_client::{Client, Level, Update, keys, read_genesis};
//!
//! let client = Client::new(read_genesis("genesis.json".as_ref())?, ["http://127.0.0.1:7700"])?;
//! let (_, promise) = client.send(&keys::load("user.key".as_ref())?, 1, b"hello", Level::Saved).await?;
//! let mut log = client.subscribe(promise.index, Level::Settled);
//! if let Update::Entries(entries) = log.next().await? {
//!     assert_eq!(entries[0].transaction.id(), promise.id);
//! }
//! # Ok(())
//! # }
//! ```
//!
//! [`Client`] verifies what it returns. [`Rpc`] and [`stream`] are the bare transports, and [`Verifier`] is the
//! checking without any I/O.

mod address;
mod claims;
mod client;
mod cursor;
mod error;
mod files;
pub mod keys;
mod preconfirmation;
mod rpc;
mod send;
pub mod stream;
mod subscription;
mod verifier;
pub mod wire;

use std::time::{SystemTime, UNIX_EPOCH};

pub use client::Client;
pub use cursor::Update;
pub use error::Error;
pub use files::read_genesis;
pub use preconfirmation::Preconfirmation;
pub use rpc::Rpc;
pub use subscription::Subscription;
pub use tidewater_inbox::{Fate, Query};
pub use tidewater_rules::{Genesis, Level, Promise, SecretKey, Transaction};
pub use verifier::Verifier;

/// The wall clock, in Unix milliseconds.
pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
