//! The client API of gateways and followers: JSON-RPC over HTTP and WebSocket, the binary stream, health and metrics,
//! all on one port.
//!
//! A node implements [`Backend`], calls [`serve`], and passes the protocol's outputs to [`Answers`].

mod answers;
mod backend;
mod evidence;
mod http;
mod jsonrpc;
mod ledger;
mod limits;
mod listener;
mod methods;
mod metrics;
mod quota;
mod reads;
mod server;
mod socket;
mod status;
mod stream;
mod submit;
mod subscription;

pub use answers::Answers;
pub use backend::{Backend, Identity};
pub use ledger::Ledger;
pub use limits::Limits;
pub use listener::{bind, serve};
