//! A replica of the base ledger.
//!
//! Raft orders small commands for the deterministic state in `tidewater-inbox`. Everything that grows with the chain
//! (blocks, epochs, batch data) lies in immutable files, which replicas copy from each other as needed, and move to archives when they are old.

mod admission;
mod answer;
mod clock;
mod copied;
#[cfg(test)]
mod damage;
mod evidence;
mod files;
mod forward;
mod frame;
mod gateway_clocks;
mod heal;
mod history;
mod lead;
mod lookup;
mod members;
mod peer;
mod port;
mod raft;
mod replica;
mod serve;
mod state;
mod underway;
mod unfinished;
mod upload;

pub use raft::{
    rejoin::{NEEDS_NEWER_FOLDER, WAITS_AFTER_RESTORE, WAITS_FOR_SILENT},
    replay::Mismatch,
    waiver::{Wait, waive},
};
pub use replica::{Config, Replica, Settings};
pub use tidewater_archive::Location;
pub use tidewater_ledger_client::Status;
