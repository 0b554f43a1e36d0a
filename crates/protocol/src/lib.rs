//! The logic of gateways and followers, free of I/O.
//!
//! A driver builds a [`Node`] and then repeats the three steps of a [`Machine`]: `handle`
//! each [`Input`] that is ready, `poll` for the [`Output`]s, and sleep until the next input or `deadline`. The same
//! inputs give the same outputs, so a real node and the simulator run the same code.

mod compact;
mod context;
mod evidence;
mod gateway;
mod handoff;
mod io;
mod message;
mod moving_average;
mod node;
mod recovery;
mod saving;
mod sync;
mod time;
mod unready;

pub use compact::{CompactFragment, Share, checksum};
pub use gateway::attendance::{Attendance, Attendee, Condition, Remedy};
pub use io::{
    Client, Config, Delivery, Event, Input, LedgerWord, Loss, Machine, Now, Output, Placed, Promised, Status,
    Submission, Ticket,
};
pub use message::{Checked, MAX_POOLED_RECEIPTS, Message, Origin, Presence, check};
pub use node::Node;
pub use recovery::keeper::Keeper;
pub use saving::route::coded::{ShardList, code_for_witnesses};
pub use tidewater_safety::{Dropped, MAX_UNFINAL_FRAGMENTS, RecentIds, VoidSlotReport};
pub use time::{Moment, Span};
pub use unready::UnreadyReason;
