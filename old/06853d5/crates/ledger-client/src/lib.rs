//! The base ledger's wire format, and a client that fails over between replicas and verifies their answers.

mod calls;
mod client;
pub mod link;
mod page;
pub mod wire;

use std::{
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

pub use calls::PIECE_BYTES;
pub use client::{Client, Error};
pub use link::{Direction, Gate};
pub use page::{Page, Pages};
pub use wire::{Cursor, Head, Status};

/// Reads a wall clock, in Unix milliseconds.
pub type Clock = Arc<dyn Fn() -> u64 + Send + Sync>;

pub fn system_clock() -> Clock {
    Arc::new(|| SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64))
}
