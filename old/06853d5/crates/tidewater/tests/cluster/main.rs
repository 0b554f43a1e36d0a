//! The `tidewater` program, run as real processes on loopback.

mod devnet;
mod harness;
mod operators;
mod restarts;
mod users;
