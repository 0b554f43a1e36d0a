//! The client API of gateways and followers: JSON-RPC over HTTP and WebSocket, the binary stream, health and metrics,
//! all on one port.
//!
//! A node implements [`Backend`], calls [`serve`], and passes the protocol's outputs to [`Answers`].

pub mod admission;
mod answers;
mod backend;
mod buffer;
mod connections;
mod evidence;
mod feed;
mod frames;
mod gap;
mod gather;
mod http;
mod http_socket;
mod jsonrpc;
mod ledger;
mod limits;
mod listener;
mod messages;
mod methods;
mod metrics;
mod novelty;
mod outcome;
pub mod page;
mod postponed;
mod quota;
mod reads;
mod recent;
mod repeats;
pub mod replica;
mod server;
mod socket;
mod status;
mod stream;
mod stream_input;
mod submit;
mod subscription;
mod websocket;

pub use answers::Answers;
pub use backend::{Backend, Identity};
pub use ledger::Ledger;
pub use limits::Limits;
pub use listener::{bind, serve};
