//! The logic of gateways and followers, free of I/O.
//!
//! A driver builds a [`Node`] and then repeats the three steps of a [`Machine`]: `handle`
//! each [`Input`] that is ready, `poll` for the [`Output`]s, and sleep until the next input or `deadline`. The same
//! inputs give the same outputs, so a real node and the simulator run the same code.

mod accuser;
mod board;
mod context;
mod dealing;
mod distance;
mod epochs;
mod gateway;
mod hindrance;
mod io;
mod keeper;
mod line;
mod message;
mod node;
mod outline;
mod pace;
mod recency;
mod repair;
mod time;

pub use dealing::{ShardList, deal};
pub use gateway::attendance::{Attendance, Attendee, Condition, Remedy};
pub use hindrance::Hindrance;
pub use io::{
    Client, Config, Delivery, Event, Input, LedgerWord, Loss, Machine, Now, Output, Placed, Promised, Status,
    Submission, Ticket,
};
pub use keeper::Keeper;
pub use message::{Checked, MAX_POOLED_RECEIPTS, Message, Origin, Presence, check};
pub use node::Node;
pub use outline::{Outline, Share, checksum};
pub use tidewater_safety::{Dropped, MAX_UNFINAL_FRAGMENTS, RecentIds, Testimony};
pub use time::{Moment, Span};
