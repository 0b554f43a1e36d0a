//! What nodes say to each other, and to the drivers that run them. Nothing here has state.

mod compact;
mod event;
mod handoff;
mod message;
mod output;
mod pool;
mod saving;
mod sync;
mod verify;

pub use self::{
    compact::{CompactFragment, Share, checksum, origins},
    event::Event,
    handoff::{Presence, Start},
    message::Message,
    output::{Delivery, Output, Promised, Ticket},
    pool::PooledBatch,
    saving::{Origin, ShardList},
    sync::{SEGMENT_BYTES, segment, segment_within},
    verify::{Checked, MAX_BATCH_BYTES, MAX_HEADERS, MAX_POOLED_RECEIPTS, check},
};
