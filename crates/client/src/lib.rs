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
mod allowance;
mod audit;
mod bridge;
mod claims;
mod client;
mod clock;
mod connections;
mod error;
mod feed;
mod files;
pub mod keys;
mod late;
mod offers;
mod ordered;
mod outcome;
mod pipeline;
mod preconfirmation;
mod range;
mod ranking;
pub mod retry;
mod rivals;
mod rpc;
mod search;
mod send;
mod standing;
pub mod stream;
mod subscription;
mod trail;
mod uploads;
mod verifier;
mod waits;
pub mod wire;

use std::time::{SystemTime, UNIX_EPOCH};

#[doc(hidden)]
pub use address::root_cause;
pub use bridge::Ticket;
pub use claims::hand_in;
pub use client::Client;
pub use error::Error;
pub use feed::{Cursor, Event, Feed, FeedOptions};
pub use files::read_genesis;
pub use ordered::{OrderedSender, Sent};
pub use outcome::Outcome;
pub use preconfirmation::Preconfirmation;
pub use range::Range;
pub use ranking::Ranking;
pub use rpc::Rpc;
pub use subscription::Subscription;
pub use tidewater_inbox::{Bridge, Fate, Query};
pub use tidewater_rules::{
    Genesis, Level, Predecessor, Promise, SecretKey, Transaction, Withdrawal, WithdrawalList, WithdrawalProof,
};
pub use trail::Update;
pub use verifier::Verifier;

/// The wall clock, in Unix milliseconds.
pub fn unix_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}

/// Compiles the guide's examples.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/using/README.md")]
#[doc = include_str!("../../../docs/using/sending.md")]
#[doc = include_str!("../../../docs/using/reading.md")]
#[doc = include_str!("../../../docs/using/claiming.md")]
#[doc = include_str!("../../../docs/using/engines.md")]
struct Guide;
