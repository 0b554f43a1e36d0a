//! A replica of the base ledger.
//!
//! Raft orders small commands for the deterministic state in `tidewater-inbox`. Everything that grows with the chain
//! (blocks, epochs, batch data) lies in an archive of immutable files, which replicas copy from each other as needed.

mod archive;
mod clock;
mod frame;
mod heal;
mod lead;
mod lookup;
mod peer;
mod raft;
mod replica;
mod secure;
mod serve;
mod state;
mod upload;

pub use replica::{Config, Replica, Settings};
pub use tidewater_ledger_client::Status;
