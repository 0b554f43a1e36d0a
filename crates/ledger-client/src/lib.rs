//! The base ledger's wire format, and a client that fails over between replicas and verifies their answers.

mod adoption;
mod board;
mod cache;
mod calls;
mod client;
mod held;
mod last_block;
pub mod link;
mod orders;
mod owners;
mod page;
pub mod quic;
mod search;
mod time;
mod upload;
pub mod wire;

use std::{
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

pub use board::SignedBoard;
pub use cache::{PageCache, Pages};
pub use client::{Client, Error, PATIENCE};
pub use last_block::{LastBlock, Question};
pub use link::{Direction, Gate};
pub use page::Page;
pub use search::Search;
pub use time::{CLOCK_TOLERANCE_MS, ClockOffsets, ClockReport, Times, turn_shift_slots};
pub use upload::{MAX_ARRIVING_BYTES, MAX_ARRIVING_PIECES, Offer, PIECE_BYTES, Run, Span, Staged, piece_digest};
pub use wire::{Cursor, Head, Status};

/// Reads a wall clock, in Unix milliseconds.
pub type Clock = Arc<dyn Fn() -> u64 + Send + Sync>;

pub fn system_clock() -> Clock {
    Arc::new(|| SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64))
}
