//! Ethereum on top of Tidewater.
//!
//! Wallets call `rpc`, whose `pool` puts their transactions into the log. The `driver` reads the log back, and has the
//! [`engine`] execute each slot as a [`block`]. The engine's store is the only state on disk.

pub mod block;
mod carry;
mod chain;
pub mod devnet;
mod driver;
pub mod engine;
mod error;
pub mod genesis;
mod head;
mod pool;
mod reader;
pub mod room;
mod rpc;
pub mod service;
pub mod transaction;
