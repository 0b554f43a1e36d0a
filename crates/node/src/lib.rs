//! The runtime of a gateway, a follower or a ledger replica: threads, sockets and disks around the protocol.
//!
//! [`run`] is the whole life of a node's process, and [`Core`] the part of it that also runs in a simulator.
//! `docs/internals/architecture.md` shows its threads and queues.

mod address_book;
mod answering;
mod attendance;
mod backend;
mod blame;
mod checkup;
mod claiming;
pub mod cluster;
mod coding;
pub mod config;
mod connectivity;
mod data_folder;
mod descriptors;
mod driver;
mod environment;
mod event_loop;
mod exit;
mod files;
mod first_boot;
mod inbound;
mod incarnation;
mod lasting;
mod linking;
mod locator;
mod logging;
mod marks;
mod metrics;
mod outlets;
mod parcels;
mod peers;
mod process;
mod promises;
mod queue;
mod registration;
mod relaying;
mod replay;
mod replica;
mod sequencer;
mod serving;
mod shared;
mod starvation;
mod unread;
mod warnings;
mod wire;
mod wiring;
mod worker_queue;

pub use checkup::calling::Caller;
pub use config::{Config, Role};
pub use data_folder::{inspect_folder, mark_move};
pub use descriptors::allow_many_files;
pub use environment::{Environment, WrapMachine, WrapRelayed, WrapSocket};
pub use files::{read_json, read_text, read_toml, write_atomically, write_json};
pub use first_boot::{FirstBoot, init};
pub use marks::{Mark, Moment, marking};
pub use outlets::{Audience, Journal, StoredLog};
pub use process::run;
pub use replay::replay;
pub use tidewater_protocol::UnreadyReason;
pub use wiring::{Core, DecodeBundle, Parts, Unconnected};
