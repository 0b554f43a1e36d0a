//! The logic of gateways and followers, free of I/O.
//!
//! A driver builds a [`Node`] and then repeats the three steps of a [`Machine`]: `handle`
//! each [`Input`] that is ready, `poll` for the [`Output`]s, and sleep until the next input or `deadline`. The same
//! inputs give the same outputs, so a real node and the simulator run the same code.

mod accuser;
mod chain;
mod context;
mod gateway;
mod io;
mod message;
mod node;
mod repair;
mod watch;

pub use io::{Config, Delivery, Event, Input, Machine, Now, Output, Status, Ticket};
pub use message::{Checked, Message, Presence, check};
pub use node::Node;
