//! The logic of gateways and followers, free of I/O.
//!
//! A driver builds a [`Node`] and then repeats the three steps of a [`Machine`]: `handle`
//! each [`Input`] that is ready, `poll` for the [`Output`]s, and sleep until the next input or `deadline`. The same
//! inputs give the same outputs, so a real node and the simulator run the same code.

mod context;
mod evidence;
mod gateway;
mod handoff;
mod io;
mod node;
mod recovery;
mod sync;
mod unready;
pub use tidewater_saving::tk; // TK

pub use gateway::attendance::{Attendance, Attendee, Condition, Remedy};
pub use io::{Config, Input, LedgerWord, Machine, Now, Status};
pub use node::Node;
pub use recovery::keeper::Keeper;
pub use tidewater_fees::{Funds, Total};
pub use tidewater_messages::{
    Checked, CompactFragment, Delivery, Event, MAX_POOLED_RECEIPTS, Message, Origin, Output, PooledBatch, Presence,
    Promised, ShardList, Share, Ticket, check, checksum,
};
pub use tidewater_safety::{Dropped, MAX_UNFINAL_FRAGMENTS, RecentIds, VoidSlotReport};
pub use tidewater_saving::{
    Client, Loss, NetEstimate, Placed, Submission, URGENT_BYTES_PER_S, Vouch, code_for_witnesses,
};
pub use tidewater_time::{Moment, Span};
pub use unready::UnreadyReason;
