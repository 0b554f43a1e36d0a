//! Ethereum on top of Tidewater.
//!
//! Wallets call `rpc`, whose `pool` puts their transactions into the log. The `driver` reads the log back, and has the
//! [`engine`] execute each slot as a [`block`], fragment by fragment. The pool too learns from the log what is pending, so
//! the engine's store is the only state on disk.

mod batched;
pub mod block;
mod carry;
mod chain;
pub mod criteria;
pub mod devnet;
mod driver;
pub mod engine;
mod error;
pub mod genesis;
mod head;
pub mod metrics;
mod pool;
pub mod query;
mod reader;
mod room;
mod rpc;
pub mod service;
pub mod transaction;
pub mod withdrawals;
