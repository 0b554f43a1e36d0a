//! The runtime of a gateway, a follower or a ledger replica: threads, sockets and disks around the protocol.

pub mod cluster;
pub mod config;
mod files;
pub mod keyfile;

pub use config::{Config, Role};
pub use files::{read_genesis, read_json, read_text, read_toml, write_atomically, write_json};
