//! The runtime of a gateway, a follower or a ledger replica: threads, sockets and disks around the protocol.
//!
//! [`run`] is the whole life of a node's process. `docs/architecture.md` shows its threads and queues.

mod backend;
pub mod cluster;
pub mod config;
mod driver;
mod environment;
mod files;
mod first_boot;
mod inbound;
mod lane;
mod logging;
mod metrics;
mod peers;
mod process;
mod pump;
mod queue;
mod relaying;
mod replica;
mod sequencer;
mod serving;
mod shared;
mod wire;

pub use config::{Config, Role};
pub use environment::{Environment, WrapMachine, WrapSocket};
pub use files::{read_json, read_text, read_toml, write_atomically, write_json};
pub use first_boot::init;
pub use process::run;
